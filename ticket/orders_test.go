package ticket

import (
	"bytes"
	"os"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

func TestAWriteThatCannotBeTakenBackGivesNoSecondTicket(t *testing.T) {
	if known.Bug(t, "OC4", `the order got \S+, and after a restart \S+`) {
		return
	}
	inTown(t, func(t *testing.T, w *town) {
		for range 40 { // the batches' random IDs decide which line is found
			dir, order := t.TempDir(), Order{ID: "ann-17", Rules: dice}
			office := w.open(dir)
			first := must(office.Sell(t.Context(), Order{ID: "bo-16", Rules: dice}))
			file := must(office.batchOf(first.Code.ID())).file
			must(0, os.Mkdir(twinOf(file.path, 2), 0o700)) // so the next write fails at its last step
			if _, err := office.Sell(t.Context(), order); err == nil {
				t.Fatal("the write did not fail")
			}
			must(0, os.Remove(twinOf(file.path, 2)))
			sold := must(office.Sell(t.Context(), order))
			must(0, office.Close())

			var long bytes.Buffer // as a disk leaves the file if it refuses to shorten it
			must(file.draws.Save(&long, 0))
			must(0, writeWhole(file.path, long.Bytes()))
			office = w.open(dir)
			if again := must(office.Sell(t.Context(), order)); again.Code != sold.Code {
				t.Fatalf("the order got %v, and after a restart %v", sold.Code, again.Code)
			}
			must(0, office.Close())
		}
	})
}
