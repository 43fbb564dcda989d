package order

import (
	"fmt"
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The copy is made after its intent, so it looks like the record of a member that merely crashed there.
// Nobody who is up has seen its vote.
func TestACopyMadeInTheMidstOfAVoteNeverSignsASecondBallot(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		m := c.members[0]
		c.dropWhen(func(_, to int, w wire.Message) bool { return to == 0 && is[*wire.Witnessed](w) })
		c.start(0, 1, 2, 3, 4)
		time.Sleep(time.Second)
		midVote := chaintest.Must(os.ReadFile(m.record))
		c.loseBallotsOf(0)
		time.Sleep(10 * time.Second)
		m.comeBackWith(midVote)
		time.Sleep(10 * time.Second)
	})
}

// Member 1 hears no prevote, so it never locks, and its witnesses cannot tell its copy from its last record.
// The copy hears no proposal either, and would prevote for nothing. With f down, it must help to end that turn.
func TestACopyThatNobodyCanTellFromTheRecordGoesOnAndContradictsNothing(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		m := c.members[1]
		c.dropWhen(func(_, to int, w wire.Message) bool {
			return to == 1 && (is[*wire.Witnessed](w) || carries(w, signstate.Prevote)) || is[*wire.Errand](w)
		})
		c.start(0, 1, 2, 3, 4)
		time.Sleep(time.Second)
		midVote := chaintest.Must(os.ReadFile(m.record))
		c.dropWhen(func(from, to int, w wire.Message) bool {
			return (from == 1 || to == 1) && carries(w, signstate.Prevote)
		})
		if time.Sleep(1500 * time.Millisecond); c.votesBy(1, 1) != 1 {
			t.Fatalf("it has cast %d ballots, so nothing is tested", c.votesBy(1, 1))
		}
		c.dropWhen(func(_, to int, w wire.Message) bool {
			p, ok := w.(*wire.Proposal)
			return ok && to == 1 && p.Head.Turn == 0
		})
		m.comeBackWith(midVote)
		c.decide(1, time.Minute)
	})
}

func isRenewal(m wire.Message) bool { in, ok := m.(*wire.Intent); return ok && in.Mark.Number > 0 }

func TestNoLockLeavesBeforeAQuorumHoldsAnIntentForIt(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(from, to int, m wire.Message) bool {
			if v, ok := m.(*wire.Vote); ok && from == 1 && locks(v.Ballot) {
				t.Error("the lock has left")
			}
			return from == 1 && (to == 2 && isRenewal(m) || is[*wire.Errand](m))
		})
		c.start(0, 1, 2)
		time.Sleep(10 * time.Second)
		c.restart(1)
		if time.Sleep(10 * time.Second); len(c.members[1].service.signer.state().Lock) == 0 || c.has(1) != "" {
			t.Fatal("it is not locked, or the height was decided without it")
		}
		c.dropWhen(nil)
		c.decide(1, time.Minute)
	})
}

// Its lock has left, and nobody has seen it. Its witnesses have restarted. It must count as lost, or "resume" would refuse it.
func TestACopyFromBeforeALockIsProvedStale(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m := c.members[1]
		c.dropWhen(func(_, to int, w wire.Message) bool { return to == 1 && carries(w, signstate.Prevote) })
		c.start(0, 1, 2)
		time.Sleep(2 * time.Second)
		beforeLock := chaintest.Must(os.ReadFile(m.record))
		c.dropWhen(func(from, _ int, w wire.Message) bool { return from == 1 && carries(w, signstate.Precommit) })
		time.Sleep(3 * time.Second)
		if chaintest.Must(signstate.Parse(beforeLock)).Mark.Number != 0 || !someBlock(m.lockedOn()) {
			t.Fatal("it did not lock after the copy, so nothing is tested")
		}
		m.crash()
		c.restart(0, 2)
		m.comeBackWith(beforeLock)
		if time.Sleep(10 * time.Second); m.service.HasRecord() || m.service.Voting() {
			t.Errorf("it goes by the copy: %+v", m.service.signer.state())
		}
	})
}

func (m *member) lockedOn() wire.BlockID {
	lock, _ := recorded(m.service.signer.state().Lock)
	return lock.Block
}

// Every one of them is needed, whichever write the restart follows.
func TestAQuorumThatRestartsAmidItsLeasesGoesOn(t *testing.T) {
	for after := 100 * time.Millisecond; after < 400*time.Millisecond; after += 40 * time.Millisecond {
		for _, restarted := range [][]int{{1}, {0, 1, 2}} {
			scenario(t, 4, func(c *cluster) {
				c.settle(0, 1, 2)
				c.enter(1)
				time.Sleep(after)
				c.restart(restarted...)
				c.decide(1, 3*schedule.Of(c.Chain).WorstTurn(2))
			})
		}
	}
}

// Its record was old, and has since been proved for the next height. So its word would count in full.
func TestARecordThatSitsAHeightOutVouchesForNoMarkThere(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		held := signstate.Record{Noted: 1, Abstain: 1, Intents: []signstate.Intent{{Member: 1, Signature: [64]byte{1}}}}
		chaintest.Must(0, held.Save(c.members[0].record))
		answers := 0
		c.dropWhen(func(from, to int, m wire.Message) bool {
			if w, ok := m.(*wire.PollReply); ok && from == 0 && to == 1 && w.HasRecord {
				if answers++; w.Began != 1 || w.Intent != [64]byte{} {
					t.Errorf("it answers %+v", w)
				}
			}
			return false
		})
		c.settle(0, 1, 2)
		c.locked(func() {
			if answers == 0 {
				t.Error("it did not answer")
			}
		})
	})
}

// The colluder 0 shows its proposal to two members, and its prevote to one of them as their wait for prevotes ends.
func TestAMemberLocksLateOnlyIfTheTurnHasTimeForItsWitnesses(t *testing.T) {
	for proposedAfter, wantsLock := range map[time.Duration]bool{0: true, 9: false} {
		t.Run(fmt.Sprint(int(proposedAfter), " hops"), func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				hop, value := schedule.Of(c.Chain).Hop(), []byte("height 1 by the colluder")
				id := NewCommittee(c.Chain.Committee(0)).BlockID(1, value)
				c.settle(1, 2, 3)
				c.dropWhen(func(_, _ int, m wire.Message) bool { return is[*wire.Progress](m) })
				c.enter(1)
				time.Sleep(hop + proposedAfter*hop)
				c.tell(0, &wire.Proposal{Head: c.forge(0, signstate.Propose, id), Value: value}, 1, 2)
				c.tell(3, new(c.forge(3, signstate.Prevote, wire.BlockID{})), 1)
				time.Sleep(11 * hop / 2)
				c.tell(0, new(c.forge(0, signstate.Prevote, id)), 1)
				if time.Sleep(hop / 4); someBlock(c.members[1].lockedOn()) != wantsLock {
					t.Errorf("being locked is %v", !wantsLock)
				}
			})
		})
	}
}
