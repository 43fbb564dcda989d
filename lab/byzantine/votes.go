package byzantine

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tallyglass.example/tallyglass/internal/record"
	"tallyglass.example/tallyglass/internal/wire"
)

// doubleVotes tells each member something else, in this turn and in turns to
// come, and makes up votes and quorums in honest members' names.
func doubleVotes(t *traitor) {
	onSay(t, func(p *wire.Proposal, to []int) { t.net.Send(p, to...) })
	onSay(t, func(v *wire.Vote, _ []int) {
		if int(v.Member) != t.Self {
			return
		}
		later, far := v.Position, v.Position
		later.Turn, far.Turn = v.Turn+1, pick(t, v.Turn+2, 1000, math.MaxInt32-1)
		framed := t.sign(t.Self, v.Position, v.Step, wire.BlockID{})
		framed.Member = uint16(pick(t, t.honest...))
		votes := []wire.Vote{
			*v, framed, t.sign(t.Self, v.Position, v.Step, wire.BlockID{}), t.sign(t.Self, v.Position, v.Step, t.madeUp()),
			t.sign(t.Self, v.Position, record.Precommit, v.Block), t.sign(t.Self, later, v.Step, wire.BlockID{}), t.sign(t.Self, far, v.Step, v.Block),
		}
		for _, to := range t.honest {
			for _, i := range t.Rand.Perm(len(votes)) {
				t.net.Send(&votes[i], to)
			}
		}
		t.net.Send(t.falseQuorum(pick(t, v.Position, far), v.Step, t.madeUp()), t.targets()...)
		t.net.Send(&wire.Quorum{Votes: slices.Repeat(votes[:1], t.chain.Quorum())}, t.targets()...)
	})
}

// falseQuorum has the colluders' real votes, and made-up ones of the others.
func (t *traitor) falseQuorum(at record.Position, step record.Step, block wire.BlockID) *wire.Quorum {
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

// hiddenPolka locks honest members on a block that the next proposer has not
// heard of, so that its turn fails too, and then does the same with that turn's block.
//
// In their own turn the colluders let just enough members prevote early, and the
// rest late. In every turn they hurry the early ones on with votes for no block.
// Once the next proposer has spoken, those still behind are shown the polka.
func hiddenPolka(t *traitor) {
	t.onTurn(func(at record.Position, block []byte) {
		line, p := t.inLine(at), t.proposal(at, block)
		t.net.Send(t.decoy(at), line[len(line)-1])
		t.net.Send(&wire.Proposal{Head: p.Head}, line[:len(line)-1]...)
		t.net.Send(p, line[:t.needed()]...)
	})
	if t.rank() > 0 {
		return // the ringleader votes for all
	}
	heard := map[record.Position]map[int]wire.Vote{}
	onHear(t, func(from int, v *wire.Vote) {
		if int(v.Member) != from {
			return
		}
		if heard[v.Position] == nil {
			heard[v.Position] = map[int]wire.Vote{}
			maps.DeleteFunc(heard, func(at record.Position, _ map[int]wire.Vote) bool { return at.Height < v.Height })
		}
		votes := heard[v.Position]
		if votes == nil {
			return
		}
		if votes[from] = *v; len(votes) == t.needed() {
			t.allVote(v.Position, v.Step, wire.BlockID{}, append(slices.Collect(maps.Keys(votes)), t.inLine(v.Position)[0]))
		}
	})
	onHear(t, func(from int, p *wire.Proposal) {
		if int(p.Head.Member) != from || p.Head.Turn == 0 {
			return
		}
		prevote := record.Position{Height: p.Head.Height, Turn: p.Head.Turn - 1, Step: record.Prevote}
		precommit := record.Position{Height: prevote.Height, Turn: prevote.Turn, Step: record.Precommit}
		behind := slices.DeleteFunc(slices.Clone(t.honest), func(i int) bool { return heard[precommit][i].Step != 0 })
		if polka := t.complete(heard[prevote]); polka != nil {
			t.net.Send(polka, behind...)
		}
	})
}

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
				votes = append(votes, t.sign(colluder, votes[0].Position, record.Prevote, block))
			}
			slices.SortFunc(votes, func(a, b wire.Vote) int { return cmp.Compare(a.Member, b.Member) })
			return &wire.Quorum{Votes: votes}
		}
	}
	return nil
}
