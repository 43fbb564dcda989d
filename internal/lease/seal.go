package lease

import "slices"

// PieceOf returns a piece of a seal's binary form, or nil if the seal ends before it.
func PieceOf(seal []byte, piece uint32) []byte {
	if int64(piece)*PieceSize >= int64(len(seal)) {
		return nil
	}
	rest := seal[int(piece)*PieceSize:]
	return rest[:min(len(rest), PieceSize)]
}

// A SealFetch puts one seal together from its pieces. They must all come from one mirror, since a seal's last
// certificate differs between servers.
type SealFetch struct {
	height  uint64
	maxSize int
	seal    []byte
	have    []bool // by piece
}

// NewSealFetch begins to fetch the seal at a height. maxSize is the chain's MaxSealSize.
func NewSealFetch(height uint64, maxSize int) *SealFetch {
	return &SealFetch{height: height, maxSize: maxSize}
}

// Want asks for the first pieces that are lacking.
func (f *SealFetch) Want() Want {
	w := Want{Kind: WantSeal, Number: f.height, Count: MaxPieces}
	if first := slices.Index(f.have, false); first >= 0 {
		w.Piece, w.Count = uint32(first), 1
		for next := first + 1; next < len(f.have) && !f.have[next] && w.Count < MaxPieces; next++ {
			w.Count++
		}
	}
	return w
}

// Add takes a parsed answer, and ignores it unless it is a piece of this seal. Once the seal is whole, Add returns its
// binary form. The caller must verify that, and see that it is of the right height.
func (f *SealFetch) Add(a *Answer) (seal []byte) {
	if a.Kind != KindPiece || a.Number != f.height || int64(a.SealSize) > int64(f.maxSize) {
		return nil
	}
	if f.seal == nil {
		f.seal, f.have = make([]byte, a.SealSize), make([]bool, (a.SealSize+PieceSize-1)/PieceSize)
	}
	if int(a.SealSize) != len(f.seal) || f.have[a.Piece] {
		return nil
	}
	copy(PieceOf(f.seal, a.Piece), a.Data)
	f.have[a.Piece] = true
	if slices.Contains(f.have, false) {
		return nil
	}
	return f.seal
}
