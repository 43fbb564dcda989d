package durable

import (
	"cmp"
	"syscall"
)

func renameNew(from, to string) error {
	source, badSource := syscall.UTF16PtrFromString(from)
	target, badTarget := syscall.UTF16PtrFromString(to)
	if err := cmp.Or(badSource, badTarget); err != nil {
		return err
	}
	return syscall.MoveFile(source, target)
}
