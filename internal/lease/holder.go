package lease

import (
	"crypto/rand"

	"tallyglass.example/tallyglass/internal/spec"
)

// remembered is how many of its last asks a holder takes answers to.
const remembered = 16

// A Holder is a client's half of the exchange with one mirror. It keeps the token and the cookie, and leaves it to its
// caller when to ask. It is not safe for concurrent use.
type Holder struct {
	last Ask
	asks [remembered]struct {
		Want
		repeated bool
	}
}

// NewHolder returns a holder with a random token.
func NewHolder(chain spec.Hash) *Holder {
	var token [8]byte
	rand.Read(token[:])
	return &Holder{last: Ask{Chain: TagOf(chain), Token: Token(order.Uint64(token[:]))}}
}

// Token returns the token, by which holders that share a socket can be told apart.
func (h *Holder) Token() Token { return h.last.Token }

// Serial returns that of the last ask. Serials count up from 1.
func (h *Holder) Serial() uint32 { return h.last.Serial }

// Ask returns the datagram to send for a want.
func (h *Holder) Ask(w Want) []byte {
	h.last.Serial++
	h.last.Want = w
	asked := &h.asks[h.last.Serial%remembered]
	asked.Want, asked.repeated = w, false
	return h.last.Append(make([]byte, 0, AskSize))
}

// Take reports whether an answer is a copy for this holder, or fits one of its recent asks. If the mirror wanted a
// fresh cookie, Take also returns that ask again, to be sent at once. It does so only once for each ask, so no mirror
// can keep a client asking.
func (h *Holder) Take(a *Answer) (again []byte, ok bool) {
	if a.Token != h.last.Token {
		return nil, false
	} else if a.Kind == KindCopy {
		return nil, true
	}
	asked := &h.asks[a.Serial%remembered]
	if h.last.Serial-a.Serial >= remembered || !asked.answeredBy(a) {
		return nil, false
	} else if a.Kind != KindStatus {
		return nil, true
	}
	h.last.Cookie = a.Cookie
	if a.Outcome != Stale || asked.repeated {
		return nil, true
	}
	asked.repeated = true
	ask := h.last
	ask.Want, ask.Serial = asked.Want, a.Serial
	return ask.Append(make([]byte, 0, AskSize)), true
}

func (w Want) answeredBy(a *Answer) bool {
	switch a.Kind {
	case KindOpenings:
		return w.Kind == WantOpenings && a.Number == w.Number && len(a.Data) <= int(w.Count)*openingSize
	case KindPiece:
		return w.Kind == WantSeal && a.Number == w.Number && a.Piece >= w.Piece && a.Piece-w.Piece < uint32(w.Count)
	}
	return w.Kind != 0
}
