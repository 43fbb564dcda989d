package mesh

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tune sets a link's TCP options. A link works without them.
//
// The kernel may hold at most unsent bytes that it has not sent yet. Otherwise megabytes of history could wait
// there ahead of a block, and peers that had stopped reading could release them all at once, past the budget.
//
// It closes the connection once the peer's machine has acknowledged nothing for the timeout, and probes
// an idle one for that. Its probes wake neither process, so they cost far less than keepalives of ours.
func tune(conn net.Conn, unsent int, timeout time.Duration) {
	socket := socketOf(conn)
	if socket == nil {
		return
	}
	_ = socket.Control(func(fd uintptr) {
		set := func(option, value int) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) }
		set(unix.TCP_NOTSENT_LOWAT, unsent)
		set(unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
		set(unix.TCP_KEEPIDLE, int(timeout.Seconds()/2))
		set(unix.TCP_KEEPINTVL, int(timeout.Seconds()/10))
	})
}

// limitBuffers fixes the size of a socket's two buffers, which Linux then doubles for its own bookkeeping.
func limitBuffers(conn net.Conn, size int) {
	if socket := socketOf(conn); socket != nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, size)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, size)
		})
	}
}

// leastTrip returns a connection's shortest round trip so far, or zero if that is not known.
// The kernel times it, so a process that waits for a core does not seem far away.
func leastTrip(conn net.Conn) (trip time.Duration) {
	if socket := socketOf(conn); socket != nil {
		_ = socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond // Rtt is 0 until there is a sample
			}
		})
	}
	return trip
}

// socketOf returns nil for a connection that is no socket.
func socketOf(conn net.Conn) syscall.RawConn {
	holder, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	socket, _ := holder.SyscallConn()
	return socket
}
