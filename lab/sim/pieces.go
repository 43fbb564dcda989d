package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/spread"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// A cutTactic is how a colluder sends the blocks that it makes.
type cutTactic int

const (
	cutsHonestly    cutTactic = iota
	sendsWhole                // whatever the protocol
	cutsDisagreeing           // see [whole.Disagreeing]
	cutsTwice                 // its friends get pieces of its block, and the others of a shorter one
	cutTactics                // how many there are
)

// A relayTactic is what a colluder sends in place of the pieces that it should relay.
type relayTactic int

const (
	relaysHonestly relayTactic = iota
	relaysNothing
	relaysSpoiled // the data is changed, and the path is not
	relaysForged  // all colluders send pieces of one made-up block, in the maker's name
	relayTactics  // how many there are
)

// attackPieces sends a colluder's block or relayed piece, and reports whether it has dealt with the message.
// All colluders of a schedule have the same tactics, since f pieces with one root come closest to a forgery.
func (n colludingNetwork) attackPieces(message wire.Message, to []int, inPieces bool) bool {
	r := rand.New(rand.NewPCG(n.s.seed, 1<<20))
	cuts, relays := cutTactic(r.IntN(int(cutTactics))), relayTactic(r.IntN(int(relayTactics)))
	if n.p.ghost || !inPieces { // nobody might relay for it
		cuts = sendsWhole
	}
	switch m := message.(type) {
	case *wire.Candidate:
		for _, peer := range to {
			n.Network.Send(n.cut(cuts, m, peer), peer)
		}
	case *wire.RelayedPiece:
		piece := m.Piece
		switch relays {
		case relaysNothing:
			to = nil
		case relaysSpoiled:
			piece = whole.Spoiled(piece)
		case relaysForged:
			members := n.p.chain.CommitteeOfHeight(m.Height).Size()
			piece = spread.Cut(make([]byte, piece.Size), members, int(piece.Sender))[piece.Index]
		}
		n.Network.Send(&wire.RelayedPiece{Height: m.Height, Piece: piece}, to...)
	default:
		return false
	}
	return true
}

// hidesOriginal reports whether a message would give somebody who asks for a forger's block the one before the forgery.
func (n colludingNetwork) hidesOriginal(message wire.Message) (hidden bool) {
	n.s.mu.Lock()
	defer n.s.mu.Unlock()
	switch m := message.(type) {
	case *wire.Candidate:
		if n.s.forges(n.p.machine, m.Height) {
			n.made.Store(string(m.Block), true)
		}
	case *wire.RelayedPiece: // a maker relays its own piece before the others have left, and can be asked meanwhile
		if n.s.forges(n.p.machine, m.Height) && int(m.Piece.Sender) == n.p.numberAt(m.Height) {
			n.made.Store(fmt.Sprint(m.Piece), true)
		}
	case *wire.Block:
		_, hidden = n.made.Load(string(m.Block))
		if self := n.p.numberAt(m.Height); !hidden && n.s.forges(n.p.machine, m.Height) && self >= 0 {
			_, hidden = n.made.Load(fmt.Sprint(spread.Cut(m.Block, n.p.chain.CommitteeOfHeight(m.Height).Size(), self)[self]))
		}
	}
	return hidden
}

// cut returns what a peer gets of a colluder's block.
func (n colludingNetwork) cut(tactic cutTactic, m *wire.Candidate, peer int) wire.Message {
	n.s.mu.Lock()
	defer n.s.mu.Unlock()
	c, maker, key := n.p.chain.CommitteeOfHeight(m.Height), n.p.numberAt(m.Height), n.p.peers[peer].other
	number := slices.IndexFunc(c.Members, func(m *spec.Member) bool { return bytes.Equal(m.LinkKey, key[:]) })
	pieces := spread.Cut(m.Block, c.Size(), maker)
	switch {
	case tactic == sendsWhole || number < 0:
		return m
	case tactic == cutsDisagreeing:
		pieces = whole.Disagreeing(m.Block, c.Size(), maker)
		n.s.result.Counts["pieces sent that do not agree"]++
	case tactic == cutsTwice && n.p.tactics.friends>>(peer%16)&1 == 0:
		pieces = spread.Cut(m.Block[1:], c.Size(), maker)
	}
	return &wire.MakersPiece{Height: m.Height, Piece: pieces[number]}
}
