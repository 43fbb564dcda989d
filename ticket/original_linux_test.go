package ticket

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A container's image may hold the folder, which then gets a new birth at its first write.
func TestAFolderInAnOverlaysLowerLayerStaysTheOriginal(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for _, name := range []string{"lower/office/waiting", "upper", "work", "merged"} {
		must(0, os.MkdirAll(filepath.Join(root, name), 0o700))
	}
	must(0, os.WriteFile(filepath.Join(root, "lower/office/lock"), nil, 0o600))
	time.Sleep(20 * time.Millisecond) // births go by the kernel's ticks
	runtime.LockOSThread()            // for good, so that the thread's mounts end with the test
	merged, layers := filepath.Join(root, "merged"), fmt.Sprintf("lowerdir=%s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", root)
	if unix.Unshare(unix.CLONE_NEWNS) != nil || unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") != nil ||
		unix.Mount("overlay", merged, "overlay", 0, layers) != nil {
		t.Skip("it needs root, and overlayfs")
	}
	defer unix.Unmount(merged, 0)
	f := &folder{dir: filepath.Join(merged, "office")}
	must(0, TakeOver(t.Context(), f.dir))
	if _, err := f.occupy(); err != nil {
		t.Error(err)
	}
}
