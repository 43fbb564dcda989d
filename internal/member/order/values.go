package order

import (
	"fmt"
	"path/filepath"
	"sync"

	"github.com/cometbft/cometbft/types"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

const valuePrefix = "value-"

// A validValue has passed the application's check.
type validValue struct {
	id    wire.BlockID
	bytes []byte
	part  *types.Part // as the engine takes it
}

// values holds a height's valid values: the first to arrive, and those that
// a proposal or a quorum named. It is safe for concurrent use.
type values struct{ byName sync.Map }

// get returns nil for a name that is not there.
func (v *values) get(name [32]byte) *validValue {
	found, _ := v.byName.Load(name)
	value, _ := found.(*validValue)
	return value
}

// keep adds a valid value. The first becomes this member's own, which it proposes.
func (h *height) keep(value []byte) *validValue {
	v := &validValue{bytes: value}
	v.id, v.part = h.committee.envelope(h.number, value)
	h.values.byName.Store(v.id.Name, v)
	if h.value == nil {
		h.value = value
	}
	return v
}

// learn keeps a value if it is valid. Its file needs no sync, since a lock and a decision are saved with their values.
// Its sender does not pay for the write: only the first value is kept, and those that a proposal or a quorum names.
func (h *height) learn(value []byte) error {
	if h.app.CheckValue(h.number, value) != nil {
		return nil
	}
	v := h.keep(value)
	name := fmt.Sprintf("%s%x", valuePrefix, v.id.Name)
	return h.messages.Excuse(func() error { return h.Heights.Jot(h.number, name, value) })
}

// learnNamed is learn for a value that is wanted only if it is the one named.
func (h *height) learnNamed(id wire.BlockID, value []byte) error {
	if len(value) > maxValue || h.values.get(id.Name) != nil || h.committee.BlockID(h.number, value) != id {
		return nil
	}
	return h.learn(value)
}

// maxValue keeps a value within one of CometBFT's parts.
const maxValue = 4 << 10

// named returns the value that an ID stands for, or nil.
func (h *height) named(id wire.BlockID) []byte {
	if v := h.values.get(id.Name); v != nil && v.id == id {
		return v.bytes
	}
	return nil
}

// accepts tells the engine whether a value is valid.
func (h *height) accepts(value []byte) bool {
	return h.named(h.committee.BlockID(h.number, value)) != nil
}

// The newest decision outlasts its height. Its votes can then prove a member's
// record stale, even after every member has restarted.
func (s *Service) commitPath() string { return filepath.Join(string(s.Heights), "commit") }

func (s *Service) loadCommit() error {
	data, err := durable.Read(s.commitPath()) // it may be lost, like the rest of the folder
	m, _ := wire.Parse(data)
	if q, ok := m.(*wire.Quorum); ok && decides(q) && s.committee.validQuorum(q) {
		s.commit = q
	}
	return err
}

// putCommit makes a verified decision durable.
func (s *Service) putCommit(q *wire.Quorum) error {
	save := func() error { return durable.Replace(s.commitPath(), wire.Encode(q), 0o600) }
	if err := s.messages.Excuse(save); err != nil {
		return fmt.Errorf("saving a decision: %w", err)
	}
	s.commit = q
	return nil
}

// decision returns this height's commit, with its value, if both are known.
func (h *height) decision() *wire.Quorum {
	if h.commit == nil || h.commit.Votes[0].Height != h.number {
		return nil
	}
	if value := h.named(h.commit.Votes[0].Block); value != nil {
		return &wire.Quorum{Votes: h.commit.Votes, Value: value}
	}
	return nil
}
