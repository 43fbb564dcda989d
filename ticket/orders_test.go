package ticket

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAWriteThatCannotBeTakenBackGivesNoSecondTicket(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		for range 40 { // the batches' random IDs decide which line is found
			dir, order := t.TempDir(), Order{ID: "ann-17", Rules: dice}
			office := w.open(dir)
			first := must(office.Sell(t.Context(), Order{ID: "bo-16", Rules: dice}))
			file := must(office.batchOf(first.Code.ID())).file
			spares := filepath.Join(dir, spareDir)
			must(0, os.Mkdir(twinOf(file.path, 2), 0o700)) // so the next write fails at its last step
			must(0, os.RemoveAll(spares))
			must(0, os.Symlink(spareDir, spares)) // and so does taking it back
			if _, err := office.Sell(t.Context(), order); err == nil {
				t.Fatal("the write did not fail")
			}
			must(0, errors.Join(os.Remove(twinOf(file.path, 2)), os.Remove(spares)))
			if sold, err := office.Sell(t.Context(), order); !errors.Is(err, ErrBusy) {
				t.Fatalf("an order whose line may be on the disk got %v, %v", sold, err)
			}
			must(office.Sell(t.Context(), Order{ID: "cy-18", Rules: dice}))
			must(0, office.Close())

			var long bytes.Buffer // as a disk leaves the file if it refuses to shorten it
			must(file.draws.Save(&long, 0))
			must(0, writeWhole(file.path, long.Bytes()))
			office = w.open(dir)
			sold, listed := must(office.Sell(t.Context(), order)), 0
			for sale, err := range office.Sold(time.Time{}, nil) {
				if must(sale, err).Order == order.ID {
					listed++
				}
			}
			if sold.Code != file.draws.Ticket(1).Code || listed != 1 {
				t.Fatalf("the order has %d tickets, and got %v for its line's %v", listed, sold.Code, file.draws.Ticket(1).Code)
			}
			must(0, office.Close())
		}
	})
}

func TestAnOrderIsSoldOnceItsFailedWriteIsTakenBack(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		dir, order := t.TempDir(), Order{ID: "ann-17", Rules: dice}
		office := w.open(dir)
		first := must(office.Sell(t.Context(), Order{ID: "bo-16", Rules: dice}))
		obstacle := twinOf(must(office.batchOf(first.Code.ID())).file.path, 2)
		must(0, os.Mkdir(obstacle, 0o700))
		if _, err := office.Sell(t.Context(), order); err == nil {
			t.Fatal("the write did not fail")
		}
		must(0, os.Remove(obstacle))
		sold := must(office.Sell(t.Context(), order))
		must(0, office.Close())
		office = w.open(dir)
		defer office.Close()
		if again := must(office.Sell(t.Context(), order)); again.Code != sold.Code {
			t.Fatalf("the order got %v, and after a restart %v", sold.Code, again.Code)
		}
	})
}
