package httpd

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func (q *handshakeQueue) count() (waiting int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, l := range q.lines {
		if _, narrowest := l.waiting.Front().Value.(chan struct{}); narrowest {
			waiting += l.waiting.Len()
		}
	}
	return waiting
}

func TestNetworksTakeTurnsAndStaleHellosAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, events := newHandshakeQueue(1), make(chan string, 10)
		arrive := func(name, address string, gone chan struct{}) {
			go func() {
				if !q.enter(netip.MustParseAddr(address), gone) {
					events <- name + " dropped"
					return
				}
				events <- name
				q.leave()
			}()
			time.Sleep(100 * time.Millisecond)
		}
		const flood, neighbour, other = "192.0.2.1", "192.0.2.2", "198.51.100.1"
		q.enter(netip.MustParseAddr(flood), nil)
		arrive("stale", flood, nil)
		time.Sleep(helloWait)
		gone := make(chan struct{})
		arrive("old", flood, nil)
		arrive("neighbour", neighbour, nil)
		arrive("newer", flood, nil)
		arrive("newest", flood, nil)
		arrive("impatient", flood, gone)
		arrive("newcomer", other, nil)
		close(gone)
		time.Sleep(time.Second)
		q.leave()
		synctest.Wait()
		var got []string
		for len(events) > 0 {
			got = append(got, <-events)
		}
		if !slices.Equal(got, []string{"stale dropped", "impatient dropped", "newest", "newcomer", "neighbour", "newer", "old"}) {
			t.Errorf("the order was %q", got)
		}
		if q.free != 1 || len(q.lines) != 0 {
			t.Errorf("%d places are free, and %d networks are remembered", q.free, len(q.lines))
		}
	})
}

func TestHellosThatCameTogetherAreNotDroppedTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newHandshakeQueue(0)
		for range 100 {
			go q.enter(netip.Addr{}, nil)
		}
		time.Sleep(2500 * time.Millisecond)
		if left := q.count(); left == 0 || left == 100 {
			t.Errorf("%d of 100 still wait", left)
		}
		time.Sleep(500 * time.Millisecond)
		if left := q.count(); left != 0 {
			t.Errorf("%d have waited for 3 s", left)
		}
	})
}
