package backup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Destroy erases a member's old backups. If the member still has keys, it first saves them in a new one.
// It erases none unless it can read all, and none holds the last sound copy of keys that have a seat.
// The caller must know that no round needs earlier keys, and give the chain with the member's lineage.
func Destroy(old []string, replacement, dir string, chain *spec.Chain) error {
	held, err := Held(dir)
	switch {
	case err != nil:
		return err
	case len(held) > 1:
		return fmt.Errorf("%s holds %d sets of keys; wait until the member has erased the old ones, "+
			"and delete any that can never get a seat", dir, len(held))
	case len(held) == 1 && replacement == "":
		return errors.New("the member still has keys; name a file for them with --new-backup")
	}
	isCompared := len(held) == 0
	for _, file := range old {
		holdsThem, err := checkSpent(file, held, chain)
		if err != nil {
			return err
		}
		isCompared = isCompared || holdsThem
	}
	if !isCompared {
		return errors.New("none of those backups holds the present keys; also name the one that you made at the renewal")
	}
	if replacement != "" {
		if _, err := Write(replacement, dir); err != nil {
			return err
		}
	}
	for _, file := range old {
		if target, gone := filepath.EvalSymlinks(file); gone == nil { // or else it was named twice
			err = errors.Join(err, durable.Erase(target))
		}
	}
	return err
}

// checkSpent fails if a backup may be needed beside the keys that are held. It reports whether it has those too.
func checkSpent(file string, held Seeds, chain *spec.Chain) (holdsThem bool, err error) {
	saved, err := Read(file)
	if err != nil {
		return false, err
	}
	isOfChain := false
	for folder, seed := range saved {
		present, isTaken := held[folder]
		isHeld := held.has(seed)
		switch {
		case isTaken && present != seed:
			return false, fmt.Errorf("%s has other keys in %s than the member; one of the two is damaged, "+
				"or it is another's backup", file, pathOf(folder))
		case !isHeld && hasSeat(seed, chain.Newest()):
			return false, fmt.Errorf("%s holds keys that have a seat, and the member lacks them; restore it", file)
		}
		holdsThem, isOfChain = holdsThem || isHeld, isOfChain || hasSeat(seed, chain.Committees()...)
	}
	if !isOfChain {
		return false, fmt.Errorf("no keys in %s have had a seat on this chain, so it may be another's; leave it out", file)
	}
	return holdsThem, nil
}

func hasSeat(seed keyfolder.NodeSeed, committees ...*spec.Committee) bool {
	private := seed.Keys()
	return slices.ContainsFunc(committees, func(c *spec.Committee) bool { _, seated := private.SeatIn(c); return seated })
}
