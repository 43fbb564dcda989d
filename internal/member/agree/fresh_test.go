package agree

import (
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// Member 0 makes the block, and takes the dealings of 1 and 2. Member 3's come too late. One member's token is lost.
func TestOnlyADealingOrATokenOfThisProcessMakesTheNextHeightFresh(t *testing.T) {
	for offTheRoll, wanted := range map[int][]uint64{3: {2, 2, 0, 0}, 1: {2, 2, 0, 2}} {
		c := newCluster(t, four(), 1)
		restarted := false
		c.tamper = func(from, _ int, m wire.Message) wire.Message {
			_, dealt := m.(*wire.Dealings)
			if _, checked := m.(*wire.Checked); (dealt && from == 3) || (checked && from == offTheRoll) {
				return nil
			}
			if _, vouched := m.(*wire.Vouch); vouched && from == 2 && !restarted {
				restarted = true
				c.members[2].restart() // its dealing and its token are now an earlier process's
			}
			return m
		}
		c.finish(time.Minute)
		for id, want := range wanted {
			if got := c.members[id].fresh; got != want {
				t.Errorf("with member %d off the roll, member %d was told that height %d is fresh", offTheRoll, id, got)
			}
		}
	}
}

// Colluders can keep an old block's certificate to themselves, and have a new process vouch for that block again.
func TestATokenCountsOnlyOnTheRollThatWasDecided(t *testing.T) {
	var own ownMarks
	for roll := range byte(2 * maxRolls) {
		own.addRoll(0, spec.Hash{1, roll})
	}
	if own.lookForOwnRoll(Vouched(spec.Header{}, spec.Hash{2})); len(own.blocks) > 0 || len(own.rolls[0]) != maxRolls {
		t.Fatalf("it holds %d blocks and %d rolls", len(own.blocks), len(own.rolls[0]))
	}
	decided := Value(Vouched(spec.Header{}, spec.Hash{1, maxRolls}))
	if own.lookForOwnRoll(decided); !slices.Contains(own.blocks, decided.Header()) {
		t.Error("it has forgotten a roll that its maker still collects signatures for")
	}
}
