package slips_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAFloodAtTheDeskIsNoFloodAtItsSource(t *testing.T) {
	n := chaintest.New(1, 4, spec.Params{StartMS: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()})
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int64
		ann, bob := n.Slip("ann", 5, 0), n.Slip("bob", 5, 0)
		desk := slips.NewDesk(n.Params, []spec.Hash{ann.Organiser, bob.Organiser}, time.Now,
			func(slip spec.SignedSlip, listed bool) (spec.Postmark, error) {
				tries.Add(1)
				time.Sleep(time.Millisecond)
				if !listed || slip == bob {
					return nil, slips.ErrNoQuorum
				}
				return spec.Postmark{1}, nil
			})
		ask := func(slip spec.SignedSlip, wantErr error, wantTries int64) {
			t.Helper()
			if postmark, err := desk.Postmark(slip); err != wantErr || (err == nil) != (postmark != nil) || tries.Load() != wantTries {
				t.Errorf("got %v after %d tries, want %v after %d", err, tries.Load(), wantErr, wantTries)
			}
		}
		for i := range int64(slips.Unlisted) {
			ask(n.Slip(fmt.Sprint(i), 5, 0), slips.ErrNoQuorum, i+1)
		}
		ask(n.Slip("eve", 5, 0), slips.ErrBusy, slips.Unlisted)

		tries.Store(0)
		var crowd sync.WaitGroup
		for range 50 {
			crowd.Go(func() { ask(ann, nil, 1) })
		}
		crowd.Wait()
		ask(ann, nil, 1)
		ask(n.Slip("ann", 5, 10), slips.ErrUsed, 1)
		ask(n.Slip("ann", 1, 0), slips.ErrLate, 1)
		ask(n.Slip("ann", 7, 10), slips.ErrEarly, 1)
		for try := range int64(3) {
			ask(bob, slips.ErrNoQuorum, 2+try)
		}
		ask(bob, slips.ErrBusy, 4)
		ask(n.Slip("eve", 6, 0), slips.ErrNoQuorum, 5)
	})
}
