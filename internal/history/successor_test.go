package history

import (
	"errors"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The newest handover is at height 5. A chain that halts there has no later block, so that one must be taken in the end.
func TestARetiredCommitteesBlockIsTheNewestOnlyIfNoLaterOneComes(t *testing.T) {
	net, full := changingStore(t)
	handover := net.Due(net.RoundsThrough(5) + 1)
	block := func(height uint64) *Answer { return full.read(Blocks, height, height+1) }
	play := func(name string, now time.Time, scene func(*testing.T, *Checker)) {
		t.Run(name, func(t *testing.T) {
			k := emptyStore(t, net.AtGenesis())
			chaintest.Must(0, k.Store.PutHandovers(net.Handovers(1)...))
			k.Now = func() time.Time { return now }
			scene(t, k)
		})
	}
	want := func(t *testing.T, got, want error) {
		t.Helper()
		if !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	play("before the handover", handover.Add(-time.Second), func(t *testing.T, k *Checker) {
		want(t, k.take(block(5)), nil)
	})
	play("by a clock that is far too slow", handover.AddDate(0, 0, -1), func(t *testing.T, k *Checker) {
		want(t, k.take(block(5)), ErrUnlinked)
	})
	play("in a halt", handover, func(t *testing.T, k *Checker) {
		want(t, k.take(block(5)), ErrUnlinked)
		k.doubt.since = k.doubt.since.Add(-successorWait)
		want(t, k.take(block(5)), nil)
	})
	play("once a later block has come", handover, func(t *testing.T, k *Checker) {
		want(t, k.take(block(3)), ErrUnlinked)
		want(t, k.take(block(6)), nil)
		k.doubt.since = k.doubt.since.Add(-successorWait)
		want(t, k.take(block(3)), ErrUnlinked)
		want(t, k.take(full.read(Seals, 1, 4)), ErrUnlinked)
		want(t, k.take(full.read(Seals, 1, 5)), nil)
	})
}
