// Package whole shows tests and attackers the blocks that travel in pieces, and the messages
// that travel in letters, as if they had been sent whole.
package whole

import (
	"maps"
	"math"
	"sync"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/spread"
	"tallyglass.example/tallyglass/internal/spec"
)

// Blocks watches what one member's process says and hears. It is safe for concurrent use.
type Blocks struct {
	chain *spec.Chain

	mu          sync.Mutex
	said, heard map[uint64]*height
}

type height struct {
	pile      *spread.Pile[struct{}]
	block     *wire.Candidate
	receivers []int // of pieces, who have not been named with the block
}

// Watch returns a watcher for a member that holds this chain.
func Watch(chain *spec.Chain) *Blocks {
	return &Blocks{chain: chain, said: map[uint64]*height{}, heard: map[uint64]*height{}}
}

// add returns the piece's height, and the block that it completes, if any.
func (b *Blocks) add(heights map[uint64]*height, p *wire.MakersPiece) (*height, *wire.Candidate) {
	if heights[p.Height] == nil {
		maps.DeleteFunc(heights, func(old uint64, _ *height) bool { return old+2 < p.Height })
		members := b.chain.CommitteeOfHeight(p.Height).Size()
		pile := spread.NewPile[struct{}](spread.Config{Members: members, MaxSize: math.MaxInt32, Keep: members})
		heights[p.Height] = &height{pile: pile}
	}
	h := heights[p.Height]
	if _, block := h.pile.Add(struct{}{}, int(p.Piece.Index), p.Piece); block != nil {
		return h, &wire.Candidate{Height: p.Height, Block: block}
	}
	return h, nil
}

// Said takes what the member sends. In place of a maker's piece it returns the block and those who
// are owed it, or nil while too few pieces have left. Any other message comes back as it is.
func (b *Blocks) Said(m wire.Message, to []int) (wire.Message, []int) {
	piece, ok := m.(*wire.MakersPiece)
	if !ok {
		return m, to
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	h, block := b.add(b.said, piece)
	h.receivers = append(h.receivers, to...)
	if block != nil {
		h.block = block
	}
	if h.block == nil {
		return nil, nil
	}
	to, h.receivers = h.receivers, nil
	return h.block, to
}

// Heard takes what the member receives, and returns any block that it now has, with its maker.
func (b *Blocks) Heard(from int, m wire.Message) (maker int, block *wire.Candidate) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch m := m.(type) {
	case *wire.Candidate:
		block = m
	case *wire.MakersPiece:
		_, block = b.add(b.heard, m)
	case *wire.RelayedPiece:
		_, block = b.add(b.heard, (*wire.MakersPiece)(m))
		from = int(m.Piece.Sender)
	}
	return from, block
}
