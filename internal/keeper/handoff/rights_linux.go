package handoff

import "syscall"

func rights(socket int) []byte { return syscall.UnixRights(socket) }
