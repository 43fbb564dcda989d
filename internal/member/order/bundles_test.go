package order

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/member/spread"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// inPieces has a few members treat bundles as a thousand would.
var inPieces = scale{atOnce: 1, largestWhole: 1}

func spoilt(p *wire.QuorumPiece) *wire.QuorumPiece {
	bad := *p
	bad.Piece.Data = slices.Clone(p.Piece.Data)
	bad.Piece.Data[0]++
	return &bad
}

func upTo(n int) (ids []int) {
	for id := range n {
		ids = append(ids, id)
	}
	return ids
}

// Colluders 0 and 1 hurry just q − f members through their turns. Member 3 is two turns behind, so it does not relay.
func TestATicketInPiecesBringsUpThoseBehind(t *testing.T) {
	for name, spoils := range map[string]bool{"withheld": false, "spoilt": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 7, func(c *cluster) {
				hurried := []int{4, 5, 6}
				c.scale, c.linked = inPieces, []int{0, 1}
				c.dropWhen(func(from, to int, m wire.Message) bool {
					switch m := m.(type) {
					case *wire.QuorumPiece:
						if spoils && to < 2 && int(m.Piece.Index) == to {
							go c.tell(to, spoilt(m), 3, 4, 5, 6)
						}
						return from == 2 && to == 3 // so that it has only the relays' pieces
					case *wire.Vote:
						return to < 4 && m.Turn < 2
					}
					return isProgress(m) || (is[*wire.Quorum](m) && to == 3)
				})
				c.start(2, 3, 4, 5, 6)
				for turn := range uint32(2) {
					time.Sleep(time.Second)
					for colluder := range 2 {
						for _, step := range []signstate.Step{signstate.Prevote, signstate.Precommit} {
							ballot := wire.Ballot{Position: signstate.Position{Height: 1, Turn: turn, Step: step}}
							c.tell(colluder, new(NewCommittee(c.Chain.Committee(0)).Sign(colluder, c.Keys[colluder].Consensus, ballot)), hurried...)
						}
					}
				}
				if got := c.decide(1, time.Minute); !strings.HasPrefix(got, "height 1 by 2,") || c.votesBy(4, 1) != 6 {
					t.Errorf("the first honest turn failed, and %q was decided", got)
				}
			})
		})
	}
}

// Member 1 is locked since turn 0, and the proposer of turn 3 has a later polka for another value. Every vote is needed.
func TestAProposalThatOvertakesItsPolkaStillGetsALockedMembersPrevote(t *testing.T) {
	for name, s := range map[string]scale{"whole": {}, "in pieces": inPieces} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				committee, hop := NewCommittee(c.Chain.Committee(0)), schedule.Of(c.Chain).Hop()
				polka := func(turn uint32, value string) *wire.Quorum {
					q, at := &wire.Quorum{Value: []byte(value)}, signstate.Position{Height: 1, Turn: turn, Step: signstate.Prevote}
					for _, id := range []int{0, 2, 3} {
						q.Votes = append(q.Votes, committee.Sign(id, c.Keys[id].Consensus, wire.Ballot{Position: at, Block: committee.BlockID(1, q.Value)}))
					}
					return q
				}
				c.scale = s
				c.settle(1, 2, 3)
				c.dropWhen(func(from, to int, m wire.Message) bool {
					return from != 1 && !is[*wire.Witnessed](m) // the test speaks for the others
				})
				c.enter(1)
				time.Sleep(hop)
				old, newer := polka(0, "height 1 old"), polka(1, "height 1 newer")
				c.tell(0, c.propose(old.Value), 1)
				c.tell(0, old, 1)
				if time.Sleep(2 * hop); c.members[1].lockedOn() != old.Votes[0].Block {
					t.Fatal("it did not lock, so nothing is tested")
				}
				ticket := new(wire.Quorum)
				for _, id := range []int{0, 2, 3} {
					nothing := wire.Ballot{Position: signstate.Position{Height: 1, Turn: 2, Step: signstate.Precommit}}
					ticket.Votes = append(ticket.Votes, committee.Sign(id, c.Keys[id].Consensus, nothing))
				}
				c.tell(3, ticket, 1)
				time.Sleep(5 * hop)
				head := wire.Ballot{Position: signstate.Position{Height: 1, Turn: 3, Step: signstate.Propose}, Block: newer.Votes[0].Block}
				c.tell(3, &wire.Proposal{Head: committee.Sign(3, c.Keys[3].Consensus, head), Value: newer.Value}, 1)
				time.Sleep(2 * hop)
				if s == inPieces {
					for _, piece := range spread.Cut(wire.Encode(newer), 4, 3)[2:] {
						c.tell(int(piece.Index), &wire.QuorumPiece{Height: 1, Turn: 3, Step: signstate.Prevote, Piece: piece}, 1)
					}
				} else {
					c.tell(3, newer, 1)
				}
				time.Sleep(3 * hop)
				c.locked(func() {
					head.Step = signstate.Prevote
					if got := c.signed[slot{head.Position, 1}]; got != head {
						t.Errorf("its prevote is %+v", got)
					}
				})
			})
		})
	}
}

func TestAMemberRelaysOnceAndOnlyForThePresentAndNextProposers(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.scale = inPieces
		c.settle(4, 5)
		var relayed []topic
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			if p, ok := m.(*wire.QuorumPiece); ok {
				relayed = append(relayed, topic{p.Turn, p.Step})
			}
			return true
		})
		c.enter(1)
		time.Sleep(time.Second)
		for try := range byte(2) {
			for sender := range 4 {
				for turn := range uint32(20) {
					for step := range signstate.Step(5) {
						piece := &wire.QuorumPiece{Height: 1, Turn: turn, Step: step, Piece: spread.Cut([]byte{try, 0}, 7, sender)[4]}
						c.tell(6, piece, 4)
						c.tell(sender, piece, 4)
					}
				}
			}
		}
		time.Sleep(time.Second)
		c.locked(func() {
			if !slices.Equal(relayed, []topic{{1, signstate.Prevote}, {1, signstate.Precommit}}) {
				t.Errorf("it relayed %v", relayed)
			}
		})
	})
}

// Turn 0 has a polka, and fails since its precommits are lost. One member in 31 sends at once, and seven a little later.
func TestFewMembersSendAProposerTheirPolkaUnlessItIsSilent(t *testing.T) {
	scenario(t, 31, func(c *cluster) {
		c.scale, c.linked = inPieces, []int{2}
		honest := slices.Delete(upTo(31), 2, 3)
		c.settle(honest...)
		sent := map[int][]time.Time{}
		c.dropWhen(func(_, to int, m wire.Message) bool {
			if is[*wire.Quorum](m) {
				sent[to] = append(sent[to], time.Now())
			}
			return isProgress(m) || carries(m, signstate.Precommit)
		})
		c.enter(1)
		time.Sleep(10 * time.Second)
		c.locked(func() {
			// Fifteen at once have a chance under 2^-46.
			if len(sent[1]) >= 15 || len(sent[2]) != len(honest) {
				t.Errorf("the proposer that has a polka got %d, and the silent one %d", len(sent[1]), len(sent[2]))
			}
		})
	})
}

func TestUnderTheFirstProtocolNoNewKindOfMessageIsSent(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.protocol, c.scale = version.Whole, scale{group: 3, atOnce: 1, largestWhole: 1}
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			switch m.(type) {
			case *wire.QuorumPiece, *wire.HasBundle, *wire.Letters, *wire.Parcel:
				t.Errorf("a %T was sent", m)
			}
			return false
		})
		c.start(2, 3, 4, 5, 6)
		c.decide(1, time.Minute)
	})
}
