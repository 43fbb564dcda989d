package keyfolder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// RenewedPath returns where a key folder holds later node keys. Each set has a folder
// of its own there, of any name, with a seed and a signing record like the first.
func RenewedPath(dir string) string { return filepath.Join(dir, "renewed") }

// RequestsPath returns where a key folder holds the renewals and motions that its member is to hand in.
func RequestsPath(dir string) string { return filepath.Join(dir, "requests") }

// GuestsPath returns where a key folder holds the list of mirrors that were following its member.
func GuestsPath(dir string) string { return filepath.Join(dir, "guests") }

// SeedFolders returns the folders that hold node keys: perhaps dir itself, and those of later keys.
// With an error there may be more, in folders that cannot be read.
func SeedFolders(dir string) (folders []string, err error) {
	note := func(path string, failure error) {
		if errors.Is(failure, fs.ErrNotExist) {
			failure = errors.Join(brokenLink(path), brokenLink(filepath.Dir(path)))
		} else if !errors.Is(failure, syscall.ENOTDIR) {
			failure = durable.Judge(path, failure)
		}
		if failure != nil && !errors.Is(failure, syscall.ENOTDIR) {
			err = errors.Join(err, fmt.Errorf("looking for node keys: %w", failure))
		}
	}
	candidates := []string{dir}
	entries, failure := os.ReadDir(RenewedPath(dir))
	note(RenewedPath(dir), failure)
	for _, e := range entries {
		candidates = append(candidates, filepath.Join(RenewedPath(dir), e.Name()))
	}
	for _, folder := range candidates {
		_, failure := os.Stat(SeedPath(folder))
		note(SeedPath(folder), failure)
		if failure == nil {
			folders = append(folders, folder)
		}
	}
	return folders, err
}

// brokenLink fails if a path is a link that leads nowhere. There may be keys behind it, on a disk that is not mounted.
func brokenLink(path string) error {
	if target, err := os.Readlink(path); err == nil {
		if _, err := os.Stat(path); err != nil {
			return fmt.Errorf("%s is a link to %s, which is not there; bring that back, or remove the link", path, target)
		}
	}
	return nil
}

// CheckMounted fails if a folder for later keys is empty. Even erased keys leave their signing record,
// so it may be the mount point of a disk that is missing.
func CheckMounted(dir string) error {
	folders := []string{RenewedPath(dir)}
	entries, _ := os.ReadDir(RenewedPath(dir)) // SeedFolders reports what cannot be read
	for _, e := range entries {
		folders = append(folders, filepath.Join(RenewedPath(dir), e.Name()))
	}
	for _, folder := range folders {
		if inside, err := os.ReadDir(folder); err == nil && len(inside) == 0 {
			return fmt.Errorf("%s is empty; mount its disk, or remove it if it has none", folder)
		}
	}
	return nil
}

// HoldsNoKeys reports whether a key folder is sure to hold no node keys.
func HoldsNoKeys(dir string) bool {
	folders, err := SeedFolders(dir)
	return len(folders) == 0 && err == nil
}

// A Seat is a set of node keys in a key folder, with its place in a committee.
type Seat struct {
	Folder    string // of the seed and the signing record
	Keys      *keys.Private
	Committee *spec.Committee
	Number    int
}

// Name returns the member's name.
func (s *Seat) Name() string { return s.Committee.Members[s.Number].Name }

// FindSeat returns the seat that the keys in dir have in the last possible one of the
// committees, or nil if they have none. It fails if there are no keys, or damaged or unreadable ones.
func FindSeat(dir string, committees ...*spec.Committee) (found *Seat, err error) {
	folders, err := SeedFolders(dir)
	if err != nil {
		return nil, err
	}
	_, err = LoadKeys(dir)
	for _, folder := range folders {
		private, failure := LoadKeys(folder)
		if failure != nil {
			return nil, failure
		}
		err = nil
		for _, c := range committees {
			number, seated := private.SeatIn(c)
			if seated && (found == nil || c.Number > found.Committee.Number) {
				found = &Seat{folder, private, c, number}
			}
		}
	}
	return found, err
}

// LoadLineage extends a chain by the lineage that a member keeps in its key folder, if there is one.
func LoadLineage(dir string, chain *spec.Chain) error {
	return store.LoadLineage(filepath.Join(dir, "pending", "blocks"), chain)
}

// LoadRequest reads the file of a renewal or of a motion.
func LoadRequest(path string) (spec.Changes, error) {
	data, err := ReadFile(path)
	if err != nil {
		return spec.Changes{}, err
	}
	if r, err := spec.ParseRenewal(data); err == nil {
		return spec.Changes{Renewals: []spec.Renewal{*r}}, nil
	}
	if m, err := spec.ParseMotion(data); err == nil {
		return spec.Changes{Motion: m}, nil
	}
	return spec.Changes{}, fmt.Errorf("%s is neither a signed renewal nor a motion", path)
}

// ErrOtherKeys is a folder that holds sound keys, but not those that were read from it.
var ErrOtherKeys = errors.New("it holds other keys than it did")

// CheckKeys fails unless a folder holds these very keys. A seed that has neither a
// checksum nor a card cannot be told from a damaged one, so it never gives [ErrOtherKeys].
func CheckKeys(dir string, held *keys.Private) error {
	file, err := loadSeed(SeedPath(dir), nodeSeed)
	switch {
	case err != nil || held.ComeFrom(file.seed):
		return err
	case file.checked:
		return fmt.Errorf("%s: %w", dir, ErrOtherKeys)
	}
	return fmt.Errorf("%s has changed, and may be damaged; restore it from its backup", SeedPath(dir))
}

// EraseKeys erases the seed in a folder. It fails, and erases nothing, unless that is the seed of these keys.
func EraseKeys(dir string, held *keys.Private) error {
	if err := CheckKeys(dir, held); err != nil {
		return err
	}
	if err := eraseAny(SeedPath(dir) + ".tmp"); err != nil { // which an earlier release's killed restore has left
		return err
	}
	return durable.Erase(SeedPath(dir))
}
