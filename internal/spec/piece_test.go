package spec_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
)

func dataOf(p spec.SealPiece) []byte {
	return bytes.TrimSuffix(bytes.TrimPrefix(p.Event(), []byte("event: seal\ndata: ")), []byte("\n\n"))
}

func TestPiecesAreShortAndMakeUpTheirSeal(t *testing.T) {
	const height = 1<<53 - 1
	random := rand.NewChaCha8([32]byte{1})
	for _, size := range []int{1, 335, 336, 337, 672, 4321, 4 << 20} {
		seal := make([]byte, size)
		random.Read(seal)
		var joined []byte
		place := spec.PiecePlace{Height: height}
		for _, piece := range spec.SealPieces(height, seal) {
			got, err := spec.ParseSealPiece(dataOf(piece))
			if err != nil || len(piece.Event()) > spec.MaxEventSize || place != (spec.PiecePlace{Height: got.Height, Index: got.Index}) {
				t.Fatalf("at %v: %q, %v", place, piece.Event(), err)
			}
			joined, place = append(joined, got.Data...), got.Next()
		}
		if !bytes.Equal(joined, seal) || place != (spec.PiecePlace{Height: height + 1}) {
			t.Errorf("a seal of %d bytes gave %d, and ended at %v", size, len(joined), place)
		}
	}
}

func FuzzAPieceHasOneSpelling(f *testing.F) {
	for _, seed := range []string{"1 0 1 AA==", "1 0 1 AB==", "01 0 1 AA==", "1 0 1 AA\n==", "1 0 2 AA==", "1 1 1 AA==", "0 0 1 AA==", "1 0 1 ", "1", ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		piece, err := spec.ParseSealPiece(data)
		if err == nil && (!bytes.Equal(dataOf(piece), data) || piece.Index >= piece.Count || piece.Height == 0 || len(piece.Data) == 0) {
			t.Errorf("%q gave %+v", data, piece)
		}
	})
}
