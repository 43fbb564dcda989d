// Package socket lets a few goroutines serve many connections, with code that is
// written as if each connection had its own.
//
// A connection with nothing to do is parked, and has no goroutine. When bytes
// arrive, a [Worker] runs its owner's code. If that code has to wait, it keeps the
// goroutine, and a new one takes over the worker's other connections.
//
// Parking needs Linux. Elsewhere, and for a connection that the kernel does not
// hold, every read and write counts as a wait.
package socket

import (
	"net"
	"sync/atomic"
	"time"
)

// A Worker is a goroutine that serves one connection after another.
type Worker struct {
	step     func(*Worker) bool
	replaced bool
}

// Work calls step until that returns false. If a connection keeps the goroutine,
// Work returns after that step, and the steps go on in a new goroutine meanwhile.
// So a step must have finished with shared state before it serves a connection.
func Work(step func(*Worker) (more bool)) {
	w := &Worker{step: step}
	for step(w) && !w.replaced {
	}
}

// Replaced reports whether a connection has kept this goroutine.
func (w *Worker) Replaced() bool { return w.replaced }

// An Owner is the code that serves a connection.
type Owner interface {
	// Serve takes over a connection that was parked. The worker may be nil.
	Serve(*Worker)
	// HungUp says that the peer has closed its end, even behind unread bytes. It may
	// be called at any time, and must not wait.
	HungUp()
}

// A Conn is a connection that one goroutine uses at a time, except for [Conn.Shutdown] and [Conn.Unsent].
type Conn struct {
	net.Conn
	// Idle makes a read fail with [ErrIdle] where it would have to wait, if the
	// connection can be parked.
	Idle bool
	// Backlogged, if set, is told of bytes that were written while more than [FewUnsent] were unsent. It must not wait.
	Backlogged func(bytes int)

	direct direct // the same as Conn if a poller watches it, and otherwise nil
	owner  Owner
	worker *Worker // nil if the goroutine is this connection's own

	parked, readable atomic.Bool
}

// direct is a socket that is used without Go's own poller.
type direct interface {
	net.Conn
	tryWrite([]byte) int
	announce()
	behind() time.Duration
	shutdown()
	unsent() int
	descriptor() int
	resetOnClose()
	holdUntilClose()
}

// ErrIdle is temporary, so a TLS connection survives it.
var ErrIdle net.Error = idleError{}

type idleError struct{}

func (idleError) Error() string   { return "nothing has arrived" }
func (idleError) Timeout() bool   { return false }
func (idleError) Temporary() bool { return true }

// New takes over any connection. The caller has it until it is parked.
func New(c net.Conn, owner Owner) *Conn { return &Conn{Conn: c, owner: owner} }

// RunOn says which worker the caller is, or nil if it is none.
func (c *Conn) RunOn(w *Worker) { c.worker = w }

// Detach gives the connection the calling goroutine for itself. It must come before
// anything that may wait or take long.
func (c *Conn) Detach() {
	if w := c.worker; w != nil {
		c.worker, w.replaced = nil, true
		go Work(w.step)
	}
}

// Polled reports whether the connection can be parked.
func (c *Conn) Polled() bool { return c.direct != nil }

// Behind returns how long some connection has been waiting for the poller that serves this one, at the least.
func (c *Conn) Behind() time.Duration {
	if c.direct == nil {
		return 0
	}
	return c.direct.behind()
}

// Park gives the connection up until bytes arrive or its read deadline passes. It
// fails if the caller should read instead.
func (c *Conn) Park() bool {
	if c.direct == nil {
		return false
	}
	c.parked.Store(true)
	return !c.unpark()
}

// Requeue gives a polled connection up until the poller has served the others that are ready. It comes
// back once its socket has room to write, or bytes to read, or else when its read deadline passes.
func (c *Conn) Requeue() {
	c.readable.Store(true)
	c.parked.Store(true)
	c.direct.announce()
}

// unpark reports whether the caller now has the connection.
func (c *Conn) unpark() bool { return c.readable.Load() && c.parked.CompareAndSwap(true, false) }

func (c *Conn) Read(b []byte) (int, error) {
	if c.direct == nil {
		c.Detach()
	}
	return c.Conn.Read(b)
}

func (c *Conn) Write(b []byte) (int, error) {
	if c.direct == nil {
		c.Detach()
	}
	return c.Conn.Write(b)
}

// TryRead returns how much could be read without waiting. A failure is left for an ordinary read to find.
func (c *Conn) TryRead(b []byte) int {
	if c.direct == nil {
		return 0
	}
	c.Idle = true
	n, _ := c.Read(b)
	c.Idle = false
	return n
}

// TryWrite returns how much of b the socket took without waiting. A failure is
// left for the ordinary write of the rest to find.
func (c *Conn) TryWrite(b []byte) int {
	if c.direct == nil {
		return 0
	}
	return c.direct.tryWrite(b)
}

// FewUnsent is what an ordinary answer takes on its way to a client that keeps up.
const FewUnsent = 4 << 10

// Unsent returns the memory in which the kernel keeps what the peer has not yet
// acknowledged, or 0 if that is unknown. It may be called from any goroutine.
func (c *Conn) Unsent() int {
	if c.direct == nil {
		return 0
	}
	return c.direct.unsent()
}

// Descriptor returns the socket of a polled connection. It is good until Close.
func (c *Conn) Descriptor() int { return c.direct.descriptor() }

// ResetOnClose makes Close reset the connection. That frees the memory of what is unsent, and the ports of both ends.
func (c *Conn) ResetOnClose() {
	if c.direct != nil {
		c.direct.resetOnClose()
	}
}

// HoldUntilClose keeps a short last answer back, for 200 ms at most, so that it leaves in one packet with the end of
// the connection. The peer then cannot be the first to close, which would cost it a port for a minute.
func (c *Conn) HoldUntilClose() {
	if c.direct != nil {
		c.direct.holdUntilClose()
	}
}

// CloseWrite tells the peer that nothing more will come, if the connection can.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// Shutdown makes every read and write fail, and has a parked connection served, so
// that its owner closes it.
func (c *Conn) Shutdown() {
	if c.direct == nil {
		c.Conn.Close()
	} else {
		c.direct.shutdown()
	}
}
