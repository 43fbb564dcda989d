package udp

import (
	"net"

	"golang.org/x/sys/unix"
)

// forbidFragments spares the kernel choosing an ID for each packet, and has it ignore ICMP's word on a path's size,
// which anybody can forge. Neither is needed, so a failure is none.
func forbidFragments(conn *net.UDPConn) {
	raw, _ := conn.SyscallConn() // the socket is open
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	})
}
