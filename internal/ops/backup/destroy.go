package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Destroy erases a member's old backups. If the member still has keys, it first saves them in a new one.
// It erases none unless it can read all, and every key in them is either held or proved to be spent.
func (m Member) Destroy(old []string, replacement string) error {
	held, err := Held(m.Dir)
	switch {
	case err != nil:
		return err
	case len(held) > 1:
		return fmt.Errorf("%s holds %d sets of keys; wait until the new ones are in force and the member has erased "+
			"the old ones, and delete only keys that you never signed for, or whose renewal has lapsed", m.Dir, len(held))
	case len(held) == 1 && replacement == "":
		return errors.New("the member still has keys; name a file for them with --new-backup")
	}
	isCompared := len(held) == 0
	for _, file := range old {
		holdsThem, err := m.checkNeedless(file, held)
		if err != nil {
			return err
		}
		isCompared = isCompared || holdsThem
	}
	if !isCompared {
		return errors.New("none of those backups holds the present keys; also name the one that you made at the renewal")
	}
	if replacement != "" {
		if _, err := m.Write(replacement); err != nil {
			return err
		}
	}
	for _, file := range append(m.leftovers(old, held), old...) {
		if target, gone := filepath.EvalSymlinks(file); gone == nil { // or else it was named twice
			err = errors.Join(err, durable.Erase(target))
		}
	}
	return err
}

// leftovers returns the hidden copies of needless backups that an earlier release has left beside some files.
func (m Member) leftovers(files []string, held Seeds) (paths []string) {
	for _, file := range files {
		target, _ := filepath.EvalSymlinks(file) // it has just been read
		entries, _ := os.ReadDir(filepath.Dir(target))
		for _, e := range entries {
			if e.Type().IsRegular() && strings.HasPrefix(e.Name(), ".tmp-") {
				paths = append(paths, filepath.Join(filepath.Dir(target), e.Name()))
			}
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { _, err := m.checkNeedless(path, held); return err != nil })
}

// checkNeedless fails if a backup may be needed beside the keys that are held. It reports whether it has those too.
func (m Member) checkNeedless(file string, held Seeds) (holdsThem bool, err error) {
	saved, err := read(file)
	if err != nil {
		return false, err
	} else if len(saved.strays) > 0 {
		return false, fmt.Errorf("%s also holds %+q, which may be needed; leave it out", file, saved.strays[0])
	} else if !m.hasSeated(saved.seeds) {
		return false, fmt.Errorf("no keys in %s have had a seat on this chain, so it may be another's; leave it out", file)
	}
	for folder, seed := range saved.seeds {
		if present, isTaken := held[folder]; isTaken && present != seed {
			return false, fmt.Errorf("%s has other keys in %s than the member; one of the two is damaged, "+
				"or it is another's backup", file, pathOf(folder))
		} else if held.has(seed) {
			holdsThem = true
		} else if err := m.checkSpent(folder, seed); err != nil {
			return false, fmt.Errorf("%s holds keys that the member lacks, in %s, and %w", file, pathOf(folder), err)
		}
	}
	return holdsThem, nil
}
