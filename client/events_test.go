package client

import (
	"encoding/json"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

// eventsIn has nil for each heartbeat.
func eventsIn(body io.Reader) (events []*string) {
	for r := newEventReader(body, func() {}); ; {
		e, err := r.next()
		if err != nil {
			return events
		} else if e.data == nil {
			events = append(events, nil)
		} else {
			events = append(events, new(string(e.data)))
		}
	}
}

func TestEventsAreReadByTheStandard(t *testing.T) {
	var cases []struct {
		Name, Input string
		Events      []*string
	}
	file, _ := os.ReadFile("../docs/vectors/clients/events.json")
	if err := json.Unmarshal(file, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		for _, body := range []io.Reader{strings.NewReader(c.Input), iotest.OneByteReader(strings.NewReader(c.Input))} {
			if got := eventsIn(body); !reflect.DeepEqual(got, c.Events) {
				text, _ := json.Marshal(got)
				t.Errorf("%s: got %s", c.Name, text)
			}
		}
	}
}

func FuzzEventsDoNotDependOnPacketsOrLineEnds(f *testing.F) {
	f.Add("retry: 1000\r\n\r\nid: 1\rdata: a\n\n:\n\n")
	f.Fuzz(func(t *testing.T, text string) {
		plain := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
		want := eventsIn(strings.NewReader(plain))
		if len(text) < maxRound && !reflect.DeepEqual(eventsIn(iotest.OneByteReader(strings.NewReader(text))), want) {
			t.Error("the events differ")
		}
	})
}
