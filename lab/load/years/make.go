// Package years makes a mirror's folder with years of rounds, and times the commands that check them.
package years

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A Past describes a chain with one epoch in a block. Every seal, handover and opening is valid, and no two
// rounds have the same secret, nor two blocks in a row the same signers. Dealing is slow, so only the
// newest blocks have dealer sets. Those are real, and pass an audit.
type Past struct {
	Members int
	Blocks  uint64
	Dealt   uint64 // of the newest blocks
	// Every so many blocks, a member renews its keys.
	Every uint64
}

// A set is an epoch's dealer set, if it has one, with its rounds.
type set struct {
	dealing.Set
	v        []byte
	openings []spec.Opening
}

func newSet(secrets []curve.G1, vs []curve.G2) *set {
	s := new(set)
	for j := range secrets {
		s.v, s.openings = curve.AppendG2(s.v, vs[j]), append(s.openings, secrets[j].Bytes())
	}
	return s
}

type maker struct {
	Past
	*chaintest.Network
	store *store.Store

	// The next rounds that have no dealers, and what is added to each for the epoch after.
	secrets, secretSteps []curve.G1
	vs, vSteps           []curve.G2

	tip    *spec.Epoch
	due    []spec.Opening // of the tip
	pinned spec.Hash
}

// Make fills a new folder, which "tallyglass mirror --retired" can serve. It returns the chain and its last round.
func (p Past) Make(ctx context.Context, dir string, progress func(height uint64)) (*spec.Chain, uint64, error) {
	// A seat may renew four times in a term.
	params := spec.Params{RoundsPerEpoch: 30, EpochsPerBlock: 1, BlocksPerTerm: 3 * uint64(p.Members) * p.Every}
	m := &maker{Past: p, Network: chaintest.New(rand.Uint64(), p.Members, params)}
	err := os.Mkdir(dir, 0o700)
	if err == nil {
		err = errors.Join(version.ClaimDir(dir), os.WriteFile(filepath.Join(dir, "genesis.json"), m.Info(), 0o600))
	}
	if err == nil {
		m.store, err = store.Open(filepath.Join(dir, "store"), m.AtGenesis(), slog.Default())
	}
	if err != nil {
		return nil, 0, err
	}
	random := chaintest.Random(rand.Uint64())
	for range m.RoundsPerEpoch {
		first, step := curve.RandomScalar(random), curve.RandomScalar(random)
		m.secrets, m.secretSteps = append(m.secrets, curve.Mul1(pvss.H, first)), append(m.secretSteps, curve.Mul1(pvss.H, step))
		m.vs, m.vSteps = append(m.vs, curve.Mul2(curve.Gen2, first)), append(m.vSteps, curve.Mul2(curve.Gen2, step))
	}
	for first := uint64(1); first <= p.Blocks+1 && err == nil; first += p.Every { // one more seals the last
		err = m.addCommittee(ctx, first, min(first+p.Every-1, p.Blocks+1))
		progress(first)
	}
	return m.Chain, m.RoundsThrough(p.Blocks), errors.Join(err, m.store.Close())
}

// addCommittee stores the blocks of the newest committee. The last hands over, unless the chain is about to end.
func (m *maker) addCommittee(ctx context.Context, first, last uint64) error {
	c, sets := m.Newest(), make([]*set, last-first+1)
	for i := range sets {
		sets[i] = newSet(m.secrets, m.vs)
		curve.AddAll(curve.NewBatch[curve.G1](), m.secrets, m.secretSteps)
		curve.AddAll(curve.NewBatch[curve.G2](), m.vs, m.vSteps)
	}
	err := upstream.Each(ctx, len(sets), func(i int) error {
		if height := first + uint64(i); height+m.Dealt > m.Past.Blocks {
			sets[i] = m.deal(c, m.FirstEpoch(height))
		}
		return nil
	})
	if err != nil {
		return err
	}
	var seals []*spec.Seal
	var records []*registry.Record
	var shares []*spec.EncryptedShares
	var openings []spec.Opening
	certify := m.Certifier(c)
	for i, s := range sets {
		height, record := first+uint64(i), new(registry.Record)
		var previous *spec.Header
		if m.tip != nil {
			previous, m.pinned, record.Before = &m.tip.Header, m.tip.Certificate.Pin(m.pinned), m.tip.Header.Claims
		}
		e, next := c.NewEpoch(previous, m.pinned, s.v, s.Commitments, s.Shares), c
		if height == last && height < m.Past.Blocks {
			next = chaintest.Must(c.Next(height, spec.Changes{Renewals: m.Renew(height, int(c.Number)%c.Size())}))
		}
		e.Header.Claims, e.Header.NextCommittee = record.Hash(m.Hash()), next.ID()
		e.Certificate = certify(e.Header, someQuorum(c))
		if next != c {
			h := next.NewHandover(e.Header, e.Certificate)
			err = errors.Join(m.Extend(h), m.store.PutHandovers(h))
		}
		if m.tip != nil {
			seals = append(seals, &spec.Seal{Epochs: []spec.Epoch{*m.tip}, NextHeader: e.Header, NextCertificate: e.Certificate})
		}
		if s.Shares != nil {
			shares = append(shares, &spec.EncryptedShares{Epoch: e.Header.Epoch, Commitments: s.Commitments, Encrypted: s.Shares})
		}
		records, openings, m.tip, m.due = append(records, record), append(openings, m.due...), &e, s.openings
	}
	return errors.Join(err, m.store.PutShares(shares...), m.store.PutClaims(first, records...),
		m.store.PutTip([]spec.Epoch{*m.tip}, seals...), m.store.PutOpenings(m.RoundsThrough(max(2, first)-2)+1, openings...))
}

func someQuorum(c *spec.Committee) []int {
	return slices.Sorted(slices.Values(rand.Perm(c.Size())[:c.Quorum()]))
}

// deal decrypts nothing, since a dealer's secret is the first thing that it draws.
func (m *maker) deal(c *spec.Committee, epoch uint64) *set {
	var dealings [][]byte
	var secrets []curve.G1
	var vs []curve.G2
	private := m.KeysOf(c)
	for _, i := range someQuorum(c) {
		seed := rand.Uint64()
		secret := curve.RandomScalar(chaintest.Random(seed))
		secrets, vs = append(secrets, curve.Mul1(pvss.H, secret)), append(vs, curve.Mul2(curve.Gen2, secret))
		dealings = append(dealings, c.Scheme().Deal(epoch, i, private[i].Dealing, chaintest.Random(seed)))
	}
	chosen, _ := c.Scheme().Choose(epoch, dealings)
	s := newSet(pvss.Mix(secrets, m.RoundsPerEpoch), pvss.Mix(vs, m.RoundsPerEpoch))
	s.Set = *chosen
	return s
}
