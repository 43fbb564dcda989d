package chaintest

import (
	"os"
	"path/filepath"
)

// MakeUnreadable has every read of a file or a folder fail, as on a bad disk. On Linux the error for a file
// is EIO. The function that it returns brings the contents back, unless they have been replaced meanwhile.
func MakeUnreadable(path string) (heal func()) {
	target := "/proc/self/mem" // whose first page is not mapped
	if _, err := os.Stat(target); err != nil {
		target = filepath.Base(path) // a link to itself cannot be opened
	}
	hidden := path + ".hidden"
	_ = os.Rename(path, hidden) // there may be nothing yet
	Must(0, os.Symlink(target, path))
	return func() {
		if _, err := os.Readlink(path); err == nil {
			Must(0, os.Rename(hidden, path))
		}
	}
}
