package order

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
)

// In these tests the faulty members fall silent, so every honest vote is needed.

// unwantedValue returns a value that no honest member takes as its own, even after
// a restart, since its name comes last in a folder.
func (c *cluster) unwantedValue() ([]byte, wire.BlockID) {
	committee := NewCommittee(c.Chain.Committee(0))
	for try := 0; ; try++ {
		value := fmt.Appendf(nil, "height 1 by the colluders, try %d", try)
		if id := committee.BlockID(1, value); id.Name[0] == 0xff {
			return value, id
		}
	}
}

// propose returns member 0's proposal for the first turn.
func (c *cluster) propose(value []byte) *wire.Proposal {
	return &wire.Proposal{Head: c.forge(0, signstate.Propose, NewCommittee(c.Chain.Committee(0)).BlockID(1, value)), Value: value}
}

func isProgress(m wire.Message) bool { _, asks := m.(*wire.Progress); return asks }

// The colluder locks member 3 with a polka that contradicts its own earlier prevote.
// The engine's log does not bring such a polka back, and nobody else has seen it.
func TestALockedMemberCanShowItsPolkaAfterARestart(t *testing.T) {
	for name, wipes := range map[string]bool{"with its folder": false, "with only its record": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				locked := c.members[3]
				c.dropWhen(func(from, _ int, m wire.Message) bool {
					_, passesOn := m.(*wire.Quorum)
					return passesOn && from == locked.id
				})
				c.start(1, 2, 3)
				time.Sleep(time.Second)
				value, id := c.unwantedValue()
				c.tell(0, c.propose(value), 2, 3)
				c.tell(0, c.propose([]byte("height 1 for member 1 alone")), 1)
				c.tell(0, new(c.forge(0, signstate.Prevote, wire.BlockID{})), 3)
				time.Sleep(100 * time.Millisecond)
				polka := &wire.Quorum{Value: value}
				for _, member := range []int{0, 2, 3} { // the honest ones did sign these
					polka.Votes = append(polka.Votes, c.forge(member, signstate.Prevote, id))
				}
				c.tell(0, polka, 3)
				time.Sleep(100 * time.Millisecond)
				if locked.service.signer.state().Lock == nil {
					t.Fatal("it did not lock, so nothing is tested")
				}
				if locked.crash(); wipes {
					locked.wipe()
				}
				c.dropWhen(nil)
				locked.start()
				c.decide(1, time.Minute)
			})
		})
	}
}

// Member 3 hears the others, but from some step on they do not hear it. It goes
// on to a later step, and then loses its log, which held the vote that they wait for.
func TestAVoteThatNobodyHoldsDoesNotStallATurn(t *testing.T) {
	for name, step := range map[string]signstate.Step{"prevote": signstate.Prevote, "precommit": signstate.Precommit} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				unheard, cut := c.members[3], false
				c.dropWhen(func(from, _ int, m wire.Message) bool {
					cut = cut || from == unheard.id && carries(m, step)
					return cut && from == unheard.id
				})
				c.start(1, 2, 3)
				time.Sleep(6 * time.Second)
				if last := unheard.service.signer.state().Last; !last.After(signstate.Position{Height: 1, Step: step}) {
					t.Fatalf("it got only to %+v, so nothing is tested", last)
				}
				unheard.crash()
				unheard.wipe()
				c.dropWhen(nil)
				unheard.start()
				c.decide(1, time.Minute)
			})
		})
	}
}

// No member is faulty. All lose their logs while half of them are a turn ahead.
func TestMembersThatKeptOnlyTheirRecordsMeetAgain(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(_, to int, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Vote:
				return to >= 2 && (m.Turn > 2 || m.Turn == 2 && m.Step == signstate.Precommit)
			case *wire.Proposal, *wire.Quorum:
				return true
			}
			return false
		})
		c.start(0, 1, 2, 3)
		time.Sleep(15 * time.Second)
		for id, turn := range []uint32{3, 3, 2, 2} {
			m := c.members[id]
			if last := m.service.signer.state().Last; last.Turn != turn {
				t.Fatalf("member %d got to %+v, so nothing is tested", id, last)
			}
			m.crash()
			m.wipe()
		}
		c.dropWhen(nil)
		c.start(0, 1, 2, 3)
		c.decide(1, time.Minute)
	})
}

// Member 1 went through ten turns with the colluder and with member 2, and then lost its log. Member 2 now
// starts again from nothing, beside member 3. They must pass those turns without member 1's prevotes.
func TestTurnsThatAMemberHasLeftPassAtTheUsualPace(t *testing.T) {
	const turns = 10
	scenario(t, 4, func(c *cluster) {
		ahead := c.members[1]
		c.start(1)
		time.Sleep(time.Second)
		signer := ahead.service.signer
		ahead.crash()
		last := wire.Ballot{Position: signstate.Position{Height: 1, Turn: turns, Step: signstate.Precommit}}
		vote := NewCommittee(c.Chain.Committee(0)).Sign(ahead.id, signer.key, last)
		record := signstate.Record{Last: last.Position, Noted: 1, Vote: wire.Encode(&vote)}
		if err := record.Save(signer.path); err != nil {
			t.Fatal(err)
		}
		c.start(1, 2, 3)
		var usual time.Duration
		for turn := range turns + 3 {
			usual += schedule.Of(c.Chain).WorstTurn(turn)
		}
		c.decide(1, usual)
	})
}

// Member 1 has left turn 0 and lost its log, so the others lack its prevote. The colluder sends
// them one with a wrong signature, which the engine does not count, just before they would give up.
func TestAWronglySignedPrevoteDoesNotLengthenATurn(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		ahead, plan := c.members[1], schedule.Of(c.Chain)
		last := wire.Ballot{Position: signstate.Position{Height: 1, Step: signstate.Precommit}}
		vote := NewCommittee(c.Chain.Committee(0)).Sign(ahead.id, c.Keys[ahead.id].Consensus, last)
		record := signstate.Record{Last: last.Position, Noted: 1, Vote: wire.Encode(&vote)}
		if err := record.Save(ahead.record); err != nil {
			t.Fatal(err)
		}
		c.start(1, 2, 3)
		began := time.Now()
		first, _ := plan.Timeouts()
		time.Sleep(first.Propose + first.Prevote*3/4)
		wrong := c.forge(0, signstate.Prevote, wire.BlockID{})
		wrong.Signature[0]++
		c.tell(0, &wrong, 2, 3)
		for c.votesBy(2, 1) < 2 && time.Since(began) < time.Minute {
			time.Sleep(10 * time.Millisecond)
		}
		if took := time.Since(began); took > plan.WorstTurn(0) {
			t.Errorf("a member precommitted after %v, and the slowest turn takes %v", took, plan.WorstTurn(0))
		}
	})
}

// Colluders 0 and 6 have three members prevote for a value, and complete the polka only for
// the next proposer, which lacks that value. Nobody is locked, so nobody would send it.
func TestAPolkaWithoutItsValueDoesNotSilenceAProposer(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.dropWhen(func(_, _ int, m wire.Message) bool { return isProgress(m) }) // slow, in a large committee
		c.start(1, 2, 3, 4, 5)
		time.Sleep(time.Second)
		value, id := c.unwantedValue()
		c.tell(0, c.propose(value), 3, 4, 5)
		c.tell(0, new(c.forge(0, signstate.Prevote, id)), 1)
		c.tell(6, new(c.forge(6, signstate.Prevote, id)), 1)
		if got := c.decide(1, time.Minute); !strings.HasPrefix(got, "height 1 by 1,") {
			t.Errorf("the honest turn failed, and %q was decided", got)
		}
	})
}

// Member 2 sees the polka first. It gets the value, and so locks, only afterwards.
func TestAMemberThatLocksLateTellsTheNextProposerTheValue(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.dropWhen(func(_, _ int, m wire.Message) bool { return isProgress(m) })
		c.start(1, 2, 3, 4, 5)
		time.Sleep(time.Second)
		value, id := c.unwantedValue()
		proposal := c.propose(value)
		c.tell(0, proposal, 3, 4, 5)
		c.tell(0, new(c.forge(0, signstate.Prevote, id)), 2)
		c.tell(6, new(c.forge(6, signstate.Prevote, id)), 2)
		time.Sleep(200 * time.Millisecond)
		c.tell(0, proposal, 2)
		if c.decide(1, time.Minute); c.votesBy(4, 1) > 4 {
			t.Errorf("a member signed %d times, so the first honest turn failed", c.votesBy(4, 1))
		}
	})
}

// Colluders 0 and 6 show their value to three members, and hurry those through turn 0.
// The other two first hear of the height from the next proposer's ticket.
func TestATicketThatBringsTheFirstValueIsNotLost(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.dropWhen(func(_, _ int, m wire.Message) bool { return isProgress(m) })
		for _, m := range c.members[1:6] {
			m.makesNone = true
			m.start()
		}
		time.Sleep(time.Second)
		value, id := c.unwantedValue()
		hurried := []int{1, 2, 3}
		c.tell(0, c.propose(value), hurried...)
		committee := NewCommittee(c.Chain.Committee(0))
		for _, colluder := range []int{0, 6} {
			c.tell(colluder, new(c.forge(colluder, signstate.Prevote, id)), hurried...)
			c.tell(colluder, new(c.forge(colluder, signstate.Precommit, wire.BlockID{})), hurried...)
			next := wire.Ballot{Position: signstate.Position{Height: 1, Turn: 1, Step: signstate.Prevote}}
			c.tell(colluder, new(committee.Sign(colluder, c.Keys[colluder].Consensus, next)), hurried...)
		}
		if c.decide(1, time.Minute); c.votesBy(3, 1) > 4 {
			t.Errorf("a member signed %d times, so the first honest turn failed", c.votesBy(3, 1))
		}
	})
}

// The colluder gives the decision to member 3 alone, which then casts no vote. The others need that
// vote or the decision, and by sending votes one by one colluders can keep them from asking.
func TestADecisionGivenToOneMemberReachesAll(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(_, _ int, m wire.Message) bool { return isProgress(m) })
		c.start(1, 2, 3)
		time.Sleep(time.Second)
		value, id := c.unwantedValue()
		c.tell(0, c.propose(value), 1, 2)
		c.tell(0, new(c.forge(0, signstate.Prevote, id)), 1, 2)
		time.Sleep(100 * time.Millisecond)
		commit := &wire.Quorum{Value: value}
		for member := range 3 { // the honest ones did sign these
			commit.Votes = append(commit.Votes, c.forge(member, signstate.Precommit, id))
		}
		c.tell(0, commit, 3)
		time.Sleep(schedule.Of(c.Chain).WorstTurn(0))
		for _, m := range c.members[1:] {
			if _, err := os.Stat(m.service.commitPath()); err != nil {
				t.Errorf("member %d has not decided", m.id)
			}
		}
	})
}
