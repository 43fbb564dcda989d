package store

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A store's ID rests on an empty file, its mark. That is named after a random word and the newest sealed height. The
// ID is a hash of the word, and of where the mark and the folder are. So a copy has another ID. A backup that is
// copied over the store brings a second mark, and a store that has lost its newest blocks is behind its mark.
// Either then gets a new one. See journal/guests.md.

// firstMark begins the word of a mark that replaces no other.
const firstMark = "0"

var markName = regexp.MustCompile(`^id-(` + firstMark + `?[A-Z2-7]+)-(\d+)$`)

// ID names the store for as long as it forgets nothing. Only a snapshot of a whole disk takes it back unnoticed.
// It is empty unless [Open] gave the store, or if the disk refused the mark.
func (s *Store) ID() string { return s.id }

// Since returns the time since which a store with an ID has forgotten nothing.
func (s *Store) Since() time.Time { return s.since }

func (s *Store) markPath(word string, sealed uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("id-%s-%d", word, sealed))
}

// identify does without an ID if it must, since a mirror on a failing disk can still serve.
func (s *Store) identify() {
	word, sealed, err := s.findMark()
	mark, noMark := durable.PlaceOf(s.markPath(word, sealed))
	folder, noFolder := durable.PlaceOf(s.dir)
	since, noAge := s.findSince(word, sealed)
	if err := errors.Join(err, noMark, noFolder, noAge); err != nil {
		s.log.Warn("the store has no ID, so no member can vote on its word; check the disk, and restart", "error", err)
		return
	}
	sum := sha256.Sum256(fmt.Appendln(nil, word, mark.Inode, mark.Born, folder.Inode, folder.Born))
	s.id, s.since = fmt.Sprintf("%x", sum[:16]), time.Unix(0, max(since.UnixNano(), folder.Born))
	s.background.Go(func() { s.advanceMark(word, sealed) })
}

// findSince goes by the mark. But a store may be older than its first, and is then as old as the oldest thing in it.
func (s *Store) findSince(word string, sealed uint64) (time.Time, error) {
	since, err := durable.MadeAt(s.markPath(word, sealed))
	if err != nil || !strings.HasPrefix(word, firstMark) {
		return since, err
	}
	entries, err := durable.List(s.dir)
	for _, e := range entries {
		if p, _ := durable.PlaceOf(filepath.Join(s.dir, e.Name())); p.Born != 0 && p.Born < since.UnixNano() {
			since = time.Unix(0, p.Born)
		}
	}
	return since, err
}

// findMark makes a new mark unless there is just one, and that fits the store.
func (s *Store) findMark() (word string, sealed uint64, err error) {
	entries, err := durable.List(s.dir)
	if err != nil {
		return "", 0, err
	}
	var marks []string
	for _, e := range entries {
		if parts := markName.FindStringSubmatch(e.Name()); parts != nil {
			marks, word = append(marks, filepath.Join(s.dir, e.Name())), parts[1]
			sealed, _ = strconv.ParseUint(parts[2], 10, 64) // which gives the greatest for one that is too great
		}
	}
	if len(marks) == 1 && sealed <= s.Head().Sealed {
		return word, sealed, nil
	}
	// The new mark comes first, so that no crash leaves an old one alone.
	word, sealed = rand.Text(), s.Head().Sealed
	if marks == nil {
		word = firstMark + word
	}
	if err := durable.Create(s.markPath(word, sealed), nil, 0o600); err != nil {
		return "", 0, err
	}
	for _, path := range marks {
		err = errors.Join(err, os.Remove(path))
	}
	return word, sealed, errors.Join(err, durable.FlushOne(s.dir))
}

// advanceMark needs no sync, since the mark may lag. If a rename fails, the next change of the head tries again.
func (s *Store) advanceMark(word string, sealed uint64) {
	for closing := false; ; {
		head := s.Head()
		if head.Sealed > sealed && os.Rename(s.markPath(word, sealed), s.markPath(word, head.Sealed)) == nil {
			sealed = head.Sealed
		}
		if closing {
			return
		}
		select {
		case <-head.Changed:
		case <-s.closing:
			closing = true
		}
	}
}
