package httpd

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// startFull returns a server whose only place is taken, and for which every path but /other is vital.
func startFull(t *testing.T) (status func(path string) int, address string) {
	s := startServer(t, "plain", func(s *testServer) {
		s.conns, s.rate = newFairSet[*Conn](1, 0), rate.NewLimiter(rate.Inf, 0)
		s.Vital = func(path, _ []byte) time.Duration {
			return map[bool]time.Duration{true: RefusalWait}[string(path) != "/other"]
		}
	})
	holder := chaintest.Must(net.Dial("tcp", s.address))
	t.Cleanup(func() { holder.Close() })
	fmt.Fprint(holder, "GET /first HTTP/1.1\r\nHost: x\r\n\r\n")
	chaintest.Must(holder.Read(make([]byte, 1)))
	return func(path string) int {
		response, err := http.Get("http://" + s.address + path)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}, s.address
}

func TestSilentVisitorsKeepNobodyOut(t *testing.T) {
	status, address := startFull(t)
	for range maxRefusing + 10 {
		silent := chaintest.Must(net.Dial("tcp", address))
		defer silent.Close()
	}
	if vital, other := status("/vital"), status("/other"); vital != 200 || other != 503 {
		t.Errorf("a vital request gets %d, and another %d", vital, other)
	}
}

func TestANetworkPaysForTheLargeAnswersToItsVisits(t *testing.T) {
	status, _ := startFull(t)
	large, answered := "/"+strings.Repeat("x", 3500), 0
	for answered < 1000 && status(large) == 200 {
		answered++
	}
	if answered < 16 || answered == 1000 {
		t.Errorf("it got %d large answers", answered)
	}
	if got := status("/small"); got != 200 {
		t.Errorf("a small answer then gets %d", got)
	}
}
