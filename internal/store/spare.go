package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A file that cannot be opened must not stop the store, so a write then goes to a spare beside it. Nobody can
// tell whether such an error will last: it may pass at once, or fsck may bring the file back. So no file is
// ever given up. A write goes to the first of its places that opens, and a read looks in all of them.
// That is safe because every record has a checksum, and every value that can change has a version too.

const spareSuffix = ".spare"

// withSpare returns the places of a file or a folder.
func withSpare(path string) []string { return []string{path, path + spareSuffix} }

// places returns those of the file that holds a number. A table's folder may have a spare too.
func (l *layout) places(number uint64) []string {
	name := string(filepath.Separator) + l.name(number)
	return append(withSpare(l.dir+name), withSpare(l.dir+spareSuffix+name)...)
}

// openToWrite opens the first of a file's places that is not damaged. If none opens, its server waits.
func openToWrite(d disk, places []string) (f file, path string, err error) {
	for _, path = range places {
		f, err = d.Open(path, os.O_RDWR)
		if errors.Is(err, fs.ErrNotExist) {
			f, err = create(d, path)
			if err == nil || opens(d, filepath.Dir(path)) {
				return f, path, err // once the folder is there, a failure may be that of a sync, which must stop the store
			}
		}
		if !durable.IsDamage(err) {
			return f, path, err
		}
	}
	return nil, "", cmp.Or(durable.Judge(places[0], err), err)
}

func opens(d disk, path string) bool {
	f, err := d.Open(path, os.O_RDONLY)
	if err == nil {
		f.Close()
	}
	return err == nil
}

// fillFrom takes from another run the sound records that this one lacks.
func (r run) fillFrom(other run) {
	for _, s := range other.sound().within(r.Span).minus(r.sound()) {
		copy(r.slots(s), other.slots(s))
	}
}
