package httpd

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func (s *testServer) unsent() (sum int) {
	for _, c := range s.conns.items() {
		if c.wasBehind.Load() {
			sum += c.socket.Unsent()
		}
	}
	return sum
}

func TestLittleCanBeSentBehindAHeldRequest(t *testing.T) {
	s := startServer(t, "plain")
	s.dial().ask("/a").want("/a") // so the listener has its settings
	c := s.dial().ask("/wait/1")
	s.awaitWaiters(1)
	c.Conn.(*net.TCPConn).SetWriteBuffer(4 << 10)
	c.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	if taken, _ := c.Write(make([]byte, 1<<20)); taken > 48<<10 {
		t.Errorf("the two kernels took %d bytes", taken)
	}
}

func TestTheNetworkThatLeavesTheMostUntakenLosesItsConnections(t *testing.T) {
	const limit = 1 << 20
	body := strings.Repeat("a", 1<<20)
	s := startServer(t, "plain", func(s *testServer) {
		s.limits.UnsentBytes = limit
		s.hook = func(c *Conn) { c.Path = []byte(body) }
	})
	s.dial().ask("/a").want(body) // so the listener has its settings
	// With a large window, this reader would at times have over half the limit on its way, and so hold the most itself.
	raw := chaintest.Must((&net.Dialer{Control: smallReceiveBuffer}).Dial("tcp", s.address))
	defer raw.Close()
	raw.SetDeadline(time.Now().Add(time.Minute))
	slow := (&testClient{raw, t, bufio.NewReader(raw)}).ask("/a")
	s.eventually("the slow reader is behind", func() bool { return s.unsent() > 0 })
	hog := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 66, 0, 1)}}
	for range 100 {
		c := chaintest.Must(hog.Dial("tcp", s.address))
		defer c.Close()
		c.SetDeadline(time.Now().Add(20 * time.Second))
		c.Write(requests("/a"))
		c.Read(make([]byte, 1))
	}
	s.eventually("the sum is bounded", func() bool { return level(s.metrics.connections) < 50 && s.unsent() < 2*limit })
	slow.want(body)
}

// Each of the stranger's connections holds less than the reader's one, and all come from the proxy's address.
func TestBehindAProxyTheReadersNetworkThatLeavesTheMostUntakenLoses(t *testing.T) {
	large, small := strings.Repeat("a", 120<<10), strings.Repeat("a", 40<<10)
	s := startServer(t, "plain", func(s *testServer) {
		s.Proxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
		s.limits.UnsentBytes = 1 << 20
		s.hook = func(c *Conn) { c.Path = []byte(map[string]string{"/large": large, "/small": small}[string(c.Path)]) }
	})
	s.dial().ask("/small").want(small) // so the listener has its settings
	ask := func(path, reader string) *testClient {
		raw := chaintest.Must((&net.Dialer{Control: smallReceiveBuffer}).Dial("tcp", s.address))
		t.Cleanup(func() { raw.Close() })
		raw.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(raw, "GET "+path+" HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: "+reader+"\r\n\r\n")
		c := &testClient{raw, t, bufio.NewReaderSize(raw, 16)}
		c.in.Peek(1)
		return c
	}
	slow := ask("/large", "192.0.2.1")
	for range 100 {
		ask("/small", "203.0.113.1")
	}
	s.eventually("the sum is bounded", func() bool { return level(s.metrics.connections) < 50 })
	slow.want(large)
	slow.ask("/small").want(small)
}

func TestALastAnswerIsKeptOnlyWhileItsConnectionCounts(t *testing.T) {
	body := strings.Repeat("a", 40<<10) // the server's socket takes it at once, and the client's does not
	askLast := func(timeout time.Duration) (*testServer, *testClient) {
		s := startServer(t, "plain", func(s *testServer) {
			s.limits.WriteTimeout = timeout
			s.hook = func(c *Conn) { c.Path = []byte(body) }
		})
		raw := chaintest.Must((&net.Dialer{Control: smallReceiveBuffer}).Dial("tcp", s.address))
		t.Cleanup(func() { raw.Close() })
		raw.SetDeadline(time.Now().Add(20 * time.Second))
		io.WriteString(raw, "GET /a HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
		c := &testClient{raw, t, bufio.NewReaderSize(raw, 16)}
		c.in.Peek(1)
		return s, c
	}
	s, c := askLast(time.Hour)
	s.eventually("the answer is counted", func() bool { return s.unsent() > 0 })
	c.want(body).wantClosed()

	s, c = askLast(100 * time.Millisecond)
	s.eventually("the server gives up", func() bool { return level(s.metrics.connections) == 0 })
	if n, err := io.Copy(io.Discard, c.in); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the kernel still had the answer: %d bytes came, and then %v", n, err)
	}
}

func smallReceiveBuffer(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10) })
}
