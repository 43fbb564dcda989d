package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestASlowHonestMirrorPreventsAForgery(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(serving(retired(), 0), slow(time.Second, serving(changing(), 3)))
		wantConflict(t, errorOf(newClientOf(changing(), f).Get(t.Context(), 25)))
	})
}

func TestASlowHonestMirrorPreventsAForgeryOfThePast(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(serving(otherValues(), 0), slow(time.Second, serving(changing(), 3)))
		wantConflict(t, errorOf(newClientOf(changing(), f).Get(t.Context(), 1)))
	})
}

func TestASlowMirrorDoesNotHoldUpHundredsOfOldBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes a long chain")
	}
	const blocks = 300
	n := chaintest.New(5, 4, longPastParams)
	n.Change(blocks+1, spec.Changes{Renewals: n.Renew(blocks+1, 0)})
	onFakeClock(t, func(t *testing.T) {
		start := time.Now()
		readAtOnce(t, newClientOf(n, newFleet(archiveOf(n, 1), slow(740*time.Millisecond, always(503, nil)))), blocks)
		if took := time.Since(start); took > promised {
			t.Errorf("the burst took %v", took)
		}
	})
}

// The third mirror hangs, but for its lineage. It gives that just before a round is due, and before the others do.
func TestNewsOfAHandoverFromAHangingMirrorDelaysNoRound(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		n := handingOver()
		newsAt := genesisOf(n).Due(3).Add(-step)
		telling := func(r *http.Request) (*http.Response, error) {
			return slow(time.Until(newsAt), archiveOf(n, 1))(r)
		}
		c := newClientOf(n, newFleet(onTime(0), onTime(0), onLineage(telling, silent)))
		for number := uint64(1); number <= 5; number++ {
			r := chaintest.Must(c.Wait(t.Context(), number))
			if late := time.Since(r.Due); late > 250*time.Millisecond {
				t.Errorf("round %d came %v late", number, late)
			}
		}
	})
}

// forgeries are what a thief of the first committee's keys can serve, by the round that it is asked for.
func forgeries() map[uint64]server {
	return map[uint64]server{25: serving(retired(), 0), 1: serving(otherValues(), 0)}
}

// away lists the ways in which an honest mirror can be out of reach for a time.
var away = map[string]func(time.Duration) server{
	"slow":    func(d time.Duration) server { return slow(d, serving(changing(), 3)) },
	"busy":    func(d time.Duration) server { return backAfter(d, always(503, nil)) },
	"limited": func(d time.Duration) server { return backAfter(d, always(429, nil)) },
	"dead":    func(d time.Duration) server { return backAfter(d, dead) },
	"garbled": func(d time.Duration) server { return backAfter(d, always(200, []byte("<html>"))) },
	"empty": func(d time.Duration) server {
		return backAfter(d, onLineage(always(200, (&spec.Lineage{Total: spec.UnknownTotal}).JSON()), always(503, nil)))
	},
}

// backAfter allows for the quarter of a second that a repeated question is given for its way.
func backAfter(d time.Duration, meanwhile server) server {
	back := time.Now().Add(d - 250*time.Millisecond)
	return func(r *http.Request) (*http.Response, error) {
		if time.Now().Before(back) {
			return meanwhile(r)
		}
		return serving(changing(), 3)(r)
	}
}

// besideThieves plays a case with one thief and with two, beside one honest mirror. bound is how long a hearing lasts.
func besideThieves(t *testing.T, play func(t *testing.T, round uint64, thieves int, bound time.Duration, start startBeside)) {
	for thieves, bound := range map[int]time.Duration{1: 2500 * time.Millisecond, 2: 750 * time.Millisecond} {
		for round, thief := range forgeries() {
			for how, honest := range away {
				bubble(t, fmt.Sprint(thieves, " thieves/round ", round, "/", how), func(t *testing.T) {
					play(t, round, thieves, bound, func(d time.Duration, options ...client.Option) *client.Client {
						servers := []server{thief, thief, honest(d)}
						return newClientOf(changing(), newFleet(servers[2-thieves:]...), options...)
					})
				})
			}
		}
	}
}

type startBeside func(awayFor time.Duration, options ...client.Option) *client.Client

func TestAnHonestMirrorThatIsBackWithinTheHearingPreventsAForgery(t *testing.T) {
	besideThieves(t, func(t *testing.T, round uint64, thieves int, bound time.Duration, start startBeside) {
		wantConflict(t, errorOf(start(bound-step).Get(t.Context(), round)))
		wantConflict(t, errorOf(start(4*time.Second, client.WithConfirmations(thieves+1)).Get(t.Context(), round)))
	})
}

func TestAnHonestMirrorThatAnswersAfterTheHearingStopsTheClient(t *testing.T) {
	for thieves, bound := range map[int]time.Duration{1: 2500 * time.Millisecond, 2: 750 * time.Millisecond} {
		for round, thief := range forgeries() {
			bubble(t, fmt.Sprint(thieves, " thieves/round ", round), func(t *testing.T) {
				servers := []server{thief, thief, away["slow"](bound + step)}
				c, began := newClientOf(changing(), newFleet(servers[2-thieves:]...)), time.Now()
				c.Get(t.Context(), round)
				if took := time.Since(began); took > bound {
					t.Errorf("the read took %v", took)
				}
				time.Sleep(2 * step)
				wantConflict(t, errorOf(c.Get(t.Context(), round)))
			})
		}
	}
}

// The caller gives up at once, so nobody waits for the hearing. It covers the next call all the same.
func TestAHearingThatNobodyWaitsForAsksAFailedMirrorAgain(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := newClientOf(changing(), newFleet(forgeries()[1], away["busy"](time.Second)))
		ctx, cancel := context.WithTimeout(t.Context(), step)
		defer cancel()
		c.Get(ctx, 1)
		time.Sleep(3 * time.Second)
		wantConflict(t, errorOf(c.Get(t.Context(), 1)))
	})
}

// The third server has come back with an old disk, and believes that the first committee is still in office.
func TestAnHonestServerThatIsBehindConfirmsNoThief(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(25)
		behind := func(r *http.Request) (*http.Response, error) {
			return respond(200, (&spec.Lineage{Pins: make([]spec.Hex, strings.Count(r.FormValue("heights"), ",")+1)}).JSON())
		}
		f := newFleet(serving(retired(), 0), slow(2*time.Second, serving(changing(), 3)), behind)
		wantConflict(t, errorOf(newClientOf(changing(), f).Get(t.Context(), 25)))
	})
}

// The machine is frozen just after a hearing, and wakes with all its clocks where they were.
func TestAFrozenClientTakesNoNewSealUnheard(t *testing.T) {
	for _, round := range []uint64{5, 25} {
		bubble(t, fmt.Sprint("round ", round), func(t *testing.T) {
			advanceTo(1)
			f := newFleet(serving(retired(), 0), serving(retired(), 0))
			c := newClientOf(changing(), f)
			chaintest.Must(c.Get(t.Context(), 1))
			thief := chaintest.New(3, 7, changingParams)
			thief.Epoch(1)
			f.replace(0, serving(thief.DealOtherwise(), 0))
			wantConflict(t, errorOf(c.Get(t.Context(), round)))
		})
	}
}

// lookingUp is an honest server of the registrar's chain.
func lookingUp() server {
	rest := serving(registrar(), 1)
	return func(r *http.Request) (*http.Response, error) {
		if strings.Contains(r.URL.Path, "/draws") {
			return stamping("lotto", 5)(r)
		}
		return rest(r)
	}
}

func TestADrawWaitsForAMajorityAndSaysWhy(t *testing.T) {
	_, id := claimOn(registrar(), "lotto", registrar().Due(1))
	for name, bad := range map[string]server{"dead": dead, "silent": silent, "behind": stamping("lotto", 1)} {
		bubble(t, name, func(t *testing.T) {
			var up atomic.Bool
			var told atomic.Int64
			good := lookingUp()
			f := newFleet(good, bad, func(r *http.Request) (*http.Response, error) {
				if up.Load() {
					return good(r)
				}
				return bad(r)
			})
			c := f.clientOf(genesisOf(registrar()), client.WithReport(func(fault *client.ServerError) {
				if errors.Is(fault, client.ErrUnconfirmed) && strings.Contains(fault.Error(), "1 of 3 servers have") {
					told.Add(1)
				}
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := c.Stamp(ctx, id)
			if !errors.Is(err, client.ErrUnconfirmed) || !errors.Is(err, context.DeadlineExceeded) || told.Load() == 0 {
				t.Errorf("it ended with %v, after %d reports", err, told.Load())
			} else if asked := f.lineages.Load(); asked > 2*(int64(time.Minute/(2500*time.Millisecond))+2)+10 {
				t.Errorf("it asked %d times", asked)
			}

			time.AfterFunc(10*time.Second, func() { up.Store(true) })
			start := time.Now()
			if _, err := c.Stamp(t.Context(), id); err != nil || time.Since(start) > 15*time.Second {
				t.Errorf("once a second server is back, it ends after %v with %v", time.Since(start), err)
			}
		})
	}
	bubble(t, "a pinned server is enough", func(t *testing.T) {
		f := newFleet(dead, silent, dead, lookingUp())
		c := chaintest.Must(client.New(genesisOf(registrar()), f.urls(), f.option(), client.WithPinned(f.urls()[3])))
		chaintest.Must(c.Stamp(t.Context(), id))
	})
	bubble(t, "servers that have just restarted name no total, and confirm all the same", func(t *testing.T) {
		good := lookingUp()
		restarted := onLineage(func(r *http.Request) (*http.Response, error) {
			page := registrar().LineagePage(uint64(r.FormValue("from")[0]-'0'), false)
			page.Total = spec.UnknownTotal
			return respond(200, withPins(registrar(), page, r))
		}, good)
		start := time.Now()
		chaintest.Must(newFleet(restarted, restarted, restarted).clientOf(genesisOf(registrar())).Stamp(t.Context(), id))
		if took := time.Since(start); took > 0 {
			t.Errorf("it took %v", took)
		}
	})
}

func TestTheRoundOfADrawWaitsForAMajorityToo(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		_, id := claimOn(registrar(), "lotto", registrar().Due(1))
		f := newFleet(lookingUp(), lookingUp())
		c := f.clientOf(genesisOf(registrar()))
		stamp := chaintest.Must(c.Stamp(t.Context(), id))
		f.replace(1, dead)
		for _, other := range []uint64{4, 8} { // by which it forgets who has confirmed the stamp's block
			time.Sleep(time.Hour)
			chaintest.Must(c.Get(t.Context(), stamp.Round+other))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.Wait(ctx, stamp.Round); !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// A watch that has gone on without a majority is on time, but a thief may be all that it has ever heard.
func TestAWatchThatWentOnUnconfirmedSparesNoDrawItsMajority(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		_, id := claimOn(registrar(), "lotto", registrar().Due(1))
		advanceTo(16)
		c := newFleet(lookingUp(), dead).clientOf(genesisOf(registrar()))
		chaintest.Must(c.Wait(t.Context(), 17))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.Stamp(ctx, id); !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// dated has a server name its time, as every real one does.
func dated(s server) server {
	return func(r *http.Request) (*http.Response, error) {
		response, err := s(r)
		if err == nil && response.Header != nil {
			response.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
		}
		return response, err
	}
}

// Two of three servers fall silent. A client that needs a majority when it is late goes on, and dials for no hearing.
func TestAClientThatIsOnTimeNeedsOneServerWhateverItsClockSays(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Minute, 24 * time.Hour, -time.Hour} {
		bubble(t, skew.String(), func(t *testing.T) {
			leaving := dated(while(func() bool { return current() < 8 }, func(r *http.Request) (*http.Response, error) {
				if current() >= 8 {
					return silent(r)
				}
				return honest(r)
			}))
			f := newFleet(dated(honest), leaving, leaving)
			clock := client.WithClock(func() time.Time { return time.Now().Add(skew) })
			c := f.clientOf(genesisOf(network()), client.WithConfirmations(client.Majority), clock)
			watch(t, c, 1, 7, promised)
			before := f.oneOffs.Load()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			for round := uint64(8); round <= 40; round++ {
				if r, err := c.Wait(ctx, round); err != nil || time.Since(r.Due) > secondsLag+step {
					t.Fatalf("round %d is late (error: %v)", round, err)
				}
			}
			if more := f.oneOffs.Load() - before; more > 0 {
				t.Errorf("its hearings opened %d connections", more)
			}

			time.Sleep(time.Minute) // a break makes it late
			if _, err := c.Wait(ctx, current()+1); !errors.Is(err, client.ErrUnconfirmed) {
				t.Errorf("after a break, it ended with %v", err)
			}
		})
	}
}

func TestAMirrorThatRefusesQuestionsAboutHeightsStillShowsItsHandovers(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		rest := farAndHonest()
		older := func(r *http.Request) (*http.Response, error) {
			if asksForPins(r) {
				return respond(400, nil)
			}
			return rest(r)
		}
		wantChanging(t, newClientOf(changing(), newFleet(older, older)), 25)
		wantConflict(t, errorOf(newClientOf(changing(), newFleet(serving(retired(), 0), older)).Get(t.Context(), 25)))
	})
}

// The other tests' servers are fakes. Only one of these is read, so the other must confirm by its pin.
func TestARealServerAnswersAHearing(t *testing.T) {
	n := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2})
	var urls []string
	for range 2 {
		url, stop := apitest.Live(n, 3)
		t.Cleanup(stop)
		urls = append(urls, url)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := chaintest.Must(client.New(genesisOf(n), urls, client.WithConfirmations(2))).Get(ctx, 1); err != nil {
		t.Error(err)
	}
}

func TestNoClientIsMadeThatCouldNeverHaveItsConfirmations(t *testing.T) {
	for _, count := range []int{-1, 3} {
		urls := []string{"http://0", "http://1", "http://1/"}
		if _, err := client.New(reader(), urls, client.WithConfirmations(count)); err == nil {
			t.Errorf("two servers were taken for %d confirmations", count)
		}
	}
}

// The third server holds no key. It pads each known handover to a whole page, and gives one every 0.6 s.
func TestPaddedPagesOfKnownHandoversHoldNoReadUp(t *testing.T) {
	const handovers = 12
	n := chaintest.New(5, 4, longPastParams)
	for i := range uint64(handovers) {
		n.Change(2+i, spec.Changes{Renewals: n.Renew(2+i, int(i%4))})
	}
	var pages [][]byte
	for _, h := range n.Handovers(1) {
		padded := h.Brief()
		for range 3000 {
			padded.Added = append(padded.Added[:len(padded.Added):len(padded.Added)], h.Added[0])
		}
		pages = append(pages, (&spec.Lineage{Handovers: []*spec.Handover{padded}, Total: 1000}).JSON())
	}
	onFakeClock(t, func(t *testing.T) {
		var asked atomic.Int64
		padder := slow(600*time.Millisecond, func(r *http.Request) (*http.Response, error) {
			return respond(200, pages[(asked.Add(1)-1)%handovers])
		})
		good := archiveOf(n, handovers)
		c, start := newClientOf(n, newFleet(good, good, onLineage(padder, dead))), time.Now()
		chaintest.Must(c.Get(t.Context(), 1))
		if took := time.Since(start); took > promised {
			t.Errorf("beside two prompt honest servers, the read took %v", took)
		}
	})
}

// Liars without keys can make a client late, which costs it handshakes. They must not choose what it asks about.
func TestAMajorityThatLiesAboutTheTimeCostsOneHearing(t *testing.T) {
	for _, ahead := range []time.Duration{24 * time.Hour, 250 * 365 * 24 * time.Hour} {
		for _, away := range []time.Duration{0, 2400 * time.Millisecond, 8 * time.Second} {
			bubble(t, fmt.Sprint(ahead, "/", away), func(t *testing.T) {
				liar := onLineage(slow(away, func(*http.Request) (*http.Response, error) {
					response, _ := respond(200, []byte(`{"handovers":[],"total":0,"pins":[""]}`))
					response.Header.Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
					return response, nil
				}), silent)
				c := newFleet(dated(honest), liar, liar, liar, silent).clientOf(genesisOf(network()))
				watch(t, c, 1, 6, 2500*time.Millisecond) // their dates may come late, and then cost one hearing
				watch(t, c, 7, 40, secondsLag+step)
			})
		}
	}
}

func TestCommitteesAreConfirmedInAHaltThatHasOutlastedTheSealedBlocks(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		c := newFleet(stuckAt(5), stuckAt(5), stuckAt(5)).clientOf(genesisOf(network()), client.WithConfirmations(2))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.Committees(ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestADrawHoldsUpNoOtherRoundOfItsBlock(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		_, id := claimOn(registrar(), "lotto", registrar().Due(1))
		f := newFleet(lookingUp(), lookingUp())
		c := f.clientOf(genesisOf(registrar()))
		stamp := chaintest.Must(c.Stamp(t.Context(), id))
		f.replace(1, dead)
		for _, other := range []uint64{4, 8} { // by which it forgets who has confirmed the stamp's block
			time.Sleep(time.Hour)
			chaintest.Must(c.Get(t.Context(), stamp.Round+other))
		}
		ctx, cancel := context.WithTimeout(t.Context(), promised)
		defer cancel()
		if _, err := c.Get(ctx, (stamp.Round-1)^1+1); err != nil { // the other round of its epoch
			t.Error(err)
		}
	})
}

func TestARegistrationThatLacksConfirmationsSaysSo(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		claim, _ := claimOn(registrar(), "lotto", registrar().Due(1))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := newFleet(lookingUp(), dead).clientOf(genesisOf(registrar())).Register(ctx, claim.Bytes())
		if !errors.Is(err, client.ErrUnconfirmed) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it ended with %v", err)
		}
	})
}
