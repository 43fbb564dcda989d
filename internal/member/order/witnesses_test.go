package order

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// votesAgain has member 0 vote with the fewest honest witnesses, beside f colluders. It then comes back with
// a record, or with none. So many witnesses go back to their first records, and the others lose theirs.
func votesAgain(t *testing.T, n int, record []byte, oldWitnesses int) (again bool) {
	scenario(t, n, func(c *cluster) {
		var all []int
		for id := range n {
			all = append(all, id)
		}
		f, q := spec.Faults(n), c.Chain.Quorum()
		witnesses := all[1+f : q]
		c.denyAll(all[q:]...)
		c.settle(all[:q]...)
		deny := c.drop
		c.dropWhen(func(from, to int, m wire.Message) bool {
			hidden := is[*wire.Intent](m) && (from != 0 || to <= f) || is[*wire.Errand](m)
			return deny(from, to, m) || hidden || is[*wire.Vote](m) || is[*wire.Proposal](m) || is[*wire.Quorum](m)
		})
		c.enter(1)
		if time.Sleep(5 * time.Second); c.votesBy(0, 1) == 0 {
			t.Fatal("it did not vote, so nothing is tested")
		}
		c.members[0].crash()
		c.locked(func() { clear(c.signed) })
		c.rebuild(witnesses...)
		for _, id := range witnesses[:oldWitnesses] {
			c.members[id].comeBackWith(signstate.Record{}.Bytes())
		}
		c.members[0].comeBackWith(record)
		time.Sleep(10 * time.Second)
		again = c.members[0].service.Voting()
	})
	return again
}

// The second half shows that the attack is as strong as any: with one old disk more, it works.
func TestAVoterIsClearedAgainOnlyBeyondTheAllowanceForOldDisks(t *testing.T) {
	for n := 4; n <= 9; n++ {
		for name, record := range map[string][]byte{"empty": nil, "old": signstate.Record{}.Bytes()} {
			t.Run(fmt.Sprint(n, " members, ", name), func(t *testing.T) {
				allowed := spec.OldDisks(n)
				if record != nil {
					allowed-- // for its own
				}
				if allowed >= 0 && votesAgain(t, n, record, allowed) {
					t.Errorf("it votes again with %d old witnesses", allowed)
				}
				if !votesAgain(t, n, record, allowed+1) {
					t.Errorf("it does not vote again with %d old witnesses", allowed+1)
				}
			})
		}
	}
}

// The answers that cleared it were given before its vote, and that vote has gone with the record.
func TestAMemberThatDiscardsItsRecordIsNoLongerCleared(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		c.settle(0, 1, 2, 3, 4)
		c.loseBallotsOf(0)
		c.enter(1)
		time.Sleep(5 * time.Second)
		later := wire.Ballot{Position: signstate.Position{Height: 1, Turn: 9, Step: signstate.Prevote}}
		vote := NewCommittee(c.Chain.Committee(0)).Sign(0, c.Keys[0].Consensus, later)
		c.tell(5, &wire.PollReply{Yours: []wire.Vote{vote}}, 0)
		time.Sleep(10 * time.Second)
		c.wantVoting(false, 0)
	})
}

// Its poll was answered before the height had a value, but the answers come late. Its new record is proved, so a denial would count in full.
func TestARebuiltRecordKeepsTheIntentsThatWereWitnessedWithoutIt(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m := c.members[0]
		os.Remove(m.record)
		c.settle(0)
		c.tell(1, &wire.Intent{Height: 1, Value: []byte("height 1 ")}, 0)
		time.Sleep(time.Second)
		m.service.signer.prove(1, 0)
		if began, _ := chaintest.Must(signstate.Load(m.record)).Began(1); began != 1 {
			t.Error("its record denies the intent")
		}
	})
}

// A witness of another height has saved nothing for this one, and would deny the intent.
func TestIntentsAndTheirAnswersCountOnlyAtTheirOwnHeight(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.settle(0, 1, 2)
		c.dropWhen(func(_, _ int, m wire.Message) bool { return is[*wire.Intent](m) })
		c.enter(2)
		time.Sleep(time.Second)
		for _, other := range []uint64{1, 3} {
			c.tell(1, &wire.Witnessed{Height: other}, 0)
			c.tell(2, &wire.Witnessed{Height: other}, 0)
			c.tell(3, &wire.Intent{Height: other, Value: []byte("height 2 ")}, 0)
		}
		time.Sleep(10 * time.Second)
		if held := c.members[0].service.signer.state(); held.mayVote(2) || len(held.Intents) > 0 {
			t.Errorf("they counted: %+v", held)
		}
	})
}

// Every member holds the others' intents, so colluders could otherwise take any record away.
func TestAnIntentProvesNothingOfALaterHeight(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.settle(0, 1, 2)
		c.decide(1, time.Minute)
		signature := ed25519.Sign(c.Keys[0].Consensus, IntentDigest(c.Chain.Committee(0), 1))
		c.tell(3, &wire.PollReply{Began: 9, Intent: [64]byte(signature)}, 0)
		if time.Sleep(time.Second); !c.members[0].service.HasRecord() {
			t.Error("it gave up its record")
		}
	})
}

// The member has not looked for the operator's record yet. If it crashed now, it would go by that one.
func TestABallotFromMemoryGoesIntoARecordThatWasJustResumed(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		m := c.votingFromMemory(func(record string) { os.Remove(record) })
		s := m.service.signer
		m.crash()
		chaintest.Must(0, signstate.Resume(m.record, 1))
		next := wire.Ballot{Position: signstate.Position{Height: 1, Turn: 9, Step: signstate.Prevote}}
		if _, err := s.sign(next, nil, nil); err != errWithheld { // since that turn is not leased
			t.Fatal(err)
		}
		if r := chaintest.Must(signstate.Load(m.record)); r.Last != next.Position {
			t.Errorf("its record is %+v", r)
		}
	})
}

// Each colluder's first intent takes a write. Its others take none, and are answered together.
func TestAFloodOfIntentsIsAnsweredAFewTimesAHop(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.settle(0, 1, 2)
		answers := 0
		c.dropWhen(func(from, _ int, m wire.Message) bool {
			if from == 0 && is[*wire.Witnessed](m) {
				answers++
			}
			return true
		})
		m := c.members[0]
		for i := range 200 {
			c.tell(1, &wire.Intent{Height: 1, Signature: [64]byte{byte(i)}, Value: []byte("height 1 ")}, 0)
			time.Sleep(m.service.schedule.Hop() / 200)
		}
		saved := chaintest.Must(signstate.Load(m.record)).Intents
		c.locked(func() {
			if len(saved) != 1 || answers == 0 || answers > 9 {
				t.Errorf("it saved %d intents, and sent %d answers", len(saved), answers)
			}
		})
	})
}

// It may have voted at the lower height, where its data could take it back.
func TestBeingClearedSaysNothingOfALowerHeight(t *testing.T) {
	if held := (signerState{checked: true, cleared: 5}); held.mayBegin(4) || !held.mayBegin(5) {
		t.Error("it may not begin from just that height on")
	}
}

// Each of six colluders sends its intent just as the write for the one before ends. A member hears nothing while it writes.
func TestIntentsThatTrickleInLeaveAMemberMostOfItsTime(t *testing.T) {
	scenario(t, 19, func(c *cluster) {
		m, hop := c.members[0], schedule.Of(c.Chain).Hop()
		write, writes := hop/2, new(atomic.Int32)
		m.beforeWrite = func() { writes.Add(1); time.Sleep(write) }
		c.settle(0)
		for colluder := 13; colluder < 19; colluder++ {
			c.tell(colluder, &wire.Intent{Height: 1, Value: []byte("height 1 ")}, 0)
			time.Sleep(write + time.Millisecond)
		}
		if got := writes.Load(); got > 2 {
			t.Errorf("it began %d writes in the time that six take", got)
		}
		time.Sleep(4 * hop)
		if saved := chaintest.Must(signstate.Load(m.record)).Intents; len(saved) != 6 {
			t.Errorf("it saved %d intents", len(saved))
		}
	})
}
