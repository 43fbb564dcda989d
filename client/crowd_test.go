package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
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

// haltAt10 returns a client that waits for round 11, at a time when that is long overdue.
func haltAt10(t *testing.T, f *fleet) (_ *client.Client, stop func()) {
	c := f.client()
	watch(t, c, 1, 10, promised)
	ctx, stop := context.WithCancel(t.Context())
	go c.Wait(ctx, 11)
	advanceTo(20)
	return c, stop
}

// The streams' requests are long, since the client has not read before.
func TestAClientsFirstReadsInAHaltDoNotWaitForItsStreams(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const reads, servers = 10, 6
		var requests atomic.Int64
		c, stop := haltAt10(t, newFleet(slices.Repeat([]server{func(r *http.Request) (*http.Response, error) {
			if !isStream(r) && !isSeal(r) && !isLineage(r) {
				requests.Add(1)
			}
			return stuckAt(10)(r)
		}}, servers)...))
		defer stop()
		requests.Store(0)
		for range reads {
			began := time.Now()
			_, err := c.Latest(t.Context())
			if !errors.As(err, new(*client.StaleError)) || time.Since(began) > 3*time.Second {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		if requests.Load() > reads*servers {
			t.Errorf("%d reads made %d requests", reads, requests.Load())
		}
	})
}

func TestReadsInAHaltHearEveryMirrorOnTheStreamsConnections(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var requests atomic.Int64
		all := startMirrors(t, 6, func(r *http.Request) (*http.Response, error) {
			if !isStream(r) && !isSeal(r) && !isLineage(r) {
				requests.Add(1)
			}
			return stuckAt(10)(r)
		})
		c := all.client()
		watch(t, c, 1, 10, promised)
		chaintest.Must(c.Latest(t.Context()))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Wait(ctx, 11)
		advanceTo(25)
		before := all.dials()
		requests.Store(0)
		const reads = 100
		var callers sync.WaitGroup
		for range reads {
			callers.Go(func() {
				began := time.Now()
				_, err := c.Latest(t.Context())
				if !errors.As(err, new(*client.StaleError)) || time.Since(began) > 3*time.Second {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
			time.Sleep(period / 10)
		}
		callers.Wait()
		// Each mirror is asked once for each of its repeats.
		if dials := all.dials() - before; dials > 0 || requests.Load() > 6*10 {
			t.Errorf("%d reads made %d requests and %d connections", reads, requests.Load(), dials)
		}
	})
}

// Seven mirrors feign a halt. The eighth answers reads truly, but its streams go to a machine that is stuck.
func TestAStuckStreamDoesNotSpeakForItsMirror(t *testing.T) {
	for late := 4 * time.Second; late < 40*time.Second; late += 7 * time.Second {
		bubble(t, late.String(), func(t *testing.T) {
			for _, read := range []func(*client.Client) error{
				func(c *client.Client) error { return errorOf(c.Latest(t.Context())) },
				func(c *client.Client) error { return errorOf(c.Get(t.Context(), current()-1)) },
			} {
				last := current() + 10
				c := newFleet(append(slices.Repeat([]server{stuckAt(last)}, 7), onStreams(stuckAt(last)))...).client()
				watch(t, c, last-9, last, promised)
				chaintest.Must(c.Latest(t.Context()))
				ctx, stop := context.WithCancel(t.Context())
				go c.Wait(ctx, last+1)
				time.Sleep(period + late)
				began := time.Now()
				if err := read(c); err != nil || time.Since(began) > promised {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
				stop()
			}
		})
	}
}

// Round 9 is as late as the beacon may be.
func TestAReadOfWhatTheStreamsHaveGivenCostsNoConnection(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		all := startMirrors(t, 2, lateBy(9, lagOf(2500*time.Millisecond)))
		c := all.client()
		watch(t, c, 1, 8, step)
		before := all.dials()
		go c.Wait(t.Context(), 9)
		for number := uint64(1); number <= 8; number++ {
			time.Sleep(period / 4)
			r, err := c.Get(t.Context(), number)
			wantRound(t, number, r, err)
			r, err = c.Latest(t.Context())
			wantRound(t, 8, r, err)
		}
		if got := all.dials() - before; got > 0 {
			t.Errorf("%d connections were opened", got)
		}
	})
}

func TestAReadEndsWhenAStreamGivesItsRound(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := newFleet(onReads(silent), onReads(silent)).client()
		watch(t, c, 1, 8, step)
		go c.Wait(t.Context(), 9)
		r, err := c.Get(t.Context(), 9)
		if wantRound(t, 9, r, err); time.Since(r.Due) > step {
			t.Errorf("it came %v late", time.Since(r.Due))
		}
	})
}

// Every mirror restarts, and refuses streams until it has caught up.
func TestAClientThatLostAllMirrorsMakesOneHandshakeWithEach(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		restarted := network().Due(10).Add(period / 2)
		all := startMirrors(t, 6, func(r *http.Request) (*http.Response, error) {
			if since := time.Since(restarted); isStream(r) && since >= 0 && since < 15*time.Second {
				return respond(http.StatusServiceUnavailable, nil)
			}
			return honest(r)
		})
		c := all.client()
		watch(t, c, 1, 10, promised)
		time.Sleep(time.Until(restarted))
		before := all.dials()
		all.cut(0)
		watch(t, c, 11, 11, time.Minute)
		if got := all.dials() - before; got > 6 {
			t.Errorf("%d connections were opened", got)
		}
	})
}

// The overdue rounds come one after another, and from the first mirror sooner than from the others.
func TestTheEndOfAHaltCostsAWatchNoHandshake(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		resuming := func(late time.Duration) server {
			return upTo(func() uint64 {
				return min(current(), 10+uint64(max(0, time.Since(network().Due(40))-late)/step))
			})
		}
		all := append(startMirrors(t, 1, resuming(time.Second)), startMirrors(t, 5, resuming(1300*time.Millisecond))...)
		c := all.clientOf(reader())
		var before atomic.Int64
		time.AfterFunc(time.Until(c.Due(40)), func() { before.Store(all.dials()) })
		for r, err := range c.Watch(t.Context(), 1) {
			if chaintest.Must(r, err).Number == 42 {
				break
			}
		}
		if got := all.dials() - before.Load(); got > 0 {
			t.Errorf("%d connections were opened", got)
		}
	})
}

// The overdue rounds take 3 s to come out, and every mirror refuses the reads until then.
func TestReadsAtTheEndOfAHaltWaitForTheStreams(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		resumes := network().Due(40)
		all := startMirrors(t, 6, upTo(func() uint64 {
			return min(current(), 10+uint64(max(0, time.Since(resumes))/(10*step)))
		}))
		c := all.client()
		var callers sync.WaitGroup
		callers.Go(func() { watch(t, c, 1, 42, time.Hour) })
		advanceTo(9)
		chaintest.Must(c.Latest(t.Context()))
		time.Sleep(time.Until(resumes) - time.Second/2)
		before := all.dials()
		for range 30 {
			callers.Go(func() {
				if _, err := c.Get(t.Context(), 38); err != nil && time.Since(resumes) > 10*step {
					t.Error(err)
				}
			})
			time.Sleep(10 * step)
		}
		callers.Wait()
		if got := all.dials() - before; got > 0 {
			t.Errorf("%d connections were opened", got)
		}
	})
}

// Five mirrors feign a halt and its slow end, and answer no read. The sixth answers reads, and refuses streams.
func TestAFeignedBacklogHidesNoMirrorThatHasNoStream(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		resumes := network().Due(20)
		dribbling := upTo(func() uint64 { return min(current(), 10+uint64(max(0, time.Since(resumes))/(period*3/4))) })
		liar := func(r *http.Request) (*http.Response, error) {
			if isStream(r) {
				return dribbling(r)
			}
			return onReads(silent)(r)
		}
		c := newFleet(append(slices.Repeat([]server{liar}, 5), onStreams(always(503, nil)))...).client()
		watch(t, c, 1, 11, time.Hour)
		go c.Wait(t.Context(), 20)
		began := time.Now()
		r, err := c.Get(t.Context(), 20)
		if wantRound(t, 20, r, err); time.Since(began) > promised {
			t.Errorf("the read took %v", time.Since(began))
		}
		time.Sleep(time.Minute)
	})
}

// The streams stick for as long as the clock is slow, so that their newest round looks current.
func TestAClockThatARoundHasProvedSlowMakesNoStreamedRoundTheLatest(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const slowBy = 10 * period
		stuck := onStreams(stuckAt(8))
		c := newFleet(stuck, stuck).client(client.WithClock(func() time.Time { return time.Now().Add(-slowBy) }))
		watch(t, c, 1, 8, promised)
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		go c.Wait(ctx, 9)
		advanceTo(18)
		r, err := c.Latest(t.Context())
		wantRound(t, 18, r, err)
	})
}

// The overdue rounds of a minute come all at once, while the caller is busy.
func TestTheRoundsThatEndAHaltAreNotReadAgain(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		halting := upTo(func() uint64 {
			if current() < 40 {
				return min(10, current())
			}
			return current()
		})
		var caughtUp atomic.Bool
		c := newFleet(func(r *http.Request) (*http.Response, error) {
			if caughtUp.Load() {
				return onReads(silent)(r)
			}
			return halting(r)
		}).client()
		watch(t, c, 1, 11, time.Hour)
		time.Sleep(time.Second)
		caughtUp.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), step)
		defer cancel()
		for number := uint64(12); number <= 40; number++ {
			r, err := c.Wait(ctx, number)
			wantRound(t, number, r, err)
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

// The honest mirror is 0.3 s away, so its seal is in time only on a connection that is open already.
func TestADistantMirrorIsHeardOnOldBlocksThatAreReadSeldom(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(4 * pastBlocks)
		const trip = 300 * time.Millisecond
		all := mirrors{startMirror(t, archiveOf(otherPast(), 0)), startMirror(t, slow(trip, archiveOf(longPast(), 1)))}
		all[1].handshakeTime.Store(int64(2 * trip))
		c := all.clientOf(longPast().Reader())
		for _, number := range []uint64{1, 3} { // the first teaches the lineage
			chaintest.Must(c.Get(t.Context(), number))
			time.Sleep(10 * time.Second)
		}
		wantConflict(t, errorOf(c.Get(t.Context(), firstForged)))
		time.Sleep(time.Minute)
	})
}

// repeat plays a case until it fails, since each client picks its moments at random.
func repeat(t *testing.T, most int, play func(*testing.T)) {
	for i := 0; i < most && t.Run(fmt.Sprint(i), play); i++ {
	}
}

// A crowd that shares its cores has its first round only when it has paid for the handshakes that it began before.
// Three are what a client that lacks every stream makes while it only hurries.
func TestAClientThatLostAllMirrorsMakesThreeHandshakesBeforeItsNextRound(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		all := startMirrors(t, 6, honest)
		c := all.client()
		watch(t, c, 1, 10, promised)
		before := all.dials()
		all.cut(3 * time.Second)
		watch(t, c, 11, 11, promised)
		if got := all.dials() - before; got > 3 {
			t.Errorf("%d connections were opened before the round came", got)
		}
	})
}
