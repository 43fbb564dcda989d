package mirror

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// findSince returns the time since which the mirror has forgotten nothing. See journal/guests.md.
func (m *mirror) findSince() time.Time {
	// Mirrors of every release keep the genesis, so a store that is older than that file was filled by something else.
	since, err := durable.MadeAt(m.genesisPath())
	if err != nil {
		return time.Now()
	}
	if m.store.Since().After(since) {
		since = m.store.Since()
	}
	// An earlier release noted the newest height that it had seen decided, or 1 if it could not know. A store that was
	// there by then has missed no later block, however far the chain was behind its schedule.
	path := filepath.Join(m.Dir, "followed")
	note, _ := durable.Load(path) // without which the store only counts as newer
	height, _ := strconv.ParseUint(string(note), 10, 64)
	file, err := os.Stat(path)
	if err == nil && since.Before(file.ModTime()) && height > 1 && height <= m.store.Head().Certified {
		start := schedule.Schedule{Params: m.Chain.CommitteeOfHeight(height).Params}.Start(height)
		since = time.UnixMilli(min(since.UnixMilli(), start.UnixMilli()))
	}
	return since
}
