package order

import (
	"crypto/ed25519"
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// reply sends a colluder's message from within a function that drops messages, which holds the cluster's lock.
func (c *cluster) reply(colluder int, m wire.Message, to int) {
	if asker := c.members[to]; asker.service != nil {
		go asker.service.Deliver(asker.ctx, colluder, m, 100)
	}
}

// denyAll has colluders witness every intent, and yet tell every poll that they have proved their records and know of no height.
func (c *cluster) denyAll(colluders ...int) {
	c.dropWhen(func(from, _ int, m wire.Message) bool {
		if intent, ok := m.(*wire.Intent); ok {
			for _, colluder := range colluders {
				c.reply(colluder, &wire.Witnessed{Height: intent.Height, Mark: intent.Mark}, from)
			}
		}
		if question, ok := m.(*wire.Poll); ok {
			for _, colluder := range colluders {
				w := &wire.PollReply{Nonce: question.Nonce, HasRecord: true, Proved: true}
				w.Signature = [64]byte(ed25519.Sign(c.Keys[colluder].Consensus, PollReplyDigest(c.Chain.Committee(0), from, w)))
				c.reply(colluder, w, from)
			}
		}
		return false
	})
}

// Of six members, 0 to 4 decide a height while 5 is down. Then 0 goes down, 1 colludes, and 2, 3 and 4
// come back with old, resumed or empty disks. If an empty one voted again, they and 5 would be a quorum.
func TestOldAndResumedRecordsDoNotBringALostOneBack(t *testing.T) {
	old := func(path string) { signstate.Record{}.Save(path) }
	resumed := func(path string) { signstate.Resume(path, 1) }
	for name, harms := range map[string][]func(string){
		"one old": {old}, "two old": {old, old}, "one resumed": {resumed}, "old and resumed": {old, resumed},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 6, func(c *cluster) { // f = 1 and q = 5
				c.start(0, 1, 2, 3, 4)
				c.decide(1, 10*time.Second)
				c.decide(2, 10*time.Second)
				for _, m := range c.members[:5] {
					m.crash()
					m.wipe()
					os.Remove(m.record)
				}
				for i, harm := range harms {
					harm(c.members[2+i].record)
				}
				c.denyAll(1)
				c.await(1)
				c.start(2, 3, 4, 5)
				time.Sleep(10 * time.Second)
				c.await(2) // the colluder shows them the first block only
				time.Sleep(time.Minute)
				if c.wantVoting(false, 4); c.members[4].service.HasRecord() {
					t.Error("it has a record for a height at which it had voted")
				}
			})
		})
	}
}

// Colluders that go on voting could otherwise keep it without a record for ever.
func TestAFreshHeightBringsALostRecordBackWithNoAnswers(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m := c.members[0]
		c.await(5)
		c.rebuild(0)
		m.service.Fresh()
		time.Sleep(time.Second)
		if r, err := signstate.Load(m.record); err != nil || r.Abstain != 4 || r.Noted != 4 || r.Provisional != 0 {
			t.Errorf("the record is %+v: %v", r, err)
		}
	})
}

// It may have voted at those heights with the record that it has lost, and would now say that it is proved.
func TestAnOldRecordThatIsProvedGivesUpTheHeightsBefore(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.await(7)
		c.start(0, 1, 2, 3)
		time.Sleep(5 * time.Second)
		if r := chaintest.Must(signstate.Load(c.members[0].record)); r.Abstain != 6 || r.Noted != 6 {
			t.Errorf("the record is %+v", r)
		}
	})
}

// Thieves of a retired committee's keys can give 2f + 1 answers. Members that have moved on
// answer too, but for their own committee, so they must not make up the q − 1.
func TestAProofFromTooFewAnswersEndsWithItsCommittee(t *testing.T) {
	for answers, outlasts := range map[int]bool{5: false, 6: true} {
		scenario(t, 9, func(c *cluster) { // f = 2 and q = 7
			for _, m := range c.members[1+answers:] {
				m.later, m.height = c.successor(), 2
			}
			c.open = 0
			c.denyAll([]int{1, 2, 3, 4, 5, 6}[:answers]...)
			c.start(0, 1, 2, 3, 4, 5, 6, 7, 8)
			time.Sleep(5 * time.Second)
			s := c.members[0].service
			if !s.signer.state().proved || s.Proved() != outlasts {
				t.Errorf("after %d answers, the state is %+v", answers, s.signer.state())
			}
		})
	}
}

// The status counts such members, to say whether one more resume is enough for a fork.
func TestAResumeCountsAtLaterHeightsUntilTheRecordIsProved(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m := c.members[0]
		os.Remove(m.record)
		signstate.Resume(m.record, 1)
		c.start(0)
		c.await(2)
		if time.Sleep(5 * time.Second); !m.service.MayVoteAgain(2) {
			t.Error("nothing has shown that it never voted at the next height")
		}
		c.start(1, 2, 3)
		if time.Sleep(5 * time.Second); m.service.MayVoteAgain(2) {
			t.Error("it still counts")
		}
	})
}

// They must prove their records by themselves, or one that is lost later could not come back.
func TestAQuorumThatRestartsTogetherCanStillReplaceARecord(t *testing.T) {
	for _, n := range []int{5, 6, 9} {
		scenario(t, n, func(c *cluster) {
			up := c.members[:c.Chain.Quorum()]
			c.await(1)
			for _, m := range up {
				m.start()
			}
			time.Sleep(10 * time.Second)
			c.rebuild(0)
			time.Sleep(10 * time.Second)
			if r := chaintest.Must(signstate.Load(up[0].record)); r.Abstain != 0 {
				t.Errorf("the record is %+v", r)
			}
			c.decide(1, 10*time.Second)
		})
	}
}

// handOverAt gives the cluster a chain of its own, and returns what makes every member learn of a handover at a height.
func (c *cluster) handOverAt(height uint64) (learn func()) {
	n := c.Chain.Size()
	ahead := chaintest.New(1, n, spec.Params{})
	handover := ahead.Change(height, spec.Changes{Renewals: ahead.Renew(height, n-1)})
	c.Network = chaintest.New(1, n, spec.Params{})
	return func() { chaintest.Must(0, c.Chain.Extend(handover)) }
}

// All have gone back to their first records, so no poll can tell them that they decided this height long ago.
func TestNobodyVotesAtAHeightThatItsLineageShowsToBeSealed(t *testing.T) {
	for name, voteFor := range map[string]time.Duration{"before the vote": 0, "in the midst of it": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				learn := c.handOverAt(2)
				c.settle(0, 1, 2)
				if voteFor > 0 {
					c.loseBallotsOf(0)
					c.enter(1)
					time.Sleep(voteFor)
				}
				learn()
				time.Sleep(time.Second)
				before := c.votesBy(0, 1)
				c.dropWhen(nil)
				c.enter(1)
				if time.Sleep(time.Minute); c.votesBy(0, 1) > before || c.has(1) != "" {
					t.Errorf("member 0 signed %d more ballots, and the decision is %q", c.votesBy(0, 1)-before, c.has(1))
				}
				c.wantVoting(false, 0, 1, 2)
			})
		})
	}
}

// Colluders can show a handover, and keep its block and the decision to themselves.
func TestMembersStillFinishTheHeightOfAHandoverThatTheyKnow(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.handOverAt(1)()
		c.start(0, 1, 2)
		c.decide(1, time.Minute)
	})
}
