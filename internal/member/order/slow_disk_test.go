package order

import (
	"flag"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

var slowSize = flag.Int("slow-members", 19, "the size of the committee in the tests of a slow disk")

// slowSave is two syncs of 2 s.
const slowSave = 4 * time.Second

// besideASlowDisk has colluders in the first f turns, and so needs the last member, whose disk is slow. They act once
// in each of their turns. It returns how much longer the height took than the schedule allows for those turns.
func besideASlowDisk(t *testing.T, act func(c *cluster, turn uint32, honest []int)) (excess time.Duration) {
	scenario(t, *slowSize, func(c *cluster) {
		plan, f := schedule.Of(c.Chain), c.Chain.Committee(0).Faults()
		var honest []int
		for id := f; id < *slowSize; id++ {
			honest = append(honest, id)
		}
		c.settle(honest...)
		c.dropWhen(func(_, _ int, m wire.Message) bool { return is[*wire.Progress](m) }) // repairs would spoil the attack
		c.members[*slowSize-1].beforeWrite = func() { time.Sleep(slowSave) }
		for _, id := range honest { // as their vouches would have
			if err := c.members[id].service.Note(1); err != nil {
				t.Fatal(err)
			}
		}
		began, allowed := time.Now(), plan.Prelude()+plan.WorstTurn(f)
		c.enter(1)
		for turn := range uint32(f) {
			entered := func(id int) bool {
				s := c.members[id].service
				return s.Counts.FailedTurns.Load() >= uint64(turn) && s.signer.state().mayVote(1)
			}
			for !entered(honest[0]) && c.has(1) == "" && time.Since(began) < time.Hour {
				time.Sleep(plan.Hop() / 4)
			}
			time.Sleep(plan.Hop())
			act(c, turn, honest)
			allowed += plan.WorstTurn(int(turn))
		}
		c.awaitAll(time.Hour, honest[0])
		excess = time.Since(began) - allowed
		turns := c.members[f].service.Counts.FailedTurns.Load()
		t.Logf("the height took %v, where %v are allowed, and %d turns failed", time.Since(began), allowed, turns)
		if turns > uint64(f)+2 { // the engine enters the next turn while the last locks wait
			t.Errorf("honest turns failed")
		}
	})
	return excess
}

func TestSilentProposersCostNoSync(t *testing.T) {
	// One write begins the height, one leases the turns after the first, and a lock may wait for three.
	if excess := besideASlowDisk(t, func(*cluster, uint32, []int) {}); excess > 5*slowSave {
		t.Errorf("the slow disk has added %v", excess)
	}
}

// lockOneMember has just enough members prevote for a colluder's value, and completes the polka for one of them.
func lockOneMember(c *cluster, turn uint32, honest []int) {
	committee, value, f := NewCommittee(c.Chain.Committee(0)), []byte("height 1 by the colluders"), honest[0]
	sign := func(colluder int, step signstate.Step) wire.Vote {
		at := signstate.Position{Height: 1, Turn: turn, Step: step}
		return committee.Sign(colluder, c.Keys[colluder].Consensus, wire.Ballot{Position: at, Block: committee.BlockID(1, value)})
	}
	c.tell(int(turn), &wire.Proposal{Head: sign(int(turn), signstate.Propose), Value: value}, honest[:len(honest)-f]...)
	time.Sleep(8 * schedule.Of(c.Chain).Hop())
	for colluder := range f {
		c.tell(colluder, new(sign(colluder, signstate.Prevote)), honest[0])
	}
}

func TestAProposerThatLocksAMemberCostsTwoWritesAtMost(t *testing.T) {
	locks := time.Duration(spec.Faults(*slowSize))
	if excess := besideASlowDisk(t, lockOneMember); excess > (5+2*locks)*slowSave {
		t.Errorf("the slow disk has added %v", excess)
	}
}

// The lookahead has room for the writes that any height takes, and not for more with each colluder.
func TestProposersThatLockAMemberCostNoMoreWritesThanSilentOnes(t *testing.T) {
	if known.Bug(t, "SD1", "the slow disk has added") {
		return
	}
	if excess := besideASlowDisk(t, lockOneMember); excess > 5*slowSave {
		t.Errorf("the slow disk has added %v", excess)
	}
}

// onlyPrevoteOf takes a member as far as its first prevote, which the others hear.
func (c *cluster) onlyPrevoteOf(id int) *member {
	c.settle(0, 1, 2)
	c.dropWhen(func(from, _ int, m wire.Message) bool {
		return (from != id && carries(m, signstate.Prevote)) || is[*wire.Proposal](m)
	})
	c.enter(1)
	if time.Sleep(3 * time.Second); c.votesBy(id, 1) != 1 {
		c.t.Fatalf("it has cast %d votes", c.votesBy(id, 1))
	}
	return c.members[id]
}

// Its prevote is in no record, so the others can show it a ballot that it has forgotten.
func TestAPrevoteThatWasNotSavedMakesNoRecordStale(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m := c.onlyPrevoteOf(1)
		m.cutPower()
		if r := chaintest.Must(signstate.Load(m.record)); r.Last.Step != 0 {
			c.t.Fatalf("its record is at %+v", r.Last)
		}
		m.wipe()
		c.dropWhen(nil)
		m.start()
		c.decide(1, time.Minute)
	})
}
