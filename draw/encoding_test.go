package draw

import (
	"runtime"
	"strings"
	"testing"
)

func TestAHostileFileIsRefusedInLittleMemory(t *testing.T) {
	const size = 1 << 20
	for _, c := range []struct {
		before, item, after string
		document            any
	}{
		{`{"entries":[`, `{}`, `]}`, new(HiddenList)},
		{`{"entries":[`, `0`, `]}`, new(HiddenList)},
		{`{"entries":[`, `null`, `]}`, new(HiddenList)},
		{`{"ENTRIES":[`, `{"weight":1}`, `]}`, new(HiddenList)},
		{`{"plan":{"drums":[`, `{}`, `]}}`, new(receiptJSON)},
		{`{"path":[`, `0`, `]}`, new(Proof)},
	} {
		data := []byte(c.before + strings.Repeat(c.item+",", size/(len(c.item)+1)) + c.item + c.after)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := parse("document", data, c.document)
		runtime.ReadMemStats(&after)
		if times := (after.TotalAlloc - before.TotalAlloc) / size; times > 10 || class(err) != "malformed" {
			t.Errorf("%s%s,…: it took %d times the file's size, and gave %v", c.before, c.item, times, err)
		}
	}
}
