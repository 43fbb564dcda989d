package api

import (
	"net"
	"syscall"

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

// tryWrite returns how much of b a socket took without waiting. A failure is
// left for the ordinary write of the rest to find.
func tryWrite(socket syscall.RawConn, b []byte) (n int) {
	if socket != nil {
		_ = socket.Control(func(fd uintptr) { n, _ = unix.Write(int(fd), b) })
	}
	return max(0, n)
}
