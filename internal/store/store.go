// Package store keeps a chain's history on disk, for members and mirrors alike.
//
// Durability: every write is fsynced before it returns, and before any reader
// can see it. Seals and rounds are gap-free, and never change. After an error
// from a write its outcome is unknown, so the process must stop; opening the
// store again is the recovery.
//
// The store verifies no cryptography: callers store only what they verified.
// All methods are safe for concurrent use.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/durable"
)

// ErrNotFound reports something that this store does not hold, or not yet.
var ErrNotFound = errors.New("not in the store")

// ErrPruned reports encrypted shares that the operator chose not to keep.
var ErrPruned = errors.New("no longer kept")

// A key is a table and a big-endian number.
const (
	tableChain       = 'C' // 0: the chain's hash
	tableTip         = 'T' // 0: a member's newest certified block
	tableCommitments = 'c' // by epoch
	tableEpochs      = 'e' // by epoch, once sealed
	tablePins        = 'p' // by height: a seal's Pin and Evidence
	tableOpenings    = 'r' // by round
	tableShares      = 's' // by epoch
)

func key(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, number)
}

// A Head is how far a store's durable history reaches.
type Head struct {
	Round  uint64 // the newest round, or 0
	Sealed uint64 // the newest sealed height, or 0
	// Changed is closed when this Head is no longer the newest.
	Changed <-chan struct{}

	changed chan struct{}
}

// A Store is one chain's history.
type Store struct {
	chain *beacon.Chain
	db    *pebble.DB

	// Rounds and seals have a lock each, so that neither waits for the other.
	roundsMu, sealsMu, headMu sync.Mutex
	head                      atomic.Pointer[Head]

	damaged chan struct{}
}

// Open opens the store in dir, or makes an empty one. It refuses one that
// another process has open, or that holds another chain.
func Open(dir string, chain *beacon.Chain, log *slog.Logger) (*Store, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	db, err := pebble.Open(dir, options(log))
	if err != nil {
		return nil, fmt.Errorf("opening the store in %s: %w", dir, err)
	}
	s := &Store{chain: chain, db: db, damaged: make(chan struct{})}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("the store in %s: %w", dir, err), db.Close())
	}
	return s, nil
}

func (s *Store) load() error {
	hash := s.chain.Hash()
	switch held, err := s.get(tableChain, 0); {
	case errors.Is(err, ErrNotFound):
		if err := s.db.Set(key(tableChain, 0), hash[:], pebble.Sync); err != nil {
			return err
		}
	case err != nil:
		return err
	case !bytes.Equal(held, hash[:]):
		return fmt.Errorf("it holds chain %x; use another folder for chain %v", held, hash)
	}
	round, err1 := s.last(tableOpenings)
	sealed, err2 := s.last(tablePins)
	changed := make(chan struct{})
	s.head.Store(&Head{round, sealed, changed, changed})
	return errors.Join(err1, err2)
}

// Close closes the store. No other call may be running, or follow.
func (s *Store) Close() error { return s.db.Close() }

// Damaged is closed once damage has been found. The owner must then stop using
// the store, close it and open it again, which leaves a sound prefix of history.
func (s *Store) Damaged() <-chan struct{} { return s.damaged }

// Head returns how far history reaches now.
func (s *Store) Head() Head { return *s.head.Load() }

func (s *Store) advance(change func(*Head)) {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	next := s.Head()
	change(&next)
	next.changed = make(chan struct{})
	next.Changed = next.changed
	close(s.head.Swap(&next).changed)
}

// PutSeals appends seals. The first must be of the height after Head().Sealed.
func (s *Store) PutSeals(seals ...*beacon.Seal) error {
	return s.putSeals(s.db.NewBatch(), seals)
}

// PutTip replaces a member's tip, the block that is certified but not yet
// sealed. It appends the seal that this block completes, if any, atomically.
func (s *Store) PutTip(tip []beacon.Epoch, seals ...*beacon.Seal) error {
	var value []byte
	for _, e := range tip {
		value = append(value, e.Bytes()...)
	}
	b := s.db.NewBatch()
	set(b, tableTip, 0, value)
	return s.putSeals(b, seals)
}

func (s *Store) putSeals(b *pebble.Batch, seals []*beacon.Seal) error {
	defer b.Close()
	s.sealsMu.Lock()
	defer s.sealsMu.Unlock()
	height := s.Head().Sealed
	for _, seal := range seals {
		height++
		if first := seal.Epochs[0].Header.Epoch; first != s.chain.FirstEpoch(height) {
			return fmt.Errorf("a seal from epoch %d does not follow height %d", first, height-1)
		}
		for _, e := range seal.Epochs {
			set(b, tableEpochs, e.Header.Epoch, e.Bytes())
		}
		set(b, tablePins, height, append(seal.Pin.Bytes(), seal.Evidence...))
	}
	if err := b.Commit(pebble.Sync); err != nil {
		return err
	}
	s.advance(func(h *Head) { h.Sealed = height })
	return nil
}

// PutOpenings appends rounds. first must follow Head().Round, and all must be sealed.
func (s *Store) PutOpenings(first uint64, openings ...beacon.Opening) error {
	s.roundsMu.Lock()
	defer s.roundsMu.Unlock()
	head, last := s.Head(), first+uint64(len(openings))-1
	if first != head.Round+1 || !s.sealed(s.chain.EpochOf(last)) {
		return fmt.Errorf("rounds %d to %d are not sealed, or do not follow round %d", first, last, head.Round)
	}
	b := s.db.NewBatch()
	defer b.Close()
	for i, opening := range openings {
		set(b, tableOpenings, first+uint64(i), opening[:])
	}
	if err := b.Commit(pebble.Sync); err != nil {
		return err
	}
	s.advance(func(h *Head) { h.Round = last })
	return nil
}

// PutShares stores epochs' commitments and, where given, their encrypted shares.
func (s *Store) PutShares(epochs ...*beacon.Shares) error {
	b := s.db.NewBatch()
	defer b.Close()
	for _, e := range epochs {
		set(b, tableCommitments, e.Epoch, e.Commitments)
		if e.Encrypted != nil {
			set(b, tableShares, e.Epoch, e.Encrypted)
		}
	}
	return b.Commit(pebble.Sync)
}

func set(b *pebble.Batch, table byte, number uint64, value []byte) {
	_ = b.Set(key(table, number), value, nil) // only an indexed batch can fail
}

func (s *Store) sealed(epoch uint64) bool { return epoch < s.chain.FirstEpoch(s.Head().Sealed+1) }

// Tip returns what PutTip last stored, or nothing.
func (s *Store) Tip() (tip []beacon.Epoch, err error) {
	value, err := s.get(tableTip, 0)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	for data := range slices.Chunk(value, s.chain.EpochSize()) {
		e, err := s.chain.ParseEpoch(data)
		if err != nil {
			return nil, err
		}
		tip = append(tip, e)
	}
	return tip, err
}

// Epoch returns a sealed epoch.
func (s *Store) Epoch(epoch uint64) (beacon.Epoch, error) {
	if !s.sealed(epoch) {
		return beacon.Epoch{}, ErrNotFound
	}
	value, err := s.get(tableEpochs, epoch)
	if err != nil {
		return beacon.Epoch{}, err
	}
	return s.chain.ParseEpoch(value)
}

// Seal returns the seal of the block at a height.
func (s *Store) Seal(height uint64) (*beacon.Seal, error) {
	if height < 1 || height > s.Head().Sealed {
		return nil, ErrNotFound
	}
	var data []byte
	for epoch := s.chain.FirstEpoch(height); epoch < s.chain.FirstEpoch(height+1); epoch++ {
		value, err := s.get(tableEpochs, epoch)
		if err != nil {
			return nil, err
		}
		data = append(data, value...)
	}
	pin, err := s.get(tablePins, height)
	if err != nil {
		return nil, err
	}
	return s.chain.ParseSeal(append(data, pin...))
}

// Opening returns a round's opening.
func (s *Store) Opening(round uint64) (beacon.Opening, error) {
	if round < 1 || round > s.Head().Round {
		return beacon.Opening{}, ErrNotFound
	}
	value, err := s.get(tableOpenings, round)
	if err != nil {
		return beacon.Opening{}, err
	}
	if len(value) != len(beacon.Opening{}) {
		return beacon.Opening{}, fmt.Errorf("round %d is damaged", round)
	}
	return beacon.Opening(value), nil
}

// Openings returns the openings of the rounds from first through last.
func (s *Store) Openings(first, last uint64) (openings []beacon.Opening, err error) {
	for round := first; round <= last; round++ {
		opening, err := s.Opening(round)
		if err != nil {
			return nil, err
		}
		openings = append(openings, opening)
	}
	return openings, nil
}

// Round returns a round with its proof.
func (s *Store) Round(round uint64) (*beacon.Round, error) {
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

// Commitments returns an epoch's commitments.
func (s *Store) Commitments(epoch uint64) ([]byte, error) { return s.get(tableCommitments, epoch) }

// Shares returns an epoch's commitments and encrypted shares. A member holds
// them from when they are decided, which is before they may be served.
func (s *Store) Shares(epoch uint64) (*beacon.Shares, error) {
	commitments, err := s.Commitments(epoch)
	if err != nil {
		return nil, err
	}
	encrypted, err := s.get(tableShares, epoch)
	if err != nil {
		return nil, err
	}
	return &beacon.Shares{Epoch: epoch, Commitments: commitments, Encrypted: encrypted}, nil
}

func (s *Store) get(table byte, number uint64) ([]byte, error) {
	value, closer, err := s.db.Get(key(table, number))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// last returns the highest number in a table, or 0.
func (s *Store) last(table byte) (number uint64, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{table}, UpperBound: []byte{table + 1}})
	if err != nil {
		return 0, err
	}
	if it.Last() {
		number = binary.BigEndian.Uint64(it.Key()[1:])
	}
	return number, it.Close()
}
