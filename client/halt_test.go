package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
)

// The client waits for a distant round at two honest mirrors. The beacon halts there for 30 s.
// The other mirrors send only heartbeats, 1.1 s apart.
func TestQuickHeartbeatsWinNoStreamInAHalt(t *testing.T) {
	for _, hostile := range []int{6, 39} {
		bubble(t, fmt.Sprint(hostile), func(t *testing.T) {
			advanceTo(2)
			resumes := network().Due(15).Add(30 * time.Second)
			good := upTo(func() uint64 {
				if time.Now().Before(resumes) {
					return min(14, current())
				}
				return current()
			})
			bad := func(r *http.Request) (*http.Response, error) {
				if !isStream(r) {
					return stuckAt(14)(r)
				}
				count, _ := strconv.Atoi(r.FormValue("count"))
				return writing(r, func(w io.Writer) {
					fmt.Fprint(w, "retry: 1000\n\n")
					for n := 0; n < count && pause(r, 1100*time.Millisecond) == nil; n++ {
						fmt.Fprint(w, ":\n\n")
					}
				})
			}
			c := newFleet(append([]server{good, good}, slices.Repeat([]server{bad}, hostile)...)...).client()
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if _, err := c.Wait(ctx, 15); err != nil || time.Since(resumes) > time.Second {
				t.Errorf("got %v, %v after the halt", err, time.Since(resumes))
			}
		})
	}
}

// Open connections work, but no new handshake ends in time for ten minutes. A distant round is 6 s late.
func TestALateRoundCostsNoStreamThatCannotBeReplaced(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		resumes := network().Due(15).Add(6 * time.Second)
		all := startMirrors(t, 8, upTo(func() uint64 {
			if time.Now().Before(resumes) {
				return min(14, current())
			}
			return current()
		}))
		set := func(d time.Duration) {
			for _, m := range all {
				m.handshakeTime.Store(int64(d))
			}
		}
		time.AfterFunc(10*time.Second, func() { set(40 * time.Second) })
		defer time.AfterFunc(10*time.Minute, func() { set(0) }).Stop()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := all.client().Wait(ctx, 15); err != nil || time.Since(resumes) > time.Second {
			t.Errorf("got %v, %v after the round was out", err, time.Since(resumes))
		}
		time.Sleep(time.Minute)
	})
}

// In a halt the good mirror refuses streams, and each attempt takes the reads' connection with it. The other mirrors
// close every connection, so the reads that go on to them keep the budget for handshakes in debt.
func TestBadMirrorsCannotSpendTheHandshakeThatAReadNeeds(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		closing := func(*http.Request) (*http.Response, error) { panic(http.ErrAbortHandler) }
		good := func(r *http.Request) (*http.Response, error) {
			if isStream(r) {
				return respond(http.StatusServiceUnavailable, nil)
			}
			return stuckAt(2)(r)
		}
		c := append(startMirrors(t, 2, closing), startMirror(t, good)).client()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var callers sync.WaitGroup
		callers.Go(func() { c.Wait(ctx, 3) })
		for ; ctx.Err() == nil; time.Sleep(period / 2) {
			callers.Go(func() {
				began := time.Now()
				if _, err := c.Get(t.Context(), 1); err != nil || time.Since(began) > promised {
					t.Errorf("a read took %v: %v", time.Since(began), err)
				}
			})
		}
		callers.Wait()
		time.Sleep(time.Minute)
	})
}

// Mirrors that close every connection keep the budget in debt. A hostile one answers one stalled read just ahead of the
// good one, and no later read.
func TestAMirrorThatWinsOneReadCannotWasteTheHandshakeThatAnotherIsOwed(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		closing := func(*http.Request) (*http.Response, error) { panic(http.ErrAbortHandler) }
		var won atomic.Bool
		hostile := func(r *http.Request) (*http.Response, error) {
			if !strings.HasSuffix(r.URL.Path, "/rounds/1") {
				return stuckAt(2)(r)
			} else if won.Swap(true) {
				return silent(r)
			}
			return slow(2600*time.Millisecond, honest)(r)
		}
		good := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/rounds/1") {
				return slow(200*time.Millisecond, honest)(r)
			}
			return stuckAt(2)(r)
		}
		all := slices.Concat(startMirrors(t, 1, hostile), startMirrors(t, 3, onReads(silent)),
			startMirrors(t, 15, closing), startMirrors(t, 1, good), startMirrors(t, 15, closing))
		c := all.client()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go c.Wait(ctx, 1000)
		time.Sleep(20 * time.Second)
		reads(t, c, 2, 5*time.Second)
		time.Sleep(time.Minute)
	})
}

// The good mirror refuses streams in a halt, as one does that hears no member. The others take their time to refuse.
func TestSlowRefusalsHideNoMirrorThatHasRecovered(t *testing.T) {
	for halt := 30 * time.Second; halt < 50*time.Second; halt += 4 * time.Second {
		bubble(t, halt.String(), func(t *testing.T) {
			advanceTo(2)
			resumes := time.Now().Add(halt)
			good := func(r *http.Request) (*http.Response, error) {
				if time.Now().Before(resumes) {
					return respond(http.StatusServiceUnavailable, nil)
				}
				return honest(r)
			}
			bad := slow(1800*time.Millisecond, always(http.StatusServiceUnavailable, nil))
			c := newFleet(append(slices.Repeat([]server{bad}, 39), good)...).client()
			watch(t, c, 3, 3, time.Hour)
			if late := time.Since(resumes); late > promised {
				t.Errorf("round 3 came %v after the halt", late)
			}
		})
	}
}

// Strangers in many networks keep the good mirror full, so it soon cuts each further stream. The others hold rounds back.
func TestAFullMirrorsRoundComesSoonAfterAHalt(t *testing.T) {
	for halt := 30 * time.Second; halt < 46*time.Second; halt += 4 * time.Second {
		bubble(t, halt.String(), func(t *testing.T) {
			advanceTo(2)
			resumes := network().Due(15).Add(halt)
			full := func(r *http.Request) (*http.Response, error) {
				if r.FormValue("rank") >= "2" {
					ctx, cut := context.WithCancel(r.Context())
					time.AfterFunc(100*time.Millisecond, cut)
					r = r.WithContext(ctx)
				}
				return upTo(func() uint64 {
					if time.Now().Before(resumes) {
						return min(14, current())
					}
					return current()
				})(r)
			}
			watch(t, newFleet(stuckAt(14), stuckAt(14), full).client(), 3, 15, time.Hour)
			if late := time.Since(resumes); late > promised {
				t.Errorf("round 15 came %v after the halt", late)
			}
		})
	}
}

// unsure holds the rounds up to one, and names another. Nobody confirms a halt to it.
func unsure(holds, names uint64) server {
	return func(r *http.Request) (*http.Response, error) {
		if strings.HasSuffix(r.URL.Path, "/latest") {
			return respond(503, fmt.Appendf(nil, `{"detail":"this server is catching up","held":%d}`, names))
		}
		return stuckAt(holds)(r)
	}
}

func TestLatestIsStaleInAHaltThatNobodyConfirms(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(30)
		c := newFleet(unsure(7, 7), dead, unsure(9, 20), unsure(9, 9)).client()
		for range 20 {
			_, err := c.Latest(t.Context())
			stale, ok := errors.AsType[*client.StaleError](err)
			if !ok || !errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("it gave %v", err)
			}
			wantRound(t, 9, stale.Round, nil)
		}
		if _, err := newFleet(unsure(9, 20)).client().Latest(t.Context()); errors.As(err, new(*client.StaleError)) {
			t.Errorf("a round that nobody proves gave %v", err)
		}
		wanted := current()
		r, err := newFleet(unsure(9, 9), unsure(9, 9), honest).client().Latest(t.Context())
		wantRound(t, wanted, r, err)
	})
}
