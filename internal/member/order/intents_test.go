package order

import (
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func is[M wire.Message](m wire.Message) bool { _, ok := m.(M); return ok }

// isIntentOf reports whether a message is a member's intent, from itself or from a carrier.
func isIntentOf(owner, from int, m wire.Message) bool {
	carried, ok := m.(*wire.CarriedIntent)
	return ok && int(carried.Owner) == owner || from == owner && is[*wire.Intent](m)
}

// loseBallotsOf lets a member vote, and nobody see it.
func (c *cluster) loseBallotsOf(id int) {
	c.dropWhen(func(from, _ int, m wire.Message) bool {
		return from == id && (is[*wire.Vote](m) || is[*wire.Proposal](m) || is[*wire.Quorum](m))
	})
}

// comeBackWith restarts a member with nothing but its keys and a copy of a record.
func (m *member) comeBackWith(record []byte) {
	m.crash()
	m.wipe()
	chaintest.Must(0, os.WriteFile(m.record, record, 0o600))
	m.start()
}

func (c *cluster) restart(ids ...int) {
	for _, id := range ids {
		c.members[id].crash()
	}
	c.start(ids...)
}

// settle has some members prove their records, and wait for the cue of height 1.
func (c *cluster) settle(ids ...int) {
	c.await(1)
	c.start(ids...)
	time.Sleep(10 * time.Second)
}

// The others have noted the height, so the poll cannot rule it out. But none has witnessed an intent of this member's.
func TestWithFDownAMemberThatNeverVotedReturnsFromAnEmptyDisk(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		c.start(0, 1, 2, 3, 4)
		c.decide(1, time.Minute)
		c.members[0].crash()
		c.enter(2)
		c.rebuild(0)
		c.decide(2, 10*time.Minute)
		if c.members[0].service.HasRecord() {
			t.Error("it has a record, though it may have voted in a later committee")
		}
		c.await(3)
		if time.Sleep(time.Second); !c.members[0].service.HasRecord() {
			t.Error("it has no record for the next height")
		}
	})
}

// Nobody has seen its vote, and all have restarted since. Only their records can tell it.
func TestAMemberWithAnOldDiskNeverSignsASecondBallot(t *testing.T) {
	for name, record := range map[string][]byte{"old": signstate.Record{}.Bytes(), "empty": nil} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 6, func(c *cluster) {
				c.loseBallotsOf(0)
				c.start(0, 1, 2, 3, 4)
				if time.Sleep(10 * time.Second); c.votesBy(0, 1) == 0 {
					t.Fatal("it did not vote, so nothing is tested")
				}
				c.denyAll(5)
				c.members[0].crash()
				c.restart(1, 2, 3, 4)
				c.members[0].comeBackWith(record)
				time.Sleep(time.Minute)
				c.wantVoting(false, 0)
			})
		})
	}
}

// Its witnesses are all out of reach, so nothing proves the record old. Those that answer are enough to check it.
func TestAnOldRecordThatNobodyProvesOldStillDoesNotVote(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		c.settle(0, 1, 2, 3, 4)
		c.loseBallotsOf(0)
		c.enter(1)
		time.Sleep(10 * time.Second)
		c.members[0].crash()
		c.rebuild(1, 2, 3) // and so they have forgotten its intent
		c.members[4].crash()
		c.denyAll(4)
		c.start(5)
		c.members[0].comeBackWith(signstate.Record{}.Bytes())
		time.Sleep(time.Minute)
		if held := c.members[0].service.signer.state(); !held.trusted() {
			t.Fatalf("nothing is tested: %+v", held)
		}
		c.wantVoting(false, 0)
	})
}

func TestNoBallotIsSignedBeforeAQuorumHoldsTheIntent(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		c.dropWhen(func(from, to int, m wire.Message) bool { return isIntentOf(0, from, m) && to == 4 })
		c.start(0, 1, 2, 3, 4)
		if time.Sleep(time.Minute); c.votesBy(0, 1) > 0 {
			t.Fatal("it voted with q − 2 witnesses")
		}
		c.dropWhen(nil)
		c.decide(1, time.Minute)
	})
}

// A witness that lost its record could otherwise get a new one for this height, which would deny the intent.
func TestAnIntentIsWitnessedOnlyWithAValidValueAndOnTheDisk(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m, answers := c.members[0], 0
		c.settle(0, 1, 2)
		c.dropWhen(func(from, to int, w wire.Message) bool {
			if from == 0 && to == 1 && is[*wire.Witnessed](w) {
				answers++
				if began, _ := chaintest.Must(signstate.Load(m.record)).Began(1); began != 1 {
					t.Error("it answered before the intent was on its disk")
				}
			}
			return true
		})
		for want, value := range []string{"invalid", "height 1 "} {
			c.tell(1, &wire.Intent{Height: 1, Value: []byte(value)}, 0)
			time.Sleep(time.Second)
			c.locked(func() {
				if answers != want {
					t.Errorf("the value %q got %d answers", value, answers)
				}
			})
		}
	})
}

// Its intent has reached too many for it to be cleared, and too few to outvote the colluders. All have
// restarted since. The status counts records and "resume" refuses a member that has one, so it must count as lost.
func TestOneWitnessProvesARecordStaleSoThatItCanBeResumed(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		m := c.members[0]
		c.settle(0, 1, 2, 3, 4)
		c.dropWhen(func(from, to int, w wire.Message) bool { return isIntentOf(0, from, w) && to != 1 })
		c.enter(1)
		time.Sleep(time.Second)
		m.crash()
		c.dropWhen(nil)
		c.restart(1, 2, 3, 4)
		m.comeBackWith(signstate.Record{}.Bytes())
		time.Sleep(time.Minute)
		if err := signstate.Resume(m.record, 1); err != nil || m.service.HasRecord() {
			t.Fatalf("having a record is %v, and the resume gives %v", m.service.HasRecord(), err)
		}
		c.decide(1, time.Minute)
	})
}

// Colluders could otherwise take every honest member's record away.
func TestAnIntentThatTheMemberNeverSignedProvesNothing(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.settle(0, 1, 2)
		c.tell(3, &wire.PollReply{HasRecord: true, Noted: 9, Began: 9, Intent: [64]byte{1}}, 0)
		if time.Sleep(time.Second); !c.members[0].service.HasRecord() {
			t.Error("it gave up its record")
		}
	})
}

// With f down, every one of them is needed, wherever the restart finds it.
func TestAQuorumThatRestartsAmidItsIntentsGoesOn(t *testing.T) {
	for _, n := range []int{4, 6} {
		for after := time.Duration(0); after < 200*time.Millisecond; after += 25 * time.Millisecond {
			scenario(t, n, func(c *cluster) {
				up := []int{0, 1, 2, 3, 4}[:c.Chain.Quorum()]
				c.settle(up...)
				c.members[1].crash() // so that one has only noted the height
				chaintest.Must(0, signstate.Record{Noted: 1}.Save(c.members[1].record))
				c.enter(1)
				time.Sleep(after)
				c.restart(up...)
				time.Sleep(after)
				c.restart(up...)
				c.decide(1, time.Minute)
			})
		}
	}
}

// A record of the release before has noted the height, and holds no intents, though any member may have voted.
func TestRecordsThatHaveForgottenIntentsClearOnlyMembersWithRecords(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		for _, m := range c.members {
			chaintest.Must(0, signstate.Record{Noted: 1, Forgot: 1}.Save(m.record))
		}
		os.Remove(c.members[0].record)
		c.start(0, 1, 2, 3)
		c.decide(1, 10*time.Second)
		c.wantVoting(false, 0)
	})
}

// votingFromMemory returns a member that has prevoted at height 1 without a record, where nobody has seen that.
func (c *cluster) votingFromMemory(lose func(record string)) *member {
	m := c.members[0]
	c.settle(0, 1, 2, 3, 4)
	m.crash()
	c.enter(1)
	c.loseBallotsOf(0)
	lose(m.record)
	m.start()
	if time.Sleep(5 * time.Second); c.votesBy(0, 1) == 0 || m.service.HasRecord() {
		c.t.Fatal("it does not vote from memory")
	}
	return m
}

func TestAMemberThatVotedFromMemoryDoesNotVoteAgainAfterARestart(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		m := c.votingFromMemory(func(record string) {
			chaintest.Must(0, os.WriteFile(record, signstate.Record{Last: signstate.Position{Height: 1}, Noted: 1}.Bytes()[1:], 0o600))
		})
		m.crash()
		m.wipe()
		m.start()
		time.Sleep(time.Minute)
		c.wantVoting(false, 0)
	})
}

func TestAResumeKeepsTheBallotsThatWereCastFromMemory(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		m := c.votingFromMemory(func(record string) { os.Remove(record) })
		voted := m.service.signer.state().Last
		if m.service.signer.discard(); m.service.signer.state().Last != voted {
			t.Fatal("it would forget its vote on finding a record that was resumed too late")
		}
		chaintest.Must(0, signstate.Resume(m.record, 1))
		time.Sleep(2 * time.Second)
		if r := chaintest.Must(signstate.Load(m.record)); voted.After(r.Last) || r.Resumed != 1 {
			t.Errorf("it had voted at %+v, and its record is %+v", voted, r)
		}
	})
}

// The schedule allows so long for a value that colluders show to one member. Every trip takes nearly a hop here.
func TestAllVoteSoonAfterTheFirstHoldsAValue(t *testing.T) {
	for name, firstLacksRecord := range map[string]bool{"that votes": false, "that cannot vote": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 7, func(c *cluster) {
				c.settle(0, 1, 2, 3, 4, 5)
				plan, first := c.members[0].service.schedule, c.members[5]
				if firstLacksRecord {
					c.dropWhen(func(_, to int, m wire.Message) bool {
						reply, ok := m.(*wire.PollReply)
						return ok && to == 5 && reply.HasRecord
					})
					c.rebuild(5)
					first.service.signer.markChecked()
					time.Sleep(time.Second) // until it has entered the height, or it would drop the value
				}
				c.locked(func() {
					c.trip = plan.Hop() - 50*time.Millisecond
					for _, m := range c.members {
						m.makesNone = true
					}
				})
				c.enter(1)
				c.tell(6, &wire.Value{Height: 1, Value: []byte("height 1 ")}, first.id)
				time.Sleep(plan.Prelude())
				for _, m := range c.members[:5] {
					if !m.service.signer.state().mayVote(1) {
						t.Errorf("member %d may not vote yet", m.id)
					}
				}
			})
		})
	}
}
