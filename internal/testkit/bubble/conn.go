package bubble

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// room is how many bytes may be on their way. With none, as in [net.Pipe], two ends that both write would hang.
const room = 256 << 10

// A way is one direction of a connection. A bubble's clock moves during a wait for a [sync.Cond].
type way struct {
	sync.Mutex
	changed        sync.Cond
	data           bytes.Buffer
	reader, writer end
}

type end struct {
	closed   bool
	deadline time.Time
	timer    *time.Timer
}

func (e *end) err() error {
	if e.closed {
		return net.ErrClosed
	} else if !e.deadline.IsZero() && time.Now().After(e.deadline) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// change closes an end or sets its deadline, and wakes whoever waits.
func (w *way) change(e *end, closed bool, deadline time.Time) {
	w.Lock()
	defer w.Unlock()
	if e.timer != nil {
		e.timer.Stop()
	}
	e.closed, e.deadline = e.closed || closed, deadline
	if e.err() == nil && !deadline.IsZero() {
		// On a real clock too, whoever is woken finds that the deadline has passed.
		e.timer = time.AfterFunc(time.Until(deadline.Add(time.Nanosecond)), func() {
			w.Lock()
			defer w.Unlock()
			w.changed.Broadcast()
		})
	}
	w.changed.Broadcast()
}

type conn struct {
	in, out       *way
	local, remote net.Addr
}

func pipe(from, to net.Addr) (near, far net.Conn) {
	there, back := new(way), new(way)
	there.changed.L, back.changed.L = there, back
	return &conn{back, there, from, to}, &conn{there, back, to, from}
}

func (c *conn) Read(b []byte) (int, error) {
	w := c.in
	w.Lock()
	defer w.Unlock()
	for ; w.reader.err() == nil; w.changed.Wait() {
		if w.data.Len() > 0 || len(b) == 0 {
			w.changed.Broadcast()
			return w.data.Read(b)
		} else if w.writer.closed {
			return 0, io.EOF
		}
	}
	return 0, c.failure("read", w.reader.err())
}

func (c *conn) Write(b []byte) (sent int, err error) {
	w := c.out
	w.Lock()
	defer w.Unlock()
	for ; w.writer.err() == nil; w.changed.Wait() {
		if w.reader.closed {
			return sent, c.failure("write", syscall.EPIPE)
		}
		n, _ := w.data.Write(b[sent:min(len(b), sent+room-w.data.Len())])
		if sent += n; n > 0 {
			w.changed.Broadcast()
		}
		if sent == len(b) {
			return sent, nil
		}
	}
	return sent, c.failure("write", w.writer.err())
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Close() error {
	c.in.change(&c.in.reader, true, time.Time{})
	return c.CloseWrite()
}

func (c *conn) CloseWrite() error {
	c.out.change(&c.out.writer, true, time.Time{})
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	c.in.change(&c.in.reader, false, t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error  { c.in.change(&c.in.reader, false, t); return nil }
func (c *conn) SetWriteDeadline(t time.Time) error { c.out.change(&c.out.writer, false, t); return nil }
func (c *conn) LocalAddr() net.Addr                { return c.local }
func (c *conn) RemoteAddr() net.Addr               { return c.remote }
