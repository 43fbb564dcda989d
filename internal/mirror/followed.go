package mirror

import (
	"context"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// followed is the newest height that was agreed while the mirror was in touch with the beacon. What it has caught up on
// since then may have come from members on old disks, and so says nothing of where the chain ends.
type followed struct {
	height atomic.Uint64

	inTouchSince, lookedAt time.Time
}

// look reports whether the height has risen. A long gap between two looks is a pause of the process.
func (f *followed) look(c *spec.Chain, certified uint64, caughtUp bool, now time.Time) bool {
	if !caughtUp || now.Sub(f.lookedAt) > 2*watchEvery {
		f.inTouchSince = now
	}
	f.lookedAt = now
	if certified <= f.height.Load() ||
		!schedule.OfCommittee(c.CommitteeOfHeight(certified)).Start(certified).After(f.inTouchSince) {
		return false
	}
	f.height.Store(certified)
	return true
}

func (c Config) followedPath() string { return filepath.Join(c.Dir, "followed") }

// loadFollowed takes a missing or damaged file for height 0, which only makes members more careful.
func (m *mirror) loadFollowed() error {
	file, err := durable.ReadDispensable(m.followedPath())
	if data, damage := durable.StripChecksum(file); damage == nil {
		height, _ := strconv.ParseUint(string(data), 10, 64) // the checksum has vouched for it
		m.followed.height.Store(height)
	}
	return err
}

// keepFollowed keeps the followed height, in the folder too.
func (m *mirror) keepFollowed(ctx context.Context) {
	for ctx.Err() == nil {
		head := m.store.Head()
		now := m.Now().Round(0) // the monotonic clock stops while a machine sleeps
		if m.followed.look(m.Chain, head.Certified, m.caughtUp(), now) && !m.isRelay() {
			if err := durable.Save(m.followedPath(), strconv.AppendUint(nil, head.Certified, 10)); err != nil {
				m.Log.Warn("the height that this mirror has followed cannot be saved; check the disk", "error", err)
			}
		}
		select {
		case <-head.Changed:
		case <-time.After(watchEvery):
		case <-ctx.Done():
		}
	}
}
