package load

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/lab/load/eventloop"
)

type server struct {
	address string
	secure  bool
	at      netip.AddrPort
	mayLie  bool
	prefix  string        // of every path
	newest  atomic.Uint64 // the highest round that it has served us
}

func newServer(address string) (*server, error) {
	u, err := url.Parse(address)
	if err != nil || u.Port() == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, fmt.Errorf("%q is not a URL with a port, such as http://127.0.0.1:8080", address)
	}
	at, err := net.ResolveTCPAddr("tcp", u.Host)
	if err != nil {
		return nil, err
	}
	return &server{address: u.Host, secure: u.Scheme == "https", at: at.AddrPort()}, nil
}

func (s *server) served(round uint64) {
	for known := s.newest.Load(); known < round && !s.newest.CompareAndSwap(known, round); {
		known = s.newest.Load()
	}
}

// An owner is told what becomes of a connection, unless it closes that itself.
type owner interface {
	answered(c *conn, answer *response)
	broken(c *conn)
}

// A listener is an owner that is also told of all that happens between a stream's rounds.
type listener interface {
	opened()
	spoke()
	beat()
	ended() // the connection is free again
}

// A conn is one connection to a server. It speaks only the HTTP that the API
// does, because a general client would cost more than the server under test.
type conn struct {
	worker *worker
	server *server
	owner  owner

	socket  *eventloop.Socket
	dialled bool
	unsent  []byte // a request that waits for that

	asked     bool // and not answered yet
	begun     bool // a part of that answer has come
	used      bool // it has carried a whole answer
	stream    bool // the request is for the stream of events
	streaming bool
	event     uint64 // the id of the stream's present event
	named     bool   // that event has a name, and so is no round
	lastChunk bool   // the stream ends with the next line
	dropped   bool   // by the load, to play a reset that hits everybody
	closed    bool
}

// dial returns at once.
func (w *worker) dial(s *server, id *identity, o owner) *conn {
	c := &conn{worker: w, server: s, owner: o}
	w.conns[c] = struct{}{}
	var from netip.Addr
	if s.at.Addr().Unmap().Is4() && s.at.Addr().IsLoopback() {
		from, _ = netip.AddrFromSlice(id.address)
	}
	var secure eventloop.Secure
	if s.secure {
		secure = func(c net.Conn) *tls.Conn { return tls.Client(c, id.tls) }
	}
	c.socket = w.loop.Dial(from, s.at, secure, c)
	return c
}

// Dialled implements [eventloop.Dialer].
func (c *conn) Dialled(err error) {
	w := c.worker
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		w.tally.Counts[starved]++
	}
	if err != nil {
		c.Broken()
		return
	}
	w.countInWindow(connected)
	if c.socket.Resumed() {
		w.countInWindow(resumed)
	}
	c.dialled = true
	if c.unsent != nil {
		c.socket.Write(c.unsent)
		c.unsent = nil
	}
	c.tell(listener.opened)
}

func (c *conn) tell(event func(listener)) {
	if l, ok := c.owner.(listener); ok && c.open() {
		event(l)
	}
}

// close may be called on a nil connection.
func (c *conn) close() {
	if c == nil || c.closed {
		return
	}
	c.closed = true
	delete(c.worker.conns, c)
	c.socket.Close()
}

func (c *conn) open() bool { return c != nil && !c.closed }

// Broken implements [eventloop.Handler].
func (c *conn) Broken() {
	c.close()
	c.owner.broken(c)
}

// send asks for "prefix number suffix", without the number if it is negative.
func (c *conn) send(prefix string, number int64, suffix string) {
	out := append(append(append(c.worker.request[:0], "GET "...), c.server.prefix...), prefix...)
	if number >= 0 {
		out = strconv.AppendInt(out, number, 10)
	}
	out = append(append(append(out, suffix...), " HTTP/1.1\r\nHost: "...), c.server.address...)
	out = append(out, "\r\nUser-Agent: tallylab\r\nAccept: */*\r\n\r\n"...)
	c.worker.request, c.asked, c.begun = out, true, false
	if !c.dialled {
		c.unsent = bytes.Clone(out)
	} else {
		c.socket.Write(out)
	}
}

type response struct {
	status     int
	length     int
	retryAfter bool
	noStore    bool
	closing    bool
	body       []byte    // good until the owner returns
	arrived    time.Time // in the kernel
	read       time.Time // by the load
}

const (
	maxHead = 16 << 10
	maxBody = 16 << 20
)

// Received implements [eventloop.Handler].
func (c *conn) Received(data []byte) (used int) {
	if c.streaming {
		return c.receiveEvent(data)
	}
	c.begun = true
	answer := &c.worker.answer
	head, ok := answer.parseHead(data)
	switch {
	case ok && head == 0:
		return 0
	case ok && c.stream && answer.status == http.StatusOK:
		c.streaming = true
		return head
	case !ok || answer.length < 0 || answer.length > maxBody:
		c.Broken()
		return 0
	case len(data) < head+answer.length:
		return 0
	}
	used = head + answer.length
	answer.body, answer.arrived, answer.read = data[head:used], c.socket.Arrived, time.Now()
	if !c.asked {
		c.receiveUnasked(answer)
		return used
	}
	// The owner may ask again at once, and what has come already cannot be the answer to that.
	if len(data) > used {
		c.worker.checker.wrong("an answer was followed by more: %.40q", data[used:])
		c.close()
	} else if answer.closing {
		c.close()
	}
	c.asked, c.begun, c.used = false, false, true
	c.owner.answered(c, answer)
	return used
}

// receiveUnasked allows a server to say why it is about to hang up.
func (c *conn) receiveUnasked(answer *response) {
	if answer.status != http.StatusRequestTimeout {
		c.worker.checkRefusal(answer)
	}
	c.Broken()
}

// receiveEvent takes one line of a stream. No server splits an event between chunks, so their framing is whole lines too.
func (c *conn) receiveEvent(data []byte) (used int) {
	used = bytes.IndexByte(data, '\n') + 1
	line := data[:used]
	switch body, isData := bytes.CutPrefix(line, []byte("data: ")); {
	case bytes.HasPrefix(line, []byte("id: ")):
		c.event = leadingNumber(line[len("id: "):])
	case bytes.HasPrefix(line, []byte("event: ")):
		c.named = true
	case isData && c.named:
		c.named = false
		c.tell(listener.spoke)
	case isData:
		c.worker.answer = response{status: http.StatusOK, body: body, arrived: c.socket.Arrived, read: time.Now()}
		c.owner.answered(c, &c.worker.answer)
	case string(line) == ":\n":
		c.tell(listener.beat)
	case string(line) == "0\r\n":
		c.lastChunk = true
	case c.lastChunk && used > 0:
		c.asked, c.begun, c.streaming, c.lastChunk = false, false, false, false
		c.tell(listener.ended)
	case used == 0 && len(data) > maxHead:
		c.Broken()
	}
	return used
}

// parseHead returns the size of an answer's headers, or 0 if more are to come, and whether they can be HTTP.
func (r *response) parseHead(data []byte) (size int, ok bool) {
	*r = response{length: -1}
	for {
		length := bytes.IndexByte(data[size:], '\n') + 1
		if length == 0 {
			return 0, len(data) <= maxHead
		}
		line := data[size : size+length]
		switch {
		case size == 0 && length < len("HTTP/1.1 200"):
			return 0, false
		case size == 0:
			r.status = int(leadingNumber(line[len("HTTP/1.1 "):]))
		case length <= len("\r\n"):
			return size + length, true
		case line[0] == 'C' || line[0] == 'R':
			r.parseHeader(line)
		}
		size += length
	}
}

func (r *response) parseHeader(line []byte) {
	if value, ok := bytes.CutPrefix(line, []byte("Content-Length: ")); ok {
		r.length = int(leadingNumber(value))
	}
	r.retryAfter = r.retryAfter || bytes.HasPrefix(line, []byte("Retry-After: "))
	r.noStore = r.noStore || bytes.HasPrefix(line, []byte("Cache-Control: no-store"))
	r.closing = r.closing || bytes.HasPrefix(line, []byte("Connection: close"))
}

func leadingNumber(text []byte) (n uint64) {
	for _, digit := range text {
		if digit < '0' || digit > '9' {
			break
		}
		n = 10*n + uint64(digit-'0')
	}
	return n
}
