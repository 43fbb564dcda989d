package keeper

import (
	"errors"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A descriptor is a [socket] of the kernel's.
type descriptor int

var errNotQuiet = errors.New("the socket is not a quiet connection of plain TCP")

// quiet returns what the kernel knows of a connection in which nothing is on its way.
func (d descriptor) quiet() (*unix.TCPInfo, error) {
	const established = 1
	info, err := unix.GetsockoptTCPInfo(int(d), unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return nil, err
	}
	unread, err := unix.IoctlGetInt(int(d), unix.SIOCINQ)
	if err != nil || unread != 0 || info.State != established || info.Unacked != 0 || info.Notsent_bytes != 0 {
		return nil, errNotQuiet
	}
	return info, nil
}

func (d descriptor) state() (s tcpState, err error) {
	const hasStamps, hasScale, hasMicroseconds = 1, 4, 64
	info, err := d.quiet()
	if err != nil {
		return s, err
	}
	protocol, _ := unix.GetsockoptInt(int(d), unix.SOL_SOCKET, unix.SO_PROTOCOL)
	stamp, err := unix.GetsockoptInt(int(d), unix.SOL_TCP, unix.TCP_TIMESTAMP)
	local, _ := unix.Getsockname(int(d))
	remote, _ := unix.Getpeername(int(d))
	s = tcpState{
		local: addressOf(local), remote: addressOf(remote), segment: int(info.Snd_mss), window: info.Snd_wnd,
		stamps: info.Options&hasStamps != 0, roundTrip: time.Duration(info.Rtt) * time.Microsecond,
		stamp: uint32(stamp) + 3, // the kernel clears its last bit, and our clock may be about to tick
	}
	if info.Options&hasScale != 0 {
		s.scale = (*[8]byte)(unsafe.Pointer(info))[6] & 15 // package unix has no name for it
	}
	if protocol != unix.IPPROTO_TCP || info.Options&hasMicroseconds != 0 || !s.local.IsValid() || !s.remote.IsValid() {
		return s, errNotQuiet
	}
	return s, err
}

func addressOf(address unix.Sockaddr) netip.AddrPort {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), uint16(a.Port))
	}
	return netip.AddrPort{}
}

func (d descriptor) set(option, value int) error {
	return unix.SetsockoptInt(int(d), unix.SOL_TCP, option, value)
}

func (d descriptor) freeze() error { return d.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON) }

// thaw also sets SO_REUSEADDR, which leaving that mode clears. The mirror could otherwise not listen after a restart.
func (d descriptor) thaw() error {
	return errors.Join(d.set(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP),
		unix.SetsockoptInt(int(d), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
}

func (d descriptor) numbers() (ours, theirs uint32, err error) {
	const receiving, sending = 1, 2
	read := func(queue int) uint32 {
		chosen := d.set(unix.TCP_REPAIR_QUEUE, queue)
		number, failure := unix.GetsockoptInt(int(d), unix.SOL_TCP, unix.TCP_QUEUE_SEQ)
		err = errors.Join(err, chosen, failure)
		return uint32(number)
	}
	ours, theirs = read(sending), read(receiving) // in this order, or the socket would only pretend to send its FIN
	_, noisy := d.quiet()
	return ours, theirs, errors.Join(err, noisy)
}

// forget disconnects the socket, which closing would not do while the mirror has it open too.
func (d descriptor) forget() error {
	nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(d), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
	if errno != 0 {
		return errno
	}
	return nil
}
