package whole

import (
	"slices"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/spread"
)

// Disagreeing returns pieces that all have one root, but of which every third is of no block. So a member
// rebuilds the block or noise, depending on which pieces reach it first.
func Disagreeing(block []byte, members, maker int) []wire.Piece {
	var data [][]byte
	for i, piece := range spread.Cut(block, members, maker) {
		if i%3 == 0 {
			piece = Spoiled(piece)
		}
		data = append(data, piece.Data)
	}
	return spread.Bind(data, len(block), maker)
}

// Spoiled returns a piece with every bit of its data changed.
func Spoiled(piece wire.Piece) wire.Piece {
	piece.Data = slices.Clone(piece.Data)
	for i := range piece.Data {
		piece.Data[i] ^= 0xff
	}
	return piece
}
