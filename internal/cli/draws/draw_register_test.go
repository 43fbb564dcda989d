//go:build linux

package draws

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A file that is written under its own name can be left empty by a kill, and would then stop every later run.
func TestAKeyOrAPlanGetsItsNameOnlyWhenItIsWhole(t *testing.T) {
	dir := t.TempDir()
	events := chaintest.Must(syscall.InotifyInit1(syscall.IN_CLOEXEC))
	defer syscall.Close(events)
	chaintest.Must(syscall.InotifyAddWatch(events, dir, syscall.IN_MODIFY))

	chaintest.Must(readOrganiser(filepath.Join(dir, "organiser.key"), io.Discard))
	f := commitFlags{out: filepath.Join(dir, "plan.json")}
	if err := f.write(new(draw.Plan)); err != nil {
		t.Fatal(err)
	}

	buffer := make([]byte, 1<<16)
	for rest := buffer[:chaintest.Must(syscall.Read(events, buffer))]; len(rest) > 0; {
		end := syscall.SizeofInotifyEvent + binary.NativeEndian.Uint32(rest[syscall.SizeofInotifyEvent-4:])
		name := string(bytes.TrimRight(rest[syscall.SizeofInotifyEvent:end], "\x00"))
		if name == "organiser.key" || name == "plan.json" {
			t.Errorf("%s had its name before its bytes", name)
		}
		rest = rest[end:]
	}
}

func TestFirstRunsInParallelShareOneKey(t *testing.T) {
	for range 10 {
		path := filepath.Join(t.TempDir(), "organiser.key")
		var runs sync.WaitGroup
		for range 8 {
			runs.Go(func() {
				o, err := readOrganiser(path, io.Discard)
				if err != nil {
					t.Error(err)
				} else if !bytes.Equal(o.File(), chaintest.Must(os.ReadFile(path))) {
					t.Error("a run goes on with a key that is not in the file")
				}
			})
		}
		runs.Wait()
	}
}
