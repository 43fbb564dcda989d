package client_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// delayedBy is an honest server whose answers take as long as it is told.
func delayedBy(delay *atomic.Int64) server {
	return func(r *http.Request) (*http.Response, error) { return slow(time.Duration(delay.Load()), honest)(r) }
}

func (all mirrors) dials() (sum int64) {
	for _, m := range all {
		sum += m.dials.Load()
	}
	return sum
}

// cut closes every connection, and makes each later handshake take some time.
func (all mirrors) cut(handshake time.Duration) {
	for _, m := range all {
		m.handshakeTime.Store(int64(handshake))
		m.CloseClientConnections()
	}
}

// A client has four handshakes for its streams and reads. The six other mirrors get one each for their lineages,
// and one each when it joins them.
func TestANewClientMakesFourHandshakesAndTwoForEachOtherMirror(t *testing.T) {
	for _, slow := range []time.Duration{0, 300 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, from := range []uint64{1, 2} { // the round that is due, and the next
			for _, dials := range []bool{false, true} {
				bubble(t, fmt.Sprintf("of %v each/from %d/with Dial %v", slow, from, dials), func(t *testing.T) {
					advanceTo(1)
					all := startMirrors(t, 8, honest)
					all.cut(slow)
					c := all.clientOf(reader())
					if dials {
						c = chaintest.Must(client.Dial(t.Context(), reader().Hash(), all.urls(), all.options()...))
					}
					watch(t, c, from, from, time.Minute)
					client.CompareNoMore(c)
					defer keepReading(t, c)()
					watch(t, c, from+1, 12, time.Minute)
					if got := all.dials(); got > 4+2*6 {
						t.Errorf("%d connections", got)
					}
					for i, m := range all {
						if m.dials.Load() == 0 { // which would leave more than four for the rest
							t.Errorf("mirror %d was not asked for its lineage", i)
						}
					}
				})
			}
		}
	}
}

func TestAClientOpensFewConnectionsAtATime(t *testing.T) {
	bubble(t, "a reconnection to busy mirrors costs a handshake for each stream", func(t *testing.T) {
		all := startMirrors(t, 5, honest)
		c := all.client()
		watch(t, c, 1, 8, step)
		before := all.dials()
		time.AfterFunc(time.Until(c.Due(9))-step, func() { all.cut(900 * time.Millisecond) })
		watch(t, c, 9, 9, 900*time.Millisecond+spread)
		if got := all.dials() - before; got > 5 {
			t.Errorf("%d connections were opened", got)
		}
	})
	bubble(t, "a handshake that never ends costs 3 s at most", func(t *testing.T) {
		all := startMirrors(t, 2, honest)
		c := all.client()
		watch(t, c, 1, 8, step)
		time.AfterFunc(time.Until(c.Due(9))-step, func() {
			all[0].silent.Store(true)
			all.cut(0)
		})
		watch(t, c, 9, 9, 3*time.Second)
	})
	bubble(t, "reads that pile up share the connections that there are", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 1, slow(step, honest))
		c := all.client()
		all.cut(time.Second)
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() {
				r, err := c.Get(t.Context(), 1)
				wantRound(t, 1, r, err)
			})
		}
		reads.Wait()
		time.Sleep(time.Minute)
		if got := all.dials(); got > 2 {
			t.Errorf("%d connections were opened", got)
		}
	})
	bubble(t, "a read tries at most three at a time, until they have all run out", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 10, honest)
		for _, m := range all {
			m.silent.Store(true)
		}
		c := all.client()
		c.Get(t.Context(), 1)
		time.Sleep(time.Minute)
		before := all.dials()
		ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
		defer cancel()
		c.Get(ctx, 1)
		if got := all.dials() - before; before != 10 || got < 2 || got > 3 {
			t.Errorf("%d connections were opened, and then %d", before, got)
		}
	})
}

func TestASlowHandshakeIsNotThrownAway(t *testing.T) {
	bubble(t, "it does not use up the time for the answer", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 1, slow(2*time.Second, honest))
		all.cut(4 * time.Second)
		r, err := all.client().Get(t.Context(), 1)
		wantRound(t, 1, r, err)
	})
	bubble(t, "a read that its caller gave up keeps its connection", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 1, slow(time.Second, honest))
		c := all.client()
		ctx, cancel := context.WithTimeout(t.Context(), step)
		defer cancel()
		c.Get(ctx, 1)
		time.Sleep(time.Minute / 2)
		r, err := c.Get(t.Context(), 1)
		wantRound(t, 1, r, err)
		if got := all.dials(); got != 1 {
			t.Errorf("%d connections were opened", got)
		}
	})
}

func TestServersThatAreAllSlowAreNotAskedTwice(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(1)
		var first, others atomic.Int64
		f := newFleet(delayedBy(&first), delayedBy(&others), delayedBy(&others))
		c := f.client()
		read := func(delayOfFirst, delayOfOthers time.Duration) (requests int, took time.Duration) {
			first.Store(int64(delayOfFirst))
			others.Store(int64(delayOfOthers))
			sum := func() int { return f.requests(0) + f.requests(1) + f.requests(2) }
			start, before := time.Now(), sum()
			r, err := c.Get(t.Context(), 1)
			wantRound(t, 1, r, err)
			return sum() - before, time.Since(start)
		}
		read(0, 0)
		read(2*time.Second, 2*time.Second)
		read(2*time.Second, 2*time.Second)
		var requests int
		for range 10 {
			count, _ := read(2*time.Second, 2*time.Second)
			requests += count
		}
		if requests > 12 {
			t.Errorf("10 reads made %d requests", requests)
		}
		read(0, 0)
		if _, took := read(2*time.Second, 0); took > 250*time.Millisecond {
			t.Errorf("once the servers were quick again, one slow server cost %v", took)
		}
	})
}

func TestServersThatAreAllSlowAreSeldomAskedTwice(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(1)
		var first, others atomic.Int64
		f := newFleet(delayedBy(&first), delayedBy(&others), delayedBy(&others))
		c := f.client()
		read := func(count int, delayOfFirst, delayOfOthers time.Duration) (requests int, took time.Duration) {
			first.Store(int64(delayOfFirst))
			others.Store(int64(delayOfOthers))
			sum := func() int { return f.requests(0) + f.requests(1) + f.requests(2) }
			start, before := time.Now(), sum()
			var reads sync.WaitGroup
			for i := range count {
				reads.Go(func() {
					time.Sleep(time.Duration(i) * 50 * time.Millisecond)
					r, err := c.Get(t.Context(), 1)
					wantRound(t, 1, r, err)
				})
			}
			reads.Wait()
			return sum() - before, time.Since(start)
		}
		read(1, 0, 0)
		read(40, 2*time.Second, 2*time.Second) // which uses up the first allowance of retries
		// A tenth is earned, and there are two after each pause of a second.
		if requests, _ := read(100, 2*time.Second, 2*time.Second); requests > 100+10+2*3 || f.requests(2) > 0 {
			t.Errorf("100 reads made %d requests, and the third server got %d", requests, f.requests(2))
		}
		read(10, 0, 0)
		if _, took := read(1, 2*time.Second, 0); took > 250*time.Millisecond {
			t.Errorf("once the servers were quick again, one slow server cost %v", took)
		}
	})
}

func TestRetriesAddATenthToTheLoad(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(1)
		const reads, allowance = 1000, 8 + 20
		f := newFleet(slices.Repeat([]server{always(503, nil)}, 8)...)
		c := client.AfterFirstComparison(f.client())
		for range reads {
			c.Get(t.Context(), 1)
		}
		var sum int
		for _, requests := range f.asked {
			sum += requests
		}
		if sum < reads || sum > reads+reads/10+allowance {
			t.Errorf("%d reads made %d requests", reads, sum)
		}
	})
}

func TestOverloadedMirrorsGetFewHandshakes(t *testing.T) {
	bubble(t, "their answers are slow", func(t *testing.T) {
		var delay atomic.Int64
		all := startMirrors(t, 8, func(r *http.Request) (*http.Response, error) {
			if isStream(r) || isSeal(r) {
				return honest(r)
			}
			return delayedBy(&delay)(r)
		})
		c := all.client()
		watch(t, c, 1, 2, step)
		defer keepReading(t, c)()
		for number := uint64(3); number < 33; number++ {
			delay.Store(int64(min(time.Duration(number-2)*100*time.Millisecond, time.Second)))
			watch(t, c, number, number, step)
		}
		const furtherStreams = 8 - 2
		if got := all.dials(); got > 4*8+furtherStreams {
			t.Errorf("%d connections for 600 reads", got)
		}
	})
	bubble(t, "they close every connection after one answer", func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 8, func(r *http.Request) (*http.Response, error) {
			response, err := honest(r)
			response.Header.Set("Connection", "close")
			return response, err
		})
		stop := keepReading(t, all.client())
		time.Sleep(time.Minute)
		stop()
		if got := all.dials(); got > 10+2*60 {
			t.Errorf("%d connections in a minute", got)
		}
	})
}

func TestAReadOutlivesHandshakesThatBusyMirrorsShed(t *testing.T) {
	// Until 2 s have passed, the mirrors hang up on each hello, once it has waited for some time.
	read := func(t *testing.T, held time.Duration) (dials int64, took time.Duration, err error) {
		advanceTo(1)
		began := time.Now()
		all := startMirrors(t, 2, honest, func(s *httptest.Server) {
			s.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				if time.Since(began) < 2*time.Second {
					time.Sleep(held)
					hello.Conn.Close()
				}
				return nil, nil
			}
		})
		defer time.Sleep(time.Minute)
		_, err = all.client().Get(t.Context(), 1)
		return all.dials(), time.Since(began), err
	}
	bubble(t, "after a wait", func(t *testing.T) {
		if dials, took, err := read(t, 2*time.Second); err != nil || dials > 4 || took > 3*time.Second {
			t.Errorf("%d dials in %v: %v", dials, took, err)
		}
	})
	bubble(t, "but to hang up at once is to refuse", func(t *testing.T) {
		if dials, took, err := read(t, 0); err == nil || took > 0 {
			t.Errorf("%d dials in %v: %v", dials, took, err)
		}
	})
}
