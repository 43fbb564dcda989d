package order

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Member 3 colludes. It has kept the deciding precommits, and shows them again and again: whole, one by one, and beside
// a vote for nothing. The others are all needed, and none can find the decided block.
func TestOldPrecommitsCannotHoldUpAHeightThatWasGivenUp(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.start(0, 1, 2)
		lost := c.decide(1, time.Minute)
		var old []wire.Vote
		for id := range 4 {
			b := c.signed[slot{signstate.Position{Height: 1, Step: signstate.Precommit}, 0}]
			if id == 3 {
				b.Block = wire.BlockID{}
			}
			old = append(old, NewCommittee(c.Chain.Committee(0)).Sign(id, c.Keys[id].Consensus, b))
		}
		if !someBlock(old[0].Block) {
			t.Fatal("the first turn did not decide")
		}
		c.dropWhen(func(int, int, wire.Message) bool { return true })
		c.locked(func() { c.lost = lost; clear(c.decided); clear(c.signed) })
		for _, m := range c.members[:3] {
			chaintest.Must(0, heightdir.Dir(m.dir).AskToGiveUp(1))
		}
		time.Sleep(3 * time.Second)
		c.locked(func() { clear(c.signed) })
		c.dropWhen(nil)
		for _, m := range c.members[:3] {
			m.crash() // so that it has another value to offer
			m.start()
		}
		for range 1000 {
			for _, m := range c.members[:3] {
				replays := []wire.Message{
					&wire.Quorum{Votes: old[:3], Value: []byte(lost)}, &wire.Quorum{Votes: old, Value: []byte(lost)},
					&old[0], &old[1], &old[2],
				}
				for _, replay := range replays {
					m.service.Deliver(m.ctx, 3, replay, 100)
				}
			}
			time.Sleep(20 * time.Millisecond)
		}
		if now := c.has(1); now == "" || now == lost {
			t.Errorf("the decision is %q", now)
		}
	})
}

func TestAMemberThatHasBeenFurtherGivesNothingUp(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.start(0, 1, 2)
		c.decide(1, time.Minute)
		m, heights := c.members[0], heightdir.Dir(c.members[0].dir)
		chaintest.Must(0, m.service.Note(2))
		chaintest.Must(0, heights.AskToGiveUp(1))
		time.Sleep(3 * time.Second)
		r := chaintest.Must(signstate.Load(m.record))
		if r.Resumed != 0 || chaintest.Must(heights.IsGivenUp(1)) || chaintest.Must(heights.IsAskedToGiveUp(1)) {
			t.Errorf("its record is %+v", r)
		}
	})
}

// Member 3 colludes, and has kept the old block. It gives that decision to one member, and a new one to the others.
func TestMembersThatGaveABlockUpComeToOneOfTwoDecisions(t *testing.T) {
	for _, values := range [][2]string{{"height 1 old", "height 1 new"}, {"height 1 new", "height 1 old"}} {
		scenario(t, 4, func(c *cluster) {
			c.mayDecideAgain = true
			for _, m := range c.members[:3] {
				chaintest.Must(0, heightdir.Dir(m.dir).MarkGivenUp(1))
			}
			c.settle(0, 1, 2)
			c.dropWhen(func(int, int, wire.Message) bool { return true })
			committee := NewCommittee(c.Chain.Committee(0))
			for id, m := range c.members[:3] {
				q := &wire.Quorum{Value: []byte(values[min(id, 1)])}
				at := signstate.Position{Height: 1, Step: signstate.Precommit}
				for signer := range 3 {
					b := wire.Ballot{Position: at, Block: committee.BlockID(1, q.Value)}
					q.Votes = append(q.Votes, committee.Sign(signer, c.Keys[signer].Consensus, b))
				}
				m.service.Deliver(m.ctx, 3, q, 100)
			}
			time.Sleep(time.Minute) // so that the first showing of each is lost
			c.dropWhen(nil)
			time.Sleep(time.Minute)
			c.locked(func() {
				if a, b, c := c.members[0].decision, c.members[1].decision, c.members[2].decision; a == "" || a != b || a != c {
					t.Errorf("they have decided %q, %q and %q", a, b, c)
				}
			})
		})
	}
}
