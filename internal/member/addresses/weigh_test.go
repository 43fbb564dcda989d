package addresses

import (
	"testing"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAddressesCountTogetherOnlyOnceOneCommitteeStandsByThem(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.members[0]
		weighs := func(when string, want int, sources ...string) {
			chaintest.Must(0, s.Book.Load())
			if got := s.Book.Weigh(sources, s.Chain.Newest(), func(s []string) int { return len(s) }); got != want {
				t.Errorf("%s, %q count for %d", when, sources, got)
			}
		}
		w.start(1, "new-1:1")
		w.pass(3 * tick)
		chaintest.Must(0, s.Chain.Extend(w.Change(2, spec.Changes{Renewals: w.Renew(2, 1)})))
		w.start(2, "new-2:1")
		w.pass(3 * tick)
		both := []string{s.Book.Source(w.name(1)), s.Book.Source(w.name(2))}
		weighs("with one key retired", 1, both...)

		renewed := wire.Address{Name: []byte(w.name(1)), Address: []byte("new-1:1")}
		s.note(*sign(w.Hash(), renewed, w.KeysOf(w.Newest())[1].Link))
		w.pass(3 * tick)
		weighs("once the next key has signed", 2, both...)
		before := w.hearings
		if s.adopt(t.Context()); w.hearings > before {
			t.Error("the hearings go on")
		}

		w.start(2, "newer-2:1")
		w.pass(3 * tick)
		weighs("after another move", 1, both...)
	})
}
