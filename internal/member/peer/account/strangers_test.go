package account

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var sizes = Sizes{Members: 120, Speed: 100e6 / 8, Period: 2 * time.Second}

func inNetwork(number int) net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, byte(number>>8), byte(number), 1)}
}

// flood has so many networks try 20,000 handshakes a second for a minute. After the first ten seconds, it counts how many
// of theirs are admitted in each, and how many of the tries that somebody else makes every two seconds.
func flood(s *Strangers, networks int, other net.Addr, seats ...*Account) (perSecond, ofOther int) {
	for i := range 60 * 20_000 {
		counts := i >= 10*20_000
		if s.Admit(inNetwork(i%networks), slices.Values(seats)) && counts {
			perSecond++
		}
		if i%40_000 == 7 && s.Admit(other, slices.Values(seats)) && counts {
			ofOther++
		}
		if i%200 == 199 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return perSecond / 50, ofOther
}

func TestAFewNetworksCannotShutOutAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, other := NewStrangers(sizes.OfStrangers()), 39
		for i := 0; i < 39; i++ {
			if s.networkOf(inNetwork(i)) == s.networkOf(inNetwork(other)) { // as one in 26 does
				other, i = other+1, -1
			}
		}
		if all, admitted := flood(s, 39, inNetwork(other)); all > 250 || admitted != 25 {
			t.Errorf("the flood got %d handshakes a second, and the other network %d of 25", all, admitted)
		}
	})
}

func TestNoNumberOfNetworksGetsMoreOrKeepsASeatOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, seat, address := NewStrangers(sizes.OfStrangers()), new(Account), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}
		seat.SetLimits(sizes.OfLink(1, true))
		s.Proved(address, seat)
		if all, admitted := flood(s, 20_000, address, seat); all > 250 || admitted != 25 {
			t.Errorf("the flood got %d handshakes a second, and the seat %d of 25", all, admitted)
		}
	})
}

func TestTheBusiestNetworkLosesItsOldestCall(t *testing.T) {
	s := NewStrangers(sizes.OfStrangers())
	busy := 1
	for s.networkOf(inNetwork(busy)) == s.networkOf(inNetwork(0)) {
		busy++
	}
	s.Enter(inNetwork(0), func() { t.Error("the other network's call was ended") })
	var ended []int
	for i := range s.Calls + 2 {
		s.Enter(inNetwork(busy), func() { ended = append(ended, i) })
	}
	if !slices.Equal(ended, []int{0, 1, 2}) {
		t.Errorf("calls %v were ended", ended)
	}
}

func TestAllCallsTogetherGetATenthOfACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, span = 10 * time.Millisecond, 100 * time.Second
		s := NewStrangers(sizes.OfStrangers())
		var done atomic.Int64
		for range s.Calls {
			go func() {
				for t.Context().Err() == nil {
					s.Do(t.Context(), func() { time.Sleep(work); done.Add(1) })
				}
			}()
		}
		time.Sleep(span)
		if spent := time.Duration(done.Load()) * work; spent < span/10 || spent > span/9 {
			t.Errorf("they took %v of %v", spent, span)
		}
		t.Cleanup(func() { time.Sleep(time.Second) })
	})
}
