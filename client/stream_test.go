package client_test

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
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
)

// onStreams is honest but for its streams.
func onStreams(s server) server {
	return func(r *http.Request) (*http.Response, error) {
		if isStream(r) {
			return s(r)
		}
		return honest(r)
	}
}

// repeating sends a text for as long as anybody reads it, and counts the bytes.
func repeating(text string, sent *atomic.Int64) server {
	return func(r *http.Request) (*http.Response, error) {
		return writing(r, func(w io.Writer) {
			for n, err := 0, error(nil); err == nil; sent.Add(int64(n)) {
				n, err = io.WriteString(w, text)
			}
		})
	}
}

// giving streams what it likes in place of each round.
func giving(round func(uint64) []byte) server {
	return func(r *http.Request) (*http.Response, error) { return streamOf(r, current, round) }
}

func withOtherOpening(round uint64) []byte {
	r := network().Open(round)
	r.Proof.Opening = network().Open(round + 1).Proof.Opening
	return r.JSON()
}

func TestAHostileStreamCostsLittleTimeAndMemory(t *testing.T) {
	var sent atomic.Int64
	for name, hostile := range map[string]server{
		"an endless line":         onStreams(repeating("data: 0123456789abcdef", &sent)),
		"endless other lines":     onStreams(repeating("id: 0123456789abcdef0123456789abcdef\n", &sent)),
		"a flood of heartbeats":   onStreams(repeating(":\n\n", &sent)),
		"a flood of one round":    onStreams(repeating(string(copyOf(served(3))), &sent)),
		"the round before":        onStreams(giving(func(n uint64) []byte { return served(n - 1) })),
		"the round after":         onStreams(giving(func(n uint64) []byte { return served(n + 1) })),
		"another round's opening": onStreams(giving(withOtherOpening)),
		"whole rounds":            onStreams(repeating(fmt.Sprintf("id: 3\ndata: %s\n\n", served(3)), &sent)),
		"only heartbeats":         stuckAt(2),
		"no head":                 onStreams(silent),
		"an empty answer":         onStreams(always(200, nil)),
		"a false seal":            sealing(always(200, network().Seal(20).JSON())),
		"no seal":                 sealing(always(404, nil)),
		"a silent seal":           sealing(silent),
	} {
		for place := range 2 {
			bubble(t, fmt.Sprintf("%s/in place %d", name, place), func(t *testing.T) {
				sent.Store(0)
				advanceTo(2)
				c := newFleet(slices.Insert([]server{honest}, place, hostile)...).client()
				watch(t, c, 3, 20, secondsLag+step)
				if got := sent.Load(); got > 20<<20 {
					t.Errorf("the client read %d bytes", got)
				}
			})
		}
	}
}

func TestAFalseCopyIsReportedEvenIfATrueOneCameFirst(t *testing.T) {
	for _, place := range []int{0, 1, 7} {
		bubble(t, fmt.Sprint("in place ", place), func(t *testing.T) {
			advanceTo(2)
			f := newFleet(slices.Insert(slices.Repeat([]server{honest}, 7), place, onStreams(giving(withOtherOpening)))...)
			var named atomic.Bool
			watch(t, f.client(client.WithReport(func(fault *client.ServerError) {
				if named.Store(true); fault.URL != f.urls()[place] || !errors.Is(fault, beacon.ErrInvalid) {
					t.Error(fault)
				}
			})), 3, 12, secondsLag+step)
			if !named.Load() {
				t.Error("the liar was not reported")
			}
		})
	}
}

// sealing is honest but for its seals.
func sealing(s server) server {
	return func(r *http.Request) (*http.Response, error) {
		if isSeal(r) {
			return s(r)
		}
		return honest(r)
	}
}

func TestBadServersCostAWaiterABoundedTime(t *testing.T) {
	// The client starts half a period before the round is due.
	for name, test := range map[string]struct {
		bad     server
		allowed time.Duration
	}{
		"dead": {dead, time.Second}, "busy": {always(503, nil), time.Second}, "endless": {endless, time.Second},
		"silent": {silent, promised - period/2}, "stale": {stuckAt(2), promised - period/2},
	} {
		bubble(t, name, func(t *testing.T) {
			advanceTo(8)
			f := newFleet(append(slices.Repeat([]server{test.bad}, 6), honest)...)
			watch(t, f.client(), 9, 9, max(test.allowed, firstWithoutAMajority))
		})
		bubble(t, name+", with any one", func(t *testing.T) {
			advanceTo(8)
			watch(t, newFleet(append(slices.Repeat([]server{test.bad}, 6), honest)...).client(anyOne), 9, 9, test.allowed)
		})
		bubble(t, name+", unless a good one is pinned", func(t *testing.T) {
			advanceTo(8)
			f := newFleet(append(slices.Repeat([]server{test.bad}, 39), honest)...)
			c := chaintest.Must(client.New(reader(), f.urls()[:39], f.option(), client.WithPinned(f.urls()[39])))
			watch(t, c, 9, 20, secondsLag+step)
		})
	}
}

func TestServersWhoseHandshakesHangCostASingleCallABoundedTime(t *testing.T) {
	for hung, allowed := range map[int]time.Duration{1: time.Second, 2: time.Second, 39: promised} {
		bubble(t, fmt.Sprint(hung), func(t *testing.T) {
			advanceTo(1)
			all := startMirrors(t, 40, honest)
			for _, m := range all[:hung] {
				m.silent.Store(true)
			}
			start := time.Now()
			r, err := all.clientOf(reader()).Get(t.Context(), 1)
			if wantRound(t, 1, r, err); time.Since(start) >= allowed {
				t.Errorf("it took %v", time.Since(start))
			}
		})
	}
}

func TestBadServersThatShakeHandsCostLessThanASecond(t *testing.T) {
	for kind, bad := range map[string]server{"silent": silent, "forging": forger, "stale": stuckAt(2), "busy": always(503, nil)} {
		byEitherRule(t, kind, kind == "silent" || kind == "busy", func(t *testing.T, rule client.Option, limit time.Duration) {
			advanceTo(9)
			start := time.Now()
			r, err := append(startMirrors(t, 6, bad), startMirror(t, honest)).clientOf(reader(), rule).Latest(t.Context())
			if wantRound(t, 9, r, err); time.Since(start) >= limit {
				t.Errorf("it took %v", time.Since(start))
			}
		})
	}
}

// buffering is a proxy that sends nothing until an answer is whole, except perhaps its head.
func buffering(passesHead bool) server {
	return func(r *http.Request) (*http.Response, error) {
		response, _ := honest(r)
		if passesHead && isStream(r) {
			return writing(r, func(w io.Writer) {
				body, _ := io.ReadAll(response.Body)
				w.Write(body)
			})
		}
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		return respond(response.StatusCode, body)
	}
}

func TestRoundsComeThroughAProxyThatBuffers(t *testing.T) {
	for _, passesHead := range []bool{false, true} {
		for _, count := range []int{1, 3} {
			bubble(t, fmt.Sprint(count, " servers/passing the head ", passesHead), func(t *testing.T) {
				c := newFleet(slices.Repeat([]server{buffering(passesHead)}, count)...).client()
				watch(t, c, 1, 2, promised-period)
				watch(t, c, 3, 40, step)
			})
		}
	}
}

// A compressor that is not flushed holds events back until its answer ends.
func TestRoundsComeThroughAProxyThatCompresses(t *testing.T) {
	for _, flushes := range []bool{true, false} {
		bubble(t, fmt.Sprint("flushing ", flushes), func(t *testing.T) {
			c := startMirrors(t, 2, onStreams(func(r *http.Request) (*http.Response, error) {
				plain, _ := honest(r)
				response, _ := writing(r, func(w io.Writer) {
					packed := gzip.NewWriter(w)
					defer packed.Close()
					for lines := bufio.NewScanner(plain.Body); lines.Scan(); {
						if fmt.Fprintln(packed, lines.Text()); flushes {
							packed.Flush()
						}
					}
				})
				response.Header = http.Header{"Content-Encoding": {"gzip"}}
				return response, nil
			})).client()
			watch(t, c, 1, 2, promised-period)
			watch(t, c, 3, 20, secondsLag+step)
		})
	}
}

// After a halt, a block's seal and its first round may appear together.
func TestASealThatComesLateNeedsNoConnectionOfItsOwn(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		all := startMirrors(t, 2, sealing(func(r *http.Request) (*http.Response, error) {
			var epoch uint64
			fmt.Sscanf(r.URL.Path, "/chains/"+network().Hash().String()+"/v1/epochs/%d/seal", &epoch)
			if network().FirstRound(epoch) > current() {
				return respond(404, nil)
			}
			return honest(r)
		}))
		watch(t, all.client(), 1, 20, step)
		if got := all.dials(); got != 2 {
			t.Errorf("%d connections", got)
		}
	})
}

func TestAStreamCrossesHandoversWithNoLag(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		others := slow(100*time.Millisecond, serving(changing(), 0))
		all := startMirrors(t, 2, func(r *http.Request) (*http.Response, error) {
			if isStream(r) {
				return streamOf(r, current, func(n uint64) []byte { return changing().Open(n).JSON() })
			}
			return others(r)
		})
		c := all.clientOf(chaintest.Must(beacon.ParseInfo(changing().Info())))
		for number := uint64(1); number <= 30; number++ {
			if late := time.Since(wantChanging(t, c, number).Due); late > step {
				t.Errorf("round %d came %v late", number, late)
			}
		}
		if got := all.dials(); got > 3 {
			t.Errorf("%d connections", got)
		}
	})
}

func TestAllCallersShareOneStreamFromEachMirror(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(30)
		all := startMirrors(t, 4, honest)
		c := all.client()
		var callers sync.WaitGroup
		follow := func(from uint64, dawdle, allowed time.Duration) {
			next := from
			for r, err := range c.Watch(t.Context(), from) {
				wantRound(t, next, r, err)
				if late := time.Since(r.Due); next > 30 && late > allowed {
					t.Errorf("round %d came %v late to the watch from %d", next, late, from)
				}
				r.Randomness = beacon.Hash{} // which must not reach the others
				if next++; next > 70 {
					return
				}
				time.Sleep(dawdle)
			}
		}
		for range 20 {
			callers.Go(func() { follow(31, 0, step) })
		}
		time.Sleep(period)
		callers.Go(func() { watch(t, c, 65, 65, step) })
		callers.Go(func() { follow(1, 0, period) })
		callers.Go(func() { follow(32, 2*period, time.Hour) })
		advanceTo(70)
		if got := all.dials(); got > 4+2 { // for the streams, and for reads
			t.Errorf("%d connections", got)
		}
		callers.Wait()
	})
}

func TestADistantRoundDoesNotHoldUpANearOne(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		c := newFleet(honest, honest, honest).client()
		var callers sync.WaitGroup
		callers.Go(func() { watch(t, c, 60, 60, step) })
		advanceTo(5)
		watch(t, c, 6, 10, step)
		callers.Wait()
	})
}

func TestStreamsCloseWhenNobodyWaits(t *testing.T) {
	for name, s := range map[string]server{"in health": honest, "in a halt": stuckAt(4), "in an outage": while(func() bool { return current() <= 4 }, honest)} {
		bubble(t, name, func(t *testing.T) {
			f := newFleet(s, s, s)
			c := f.client()
			watch(t, c, 1, 4, step)
			ctx, cancel := context.WithTimeout(t.Context(), period/2)
			defer cancel()
			if _, err := c.Wait(ctx, 5); !errors.Is(err, context.DeadlineExceeded) || f.open.Load() < 2 {
				t.Fatalf("with %d streams: %v", f.open.Load(), err)
			}
			time.Sleep(10 * time.Second)
			open, before := f.open.Load(), f.lineages.Load()
			time.Sleep(time.Hour)
			if open != 0 || f.lineages.Load() != before {
				t.Errorf("%d streams were left, and %d more were begun", open, f.lineages.Load()-before)
			}
		})
	}
}

func TestAMirrorThatStreamsButStallsNewConnectionsCostsReadsLittle(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		all := startMirrors(t, 3, honest)
		c := all.client()
		watch(t, c, 1, 4, step)
		all[0].handshakeTime.Store(int64(10 * time.Second))
		defer time.Sleep(time.Minute) // for the last of those handshakes
		for number := uint64(5); number < 20; number++ {
			watch(t, c, number, number, step)
			start := time.Now()
			r, err := client.GetFromServers(t.Context(), c, 1)
			if wantRound(t, 1, r, err); time.Since(start) > 250*time.Millisecond {
				t.Errorf("a read took %v", time.Since(start))
			}
		}
	})
}

func TestAMirrorCannotSendItsClientsToAnother(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(1)
		all := mirrors{startMirror(t, func(r *http.Request) (*http.Response, error) {
			response, err := respond(http.StatusFound, nil)
			response.Header.Set("Location", "https://1.example.com"+r.URL.RequestURI())
			return response, err
		}), startMirror(t, honest)}
		c := all.client(client.InOrder(all.urls()[:1]))
		if _, err := c.Get(t.Context(), 1); !errors.Is(err, client.ErrUnavailable) || all[1].dials.Load() > 0 {
			t.Errorf("the other was dialled %d times: %v", all[1].dials.Load(), err)
		}
	})
}

// All mirrors are honest. The caller reads an old round whose seal shares a slot with the present one.
func TestReadingThePastDelaysNoRound(t *testing.T) {
	bubble(t, "", func(t *testing.T) {
		advanceTo(256 + 8) // 64 blocks of 4 rounds
		all := startMirrors(t, 3, honest)
		c := all.client()
		watch(t, c, 256+9, 256+9, time.Minute)
		for round := uint64(256 + 10); round < 256+30; round++ {
			c.Get(t.Context(), round-256)
			watch(t, c, round, round, secondsLag+step)
		}
		if got := all.dials(); got > 3+1 { // the streams', and the reads'
			t.Errorf("%d connections", got)
		}
	})
}

// One of three mirrors is hostile. Its streams are perfect, so it stays the first, and reads go to it.
func TestOneMirrorThatStreamsWellButAnswersBadlyFailsNoRead(t *testing.T) {
	for kind, bad := range map[string]server{"silent": silent, "not yet": always(404, nil), "busy": always(503, nil)} {
		for _, trip := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
			for _, rate := range []int{5, 50, 500} {
				if rate > 50 && testing.Short() { // the race detector would need minutes for their signatures
					continue
				}
				bubble(t, fmt.Sprint(kind, "/", trip, "/", rate), func(t *testing.T) {
					advanceTo(2)
					good := func(r *http.Request) (*http.Response, error) {
						if isStream(r) {
							return honest(r)
						}
						return slow(trip, honest)(r)
					}
					c := newFleet(func(r *http.Request) (*http.Response, error) {
						if strings.HasSuffix(r.URL.Path, "/rounds/1") {
							return bad(r)
						}
						return honest(r)
					}, good, good).client()
					var all sync.WaitGroup
					all.Go(func() { watch(t, c, 3, 12, time.Minute) })
					time.Sleep(3 * time.Second)
					var failed atomic.Int64
					for range 10 * rate {
						all.Go(func() {
							if _, err := c.Get(t.Context(), 1); err != nil {
								failed.Add(1)
							}
						})
						time.Sleep(time.Second / time.Duration(rate))
					}
					if all.Wait(); failed.Load() > 0 {
						t.Errorf("%d of %d reads failed", failed.Load(), 10*rate)
					}
				})
			}
		}
	}
}
