package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// In these tests the forgers hold the retired keys of the first committee, and answer at once.
// An honest server knows better, and is a little further away.

func genesisOf(n *chaintest.Network) *beacon.Chain { return chaintest.Must(beacon.ParseInfo(n.Info())) }

func newClientOf(n *chaintest.Network, f *fleet, options ...client.Option) *client.Client {
	return f.clientOf(genesisOf(n), options...)
}

func farAndHonest() server { return slow(100*time.Millisecond, serving(changing(), 3)) }

func wantConflict(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrConflict) {
		t.Errorf("the forgery was not caught: %v", err)
	}
}

// onLineage gives the requests for the lineage to one server, and the rest to another.
func onLineage(lineage, rest server) server {
	return func(r *http.Request) (*http.Response, error) {
		if isLineage(r) {
			return lineage(r)
		}
		return rest(r)
	}
}

func TestAFirstWaitComparesEveryServersLineage(t *testing.T) {
	for name, round := range map[string]uint64{"by a read": 24, "by a stream": 25} {
		bubble(t, name, func(t *testing.T) {
			time.Sleep(time.Until(changing().Due(25)))
			f := newFleet(append(slices.Repeat([]server{serving(retired(), 0)}, 7), farAndHonest())...)
			// If the true lineage comes before any forged seal, the forgers are only servers that lie.
			r, err := newClientOf(changing(), f).Wait(t.Context(), round)
			if err != nil || !slices.Equal(r.JSON(), changing().Open(round).JSON()) {
				wantConflict(t, err)
			}
		})
	}
}

func TestAnswersWaitForThePagesThatCameInTime(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := newClientOf(changing(), newFleet(serving(retired(), 0), farAndHonest()))
		time.AfterFunc(step, func() { client.CheckSlowly(c, 3*time.Second) })
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

// The honest server needs two requests for its lineage. A forger could hide the second page.
func TestALongLineageIsComparedToItsEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs hundreds of handovers")
	}
	long := chaintest.New(3, 4, spec.Params{StartMS: changingParams.StartMS, BlocksPerTerm: 1})
	certify := long.QuorumSigner()
	for height, size := uint64(2), 0; size < spec.MaxLineageSize/8+1000; height++ { // a little over one page
		old := long.Newest()
		next := chaintest.Must(old.Next(height, spec.Changes{Renewals: long.Renew(height, 3)}))
		last := spec.Header{Chain: long.Hash(), Epoch: next.Since - 1, Committee: old.ID(), NextCommittee: next.ID()}
		h := next.NewHandover(last, certify(last))
		chaintest.Must(0, long.Extend(h))
		size += len(h.Brief().Bytes())
	}
	onFakeClock(t, func(t *testing.T) {
		pages := func(r *http.Request) (*http.Response, error) {
			return respond(200, long.LineageJSON(chaintest.Must(strconv.ParseUint(r.FormValue("from"), 10, 64)), false))
		}
		c := newClientOf(long, newFleet(slow(400*time.Millisecond, pages)))
		client.AwaitComparison(t.Context(), c)
		if got, want := len(c.Chain().Committees()), len(long.Committees()); got != want {
			t.Errorf("answers were let go when %d of %d committees were known", got, want)
		}
	})
}

func TestAClientThatMayHaveMissedAHandoverComparesBeforeItAnswers(t *testing.T) {
	// start returns a client that has read a round. The members change once it has.
	start := func(t *testing.T, options ...client.Option) (c *client.Client, change func()) {
		var changed atomic.Bool
		forger, after := serving(retired(), 0), farAndHonest()
		c = newClientOf(changing(), newFleet(forger, forger, func(r *http.Request) (*http.Response, error) {
			if changed.Load() {
				return after(r)
			}
			return forger(r)
		}), options...)
		chaintest.Must(c.Get(t.Context(), 1))
		return c, func() { changed.Store(true) }
	}
	bubble(t, "it was idle", func(t *testing.T) {
		c, change := start(t)
		change()
		time.Sleep(48 * time.Hour)
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
	bubble(t, "its machine slept while it had streams", func(t *testing.T) {
		var slept atomic.Int64
		c, change := start(t, client.WithClock(func() time.Time { return time.Now().Add(time.Duration(slept.Load())) }))
		chaintest.Must(c.Wait(t.Context(), 44))
		change()
		slept.Store(int64(48 * time.Hour))
		wantConflict(t, errorOf(c.Wait(t.Context(), 44)))
	})
}

// The caller's clock is corrected by an hour just after a comparison, so it shows that one as new an hour later.
func TestAClockThatIsSetBackMakesNoComparisonLastLonger(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var setBack atomic.Int64
		f := newFleet(serving(retired(), 0), serving(retired(), 0))
		c := newClientOf(changing(), f, client.WithClock(func() time.Time { return time.Now().Add(-time.Duration(setBack.Load())) }))
		chaintest.Must(c.Get(t.Context(), 1))
		setBack.Store(int64(time.Hour))
		time.Sleep(time.Hour)
		f.replace(1, farAndHonest())
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

func TestAServerThatNamedNoTotalIsAskedAgain(t *testing.T) {
	bubble(t, "it had started on an old folder", func(t *testing.T) {
		var caughtUp atomic.Bool
		forger, after := serving(retired(), 0), farAndHonest()
		before := onLineage(always(200, (&spec.Lineage{Total: spec.UnknownTotal}).JSON()), always(503, nil))
		c := newClientOf(changing(), newFleet(forger, forger, func(r *http.Request) (*http.Response, error) {
			if caughtUp.Load() {
				return after(r)
			}
			return before(r)
		}))
		chaintest.Must(c.Get(t.Context(), 1))
		time.Sleep(time.Minute) // by which the first hearing has given up on it
		caughtUp.Store(true)
		time.Sleep(time.Hour)
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

func TestAnAnswerThatIsOnlyTheBestToBeHadWaitsForTheComparisonToo(t *testing.T) {
	bubble(t, "a latest round that is a little stale", func(t *testing.T) {
		time.Sleep(time.Until(changing().Due(25).Add(time.Second)))
		forged := serving(retired(), 0)
		forger := func(r *http.Request) (*http.Response, error) {
			if isSeal(r) || isLineage(r) {
				return forged(r)
			}
			return respond(200, retired().Open(24).JSON())
		}
		c := newClientOf(changing(), newFleet(forger, forger, farAndHonest()))
		go c.Get(t.Context(), 24) // so that the client counts as running, and asks only two
		time.Sleep(time.Millisecond)
		wantConflict(t, errorOf(c.Latest(t.Context())))
	})
	bubble(t, "a stamp that is not final", func(t *testing.T) {
		_, id := claimOn(retired(), "lotto", retired().Due(25))
		stamp := always(200, fmt.Appendf(nil, `{"stamp":"%x"}`, retired().Stamp([24]byte(id), 8).Bytes()))
		f := newFleet(onLineage(serving(retired(), 0), stamp), onLineage(farAndHonest(), dead))
		wantConflict(t, errorOf(newClientOf(changing(), f).Stamp(t.Context(), id)))
	})
}

// The nearest server holds no key. It only says that the members have never changed.
func TestNoServerCanCutTheCommitteesShort(t *testing.T) {
	for _, away := range []time.Duration{50 * time.Millisecond, 3 * time.Second} {
		bubble(t, fmt.Sprint(away), func(t *testing.T) {
			f := newFleet(serving(changing(), 0), slow(away, serving(changing(), 3)))
			if committees, err := newClientOf(changing(), f).Committees(t.Context()); len(committees) != 4 {
				t.Errorf("got %d committees of 4, and %v", len(committees), err)
			}
		})
	}
}

// endlessLineage holds no key. Each of its pages has one handover from the first committee to itself.
func endlessLineage(n *chaintest.Network) server {
	id := n.Committee(0).ID()
	circle := []*spec.Handover{{Header: spec.Header{Committee: id, NextCommittee: id}}}
	return slow(time.Second, always(200, (&spec.Lineage{Handovers: circle, Total: 1 << 50}).JSON()))
}

// A look-up waits for every server. This one's stamp names an unknown committee, so it is asked for its lineage.
func TestNoLineageHoldsACallForLong(t *testing.T) {
	_, id := claimOn(changing(), "lotto", changing().Due(25))
	stamp := changing().Stamp([24]byte(id), 8).Bytes()
	answer := func(stamp []byte) server { return always(200, fmt.Appendf(nil, `{"stamp":"%x"}`, stamp)) }
	good := onLineage(serving(changing(), 3), answer(stamp))
	stamp[spec.HeaderSize+40] ^= 1
	var asked atomic.Uint64
	for name, lineage := range map[string]server{
		"one that runs in a circle": endlessLineage(changing()),
		"the true one, a handover at a time": slow(35*time.Second, func(r *http.Request) (*http.Response, error) {
			return respond(200, (&spec.Lineage{Handovers: changing().Handovers(1)[asked.Add(1)%3:][:1], Total: 1 << 50}).JSON())
		}),
	} {
		bubble(t, name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
			defer cancel()
			c := newClientOf(changing(), newFleet(good, onLineage(lineage, answer(stamp))), anyOne)
			if _, err := c.Stamp(ctx, id); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Minute)
		})
	}
}

// A wait for an old round opens no stream, so no stream would ask the honest mirror in the comparison's place.
func TestASlowHandshakeDoesNotCancelTheComparison(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		time.Sleep(time.Until(changing().Due(40)))
		all := mirrors{startMirror(t, serving(retired(), 0)), startMirror(t, serving(changing(), 3))}
		all[1].handshakeTime.Store(int64(time.Second))
		c := all.clientOf(genesisOf(changing()))
		c.Wait(t.Context(), 24)
		time.Sleep(2 * time.Second)
		wantConflict(t, errorOf(c.Wait(t.Context(), 25)))
	})
}

// The first server is asked too, though it has given the very round, since the client has been idle.
func TestAServerThatGaveNoLineageIsAskedAgainWithin90Seconds(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(serving(retired(), 0), serving(retired(), 0), dead)
		c := newClientOf(changing(), f)
		chaintest.Must(c.Get(t.Context(), 25))
		getAfter90Seconds := func(questions int64) {
			time.Sleep(90 * time.Second)
			before := f.lineages.Load()
			c.Get(t.Context(), 25)
			if time.Sleep(time.Second); f.lineages.Load()-before != questions {
				t.Errorf("it asked for %d lineages", f.lineages.Load()-before)
			}
		}
		getAfter90Seconds(3 + 2) // the dead one has been asked twice more by then
		f.replace(2, serving(changing(), 3))
		getAfter90Seconds(3)
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

// The members change just after the client's last comparison, and their old keys are stolen as soon as they retire.
func TestAHandoverSinceTheLastComparisonAllowsNoForgery(t *testing.T) {
	for _, later := range []time.Duration{4 * period, time.Hour} { // the first is a block
		for _, away := range []time.Duration{0, 700 * time.Millisecond} {
			bubble(t, fmt.Sprint(later, " later/", away, " away"), func(t *testing.T) {
				f := newFleet(serving(retired(), 0), serving(retired(), 0))
				c := newClientOf(changing(), f)
				chaintest.Must(c.Get(t.Context(), 1))
				time.Sleep(later)
				f.replace(1, slow(away, serving(changing(), 3)))
				// If the true lineage comes before any forged seal, the forger is only a server that lies.
				r, err := c.Get(t.Context(), 25)
				if away > 0 || err != nil || !slices.Equal(r.JSON(), changing().Open(25).JSON()) {
					wantConflict(t, err)
				}
			})
		}
	}
}

// Round 8 is the first committee's last. The honest server has given round 6, of the epoch before.
func TestAServersRoundCoversOnlyTheNextEpoch(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var changed atomic.Bool
		forger, after := serving(retired(), 0), farAndHonest()
		f := newFleet(func(r *http.Request) (*http.Response, error) {
			if changed.Load() {
				return onLineage(after, dead)(r)
			}
			return forger(r)
		}, forger)
		c := newClientOf(changing(), f)
		chaintest.Must(c.Get(t.Context(), 6))
		changed.Store(true)
		time.Sleep(time.Hour)
		wantConflict(t, errorOf(c.Get(t.Context(), 9)))
	})
}

// While the client is idle, the committee whose rounds it has had retires, and its keys rewrite an earlier block.
// Blocks are short here, so that takes well under a minute.
func TestAServersRoundsCoverNothingAfterABreak(t *testing.T) {
	forgeAfterABreak(t, time.Hour, 30)
	forgeAfterABreak(t, 40*time.Second, 8)
}

func forgeAfterABreak(t *testing.T, idle time.Duration, handover uint64) {
	bubble(t, idle.String(), func(t *testing.T) {
		const missed = 4 // rounds, whose seals the client does not hold
		n := chaintest.New(5, 4, longPastParams)
		n.Change(handover, spec.Changes{Renewals: n.Renew(handover, 0)})
		var changed atomic.Bool
		phase := func(after server) server {
			before := serving(n, 0)
			return func(r *http.Request) (*http.Response, error) {
				if changed.Load() {
					return after(r)
				} else if isStream(r) {
					head := func() uint64 { return n.RoundAt(time.Now()) }
					return streamOf(r, head, func(number uint64) []byte { return n.Open(number).JSON() })
				}
				return before(r)
			}
		}
		forger := serving(chaintest.New(5, 4, longPastParams).DealOtherwise(), 0)
		c := newClientOf(n, newFleet(phase(forger), phase(slow(100*time.Millisecond, serving(n, 1)))))
		advanceTo(missed)
		chaintest.Must(c.Wait(t.Context(), missed+1))
		chaintest.Must(c.Wait(t.Context(), missed+2))
		time.Sleep(idle)
		changed.Store(true)
		if r, err := c.Get(t.Context(), 1); err != nil || !slices.Equal(r.JSON(), n.Open(1).JSON()) {
			wantConflict(t, err)
		}
	})
}

func TestAWatcherSeldomAsksTheServersThatItFollows(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(honest, honest)
		c := f.client()
		watch(t, c, 1, 4, step)
		asked := func() int64 { return f.lineages.Load() + f.seals.Load() }
		before := asked()
		const blocks = 9
		if watch(t, c, 5, 40, step); asked()-before > 2*blocks || f.oneOffs.Load() > 0 {
			t.Errorf("it asked for %d lineages and seals, %d on new connections", asked()-before, f.oneOffs.Load())
		}
	})
}

// The tests that count a reader's handshakes switch comparisons off, so this one bounds what those add.
func TestAReaderAsksEachServerAboutOnceInANotice(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const notice, lasts = 4 * period, 30 * period
		advanceTo(1)
		f := newFleet(honest, honest, honest, honest)
		stop := keepReading(t, f.client())
		time.Sleep(lasts)
		stop()
		if most := 3 * int64(lasts/(notice*2/3)+1); f.oneOffs.Load() > most || f.lineages.Load() > most/3*4 {
			t.Errorf("it asked for %d lineages, %d on new connections", f.lineages.Load(), f.oneOffs.Load())
		}
	})
}

func TestComparisonsWithASilentServerDelayNoRound(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var asked atomic.Int64
		counted := func(r *http.Request) (*http.Response, error) {
			if r.Close { // as the requests of a comparison are, and those of a stream are not
				asked.Add(1)
			}
			return silent(r)
		}
		c := newFleet(honest, honest, counted).client()
		watch(t, c, 1, 30, step)
		if most := int64(30*period/(4*period*2/3)) + 1; asked.Load() > most {
			t.Errorf("it was asked %d times, want at most %d", asked.Load(), most)
		}
		watch(t, c, 60, 60, step) // no round comes in between
	})
}

func TestNoCommitteesAreListedOnTheWordOfAServerThatIsCatchingUp(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		behind := always(200, (&spec.Lineage{Total: spec.UnknownTotal}).JSON())
		committees, err := newClientOf(changing(), newFleet(behind)).Committees(t.Context())
		if !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %d committees of 4, and %v", len(committees), err)
		}
		committees, err = newClientOf(changing(), newFleet(behind, farAndHonest())).Committees(t.Context())
		if len(committees) != 4 {
			t.Errorf("beside a good server, got %d committees of 4, and %v", len(committees), err)
		}
	})
}

// The clock moves on by minutes during the first comparison, as it does when the process is paused.
func TestADeadServersSecondComparisonDoesNotEndTheFirst(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var paused atomic.Int64
		f := newFleet(slow(2*step, serving(retired(), 0)), farAndHonest(), dead)
		c := newClientOf(changing(), f, client.WithClock(func() time.Time { return time.Now().Add(time.Duration(paused.Load())) }))
		time.AfterFunc(step, func() { paused.Store(int64(155 * time.Second)) })
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

// Each call begins a comparison while the one before still waits for the silent server.
func TestOverlappingComparisonsHoldNoAnswerUp(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		c := newFleet(honest, honest, silent).client()
		var calls sync.WaitGroup
		calls.Go(func() {
			began := time.Now()
			if _, err := c.Get(t.Context(), 1); err != nil || time.Since(began) > time.Second {
				t.Errorf("the read took %v (error: %v)", time.Since(began), err)
			}
		})
		for range 40 {
			time.Sleep(time.Second / 2)
			calls.Go(func() { c.Committees(t.Context()) })
		}
		calls.Wait()
	})
}

// The honest server has given round 2, so nobody asks it before the forger's lineage has been taken. It answers each
// request in time, but not two in a row.
func TestAForgedLineageCostsAnHonestServerNoSecondRequest(t *testing.T) {
	longFork := chaintest.New(3, 7, changingParams)
	for height := range uint64(4) {
		longFork.Change(2+height, spec.Changes{Renewals: longFork.Renew(2+height, int(height))})
	}
	onFakeClock(t, func(t *testing.T) {
		var changed atomic.Bool
		before, after := serving(retired(), 0), slow(500*time.Millisecond, serving(changing(), 3))
		forger := serving(longFork, 4)
		phase := func(later server) server {
			return func(r *http.Request) (*http.Response, error) {
				if changed.Load() {
					return later(r)
				}
				return before(r)
			}
		}
		c := newClientOf(changing(), newFleet(phase(after), phase(forger)))
		chaintest.Must(c.Get(t.Context(), 2))
		changed.Store(true)
		time.Sleep(time.Hour)
		wantConflict(t, errorOf(c.Get(t.Context(), 25)))
	})
}

// The client idles through the true handovers. The honest server is catching up, so it names no total and refuses
// streams. The forger's stream teaches a longer lineage, and holds its round back until the other has been dialled.
func TestAStreamsOpeningPassesForNoComparisonThatItHasNotMade(t *testing.T) {
	longFork := chaintest.New(3, 7, changingParams)
	for height := range uint64(2) {
		longFork.Change(2+height, spec.Changes{Renewals: longFork.Renew(2+height, int(height))})
	}
	for name, holdsAfter := range map[string]time.Duration{
		"it holds the first handover": 0, "it gets that just after it was dialled": 700 * time.Millisecond,
	} {
		bubble(t, name, func(t *testing.T) {
			wakes := changing().Due(25).Add(-2 * period)
			before, forged := serving(retired(), 0), serving(longFork, 2)
			forger := func(r *http.Request) (*http.Response, error) {
				if time.Now().Before(wakes) {
					return before(r)
				} else if isStream(r) {
					return slow(900*time.Millisecond, forged)(r)
				}
				return forged(r)
			}
			behind := func(r *http.Request) (*http.Response, error) {
				if time.Now().Before(wakes) {
					return before(r)
				} else if !isLineage(r) {
					return respond(503, nil)
				}
				page := &spec.Lineage{Total: spec.UnknownTotal}
				if r.FormValue("from") == "1" && time.Since(wakes) >= holdsAfter {
					page.Handovers = changing().Handovers(1)[:1]
				}
				return respond(200, page.JSON())
			}
			c := newClientOf(changing(), newFleet(slow(step, forger), behind))
			chaintest.Must(c.Get(t.Context(), 2))
			for time.Now().Before(wakes) { // after a break, it would compare before it opened a stream
				client.NoteRoundFromEveryServer(c, 2)
				time.Sleep(min(period, time.Until(wakes)))
			}
			wantConflict(t, errorOf(c.Wait(t.Context(), 25)))
		})
	}
}

// The dead server is due for a comparison every few rounds, and the streams make requests while they linger.
func TestStreamsThatLingerBeginNoComparison(t *testing.T) {
	for last := uint64(9); last < 21; last++ {
		bubble(t, fmt.Sprint(last), func(t *testing.T) {
			var asked atomic.Int64
			c := newFleet(honest, honest, honest, func(r *http.Request) (*http.Response, error) {
				if r.Close { // as the requests of a comparison are
					asked.Add(1)
				}
				return dead(r)
			}).clientOf(reader())
			watch(t, c, 1, last, time.Second)
			time.Sleep(step)
			before := asked.Load()
			if time.Sleep(time.Minute); asked.Load() > before {
				t.Error("a comparison began after the last call")
			}
		})
	}
}
