package mesh

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

const (
	// recordSize bounds the TLS records of a link. crypto/tls keeps, for good, a buffer of
	// two to four times the largest record that it has read. With whole records, a
	// member would grow for hours, until every peer had sent it a block.
	recordSize = 1 << 10
	// recordsPerWrite share one system call.
	recordsPerWrite = 32
	recordOverhead  = 22 // in TLS 1.3
)

// smallRecords writes to a TLS connection that runs over a [corked] one.
type smallRecords struct{ conn *tls.Conn }

func (s smallRecords) Write(b []byte) (int, error) {
	if len(b) <= recordSize {
		return s.conn.Write(b)
	}
	under := s.conn.NetConn().(*corked)
	buffer := make([]byte, 0, min(recordsPerWrite, 1+len(b)/recordSize)*(recordSize+recordOverhead))
	for part := range slices.Chunk(b, recordsPerWrite*recordSize) {
		under.cork(buffer)
		for record := range slices.Chunk(part, recordSize) {
			if _, err := s.conn.Write(record); err != nil {
				return 0, err // and the link ends
			}
		}
		if err := under.uncork(); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

// A corked connection can hold writes back, and send them as one.
type corked struct {
	net.Conn
	mu   sync.Mutex // TLS also writes while it reads
	held []byte     // nil unless it is holding them
}

func (c *corked) cork(buffer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = buffer
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(c.held)
	c.held = nil
	return err
}

func (c *corked) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(b)
	}
	c.held = append(c.held, b...)
	return len(b), nil
}
