package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// No server can prove that a round does not exist. These tests guard the rule that follows:
// a client says so of a round that is due only when it has heard every server.

func isDenial(err error) bool {
	return errors.Is(err, client.ErrNotYet) || errors.As(err, new(*client.StaleError))
}

// The client's first two streams come from mirrors that feign a halt, and the one good mirror is the last of twelve.
func TestMirrorsThatFeignAHaltAreNotBelieved(t *testing.T) {
	for name, read := range map[string]func(context.Context, *client.Client) error{
		"Get":        func(ctx context.Context, c *client.Client) error { return errorOf(c.Get(ctx, 9)) },
		"Transcript": func(ctx context.Context, c *client.Client) error { return errorOf(c.Transcript(ctx, 9)) },
		"Latest":     func(ctx context.Context, c *client.Client) error { return errorOf(c.Latest(ctx)) },
		"Get from servers": func(ctx context.Context, c *client.Client) error {
			return errorOf(client.GetFromServers(ctx, c, 9))
		},
		"Latest from servers": func(ctx context.Context, c *client.Client) error {
			return errorOf(client.LatestFromServers(ctx, c))
		},
	} {
		for _, late := range []time.Duration{step, time.Second, 3 * time.Second} {
			bubble(t, fmt.Sprint(name, "/", late, " after the round"), func(t *testing.T) {
				c := append(startMirrors(t, 11, stuckAt(8)), startMirror(t, honest)).client()
				watch(t, c, 1, 8, step)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go c.Wait(ctx, 9)
				due := c.Due(9).Add(late)
				time.Sleep(time.Until(due))
				if err := read(ctx, c); err != nil || time.Since(due) > time.Second {
					t.Errorf("after %v: %v", time.Since(due), err)
				}
			})
		}
	}
}

func errorOf[T any](_ T, err error) error { return err }

// onReads is honest but for its answers about rounds and transcripts.
func onReads(s server) server {
	return func(r *http.Request) (*http.Response, error) {
		if strings.Contains(r.URL.Path, "/v1/rounds") {
			return s(r)
		}
		return honest(r)
	}
}

// reads makes some reads of round 1, a gap apart, and fails if any of them does or takes too long.
func reads(t *testing.T, c *client.Client, count int, gap time.Duration) {
	t.Helper()
	var all sync.WaitGroup
	var failed atomic.Int64
	var example atomic.Value
	for range count {
		all.Go(func() {
			began := time.Now()
			if _, err := client.GetFromServers(t.Context(), c, 1); err != nil || time.Since(began) > promised {
				failed.Add(1)
				example.Store(fmt.Sprintf("after %v: %.200v", time.Since(began), err))
			}
		})
		time.Sleep(gap)
	}
	if all.Wait(); failed.Load() > 0 {
		t.Errorf("%d of %d reads failed or were late, one %v", failed.Load(), count, example.Load())
	}
}

// A hundred reads need far more retries than the budget has.
func TestABurstOfReadsGetsPastServersThatRefuse(t *testing.T) {
	for name, bad := range map[string][]server{
		"one is busy": {always(503, nil)}, "one denies": {always(404, nil)}, "seven deny": slices.Repeat([]server{always(404, nil)}, 7),
	} {
		bubble(t, name, func(t *testing.T) {
			advanceTo(9)
			servers := slices.Repeat([]server{honest}, 8)
			c := newFleet(servers...).client()
			reads(t, c, 1, 0)
			for i, s := range bad {
				servers[i] = onReads(slow(2*step, s))
			}
			reads(t, c, 100, 0)
		})
	}
}

// The client has seen no round, so for all that it knows the beacon has halted.
func TestANewClientsBurstOfReadsGetsPastOneLiar(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(9)
		far := slow(3*step, honest)
		reads(t, newFleet(slow(step, stuckAt(0)), far, far).client(), 100, 0)
	})
}

func TestADenialIsPassedOnOnlyIfEveryServerWasHeard(t *testing.T) {
	bubble(t, "though the budget is spent, and all seem to have failed", func(t *testing.T) {
		advanceTo(9)
		f := newFleet(slices.Repeat([]server{always(503, nil)}, 8)...)
		c := f.client()
		for range 50 {
			c.Get(t.Context(), 9)
		}
		copy(f.servers, slices.Repeat([]server{stuckAt(2)}, 8))
		before := slices.Clone(f.asked)
		_, err := c.Get(t.Context(), 9)
		for i := range before {
			if f.requests(i) == before[i] || !errors.Is(err, client.ErrNotYet) {
				t.Errorf("server %d was asked %d times: %v", i, f.requests(i)-before[i], err)
			}
		}
	})
	bubble(t, "and not if the caller gave up before one answered", func(t *testing.T) {
		advanceTo(9)
		c := newFleet(stuckAt(2), slow(3*time.Second, honest)).client()
		for name, call := range map[string]func(context.Context) error{
			"Get":    func(ctx context.Context) error { return errorOf(c.Get(ctx, 9)) },
			"Latest": func(ctx context.Context) error { return errorOf(c.Latest(ctx)) },
			"Wait":   func(ctx context.Context) error { return errorOf(c.Wait(ctx, 9)) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 30*step)
			if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) || isDenial(err) {
				t.Errorf("%s gave %v", name, err)
			}
			cancel()
		}
	})
	bubble(t, "nor of an answer that has become stale since it was tolerated", func(t *testing.T) {
		stuck := slow(2*step, stuckAt(8))
		c := newFleet(stuck, stuck, slow(3*step, honest)).client()
		advanceTo(8)
		chaintest.Must(c.Latest(t.Context()))
		time.Sleep(time.Until(c.Due(9).Add(3*time.Second - 3*step)))
		r, err := c.Latest(t.Context())
		wantRound(t, 10, r, err)
	})
}

func TestARoundThatWasSeenIsNeverCalledUnpublished(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(9)
		f := newFleet(honest)
		c := f.client()
		chaintest.Must(c.Get(t.Context(), 9))
		f.replace(0, stuckAt(2))
		r, err := c.Get(t.Context(), 9)
		wantRound(t, 9, r, err)
		if _, err := c.Get(t.Context(), 8); isDenial(err) || !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("the round before it gave %v", err)
		}
	})
}

// The third server is asked by joint requests, and its answer to an earlier read must not serve a later one.
func TestAReadGetsNoDenialThatIsOlderThanItself(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var head atomic.Uint64
		head.Store(8)
		c := newFleet(stuckAt(8), stuckAt(8), slow(10*step, upTo(head.Load))).client()
		advanceTo(9)
		go c.Get(t.Context(), 9)
		time.Sleep(step)
		head.Store(9)
		r, err := c.Get(t.Context(), 9)
		wantRound(t, 9, r, err)
	})
}

// The one good mirror is far away, so most reads run out of time in the client's own queue for it.
// The beacon halted at round 9. The other reads are each of another round, so that they share no request.
func TestAServerThatAReadNeverReachedDoesNotCountAsAsked(t *testing.T) {
	repeat(t, 4, func(t *testing.T) { readInAFullQueue(t, step) }) // since the read may be lucky, and get a connection
	t.Run("in a queue that keeps growing", func(t *testing.T) { readInAFullQueue(t, 8*step) })
}

func readInAFullQueue(t *testing.T, between time.Duration) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		c := mirrors{startMirror(t, stuckAt(1)), startMirror(t, slow(time.Second, stuckAt(9)))}.client()
		var burst sync.WaitGroup
		for i := range uint64(600) {
			burst.Go(func() {
				if i != 200 {
					c.Get(t.Context(), 10+i)
				} else if err := errorOf(c.Get(t.Context(), 9)); isDenial(err) {
					t.Errorf("got %v", err)
				}
			})
			time.Sleep(between)
		}
		burst.Wait()
	})
}

// Nothing more can be had from a silent server, so it must not hide a halt, however many reads wait for it.
func TestASilentServerCountsAsAsked(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(9)
		all := mirrors{startMirror(t, stuckAt(2)), startMirror(t, stuckAt(2)), startMirror(t, stuckAt(2))}
		c := all.client()
		c.Latest(t.Context())
		all[1].silent.Store(true)
		var reads sync.WaitGroup
		for range 100 {
			time.Sleep(10 * step)
			reads.Go(func() {
				if err := errorOf(c.Latest(t.Context())); !isDenial(err) {
					t.Errorf("got %v", err)
				}
			})
		}
		reads.Wait()
	})
}

// getByASlowClock reads round 50, which two liars deny. It is public, but the client's clock is a minute slow.
func getByASlowClock(t *testing.T, seen uint64) {
	advanceTo(50)
	c := newFleet(stuckAt(seen), stuckAt(seen), honest).client(
		client.WithClock(func() time.Time { return time.Now().Add(-time.Minute) }))
	chaintest.Must(c.Get(t.Context(), seen))
	r, err := c.Get(t.Context(), 50)
	wantRound(t, 50, r, err)
}

func TestAClockThatARoundHasProvedSlowExcusesNoDenial(t *testing.T) {
	onFakeClock(t, func(t *testing.T) { getByASlowClock(t, 49) })
}

// The client has seen only round 1, so nothing tells it that its clock is slow.
func TestASlowClockAndTwoLiarsDenyNoPublicRound(t *testing.T) {
	onFakeClock(t, func(t *testing.T) { getByASlowClock(t, 1) })
}

// Each poll after the first must wait for its turn at the further servers, which is longer than the silent one has.
func TestEarlyPollsAreSharedAndStillReachEveryServer(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(50)
		var head atomic.Uint64
		f := newFleet(stuckAt(1), stuckAt(1), silent, upTo(head.Load))
		c := f.client(client.WithClock(func() time.Time { return time.Now().Add(-time.Minute) }))
		var polls sync.WaitGroup
		for range 100 {
			polls.Go(func() {
				began := time.Now()
				if _, err := c.Get(t.Context(), 50); !errors.Is(err, client.ErrNotYet) || time.Since(began) > 2*time.Second {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
			time.Sleep(2 * step)
		}
		if polls.Wait(); f.requests(3) > 3 {
			t.Errorf("polls over 2 s made %d requests at the last server", f.requests(3))
		}
		head.Store(50)
		r, err := c.Get(t.Context(), 50)
		wantRound(t, 50, r, err)
	})
}

func TestARoundThatIsDueAndAtNoServerIsOverdue(t *testing.T) {
	overdue := onReads(always(503, []byte(`{"overdue":true}`)))
	for name, other := range map[string]server{"at all": overdue, "though a liar denies it": stuckAt(8)} {
		bubble(t, name, func(t *testing.T) {
			advanceTo(9)
			_, err := newFleet(other, overdue, overdue).client().Get(t.Context(), 9)
			if !errors.Is(err, client.ErrOverdue) || isDenial(err) {
				t.Errorf("got %v", err)
			}
		})
	}
	bubble(t, "but only once every server has been asked, whatever the budget", func(t *testing.T) {
		advanceTo(9)
		f := newFleet(slices.Repeat([]server{overdue}, 8)...)
		c := f.client()
		for range 50 {
			c.Get(t.Context(), 9)
		}
		f.replace(7, honest)
		r, err := c.Get(t.Context(), 9)
		wantRound(t, 9, r, err)
	})
}

// In a halt, the refusals of the latest round use up the budget for retries, and make every server look failed.
// Each read is of another round, since the client gives a round that it holds when the servers fail.
func TestADeadServerFailsNoReadOfThePastInAHalt(t *testing.T) {
	cutOff := func(r *http.Request) (*http.Response, error) {
		if strings.HasSuffix(r.URL.Path, "/latest") {
			return respond(503, nil)
		}
		return honest(r)
	}
	for name, bad := range map[string]server{"by itself": dead, "behind a proxy": always(503, nil)} {
		bubble(t, name, func(t *testing.T) {
			advanceTo(151)
			c := newFleet(bad, cutOff, cutOff).client()
			for number := uint64(1); number <= 150; number++ {
				c.Latest(t.Context())
				r, err := c.Get(t.Context(), number)
				wantRound(t, number, r, err)
				time.Sleep(25 * step)
			}
		})
	}
}

// In a halt, servers also refuse to say that a draw is pending, which Register asks again and again.
func TestRefusedLookUpsFailNoReadOfThePastInAHalt(t *testing.T) {
	cutOff := func(r *http.Request) (*http.Response, error) {
		if strings.HasSuffix(r.URL.Path, "/latest") || strings.Contains(r.URL.Path, "/draws/") {
			return respond(503, nil)
		}
		return honest(r)
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(61)
		c := newFleet(dead, cutOff, cutOff).client()
		for number := uint64(1); number <= 60; number++ {
			c.Latest(t.Context())
			c.Stamp(t.Context(), beacon.DrawID{})
			r, err := c.Get(t.Context(), number)
			wantRound(t, number, r, err)
			time.Sleep(25 * step)
		}
	})
}

func TestRefusedLookUpsFailNoReadOfOldSharesInAHalt(t *testing.T) {
	cutOff := func(r *http.Request) (*http.Response, error) {
		if strings.HasSuffix(r.URL.Path, "/latest") || strings.Contains(r.URL.Path, "/draws/") {
			return respond(503, nil)
		}
		return honest(r)
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(61)
		c := newFleet(dead, cutOff, cutOff).client()
		first := chaintest.Must(c.Get(t.Context(), 1))
		for range 60 {
			c.Latest(t.Context())
			c.Stamp(t.Context(), beacon.DrawID{})
			if _, err := c.Shares(t.Context(), first); err != nil {
				t.Fatal(err)
			}
			time.Sleep(25 * step)
		}
	})
}

// The caller's time runs out before the good server has answered.
func TestOneServersOverdueIsNotPassedOnBeforeTheRestAreHeard(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		f := newFleet(honest, honest)
		c := f.client()
		chaintest.Must(c.Latest(t.Context()))
		advanceTo(4)
		f.replace(0, onReads(always(503, []byte(`{"overdue":true}`))))
		f.replace(1, slow(time.Second, honest))
		for name, call := range map[string]func(context.Context) error{
			"Latest": func(ctx context.Context) error { return errorOf(c.Latest(ctx)) },
			"Get":    func(ctx context.Context) error { return errorOf(c.Get(ctx, 4)) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
			if err := call(ctx); isDenial(err) || errors.Is(err, client.ErrOverdue) || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s gave: %v", name, err)
			}
			cancel()
		}
	})
}

func TestServersThatDeniedARoundBeforeItWasDueAreAskedAgain(t *testing.T) {
	far := slow(10*step, honest)
	for name, c := range map[string]struct {
		early   time.Duration
		servers []server
	}{
		"behind a silent one":            {50 * step, []server{silent, honest, honest, honest}},
		"before a silent one":            {50 * step, []server{honest, honest, honest, silent}},
		"beside one that fails late":     {20 * step, []server{honest, slow(40*step, dead)}},
		"though the denial arrived late": {5 * step, []server{far, silent}},
	} {
		bubble(t, name, func(t *testing.T) {
			f := newFleet(c.servers...)
			for i, s := range c.servers {
				f.replace(i, onReads(s))
			}
			reader := f.client()
			time.Sleep(time.Until(reader.Due(9).Add(-c.early)))
			r, err := reader.Get(t.Context(), 9)
			wantRound(t, 9, r, err)
			if late := time.Since(reader.Due(9)); late > time.Second/2 {
				t.Errorf("it came %v late", late)
			}
		})
	}
}

func TestAServerThatDeniedARoundIsAskedAgainThoughTheClockIsFast(t *testing.T) {
	if known.Bug(t, "WB2", `after it was due, it failed`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		c := newFleet(onReads(honest), silent).client(client.WithClock(func() time.Time { return time.Now().Add(time.Second) }))
		time.Sleep(time.Until(c.Due(9).Add(-50 * step)))
		if _, err := c.Get(t.Context(), 9); err != nil && time.Since(c.Due(9)) > time.Second {
			t.Errorf("%v after it was due, it failed: %v", time.Since(c.Due(9)), err)
		}
	})
}

func TestASilentServerHasFiveSecondsThoughItsAnswerMightBeLarge(t *testing.T) {
	if known.Bug(t, "WB1", `it waited for 1m`) {
		return
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(10)
		c, began := newFleet(dead, silent).client(), time.Now()
		if _, err := c.Transcript(t.Context(), 9); err == nil || time.Since(began) > 8*time.Second {
			t.Errorf("it waited for %v: %v", time.Since(began), err)
		}
	})
}

func TestAnEarlyDenialCostsAtMostOneMoreRequest(t *testing.T) {
	for early, want := range map[time.Duration]int{150 * step: 1, 50 * step: 2, -step: 1} {
		bubble(t, fmt.Sprint(early, " early"), func(t *testing.T) {
			f := newFleet(stuckAt(8), stuckAt(8), silent)
			c := f.client()
			time.Sleep(time.Until(c.Due(9).Add(-early)))
			c.Get(t.Context(), 9)
			if got := []int{f.requests(0), f.requests(1), f.requests(2)}; !slices.Equal(got, []int{want, want, 1}) {
				t.Errorf("the servers had %v requests", got)
			}
		})
	}
}

func TestAnEarlyDenialIsNotPassedOnOnceTheRoundIsDue(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(honest, silent)
		c := f.client()
		time.Sleep(time.Until(c.Due(9).Add(-50 * step)))
		time.AfterFunc(10*step, func() { f.replace(0, dead) })
		if _, err := c.Get(t.Context(), 9); isDenial(err) || !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}
