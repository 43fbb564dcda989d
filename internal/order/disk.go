package order

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"tallyglass.example/tallyglass/internal/durable"
	"tallyglass.example/tallyglass/internal/wire"
)

// The folder holds one height at a time, so it stays small:
//
//	commit             the newest decision that this member saw
//	HEIGHT/log         the engine's write-ahead log
//	HEIGHT/NAME        each block proposed, fsynced before it is voted for
//
// Any of it may be lost or damaged. That costs time, and the record keeps it safe.

// commits keeps the newest decision.
type commits struct {
	path   string
	newest *wire.Quorum
}

func (c *commits) load(committee *Committee) error {
	data, err := os.ReadFile(c.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m, _ := wire.Parse(data)
	if q, ok := m.(*wire.Quorum); ok && decides(q) && committee.validQuorum(q) {
		c.newest = q
	}
	return nil
}

// get returns the newest decision and its height, or nil and 0.
func (c *commits) get() (*wire.Quorum, uint64) {
	if c.newest == nil {
		return nil, 0
	}
	return c.newest, c.newest.Votes[0].Height
}

// put makes a verified decision durable, unless one as new is.
func (c *commits) put(q *wire.Quorum) error {
	if c.newest != nil && c.newest.Votes[0].Height >= q.Votes[0].Height {
		return nil
	}
	if err := durable.Replace(c.path, wire.Encode(q), 0o600); err != nil {
		return fmt.Errorf("saving a decision: %w", err)
	}
	c.newest = q
	return nil
}

// A shelf keeps one height's proposed blocks, by name.
type shelf struct {
	dir   string
	state sm.State
}

func openShelf(root string, state sm.State) (shelf, error) {
	s := shelf{filepath.Join(root, strconv.FormatInt(state.InitialHeight, 10)), state}
	return s, durable.MkdirAll(s.dir)
}

// prune removes what heights below the given one left. Later ones stay: a
// member whose store was lost catches up through heights that it had left.
func prune(root string, below uint64) error {
	entries, err := os.ReadDir(root)
	for _, e := range entries {
		if height, notNumber := strconv.ParseUint(e.Name(), 10, 64); notNumber == nil && height < below {
			err = errors.Join(err, os.RemoveAll(filepath.Join(root, e.Name())))
		}
	}
	return err
}

func (s shelf) path(name [32]byte) string { return filepath.Join(s.dir, hex.EncodeToString(name[:])) }

func (s shelf) identify(block []byte) wire.BlockID {
	id, _ := envelope(s.state, digest(block))
	return id
}

func (s shelf) has(name [32]byte) bool {
	_, err := os.Stat(s.path(name))
	return err == nil
}

func (s shelf) put(name [32]byte, block []byte) error {
	if err := durable.Replace(s.path(name), block, 0o600); err != nil {
		return fmt.Errorf("saving a proposed block: %w", err)
	}
	return nil
}

// get returns a block and its envelope, or nil. It drops a damaged one, to be fetched again.
func (s shelf) get(name [32]byte) ([]byte, *types.Part) {
	block, err := os.ReadFile(s.path(name))
	if err != nil {
		return nil, nil
	}
	id, part := envelope(s.state, digest(block))
	if id.Name != name {
		os.Remove(s.path(name))
		return nil, nil
	}
	return block, part
}
