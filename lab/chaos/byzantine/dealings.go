package byzantine

import (
	"crypto/rand"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// badDealings answers a maker before any honest dealer can. At odd heights
// all colluders sign a dealing with one wrong share, which costs the most to
// find. At even heights each has a fault of its own for each maker.
func badDealings(t *traitor) {
	costly := map[uint64][]byte{}
	ready := func(height uint64) []byte {
		if costly[height] == nil {
			costly[height] = t.deal(height, t.wrongShare)
		}
		return costly[height]
	}
	t.every(t.Period(), func() { ready(t.height + 1); ready(t.height + 2); delete(costly, t.height-1) })
	onHear(t, func(from int, want *wire.WantDealings) {
		answer := func(dealings []byte) { t.net.Send(&wire.Dealings{Height: want.Height, Dealings: dealings}, from) }
		if want.Height%2 == 1 {
			answer(ready(want.Height))
			return
		}
		valid := func() []byte { return t.deal(want.Height, func(*pvss.Sharing) {}) }
		pick(t,
			func() { answer(ready(want.Height)) },
			func() { answer(valid()) }, // another for each maker
			func() { answer(valid()); answer(ready(want.Height)) },
			func() { answer(t.flip(valid())) },
			func() { answer(valid()[1:]) },
			func() { answer(t.deal(want.Height+1, func(*pvss.Sharing) {})) },
			func() { answer(t.deal(want.Height, func(s *pvss.Sharing) { s.V.Neg(&s.V) })) },
			func() { answer(t.deal(want.Height, func(s *pvss.Sharing) { s.R.Add(&s.R, &smallOrder) })) },
			func() { answer(t.deal(want.Height, func(s *pvss.Sharing) { s.C[from].Add(&s.C[from], &smallOrder) })) },
			func() { t.after(time.Duration(t.TimeoutMS)*time.Millisecond, func() { answer(valid()) }) },
		)()
	})
}

// cancelling has the ringleader ask all honest members for their dealings, and give
// makers a valid one that would cancel a share of the mix. The rest keep silent.
func cancelling(t *traitor) {
	if t.rank() > 0 {
		return
	}
	heard, made := map[uint64]map[int][]byte{}, map[uint64][]byte{}
	t.every(t.Period(), func() {
		for _, height := range []uint64{t.height + 1, t.height + 2} {
			if made[height] == nil {
				t.net.Send(&wire.WantDealings{Height: height}, t.honest...)
			}
		}
	})
	onHear(t, func(from int, d *wire.Dealings) {
		if heard[d.Height] == nil {
			heard[d.Height] = map[int][]byte{}
		}
		if heard[d.Height][from] = d.Dealings; len(heard[d.Height]) < len(t.honest) || made[d.Height] != nil {
			return
		}
		s, line := t.chain.Scheme(), t.honest
		for i := range t.EpochsPerBlock {
			var others [][]byte
			for _, member := range line[:t.chain.Quorum()] {
				others = append(others, heard[d.Height][member][i*s.Size():][:s.Size()])
			}
			one := chaintest.Cancelling(s, t.FirstEpoch(d.Height)+uint64(i), t.Self, t.config.Keys.Dealing, others)
			made[d.Height] = append(made[d.Height], one...)
		}
	})
	onHear(t, func(from int, want *wire.WantDealings) {
		if made[want.Height] != nil {
			t.net.Send(&wire.Dealings{Height: want.Height, Dealings: made[want.Height]}, from)
		}
	})
}

// deal returns the traitor's signed dealings for a height, each spoiled first.
func (t *traitor) deal(height uint64, spoil func(*pvss.Sharing)) (dealings []byte) {
	s := t.chain.Scheme()
	for i := range uint64(t.EpochsPerBlock) {
		epoch := t.FirstEpoch(height) + i
		sharing, proof := s.Committee.Deal(s.Context(epoch, t.Self), rand.Reader)
		spoil(&sharing)
		dealings = append(dealings, s.Sign(epoch, t.Self, t.config.Keys.Dealing, sharing, proof)...)
	}
	return dealings
}

func (t *traitor) wrongShare(s *pvss.Sharing) {
	victim := &s.C[pick(t, t.honest...)]
	victim.Add(victim, &pvss.H)
}

var smallOrder = chaintest.SmallOrder()

// badSignatures signs headers wrongly, and in time to be among the first q. Half
// the colluders are right about all headers but the last, or right to one member only.
func badSignatures(t *traitor) {
	if t.rank()%2 == 0 {
		t.every(t.Span()/4, func() {
			wrong := pick(t, curve.AppendG1(nil, pvss.H), curve.AppendG1(nil, curve.G1{}), t.noise(curve.G1Size))
			t.net.Send(&wire.Signatures{Height: t.height + 1, Signatures: slices.Repeat(wrong, t.EpochsPerBlock)}, t.honest...)
		})
	}
	onSay(t, func(s *wire.Signatures, _ []int) {
		allButLast := len(s.Signatures) - curve.G1Size
		last := must(curve.Decompress(s.Signatures[allButLast:]))
		last.Add(&last, pick(t, &pvss.H, &smallOrder))
		t.net.Send(s, t.honest[s.Height%uint64(len(t.honest))])
		t.net.Send(&wire.Signatures{Height: s.Height, Signatures: curve.AppendG1(slices.Clone(s.Signatures[:allButLast]), last)}, t.honest...)
	})
}
