package volume

import "golang.org/x/sys/unix"

func syncfs(fd int) error { return unix.Syncfs(fd) }

func allocate(fd int, offset, size int64) error { return unix.Fallocate(fd, 0, offset, size) }
