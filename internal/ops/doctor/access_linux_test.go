package doctor

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const nobody = 65534

func failsOnAccess(t *testing.T, root string) bool {
	files := Files{Keys: filepath.Join(root, "keys"), Dir: filepath.Join(root, "data")}
	return slices.ContainsFunc(Member(t.Context(), files, api.MirrorLimits()), func(f Finding) bool {
		return f.Check == "access" && f.Grade == Fail
	})
}

// The test changes the user of its whole process, so no test of this package may be parallel.
func TestWhatTheServiceCannotUseDeepInItsFoldersFailsTheCheck(t *testing.T) {
	const root = "." // since the folders above it may be closed to that user
	t.Chdir(t.TempDir())
	if os.Geteuid() == 0 {
		chaintest.Must(0, os.Chown(root, nobody, nobody))
		chaintest.Must(0, syscall.Seteuid(nobody))
		t.Cleanup(func() { chaintest.Must(0, syscall.Seteuid(0)) })
	}
	for _, file := range []string{"data/store/tip.0", "keys/pending/blocks/tip.0", "keys/requests/motion.json"} {
		chaintest.Must(0, os.MkdirAll(filepath.Dir(filepath.Join(root, file)), 0o700))
		chaintest.Must(0, os.WriteFile(filepath.Join(root, file), nil, 0o600))
	}
	for path, needsWriting := range map[string]bool{
		"data/store": true, "data/store/tip.0": true, "keys/pending/blocks": true, "keys/pending/blocks/tip.0": true,
		"keys/requests/motion.json": false,
	} {
		for mode, fails := range map[os.FileMode]bool{0: true, 0o500: needsWriting, 0o700: false} {
			chaintest.Must(0, os.Chmod(filepath.Join(root, path), mode))
			if failsOnAccess(t, root) != fails {
				t.Errorf("with the mode %o on %s, the check's failing is %v", mode, path, !fails)
			}
		}
		chaintest.Must(0, os.Chmod(filepath.Join(root, path), 0o700))
	}
}

func TestRootIsToldToCheckAsTheServicesUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	root := t.TempDir()
	chaintest.Must(0, os.Mkdir(filepath.Join(root, "data"), 0o700))
	chaintest.Must(0, os.Chown(filepath.Join(root, "data"), nobody, nobody))
	if !failsOnAccess(t, root) {
		t.Error("the check passes, though root can tell nothing of what that user may do")
	}
}
