package chaintest

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// MakeUnreadable has every read of a file or a folder fail, as on a bad disk. On Linux the error for a file
// is EIO. The function that it returns brings the contents back, unless they have been replaced meanwhile.
func MakeUnreadable(path string) (heal func()) {
	target := "/proc/self/mem" // whose first page is not mapped
	if _, err := os.Stat(target); err != nil {
		target = filepath.Base(path) // a link to itself cannot be opened
	}
	return hide(path, target)
}

// MakeUnopenable is [MakeUnreadable] for a file that is written in place, and so through any other link.
func MakeUnopenable(path string) (heal func()) { return hide(path, filepath.Base(path)) }

func hide(path, target string) (heal func()) {
	hidden := path + ".hidden"
	_ = os.Rename(path, hidden) // there may be nothing yet
	Must(0, os.Symlink(target, path))
	return func() {
		if _, err := os.Readlink(path); err == nil {
			if info, err := os.Stat(hidden); err == nil && info.IsDir() {
				Must(0, os.Remove(path)) // a folder cannot take the place of a link
			}
			Must(0, os.Rename(hidden, path))
		}
	}
}

// EachPart calls try with every file and folder below some roots, by their paths from dir. It also calls
// it with every set of files whose names differ only after a dot, since one fault may hit all copies of a file.
func EachPart(dir string, roots []string, try func(paths ...string)) {
	sets := map[string][]string{}
	for _, root := range roots {
		Must(0, fs.WalkDir(os.DirFS(dir), root, func(path string, _ fs.DirEntry, err error) error {
			if path != root {
				try(path)
				stem := strings.TrimSuffix(path, filepath.Ext(path))
				sets[stem] = append(sets[stem], path)
			}
			return err
		}))
	}
	for _, stem := range slices.Sorted(maps.Keys(sets)) {
		if len(sets[stem]) > 1 {
			try(sets[stem]...)
		}
	}
}
