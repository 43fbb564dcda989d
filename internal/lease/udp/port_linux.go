package udp

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// readFlags has a read wait for its first datagram only.
const readFlags = unix.MSG_WAITFORONE

// An unpolled socket blocks in the kernel. Go's poller would wake a thread for each datagram, even while nobody is
// reading, and would let only one goroutine write at a time.
type unpolled struct {
	*net.UDPConn // closed; package ipv4 needs only its type
	file         *os.File
}

// tune takes a socket out of Go's poller, and closes the original.
func tune(conn *net.UDPConn) (net.PacketConn, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	fd := -1
	if err == nil {
		_ = raw.Control(func(polled uintptr) { fd, err = unix.FcntlInt(polled, unix.F_DUPFD_CLOEXEC, 0) })
	}
	// Forbidding fragments spares the kernel choosing an ID for each packet, and has it ignore forged ICMP about sizes.
	err = errors.Join(err, unix.SetNonblock(fd, false),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE))
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	return unpolled{conn, os.NewFile(uintptr(fd), "udp")}, nil
}

func (u unpolled) SyscallConn() (syscall.RawConn, error) {
	raw, err := u.file.SyscallConn()
	return unlocked{raw}, err
}

func (u unpolled) Close() error {
	raw, _ := u.file.SyscallConn() // the file is not nil
	// This wakes a reader, though it reports that the socket is not connected.
	_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) })
	return u.file.Close()
}

// unlocked makes each call once, and without waiting for any other.
type unlocked struct{ syscall.RawConn }

func (u unlocked) Read(call func(uintptr) bool) error { return u.Write(call) }
func (u unlocked) Write(call func(uintptr) bool) error {
	return u.Control(func(fd uintptr) { call(fd) })
}
