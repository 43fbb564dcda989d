package addresses

import (
	"math"
	"testing"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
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
		w.pass(3 * offpeak.Beat)
		chaintest.Must(0, s.Chain.Extend(w.Change(2, spec.Changes{Renewals: w.Renew(2, 1)})))
		w.start(2, "new-2:1")
		w.pass(3 * offpeak.Beat)
		both := []string{s.Book.Source(w.name(1)), s.Book.Source(w.name(2)), w.name(3)} // and one for the hearing to leave out
		weighs("with one key retired", 1, both...)

		renewed := wire.Address{Name: []byte(w.name(1)), Address: []byte("new-1:1")}
		s.note(*sign(w.Hash(), renewed, w.KeysOf(w.Newest())[1].Link))
		w.pass(3 * offpeak.Beat)
		weighs("once the next key has signed", 2, both...)
		before := w.hearings
		if s.adopt(t.Context()); w.hearings > before {
			t.Error("the hearings go on")
		}

		w.start(2, "newer-2:1")
		w.pass(3 * offpeak.Beat)
		weighs("after another move", 1, both...)
	})
}

// Thieves who move other seats after each renewal can leave too few for any hearing. The owner has restarted.
func TestARenewalWinsTheListedAddressBackWithoutAHearing(t *testing.T) {
	inWorld(t, func(w *world) {
		stolen := w.record(1, 1, "lair:1", math.MaxUint64)
		w.members[0].Book.replace(map[string]entry{w.name(1): {record: &stolen, listed: "old-1:1"}})
		handover := w.Change(2, spec.Changes{Renewals: w.Renew(2, 1)})
		w.deaf, w.members[1].Roster = true, roster.New(keys.Set{Private: w.KeysOf(w.Newest())[1]})
		for _, s := range w.members {
			chaintest.Must(0, s.Chain.Extend(handover))
		}
		w.pass(5 * offpeak.Beat)
		w.wants(0, 1, "old-1:1")
	})
}

func TestAThiefCannotSendASleeperBackToAListedAddress(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start(1, "new:1")
		w.pass(3 * offpeak.Beat)
		w.members[0].note(w.record(1, 1, "old-1:1", math.MaxUint64))
		w.members[0].adopt(t.Context())
		w.wants(0, 1, "new:1")
	})
}
