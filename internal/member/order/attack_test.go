package order

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// tell delivers a message from a member that the test plays itself.
func (c *cluster) tell(from int, m wire.Message, to ...int) {
	for _, id := range to {
		c.members[id].service.Deliver(c.members[id].ctx, from, m, 100)
	}
}

func (c *cluster) forge(member int, step signstate.Step, block wire.BlockID) wire.Vote {
	ballot := wire.Ballot{Position: signstate.Position{Height: 1, Step: step}, Block: block}
	return NewCommittee(c.Chain.Committee(0)).Sign(member, c.Keys[member].Consensus, ballot)
}

// Colluders 0 and 6 hurry 1, 2 and 3 through turn 0, and show 4 its polka only
// when 1 has proposed something else. Were 4 to lock, 1's turn would fail, and
// they could play the same trick on the next honest proposer.
func TestAPolkaThatComesTooLateLocksNobody(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		const late = 4
		early, block := []int{1, 2, 3}, []byte("height 1 by the colluders")
		id := NewCommittee(c.Chain.Committee(0)).BlockID(1, block)
		first, _ := schedule.Of(c.Chain).Timeouts()
		proposed := make(chan struct{}, 100)
		c.dropWhen(func(from, to int, m wire.Message) bool {
			if p, ok := m.(*wire.Proposal); ok && p.Head.Turn == 1 {
				proposed <- struct{}{}
			}
			if _, ticket := m.(*wire.Quorum); ticket && to == late {
				return true // so that the voter alone is tested
			}
			_, asks := m.(*wire.Progress)
			return asks && from >= late && len(proposed) == 0 // as if it had asked only colluders
		})
		c.start(1, 2, 3, 4, 5)
		time.Sleep(first.Propose / 4) // for the engines to start
		proposal := &wire.Proposal{Head: c.forge(0, signstate.Propose, id), Value: block}
		c.tell(0, proposal, early...)
		for _, colluder := range []int{0, 6} {
			for _, step := range []signstate.Step{signstate.Prevote, signstate.Precommit} {
				nothing := c.forge(colluder, step, wire.BlockID{})
				c.tell(colluder, &nothing, early...)
			}
		}
		time.Sleep(first.Propose / 2)
		c.tell(0, proposal, late)
		for len(proposed) == 0 {
			time.Sleep(time.Millisecond)
		}
		polka := &wire.Quorum{Value: block}
		for _, member := range []int{0, 1, 2, 3, 6} { // the honest ones did sign these
			polka.Votes = append(polka.Votes, c.forge(member, signstate.Prevote, id))
		}
		c.tell(0, polka, late)
		if got := c.decide(1, time.Minute); !strings.HasPrefix(got, "height 1 by 1,") {
			t.Errorf("the honest turn failed, and %q was decided", got)
		}
	})
}

// Colluders have the first f turns. In each, they give their votes only to just enough
// honest members to make a quorum, the next proposer not among them, and so hurry those ahead.
func TestHurriedMembersDoNotFailTheFirstHonestTurn(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		colluders, hurried, behind := []int{0, 1}, []int{4, 5, 6}, []int{2, 3}
		// There are no repairs, and those behind hear no vote of the first turns, except in a ticket.
		c.dropWhen(func(_, to int, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Progress:
				return true
			case *wire.Vote:
				return slices.Contains(behind, to) && m.Turn < 2
			}
			return false
		})
		c.start(2, 3, 4, 5, 6)
		for turn := range uint32(2) {
			time.Sleep(time.Second)
			for _, colluder := range colluders {
				for _, step := range []signstate.Step{signstate.Prevote, signstate.Precommit} {
					ballot := wire.Ballot{Position: signstate.Position{Height: 1, Turn: turn, Step: step}}
					c.tell(colluder, new(NewCommittee(c.Chain.Committee(0)).Sign(colluder, c.Keys[colluder].Consensus, ballot)), hurried...)
				}
			}
		}
		if c.decide(1, time.Minute); c.votesBy(4, 1) != 6 {
			t.Errorf("a member signed %d times, and three turns take 6", c.votesBy(4, 1))
		}
	})
}

// The colluder completes a polka for member 3 alone, which locks on it.
func TestAMemberThatLocksTellsTheNextProposer(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(_, _ int, m wire.Message) bool { _, asks := m.(*wire.Progress); return asks })
		c.start(1, 2, 3)
		time.Sleep(time.Second)
		value := []byte("height 1 by the colluder")
		id := NewCommittee(c.Chain.Committee(0)).BlockID(1, value)
		c.tell(0, &wire.Proposal{Head: c.forge(0, signstate.Propose, id), Value: value}, 2, 3)
		c.tell(0, new(c.forge(0, signstate.Prevote, id)), 3)
		if c.decide(1, time.Minute); c.votesBy(2, 1) > 4 {
			t.Errorf("a member signed %d times, so the first honest turn failed", c.votesBy(2, 1))
		}
	})
}

func TestForgedVotesDecideNothing(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.start(1, 2)
		c.members[3].makesNone = true
		c.dropWhen(func(from, _ int, m wire.Message) bool {
			_, reply := m.(*wire.PollReply)
			return from == 3 && !reply
		})
		c.start(3)
		time.Sleep(time.Second)
		commit := &wire.Quorum{Value: []byte("height 1 by the colluder")}
		for member := range uint16(3) {
			forged := c.forge(0, signstate.Precommit, NewCommittee(c.Chain.Committee(0)).BlockID(1, commit.Value))
			forged.Member = member
			commit.Votes = append(commit.Votes, forged)
			c.tell(0, &forged, 1)
		}
		c.tell(0, commit, 1, 2)
		if time.Sleep(time.Minute); c.has(1) != "" {
			t.Errorf("%q was decided", c.has(1))
		}
	})
}

// Members that hold a value stop vouching, so the rest could make no other.
func TestAValueShownToOneMemberReachesAll(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(_, _ int, m wire.Message) bool { _, asks := m.(*wire.Progress); return asks })
		for _, m := range c.members[1:] {
			m.makesNone = true
			m.start()
		}
		time.Sleep(time.Second) // for them to enter the height
		c.tell(0, &wire.Value{Height: 1, Value: []byte("height 1 by the colluder")}, 3)
		c.decide(1, 2*schedule.Of(c.Chain).WorstTurn(0))
	})
}

func TestAPeerGetsOneRepairASecond(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.start(0, 1, 2, 3)
		c.decide(1, 2*time.Second)
		time.Sleep(time.Second) // about now the member may show its decision once, unasked, which is no answer
		answers := 0
		c.dropWhen(func(from, to int, _ wire.Message) bool {
			if from == 1 && to == 0 {
				answers++
			}
			return true
		})
		for range 100 {
			c.tell(0, &wire.Progress{Height: 1}, 1)
			time.Sleep(25 * time.Millisecond)
		}
		c.locked(func() {
			if answers != 3 {
				t.Errorf("2.5 s of questions got %d answers", answers)
			}
		})
	})
}

// Member 3 is slow: its votes reach the others only after they have decided.
func TestALateVoteStillExposesAnOldRecord(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		slow := c.members[3]
		c.dropWhen(func(from, _ int, m wire.Message) bool { _, votes := m.(*wire.Vote); return from == slow.id && votes })
		c.start(0, 1, 2, 3)
		c.decide(1, 2*time.Second)
		slow.crash()
		last, ok := recorded(chaintest.Must(signstate.Load(slow.record)).Vote)
		if !ok {
			t.Fatal("it signed nothing, so nothing is tested")
		}
		c.tell(slow.id, &last, 0, 1, 2)
		if err := (signstate.Record{}).Save(slow.record); err != nil {
			t.Fatal(err)
		}
		slow.wipe()
		slow.start()
		if time.Sleep(time.Second); slow.service.HasRecord() {
			t.Error("it trusts a record that was rolled back")
		}
	})
}

// One message can ask for q checks of signatures. If f colluders could each send one
// at any moment, they could hold up a proposal for a whole hop, in every turn.
func TestAPeerThatSendsAForgedVoteIsNotHeardAgainAtThatHeight(t *testing.T) {
	for name, forged := range map[string]int{"in a repair": 2, "in a quorum": 3} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				c.dropWhen(func(_, _ int, m wire.Message) bool { return carries(m, signstate.Prevote) })
				c.start(1, 2, 3)
				time.Sleep(time.Second)
				commit := &wire.Quorum{Value: []byte("height 1 by the colluder")}
				for member := range 3 {
					id := NewCommittee(c.Chain.Committee(0)).BlockID(1, commit.Value)
					commit.Votes = append(commit.Votes, c.forge(member, signstate.Precommit, id))
				}
				forgery := &wire.Quorum{Votes: slices.Clone(commit.Votes[:forged])}
				forgery.Votes[1].Signature[0]++
				c.tell(0, forgery, 3)
				c.tell(0, commit, 3)
				if time.Sleep(100 * time.Millisecond); c.has(1) != "" {
					t.Fatal("the forger was heard")
				}
				c.tell(1, commit, 3)
				if time.Sleep(100 * time.Millisecond); c.has(1) == "" {
					t.Error("another peer was not heard")
				}
			})
		})
	}
}

// A forged proposal costs a signature's check, and is not kept, so it could be sent again without end.
func TestAPeerThatSendsAForgedProposalIsNotHeardAgainAtThatHeight(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(_, _ int, m wire.Message) bool { return carries(m, signstate.Prevote) })
		c.start(1, 2, 3)
		time.Sleep(time.Second)
		commit := &wire.Quorum{Value: []byte("height 1 by the colluder")}
		id := NewCommittee(c.Chain.Committee(0)).BlockID(1, commit.Value)
		for member := range 3 {
			commit.Votes = append(commit.Votes, c.forge(member, signstate.Precommit, id))
		}
		forgery := &wire.Proposal{Head: c.forge(0, signstate.Propose, id), Value: commit.Value}
		forgery.Head.Signature[0]++
		c.tell(0, forgery, 3)
		c.tell(0, commit, 3)
		if time.Sleep(100 * time.Millisecond); c.has(1) != "" {
			t.Fatal("the forger was heard")
		}
		c.tell(1, commit, 3)
		if time.Sleep(100 * time.Millisecond); c.has(1) == "" {
			t.Error("another peer was not heard")
		}
	})
}
