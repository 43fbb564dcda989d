// Package store keeps a chain's history on disk, for members and mirrors alike.
// Records have known places in flat files, each with its own checksum.
// They may be stored in any order, so history may have holes anywhere.
//
// Durability: a record is on the disk before any reader can see it, and before
// its write returns. After a failed write nobody knows what is on the disk, so
// all later writes fail too, and the process must stop. Opening the store again
// is the recovery.
//
// Damage: a record that fails its checksum or cannot be read becomes a hole, and
// no other is touched. Reads find such records, and so does a slow scrub in the
// background. The owner fills the holes that [Store.Missing] lists.
//
// The store verifies no signature: callers store only what they verified. The exception is the lineage,
// with which the store extends the chain that it was given. But it does hold a block's contents to its headers.
// A folder that somebody else wrote needs [Store.Survey] and an audit.
// All methods are safe for concurrent use.
package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

var (
	// ErrNotFound reports something beyond the head.
	ErrNotFound = errors.New("not in the store")
	// ErrMissing reports a hole: a record that exists, and that this store lacks.
	ErrMissing = errors.New("missing from the store")
	// ErrDamaged comes with [ErrMissing] if this process found the record damaged.
	ErrDamaged = errors.New("the store is damaged")
	// ErrInUse reports a store that another process has open.
	ErrInUse = errors.New("in use")
	// ErrPruned reports encrypted shares that the operator chose not to keep.
	ErrPruned = errors.New("no longer kept")
)

// A Head is how far the chain is known to reach, whether or not there are holes.
// A round shows that its block is sealed, and a seal that the next is certified.
type Head struct {
	Round     uint64 // the newest round that was ever stored, or 0
	Sealed    uint64 // the newest sealed height, or 0
	Certified uint64 // the height of the tip, or 0
	// Changed is closed when the head moves, the lineage grows, or a hole appears or is filled.
	Changed <-chan struct{}

	changed chan struct{}
}

// A Store is one chain's history.
type Store struct {
	chain    *spec.Chain
	log      *slog.Logger
	dir      string
	disk     disk
	lock     io.Closer
	readOnly bool
	isWindow bool // see [Window]
	id       string
	since    time.Time
	replaced atomic.Uint64

	tables  [len(kindNames)]*table
	pending *Store // a member's second copy of the newest blocks

	lineageMu      sync.Mutex // held to write
	lineageFile    stateFile
	savedHandovers int

	tipMu    sync.Mutex // held to write
	tipFile  stateFile
	tip      atomic.Pointer[tip]
	lastSeal atomic.Pointer[readSeal]

	headMu sync.Mutex
	head   atomic.Pointer[Head]

	readers       chan struct{} // a semaphore
	failed        atomic.Pointer[error]
	damageLog     rate.Sometimes
	closing       chan struct{}
	background    sync.WaitGroup
	wroteOpenings chan struct{} // signals that their file is to be synced
}

// fail notes a write's error, if there is one, and returns it.
func (s *Store) fail(err error) error {
	if err != nil {
		s.failed.CompareAndSwap(nil, &err)
	}
	return err
}

// failure returns the error of the first write that failed.
func (s *Store) failure() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// Head returns how far history reaches now.
func (s *Store) Head() Head { return *s.head.Load() }

// Holds reports whether the store has all of some records.
func (s *Store) Holds(kind Kind, numbers Span) bool {
	return s.tables[kind].contents.Load().held.covers(numbers)
}

func (s *Store) publishHead() {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	newest := func(kind Kind) uint64 { return max(1, s.tables[kind].contents.Load().end) - 1 }
	h := Head{Round: newest(Openings), Sealed: newest(Seals), Certified: s.tip.Load().height}
	if h.Round > 0 {
		h.Sealed = max(h.Sealed, s.chain.HeightOf(s.chain.EpochOf(h.Round)))
	}
	if h.Sealed > 0 || h.Certified > 0 {
		h.Certified = max(h.Certified, h.Sealed+1)
		h.Sealed = h.Certified - 1
	}
	h.changed = make(chan struct{})
	h.Changed = h.changed
	if old := s.head.Swap(&h); old != nil {
		close(old.changed)
	}
}

// expected returns the records that a store with this head and no holes would hold.
func (s *Store) expected(kind Kind) Span {
	head := s.Head()
	switch kind {
	case Seals:
		return Span{1, head.Sealed + 1}
	case Openings:
		return Span{1, head.Round + 1}
	case Claims:
		return Span{1, head.Certified + 1}
	}
	return Span{s.tables[kind].contents.Load().floor, s.chain.FirstEpoch(head.Certified + 1)}
}

// Held returns the records of a kind that are held, oldest first.
func (s *Store) Held(kind Kind) []Span { return slices.Clone(s.tables[kind].contents.Load().held) }

// Missing returns the holes up to the head, oldest first: records that were never
// stored or were found damaged, but not those that were pruned. Commitments,
// shares and claims count through the tip.
func (s *Store) Missing(kind Kind) []Span {
	expected := spansOf(s.expected(kind)) // first, so that a record added meanwhile is not taken for a hole
	if s.isWindow {
		expected = expected.minus(spansOf(Window{s}.past(kind)))
	}
	return expected.minus(s.tables[kind].contents.Load().held)
}

// Unreadable returns the holes that were filled, and could not be read back. They stay holes until
// a later repair can be read, or the disk gives them after all.
func (s *Store) Unreadable(kind Kind) []Span {
	return slices.Clone(s.tables[kind].contents.Load().unreadable)
}

// A batch is records of one kind, by number.
type batch map[uint64][]byte

// put stores a batch, in the second copy first.
func (s *Store) put(kind Kind, b batch) error {
	t := s.tables[kind]
	var numbers spans
	for _, number := range slices.Sorted(maps.Keys(b)) {
		if size := t.eraOf(number).size; len(b[number]) > size || (len(b[number]) < size && kind != Claims) {
			return fmt.Errorf("%s at %d have %d bytes, not %d", kind, number, len(b[number]), size)
		}
		numbers = numbers.push(Span{number, number + 1})
	}
	record := func(number uint64) []byte { return b[number] }
	if s.pending != nil {
		if err := s.pending.tables[kind].put(numbers, record); err != nil {
			return err
		}
	}
	return t.put(numbers, record)
}

// heightOf returns the height of a block, if it has the shape of one.
func (s *Store) heightOf(block []spec.Epoch) (uint64, error) {
	if len(block) != s.chain.EpochsPerBlock || block[0].Header.Epoch%uint64(s.chain.EpochsPerBlock) != 0 {
		return 0, errors.New("those epochs are not one whole block")
	}
	return s.chain.HeightOf(block[0].Header.Epoch), nil
}

func (s *Store) sealBatch(seals []*spec.Seal) (batch, error) {
	b := batch{}
	for _, seal := range seals {
		height, err := s.heightOf(seal.Epochs)
		if err != nil {
			return nil, err
		}
		b[height] = seal.Bytes()
	}
	return b, nil
}

// PutSeals stores seals of any heights. Like every Put, it leaves alone the
// records that are held and sound, unless only a header could say whose they are (see belong.go).
func (s *Store) PutSeals(seals ...*spec.Seal) error {
	b, err := s.sealBatch(seals)
	if err != nil {
		return err
	}
	return s.put(Seals, b)
}

// PutOpenings stores consecutive rounds, anywhere. A power cut may lose the last
// of them, but leaves no hole between them.
func (s *Store) PutOpenings(first uint64, openings ...spec.Opening) error {
	span := Span{first, first + uint64(len(openings))}
	if first < 1 || first > s.chain.LastRound() || span.End-1 > s.chain.LastRound() {
		return fmt.Errorf("there are no rounds from %d to %d", first, span.End-1)
	}
	err := s.tables[Openings].put(spansOf(span), func(round uint64) []byte { return openings[round-first][:] })
	if err != nil {
		return err
	}
	return s.prunePending()
}

// PutShares stores the commitments and the encrypted shares of any epochs, even
// beyond the head. Either part of an epoch may be nil.
func (s *Store) PutShares(epochs ...*spec.EncryptedShares) error {
	commitments, encrypted := batch{}, batch{}
	for _, e := range epochs {
		if e.Commitments != nil {
			commitments[e.Epoch] = e.Commitments
		}
		if e.Encrypted != nil {
			encrypted[e.Epoch] = e.Encrypted
		}
	}
	if err := s.put(Commitments, commitments); err != nil {
		return err
	}
	return s.put(Shares, encrypted)
}

// PutClaims stores the claims of consecutive heights, even beyond the head. They are never pruned.
func (s *Store) PutClaims(first uint64, records ...*registry.Record) error {
	if first < 1 || first > s.chain.LastRound() {
		return fmt.Errorf("there is no block at height %d", first)
	}
	b := batch{}
	for i, record := range records {
		b[first+uint64(i)] = record.Bytes()
	}
	return s.put(Claims, b)
}

// PruneShares gives up a mirror's encrypted shares of the epochs before one. Until
// the store is closed, reads of them fail with [ErrPruned], and writes are ignored.
// Their space is freed a file at a time.
func (s *Store) PruneShares(before uint64) error {
	if s.pending != nil {
		return errors.New("this is a member's store, and a member keeps all its shares")
	}
	return s.tables[Shares].prune(before)
}

// LastPruned returns the epoch before which shares had been given up when the store was opened.
func (s *Store) LastPruned() uint64 { return s.tables[Shares].lastFloor }

func (s *Store) get(kind Kind, number uint64) ([]byte, error) {
	if number+1 == 0 {
		return nil, ErrNotFound // no span holds it
	}
	r, err := s.tables[kind].get(Span{number, number + 1})
	if err != nil {
		return nil, err
	}
	return r.record(number), nil
}

// Seal returns the seal of the block at a height.
func (s *Store) Seal(height uint64) (*spec.Seal, error) {
	record, err := s.get(Seals, height)
	if err != nil {
		return nil, err
	}
	if _, err := s.committeeOf(record); err != nil {
		return nil, err
	}
	return s.chain.ParseSeal(record)
}

// Epoch returns a sealed epoch.
func (s *Store) Epoch(epoch uint64) (spec.Epoch, error) {
	record, err := s.get(Seals, s.chain.HeightOf(epoch))
	if err != nil {
		return spec.Epoch{}, err
	}
	committee, err := s.committeeOf(record)
	if err != nil {
		return spec.Epoch{}, err
	}
	size := committee.EpochSize()
	start := int(epoch%uint64(s.chain.EpochsPerBlock)) * size
	return s.chain.ParseEpoch(slices.Clone(record[start : start+size]))
}

// Opening returns a round's opening.
func (s *Store) Opening(round uint64) (spec.Opening, error) {
	record, err := s.get(Openings, round)
	if err != nil {
		return spec.Opening{}, err
	}
	return spec.Opening(record), nil
}

// Openings returns the openings of the rounds from first through last, or none.
func (s *Store) Openings(first, last uint64) ([]spec.Opening, error) {
	if first < 1 || first > last || last > s.Head().Round {
		return nil, ErrNotFound
	}
	t := s.tables[Openings]
	openings := make([]spec.Opening, 0, min(last+1-first, t.eraOf(first).perZone))
	for round := first; round <= last; {
		part := t.zoneOf(round).intersect(Span{round, last + 1})
		r, err := t.get(part)
		if err != nil {
			return nil, err
		}
		for ; round < part.End; round++ {
			openings = append(openings, spec.Opening(r.record(round)))
		}
	}
	return openings, nil
}

// Round returns a round with its proof.
func (s *Store) Round(round uint64) (*spec.Round, error) {
	opening, err := s.Opening(round)
	if err != nil {
		return nil, err
	}
	e, err := s.Epoch(s.chain.EpochOf(round))
	if err != nil {
		return nil, err
	}
	return s.chain.Round(e, round, opening), nil
}

// Claims returns the claims of the block at a height. If their record is not held
// it fails, since that block may have registered any draw.
func (s *Store) Claims(height uint64) (*registry.Record, error) {
	record, err := s.getContents(Claims, height)
	if err != nil {
		return nil, err
	}
	return registry.ParseRecord(record)
}

// Commitments returns an epoch's commitments.
func (s *Store) Commitments(epoch uint64) ([]byte, error) {
	return s.getContents(Commitments, epoch)
}

// Encrypted returns an epoch's encrypted shares.
func (s *Store) Encrypted(epoch uint64) ([]byte, error) { return s.getContents(Shares, epoch) }

// Shares returns an epoch's commitments and encrypted shares. A member holds
// them from when they are decided, which is before they may be served.
func (s *Store) Shares(epoch uint64) (*spec.EncryptedShares, error) {
	encrypted, err := s.Encrypted(epoch)
	if err != nil {
		return nil, err
	}
	commitments, err := s.Commitments(epoch)
	if err != nil {
		return nil, err
	}
	return &spec.EncryptedShares{Epoch: epoch, Commitments: commitments, Encrypted: encrypted}, nil
}
