package doctor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/sys/host"
)

// access checks everything below a server's folder, since a command that was run as root leaves
// files there that the service cannot use. isWritten tells the files that the server writes in place.
func (f *findings) access(dir string, isWritten func(path string) bool) {
	if os.Geteuid() == 0 { // who may use everything, and so learns nothing by trying
		if host.OwnedByAnother(dir) {
			f.add("access", Fail, "%s belongs to another user than root; run this as that user", dir)
		} else {
			f.add("access", Warn, "%s was checked as root; if the service has a user of its own, run this as that user", dir)
		}
		return
	}
	var denied []string
	// The separator makes the walk enter dir if that is a link.
	_ = filepath.WalkDir(dir+string(filepath.Separator), func(path string, e fs.DirEntry, err error) error {
		if err != nil {
			return nil // it is not there, or has been noted already
		} else if e.Name() == "lost+found" && e.IsDir() {
			return fs.SkipDir
		}
		info, err := os.Stat(path)
		if err == nil {
			err = host.MayUse(path, info.IsDir() || isWritten(path))
		}
		if errors.Is(err, fs.ErrPermission) {
			denied = append(denied, path)
		}
		return nil
	})
	if len(denied) > 0 {
		f.add("access", Fail, "this user cannot use %d of the paths in %s, such as %s; give them to it with chown -R",
			len(denied), dir, denied[0])
	}
}

func always(string) bool { return true }
