package httpd

import (
	"bufio"
	"net"
	"net/netip"
	"strings"
	"testing"
)

func TestOnlyATrustedProxyCanNameAReader(t *testing.T) {
	e, _ := smallEndpoint(smallBody)
	e.Proxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/30")}
	for _, want := range []struct{ peer, headers, reader string }{
		{"10.0.0.1", "X-Forwarded-For: 192.0.2.1\r\n", "192.0.2.1"},
		{"::ffff:10.0.0.1", "x-forwarded-for: 2001:db8::1\r\n", "2001:db8::1"},
		{"10.0.0.1", "X-Forwarded-For: [2001:db8::1]:443\r\n", "2001:db8::1"},
		{"10.0.0.1", "X-Forwarded-For: 198.51.100.1, 192.0.2.1\r\n", "192.0.2.1"},
		{"10.0.0.1", "X-Forwarded-For: 198.51.100.1\r\nX-Forwarded-For: 192.0.2.1\r\n", "192.0.2.1"},
		{"10.0.0.1", "X-Forwarded-For: 198.51.100.1, 10.0.0.2\r\n", "10.0.0.2"},
		{"10.0.0.1", "X-Forwarded-For: 198.51.100.1, unknown\r\n", "10.0.0.1"},
		{"10.0.0.1", "X-Forwarded-For:\r\n", "10.0.0.1"},
		{"10.0.0.1", "", "10.0.0.1"},
		{"10.0.0.4", "X-Forwarded-For: 192.0.2.1\r\n", "10.0.0.4"},
		{"192.0.2.1", "X-Forwarded-For: 198.51.100.1, 10.0.0.1\r\n", "192.0.2.1"},
	} {
		// A proxy uses one connection for many readers, so each case follows another's request.
		const start = "GET / HTTP/1.1\r\nHost: a\r\n"
		text := start + "X-Forwarded-For: 203.0.113.1\r\n\r\n" + start + want.headers + "\r\n"
		_, far := net.Pipe()
		c := e.newConn(far, nil)
		c.peer, c.in = netip.MustParseAddr(want.peer), &input{Reader: bufio.NewReader(strings.NewReader(text))}
		for range 2 {
			if _, err := c.in.Peek(1); err != nil || c.readRequest() != nil {
				t.Fatalf("%q was not read", want.headers)
			}
		}
		if c.from != netip.MustParseAddr(want.reader) {
			t.Errorf("%q from %s counts as %v", want.headers, want.peer, c.from)
		}
	}
}
