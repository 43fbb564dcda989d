package byzantine

import (
	"maps"
	"slices"

	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// knowledge is what a traitor has learnt of one height.
type knowledge struct {
	order  schedule.Order // nil until its node has started the height
	block  []byte         // the first valid one
	secret []byte         // a value that a colluder has made
	shown  []byte         // the first value that came from an honest member
}

// at returns what is known of a height. It forgets heights that are long past.
func (t *traitor) at(height uint64) *knowledge {
	if t.known[height] == nil {
		maps.DeleteFunc(t.known, func(old uint64, _ *knowledge) bool { return old+2 < t.height })
		t.known[height] = new(knowledge)
	}
	return t.known[height]
}

// watchOrders notes each order that the node is given.
func (t *traitor) watchOrders() {
	shuffle := t.config.Order
	t.config.Order = func(height uint64, seed []byte) schedule.Order {
		order := shuffle(height, seed)
		t.locked(func() { t.at(height).order = order })
		return order
	}
}

// learn takes a message from another member, or from the traitor's own node.
func (t *traitor) learn(from int, m wire.Message) {
	honest := t.gang[from] == nil
	switch m := m.(type) {
	case *wire.Vote:
		if honest {
			t.height = max(t.height, m.Height)
		}
	case *wire.Candidate:
		if known := t.at(m.Height); known.block == nil {
			known.block = m.Block
		}
	case *wire.Checked:
		if from == t.Self {
			t.checked = m.Header
		}
	case *wire.Proposal:
		if known := t.at(m.Head.Height); honest && known.shown == nil {
			known.shown = m.Value
		}
	case *wire.Quorum:
		if len(m.Votes) > 0 && honest && t.at(m.Votes[0].Height).shown == nil {
			t.at(m.Votes[0].Height).shown = m.Value
		}
	case *wire.Value:
		t.learnValue(from, m)
	}
}

func (t *traitor) learnValue(from int, v *wire.Value) {
	known := t.at(v.Height)
	switch {
	case known.shown != nil:
	case t.gang[from] == nil:
		known.shown = v.Value
	case known.secret == nil:
		known.secret = v.Value
		if from == t.Self {
			t.links.Send(v, t.Colluders...)
		}
	}
}

// values returns one or two valid values of a height, of different blocks if it can.
func (t *traitor) values(height uint64) [][]byte {
	known := t.at(height)
	if known.secret != nil && agree.Value(known.secret).Header() != agree.Value(known.shown).Header() {
		return [][]byte{known.secret, known.shown}
	}
	if twin := t.twin(known.shown); twin != nil {
		return [][]byte{known.shown, twin}
	}
	return [][]byte{known.shown}
}

// header names the block that honest members can best be asked for at a height.
func (t *traitor) header(height uint64) spec.Hash {
	if shown := t.at(height).shown; shown != nil {
		return agree.Value(shown).Header()
	}
	return t.checked
}

// inLine returns the honest members in the order of their turns, from the given one on.
func (t *traitor) inLine(height uint64, turn uint32) (line []int) {
	order := t.at(height).order
	if order == nil {
		return slices.Clone(t.honest)
	}
	for k := range uint32(t.Members) {
		line = append(line, order.Proposer(turn+k))
	}
	return t.onlyHonest(line)
}

// honestTurn reports whether a turn is known to be an honest member's.
func (t *traitor) honestTurn(height uint64, turn uint32) bool {
	order := t.at(height).order
	return order != nil && t.gang[order.Proposer(turn)] == nil
}
