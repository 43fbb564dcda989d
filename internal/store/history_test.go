package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The chain has 14 rounds an epoch and 28 a block, and shares of several sectors.
// The store checks no signature, so the records are only random bytes, which the headers hash.
var (
	chain = chaintest.New(1, 40, spec.Params{RoundsPerEpoch: 14, EpochsPerBlock: 2}).Chain
	quiet = slog.New(slog.DiscardHandler)
	kinds = []Kind{Seals, Openings, Commitments, Shares, Claims}
	// Ten blocks reach into a second file of every kind.
	small = geometry{zoneBytes: 2 * sectorSize, zonesPerFile: 2}
)

const blockRounds = 28

func TestMain(m *testing.M) {
	debug.SetGCPercent(2000) // the tests copy a disk at every write, and keep little
	m.Run()
}

func randomBytes(kind Kind, number uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(kind), byte(number), byte(number >> 8), byte(number >> 16)}).Read(data)
	return data
}

var sealBytes sync.Map // their encodings, by height, since hashing a block's contents is slow

func seal(height uint64) *spec.Seal {
	data, known := sealBytes.Load(height)
	if !known {
		data = sealOf(height, claims(height), shares(2*height-2), shares(2*height-1)).Bytes()
		sealBytes.Store(height, data)
	}
	return chaintest.Must(chain.ParseSeal(bytes.Clone(data.([]byte))))
}

// sealOf returns a seal whose headers hold some contents.
func sealOf(height uint64, claims *registry.Record, shares ...*spec.EncryptedShares) *spec.Seal {
	s := chaintest.ShapedSeal(chain, height, randomBytes(Seals, height, chain.SealSizeAt(height)))
	chaintest.Bind(s, claims, shares...)
	return s
}

func openings(span Span) (list []spec.Opening) {
	for round := span.First; round < span.End; round++ {
		list = append(list, spec.Opening(randomBytes(Openings, round, len(spec.Opening{}))))
	}
	return list
}

func shares(epoch uint64) *spec.EncryptedShares {
	return &spec.EncryptedShares{
		Epoch:       epoch,
		Commitments: randomBytes(Commitments, epoch, chain.Scheme().CommitmentsSize()),
		Encrypted:   randomBytes(Shares, epoch, chain.Scheme().SharesSize()),
	}
}

// claims returns records of one sector, of two, and of all seven.
func claims(height uint64) *registry.Record {
	count := []int{0, 30, 1, registry.MaxClaims}[height%4]
	return chaintest.Must(registry.ParseRecord(randomBytes(Claims, height, len(spec.Hash{})+count*registry.ClaimSize)))
}

func wantedRecord(t *table, number uint64) []byte {
	switch t.kind {
	case Seals:
		return seal(number).Bytes()
	case Claims:
		return claims(number).Bytes()
	}
	return randomBytes(t.kind, number, t.recordSize(number))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func second[T any](_ T, err error) error { return err }

// openOn opens a store without its scrub, so that it need not be closed.
func openOn(t testing.TB, d disk) *Store {
	t.Helper()
	return openAt(t, d, "/data")
}

func openAt(t testing.TB, d disk, dir string) *Store {
	t.Helper()
	s := newStore(d, dir, chain, quiet, small)
	must(t, s.load())
	return s
}

func openMemberOn(t testing.TB, d disk) *Store {
	t.Helper()
	s := openOn(t, d)
	must(t, s.attachPending(openAt(t, d, "/pending")))
	return s
}

func forBothRoles(t *testing.T, test func(t *testing.T, open func(testing.TB, disk) *Store)) {
	t.Run("mirror", func(t *testing.T) { t.Parallel(); test(t, openOn) })
	t.Run("member", func(t *testing.T) { t.Parallel(); test(t, openMemberOn) })
}

// certify stores a block as agreement does.
func certify(s *Store, height uint64) error {
	if err := s.PutShares(shares(2*height-2), shares(2*height-1)); err != nil {
		return err
	}
	if err := s.PutClaims(height, claims(height)); err != nil {
		return err
	}
	if height == 1 {
		return s.PutTip(seal(1).Epochs)
	}
	return s.PutTip(seal(height).Epochs, seal(height-1))
}

// grow certifies blocks and opens rounds, singly and in batches, through a height's last.
func grow(s *Store, height uint64) (err error) {
	for head := s.Head(); head.Round < height*blockRounds && err == nil; head = s.Head() {
		if head.Round == head.Sealed*blockRounds {
			err = certify(s, head.Certified+1)
			continue
		}
		last := head.Sealed * blockRounds
		if head.Round%blockRounds == 0 {
			last = head.Round + 1
		}
		err = s.PutOpenings(head.Round+1, openings(Span{head.Round + 1, last + 1})...)
	}
	return err
}

// refill stores what is missing, newest first, as an owner does.
func refill(s *Store) (err error) {
	for _, kind := range kinds {
		holes := s.Missing(kind)
		for i := len(holes) - 1; i >= 0 && err == nil; i-- {
			err = fill(s, kind, holes[i])
		}
	}
	if err == nil && second(s.Tip()) != nil {
		return s.PutTip(seal(s.Head().Certified).Epochs)
	}
	return err
}

func fill(s *Store, kind Kind, hole Span) error {
	var seals []*spec.Seal
	var epochs []*spec.EncryptedShares
	var records []*registry.Record
	for number := hole.First; number < hole.End; number++ {
		switch kind {
		case Seals:
			seals = append(seals, seal(number))
		case Openings:
			return s.PutOpenings(hole.First, openings(hole)...)
		case Commitments:
			epochs = append(epochs, &spec.EncryptedShares{Epoch: number, Commitments: shares(number).Commitments})
		case Shares:
			epochs = append(epochs, &spec.EncryptedShares{Epoch: number, Encrypted: shares(number).Encrypted})
		case Claims:
			records = append(records, claims(number))
		}
	}
	if records != nil {
		return s.PutClaims(hole.First, records...)
	}
	if err := s.PutSeals(seals...); err != nil {
		return err
	}
	return s.PutShares(epochs...)
}

// A view is all that a store would show to a reader.
type view struct {
	held                  [len(kindNames)]spans
	round, certified, tip uint64
}

func viewOf(s *Store) (v view) {
	for _, kind := range kinds {
		v.held[kind] = s.Held(kind)
	}
	v.round, v.certified, v.tip = s.Head().Round, s.Head().Certified, s.tip.Load().height
	return v
}

// lostFrom says what an earlier view had and this one lacks, or is empty.
func (v view) lostFrom(earlier view) (lost string) {
	for _, kind := range kinds {
		if gone := earlier.held[kind].minus(v.held[kind]); len(gone) > 0 {
			lost += fmt.Sprintf(" %s %v", kind, gone)
		}
	}
	if v.round < earlier.round || v.certified < earlier.certified || v.tip < earlier.tip {
		lost += " the head"
	}
	return lost
}

// readAll reads all that a store claims to hold, and returns what it then holds.
// A read may find damage, but must never be wrong, nor fail and leave no hole.
func readAll(t testing.TB, s *Store) view {
	t.Helper()
	for _, table := range s.tables {
		for _, span := range s.Held(table.kind) {
			for number := span.First; number < span.End; number++ {
				got, err := s.get(table.kind, number)
				if err != nil && !table.contents.Load().held.covers(Span{number, number + 1}) {
					continue
				}
				if err != nil || !bytes.Equal(got, wantedRecord(table, number)) {
					t.Fatalf("%s at %d are wrong (error: %v)", table.kind, number, err)
				}
			}
		}
	}
	height := s.Head().Certified
	tip, err := s.Tip()
	if height > 0 && !errors.Is(err, ErrMissing) && !bytes.Equal(tip[1].Bytes(), seal(height).Epochs[1].Bytes()) {
		t.Fatalf("the tip at %d is wrong", height)
	}
	return viewOf(s)
}

// wantWhole fails unless a store has no hole, and all in it is right.
func wantWhole(t testing.TB, s *Store) {
	t.Helper()
	readAll(t, s)
	must(t, second(s.Tip()))
	for _, kind := range kinds {
		if holes := s.Missing(kind); len(holes) > 0 {
			t.Fatalf("%s %v are missing", kind, holes)
		}
	}
}

// history returns the disk of a store that has opened so many blocks, and been closed.
func history(t testing.TB, blocks uint64) *memDisk {
	d := newMemDisk()
	s := openOn(t, d)
	must(t, grow(s, blocks))
	must(t, s.Close())
	return d
}
