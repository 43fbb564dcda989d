package client_test

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const pastBlocks, firstForged = 120, 231

// longPast's first committee has made pastBlocks blocks of two rounds, and the second has taken over.
var (
	longPastParams = spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 1}
	longPast       = sync.OnceValue(func() *chaintest.Network {
		n := chaintest.New(5, 4, longPastParams)
		n.Change(pastBlocks, spec.Changes{Renewals: n.Renew(pastBlocks, 0)})
		return n
	})
	// otherPast has other values from round firstForged on.
	otherPast = sync.OnceValue(func() *chaintest.Network {
		n := chaintest.New(5, 4, longPastParams)
		n.Epoch(n.EpochOf(firstForged - 1))
		return n.DealOtherwise()
	})
	// otherValues is what the first committee of changing could make of its own time.
	otherValues = sync.OnceValue(func() *chaintest.Network { return chaintest.New(3, 7, changingParams).DealOtherwise() })
	pastAnswers sync.Map
)

// archived makes each round only once.
func archived(n *chaintest.Network, number int) string {
	key := [2]any{n, number}
	if _, ok := pastAnswers.Load(key); !ok {
		pastAnswers.Store(key, string(n.Open(uint64(number)).JSON()))
	}
	body, _ := pastAnswers.Load(key)
	return body.(string)
}

// archiveOf serves ranges too.
func archiveOf(n *chaintest.Network, shown uint64) server {
	rest := serving(n, shown)
	round := func(number int) string { return archived(n, number) }
	return func(r *http.Request) (*http.Response, error) {
		var number int
		_, path, _ := strings.Cut(r.URL.RequestURI(), "/v1/")
		if _, err := fmt.Sscanf(path, "rounds/%d", &number); err == nil {
			return respond(200, []byte(round(number)))
		} else if _, err := fmt.Sscanf(path, "rounds?from=%d", &number); err == nil {
			return respond(200, []byte("["+round(number)+","+round(number+1)+","+round(number+2)+"]"))
		}
		return rest(r)
	}
}

func TestRetiredKeysForgeNoRoundOfTheirOwnTime(t *testing.T) {
	if otherValues().Open(1).Randomness == changing().Open(1).Randomness {
		t.Fatal("the forgery has the true value")
	}
	calls := map[string]func(*testing.T, *client.Client) error{
		"Get":        func(t *testing.T, c *client.Client) error { return errorOf(c.Get(t.Context(), 1)) },
		"Transcript": func(t *testing.T, c *client.Client) error { return errorOf(c.Transcript(t.Context(), 1)) },
		"Wait": func(t *testing.T, c *client.Client) error {
			advanceTo(30)
			return errorOf(c.Wait(t.Context(), 1))
		},
	}
	for name, call := range calls {
		bubble(t, name, func(t *testing.T) {
			c := newClientOf(changing(), newFleet(serving(otherValues(), 0), farAndHonest()))
			wantConflict(t, call(t, c))
			wantConflict(t, errorOf(c.Get(t.Context(), 25)))
		})
	}
	bubble(t, "a forger that shows the true seal when it is asked again", func(t *testing.T) {
		forger, truthful := serving(otherValues(), 0), serving(changing(), 3)
		var first sync.Once
		twoFaced := func(r *http.Request) (*http.Response, error) {
			answer := forger
			if isSeal(r) {
				answer = truthful
				first.Do(func() { answer = forger })
			}
			return answer(r)
		}
		wantConflict(t, errorOf(newClientOf(changing(), newFleet(twoFaced, farAndHonest())).Get(t.Context(), 1)))
	})
	bubble(t, "a stale latest round", func(t *testing.T) {
		advanceTo(30)
		stale := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return respond(200, otherValues().Open(1).JSON())
			}
			return serving(otherValues(), 0)(r)
		}
		busy := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return dead(r)
			}
			return farAndHonest()(r)
		}
		wantConflict(t, errorOf(newClientOf(changing(), newFleet(stale, busy)).Latest(t.Context())))
	})
	bubble(t, "in a watch", func(t *testing.T) {
		advanceTo(4 * pastBlocks)
		f := newFleet(archiveOf(otherPast(), 0), slow(100*time.Millisecond, archiveOf(longPast(), 1)))
		for r, err := range newClientOf(longPast(), f).Watch(t.Context(), firstForged-2) {
			if err != nil {
				wantConflict(t, err)
			} else if r.Number >= firstForged {
				t.Fatal("it gave a forged round")
			}
		}
	})
}

// By this clock the first handover is still to come, but no handover is known so early.
func TestASlowClockLetsNoForgeryOfThePastThrough(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		forger := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return respond(200, otherValues().Open(1).JSON())
			}
			return serving(otherValues(), 0)(r)
		}
		busy := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return dead(r)
			}
			return farAndHonest()(r)
		}
		slowClock := client.WithClock(func() time.Time { return changing().Due(1).Add(-time.Hour) })
		c := newClientOf(changing(), newFleet(forger, busy), slowClock)
		wantConflict(t, errorOf(c.Latest(t.Context())))
	})
}

// By this clock round 1 is the newest, and the first handover is eight rounds away, as a true one may be.
func TestAClockThatStandsJustBeforeAHandoverLetsNoForgeryThrough(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		forger := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return respond(200, otherValues().Open(1).JSON())
			}
			return serving(otherValues(), 0)(r)
		}
		slowClock := client.WithClock(func() time.Time { return changing().Due(1) })
		c := newClientOf(changing(), newFleet(forger, farAndHonest()), slowClock)
		r, err := c.Latest(t.Context())
		if err != nil || spec.Hash(r.Randomness) != changing().Open(r.Number).Randomness {
			wantConflict(t, err)
		}
	})
}

// The forger's stream is the quicker. By the clock, each round is just due.
func TestAStreamsRoundIsComparedWhateverTheClockSays(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1000)
		slowClock := client.WithClock(func() time.Time { return changing().Due(1) })
		forger := func(r *http.Request) (*http.Response, error) {
			if isStream(r) {
				return streamOf(r, func() uint64 { return 1 }, func(uint64) []byte { return otherValues().Open(1).JSON() })
			} else if strings.HasSuffix(r.URL.Path, "/epochs/0/seal") {
				return serving(otherValues(), 0)(r)
			}
			return serving(changing(), 3)(r)
		}
		c := newClientOf(changing(), newFleet(forger, farAndHonest()), slowClock)
		wantConflict(t, errorOf(c.Wait(t.Context(), 1)))
	})
}

// handingOver has blocks of a minute, and its second committee begins at round 121.
var handingOver = sync.OnceValue(func() *chaintest.Network {
	n := chaintest.New(7, 4, spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 15})
	n.Change(4, spec.Changes{Renewals: n.Renew(4, 0)})
	return n
})

// onTime streams each round of handingOver when it is due.
func onTime(shown uint64) server {
	n := handingOver()
	rest := archiveOf(n, shown)
	return func(r *http.Request) (*http.Response, error) {
		if isStream(r) {
			head := func() uint64 { return n.RoundAt(time.Now()) }
			return streamOf(r, head, func(number uint64) []byte { return []byte(archived(n, int(number))) })
		}
		return rest(r)
	}
}

func TestATrueHandoverCostsAWatchNoDelayAndNoHandshake(t *testing.T) {
	if testing.Short() {
		t.Skip("it checks hundreds of rounds")
	}
	for name, shown := range map[string]uint64{"it is known long before": 1, "a seal shows it": 0} {
		bubble(t, name, func(t *testing.T) {
			good, mute := startMirrors(t, 4, onTime(shown)), startMirror(t, silent)
			c := append(good, mute).clientOf(genesisOf(handingOver()))
			var before int64
			for r, err := range c.Watch(t.Context(), 1) {
				if err != nil {
					t.Fatal(err)
				} else if late := time.Since(r.Due); r.Number > 1 && late > secondsLag+step {
					t.Errorf("round %d came %v late", r.Number, late)
				}
				if r.Number == 40 { // no stream is new
					before = good.handshakes()
				} else if r.Number == 95 {
					break
				}
			}
			if more := good.handshakes() - before; more > 0 || len(c.Chain().Committees()) != 2 {
				t.Errorf("%d more handshakes, and %d committees", more, len(c.Chain().Committees()))
			}
		})
	}
}

// In the halt, both of the silent server's chances run out: the one for its lineage, and the one for its seal.
func TestASilentServerCostsTheEndOfAHaltBeforeAHandoverLessThanASecond(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		n, over := changing(), time.Now().Add(30*time.Second)
		head := func() uint64 {
			if time.Now().Before(over) {
				return min(2, n.RoundAt(time.Now()))
			}
			return 3
		}
		rest := serving(n, 1)
		good := func(r *http.Request) (*http.Response, error) {
			if isStream(r) {
				return streamOf(r, head, func(number uint64) []byte { return n.Open(number).JSON() })
			} else if isLineage(r) || isSeal(r) {
				return rest(r)
			}
			return respond(404, nil)
		}
		c := newClientOf(n, newFleet(good, silent))
		for number := uint64(1); number <= 3; number++ {
			chaintest.Must(c.Wait(t.Context(), number))
		}
		if late := time.Since(over); late >= time.Second {
			t.Errorf("the round came %v after the halt", late)
		}
	})
}

// The second server tells of the handover while the first one's stream is still fetching the next block's seal.
func TestAServerIsNotAskedAgainForTheSealThatItsStreamFetched(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var asked atomic.Int64
		unaware, aware := serving(changing(), 0), serving(changing(), 1)
		first := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/epochs/0/seal") {
				asked.Add(1)
			} else if isSeal(r) {
				return slow(time.Second, unaware)(r)
			}
			return unaware(r)
		}
		second := func(r *http.Request) (*http.Response, error) {
			if asked.Load() == 0 {
				return unaware(r)
			}
			return slow(step, aware)(r)
		}
		c := newClientOf(changing(), newFleet(first, second))
		wantChanging(t, c, 1)
		if got, committees := asked.Load(), len(c.Chain().Committees()); got > 1 || committees != 2 {
			t.Errorf("%d requests for the seal, and %d committees", got, committees)
		}
	})
}

func TestASilentServerCostsTheLatestRoundBeforeAHandoverLessThanASecond(t *testing.T) {
	byEitherRule(t, "", true, func(t *testing.T, rule client.Option, limit time.Duration) {
		advanceTo(1)
		start, rest := time.Now(), serving(changing(), 1)
		good := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return respond(200, changing().Open(1).JSON())
			}
			return rest(r)
		}
		_, err := newClientOf(changing(), newFleet(good, silent), rule).Latest(t.Context())
		if took := time.Since(start); err != nil || took >= limit {
			t.Errorf("it took %v (error: %v)", took, err)
		}
	})
}

func TestAReportHoldsNoRoundThatHasNotBeenCompared(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(30)
		stale := func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				return respond(200, otherValues().Open(1).JSON())
			}
			return serving(otherValues(), 0)(r)
		}
		var faults []error
		report := client.WithReport(func(fault *client.ServerError) { faults = append(faults, fault) })
		newClientOf(changing(), newFleet(stale, dead), report).Latest(t.Context())
		if all := errors.Join(faults...); all == nil || errors.As(all, new(*client.StaleError)) {
			t.Errorf("the forged round was reported, or nothing was: %v", all)
		}
	})
}

// The committee in office seals these blocks, so nothing compares them. The forger is the nearest server.
func TestRetiredKeysSealNoBlockAfterTheirTime(t *testing.T) {
	other := chaintest.New(5, 4, longPastParams)
	other.Epoch(pastBlocks - 2)
	other.DealOtherwise().Change(pastBlocks, spec.Changes{Renewals: other.Renew(pastBlocks, 0)})
	uncertified := longPast().Block(pastBlocks + 2)
	uncertified[0].Certificate = make([]byte, len(uncertified[0].Certificate))
	blocks := map[string][]spec.Epoch{"their last block": other.Block(pastBlocks), "a successor's block": uncertified}
	for name, block := range blocks {
		bubble(t, name, func(t *testing.T) {
			forger := func(r *http.Request) (*http.Response, error) {
				if isSeal(r) {
					return respond(200, other.BackdatedSeal(block).JSON())
				} else if isLineage(r) { // it lacks the successor's keys, with which the test's network would sign pins
					return respond(200, other.LineageJSON(1, false))
				}
				return archiveOf(other, 1)(r)
			}
			round := other.FirstRound(block[0].Header.Epoch)
			c := newClientOf(longPast(), newFleet(forger, slow(100*time.Millisecond, archiveOf(longPast(), 1))))
			chaintest.Must(0, c.Chain().VerifyLineage(longPast().LineageJSON(1, false)))
			if r, err := c.Get(t.Context(), round); err != nil || !slices.Equal(r.JSON(), longPast().Open(round).JSON()) {
				t.Errorf("it did not give the true round (error: %v)", err)
			}
		})
	}
}

func TestRetiredKeysForgeNoStampOfTheirOwnTime(t *testing.T) {
	forged := chaintest.New(3, 7, changingParams).DealOtherwise()
	claim := chaintest.Claim(forged.Hash(), "mallory", "lotto", forged.Due(1), "a list")
	id := claim.ID(forged.Hash())
	forged.Register(2, claim)
	forged.Change(2, spec.Changes{Renewals: forged.Renew(2, 1, 4)}) // which is the true first handover
	stamping := func(n *chaintest.Network, through uint64, seals *chaintest.Network) server {
		rest := onLineage(serving(changing(), 3), serving(seals, 0))
		return func(r *http.Request) (*http.Response, error) {
			if strings.Contains(r.URL.Path, "/draws/") {
				return respond(200, fmt.Appendf(nil, `{"stamp":"%x"}`, n.Stamp(id, through).Bytes()))
			}
			return rest(r)
		}
	}
	lookUp := func(t *testing.T, servers ...server) error {
		return errorOf(newClientOf(changing(), newFleet(servers...)).Stamp(t.Context(), beacon.DrawID(id)))
	}
	for name, through := range map[string]uint64{"pending": 1, "final": 2} {
		bubble(t, name, func(t *testing.T) {
			truthful := stamping(changing(), through, changing())
			wantConflict(t, lookUp(t, stamping(forged, through, changing()), slow(100*time.Millisecond, truthful)))
			if err := lookUp(t, truthful, truthful); err != nil {
				t.Errorf("the true stamp: %v", err)
			}
		})
	}
	bubble(t, "silent servers cost less than a second", func(t *testing.T) {
		start := time.Now()
		alone := onLineage(serving(forged, 1), stamping(forged, 2, forged))
		_, err := newClientOf(changing(), newFleet(silent, silent, silent, alone), anyOne).Stamp(t.Context(), beacon.DrawID(id))
		if took := time.Since(start); err != nil || took >= time.Second {
			t.Errorf("it took %v (error: %v)", took, err)
		}
	})
}

// A server that has restarted in a halt cannot say whether an overdue draw has been drawn.
func TestAStampIsTakenFromARefusal(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		n := chaintest.New(3, 7, changingParams)
		claim := chaintest.Claim(n.Hash(), "ann", "lotto", n.Due(1), "a list")
		n.Register(2, claim)
		id := claim.ID(n.Hash())
		refusal := fmt.Appendf(nil, `{"status":503,"detail":"catching up","stamp":"%x"}`, n.Stamp(id, 2).Bytes())
		c := newClientOf(n, newFleet(onLineage(serving(n, 0), always(503, refusal))))
		if stamp, err := c.Stamp(t.Context(), beacon.DrawID(id)); err != nil || !stamp.Final {
			t.Errorf("it gave no final stamp (error: %v)", err)
		}
	})
}

// keyless are servers that hold no key, and so must stop nobody.
func keyless(n *chaintest.Network) map[string]server {
	onSeals := func(s server) server {
		rest := archiveOf(n, 1)
		return func(r *http.Request) (*http.Response, error) {
			if isSeal(r) {
				return s(r)
			}
			return rest(r)
		}
	}
	altered := n.Seal(1)
	altered.Epochs[0].Certificate = altered.NextCertificate
	pinning := func(header spec.Header, certificate spec.Certificate) server {
		page := n.LineagePage(1, false)
		page.Pins = []spec.Hex{append(header.Bytes(), certificate...)}
		return onLineage(always(200, page.JSON()), archiveOf(n, 1))
	}
	unsigned := n.Seal(1).NextHeader
	unsigned.Previous[0] ^= 1
	return map[string]server{"silent on pins": onLineage(silent, archiveOf(n, 1)),
		"with an altered pin":      pinning(unsigned, n.Seal(1).NextCertificate),
		"with another block's pin": pinning(n.Seal(2).NextHeader, n.Seal(2).NextCertificate),
		"silent":                   silent, "dead": dead, "just in time": slow(700*time.Millisecond, archiveOf(n, 1)),
		"silent on seals": onSeals(silent), "with an altered seal": onSeals(always(200, altered.JSON())),
		"with another block's seal":              onSeals(always(200, n.Seal(2).JSON())),
		"late with its lineage, and then silent": onLineage(slow(700*time.Millisecond, archiveOf(n, 1)), silent)}
}

func TestBadServersCostAReadOfARetiredBlockLessThanASecond(t *testing.T) {
	for name, bad := range keyless(longPast()) {
		byEitherRule(t, name, name == "silent" || name == "silent on pins" || name == "dead", func(t *testing.T, rule client.Option, limit time.Duration) {
			start := time.Now()
			_, err := newClientOf(longPast(), newFleet(bad, bad, bad, archiveOf(longPast(), 1)), rule).Get(t.Context(), 1)
			if took := time.Since(start); err != nil || took >= limit {
				t.Errorf("it took %v (error: %v)", took, err)
			}
		})
	}
}

func TestABlockIsComparedOnceAndOnlyIfItsSealIsARetiredCommittees(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		f := newFleet(farAndHonest(), farAndHonest(), farAndHonest())
		c := newClientOf(changing(), f)
		advanceTo(30)
		for _, step := range []struct{ round, seals int64 }{{1, 1}, {2, 1}, {4, 1}, {17, 2}, {25, 3}} {
			chaintest.Must(c.Get(t.Context(), uint64(step.round)))
			if got := f.seals.Load(); got != step.seals || f.lineages.Load() != 3 {
				t.Errorf("%d seals and %d lineages were asked for, after round %d", got, f.lineages.Load(), step.round)
			}
		}
	})
}

func TestAServerThatGaveNoSealIsAskedAgain(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		back := time.Now().Add(3 * time.Second) // after the first hearing
		c := newClientOf(changing(), newFleet(serving(otherValues(), 0), func(r *http.Request) (*http.Response, error) {
			if (isSeal(r) || asksForPins(r)) && time.Now().Before(back) {
				return dead(r)
			}
			return farAndHonest()(r)
		}))
		c.Get(t.Context(), 1)
		time.Sleep(time.Minute)
		wantConflict(t, errorOf(c.Get(t.Context(), 1)))
	})
}

// readAtOnce reads a round of each of the first blocks.
func readAtOnce(t *testing.T, c *client.Client, blocks int) []error {
	errs := make([]error, blocks)
	var reads sync.WaitGroup
	for block := range errs {
		reads.Go(func() { errs[block] = errorOf(c.Get(t.Context(), uint64(2*block+1))) })
	}
	reads.Wait()
	return errs
}

func TestABurstOfOldReadsIsComparedInTime(t *testing.T) {
	for _, name := range []string{"silent", "just in time"} {
		bubble(t, name, func(t *testing.T) {
			start := time.Now()
			f := newFleet(keyless(longPast())[name], archiveOf(longPast(), 1))
			errs := readAtOnce(t, newClientOf(longPast(), f), pastBlocks)
			if took := time.Since(start); took > promised || slices.ContainsFunc(errs, func(e error) bool { return e != nil }) {
				t.Errorf("it took %v (errors: %v)", took, errs)
			}
		})
	}
	bubble(t, "a seal that waits for its turn still counts", func(t *testing.T) {
		f := newFleet(archiveOf(otherPast(), 0), slow(600*time.Millisecond, archiveOf(longPast(), 1)))
		const blocks = pastBlocks - 2 // the lineage alone refuses a forgery of the last two
		wantConflict(t, readAtOnce(t, newClientOf(longPast(), f), blocks)[blocks-1])
	})
}

func TestAWatchCatchesUpAcrossAHandoverBesideASilentServer(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(4 * pastBlocks)
		start := time.Now()
		c := newClientOf(longPast(), newFleet(archiveOf(longPast(), 1), silent))
		for r, err := range c.Watch(t.Context(), 2*pastBlocks-40) {
			if err != nil || time.Since(start) > promised {
				t.Fatalf("it has taken %v (error: %v)", time.Since(start), err)
			} else if r.Number == 2*pastBlocks+4 {
				break
			}
		}
	})
}

// The other tests replace the transport. On a busy machine the true seal may be late, and then stops the client afterwards.
func TestSealsAreComparedOverTLS(t *testing.T) {
	var urls []string
	roots := x509.NewCertPool()
	for _, s := range []server{serving(otherValues(), 0), serving(changing(), 3)} {
		mirror := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(w, chaintest.Must(s(r)).Body)
		}))
		defer mirror.Close()
		roots.AddCert(mirror.Certificate())
		urls = append(urls, mirror.URL)
	}
	trust := client.AdjustTransport(func(to *http.Transport) { to.TLSClientConfig.RootCAs = roots })
	c := chaintest.Must(client.New(genesisOf(changing()), urls, trust, client.InOrder(urls)))
	apitest.Eventually(t, "the conflict", func() bool { return errors.Is(errorOf(c.Get(t.Context(), 1)), client.ErrConflict) })
}

// The keeper has no key. It has only kept the seal that a resume replaced, with a round that fits it.
func TestASecondSealOfTheSameHeadersStopsNoClientThatHoldsTheFirst(t *testing.T) {
	n := changing()
	keeper := func(r *http.Request) (*http.Response, error) {
		seal, round := n.OtherFirstSeal(), n.Open(2)
		if strings.HasSuffix(r.URL.Path, "/epochs/0/seal") {
			return respond(200, seal.JSON())
		} else if strings.HasSuffix(r.URL.Path, "/rounds/2") {
			round.Proof.Certificate = seal.Epochs[0].Certificate
			return respond(200, round.JSON())
		}
		return serving(n, 3)(r)
	}
	for name, turns := range map[string][]server{"held": {keeper, serving(n, 3)}, "shown": {serving(n, 3), keeper}} {
		bubble(t, "the kept seal is "+name, func(t *testing.T) {
			turn := make(chan server, 1)
			c := newClientOf(n, newFleet(func(r *http.Request) (*http.Response, error) {
				present := <-turn
				turn <- present
				return present(r)
			}))
			turn <- turns[0]
			chaintest.Must(c.Get(t.Context(), 2))
			<-turn
			turn <- turns[1]
			if _, err := c.Get(t.Context(), 2); err != nil {
				t.Error(err)
			}
			wantChanging(t, c, 13)
		})
	}
}

// A resume can replace the block that seals another, and the new one may pin other certificates of the same headers.
// Anybody may have kept the first seal, and every value is the same in both.
func TestTwoSealsOfOneBlockAreNoConflict(t *testing.T) {
	n, seal := changing(), changing().OtherFirstSeal()
	if err := n.CheckSeal(seal); err != nil || slices.Equal(seal.Epochs[0].Certificate, n.Block(1)[0].Certificate) {
		t.Fatalf("the second seal is the first, or is not valid: %v", err)
	}
	keeper := func(r *http.Request) (*http.Response, error) {
		if isSeal(r) {
			time.Sleep(100 * time.Millisecond)
			return respond(200, seal.JSON())
		}
		return dead(r)
	}
	bubble(t, "a read", func(t *testing.T) {
		r, err := newClientOf(n, newFleet(serving(n, 3), keeper)).Get(t.Context(), 1)
		if err != nil || spec.Hash(r.Randomness) != n.Open(1).Randomness {
			t.Errorf("it gives %v and %v", r, err)
		}
	})
}

// The forger leaves its seal with the client, gives no round that fits it, and is truthful from then on.
func TestAForgedSealThatIsKeptEndsInAConflict(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		forger, truthful := serving(otherValues(), 0), serving(changing(), 3)
		var first sync.Once
		planting := func(r *http.Request) (*http.Response, error) {
			answer := truthful
			if isSeal(r) {
				first.Do(func() { answer = forger })
			}
			return answer(r)
		}
		c := newClientOf(changing(), newFleet(planting, farAndHonest()))
		_, _ = c.Get(t.Context(), 1) // this may end before the client knows who has retired
		time.Sleep(time.Minute)
		wantConflict(t, errorOf(c.Get(t.Context(), 1)))
	})
}

// withOtherFirstSeal holds the first block with other certificates, as a resume or a retired quorum's keys can make it.
func withOtherFirstSeal(n *chaintest.Network) server {
	seal, rest := n.OtherFirstSeal(), serving(n, uint64(len(n.Handovers(1))))
	return func(r *http.Request) (*http.Response, error) {
		if strings.HasSuffix(r.URL.Path, "/epochs/0/seal") {
			return respond(200, seal.JSON())
		} else if strings.HasSuffix(r.URL.Path, "/rounds/1") {
			round := n.Open(1)
			round.Proof.Certificate = seal.Epochs[0].Certificate
			return respond(200, round.JSON())
		}
		return rest(r)
	}
}

func TestASealInMemoryGivesWayOnlyToAnotherOfTheSameHeaders(t *testing.T) {
	n := changing()
	for name, c := range map[string]struct {
		first server
		taken bool
	}{"the same headers": {withOtherFirstSeal(n), true}, "other headers": {serving(otherValues(), 0), false}} {
		bubble(t, name, func(t *testing.T) {
			var replaced atomic.Bool
			reader := newClientOf(n, newFleet(func(r *http.Request) (*http.Response, error) {
				if replaced.Load() {
					return serving(n, 3)(r)
				}
				return c.first(r)
			}))
			chaintest.Must(reader.Get(t.Context(), 1))
			replaced.Store(true)
			r, err := reader.Get(t.Context(), 2)
			if (err == nil) != c.taken || (c.taken && !slices.Equal(r.JSON(), n.Open(2).JSON())) {
				t.Errorf("once the server's seal is another, the read ends with %v", err)
			}
		})
	}
}
