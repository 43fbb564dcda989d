package byzantine

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/parts"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// The deeds of attacks on the head start.
const (
	WrongEarlyShare = "wrong-early-share"
	SecondPart      = "second-part"
)

// keepMaskKey lets the node go on gossiping, so that its early shares have the honest members' key.
// It also records when their early shares come, since none may leave before the head start.
func keepMaskKey(t *traitor) {
	onSay(t, func(m *wire.HeldParts, to []int) { t.net.Send(m, to...) })
	onHear(t, func(from int, m *wire.EarlyShare) {
		if ahead := time.Until(t.Due(m.Round)); ahead > min(200*time.Millisecond, t.Period()/2) {
			t.expose(from, fmt.Sprintf("sent an early share of round %d %v before it was due", m.Round, ahead))
		}
	})
}

// trueEarlyShares has members count on the colluders, whose plain shares then never come.
func trueEarlyShares(t *traitor) {
	onSay(t, func(m *wire.EarlyShare, to []int) { t.net.Send(m, to...) })
}

// wrongEarlyShares spends one colluder's good name in each round, once early shares have begun. The even
// ranks spoil their early shares. The odd ones send true early shares, and then wrong plain ones, ahead of all others.
func wrongEarlyShares(t *traitor) {
	sent := 0
	onSay(t, func(m *wire.EarlyShare, _ []int) {
		lie := *m
		if sent++; sent > t.rank()+1 && t.rank()%2 == 0 {
			p := must(curve.ParseWideG1(m.Point[:]))
			lie.Point = p.Add(&p, pick(t, &pvss.H, &pvss.H, &smallOrder)).RawBytes()
			t.deeds.note(WrongEarlyShare)
		} else if sent > t.rank()+1 {
			t.net.Send(&wire.RevealedShares{First: m.Round, Points: wide(pvss.H)}, t.honest...)
		}
		t.net.Send(&lie, t.honest...)
	})
}

// badParts has the even ranks cheat one honest member from the very start, with a wrong value. The odd
// ones show one a second part, each a round after the last. All accuse honest dealers falsely, and claim to have news.
func badParts(t *traitor) {
	c, keys := parts.Committee(t.chain.Committee(0)), t.gang[t.Self]
	victim := t.honest[t.rank()%len(t.honest)]
	own := c.Deal(t.Self, keys.Dealing, keys.MaskStream(c.ID))
	body := slices.Clone(own[:len(own)-ed25519.SignatureSize])
	body[len(body)-(t.Members-victim)*curve.ScalarSize+curve.ScalarSize-1]++
	wrong := &wire.MaskPart{Dealer: uint16(t.Self), Part: c.Sign(t.Self, keys.Dealing, body)}
	links := t.config.Links
	t.config.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
		if t.rank()%2 == 0 {
			out = swapsPart{out, wrong}
		}
		return links(out, in)
	}
	honest := t.partOf(victim)
	t.beforeEachRound(func(round uint64) {
		if round == Onset+2+uint64(t.rank()) && t.rank()%2 == 1 {
			t.net.Send(wrong, victim)
			t.deeds.note(SecondPart)
		}
		t.net.Send(&wire.HeldParts{Asks: true, Summary: t.noise(t.Members)}, t.honest...)
		if part := honest(); part != nil {
			name := binary.BigEndian.AppendUint16(c.ID[:], uint16(victim))
			charge := curve.AppendG1(binary.BigEndian.AppendUint16(nil, uint16(t.Self)), keys.Certificate.Sign("mask-pad", name))
			t.net.Send(&wire.MaskPart{Dealer: uint16(victim), Part: part, Proof: charge}, t.honest...)
		}
	})
}

// partOf returns a function that gives a dealer's part, once the traitor has been sent it.
func (t *traitor) partOf(dealer int) func() []byte {
	var part []byte
	onHear(t, func(_ int, m *wire.MaskPart) {
		if int(m.Dealer) == dealer {
			part = m.Part
		}
	})
	return func() []byte {
		t.net.Send(&wire.HeldParts{Asks: true, Summary: make([]byte, t.Members)}, dealer)
		return part
	}
}

// swapsPart sends another part in place of the node's own.
type swapsPart struct {
	wire.Network
	other *wire.MaskPart
}

func (n swapsPart) Send(m wire.Message, to ...int) {
	if part, ok := m.(*wire.MaskPart); ok && part.Dealer == n.other.Dealer {
		m = n.other
	}
	n.Network.Send(m, to...)
}
