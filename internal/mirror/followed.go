package mirror

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// followed is the newest height that the mirror holds, and that its pin or over half of its upstreams have seen
// decided. Every server forgets that word at each start, and a member then waits for its mirrors.
// So nothing on an old disk ever counts, whatever any clock shows.
type followed struct {
	height     atomic.Uint64 // for members, and kept in the folder
	sinceStart atomic.Uint64 // this mirror's own word, for those that follow it

	mu    sync.Mutex
	words map[string]uint64 // what counts of each upstream's word, by URL
}

// parseFollowed reads the mirror's file. Without a sound one, only an empty store shows that nothing was followed.
func parseFollowed(file []byte, certified uint64) uint64 {
	data, damage := durable.StripChecksum(file)
	if damage != nil {
		return min(certified, api.FollowedUnknown)
	}
	height, _ := strconv.ParseUint(string(data), 10, 64) // the checksum has vouched for it
	return height
}

func followedPath(dir string) string { return filepath.Join(dir, "followed") }

// MarkNew notes that no mirror has followed anything in a data folder, unless that says otherwise. Blocks without
// such a note pass for those of a mirror of an older release, which counts as an answer to restored members.
func MarkNew(dir string) error {
	if _, err := durable.Load(followedPath(dir)); !errors.Is(err, durable.ErrLost) {
		return err
	}
	return durable.Save(followedPath(dir), []byte("0"))
}

func (m *mirror) saveFollowed(height uint64) {
	if m.isRelay() {
		return
	}
	if err := durable.Save(followedPath(m.Dir), strconv.AppendUint(nil, height, 10)); err != nil {
		m.Log.Warn("the height that this mirror has followed cannot be saved; check the disk", "error", err)
	}
}

// noteFollowed takes an upstream's word. While the upstreams know of a block that the store lacks, nothing counts.
func (m *mirror) noteFollowed(u *source, word uint64) {
	f := &m.followed
	f.mu.Lock()
	defer f.mu.Unlock()
	f.words[u.URL] = word
	height := f.words[m.Pinned]
	for below, word := range slices.Sorted(maps.Values(f.words)) {
		if m.isMajority(len(f.words) - below) {
			height = max(height, word)
		}
	}
	if height <= f.sinceStart.Load() || height > m.store.Head().Certified {
		return
	} else if height > f.height.Load() {
		m.saveFollowed(height) // first, so that no kill takes back what the mirror has said
		f.height.Store(height)
	}
	f.sinceStart.Store(height)
}

// A witness weighs one upstream's words. One that stands still may date from before a restore, and one that leaps may
// have come to stand still while the mirror was away. So only a rise counts, and only for one block.
type witness struct {
	greatest uint64 // of its words
	next     uint64 // what a rise would count for: the block after that word, or after what was followed then
	counted  uint64
}

func (w *witness) hear(word, followed uint64) {
	if word == api.FollowedUnknown {
		w.counted = max(w.counted, word)
	} else if word > w.greatest {
		w.counted = min(word, w.next)
	}
	w.greatest = max(w.greatest, word)
	w.next = max(w.greatest, followed) + 1
}

// askFollowed asks an upstream what it has seen decided, unless the mirror has just followed its newest block.
func (m *mirror) askFollowed(ctx context.Context, u *source) {
	var w witness
	for ctx.Err() == nil {
		head := m.store.Head()
		m.noteFollowed(u, w.counted) // its block may have come since
		var again <-chan time.Time
		if m.followed.sinceStart.Load() < max(1, head.Certified) {
			followed := m.followed.height.Load()
			word, given := u.Decided(ctx, m.Chain)
			if given { // the other fetches report an upstream that fails
				w.hear(word, followed)
				m.noteFollowed(u, w.counted)
			}
			if word != api.FollowedUnknown {
				again = time.After(maxPause)
			}
		}
		m.awaitBlock(ctx, head.Certified+1, again)
	}
}

func (m *mirror) awaitBlock(ctx context.Context, height uint64, giveUp <-chan time.Time) {
	for head := m.store.Head(); head.Certified < height; head = m.store.Head() {
		select {
		case <-head.Changed:
		case <-giveUp:
			return
		case <-ctx.Done():
			return
		}
	}
}
