package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// wantNoForgery allows the true round. If the true lineage comes first, a thief is only a server that lies.
func wantNoForgery(t *testing.T, r *beacon.Round, err error) {
	t.Helper()
	if err != nil || !slices.Equal(r.JSON(), changing().Open(r.Number).JSON()) {
		wantConflict(t, err)
	}
}

// comingBack is an honest mirror that is away until a test says when it returns.
func comingBack(meanwhile server, roundTrip time.Duration) (s server, backIn func(time.Duration)) {
	var back atomic.Pointer[time.Time]
	good := slow(roundTrip, serving(changing(), 3))
	return func(r *http.Request) (*http.Response, error) {
		if at := back.Load(); at == nil || time.Now().Before(*at) {
			return meanwhile(r)
		}
		return good(r)
	}, func(d time.Duration) { back.Store(new(time.Now().Add(d))) }
}

// withEachThief plays a case with one thief and with two. It passes the round, the thieves and a hearing's time.
func withEachThief(t *testing.T, name string, play func(*testing.T, uint64, []server, time.Duration)) {
	for count, bound := range map[int]time.Duration{1: 2500 * time.Millisecond, 2: 750 * time.Millisecond} {
		for round, thief := range forgeries() {
			bubble(t, fmt.Sprint(name, "/", count, " thieves/round ", round), func(t *testing.T) {
				play(t, round, slices.Repeat([]server{thief}, count), bound)
			})
		}
	}
}

// wantLaterReadsHeard has the good mirror come back for a second read, at each of some pauses after the first.
func wantLaterReadsHeard(t *testing.T, meanwhile server, pauses ...time.Duration) {
	for _, later := range pauses {
		withEachThief(t, later.String(), func(t *testing.T, round uint64, thieves []server, bound time.Duration) {
			mirror, backIn := comingBack(meanwhile, bound-step)
			c := newClientOf(changing(), newFleet(append(thieves, mirror)...))
			c.Get(t.Context(), round)
			time.Sleep(later)
			backIn(0)
			r, err := c.Get(t.Context(), round)
			wantNoForgery(t, r, err)
		})
	}
}

func TestAFailureCoversNoLaterRead(t *testing.T) {
	wantLaterReadsHeard(t, dead, 300*time.Millisecond, 3*time.Second)
}

func TestALaterReadWithoutAMajorityHasTheWholePatience(t *testing.T) {
	for how, meanwhile := range map[string]server{"dead": dead, "silent": silent} {
		for round, thief := range forgeries() {
			bubble(t, fmt.Sprint(how, "/round ", round), func(t *testing.T) {
				mirror, backIn := comingBack(meanwhile, step)
				c := newClientOf(changing(), newFleet(thief, mirror))
				c.Get(t.Context(), round)
				time.Sleep(time.Second)
				backIn(2400 * time.Millisecond)
				if how == "silent" {
					backIn(0) // but the first request stays lost
				}
				r, err := c.Get(t.Context(), round)
				wantNoForgery(t, r, err)
			})
		}
	}
}

func TestAReadThatWentOnWithoutAMirrorMakesNoLaterWaitOnTime(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(25)
		mirror, backIn := comingBack(dead, time.Second)
		c := newClientOf(changing(), newFleet(serving(retired(), 0), mirror))
		c.Get(t.Context(), 25)
		time.Sleep(time.Second)
		backIn(0)
		r, err := c.Wait(t.Context(), 28)
		wantNoForgery(t, r, err)
	})
}

func TestAMirrorThatIsBackAsTheHearingEndsPreventsAForgery(t *testing.T) {
	for _, early := range []time.Duration{step, 120 * time.Millisecond} {
		withEachThief(t, early.String(), func(t *testing.T, round uint64, thieves []server, bound time.Duration) {
			mirror, backIn := comingBack(always(503, nil), early)
			backIn(bound - early)
			r, err := newClientOf(changing(), newFleet(append(thieves, mirror)...)).Get(t.Context(), round)
			wantNoForgery(t, r, err)
		})
	}
}

// The mirror fails two questions, of which only the second is about the forged block. It is back for the repetition
// of the first.
func TestAnAnswerToAnOlderQuestionIsNoSayOnANewBlock(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(25)
		mirror, backIn := comingBack(dead, step)
		backIn(450 * time.Millisecond)
		chain := genesisOf(changing())
		chaintest.Must(0, chain.VerifyLineage(changing().LineageJSON(1, false))) // so that only a pin covers the block
		c := newFleet(forgeries()[1], mirror).clientOf(chain)
		go c.Lookahead(t.Context())
		time.Sleep(200 * time.Millisecond)
		r, err := c.Get(t.Context(), 1)
		wantNoForgery(t, r, err)
	})
}

func TestADeadMirrorHoldsUpOnlyTheFirstReadThatHasAMajority(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		f := newFleet(honest, honest, dead)
		c := f.clientOf(genesisOf(network()))
		chaintest.Must(c.Get(t.Context(), 1))
		start, before := time.Now(), f.lineages.Load()
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			chaintest.Must(c.Get(t.Context(), 1))
		}
		if took, asked := time.Since(start), f.lineages.Load()-before; took > 4*time.Second || asked > 18 {
			t.Errorf("4 s of reads took %v, and %d questions", took, asked)
		}
	})
}

// punctual is a server whose streams give no round before it is due.
func punctual(n *chaintest.Network) server {
	rest := serving(n, 0)
	return func(r *http.Request) (*http.Response, error) {
		if isStream(r) {
			return streamOf(r, current, func(number uint64) []byte { return n.Open(number).JSON() })
		}
		return rest(r)
	}
}

// The feeds close in each break. A mirror's time runs from the call, so only what is left of it can delay the round.
func TestAWaitAfterABreakGivesABadMirrorItsTimeBeforeTheRound(t *testing.T) {
	if known.Bug(t, "UC5", `round \d+ was \S+ late`) {
		return
	}
	// A block takes a minute, so a question covers later waits when it has long failed.
	n := chaintest.New(1, 4, spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 15})
	bad := map[string]server{"silent": silent, "dead": dead, "failing": slow(600*time.Millisecond, always(503, nil))}
	for how, mirror := range bad {
		for good, bound := range map[int]time.Duration{1: 2500 * time.Millisecond, 2: 750 * time.Millisecond} {
			for _, ahead := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
				bubble(t, fmt.Sprint(how, "/", good, " good/", ahead, " ahead"), func(t *testing.T) {
					c := newClientOf(n, newFleet(append(slices.Repeat([]server{punctual(n)}, good), mirror)...))
					for round := uint64(3); round < 50; round += 7 {
						time.Sleep(time.Until(c.Due(round)) - ahead)
						r := chaintest.Must(c.Wait(t.Context(), round))
						if late := time.Since(r.Due); late > max(0, bound-ahead)+250*time.Millisecond {
							t.Errorf("round %d was %v late", round, late)
						}
					}
				})
			}
		}
	}
}

func TestAWaitAfterABreakHearsAMirrorThatIsBackJustBeforeTheRound(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(25)
		mirror, backIn := comingBack(dead, 700*time.Millisecond)
		c := newClientOf(changing(), newFleet(punctual(retired()), punctual(retired()), mirror))
		c.Get(t.Context(), 25)
		time.Sleep(time.Until(c.Due(28)) - time.Second)
		backIn(time.Second - step)
		r, err := c.Wait(t.Context(), 28)
		wantNoForgery(t, r, err)
	})
}

// The first request stays lost, and runs out after 10 s.
func TestASilenceCoversNoLaterRead(t *testing.T) {
	wantLaterReadsHeard(t, silent, 300*time.Millisecond, 3*time.Second, 9300*time.Millisecond)
}

func TestABusyReaderKeepsAskingASilentMirrorAndWaitsForItOnce(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		mirror, backIn := comingBack(silent, step)
		f := newFleet(forgeries()[25], forgeries()[25], mirror)
		c := newClientOf(changing(), f)
		c.Get(t.Context(), 25)
		start, before := time.Now(), f.lineages.Load()
		backIn(3 * time.Second)
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			c.Get(t.Context(), 25)
		}
		if took, asked := time.Since(start), f.lineages.Load()-before; took > 4*time.Second || asked > 6 {
			t.Errorf("4 s of reads took %v, and %d questions", took, asked)
		}
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

func TestASocketThatHangsKeepsNoMirrorUnheard(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		all := append(startMirrors(t, 2, forgeries()[25]), startMirror(t, serving(changing(), 3)))
		var isBack atomic.Bool
		c := all.clientOf(genesisOf(changing()), client.AdjustTransport(func(transport *http.Transport) {
			dial := transport.DialContext
			transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if strings.HasPrefix(address, "2.") && !isBack.Load() {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return dial(ctx, network, address)
			}
		}))
		c.Get(t.Context(), 25)
		time.Sleep(time.Second)
		isBack.Store(true)
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

// The second mirror answers its first question before it has the draw's block.
func TestABusyReaderBesideADeadMirrorHoldsNoDrawUp(t *testing.T) {
	n := chaintest.New(1, 4, spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 15})
	onFakeClock(t, func(t *testing.T) {
		advanceTo(32)
		good, began := serving(n, 0), time.Now()
		behind := onLineage(func(r *http.Request) (*http.Response, error) {
			if time.Since(began) > time.Second {
				return good(r)
			}
			pin := append(n.Seal(1).NextHeader.Bytes(), n.Seal(1).NextCertificate...)
			return respond(200, (&spec.Lineage{Pins: []spec.Hex{pin}}).JSON())
		}, dead)
		c := newClientOf(n, newFleet(good, behind, dead))
		r := chaintest.Must(c.Get(t.Context(), 31))
		ctx, cancel := context.WithTimeout(t.Context(), promised)
		defer cancel()
		go func() {
			for delay.Sleep(ctx, time.Second) {
				c.Get(ctx, 31)
			}
		}()
		if _, err := c.Confirm(ctx, r); err != nil {
			t.Error(err)
		}
	})
}
