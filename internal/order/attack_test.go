package order

import (
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/record"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/wire"
)

// tell delivers a message from a member that the test plays itself.
func (c *cluster) tell(from int, m wire.Message, to ...int) {
	for _, id := range to {
		c.members[id].service.Deliver(c.members[id].ctx, from, m, 100)
	}
}

func (c *cluster) forge(member int, step record.Step, block wire.BlockID) wire.Vote {
	ballot := wire.Ballot{Position: record.Position{Height: 1, Step: step}, Block: block}
	return NewCommittee(c.Chain).Sign(member, c.Keys[member].Consensus, ballot)
}

// Colluders 0 and 6 hurry 1, 2 and 3 through turn 0, and show 4 its polka only
// when 1 has proposed something else. Were 4 to lock, 1's turn would fail, and
// they could play the same trick on the next honest proposer.
func TestAPolkaThatComesTooLateLocksNobody(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		const late = 4
		early, block := []int{1, 2, 3}, []byte("the colluders' block")
		id := NewCommittee(c.Chain).BlockID(1, block)
		first, _ := schedule.Of(c.Chain).Timeouts()
		proposed := make(chan struct{}, 100)
		c.dropWhen(func(from, to int, m wire.Message) bool {
			if p, ok := m.(*wire.Proposal); ok && p.Head.Turn == 1 {
				proposed <- struct{}{}
			}
			_, asks := m.(*wire.Progress)
			return asks && from >= late && len(proposed) == 0 // as if it had asked only colluders
		})
		c.start(1, 2, 3, 4, 5)
		time.Sleep(first.Propose / 4) // for the engines to start
		proposal := &wire.Proposal{Head: c.forge(0, record.Propose, id), Block: block}
		c.tell(0, proposal, early...)
		for _, colluder := range []int{0, 6} {
			for _, step := range []record.Step{record.Prevote, record.Precommit} {
				nothing := c.forge(colluder, step, wire.BlockID{})
				c.tell(colluder, &nothing, early...)
			}
		}
		time.Sleep(first.Propose / 2)
		c.tell(0, proposal, late)
		for len(proposed) == 0 {
			time.Sleep(time.Millisecond)
		}
		polka := new(wire.Quorum)
		for _, member := range []int{0, 1, 2, 3, 6} { // the honest ones did sign these
			polka.Votes = append(polka.Votes, c.forge(member, record.Prevote, id))
		}
		c.tell(0, polka, late)
		if got := c.decide(1, time.Minute); !strings.HasPrefix(got, "height 1 by 1,") {
			t.Errorf("the honest turn failed, and %q was decided", got)
		}
	})
}

func TestARelayPassesABlockToEachMemberOnce(t *testing.T) {
	scenario(t, 25, func(c *cluster) {
		copies, block := 0, []byte("block")
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			if p, ok := m.(*wire.Proposal); ok && p.Block != nil {
				copies++
			}
			return true
		})
		c.start(1, 2)
		time.Sleep(time.Second)
		head := c.forge(0, record.Propose, NewCommittee(c.Chain).BlockID(1, block))
		c.tell(0, &wire.Proposal{Head: head, Block: block, Relay: []uint16{2, 2, 2}}, 1)
		time.Sleep(time.Second)
		c.locked(func() {
			if copies != 1 {
				t.Errorf("%d copies were sent", copies)
			}
		})
	})
}

func TestAProposerCannotAimEveryRelayAtOneMember(t *testing.T) {
	scenario(t, 25, func(c *cluster) {
		const victim = 24
		copies, block := 0, []byte("block")
		c.dropWhen(func(_, to int, m wire.Message) bool {
			if p, ok := m.(*wire.Proposal); ok && p.Block != nil && to == victim {
				copies++
			}
			return true
		})
		for _, m := range c.members[1:] {
			m.start()
		}
		time.Sleep(time.Second)
		head := c.forge(0, record.Propose, NewCommittee(c.Chain).BlockID(1, block))
		for relay := 1; relay < victim; relay++ {
			c.tell(0, &wire.Proposal{Head: head, Block: block, Relay: []uint16{victim}}, relay)
		}
		time.Sleep(time.Second)
		c.locked(func() {
			if copies > 5 {
				t.Errorf("one member was sent %d copies", copies)
			}
		})
	})
}

// Bad dealers make every block take over two turns to gather.
func TestProposersGetMoreNoticeAsTurnsFail(t *testing.T) {
	scenario(t, 13, func(c *cluster) {
		first, _ := schedule.Of(c.Chain).Timeouts()
		for _, m := range c.members[4:] {
			m.gathering = 3 * first.Propose
			m.start()
		}
		c.decide(1, schedule.Of(c.Chain).WorstHeight()*3/4)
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
		last, ok := recorded(chaintest.Must(record.Load(slow.record)).Vote)
		if !ok {
			t.Fatal("it signed nothing, so nothing is tested")
		}
		c.tell(slow.id, &last, 0, 1, 2)
		if err := (record.Record{}).Save(slow.record); err != nil {
			t.Fatal(err)
		}
		slow.wipe()
		slow.start()
		if time.Sleep(time.Second); chaintest.Must(record.Load(slow.record)).Abstain == 0 {
			t.Error("it trusts a record that was rolled back")
		}
	})
}

// No relay relays, and only the proposer gives its block when asked. Colluders
// start everybody's prevote timeout early, by prevoting no block.
func TestBadRelaysDoNotFailAnHonestTurn(t *testing.T) {
	scenario(t, 25, func(c *cluster) {
		c.dropWhen(func(from, _ int, m wire.Message) bool {
			p, _ := m.(*wire.Proposal)
			_, block := m.(*wire.Block)
			return from != 0 && (block || p != nil && p.Block != nil)
		})
		var honest []int
		for id := range c.Chain.Quorum() {
			honest = append(honest, id)
		}
		c.members[0].gathering = 400 * time.Millisecond // so that all are ready
		c.start(honest...)
		time.Sleep(100 * time.Millisecond)
		for colluder := len(honest); colluder < c.Chain.Size(); colluder++ {
			nothing := c.forge(colluder, record.Prevote, wire.BlockID{})
			c.tell(colluder, &nothing, honest...)
		}
		if c.decide(1, time.Minute); c.votesBy(1, 1) != 2 {
			t.Errorf("a member signed %d times, so the first turn failed", c.votesBy(1, 1))
		}
	})
}
