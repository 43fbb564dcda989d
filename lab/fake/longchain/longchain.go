// Package longchain gives a devnet a long past, so that coming back can be
// measured on an old chain without waiting for one.
//
// Every seal, certificate and opening is valid, and the commitments and shares
// of every epoch match its header. But dealing is slow, so old epochs take their
// dealer sets in turn from a small pool. The dealers' signatures in them name
// other epochs, which an audit of old transcripts would notice. The newest epochs
// have dealer sets of their own.
package longchain

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	// poolSize is prime, so that a record in the wrong place is seldom the right one.
	poolSize = 251
	// recentRounds are held by every member, and have dealer sets of their own.
	recentRounds = 512
	// roundsPerWrite makes the cost of an fsync small.
	roundsPerWrite = 16384
)

// Config describes a devnet with a past.
type Config struct {
	devnet.Config
	Rounds uint64 // that are due when the work begins
	// Full is how many members hold all history. The others hold its end.
	Full int
	// WithShares is how many of the newest rounds have their commitments and shares
	// stored. In a small committee these take twelve times the disk of all the rest.
	WithShares uint64
	// Claims is how many each block holds. They make no sense as plans, but cost a look-up as much as any.
	Claims int

	Progress func(round uint64) // optional
}

// Make lays out a devnet in a new folder, and fills its members' stores with
// every round that is due. It starts nothing.
func Make(ctx context.Context, c Config) (*devnet.Net, error) {
	c.Warmup = -time.Duration(c.Rounds) * c.Period
	net, err := devnet.Open(c.Config)
	if err != nil {
		return nil, err
	}
	if err := fill(ctx, c, net); err != nil {
		net.Close()
		return nil, err
	}
	return net, nil
}

func fill(ctx context.Context, c Config, net *devnet.Net) (err error) {
	if net.Resumed {
		return errors.New(net.Dir + " holds a chain already; choose another folder")
	}
	g := &generator{Network: &chaintest.Network{Chain: net.Chain}, claims: c.Claims}
	var stores []*store.Store
	for _, p := range net.Members {
		keys, err := keyfolder.LoadKeys(p.Keys)
		if err != nil {
			return err
		}
		if err := version.ClaimDir(p.Dir); err != nil {
			return err
		}
		s, err := store.Open(filepath.Join(p.Dir, "store"), net.Chain, slog.Default())
		if err != nil {
			return err
		}
		defer s.Close()
		g.Keys, stores = append(g.Keys, keys), append(stores, s)
	}
	g.certify = g.QuorumSigner()
	g.oldestShares = g.EpochOf(1 + c.Rounds - min(c.Rounds, max(c.WithShares, 2*recentRounds)))

	// The clock runs on meanwhile, so the goal is read anew for each write.
	for {
		recent := g.RoundAt(time.Now().Add(-recentRounds * g.Period()))
		behind := min(recent-min(recent, g.RoundsThrough(g.height)), roundsPerWrite)
		blocks := behind / g.RoundsThrough(1)
		if blocks == 0 {
			break
		}
		if err := g.extend(ctx, g.height+blocks, g.pooledSet, stores[:c.Full]); err != nil {
			return err
		}
		if c.Progress != nil {
			c.Progress(g.RoundsThrough(g.height))
		}
	}
	ahead := g.RoundAt(time.Now().Add(time.Duration(g.LookaheadMS) * time.Millisecond))
	return g.extend(ctx, max(2, g.HeightOf(g.EpochOf(ahead))), g.newSet, stores)
}

// A set is an epoch's dealer set, with all that follows from it.
type set struct {
	dealing.Set
	v        []byte
	openings []spec.Opening
}

type generator struct {
	*chaintest.Network
	certify func(spec.Header) spec.Certificate
	pool    [poolSize]*set

	oldestShares uint64
	claims       int

	height  uint64 // of tip
	tip     []spec.Epoch
	tipSets []*set
	pinned  spec.Hash
	record  *registry.Record // of tip
}

func (g *generator) newSet(epoch uint64) *set {
	scheme, members := g.Scheme(), g.QuorumFrom(0)
	var dealings [][]byte
	for _, i := range members {
		dealings = append(dealings, scheme.Deal(epoch, i, g.Keys[i].Dealing, rand.Reader))
	}
	chosen, _ := scheme.Choose(epoch, dealings)
	s := &set{Set: *chosen, v: chaintest.Must(scheme.V(*chosen))}
	shares, r := make([][]pvss.Share, g.RoundsPerEpoch), chaintest.Must(scheme.R(s.Set))
	for _, i := range members {
		for j, encrypted := range chaintest.Must(scheme.Encrypted(s.Set, i)) {
			share := chaintest.Must(pvss.Decrypt(g.Keys[i].Decryption, r[j], encrypted))
			shares[j] = append(shares[j], pvss.Share{Member: i, S: share})
		}
	}
	for _, round := range shares {
		secret := pvss.Interpolate(round)
		s.openings = append(s.openings, secret.Bytes())
	}
	return s
}

func (g *generator) pooledSet(epoch uint64) *set {
	if g.pool[epoch%poolSize] == nil {
		g.pool[epoch%poolSize] = g.newSet(epoch)
	}
	return g.pool[epoch%poolSize]
}

func (g *generator) newClaims(height uint64) []registry.Claim {
	claims := make([]registry.Claim, g.claims)
	for i := range claims {
		claims[i].Minute = uint32(g.Due(g.RoundsThrough(height-1)).Unix()/60 - 1)
		rand.Read(claims[i].Label[:])
	}
	slices.SortFunc(claims, func(a, b registry.Claim) int { return a.ID(g.Hash()).Compare(b.ID(g.Hash())) })
	return claims
}

// decide makes the next block the tip. A block hashes the certificates of the
// one before, so only those of one block can be made side by side.
func (g *generator) decide(ctx context.Context, setOf func(epoch uint64) *set) error {
	var previous *spec.Header
	g.record = &registry.Record{Claims: g.newClaims(g.height + 1)}
	for _, e := range g.tip {
		previous, g.pinned, g.record.Before = &e.Header, e.Certificate.Pin(g.pinned), e.Header.Claims
	}
	claims := g.record.Hash(g.Hash())
	g.height++
	g.tip, g.tipSets = make([]spec.Epoch, g.EpochsPerBlock), make([]*set, g.EpochsPerBlock)
	for i := range g.tip {
		s := setOf(g.FirstEpoch(g.height) + uint64(i))
		g.tip[i], g.tipSets[i] = g.NewEpoch(previous, g.pinned, s.v, s.Commitments, s.Shares), s
		g.tip[i].Header.Claims = claims
		previous = &g.tip[i].Header
	}
	return upstream.Each(ctx, g.EpochsPerBlock, func(i int) error {
		g.tip[i].Certificate = g.certify(g.tip[i].Header)
		return nil
	})
}

// extend decides the blocks through a height, and stores them with the rounds that are due.
func (g *generator) extend(ctx context.Context, through uint64, setOf func(uint64) *set, stores []*store.Store) error {
	var seals []*spec.Seal
	var shares []*spec.EncryptedShares
	var openings []spec.Opening
	var records []*registry.Record
	collectTip := func() {
		if g.record != nil {
			records = append(records, g.record)
		}
		for i, s := range g.tipSets {
			if epoch := g.tip[i].Header.Epoch; epoch >= g.oldestShares {
				shares = append(shares, &spec.EncryptedShares{Epoch: epoch, Commitments: s.Commitments, Encrypted: s.Shares})
			}
			openings = append(openings, s.openings...)
		}
	}
	first := g.FirstRound(g.FirstEpoch(max(1, g.height)))
	collectTip()
	for g.height < through {
		block := g.tip
		if err := errors.Join(g.decide(ctx, setOf), ctx.Err()); err != nil {
			return err
		}
		if block != nil {
			seals = append(seals, &spec.Seal{Epochs: block, NextHeader: g.tip[0].Header, NextCertificate: g.tip[0].Certificate})
		}
		collectTip()
	}
	end := max(first, 1+min(g.RoundAt(time.Now()), g.RoundsThrough(g.height-1)))
	for _, s := range stores {
		if err := s.PutShares(shares...); err != nil {
			return err
		}
		if err := s.PutClaims(g.height+1-uint64(len(records)), records...); err != nil {
			return err
		}
		if err := s.PutTip(g.tip, seals...); err != nil {
			return err
		}
		if err := s.PutOpenings(first, openings[:end-first]...); err != nil {
			return err
		}
	}
	return nil
}
