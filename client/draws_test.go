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
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const block = 4 * period

func claimOn(net *chaintest.Network, name string, closes time.Time) (registry.Signed, beacon.DrawID) {
	claim := chaintest.Claim(net.Hash(), "ann", name, closes, "")
	return claim, beacon.DrawID(claim.ID(net.Hash()))
}

// registrar is a chain on which the claim "lotto" is in block 4, which a new committee has made.
var registrar = sync.OnceValue(func() *chaintest.Network {
	net := chaintest.New(2, 4, network().Params)
	claim, _ := claimOn(net, "lotto", net.Due(1))
	net.Register(4, claim)
	net.Change(2, spec.Changes{Renewals: net.Renew(2, 0)})
	return net
})

// stamping answers every look-up with the stamp for one name, from the blocks up to a height.
func stamping(name string, through uint64) server {
	return func(r *http.Request) (*http.Response, error) {
		net := registrar()
		switch {
		case r.Method == http.MethodPost:
			return respond(202, nil)
		case isLineage(r) && r.FormValue("from") == "1":
			return respond(200, net.LineageJSON(1, false))
		}
		_, id := claimOn(net, name, net.Due(1))
		return respond(200, fmt.Appendf(nil, `{"status":"void","stamp":"%x"}`, net.Stamp(registry.ID(id), through).Bytes()))
	}
}

func registrarClient(f *fleet, options ...client.Option) *client.Client {
	return chaintest.Must(client.New(registrar().Reader(), f.urls(), append(options, anyOne, f.option(), client.InOrder(f.urls()))...))
}

func TestOneHonestServerIsEnoughToFindADraw(t *testing.T) {
	_, id := claimOn(registrar(), "lotto", registrar().Due(1))
	for name, bad := range map[string]server{
		"dead": dead, "silent": silent, "denying": always(404, nil), "stale": stamping("lotto", 1),
		"one block behind": stamping("lotto", 3), "of another ID": stamping("other", 5),
		"unproved": always(200, []byte(`{"status":"void"}`)), "endless": endless,
	} {
		bubble(t, name, func(t *testing.T) {
			f := newFleet(append(slices.Repeat([]server{bad}, 6), slow(2*time.Second, stamping("lotto", 5)))...)
			if stamp, err := registrarClient(f).Stamp(t.Context(), id); err != nil || stamp.Claim == nil || stamp.Round != 13 {
				t.Errorf("got %+v and %v", stamp, err)
			}
		})
	}
}

func TestALookUpHearsEveryServerThoughTheBudgetsAreForStreams(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		_, id := claimOn(registrar(), "lotto", registrar().Due(1))
		all := append(startMirrors(t, 11, stamping("lotto", 1)), startMirror(t, stamping("lotto", 5)))
		c := all.clientOf(registrar().Reader(), anyOne)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go c.Wait(ctx, 1000)
		for range 5 {
			time.Sleep(period)
			start := time.Now()
			if stamp, err := c.Stamp(t.Context(), id); err != nil || !stamp.Final || time.Since(start) > time.Second {
				t.Fatalf("got %+v and %v, after %v", stamp, err, time.Since(start))
			}
		}
	})
}

// searching serves one look-up at a time, for a tenth of a second each, and lets 16 more wait.
func searching(answer server) server {
	places, worker := make(chan struct{}, 17), make(chan struct{}, 1)
	return func(r *http.Request) (*http.Response, error) {
		if !strings.Contains(r.URL.Path, "/draws/") {
			return answer(r)
		}
		select {
		case places <- struct{}{}:
		default:
			return respond(503, nil)
		}
		worker <- struct{}{}
		time.Sleep(100 * time.Millisecond)
		<-worker
		<-places
		return answer(r)
	}
}

func TestABurstOfLookUpsDoesNotCrowdItselfOutOfTheGoodServer(t *testing.T) {
	_, id := claimOn(registrar(), "lotto", registrar().Due(1))
	for name, bad := range map[string]server{"hiding": stamping("lotto", 1), "silent": silent} {
		bubble(t, name, func(t *testing.T) {
			c := registrarClient(newFleet(bad, searching(stamping("lotto", 5))))
			var burst sync.WaitGroup
			var missed atomic.Int64
			for range 80 { // which takes the good server longer than a request's timeout
				burst.Go(func() {
					if stamp, err := c.Stamp(t.Context(), id); err != nil || !stamp.Final {
						missed.Add(1)
					}
				})
			}
			burst.Wait()
			if missed.Load() > 0 {
				t.Errorf("%d look-ups did not find the draw", missed.Load())
			}
		})
	}
}

func TestADrawIsNotPendingIfItsLookUpNeverReachedAServer(t *testing.T) {
	repeat(t, 4, lookUpInAFullQueue) // since the look-ups may be lucky, and get a connection
}

// The good server is far away, and reads of rounds fill the client's queue for it. The other hides the claim.
// Eight look-ups wait in that queue, and the rest wait for those.
func lookUpInAFullQueue(t *testing.T) {
	_, id := claimOn(registrar(), "lotto", registrar().Due(1))
	stampingOr := func(through uint64, rest server) server {
		return func(r *http.Request) (*http.Response, error) {
			if strings.Contains(r.URL.Path, "/draws/") || isLineage(r) {
				return stamping("lotto", through)(r)
			}
			return rest(r)
		}
	}
	onFakeClock(t, func(t *testing.T) {
		advanceTo(5000)
		good := slow(time.Second, stampingOr(5, always(http.StatusServiceUnavailable, []byte(`{"overdue":true}`))))
		liar := stampingOr(1, always(http.StatusInternalServerError, nil))
		c := mirrors{startMirror(t, good), startMirror(t, liar)}.clientOf(registrar().Reader(), anyOne)
		var burst sync.WaitGroup
		var pending atomic.Int64
		for i := range uint64(3000) {
			burst.Go(func() { c.Get(t.Context(), 100+i) })
			for n := 0; i%1000 == 500 && n < 16; n++ {
				burst.Go(func() {
					if stamp, err := c.Stamp(t.Context(), id); err == nil && !stamp.Final {
						pending.Add(1)
					}
				})
			}
			time.Sleep(step)
		}
		burst.Wait()
		if pending.Load() > 0 {
			t.Errorf("%d look-ups called the draw pending", pending.Load())
		}
	})
}

func TestASilentServerDoesNotHoldUpABurstOfPendingLookUpsInTurns(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		_, id := claimOn(registrar(), "lotto", registrar().Due(1))
		c, start := registrarClient(newFleet(silent, stamping("lotto", 1))), time.Now()
		var burst sync.WaitGroup
		for range 80 {
			burst.Go(func() { c.Stamp(t.Context(), id) })
		}
		burst.Wait()
		if took := time.Since(start); took > 30*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAPendingDrawGetsTheStampThatReachesFurthest(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		_, id := claimOn(registrar(), "lotto", registrar().Due(1))
		var faults atomic.Int64
		f := newFleet(stamping("lotto", 1), stamping("lotto", 3), dead, slow(time.Second, stamping("lotto", 2)))
		c := registrarClient(f, client.WithReport(func(*client.ServerError) { faults.Add(1) }))
		if stamp, err := c.Stamp(t.Context(), id); err != nil || stamp.Final || stamp.Through != 12 || faults.Load() != 1 {
			t.Errorf("got %+v and %v, with %d faults", stamp, err, faults.Load())
		}
		if _, err := registrarClient(newFleet(dead)).Stamp(t.Context(), id); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("with no answer, got %v", err)
		}
	})
}

func TestRegisterBelievesNeitherARefusalNorAPromise(t *testing.T) {
	claim, _ := claimOn(registrar(), "lotto", registrar().Due(1))
	for name, test := range map[string]struct {
		bad    server
		within time.Duration
	}{
		"taken": {always(409, nil), 2 * block}, "too late": {always(410, nil), 2 * block}, "bad": {always(400, nil), 2 * block},
		"silent": {silent, 5 * block}, "accepted and dropped": {stamping("lotto", 3), 5 * block},
	} {
		bubble(t, name, func(t *testing.T) {
			var sent atomic.Pointer[time.Time]
			good := func(r *http.Request) (*http.Response, error) {
				if r.Method == http.MethodPost && r.FormValue("claim") == hexOf(claim.Bytes()) {
					sent.CompareAndSwap(nil, new(time.Now()))
				} else if at := sent.Load(); at != nil && time.Since(*at) >= block {
					return stamping("lotto", 4)(r)
				}
				return stamping("lotto", 3)(r)
			}
			ctx, cancel := context.WithTimeout(t.Context(), test.within)
			defer cancel()
			stamp, err := registrarClient(newFleet(test.bad, test.bad, test.bad, good)).Register(ctx, claim.Bytes())
			if err != nil || stamp.Round != 13 {
				t.Errorf("got %+v and %v", stamp, err)
			}
		})
	}
}

func TestRegisterSendsOnceABlockFromWhenTheWindowNears(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		closes := time.Now().Add(time.Hour)
		claim, _ := claimOn(registrar(), "later", closes)
		var posts atomic.Int64
		f := newFleet(func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/v1/draws") {
				posts.Add(1)
			}
			return stamping("lotto", 1)(r)
		})
		c := registrarClient(f)
		opens := closes.Add(-c.Chain().Lookahead())
		ctx, cancel := context.WithDeadline(t.Context(), opens.Add(time.Second))
		defer cancel()
		if _, err := c.Register(ctx, claim.Bytes()); !errors.Is(err, context.DeadlineExceeded) || posts.Load() != 4 {
			t.Errorf("got %v, after sending %d times", err, posts.Load())
		}
		claim.Count++
		if _, err := c.Register(t.Context(), claim.Bytes()); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("a claim that no member would take gives %v", err)
		}
	})
}

// registering is an honest server that has the claim "lotto" in its chain from a block after it was first sent it.
func registering() server {
	var sent atomic.Pointer[time.Time]
	return func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPost {
			sent.CompareAndSwap(nil, new(time.Now()))
		} else if at := sent.Load(); at != nil && time.Since(*at) >= block {
			return stamping("lotto", 4)(r)
		}
		return stamping("lotto", 3)(r)
	}
}

func wantRegistered(t *testing.T, c *client.Client, within time.Duration) {
	t.Helper()
	claim, _ := claimOn(registrar(), "lotto", registrar().Due(1))
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	if stamp, err := c.Register(ctx, claim.Bytes()); err != nil || stamp.Round != 13 {
		t.Errorf("got %+v and %v", stamp, err)
	}
	time.Sleep(time.Minute) // for the requests that lost
}

func TestServersThatDropAClaimCostNoBlock(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(append(slices.Repeat([]server{stamping("lotto", 3)}, 39), registering())...)
		wantRegistered(t, registrarClient(f), 2*block)
	})
}

// The liar's stamp names a committee that nobody knows, so a look-up asks for its lineage and waits for that.
func TestAServerThatStallsALookUpDelaysNoRegistration(t *testing.T) {
	_, id := claimOn(registrar(), "lotto", registrar().Due(1))
	stamp := slices.Clone(registrar().Stamp(registry.ID(id), 4).Bytes())
	stamp[spec.HeaderSize+40] ^= 1
	for name, lineage := range map[string]server{
		"slow": slow(35*time.Second, always(200, registrar().LineageJSON(1, false))), "endless": endlessLineage(registrar()),
	} {
		bubble(t, name, func(t *testing.T) {
			liar := onLineage(lineage, always(200, fmt.Appendf(nil, `{"stamp":"%x"}`, stamp)))
			wantRegistered(t, registrarClient(newFleet(liar, registering())), 2*block)
		})
	}
}

func TestRegisterDoesNotSleepThroughItsWindow(t *testing.T) {
	for name, behind := range map[string]func() time.Duration{
		"the clock is a day slow": func() time.Duration { return 24 * time.Hour },
		"the machine sleeps for a day": func() time.Duration { // its timers stand still, so its clock seems to jump
			if current() < 2 {
				return 24 * time.Hour
			}
			return 0
		},
	} {
		bubble(t, name, func(t *testing.T) {
			clock := client.WithClock(func() time.Time { return time.Now().Add(-behind()) })
			wantRegistered(t, registrarClient(newFleet(registering()), clock), 3*block)
		})
	}
}
