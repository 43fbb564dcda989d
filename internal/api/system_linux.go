package api

import (
	"net"

	"golang.org/x/sys/unix"
)

// boundUnsent keeps a reader that never reads from pinning megabytes of the
// kernel's memory. Accepted sockets inherit the setting.
func boundUnsent(l net.Listener) {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		// Without it we only lose the bound, so errors are not worth stopping for.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 64<<10) })
	}
}
