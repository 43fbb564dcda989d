package harness

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// bufferTime is how much the router in front of a member queues. Busy TCP
	// connections keep such a queue full, and a share then waits in it like all else.
	bufferTime     = 200 * time.Millisecond
	segmentSize    = 8 << 10
	packetOverhead = 66      // Ethernet, IP and TCP
	window         = 4 << 20 // bytes that a connection may have on their way
	// What is due this soon is written at once, which spares a round's shares a timer each.
	tolerance = 2 * time.Millisecond
)

// A bottleneck is a member's uplink: one queue, first in and first out, that all
// its connections share. A real router drops packets when its queue is full, and TCP
// then slows down. Here the senders are slowed directly, in equal shares, and nothing is lost.
type bottleneck struct {
	bytesPerSecond float64

	mu      sync.Mutex
	emptyAt time.Time
}

// enqueue returns when size bytes will have left.
func (b *bottleneck) enqueue(size int) time.Time {
	packets := (size + packetSize - 1) / packetSize
	seconds := float64(size+packets*packetOverhead) / b.bytesPerSecond
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Now(); b.emptyAt.Before(now) {
		b.emptyAt = now
	}
	b.emptyAt = b.emptyAt.Add(time.Duration(seconds * float64(time.Second)))
	return b.emptyAt
}

func (b *bottleneck) wrap(conn net.Conn) net.Conn {
	c := &cappedConn{Conn: conn, bottleneck: b}
	c.changed.L = &c.mu
	return c
}

type cappedListener struct {
	net.Listener
	*bottleneck
}

func (l cappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}

// A cappedConn sends through a bottleneck. It takes one writer at a time, as TLS is.
type cappedConn struct {
	net.Conn
	bottleneck *bottleneck
	lastDue    time.Time

	mu      sync.Mutex
	changed sync.Cond
	queue   []chunk // the first stays until it is written
	queued  int     // bytes
	err     error
}

// SyscallConn lets a member set its socket's options, as the product does.
func (c *cappedConn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *cappedConn) Write(b []byte) (int, error) {
	for segment := range slices.Chunk(b, segmentSize) {
		// A connection that found the queue full waits for room. A quiet one gets in at once.
		time.Sleep(time.Until(c.lastDue.Add(-bufferTime)))
		if err := c.send(segment); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (c *cappedConn) send(segment []byte) error {
	c.mu.Lock()
	for c.queued >= window && c.err == nil {
		c.changed.Wait()
	}
	if c.err != nil {
		defer c.mu.Unlock()
		return c.err
	}
	c.lastDue = c.bottleneck.enqueue(len(segment))
	if len(c.queue) == 0 && time.Until(c.lastDue) < tolerance {
		c.mu.Unlock()
		_, err := c.Conn.Write(segment)
		return err
	}
	defer c.mu.Unlock()
	if len(c.queue) == 0 {
		go c.drain()
	}
	c.queue = append(c.queue, chunk{bytes.Clone(segment), c.lastDue})
	c.queued += len(segment)
	return nil
}

// drain writes each segment when it is due, until there are none.
func (c *cappedConn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) > 0 && c.err == nil {
		first := c.queue[0]
		c.mu.Unlock()
		time.Sleep(time.Until(first.due))
		_, err := c.Conn.Write(first.data)
		c.mu.Lock()
		c.queue[0] = chunk{}
		c.queue = c.queue[1:]
		c.queued -= len(first.data)
		c.err = err
		c.changed.Broadcast()
	}
}

// Close lets what is in the queue leave first, as a kernel would.
func (c *cappedConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 || c.err != nil {
		return c.Conn.Close()
	}
	time.AfterFunc(time.Until(c.lastDue)+Lag, func() { c.Conn.Close() })
	return nil
}
