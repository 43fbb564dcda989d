package store

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// A deadInode is a real disk on which one name cannot be looked up, and so neither can anything below it.
type deadInode struct {
	osDisk
	name *string
}

func (d deadInode) lookUp(path string) error {
	if strings.HasPrefix(path+"/", *d.name+"/") {
		return &fs.PathError{Op: "lookup", Path: path, Err: syscall.EBADMSG}
	}
	return nil
}

func (d deadInode) Open(path string, flag int) (file, error) {
	if err := d.lookUp(path); err != nil {
		return nil, err
	}
	return d.osDisk.Open(path, flag)
}

func (d deadInode) MkdirAll(dir string) error {
	if err := d.lookUp(dir); err != nil {
		return err
	}
	return d.osDisk.MkdirAll(dir)
}

func (d deadInode) Rename(from, to string) error {
	if err := d.lookUp(from); err != nil {
		return err
	}
	return d.osDisk.Rename(from, to)
}

func TestANameThatCannotBeLookedUpGetsASpareThatOutlastsFsck(t *testing.T) {
	for _, name := range []string{"shares/000000000000", "shares"} {
		root := t.TempDir()
		path, dead := filepath.Join(root, "shares/000000000000"), "nothing"
		d := spareDisk{deadInode{name: &dead}, root}
		must(t, writeParts(d, path, part{0, []byte("old")}))
		dead = filepath.Join(root, name)
		must(t, writeParts(d, path, part{0, []byte("newer")}))
		for _, dead = range []string{dead, "nothing"} {
			if size, err := sizeOf(d, path); err != nil || size != int64(len("newer")) {
				t.Errorf("with %s damaged, the file has %d bytes: %v", dead, size, err)
			}
			if names := chaintest.Must(d.List(filepath.Dir(path))); len(names) != 1 || names[0] != filepath.Base(path) {
				t.Errorf("with %s damaged, the folder lists %v", dead, names)
			}
		}
	}
}

// No test can damage a real inode, but a file where a folder should be is as unusable.
func TestAStoreWorksThoughTheFolderOfATableIsUnusable(t *testing.T) {
	net, dir := chaintest.New(1, 4, spec.Params{}), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, Seals.String()), nil, 0o600))
	for range 2 {
		s := chaintest.Must(Open(dir, net.Chain, slog.New(slog.DiscardHandler)))
		if s.Head().Sealed == 0 {
			must(t, s.PutSeals(net.Seal(1)))
		}
		_, err := s.Seal(1)
		must(t, err)
		must(t, s.Close())
	}
}

// A badLookUp is a disk on which looking a spare up fails once, and so may the listing of its folder.
type badLookUp struct {
	osDisk
	opening, listing *error
}

func (d badLookUp) Open(path string, flag int) (file, error) {
	if err := *d.opening; err != nil && strings.HasSuffix(path, spareSuffix) {
		*d.opening = nil
		return nil, err
	}
	return d.osDisk.Open(path, flag)
}

func (d badLookUp) List(dir string) ([]string, error) {
	if err := *d.listing; err != nil {
		*d.listing = nil
		return nil, err
	}
	return d.osDisk.List(dir)
}

// writeWhileLookUpsFail appends to a file, and fails the test unless the next read finds all of it.
func writeWhileLookUpsFail(t *testing.T, hasSpare bool, listing error) {
	root, opening := t.TempDir(), error(syscall.EIO)
	path := filepath.Join(root, "shares/000000000000")
	if hasSpare {
		must(t, writeParts(osDisk{}, path, part{0, []byte("old")}))
		must(t, os.Mkdir(filepath.Dir(spareOf(root, "shares")), 0o700))
	}
	must(t, writeParts(spareDisk{osDisk{}, root}, path, part{0, []byte("kept")}))
	d := spareDisk{badLookUp{opening: &opening, listing: &listing}, root}
	must(t, writeParts(d, path, part{4, []byte("more")}))
	if got := chaintest.Must(os.ReadFile(chaintest.Must(d.inUse(path)))); string(got) != "keptmore" {
		t.Errorf("a confirmed write is hidden: the file holds %q", got)
	}
}

func TestAPassingReadErrorHidesNoWrite(t *testing.T) {
	writeWhileLookUpsFail(t, true, nil)
	writeWhileLookUpsFail(t, false, nil)
	writeWhileLookUpsFail(t, false, syscall.EIO)
}

func TestTwoPassingReadErrorsInARowHideNoWrite(t *testing.T) {
	if known.Bug(t, "BS1", "a confirmed write is hidden") {
		return
	}
	writeWhileLookUpsFail(t, true, syscall.EIO)
}

// A busyMachine has no descriptor left for one opening, after so many others.
type busyMachine struct {
	disk
	after *int
}

func (d busyMachine) Open(path string, flag int) (file, error) {
	if *d.after--; *d.after == -1 {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EMFILE}
	}
	return d.disk.Open(path, flag)
}

func TestALackOfDescriptorsNeitherHidesASpareNorSetsItAside(t *testing.T) {
	for _, name := range []string{"shares/000000000000", "shares"} {
		for _, mended := range []bool{false, true} {
			for opening := range 8 {
				root, dead, after := t.TempDir(), "nothing", -1
				path := filepath.Join(root, "shares/000000000000")
				d := spareDisk{busyMachine{deadInode{name: &dead}, &after}, root}
				must(t, writeParts(d, path, part{0, []byte("old")}))
				dead = filepath.Join(root, name)
				must(t, writeParts(d, path, part{0, []byte("kept")}))
				if mended {
					dead = "nothing"
				}
				want := "kept"
				after = opening
				if writeParts(d, path, part{4, []byte("more")}) == nil {
					want += "more"
				}
				after = -1
				if got := chaintest.Must(os.ReadFile(spareOf(root, name))); string(got) != want {
					t.Errorf("with a spare for %s, and opening %d refused, it holds %q and not %q", name, opening, got, want)
				}
			}
		}
	}
}

func spareOf(root, name string) string {
	return filepath.Join(root, strings.Replace("shares/000000000000", name, name+spareSuffix, 1))
}
