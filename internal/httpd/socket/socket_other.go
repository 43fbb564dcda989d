//go:build !linux

package socket

import (
	"net"
	"sync"
)

// A Poller watches nothing here, so each connection keeps a goroutine.
type Poller struct{}

// NewPoller cannot fail.
func NewPoller(sync.Locker) (*Poller, error) { return new(Poller), nil }

// Watch leaves the connection as it is.
func (*Poller) Watch(*Conn) {}

// Close does nothing.
func (*Poller) Close() {}

// BoundBuffers does nothing.
func BoundBuffers(net.Listener) {}
