package load

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// serve publishes six rounds from a start, whose epochs it has decided beforehand.
func serve(t *testing.T, start time.Time) (*chaintest.Network, string) {
	network := chaintest.New(1, 4, spec.Params{StartMS: start.UnixMilli(), PeriodMS: 200, RoundsPerEpoch: 2, EpochsPerBlock: 1})
	network.Epoch(3)
	url, stop := apitest.Live(network, 6)
	t.Cleanup(stop)
	return network, url
}

func brief(urls ...string) Config {
	return Config{URLs: urls, Rate: 300, Waiters: 6, Streams: 4, Mix: Mix{3, 3, 3, 1, 1}, Start: time.Now().Add(100 * time.Millisecond), Duration: 800 * time.Millisecond}
}

func TestReadersOutliveADeadServer(t *testing.T) {
	t.Parallel()
	// The start is in the chain's hash, so a slow machine needs a later one.
	network, url := serve(t, time.Now())
	for lead := time.Second; time.Now().After(network.Due(1)); lead *= 2 {
		network, url = serve(t, time.Now().Add(lead))
	}
	apitest.Get(url + "/v1/rounds/1?wait=60s")
	c := brief("http://127.0.0.1:1", url)
	c.Start = network.Due(2)
	r := chaintest.Must(Run(t.Context(), network.Chain, c))
	if r.Wrong+r.Failed+r.Missed+r.Stale > 0 || r.Answered < 100 || r.Deliveries != 40 || r.Moved == 0 || r.Retried == 0 || r.Verified < 5 {
		t.Errorf("%+v", r)
	}
}

// The rounds are old, so each stream ends as soon as it has been asked for.
func TestShippedWaitersAskAgainOnOneConnection(t *testing.T) {
	t.Parallel()
	params := spec.Params{StartMS: time.Now().Add(-time.Minute).UnixMilli(), PeriodMS: 200, RoundsPerEpoch: 2, EpochsPerBlock: 4}
	network := chaintest.New(1, 4, params)
	url, stop := apitest.Live(network, 32)
	defer stop()
	apitest.Get(url + "/v1/rounds/32?wait=60s")
	c := Config{URLs: []string{url}, Waiters: 1, Shipped: true, Start: network.Due(0), Duration: 32 * network.Period()}
	r := chaintest.Must(newRun(network.Chain, c))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w := chaintest.Must(r.newWorker(ctx))
	w.addWaiter(0, c.Start)
	w.loop.Run(ctx)
	r.checker.finish(w.tally)
	if n := w.tally.Counts; w.unfinished > 0 || n[wrong] > 0 || n[connected] != 1 || n[streamsAsked] < 2 || n[sealsAsked] < 4 {
		t.Errorf("%d unfinished, with counts %v: %q", w.unfinished, n, w.tally.Examples)
	}
}

// A frozen server's kernel still takes connections and requests.
// The test runs alone, since the good server must answer within a hedge.
func TestReadsLeaveASilentServerAndStillCheckIt(t *testing.T) {
	network, url := serve(t, time.Now().Add(-2*time.Second))
	apitest.Get(url + "/v1/rounds/6?wait=60s")
	second := network.Open(2).JSON()
	thawed, thaw := context.WithCancel(t.Context())
	frozen := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-thawed.Done()
		w.Header().Set("Content-Length", fmt.Sprint(len(second)))
		w.Write(second)
	}))
	defer frozen.Close()
	defer thaw()
	c := Config{URLs: []string{frozen.URL, frozen.URL, frozen.URL, url}, Rate: 1, Start: time.Now().Add(time.Hour)}
	r := chaintest.Must(newRun(network.Chain, c))
	w := chaintest.Must(r.newWorker(t.Context()))
	at, pool := time.Now().Add(-10*time.Second), new(pool)
	pool.addReader(w)
	w.unfinished++
	pool.offer(read{kind: numbered, round: 1, at: at, queued: time.Now()})
	var thawOnceAnswered func()
	thawOnceAnswered = func() {
		if w.tally.Counts[answered] > 0 {
			thaw()
		} else {
			w.at(time.Now().Add(time.Millisecond), thawOnceAnswered)
		}
	}
	thawOnceAnswered()
	w.loop.Run(t.Context())
	r.checker.finish(w.tally)
	tally := w.tally.round(network.RoundAt(at))
	if took := tally.Reads.Times().Max; took < 10250 || took > 10000+Millis(Grace.Milliseconds()) || tally.Reads.total() != 1 {
		t.Errorf("a read that was 10 s late, and met a silent server, counts as %v ms", took)
	}
	if w.tally.Counts[answered] != 1 || w.tally.Counts[wrong] == 0 {
		t.Errorf("it must be answered once, and the late lie caught: %d, %q", w.tally.Counts[answered], w.tally.Examples)
	}
}

func TestEveryKindOfWrongAnswerIsCaught(t *testing.T) {
	t.Parallel()
	network, url := serve(t, time.Now().Add(-2*time.Second))
	apitest.Get(url + "/v1/rounds/6?wait=60s")
	second := network.Open(2).JSON()
	var served atomic.Int64
	flip := func(body []byte, field string) []byte {
		if i := bytes.LastIndex(body, []byte(field)); i >= 0 {
			body[i+len(field)+9] ^= 1
		}
		return body
	}
	for want, lie := range map[string]func(h http.Header, path string, body []byte) []byte{
		`round \d+: `:      func(_ http.Header, _ string, body []byte) []byte { return flip(body, `"randomness"`) },
		`transcript \d+: `: func(_ http.Header, _ string, body []byte) []byte { return flip(body, `"commitment"`) },
		"two different": func(_ http.Header, _ string, body []byte) []byte {
			return append(body, " "[:served.Add(1)/50%2]...)
		},
		"answered with": func(http.Header, string, []byte) []byte { return second },
		"before it was due": func(_ http.Header, path string, body []byte) []byte {
			if strings.HasSuffix(path, "latest") {
				return []byte(`{"round":9999}`)
			}
			return body
		},
		"may be cached": func(h http.Header, _ string, body []byte) []byte { h.Del("Cache-Control"); return body },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				a := apitest.Get(url + r.RequestURI)
				w.Header()["Retry-After"], w.Header()["Cache-Control"] = a.Header["Retry-After"], a.Header["Cache-Control"]
				body := lie(w.Header(), r.URL.Path, a.Body)
				w.Header().Set("Content-Length", fmt.Sprint(len(body)))
				w.WriteHeader(a.Status)
				w.Write(body)
			}))
			defer liar.Close()
			c := brief(liar.URL)
			c.Waiters, c.Streams = 0, 0
			run := chaintest.Must(newRun(network.Chain, c))
			run.servers[0].served(6) // or until its first answer, a slow server would be asked only for the latest
			if r := chaintest.Must(run.measure(t.Context())).result(); r.Wrong == 0 || !regexp.MustCompile(want).MatchString(fmt.Sprint(r.Examples)) {
				t.Errorf("%d wrong: %q", r.Wrong, r.Examples)
			}
		})
	}
}

func TestWhatNeverCameCountsAsInfinite(t *testing.T) {
	one := &tally{First: 1, Last: 2, Crowd: 50, Rounds: map[uint64]*roundTally{1: {}, 2: {}}}
	for i := range 98 {
		one.Rounds[uint64(1+i%2)].Lag.Add(time.Duration(i+1) * time.Millisecond)
	}
	r := one.result()
	if r.Missed != 2 || r.Lag.P99 != Never || r.Lag.P50 < 50 || r.Lag.P50 > 51 {
		t.Errorf("missed %d, with lag %v", r.Missed, r.Lag)
	}
}

func TestASpoiledRoundIsLaidToWhoeverSpoiledIt(t *testing.T) {
	const long = 7 * time.Second
	for want, round := range map[string]*roundTally{
		"the machine: all 2":              {Stalls: []time.Duration{long, long}},
		"the machine: its host":           {Stalls: []time.Duration{0, 0}, Stolen: 0.4},
		"the machine or the load":         {Stalls: []time.Duration{long}},
		"the load: a part of it was 7000": {Stalls: []time.Duration{0, long}},
		"the load: a part of it was 6000": {Stalls: []time.Duration{0, 0}, Behind: 6 * time.Second},
		"the servers":                     {Stalls: []time.Duration{time.Second, time.Second}},
	} {
		healthy := new(roundTally)
		healthy.Lag.Add(time.Millisecond)
		sum := chaintest.Must(merge([]*tally{{First: 1, Last: 2, Crowd: 1, Rounds: map[uint64]*roundTally{1: round, 2: healthy}}}))
		if rounds := sum.result().Rounds; !strings.HasPrefix(rounds[0].Spoiled, want) || rounds[1].Spoiled != "" {
			t.Errorf("want %q and nothing, got %q and %q", want, rounds[0].Spoiled, rounds[1].Spoiled)
		}
	}
}

func TestTheScheduleKeepsItsRateAndBursts(t *testing.T) {
	chain := apitest.Network().Chain
	s := newSchedule(chain, Config{Rate: 30000, Burst: 3}, 3, 1)
	var all, early float64
	for at := chain.Due(1); at.Before(chain.Due(6)); at = s.after(at) {
		if all++; at.Sub(chain.Due(chain.RoundAt(at))) < 200*time.Millisecond {
			early++
		}
	}
	if math.Abs(all/100000-1) > 0.02 || math.Abs(early/all-0.25) > 0.01 {
		t.Errorf("%v reads in 10 s, %v of them in bursts", all, early)
	}
}

func TestALargeLoadIsSplitWhole(t *testing.T) {
	whole := Config{URLs: []string{"a", "b"}, Rate: 300001, Connections: 3001, Waiters: 30001, Streams: 10001}
	var sum Config
	for _, part := range whole.split() {
		if part.Connections+part.crowdConnections() > processConnections || part.Rate > 0 && part.Waiters > 0 {
			t.Errorf("a part is %+v", part)
		}
		sum.Rate, sum.Connections, sum.Waiters, sum.Streams = sum.Rate+part.Rate, sum.Connections+part.Connections, sum.Waiters+part.Waiters, sum.Streams+part.Streams
	}
	if sum.URLs = whole.URLs; fmt.Sprint(sum) != fmt.Sprint(whole) {
		t.Errorf("the parts add up to %+v", sum)
	}
}

func TestListsFavourBusyServersAndFitTheirFiles(t *testing.T) {
	c := Config{URLs: make([]string, 24), Busy: 3}
	var first, listed [24]int
	for client := range 40000 {
		list := c.ListOf(client)
		first[list[0]]++
		if slices.Sort(list); len(slices.Compact(list)) != 8 {
			t.Fatalf("client %d lists %v", client, c.ListOf(client))
		}
		for _, server := range list {
			listed[server]++
		}
	}
	if slices.Min(first[:3]) < 4*slices.Max(first[3:]) || slices.Max(listed[:]) > 17000 {
		t.Errorf("they are first in %v lists, and in %v in all", first, listed)
	}
}

func TestEachClientHasItsOwnAddress(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, netip.MustParseAddrPort(r.RemoteAddr).Addr())
	}))
	defer server.Close()
	r := chaintest.Must(newRun(apitest.Network().Chain, Config{URLs: []string{server.URL}, OwnAddresses: true}))
	defer r.checker.finish(newTally())
	w := chaintest.Must(r.newWorker(t.Context()))
	g := &gathering{worker: w, outcomes: map[string]int{}, names: map[uint64]string{}}
	for _, client := range []int{0, 1, 240, 240 * 16, 900000} {
		w.unfinished++
		w.dial(r.servers[0], r.identityOf(client), g).send("/", -1, "")
	}
	w.loop.Run(t.Context())
	if len(g.outcomes) != 5 {
		t.Errorf("five clients were told their addresses: %v", g.outcomes)
	}
}
