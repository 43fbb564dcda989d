package api_test

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// dialFrom connects from another of the addresses that Linux keeps for loopback.
func dialFrom(t *testing.T, address, url string) net.Conn {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has so many")
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
	c := chaintest.Must(dialer.Dial("tcp", strings.TrimPrefix(url, "http://")))
	t.Cleanup(func() { c.Close() })
	return c
}

func TestOneAddressCannotHoldEveryConnection(t *testing.T) {
	for _, path := range []string{"rounds/2?wait=60s", "rounds/9?wait=60s", "history/seals/9/99?wait=60s", "stream?from=2"} {
		s := start(t, func(c *api.Config) { c.Limits.Connections = 6 })
		s.Open(1)
		var hog net.Conn
		for range 6 {
			hog = dialFrom(t, "127.0.0.2", s.URL)
			request(hog, "/v1/"+path)
		}
		s.await("waiting", 6)

		reader := dial(t, s.URL)
		request(reader, "/v1/rounds/1")
		expect(t, "another address", answer(reader), 200, round(1).JSON())
		io.Copy(io.Discard, hog) // until the server closes it
		s.await("waiting", 5)
		s.await("connections", 6)

		hog = dialFrom(t, "127.0.0.2", s.URL)
		request(hog, "/v1/rounds/1")
		expectLater(t, "the hog again", answer(hog), 503)
		request(reader, "/v1/rounds/2?wait=60s")
		s.Open(2)
		expect(t, fmt.Sprint("the reader, beside ", path), answer(reader), 200, round(2).JSON())
	}
}

func TestAFullMirrorReplacesAnIdleConnection(t *testing.T) {
	s := start(t, func(c *api.Config) { c.Limits.Connections, c.Limits.IdleWhenFull = 2, c.Limits.IdleWhenFull/1000 })
	s.Open(1)
	waiter, idle := dial(t, s.URL), dial(t, s.URL)
	for _, c := range []net.Conn{waiter, idle} {
		request(c, "/v1/rounds/1")
		expect(t, "at first", answer(c), 200, nil)
	}
	request(waiter, "/v1/rounds/2?wait=60s")
	s.await("waiting", 1)
	apitest.Eventually(t, "a newcomer is let in", func() bool {
		newcomer := dial(t, s.URL)
		request(newcomer, "/v1/rounds/1")
		return answer(newcomer).Status == 200
	})
	s.Open(2)
	expect(t, "the waiter", answer(waiter), 200, round(2).JSON())
	if _, err := io.Copy(io.Discard, idle); err != nil {
		t.Errorf("the idle connection was not closed: %v", err)
	}
}
