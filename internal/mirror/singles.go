package mirror

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

// This file serves a relay's readers of single old rounds and seals. A tile would cost them thirty times the work.
// So only their block is fetched, only the opening that is asked for is checked, and readers share their pairings.

// A block is an old one whose seal is proved, and is final, since the next block's seal has been seen to follow it.
type block struct {
	seal    *spec.Seal       // whose evidence has not been checked, since rounds do not need it
	decided spec.Certificate // the next block's first, which can stand in for that
	served  atomic.Pointer[spec.Seal]

	mu       sync.Mutex
	openings []spec.Opening // as a mirror has claimed them, from the block's first round on
	states   []openingState
}

type openingState uint8

const (
	lacked openingState = iota
	claimed
	proved
)

func (b *block) opening(place int) (spec.Opening, openingState) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.openings[place], b.states[place]
}

// note replaces no opening that is proved.
func (b *block) note(place int, openings []spec.Opening, state openingState) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, opening := range openings {
		if b.states[place+i] != proved {
			b.openings[place+i], b.states[place+i] = opening, state
		}
	}
}

// placeOf returns a round's block, and how many rounds come before it there.
func (p *past) placeOf(round uint64) (height uint64, place int) {
	height = p.Chain.HeightOf(p.Chain.EpochOf(round))
	return height, int(round - 1 - p.Chain.RoundsThrough(height-1))
}

// KeptSeal returns a seal that [past.RecallSeal] has proved lately, or nil.
func (p *past) KeptSeal(height uint64) *spec.Seal {
	if b, ok := p.blocks.Get(height); ok {
		return b.served.Load()
	}
	return nil
}

// KeptRound returns what makes a round that has been proved lately, or nil.
func (p *past) KeptRound(number uint64) func() *spec.Round {
	height, _ := p.placeOf(number)
	if b, ok := p.blocks.Get(height); ok {
		return p.roundIn(b, number)
	}
	return nil
}

func (p *past) roundIn(b *block, number uint64) func() *spec.Round {
	_, place := p.placeOf(number)
	opening, state := b.opening(place)
	if state != proved {
		return nil
	}
	return func() *spec.Round { return p.Chain.Round(b.seal.Epochs[place/p.Chain.RoundsPerEpoch], number, opening) }
}

// reading counts a reader until its work ends, which the relay's own end brings about too.
func (p *past) reading(ctx context.Context) (_ context.Context, end func()) {
	ctx, cancel := context.WithTimeout(ctx, longPollTime)
	stop := context.AfterFunc(p.life, cancel)
	p.readers.Add(1)
	return ctx, func() {
		p.readers.Add(-1)
		stop()
		cancel()
	}
}

// RecallSeal fetches and proves an old seal.
func (p *past) RecallSeal(ctx context.Context, height uint64) (*spec.Seal, error) {
	ctx, end := p.reading(ctx)
	defer end()
	b, err := p.block(ctx, height)
	if err != nil {
		return nil, err
	}
	seal := *b.seal
	if !slices.Equal(seal.NextCertificate, b.decided) && p.Chain.CheckSeal(&seal) != nil {
		seal.NextCertificate = b.decided
	}
	b.served.CompareAndSwap(nil, &seal)
	return b.served.Load(), nil
}

// RecallRound fetches and proves an old round, and returns what makes it.
func (p *past) RecallRound(ctx context.Context, number uint64) (func() *spec.Round, error) {
	ctx, end := p.reading(ctx)
	defer end()
	height, place := p.placeOf(number)
	b, err := p.block(ctx, height)
	if err != nil {
		return nil, err
	}
	return share(ctx, &p.fetches, fmt.Sprint("round ", number), func() (_ func() *spec.Round, err error) {
		if _, state := b.opening(place); state == claimed {
			b.mu.Lock()
			openings := slices.Clone(b.openings[place:])
			b.mu.Unlock()
			_ = p.proveOpening(b, place, openings) // a false one is fetched again
		}
		first := number - uint64(place)
		want := history.Want{Part: history.Openings, First: first, End: first + uint64(len(b.openings))}
		for start := int(p.quick.Load()); err == nil && p.roundIn(b, number) == nil; {
			start, err = p.fetch(ctx, want, start, func(_ context.Context, a *history.Answer) error {
				records, err := a.Split(p.Chain)
				if err != nil {
					return err
				} else if a.First > number {
					want.End = a.First
					return nil
				}
				openings := history.ParseOpenings(records)
				if err := p.proveOpening(b, place, openings[number-a.First:]); err != nil {
					return err
				}
				b.note(int(a.First-first), openings, claimed)
				return nil
			})
		}
		return p.roundIn(b, number), err
	})
}

// An openingCheck is of consecutive openings, with their V end to end.
type openingCheck struct {
	v        []byte
	openings []spec.Opening
	passed   bool // in a batch
}

func checkOpenings(all []*openingCheck) {
	var joint openingCheck
	for _, c := range all {
		joint.v, joint.openings = append(joint.v, c.v...), append(joint.openings, c.openings...)
	}
	passed := spec.CheckOpenings(joint.v, joint.openings) == nil
	for _, c := range all {
		c.passed = passed
	}
}

// proveOpening checks the first of some openings from a place on. After two rounds in a row it takes the reader to be
// going through them in order, and checks them all.
func (p *past) proveOpening(b *block, place int, openings []spec.Opening) error {
	b.mu.Lock()
	inOrder := place >= 2 && b.states[place-1] == proved && b.states[place-2] == proved
	b.mu.Unlock()
	check := &openingCheck{openings: openings[:1]}
	if inOrder {
		check.openings = openings
	}
	for i := range check.openings {
		epoch, j := (place+i)/p.Chain.RoundsPerEpoch, (place+i)%p.Chain.RoundsPerEpoch
		check.v = append(check.v, b.seal.Epochs[epoch].V[j*curve.G2Size:][:curve.G2Size]...)
	}
	p.openingChecks.join(check, p.readers.Load(), checkOpenings)
	if !check.passed { // which may be another's fault, or a later round's
		check.openings = openings[:1]
		if err := spec.CheckOpenings(check.v[:curve.G2Size], check.openings); err != nil {
			return err
		}
	}
	b.note(place, check.openings, proved)
	return nil
}

// block returns an old block from the cache, or else fetches it with the seal after it.
func (p *past) block(ctx context.Context, height uint64) (*block, error) {
	if b, ok := p.blocks.Peek(height); ok {
		return b, nil
	}
	return share(ctx, &p.fetches, fmt.Sprint("block ", height), func() (_ *block, err error) {
		var seals []*spec.Seal
		for start := int(p.quick.Load()); len(seals) < 2; {
			want := history.Want{Part: history.Seals, First: height, End: height + 2 - uint64(len(seals))}
			start, err = p.fetch(ctx, want, start, func(ctx context.Context, a *history.Answer) error {
				longer, err := p.proveSeals(ctx, a, seals)
				if err == nil {
					seals = longer
				}
				return err
			})
			if err != nil {
				return nil, err
			}
		}
		seal, err := p.Chain.ParseSeal(seals[0].Bytes()) // a copy, which lets the answer go
		if err != nil {
			return nil, err
		}
		rounds := p.Chain.RoundsThrough(1)
		b := &block{seal: seal, decided: slices.Clone(seals[1].Epochs[0].Certificate),
			openings: make([]spec.Opening, rounds), states: make([]openingState, rounds)}
		p.blocks.Add(height, b)
		return b, nil
	})
}

// proveSeals returns an answer's seals, followed by the later ones that are proved. Hashes link them all, so it checks
// only each committee's last certificate. The very last alone would let a committee rewrite the one before.
func (p *past) proveSeals(ctx context.Context, a *history.Answer, later []*spec.Seal) ([]*spec.Seal, error) {
	records, err := a.Split(p.Chain)
	if err != nil {
		return nil, err
	}
	seals, err := history.ParseSeals(p.Chain, records)
	if err != nil {
		return nil, err
	}
	seals = append(seals, later...)
	if err := history.CheckLinks(p.Chain, a.First, nil, seals); err != nil {
		return nil, err
	}
	last := seals[len(seals)-1]
	for _, seal := range seals[:len(records)] {
		if err := p.Chain.CheckLinks(seal); err != nil {
			return nil, err
		}
	}
	if len(later) == 0 {
		next := spec.Epoch{Header: last.NextHeader, Certificate: last.NextCertificate}
		p.certificateChecks.join(next, p.readers.Load(), p.Chain.PrepareCertificates)
		if err := p.confirm(ctx, next); err != nil {
			return nil, err
		} else if err := p.Chain.CheckCertificate(next.Header, next.Certificate); err != nil {
			return nil, err
		}
	}
	if first := last.Epochs[0]; first.Header.Committee != last.NextHeader.Committee {
		return seals, p.Chain.CheckCertificate(first.Header, first.Certificate)
	}
	return seals, nil
}
