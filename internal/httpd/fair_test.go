package httpd

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
)

// take asks for places from the addresses that a format gives, and returns how many it got.
func take(s *fairSet[string], who, format string, tries int) (got int) {
	for i := range tries {
		address := format
		if format[len(format)-1] == '*' {
			address = fmt.Sprintf(format[:len(format)-1], i)
		}
		if _, _, refused := s.add(netip.MustParseAddr(address), who); refused == nil {
			got++
		}
	}
	return got
}

func holdings(s *fairSet[string]) map[string]int {
	held := map[string]int{}
	for _, who := range s.items() {
		held[who]++
	}
	return held
}

func TestAHogKeepsOnlyWhatNobodyElseWants(t *testing.T) {
	const limit = 200
	for name, c := range map[string]struct{ hog, reader string }{
		"one address":                     {"192.0.2.1", "198.51.100.1"},
		"one address, and its neighbour":  {"192.0.2.1", "192.0.2.2"},
		"one address, written as IPv6":    {"::ffff:192.0.2.1", "::ffff:198.51.100.1"},
		"a /24":                           {"192.0.2.%d*", "198.51.100.1"},
		"a /64, and its neighbour":        {"2001:db8::%x*", "2001:db8:0:1::1"},
		"a /48, and another in its /32":   {"2001:db8:0:%x::1*", "2001:db8:1::1"},
		"a /32":                           {"2001:db8:%x::1*", "2001:db9::1"},
		"a /32, and a reader that has v4": {"2001:db8:%x::1*", "192.0.2.1"},
	} {
		s := newFairSet[string](limit, 0)
		if got := take(s, "hog", c.hog, 250); got != limit {
			t.Errorf("%s: alone it got %d places, as a proxy would", name, got)
		}
		take(s, "reader", c.reader, 30)
		take(s, "hog", c.hog, 250)
		if held := holdings(s); held["reader"] != 30 || held["hog"] != limit-30 {
			t.Errorf("%s: %v", name, held)
		}
		take(s, "reader", c.reader, limit)
		if held := holdings(s); held["reader"] != limit/2 {
			t.Errorf("%s: when both want all, %v", name, held)
		}
	}
}

func TestEqualHoldersDoNotDisplaceEachOther(t *testing.T) {
	s := newFairSet[string](50, 0)
	if got := take(s, "reader", "10.%d.0.1*", 100); got != 50 {
		t.Errorf("%d were let in to 50 places", got)
	}
}

func TestAFairSetForgetsWhoHasLeft(t *testing.T) {
	s, random := newFairSet[string](40, 0), rand.New(rand.NewPCG(1, 2))
	var places []place // some of which have been taken away
	for range 5000 {
		address := netip.AddrFrom4([4]byte{10, 0, byte(random.IntN(4)), byte(random.IntN(1 + random.IntN(9)))})
		if p, _, refused := s.add(address, ""); refused == nil {
			places = append(places, p)
		}
		if random.IntN(2) == 0 {
			s.remove(places[len(places)-1-random.IntN(min(60, len(places)))])
		}
		if held := len(s.items()); held != s.root.held || held > 40 {
			t.Fatalf("%d items, counted as %d", held, s.root.held)
		}
	}
	for _, p := range places {
		s.remove(p)
	}
	if s.root.held != 0 || len(s.networks) != 0 || len(s.root.parts) != 0 {
		t.Errorf("%d places and %d networks are left", s.root.held, len(s.networks))
	}
}

func TestIdlePlacesGoFirstAndNeverToAHog(t *testing.T) {
	const limit = 3 * idleSearch
	s := newFairSet[string](limit, 0)
	s.idle = func(who string) bool { return strings.HasPrefix(who, "idle") }
	take(s, "idle reader", "198.51.100.1", 4)
	take(s, "idle hog", "192.0.2.1", 2)
	take(s, "hog", "192.0.2.1", limit-12)
	take(s, "idle hog", "192.0.2.1", 5)
	take(s, "hog", "192.0.2.1", 1)
	take(s, "reader", "198.51.100.1", 2)
	if held := holdings(s); held["idle hog"] != 5 || held["reader"] != 2 {
		t.Errorf("busy places were taken before idle ones: %v", held)
	}
	if got := take(s, "hog", "192.0.2.1", 20); got != 5 || holdings(s)["idle reader"] != 4 {
		t.Errorf("the hog got %d more places, want its own 5: %v", got, holdings(s))
	}
}

// After a few late rounds, a mirror may be full of connections that clients opened in vain.
func TestANewcomerTakesAnybodysIdlePlace(t *testing.T) {
	for _, others := range []string{"10.0.%d.1*", "192.0.2.%d*"} {
		s := newFairSet[string](200, 0)
		s.idle = func(who string) bool { return who == "idle" }
		take(s, "busy", "10.1.%d.1*", 20)
		take(s, "idle", others, 180)
		if got := take(s, "newcomer", "192.0.2.250", 3); got != 3 || holdings(s)["busy"] != 20 {
			t.Errorf("beside %s, the newcomer got %d places: %v", others, got, holdings(s))
		}
	}
}

func TestSeveralHogsTakeNoIdlePlaceFromSmallerNetworks(t *testing.T) {
	s := newFairSet[string](1800, 0)
	s.idle = func(who string) bool { return who == "idle" }
	for network := range 5 {
		take(s, "idle", fmt.Sprintf("10.%d.%%d.1*", network), 240)
	}
	for range 30 {
		take(s, "hog", "192.0.%d.1*", 39)
	}
	if held := holdings(s); held["idle"] != 1200 || held["hog"] != 600 {
		t.Errorf("the places are %v", held)
	}
}

// Its network holds the most, but is one of hundreds.
func TestANewcomerFindsAnIdlePlaceInItsOwnNetwork(t *testing.T) {
	s := newFairSet[string](2520, 0)
	s.idle = func(who string) bool { return who == "idle" }
	for network := range 10 {
		take(s, "busy", fmt.Sprintf("10.%d.%%d.1*", network), 250)
	}
	take(s, "idle", "192.0.2.%d*", 20)
	if got := take(s, "newcomer", "192.0.2.1%02d*", 10); got != 10 {
		t.Errorf("%d of 10 were let in", got)
	}
}
