//go:build !linux

package udp

import "net"

func forbidFragments(*net.UDPConn) {}
