package mesh

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
	"time"
)

const (
	recordSize     = 16 << 10 // the most data in one TLS record
	recordHeadSize = 5

	// What a handshake and an introduction may take. Ours take 7 records and about 1 KB.
	handshakeRecords = 16
	handshakeBytes   = 8 << 10
)

var errWaste = errors.New("the peer sent TLS records that carry no message")

// A meteredConn lies under TLS. crypto/tls silently works through key updates,
// empty records and warning alerts, so nothing above it can charge for them.
// This hands it one record at a time, and only as many as it has been allowed.
// It counts the traffic too.
type meteredConn struct {
	net.Conn
	mesh    *Mesh
	since   time.Time     // when the handshake began
	dialled bool          // by this end
	buffer  *bufio.Reader // so that a share takes one system call

	records, bytes int // what TLS may still begin to read
	unread         int // of the present record
}

func (m *Mesh) meter(conn net.Conn) *meteredConn {
	conn = direct(conn)
	return &meteredConn{
		Conn: conn, mesh: m, since: time.Now(), buffer: bufio.NewReaderSize(conn, 512),
		records: handshakeRecords, bytes: handshakeBytes,
	}
}

func (c *meteredConn) Read(b []byte) (int, error) {
	if c.unread == 0 {
		head, err := c.buffer.Peek(recordHeadSize)
		if err != nil {
			return 0, err
		}
		size := recordHeadSize + int(binary.BigEndian.Uint16(head[3:]))
		if c.records == 0 || size > c.bytes {
			return 0, errWaste
		}
		c.records--
		c.bytes -= size
		c.unread = size
	}
	n, err := c.buffer.Read(b[:min(len(b), c.unread)])
	c.unread -= n
	c.mesh.received.Add(uint64(n))
	return n, err
}

func (c *meteredConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.mesh.sent.Add(uint64(n))
	return n, err
}
