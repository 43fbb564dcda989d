package order

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/record"
	"tallyglass.example/tallyglass/internal/wire"
)

// forever is how long a member abstains until it learns how far it may have got.
const forever = math.MaxUint64

// errRefused is a signature that could contradict an earlier one.
var errRefused = errors.New("refusing to sign")

// A signer is the only user of the consensus key. It upholds Tendermint's two
// safety rules by itself, from the record, whatever became of the engine's log:
// one ballot for each step, and no prevote against a lock.
type signer struct {
	committee *Committee
	self      int
	key       ed25519.PrivateKey
	path      string
	signed    atomic.Uint64

	mu     sync.Mutex
	record record.Record
	failed error
}

// load reads the record. Without one, the member abstains.
func (s *signer) load() error {
	r, err := record.Load(s.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, record.ErrDamaged) {
		r, err = record.Record{Abstain: forever}, nil
	}
	if v, ok := recorded(r.Vote); ok && (int(v.Member) != s.self || !s.committee.Valid(v)) {
		// Its heights mean nothing here, and would keep the member silent.
		return fmt.Errorf("%s holds a vote for another chain or member; check the genesis, and make new keys for each chain", s.path)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.record = r
	return err
}

// state returns the record, and the error if it could not be saved.
func (s *signer) state() (record.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record, s.failed
}

func (s *signer) abstain(through uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.record
	r.Abstain = through
	s.save(r)
}

func (s *signer) save(r record.Record) {
	s.record = r
	if err := r.Save(s.path); err != nil && s.failed == nil {
		s.failed = fmt.Errorf("saving the signing record: %w", err)
	}
}

// sign returns a vote once the record of it is on the disk. A prevote against
// the lock becomes a prevote for it, unless `freed` shows that after the lock's
// turn a quorum prevoted for something else.
func (s *signer) sign(b wire.Ballot, freed func(lock wire.Ballot) bool) (wire.Vote, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.record
	if s.failed != nil || b.Height <= r.Abstain {
		return wire.Vote{}, errRefused
	}
	if !b.After(r.Last) {
		if last, ok := recorded(r.Vote); ok && last.Position == b.Position {
			return last, nil
		}
		return wire.Vote{}, errRefused
	}
	if b.Height > r.Last.Height {
		r.Vote, r.Lock = nil, nil
	}
	if lock, ok := recorded(r.Lock); ok && b.Step == record.Prevote && b.Block != lock.Block && !freed(lock.Ballot) {
		b.Block = lock.Block
	}
	v := s.committee.Sign(s.self, s.key, b)
	if r.Last = b.Position; b.Step != record.Propose {
		r.Vote = wire.Encode(&v)
	}
	if b.Step == record.Precommit && b.Block != (wire.BlockID{}) {
		r.Lock = r.Vote
	}
	if s.save(r); s.failed != nil {
		return wire.Vote{}, s.failed
	}
	if b.Step != record.Propose {
		s.signed.Add(1)
	}
	return v, nil
}

// recorded decodes one of the record's votes, if it is there.
func recorded(data []byte) (wire.Vote, bool) {
	m, _ := wire.Parse(data)
	if v, ok := m.(*wire.Vote); ok {
		return *v, true
	}
	return wire.Vote{}, false
}
