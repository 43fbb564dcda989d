package mirror

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/store"
)

// An End is the operators' word on how far a retired chain got. A folder cannot tell,
// since its mirror may have been down at the end, or it may be an old copy.
type End struct {
	Round  uint64 // the newest that was published
	Sealed uint64 // the newest round that was sealed; the blocks up to it may hold draws
}

func (c Config) retired() bool { return len(c.Upstreams) == 0 }

// checkRetiredDir comes before anything is written, so that a mistyped folder is not made.
func (c Config) checkRetiredDir() error {
	if _, err := os.Stat(filepath.Join(c.Dir, "store")); err != nil {
		return fmt.Errorf("%s holds no history to serve: %w; check --dir", c.Dir, err)
	}
	return nil
}

// serveRetired answers as in a halt that never ends: the last round is the latest,
// and later ones are not found. It fetches nothing and drops nothing.
func (m *mirror) serveRetired(ctx context.Context) error {
	// Shares that were dropped earlier are gone for good, and are not holes that a reader should wait for.
	if err := m.store.PruneShares(m.store.LastPruned()); err != nil {
		return err
	}
	last := m.store.Head().Round
	if last == 0 {
		return fmt.Errorf("%s holds no round to serve; check --dir", m.Dir)
	}
	if last < m.End.Round || m.Chain.RoundsThrough(m.store.Head().Sealed) < m.End.Sealed {
		return fmt.Errorf("%s stops short of the chain's end, and would deny rounds or draws that exist; "+
			"first run the mirror with an --upstream that has round %d and the seal of round %d",
			m.Dir, m.End.Round, m.End.Sealed)
	}
	m.metrics.round.Set(float64(last))
	m.Log.Info("serving a retired chain", "last_round", last, "due", m.Chain.Due(last))
	rounds, seals := store.Count(m.store.Missing(store.Openings)), store.Count(m.store.Missing(store.Seals))
	if rounds > 0 || seals > 0 {
		m.Log.Warn("some history is missing; to fetch it, start with --upstream", "rounds", rounds, "seals", seals)
	}
	if !m.store.HasTip() {
		m.Log.Warn("the newest block or a handover is missing; to fetch it, start with --upstream")
	}
	return m.serve(ctx, func() bool { return true }, func() []byte { return nil })
}
