package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
)

// haltAt10 returns a client that waits for round 11, at a time when that is long overdue.
func haltAt10(t *testing.T, f *fleet) (_ *client.Client, stop func()) {
	c := f.client()
	watch(t, c, 1, 10, promised)
	ctx, stop := context.WithCancel(t.Context())
	go c.Wait(ctx, 11)
	advanceTo(20)
	return c, stop
}

func TestAReadInAHaltMakesOneRequestIfTheClientHasStreams(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const reads = 10
		var requests atomic.Int64
		c, stop := haltAt10(t, newFleet(slices.Repeat([]server{func(r *http.Request) (*http.Response, error) {
			if !isStream(r) && !isSeal(r) && !isLineage(r) {
				requests.Add(1)
			}
			return stuckAt(10)(r)
		}}, 6)...))
		defer stop()
		requests.Store(0)
		for range reads {
			began := time.Now()
			_, err := c.Latest(t.Context())
			if !errors.As(err, new(*client.StaleError)) || time.Since(began) > 3*time.Second {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		if requests.Load() > reads {
			t.Errorf("%d reads made %d requests", reads, requests.Load())
		}
	})
}

// The halt ends at the last server alone, just before the read. Its stream has hung since its last heartbeat.
func TestAnOldHeartbeatIsNoAnswerToARead(t *testing.T) {
	for phase := range time.Duration(10) {
		onFakeClock(t, func(t *testing.T) {
			var over atomic.Bool
			good := while(func() bool { return !over.Load() }, upTo(func() uint64 {
				if over.Load() {
					return current()
				}
				return min(10, current())
			}))
			c, stop := haltAt10(t, newFleet(append(slices.Repeat([]server{stuckAt(10)}, 5), good)...))
			defer stop()
			time.Sleep(phase * period / 8)
			over.Store(true)
			began := time.Now()
			r, err := c.Get(t.Context(), 15)
			if wantRound(t, 15, r, err); time.Since(began) > promised {
				t.Errorf("it took %v", time.Since(began))
			}
		})
	}
}

// A full mirror closes further streams first, so idle connections would push out the streams that make them needless.
func TestReadsInAHaltHoldAPlaceAtOneMirrorOnly(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var open atomic.Int64
		all := startMirrors(t, 6, stuckAt(10), func(s *httptest.Server) {
			s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
				open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
			}
		})
		c := all.client()
		watch(t, c, 1, 10, promised)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Wait(ctx, 11)
		c.Get(ctx, 50) // which dials every mirror
		advanceTo(16)
		c.Latest(ctx)
		time.Sleep(step)
		if got := open.Load(); got > 6+1 {
			t.Errorf("%d connections are open", got)
		}
	})
}

func TestAWatchThatIsALittleBehindKeepsItsStreams(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		all := startMirrors(t, 3, honest)
		c := all.client()
		watch(t, c, 1, 30, promised)
		before := all.dials()
		for number := uint64(1); number < 6; number++ {
			time.Sleep(period)
			watch(t, c, number, number, time.Hour)
		}
		watch(t, c, 36, 45, promised)
		if got := all.dials() - before; got > 1 { // for the reads
			t.Errorf("%d connections were opened", got)
		}
	})
}
