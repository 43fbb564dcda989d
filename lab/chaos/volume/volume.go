// Package volume gives processes a real file system that can fill up, hang,
// fail and lose power: ext4 on a loop device. It needs Linux, root and mkfs.ext4.
package volume

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// From linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze   = 0xC0045877
	ioctlThaw     = 0xC0045878
	ioctlShutdown = 0x8004587D
	withoutFlush  = 2 // shut down, and flush neither data nor the journal
)

// A Volume is a mounted file system of its own.
type Volume struct{ Dir string }

// Unsupported says why this system can have no volume at all, or returns nil.
// Any other failure to make one is a fault of the experiment.
func Unsupported() error {
	if runtime.GOOS != "linux" {
		return errors.New("a volume needs Linux")
	}
	if os.Geteuid() != 0 {
		return errors.New("a volume needs root")
	}
	loops, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err == nil {
		loops.Close()
	} else if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) || errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("a volume needs loop devices: %w", err)
	}
	return nil
}

// headroom keeps ext4 from thinking itself short of space, which it does below 32 KiB times the square of the cores.
// It would then allocate at each write, and the sync of any file would save the lengths of all.
const headroom = 2 << 30

// New makes and mounts a volume at dir, with room for so many bytes and more. Its image is a sparse file beside dir.
func New(dir string, room int64) (*Volume, error) {
	v, size := &Volume{dir}, room+headroom
	if err := errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(v.image(), nil, 0o600), os.Truncate(v.image(), size)); err != nil {
		return nil, err
	}
	if err := run("mkfs.ext4", "-q", "-m", "0", "-b", "4096", v.image()); err != nil {
		return nil, err
	}
	return v, v.mount()
}

func (v *Volume) image() string   { return v.Dir + ".image" }
func (v *Volume) ballast() string { return filepath.Join(v.Dir, "ballast") }
func (v *Volume) canary() string  { return filepath.Join(v.Dir, "canary") }

// mount turns off what ext4 does to rescue programs that forget to sync: flushing
// at a rename, and committing every 5 s.
func (v *Volume) mount() error {
	return run("mount", "-o", "loop,noauto_da_alloc,commit=600", v.image(), v.Dir)
}

func run(argv ...string) error {
	if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[0], err, output)
	}
	return nil
}

func (v *Volume) control(f func(fd int) error) error {
	dir, err := os.Open(v.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return f(int(dir.Fd()))
}

// Sync puts all that was written on the disk.
func (v *Volume) Sync() error { return v.control(syncfs) }

// Fill takes all the free space. It may be called again, for what has come free since.
func (v *Volume) Fill() error {
	f, err := os.OpenFile(v.ballast(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	for step := int64(1 << 30); err == nil && step >= 4096; {
		if err = allocate(int(f.Fd()), size, step); err == nil {
			size += step
		} else if errors.Is(err, unix.ENOSPC) {
			step, err = step/2, nil
		}
	}
	return err
}

// Free gives back what Fill took.
func (v *Volume) Free() error { return errors.Join(os.Remove(v.ballast()), v.Sync()) }

// Freeze makes every write hang until Thaw. A process that hangs so cannot even be killed.
func (v *Volume) Freeze() error {
	return v.control(func(fd int) error { return unix.IoctlSetInt(fd, ioctlFreeze, 0) })
}

// Thaw ends Freeze.
func (v *Volume) Thaw() error {
	return v.control(func(fd int) error { return unix.IoctlSetInt(fd, ioctlThaw, 0) })
}

// Fail loses all that was not synced, and makes every later call fail, until Remount.
func (v *Volume) Fail() error {
	if err := os.WriteFile(v.canary(), []byte("never synced"), 0o600); err != nil {
		return err
	}
	return v.control(func(fd int) error { return unix.IoctlSetPointerInt(fd, ioctlShutdown, withoutFlush) })
}

// Remount brings a failed volume back, as a reboot would, and checks that an
// unsynced write was really lost. Nothing may have its files open.
func (v *Volume) Remount() error {
	if err := run("umount", v.Dir); err != nil {
		return err
	}
	if err := v.mount(); err != nil {
		return err
	}
	if data, _ := os.ReadFile(v.canary()); len(data) > 0 {
		return errors.New("an unsynced write survived, so this was no power cut")
	}
	return os.RemoveAll(v.canary())
}

// Close unmounts the volume, and removes its image.
func (v *Volume) Close() error {
	v.Thaw() // fails, unless it is frozen
	return errors.Join(run("umount", "--lazy", v.Dir), os.Remove(v.image()))
}
