//go:build !linux

package api

import (
	"net"
	"syscall"
)

func boundUnsent(net.Listener) {}

func tryWrite(syscall.RawConn, []byte) int { return 0 }
