package draw

import (
	"bytes"
	"fmt"
	"testing"
)

func TestEachLineOfAllProofsIsThatEntrantsProof(t *testing.T) {
	for _, count := range []int{1, 2, 7, pageSize, 2*pageSize + 1, 2*pageSize + 6} {
		file := []byte("name,weight\n")
		for i := range count {
			file = fmt.Appendf(file, "Zoë \"<%d>\\,%d\n", i, 1+i%3)
		}
		list := must(ReadList(bytes.NewReader(file), Layout{Format: CSV}))
		plan := must(commit(Rules{Method: Winners, Count: 1}, list))
		var all bytes.Buffer
		must(0, plan.WriteProofs(&all, list))
		lines := bytes.Split(bytes.TrimSpace(all.Bytes()), []byte("\n"))
		if len(lines) != count {
			t.Fatalf("%d entrants have %d proofs", count, len(lines))
		}
		for i, line := range lines {
			if i%pageSize > 8 && i%273 != 0 {
				continue
			}
			proof, err := VerifyProof(line, Trust{Chain: plan.Chain, Plan: plan.Hash()})
			if err != nil || proof.Name != list.Name(i) {
				t.Fatalf("line %d of %d: %v", i+1, count, err)
			}
		}
	}
}
