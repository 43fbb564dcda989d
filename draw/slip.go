package draw

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/secrecy"
	"tallyglass.example/tallyglass/internal/spec"
)

// ErrNeedTicket reports a postmarked ticket's code that came without the ticket.
var ErrNeedTicket = errors.New("a postmarked ticket is checked from its file, since no server holds its batch")

// A Slip is what a postmarked ticket holds of its batch. With the organiser's key, it makes a [beacon.Slip].
type Slip struct {
	Round    uint64      `json:"round"`
	First    uint64      `json:"first"`
	Count    uint32      `json:"count"`
	Root     beacon.Hash `json:"root"`
	Postmark Postmark    `json:"postmark,omitempty"`
}

// A Postmark is a quorum's word that it saw a slip while the slip's round was secret. No result depends on its bytes.
type Postmark []byte

// MarshalText implements encoding.TextMarshaler.
func (p Postmark) MarshalText() ([]byte, error) { return spec.Hex(p).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Postmark) UnmarshalText(text []byte) error { return (*spec.Hex)(p).UnmarshalText(text) }

func (s *Slip) of(organiser beacon.Hash) beacon.Slip {
	return beacon.Slip{Organiser: organiser, Round: s.Round, First: s.First, Count: s.Count, Root: s.Root}
}

// SlipCloses returns the closing second of a round's postmarked tickets. Until then the round is surely secret.
func SlipCloses(chain *beacon.Chain, round uint64) time.Time {
	return secrecy.Until(chain, round).Truncate(time.Second)
}

// slipLeaf has no place, so a plan that moves to another slip keeps it. The code fixes the slip and the position.
func slipLeaf(p *Plan) beacon.Hash { return curve.Hash("slip-part", p.partBytes()) }

// checkOnSlip sees that a ticket's slip is the one that its code names, and holds its plan at its number.
func (t *Ticket) checkOnSlip() error {
	s, c := t.Slip, t.Code.code
	want := registry.Code{Closes: c.Closes, Number: c.Number, Chain: [4]byte(t.Chain[:]),
		Slip: s.of(t.Organiser).Hash(t.Chain)}
	switch position := c.Number - s.First; { // which wraps around if the number is too low
	case len(s.Postmark) == 0:
		return malformed("ticket", "its slip has no postmark")
	case t.Signature != nil:
		return invalid("ticket", errors.New("a postmarked ticket has no signature"))
	case want != c || position >= uint64(s.Count),
		!registry.HoldsPart(s.Root, s.Count, uint32(position), slipLeaf(t.plan()), t.Path):
		return invalid("ticket", errOtherPlan)
	}
	return nil
}

type postmarkedSlip struct {
	beacon.Slip
	postmark Postmark
	newest   beacon.Hash // the last committee that the chain then knew
}

// ReadSlip checks the postmark of a ticket. What it returns answers for all the tickets of that slip.
// It wraps [beacon.ErrUnknownCommittee] if the chain may lack a handover.
func ReadSlip(chain *beacon.Chain, t *Ticket) (*Parts, error) {
	switch {
	case t == nil:
		return nil, ErrNeedTicket
	case t.Slip == nil:
		return nil, invalid("ticket", errors.New("it is not postmarked"))
	case t.Chain != chain.Hash():
		return nil, fmt.Errorf("%w: the ticket is for the chain %v", beacon.ErrWrongChain, t.Chain)
	}
	s := &postmarkedSlip{t.Slip.of(t.Organiser), bytes.Clone(t.Slip.Postmark), chain.NewestCommittee()}
	if err := chain.VerifyPostmark(s.Slip, s.postmark); err != nil {
		return nil, err
	}
	return &Parts{chain: chain, slip: s, hash: spec.Hash(s.Hash(t.Chain))}, nil
}

// checkPostmark verifies again for another postmark, or if a handover may show that its signers had retired.
func (p *Parts) checkPostmark(t *Ticket) error {
	if bytes.Equal(t.Slip.Postmark, p.slip.postmark) && p.chain.NewestCommittee() == p.slip.newest {
		return nil
	}
	return p.chain.VerifyPostmark(p.slip.Slip, t.Slip.Postmark)
}

// placeOnSlip refuses a later closing second, under which a ticket could be sold by one who knew its value.
func (p *Parts) placeOnSlip(c Code) (*Answer, error) {
	round := p.slip.Round
	if round > p.chain.LastRound() || !c.Closes().Equal(SlipCloses(p.chain, round)) {
		return nil, invalid("ticket", errors.New("its closing second is not that of its round"))
	}
	return &Answer{Code: c, Closes: c.Closes(), Status: Postmarked, Postmarked: true, Proved: true,
		Round: round, Due: p.chain.Due(round)}, nil
}

// CheckOffer is [Ticket.CheckOffer] for a postmarked ticket of this slip.
// The chain must have verified a current round, or it would take a postmark from a committee that has retired.
func (p *Parts) CheckOffer(t *Ticket, now time.Time) error {
	if p.slip == nil {
		return invalid("ticket", errors.New("it is not postmarked"))
	}
	_, err := p.Answer(Query{Code: t.Code, Ticket: t}, nil)
	return cmp.Or(err, t.checkOffer(p.chain.Hash(), now))
}
