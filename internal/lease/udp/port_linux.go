package udp

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// readFlags has a read wait for its first datagram only.
const readFlags = unix.MSG_WAITFORONE

// spareFlags has a write fail where it would wait.
const spareFlags = unix.MSG_DONTWAIT

// openSpare opens a second socket at the port. That is connected to itself, so that all asks go to the first.
// The port is shared only for the moment, so that no other program can open it.
func (p *Port) openSpare() (*ipv4.PacketConn, error) {
	first, _ := p.conn.(unpolled).SyscallConn() // the file is not nil
	sockets := []syscall.RawConn{first}
	share := func(on int) (err error) {
		for _, raw := range sockets {
			_ = raw.Control(func(fd uintptr) {
				err = errors.Join(err, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, on))
			})
		}
		return err
	}
	sharing := net.ListenConfig{Control: func(_, _ string, second syscall.RawConn) error {
		sockets = append(sockets, second)
		return share(1)
	}}
	conn, err := sharing.ListenPacket(context.Background(), "udp", p.address.String())
	if err != nil {
		return nil, err
	}
	_ = sockets[1].Control(func(fd uintptr) { err = connectToItself(int(fd)) })
	if err := errors.Join(err, share(0)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	_ = conn.(*net.UDPConn).SetWriteBuffer(4 << 20) // for a crowd that asks at once
	conn, err = tune(conn.(*net.UDPConn))
	if err != nil {
		return nil, err
	}
	return ipv4.NewPacketConn(conn), nil
}

func connectToItself(fd int) error {
	self, err := unix.Getsockname(fd)
	if err != nil {
		return err
	}
	if both, ok := self.(*unix.SockaddrInet6); ok && both.Addr == [16]byte{} {
		both.Addr = [16]byte(net.IPv4(127, 0, 0, 1)) // a machine may lack ::1
	}
	return unix.Connect(fd, self)
}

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
