package eventloop

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEvents = 1024

type event = unix.EpollEvent

// A poller is an epoll set. Its calls that cannot block are raw, which spares them Go's scheduler.
type poller struct {
	fd     int
	bell   int // an eventfd in the set, with which other goroutines end a wait
	events [maxEvents]event

	// These are recvmsg's arguments, kept here so that none is allocated.
	message unix.Msghdr
	vector  unix.Iovec
	control struct {
		header unix.Cmsghdr
		stamp  unix.Timespec
	}
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &poller{fd: fd}
	p.bell, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err == nil {
		err = p.add(p.bell)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() {
	closeFile(p.bell)
	closeFile(p.fd)
}

func (p *poller) ring()    { _, _ = unix.Write(p.bell, binary.NativeEndian.AppendUint64(nil, 1)) }
func (p *poller) silence() { _, _ = unix.Read(p.bell, make([]byte, 8)) }

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &event{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// remove is needed although the socket is about to be closed, since a child that is being forked may hold it too.
func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (p *poller) watchWrites(fd int, watch bool) {
	e := event{Events: unix.EPOLLIN, Fd: int32(fd)}
	if watch {
		e.Events |= unix.EPOLLOUT
	}
	_ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_MOD, fd, &e) // it is in the set
}

// wait may return early. Epoll counts in whole milliseconds, so the last one is slept in ticks.
func (p *poller) wait(patience time.Duration) []event {
	if patience < time.Millisecond {
		sleep(min(patience, tick))
	}
	n, _ := unix.EpollWait(p.fd, p.events[:], int(max(0, patience.Milliseconds())))
	return p.events[:max(0, n)]
}

// Hurry gives the calling goroutine a thread of high priority, for good. A real client does not wait for a mirror's core.
func Hurry() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -10) // without it, the result blames the load
}

func sleep(d time.Duration) {
	if d > 0 {
		span := unix.NsecToTimespec(int64(d))
		_ = unix.Nanosleep(&span, nil) // a signal only shortens it
	}
}

// read also returns when the kernel got the bytes, or the present time if it does not say.
func (p *poller) read(fd int, b []byte) (n int, arrived time.Time, err error) {
	p.vector.Base = &b[0]
	p.vector.SetLen(len(b))
	p.message = unix.Msghdr{Iov: &p.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&p.control))}
	p.message.SetControllen(int(unsafe.Sizeof(p.control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&p.message)), 0)
	if errno != 0 {
		return 0, arrived, errno
	} else if p.message.Controllen == 0 {
		return int(count), time.Now(), nil
	}
	return int(count), time.Unix(p.control.stamp.Unix()), nil
}

// write returns how many bytes need not be sent again. On a broken socket that is all of them.
func write(fd int, b []byte) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)),
		unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n)
	case unix.EAGAIN:
		return 0
	}
	return len(b)
}

func hasFailed(e event) bool { return e.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 }

// stamp has the kernel note when a socket's packets arrive.
func stamp(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }

// duplicate returns a second descriptor of a socket.
func duplicate(fd int) (int, error) {
	if err := stamp(fd); err != nil {
		return -1, err
	}
	return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
}

// connect begins a connection, and does not wait for it.
func connect(from netip.Addr, to netip.AddrPort) (int, error) {
	family, server := socketAddress(to)
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	err = errors.Join(stamp(fd), unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	if from.IsValid() { // it gets its port only when it connects
		_, own := socketAddress(netip.AddrPortFrom(from, 0))
		err = errors.Join(err, unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), unix.Bind(fd, own))
	}
	if err == nil {
		err = unix.Connect(fd, server)
	}
	if err != nil && err != unix.EINPROGRESS {
		closeFile(fd)
		return -1, err
	}
	return fd, nil
}

func socketAddress(a netip.AddrPort) (family int, address unix.Sockaddr) {
	if host := a.Addr().Unmap(); host.Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: host.As4(), Port: int(a.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

func closeFile(fd int) { _ = unix.Close(fd) }
