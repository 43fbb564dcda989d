package byzantine

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
)

// doubleVotes tells each member something else, in this turn and in turns to
// come, and makes up votes and quorums in honest members' names.
func doubleVotes(t *traitor) {
	onSay(t, func(p *wire.Proposal, to []int) { t.net.Send(p, to...) })
	var last signstate.Position
	equivocate := func(first *wire.Vote) {
		if !first.After(last) {
			return
		}
		last = first.Position
		v := t.sign(t.Self, first.Position, first.Step, first.Block)
		later, far := v.Position, v.Position
		later.Turn, far.Turn = v.Turn+1, pick(t, v.Turn+2, 1000, math.MaxInt32-1)
		framed := t.sign(t.Self, v.Position, v.Step, wire.BlockID{})
		framed.Member = uint16(pick(t, t.honest...))
		votes := []wire.Vote{
			v, framed,
			t.sign(t.Self, v.Position, v.Step, wire.BlockID{}), t.sign(t.Self, v.Position, v.Step, t.madeUp()),
			t.sign(t.Self, v.Position, signstate.Precommit, v.Block),
			t.sign(t.Self, later, v.Step, wire.BlockID{}), t.sign(t.Self, far, v.Step, v.Block),
		}
		for _, to := range t.honest {
			for _, i := range t.Rand.Perm(len(votes)) {
				t.net.Send(&votes[i], to)
			}
		}
		t.net.Send(t.falseQuorum(pick(t, v.Position, far), v.Step, t.madeUp()), t.targets()...)
		t.net.Send(&wire.Quorum{Votes: slices.Repeat(votes[:1], t.chain.Quorum())}, t.targets()...)
	}
	// Its node stops voting once it is shown one of these votes.
	onSay(t, func(v *wire.Vote, _ []int) { equivocate(v) })
	onHear(t, func(_ int, v *wire.Vote) { equivocate(v) })
}

// falseQuorum has the colluders' real votes, and made-up ones of the others.
func (t *traitor) falseQuorum(at signstate.Position, step signstate.Step, block wire.BlockID) *wire.Quorum {
	q, forged := new(wire.Quorum), t.sign(t.Self, at, step, block)
	for i := range t.Members {
		if forged.Member = uint16(i); t.gang[i] != nil {
			q.Votes = append(q.Votes, t.sign(i, at, step, block))
		} else {
			q.Votes = append(q.Votes, forged)
		}
	}
	return q
}

// hiddenPolka locks honest members on a value whose polka the next proposer has not
// heard of, so that its turn fails too, and then does the same with that turn's value.
//
// In their own turn the colluders let just enough members prevote early, and the
// rest late. In every turn they hurry the early ones on with votes for no block.
// Once the next proposer has spoken, those still behind are shown the polka.
func hiddenPolka(t *traitor) {
	t.onTurn(func(at signstate.Position) { t.proposeToFew(at, t.inLine(at.Height, at.Turn)) })
	heard := t.hurryFirstVoters(func(at signstate.Position, first []int) []int {
		return append(first, t.inLine(at.Height, at.Turn+1)[0])
	})
	onHear(t, func(from int, p *wire.Proposal) {
		if int(p.Head.Member) != from || p.Head.Turn == 0 {
			return
		}
		prevote := signstate.Position{Height: p.Head.Height, Turn: p.Head.Turn - 1, Step: signstate.Prevote}
		precommit := signstate.Position{Height: prevote.Height, Turn: prevote.Turn, Step: signstate.Precommit}
		behind := slices.DeleteFunc(slices.Clone(t.honest), func(i int) bool { return heard[precommit][i].Step != 0 })
		if polka := t.complete(heard[prevote]); polka != nil {
			for _, value := range t.values(prevote.Height) {
				if t.committee.BlockID(prevote.Height, value) == polka.Votes[0].Block {
					polka.Value = value
				}
			}
			t.net.Send(polka, behind...)
			t.deeds.note(ShowedPolka)
		}
	})
}

// hurryFirstVoters has the ringleader complete a quorum in each step, with votes for nothing, as soon as
// enough honest members have voted. receivers chooses who gets them. It returns the ringleader's
// tally of honest votes.
func (t *traitor) hurryFirstVoters(receivers func(at signstate.Position, first []int) []int) tally {
	heard := tally{}
	onHear(t, func(from int, v *wire.Vote) {
		_, repeated := heard[v.Position][from]
		if t.rank() > 0 || int(v.Member) != from || repeated {
			return
		}
		if heard[v.Position] == nil {
			maps.DeleteFunc(heard, func(at signstate.Position, _ map[int]wire.Vote) bool { return at.Height < v.Height })
			heard[v.Position] = map[int]wire.Vote{}
		}
		votes := heard[v.Position]
		votes[from] = *v
		if len(votes) == t.needed() {
			t.allVote(v.Position, v.Step, wire.BlockID{}, receivers(v.Position, slices.Collect(maps.Keys(votes))))
		}
	})
	return heard
}

// A tally holds the votes of each step, by member.
type tally map[signstate.Position]map[int]wire.Vote

// complete returns the polka that the colluders can make of honest prevotes, if any.
func (t *traitor) complete(prevotes map[int]wire.Vote) *wire.Quorum {
	byBlock := map[wire.BlockID][]wire.Vote{}
	for _, v := range prevotes {
		byBlock[v.Block] = append(byBlock[v.Block], v)
	}
	delete(byBlock, wire.BlockID{})
	for block, votes := range byBlock {
		if len(votes) >= t.needed() {
			for _, colluder := range t.Colluders {
				votes = append(votes, t.sign(colluder, votes[0].Position, signstate.Prevote, block))
			}
			slices.SortFunc(votes, func(a, b wire.Vote) int { return cmp.Compare(a.Member, b.Member) })
			return &wire.Quorum{Votes: votes}
		}
	}
	return nil
}
