package httpd

import (
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func inNetwork(number int) *Conn {
	return &Conn{from: netip.AddrFrom4([4]byte{10, byte(number >> 8), byte(number), 1})}
}

// Each job takes 100 ms, and each flooding network asks again a second after its answer.
func TestWhoeverHasAskedLittleIsServedInAFloodFromAThousandNetworks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, end := NewSlowQueue(16, 256).turns, time.Now().Add(time.Minute)
		ask := func(c *Conn) bool {
			if !turns.take(c, nil) {
				return false
			}
			time.Sleep(100 * time.Millisecond)
			turns.pass()
			return true
		}
		var flood sync.WaitGroup
		taken := map[*uint32]bool{}
		for network := range 1000 {
			taken[turns.debtOf(inNetwork(network))] = true
		}
		for network := range 1000 {
			flood.Go(func() {
				for ; time.Now().Before(end); time.Sleep(time.Second) {
					ask(inNetwork(network))
				}
			})
		}
		time.Sleep(10 * time.Second)
		for network := 1000; network < 1100; network++ {
			turns.mu.Lock()
			shares := taken[turns.debtOf(inNetwork(network))] // as one in 66 does, and which ones is secret
			turns.mu.Unlock()
			if began := time.Now(); !shares && (!ask(inNetwork(network)) || time.Since(began) > 200*time.Millisecond) {
				t.Errorf("network %d was refused, or had to wait for more than one job", network)
			}
		}
		flood.Wait()
		time.Sleep(32 * debtHalfLife)
		if debt := *turns.debtOf(inNetwork(0)); debt != 0 || turns.busy || len(turns.waiting) > 0 {
			t.Errorf("long after the flood, a network owes %d, or the queue is in use", debt)
		}
	})
}
