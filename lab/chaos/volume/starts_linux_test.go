package volume_test

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/evidence"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/volume"
)

// A writer is killed between a rename and the sync of its folder, the next process reads the file, and the power is cut.
// On ext4, the sync of any folder saves all names. So each case has nothing on the volume but the file that it is about.
func TestWhatAStartHasReadOutlastsAPowerCut(t *testing.T) {
	if !inOwnMountNamespace(t) {
		return
	}
	net, log := chaintest.New(1, 4, spec.Params{}), slog.New(slog.DiscardHandler)
	record := signstate.Record{Noted: 7}.Bytes()
	renewed := chaintest.Must(keyfolder.AddKeys(t.TempDir(), "2", "member-000", keyfolder.NewSeed()))
	seed := chaintest.Must(os.ReadFile(keyfolder.SeedPath(renewed)))
	for _, c := range []struct {
		name, file string
		content    []byte
		start      func(t *testing.T, dir string)
	}{
		{"the signing record", "signing.record", record, func(t *testing.T, dir string) {
			chaintest.Must(order.New(order.Config{
				Committee: net.Committee(0), Record: filepath.Join(dir, "signing.record"),
				Heights: heightdir.Dir(t.TempDir()), Counts: new(order.Counts), Log: log,
			}))
		}},
		{"later keys", keyfolder.SeedPath("2"), seed, func(t *testing.T, dir string) {
			keys := t.TempDir()
			chaintest.Must(0, os.Symlink(dir, keyfolder.RenewedPath(keys)))
			chaintest.Must(member.OpenServices(member.Config{
				Chain: net.AtGenesis(), Keys: net.Keys[0], Record: keyfolder.RecordPath(keys), Dir: t.TempDir(), Log: log,
			}, struct{ member.Transport }{})).Close()
		}},
		{"the work on a height", "7/block", []byte("new"), func(_ *testing.T, dir string) {
			chaintest.Must(heightdir.Dir(dir).Open())
		}},
		{"a mark beside the store", "unconfirmed", []byte("new"), func(t *testing.T, dir string) {
			chaintest.Must(0, os.Symlink(t.TempDir(), filepath.Join(dir, "store")))
			chaintest.Must(store.Open(filepath.Join(dir, "store"), net.AtGenesis(), log)).Close()
		}},
		{"evidence", "proof", []byte("new"), func(_ *testing.T, dir string) { evidence.Open(dir, net.Chain, log) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			v := chaintest.Must(volume.New(filepath.Join(t.TempDir(), "volume"), 16<<20))
			defer v.Close()
			dir := filepath.Join(v.Dir, "folder")
			path := filepath.Join(dir, c.file)
			chaintest.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
			chaintest.Must(0, os.WriteFile(path, signstate.Record{Noted: 6}.Bytes(), 0o600))
			chaintest.Must(0, os.WriteFile(path+".tmp", c.content, 0o600))
			chaintest.Must(0, v.Sync())
			chaintest.Must(0, os.Rename(path+".tmp", path))

			c.start(t, dir)
			chaintest.Must(0, v.Fail())
			chaintest.Must(0, v.Remount())
			if after, err := os.ReadFile(path); string(after) != string(c.content) {
				t.Errorf("the older file is back (error: %v)", err)
			}
		})
	}
}

// inOwnMountNamespace reports whether this process has one. If not, it runs the test in a process that has.
// Otherwise a namespace that another program made meanwhile would keep a volume mounted through its power cut.
func inOwnMountNamespace(t *testing.T) bool {
	const mark = "VOLUME_TEST_NAMESPACE"
	if os.Getenv(mark) != "" {
		return true
	}
	if err := volume.Unsupported(); err != nil {
		t.Skip(err)
	}
	again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), mark+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if output, err := again.CombinedOutput(); again.ProcessState == nil {
		t.Skipf("no mount namespace can be had: %v", err)
	} else if err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
	return false
}
