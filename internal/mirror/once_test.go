package mirror

import (
	"errors"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// An honest upstream would otherwise be blamed for a lie that was being checked when its answer came.
func TestOnlyEqualAnswersShareOneCheck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var m mirror
		lie, truth := [][]byte{{1}}, [][]byte{{2}}
		for from, records := range map[uint64][][]byte{7: truth, 8: lie} {
			_ = m.once(7, lie, func() error {
				checked := make(chan error, 1)
				go func() { checked <- m.once(from, records, func() error { return nil }) }()
				select {
				case <-checked:
				case <-time.After(10 * time.Second):
					t.Errorf("%v from %d waits for the check of another answer", records, from)
				}
				return errors.New("false")
			})
		}
	})
}
