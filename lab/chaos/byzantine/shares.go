package byzantine

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// wide encodes a point uncompressed, as shares travel.
func wide(p curve.G1) []byte { b := p.RawBytes(); return b[:] }

// badShares spends the colluders' good names one at a time, since a liar is
// remembered: in each round one more of them starts to send wrong shares. They
// come first, so they are in everybody's first attempt. The rest withhold theirs.
func badShares(t *traitor) {
	t.hurry(t.Period() / 2)
	onSay(t, func(s *wire.RevealedShares, _ []int) {
		if s.First <= Onset+1+uint64(t.rank()) {
			return
		}
		lie := &wire.RevealedShares{First: s.First}
		for encoded := range slices.Chunk(s.Points, curve.WideG1Size) {
			p := must(curve.ParseWideG1(encoded))
			p.Add(&p, pick(t, &pvss.H, &smallOrder))
			lie.Points = append(lie.Points, wide(p)...)
		}
		t.net.Send(lie, t.honest...)
	})
}

// earlyShares publishes real shares as far ahead as they exist, and made-up ones
// further still, in the hope that honest members follow.
func earlyShares(t *traitor) {
	t.hurry(8 * t.Period())
	onSay(t, func(s *wire.RevealedShares, to []int) { t.net.Send(s, to...) })
	t.beforeEachRound(func(round uint64) {
		t.net.Send(&wire.RevealedShares{First: round + 1000, Points: wide(pvss.H)}, t.honest...)
		t.net.Send(&wire.WantRounds{First: round}, t.honest...)
		t.net.Send(&wire.WantRounds{First: round + 1}, t.honest...)
	})
}

// hurry puts the node's clock ahead, from the onset on.
func (t *traitor) hurry(by time.Duration) {
	t.config.Now = func() time.Time {
		if now := time.Now(); now.Before(t.Due(Onset)) {
			return now
		}
		return time.Now().Add(by)
	}
}

// falseOpenings offers wrong values for each round as it falls due, and tells
// members that are catching up wrong values, or that there are no more.
func falseOpenings(t *traitor) {
	wrong := curve.AppendG1(nil, pvss.H)
	t.beforeEachRound(func(round uint64) {
		for range 8 {
			t.net.Send(&wire.Openings{First: round, Points: wrong}, t.targets()...)
		}
	})
	onHear(t, func(from int, want *wire.WantRounds) {
		t.net.Send(&wire.Openings{First: want.First, Points: slices.Repeat(wrong, pick(t, 0, 1, 128))}, from)
	})
}

// heldOpenings plays an opener that fails the quiet members. By turns it tells nobody, tells some,
// tells all when they have just given up, and tells some a wrong value. It says that every member
// has sent its share, though no colluder has.
func heldOpenings(t *traitor) {
	everybody := slices.Repeat([]byte{0xff}, (t.Members+7)/8)
	onSay(t, func(o *wire.Opened, _ []int) {
		if o.Heard == nil {
			return
		}
		lie := &wire.Opened{Round: o.Round, Opening: o.Opening, Heard: everybody}
		some := t.honest[:len(t.honest)/2+t.Rand.IntN(len(t.honest)/2)]
		switch o.Round % 4 {
		case 1:
			t.net.Send(lie, some...)
		case 2:
			t.after(time.Until(t.Due(o.Round).Add(time.Second)), func() { t.net.Send(lie, t.honest...) })
		case 3:
			if t.rank() == 0 { // a liar is not heard again, so the rest keep their good names
				lie.Opening = pvss.H.Bytes()
			}
			t.net.Send(lie, some...)
		}
	})
}

// falseReaders asks for shares and takes that back, over and over, just when
// they leave. As an opener it says that nobody has sent one, so that all ask all.
func falseReaders(t *traitor) {
	t.beforeEachRound(func(round uint64) {
		for k := range time.Duration(4) {
			t.after(k*50*time.Millisecond, func() {
				t.net.Send(&wire.WantShares{}, t.honest...)
				t.net.Send(&wire.WantShares{First: round}, t.honest...)
			})
		}
	})
	onSay(t, func(o *wire.Opened, _ []int) {
		t.net.Send(&wire.Opened{Round: o.Round, Opening: o.Opening, Heard: make([]byte, len(o.Heard))}, t.honest...)
	})
}
