// Package origin stands in for a whole beacon, so that mirrors can be measured
// alone. It holds every key, so it can make years of valid seals and openings
// quickly, and it publishes each new round exactly when it is due. There are no
// dealings behind them, so it has no transcripts or shares.
package origin

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/web"
)

// An Origin is a chain of 120 members, and the means to extend it.
type Origin struct {
	*spec.Chain
	certify func(spec.Header) spec.Certificate

	v        curve.G2 // each round's secret is the one before, plus one
	s        curve.G1
	tip      []spec.Epoch
	pinned   spec.Hash
	openings []spec.Opening // made, and not yet published
}

// New returns a chain on which a number of rounds are already due.
func New(history uint64, period time.Duration) *Origin {
	periodMS := period.Milliseconds()
	network := chaintest.New(1, 120, spec.Params{PeriodMS: periodMS, StartMS: time.Now().UnixMilli() - int64(history)*periodMS})
	secret := curve.RandomScalar(chaintest.Random(1))
	o := &Origin{Chain: network.Chain, certify: network.QuorumSigner()}
	o.v, o.s = curve.Mul2(curve.Gen2, secret), curve.Mul1(pvss.H, secret)
	o.decide()
	return o
}

// decide makes the next block the tip.
func (o *Origin) decide() {
	var previous *spec.Header
	for _, e := range o.tip {
		previous, o.pinned = &e.Header, e.Certificate.Pin(o.pinned)
	}
	o.tip = nil
	for range o.EpochsPerBlock {
		var v []byte
		for range o.RoundsPerEpoch {
			o.v.Add(&o.v, &curve.Gen2)
			o.s = curve.Add1(o.s, pvss.H)
			v, o.openings = curve.AppendG2(v, o.v), append(o.openings, o.s.Bytes())
		}
		e := o.NewEpoch(previous, o.pinned, v, nil, nil)
		e.Certificate = o.certify(e.Header)
		previous, o.tip = &e.Header, append(o.tip, e)
	}
}

// publish stores the rounds through one, with seals minutes ahead of them, as a beacon has.
func (o *Origin) publish(s *store.Store, through uint64) error {
	var seals []*spec.Seal
	for height := s.Head().Sealed; height <= o.HeightOf(o.EpochOf(through))+3; height++ {
		block := o.tip
		o.decide()
		seals = append(seals, &spec.Seal{Epochs: block, NextHeader: o.tip[0].Header, NextCertificate: o.tip[0].Certificate})
	}
	if len(seals) > 0 {
		if err := s.PutSeals(seals...); err != nil {
			return err
		}
	}
	head := s.Head().Round
	openings := o.openings[:through-head]
	o.openings = o.openings[through-head:]
	return s.PutOpenings(head+1, openings...)
}

// Serve fills an empty folder with what is due, calls ready, and then serves and
// keeps the schedule until ctx ends.
func (o *Origin) Serve(ctx context.Context, dir string, l net.Listener, ready func() error) error {
	s, err := store.Open(dir, o.Chain, slog.Default())
	if err != nil {
		return err
	}
	defer s.Close()
	for due := o.RoundAt(time.Now()); s.Head().Round < due && ctx.Err() == nil; due = o.RoundAt(time.Now()) {
		if err := o.publish(s, min(due, s.Head().Round+10000)); err != nil {
			return err
		}
	}
	if err := ready(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	c := api.Config{
		Chain: o.Chain, Store: s, Pool: pool.New(o.Chain, s, nil), Listener: l, CaughtUp: func() bool { return true },
		OnReader: func() {}, Status: func() []byte { return nil }, Evidence: func(string) []byte { return nil },
		TakesClaims: func() bool { return true },
		Page:        api.Page{HTML: web.Page, Policy: web.Policy(), Live: &api.Page{HTML: web.Live, Policy: web.LivePolicy()}},
	}
	group.Go(func() error { return api.Serve(ctx, c) })
	group.Go(func() error {
		for next := s.Head().Round + 1; ; next++ {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(time.Until(o.Due(next))):
			}
			if err := o.publish(s, next); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}
