// Package socket does what a busy server needs of a TCP connection, and
// package net does not. Away from Linux, it falls back on the ordinary ways.
package socket

import (
	"net"
	"syscall"
)

// A Conn is a connection that at most one goroutine reads, and one writes.
//
// Its system calls never block, so it does not announce them to Go's scheduler.
// The scheduler would take a slow one for a blocked one, hand the processor to
// another thread, and send the caller to the back of the queue.
type Conn struct {
	net.Conn
	raw           syscall.RawConn // nil unless it is TCP
	read, written transfer
}

// A transfer is a call's arguments and results, kept here to spare allocations.
type transfer struct {
	b    []byte
	n    int
	err  syscall.Errno
	step func(fd uintptr) (done bool)
}

// New takes over any connection.
func New(c net.Conn) *Conn {
	s := &Conn{Conn: c}
	if tcp, ok := c.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // without it, we fall back
	}
	return s
}

// CloseWrite tells the peer that nothing more will come, if the connection can.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
