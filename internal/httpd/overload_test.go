package httpd

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// One goroutine accepts and refuses everybody, so what a refusal costs decides whether the listen queue overflows.
func TestAFullServerRefusesACrowdCheaply(t *testing.T) {
	if known.Bug(t, "KB21", `each refusal looked at \d+ connections`) {
		return
	}
	const newcomers = 1000
	s, looks := newFairSet[string](1000, 0), 0
	s.idle = func(string) bool { looks++; return false }
	take(s, "busy", "192.0.2.1", s.limit)
	if take(s, "newcomer", "192.0.2.1", newcomers); looks > 10*newcomers {
		t.Errorf("each refusal looked at %d connections", looks/newcomers)
	}
}

func TestAStrangerCannotSpendAnotherNetworksShareOfTheRate(t *testing.T) {
	if known.Bug(t, "KB24", "the reader must wait") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		e := &Endpoint{rate: rate.NewLimiter(100, 200)}
		stranger := &Conn{endpoint: e, from: netip.MustParseAddr("192.0.2.1")}
		reader := &Conn{endpoint: e, from: netip.MustParseAddr("198.51.100.1")}
		stranger.Charge(200 * bytesPerToken)
		if debt := reader.Charge(bytesPerToken); debt > 0 {
			t.Errorf("the reader must wait for %v", debt)
		}
	})
}
