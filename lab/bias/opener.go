package bias

import (
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// An opener is the coalition at due times. It knows each value after q − f
// honest shares, when honest members still lack f. It touches no socket.
type opener struct {
	*attacker
	now  func() time.Time
	send func(from int, m *wire.RevealedShares) // to every honest member
	log  *logbook                               // nil in all the coalition's parts but one
	cues *cues
	// masks is the mask key, as each colluder holds it, once the honest parts have come.
	masks atomic.Pointer[[]*mask.Key]

	studies map[uint64]*study
	heard   map[uint64][]pvss.Share // of rounds that are not yet computed
}

func newOpener(a *attacker, now func() time.Time, send func(int, *wire.RevealedShares), log *logbook) *opener {
	return &opener{
		attacker: a, now: now, send: send, log: log,
		cues:    &cues{schedule: schedule.Of(a.Chain), seeds: map[uint64][]byte{}},
		studies: map[uint64]*study{}, heard: map[uint64][]pvss.Share{},
	}
}

// brief is how a value appears in the log.
func brief(value spec.Hash) string { return value.String()[:12] }

func (o *opener) note(e event, round uint64, secret curve.G1) {
	if o.log != nil {
		o.log.note(entry{e, round, brief(o.Randomness(round, secret.Bytes())), o.Due(round).Sub(o.now())})
	}
}

func (o *opener) find(round uint64) (*study, int) {
	return o.studies[o.EpochOf(round)], int(round - o.FirstRound(o.EpochOf(round)))
}

// learn takes a decided epoch.
func (o *opener) learn(s *study) {
	o.studies[s.epoch] = s
	for j, guess := range s.foreseen {
		round := o.FirstRound(s.epoch) + uint64(j)
		o.note(guessByKeys, round, guess)
		o.compute(round)
	}
}

// hear takes an honest member's shares.
func (o *opener) hear(from int, m *wire.RevealedShares) {
	for i := range len(m.Points) / curve.WideG1Size {
		round := m.First + uint64(i)
		if s, j := o.find(round); s != nil && s.opened[j] != nil {
			continue
		}
		var added bool
		if o.heard[round], added = withShare(o.heard[round], from, m.Points[i*curve.WideG1Size:][:curve.WideG1Size]); added {
			o.compute(round)
		}
	}
}

// withShare adds a member's share, unless it is no point or that member has one there.
func withShare(shares []pvss.Share, from int, wide []byte) (_ []pvss.Share, added bool) {
	point, err := curve.ParseWideG1(wide)
	if err != nil || slices.ContainsFunc(shares, func(s pvss.Share) bool { return s.Member == from }) {
		return shares, false
	}
	return append(shares, pvss.Share{Member: from, S: point}), true
}

func (o *opener) compute(round uint64) {
	s, j := o.find(round)
	need := o.Quorum() - len(o.members)
	if s == nil || len(o.heard[round]) < need {
		return
	}
	secret := pvss.Interpolate(slices.Concat(s.shares[j], o.heard[round][:need]))
	s.opened[j] = &secret
	o.note(computed, round, secret)
	o.cues.put(round, secret)
	o.act(s, j, secret)
	delete(o.heard, round)
	if j == 0 {
		// Long after the slowest member's shares of them have come.
		const keep = 1000
		maps.DeleteFunc(o.studies, func(epoch uint64, _ *study) bool { return o.FirstRound(epoch+1)+keep < round })
		maps.DeleteFunc(o.heard, func(old uint64, _ []pvss.Share) bool { return old+keep < round })
	}

	next, j := o.find(round + 1)
	if next == nil || next.opened[j] != nil {
		return
	}
	if epochTactic(next.epoch) == rush && !waitsForMasks(round+1) {
		o.act(next, j, next.foreseen[j])
	}
	if o.log != nil {
		if guess, ok := next.extrapolate(j); ok {
			o.note(guessByEpoch, round+1, guess)
		}
	}
}

// act sends what each colluder sends of round j, if its secret is the given one.
func (o *opener) act(s *study, j int, secret curve.G1) {
	if s.acted[j] {
		return
	}
	s.acted[j] = true
	round, dissenters := o.FirstRound(s.epoch)+uint64(j), s.dissenters(j, secret)
	for i, share := range s.shares[j] {
		if slices.Contains(dissenters, share.Member) {
			if epochTactic(s.epoch) == withhold {
				continue
			}
			// One error that a pairing sees, and one that it does not.
			share.S = curve.Add1(share.S, []curve.G1{pvss.H, chaintest.SmallOrder()}[(i+j)%2])
		}
		wide := share.S.RawBytes()
		o.send(share.Member, &wire.RevealedShares{First: round, Points: wide[:]})
	}
	if len(dissenters) > 0 && o.log != nil {
		o.log.note(entry{dissented, round, strconv.Itoa(len(dissenters)), o.Due(round).Sub(o.now())})
	}
}
