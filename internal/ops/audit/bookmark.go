package audit

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A place is how far an audit has come.
type place struct {
	Through uint64     // the last round that is verified
	Seal    *spec.Seal // of that round's block, which hashes all before it
	Digest  spec.Hash  // of every byte that was checked
	Signers []Signer
	Epochs  uint64
}

func (p *place) pass(b *batch) {
	for _, digest := range b.digests {
		p.Digest = curve.Hash("audited", p.Digest[:], digest[:])
	}
	p.Through, p.Seal = b.last, b.seals[len(b.seals)-1]
}

// A Bookmark is a file in which an audit notes how far it has come, so that it can go on after an interruption.
// It must lie where only the auditor can write, and belongs to one chain, source, depth and first round.
type Bookmark struct {
	Path string // or "", to keep none
	// Resumed is set by the audit, to the round through which an earlier run had verified.
	Resumed uint64
}

// Remove makes the next audit begin afresh.
func (m *Bookmark) Remove() {
	if err := os.Remove(m.Path); err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("the audit's bookmark stays", "error", err)
	}
}

func (m *Bookmark) save(p place, signers *Signers) {
	if m.Path == "" {
		return
	}
	p.Signers, p.Epochs = signers.List()
	data, err := json.Marshal(p)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(m.Path), 0o700)
	}
	if err == nil {
		err = durable.Save(m.Path, data)
	}
	if err != nil {
		slog.Warn("if this audit is interrupted, it will have to begin again", "error", err)
	}
}

// resume returns where an earlier run stopped, or else the beginning. What servers give from there on must follow from
// its seal. A folder's verdict is about its own bytes, so those are read again, and must be the ones that were checked.
func (a Audit) resume(ctx context.Context) (place, error) {
	beginning := place{Through: a.First - 1}
	if a.Bookmark == nil || a.Bookmark.Path == "" {
		return beginning, nil
	}
	var saved place
	data, err := durable.Load(a.Bookmark.Path)
	if err != nil || json.Unmarshal(data, &saved) != nil || saved.Through >= a.Last {
		return beginning, nil
	}
	if _, local := a.Source.(Folder); local {
		slog.Info("comparing the folder with what an earlier run has verified", "through", saved.Through)
		again := beginning
		err := a.eachBatch(ctx, a.First, saved.Through, a.read, func(b *batch) error { again.pass(b); return nil })
		if err != nil || again.Digest != saved.Digest {
			return beginning, ctx.Err()
		}
	}
	slog.Info("going on where an earlier run stopped", "after", saved.Through)
	a.Bookmark.Resumed = saved.Through
	a.Signers.set(saved.Signers, saved.Epochs)
	return saved, nil
}
