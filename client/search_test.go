package client_test

import (
	"context"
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

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The pinned mirror's connection is cut once, as by a proxy's reload, and it is well at once. The others then hold rounds back.
func TestAPinnedMirrorIsDialledAgainAtOnce(t *testing.T) {
	for _, hostile := range []int{9, 39} {
		bubble(t, fmt.Sprint(hostile), func(t *testing.T) {
			advanceTo(2)
			cutAt := network().Due(9).Add(-time.Second)
			before := func() bool { return time.Now().Before(cutAt) }
			holding := upTo(func() uint64 { return min(8, current()) })
			bad := func(r *http.Request) (*http.Response, error) {
				if before() {
					return holding(r)
				} else if isLineage(r) {
					return slow(2800*time.Millisecond, holding)(r)
				} else if isStream(r) && r.FormValue("from") == "9" && strings.Contains(r.URL.RawQuery, "count") {
					return writing(r, func(w io.Writer) { // it speaks, and beats just in time
						fmt.Fprint(w, "retry: 1000\n\n")
						for n := 0; fmt.Sprint(n) != r.FormValue("count") && pause(r, 2900*time.Millisecond) == nil; n++ {
							fmt.Fprint(w, ":\n\n")
						}
					})
				}
				return holding(r)
			}
			good := func(r *http.Request) (*http.Response, error) {
				if before() && isStream(r) {
					ctx, cancel := context.WithDeadline(r.Context(), cutAt)
					t.Cleanup(cancel)
					r = r.WithContext(ctx)
				}
				return honest(r)
			}
			f := newFleet(append(slices.Repeat([]server{bad}, hostile), good)...)
			c := chaintest.Must(client.New(reader(), f.urls()[:hostile], f.option(), client.WithPinned(f.urls()[hostile])))
			watch(t, c, 3, 9, 3*time.Second)
		})
	}
}

// If the honest mirrors are 20 ms away, the liars are always the first to give a round that they have held back.
func TestAnHonestMirrorThatWasFoundIsNeverLost(t *testing.T) {
	for _, c := range []struct {
		hostile, good int
		away          time.Duration
	}{{3, 1, 0}, {3, 7, 0}, {9, 1, 0}, {3, 1, 2 * step}, {3, 7, 2 * step}, {9, 1, 2 * step}, {39, 1, 2 * step}} {
		bubble(t, fmt.Sprint(c), func(t *testing.T) {
			waits := longWaitsAmongLiars(t, c.hostile, c.good, c.away)
			if len(waits) > 1 || slices.Max(append(waits, 0)) > promised {
				t.Errorf("in 5 minutes, it had the waits %v", waits)
			}
		})
	}
}

// longWaitsAmongLiars watches for 5 minutes, and returns the waits of over 4 s. The hostile mirrors are prompt
// while the client listens to an honest mirror, and hold rounds back while it does not. A new stream of theirs
// takes just under each limit to connect and to prove itself. An honest stream takes the time away to begin.
func longWaitsAmongLiars(t *testing.T, hostile, honestOnes int, away time.Duration) (waits []time.Duration) {
	advanceTo(2)
	var listening atomic.Int64
	var head atomic.Uint64
	head.Store(3)
	shown := func() uint64 {
		if listening.Load() > 0 {
			head.Store(current())
		}
		return min(head.Load(), current())
	}
	good := func(r *http.Request) (*http.Response, error) {
		response, err := honest(r)
		if isStream(r) {
			listening.Add(1)
			ctx, cancel := context.WithCancel(r.Context())
			context.AfterFunc(ctx, func() { listening.Add(-1) })
			response.Body = counted{response.Body, cancel}
			time.Sleep(away)
		}
		return response, err
	}
	var servers []server
	for range hostile {
		var fresh atomic.Bool
		servers = append(servers, func(r *http.Request) (*http.Response, error) {
			if isLineage(r) && current() > 3 {
				fresh.Store(true)
				return slow(2800*time.Millisecond, honest)(r)
			} else if !isStream(r) {
				return upTo(shown)(r)
			}
			next, _ := strconv.ParseUint(r.FormValue("from"), 10, 64)
			count, _ := strconv.Atoi(r.FormValue("count"))
			return writing(r, func(w io.Writer) {
				fmt.Fprint(w, "retry: 1000\n\n")
				if fresh.Swap(false) {
					pause(r, 300*time.Millisecond)
				}
				for range count {
					for waited := time.Duration(0); next > shown() && waited < period*5/4; waited += step {
						if pause(r, step) != nil {
							return
						}
					}
					if next > shown() {
						fmt.Fprint(w, ":\n\n")
					} else {
						w.Write(copyOf(served(next)))
						next++
					}
				}
			})
		})
	}
	// The third hostile one comes just after the first honest one.
	servers = slices.Insert(servers, hostile-1, good)
	f := newFleet(append(servers, slices.Repeat([]server{good}, honestOnes-1)...)...)
	client, last := f.client(), time.Now()
	for round := uint64(3); round < 150; round++ {
		r, err := client.Wait(t.Context(), round)
		wantRound(t, round, r, err)
		if wait := time.Since(last); wait > 4*time.Second {
			waits = append(waits, wait.Round(100*time.Millisecond))
		}
		last = time.Now()
	}
	return waits
}

// One mirror is dead. The other is well, but a balancer has passed one request for a stream to a machine that gets stuck.
func TestTheLastStreamCannotHideARoundThatItsMirrorHas(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		var passed atomic.Bool
		c := newFleet(onStreams(func(r *http.Request) (*http.Response, error) {
			if !passed.Swap(true) {
				return stuckAt(4)(r)
			}
			return honest(r)
		}), dead).client()
		watch(t, c, 3, 3, firstWithoutAMajority)
		watch(t, c, 4, 9, time.Second-step)
	})
}

// firstWithoutAMajority is how late a hearing makes the round of a client that starts half a period before it is due.
const firstWithoutAMajority = 2500*time.Millisecond - period/2

// The other mirror refuses streams, and is the first to answer reads, which it calls overdue.
func TestALiarCannotCoverForTheLastStream(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		liar := always(http.StatusServiceUnavailable, []byte(`{"overdue":true}`))
		good := stuckOnce(onReads(slow(300*time.Millisecond, honest)))
		c := newFleet(good, liar).client()
		watch(t, c, 3, 3, firstWithoutAMajority)
		watch(t, c, 4, 9, 1300*time.Millisecond)
	})
}

func TestTheOnlyMirrorsStreamCannotHideARound(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		watch(t, newFleet(stuckOnce(honest)).client(), 3, 9, promised-period)
	})
}

// stuckOnce passes the first request for a stream to a machine that gets stuck at round 4.
func stuckOnce(s server) server {
	var passed atomic.Bool
	return func(r *http.Request) (*http.Response, error) {
		if isStream(r) && !passed.Swap(true) {
			return stuckAt(4)(r)
		}
		return s(r)
	}
}

// The beacon halts once, for 12 s. Two hostile mirrors of four must not end up with the client's only streams.
func TestHostileMirrorsWinNothingByAHalt(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(2)
		resumes := network().Due(6).Add(12 * time.Second)
		good := upTo(func() uint64 {
			if time.Now().Before(resumes) {
				return min(5, current())
			}
			return current()
		})
		// Each is the last to prove itself, whenever it is tried.
		bad := func(r *http.Request) (*http.Response, error) {
			if isLineage(r) && current() > 5 {
				return slow(time.Second, honest)(r)
			}
			return stuckAt(5)(r)
		}
		c := newFleet(slices.Concat([]server{bad}, slices.Repeat([]server{good}, 2), []server{bad})...).client()
		watch(t, c, 3, 5, time.Second)
		c.Wait(t.Context(), 6)
		if late := time.Since(resumes); late > promised {
			t.Errorf("round 6 came %v after the halt was over", late)
		}
	})
}

// On a slow link, both streams ask for a seal before either has it.
func TestAStreamAsksItsServerForEachSealOnce(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var asked sync.Map
		counting := func(r *http.Request) (*http.Response, error) {
			if _, again := asked.LoadOrStore(r.URL.String(), true); again && strings.HasSuffix(r.URL.Path, "/seal") {
				t.Errorf("it asked for %s again", r.URL)
			}
			return slow(400*time.Millisecond, honest)(r)
		}
		c := newFleet(counting, counting).clientOf(reader())
		for n := uint64(1); n < 30; n++ {
			if _, err := c.Wait(t.Context(), n); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// All mirrors are honest, and the client's own link is slow. Get works, so Wait must too.
func TestWaitOnASlowLink(t *testing.T) {
	for _, trip := range []time.Duration{900, 1600} {
		trip *= time.Millisecond
		bubble(t, fmt.Sprint("a round trip of ", trip), func(t *testing.T) {
			advanceTo(2)
			all := startMirrors(t, 3, func(r *http.Request) (*http.Response, error) {
				if err := pause(r, trip); err != nil {
					return nil, err
				}
				return honest(r)
			})
			for _, m := range all {
				m.handshakeTime.Store(int64(2 * trip)) // TCP and TLS
			}
			c := all.clientOf(reader())
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			last := time.Now()
			for n := uint64(3); n < 60; n++ {
				r, err := c.Wait(ctx, n)
				if err != nil {
					t.Fatalf("after %d dials: %.150v", all.dials(), err)
				}
				trips := time.Duration(1) // for the request that follows two seals
				if n == 3 {
					trips = 6
				}
				if wait := time.Since(last); wait > promised+trips*trip {
					t.Errorf("round %d came %v after the one before", r.Number, wait)
				}
				last = time.Now()
			}
		})
	}
	// A page of lineage may have 2 MiB, and the client's own floor is 64 KiB/s.
	bubble(t, "a first page of lineage that takes 12 s", func(t *testing.T) {
		good := serving(changing(), 3)
		far := func(r *http.Request) (*http.Response, error) {
			if isLineage(r) && r.FormValue("from") == "1" {
				return slow(12*time.Second, good)(r)
			}
			return good(r)
		}
		f := newFleet(far, far, far)
		time.Sleep(time.Until(changing().Due(24)))
		c := chaintest.Must(client.New(chaintest.Must(beacon.ParseInfo(changing().Info())), f.urls(), f.option()))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if _, err := c.Wait(ctx, 25); err != nil {
			t.Errorf("after %d requests for the lineage: %.150v", f.lineages.Load(), err)
		}
	})
}

func TestMirrorsThatHoldRoundsBackDelayNoRoundByFiveSeconds(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(2)
		c := newFleet(append(slices.Repeat([]server{stuckAt(5)}, 7), honest)...).client()
		watch(t, c, 3, 6, promised-period)
	})
}

// Two mirrors of ten, which have the client's first and second streams, do not go on when a halt of 30 s is over.
func TestMirrorsThatTurnInAHaltDelayNoRoundByFiveSeconds(t *testing.T) {
	repeat(t, 30, func(t *testing.T) {
		onFakeClock(t, func(t *testing.T) {
			advanceTo(2)
			resumes := network().Due(6).Add(30 * time.Second)
			good := upTo(func() uint64 {
				if time.Now().Before(resumes) {
					return min(5, current())
				}
				return current()
			})
			c := newFleet(append([]server{stuckAt(5), stuckAt(5)}, slices.Repeat([]server{good}, 8)...)...).client()
			watch(t, c, 3, 6, time.Hour)
			if late := time.Since(resumes); late > promised {
				t.Errorf("round 6 came %v after the halt", late)
			}
		})
	})
}

// All eight mirrors are honest. A first round needs six round trips: TCP, TLS, the lineage, two seals and the stream.
func TestTheFirstRoundOnASlowLinkTakesOnlyItsRoundTrips(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const trip = time.Second
		advanceTo(2)
		all := startMirrors(t, 8, func(r *http.Request) (*http.Response, error) {
			if err := pause(r, trip); err != nil {
				return nil, err
			}
			return honest(r)
		})
		all.cut(2 * trip)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		r, err := all.clientOf(reader()).Wait(ctx, 3)
		if wantRound(t, 3, r, err); time.Since(began) > 6*trip+promised {
			t.Errorf("the first round took %v", time.Since(began))
		}
		time.Sleep(time.Minute)
	})
}
