// Package lease has the datagrams with which a client takes rounds from a mirror over UDP, and the client's half of
// the exchange. A client sends an [Ask], and the mirror sends [Answer]s. While the client holds a lease, the mirror
// sends it a copy of each round unasked. The package reads no clock, opens no socket and verifies nothing.
//
// Datagrams are not authenticated. A token keeps out strangers who cannot see them, but anybody on the path can forge
// one. So a datagram may give what proves itself, or raise a doubt, but it never confirms or denies anything.
package lease

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// PortHeader is the header of a stream in which a mirror names its UDP port.
	PortHeader = "Tallyglass-Lease-Port"
	// AskSize is the length of every ask. It is padded, so that a forged one earns fewer bytes than it cost.
	AskSize = 128
	// MaxSize bounds every datagram, so that none is fragmented.
	MaxSize = 1200
	// Term is the longest lease.
	Term = 45 * time.Second
	// MaxOpenings is how many openings one ask may fetch.
	MaxOpenings = 24
	// MaxPieces is how many pieces of a seal one ask may fetch. They hold a whole seal of 120 members.
	MaxPieces = 4
)

// ErrMalformed reports a datagram that is not in the format. It has no detail, since floods of those must cost little.
var ErrMalformed = errors.New("malformed datagram")

type (
	// A ChainTag is the start of a chain's hash. A mirror ignores asks about other chains.
	ChainTag [8]byte
	// A Token is a client's random name for one mirror, which repeats it in every answer.
	Token uint64
	// A Cookie shows a mirror that a client receives what is sent to its address and port. It is good for at least a
	// minute, unless the mirror restarts.
	Cookie uint64
)

// TagOf returns the tag of the chain with a hash.
func TagOf(chain spec.Hash) ChainTag { return ChainTag(chain[:]) }

// A Kind is the first byte of a datagram. No answer has the kind of an ask, so two mirrors never answer each other.
type Kind uint8

// The kinds of asks, and of answers.
const (
	WantLease    Kind = 0x01
	WantOpenings Kind = 0x02
	WantSeal     Kind = 0x03

	KindCopy     Kind = 0x80
	KindStatus   Kind = 0x81
	KindOpenings Kind = 0x82
	KindPiece    Kind = 0x83
)

// A Want is what an ask asks for. The fields that its kind does not use are zero.
type Want struct {
	Kind    Kind
	Rank    uint8  // of a lease: lower ranks are sent sooner
	Seconds uint8  // of a lease
	Count   uint8  // of openings or pieces
	Number  uint64 // the first round, or the seal's height
	Piece   uint32 // the first piece, counted from 0
}

// Hold asks for a lease or renews it, for a term that is rounded up to seconds and cut to [Term].
func Hold(rank uint8, term time.Duration) Want {
	return Want{Kind: WantLease, Rank: rank, Seconds: uint8((min(max(term, 0), Term) + time.Second - 1) / time.Second)}
}

// Release asks for a status alone, and ends the lease if there is one.
func Release() Want { return Hold(0, 0) }

// Openings asks for those of consecutive rounds, as many as one answer can hold.
func Openings(first uint64, count int) Want {
	return Want{Kind: WantOpenings, Number: first, Count: uint8(min(max(count, 1), MaxOpenings))}
}

func (w Want) valid() bool {
	fetch := w.Rank == 0 && w.Seconds == 0 && w.Number > 0 && w.Count > 0
	switch w.Kind {
	case WantLease:
		return time.Duration(w.Seconds)*time.Second <= Term && w.Count == 0 && w.Number == 0 && w.Piece == 0
	case WantOpenings:
		return fetch && w.Count <= MaxOpenings && w.Piece == 0 && w.Number <= maxNumber
	case WantSeal:
		return fetch && w.Count <= MaxPieces && w.Number <= maxNumber
	}
	return false
}

// maxNumber bounds rounds, heights and times, so that no sum of one and a count overflows.
const maxNumber = 1<<53 - 1

// An Ask is a datagram from a client.
type Ask struct {
	Want
	Chain  ChainTag
	Token  Token
	Serial uint32 // which the answers repeat
	Cookie Cookie // from the mirror's last status, or 0
}

var order = binary.BigEndian

// padding follows an ask's 44 bytes of fields.
var padding [AskSize - 44]byte

// Append appends the ask's encoding.
func (a *Ask) Append(b []byte) []byte {
	b = order.AppendUint64(append(b, byte(a.Kind)), uint64(a.Token))
	b = order.AppendUint32(b, a.Serial)
	b = order.AppendUint64(b, uint64(a.Cookie))
	b = append(b, a.Chain[:]...)
	b = order.AppendUint64(append(b, a.Rank, a.Seconds, a.Count), a.Number)
	return append(order.AppendUint32(b, a.Piece), padding[:]...)
}

// ParseAsk decodes an ask.
func ParseAsk(b []byte) (Ask, error) {
	if len(b) != AskSize || !bytes.HasSuffix(b, padding[:]) {
		return Ask{}, ErrMalformed
	}
	want := Want{
		Kind: Kind(b[0]), Rank: b[29], Seconds: b[30], Count: b[31],
		Number: order.Uint64(b[32:]), Piece: order.Uint32(b[40:]),
	}
	if !want.valid() {
		return Ask{}, ErrMalformed
	}
	return Ask{
		Want: want, Token: Token(order.Uint64(b[1:])), Serial: order.Uint32(b[9:]),
		Cookie: Cookie(order.Uint64(b[13:])), Chain: ChainTag(b[21:]),
	}, nil
}
