package spec

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
)

const (
	// SealEvent is the name of the event that carries a [SealPiece].
	SealEvent = "seal"
	// MaxEventSize bounds every event of a compact stream, so that one fits a TCP segment on any path.
	MaxEventSize = 500
	// sealPieceSize leaves room for the event's name and numbers.
	sealPieceSize = 336
)

// A SealPiece is part of a seal's binary form. Nothing in it is to be believed before [Chain.CheckSeal].
type SealPiece struct {
	Height       uint64
	Index, Count uint64 // Index is below Count
	Data         []byte
}

// SealPieces cuts the binary form of a seal up.
func SealPieces(height uint64, seal []byte) (pieces []SealPiece) {
	count := uint64(len(seal)+sealPieceSize-1) / sealPieceSize
	for data := range slices.Chunk(seal, sealPieceSize) {
		pieces = append(pieces, SealPiece{height, uint64(len(pieces)), count, data})
	}
	return pieces
}

// Event returns the piece as a stream sends it.
func (p SealPiece) Event() []byte {
	data := base64.StdEncoding.EncodeToString(p.Data)
	return fmt.Appendf(nil, "event: %s\ndata: %d %d %d %s\n\n", SealEvent, p.Height, p.Index, p.Count, data)
}

// ParseSealPiece decodes the field data of an event that is named [SealEvent].
func ParseSealPiece(data []byte) (SealPiece, error) {
	fields := append(bytes.SplitN(data, []byte(" "), 4), nil, nil, nil)
	height, isHeight := parseDecimal(fields[0])
	index, isIndex := parseDecimal(fields[1])
	count, isCount := parseDecimal(fields[2])
	if !isHeight || !isIndex || !isCount || height == 0 || index >= count {
		return SealPiece{}, malformed("piece of a seal", "its numbers are wrong")
	}
	part, err := base64.StdEncoding.Strict().AppendDecode(nil, fields[3])
	fits := len(part) == sealPieceSize || (index == count-1 && len(part) > 0 && len(part) < sealPieceSize)
	if err != nil || !fits || bytes.ContainsAny(fields[3], "\r\n") {
		return SealPiece{}, malformed("piece of a seal", "its bytes are not base64 of the right length")
	}
	return SealPiece{height, index, count, part}, nil
}

// Next returns the place of the piece that follows.
func (p SealPiece) Next() PiecePlace {
	if p.Index+1 == p.Count {
		return PiecePlace{Height: p.Height + 1}
	}
	return PiecePlace{p.Height, p.Index + 1}
}

// A PiecePlace names one piece of one seal.
type PiecePlace struct{ Height, Index uint64 }

// Before reports whether a stream sends this piece before the other.
func (p PiecePlace) Before(other PiecePlace) bool {
	return p.Height < other.Height || (p.Height == other.Height && p.Index < other.Index)
}

// A StreamPosition is all that sets one stream with seals apart from another. From equal positions on, a server sends
// both the same events. It means the same after the server has restarted.
type StreamPosition struct {
	Round     uint64     // the newest that it has been sent
	Piece     PiecePlace // the next that it will be sent
	Committee Hash       // in its last head
	// Pieces is from [HashPieces], for those that it has of an unfinished seal, and otherwise zero.
	// A resume may replace that seal, and a server that has lost its store may come back with another certificate.
	Pieces Hash
}

// HashPieces adds a piece's event to the hash of those before it, which is zero for the first.
func HashPieces(before Hash, event []byte) Hash { return sha256.Sum256(append(before[:], event...)) }
