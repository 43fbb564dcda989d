package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	network = apitest.Network()
	round   = apitest.Round
	get     = apitest.Get
	named   = api.ChainPath(network.Hash())
)

const forever = "public, max-age=31536000, immutable"

// A watched server lets a test wait for its gauges.
type watched struct {
	*apitest.Server
	t        *testing.T
	registry *prometheus.Registry
}

func start(t *testing.T, change ...func(*api.Config)) watched {
	registry := prometheus.NewRegistry()
	return watched{apitest.Start(t, append(change, func(c *api.Config) { c.Registry = registry })...), t, registry}
}

func (s watched) gauge(name string) int {
	for _, family := range chaintest.Must(s.registry.Gather()) {
		if family.GetName() == "tallyglass_http_"+name {
			return int(family.Metric[0].GetGauge().GetValue())
		}
	}
	return -1
}

func (s watched) await(gauge string, want int) {
	s.t.Helper()
	apitest.Eventually(s.t, fmt.Sprint(gauge, " is ", want), func() bool { return s.gauge(gauge) == want })
}

func later(url string) <-chan apitest.Answer {
	answer := make(chan apitest.Answer, 1)
	go func() { answer <- get(url) }()
	return answer
}

func expect(t *testing.T, what string, a apitest.Answer, status int, body []byte) {
	t.Helper()
	if a.Status != status || body != nil && !bytes.Equal(a.Body, body) {
		t.Errorf("%s: got %d %.200q, want %d %.200q", what, a.Status, a.Body, status, body)
	}
}

func TestEveryDocument(t *testing.T) {
	s := start(t)
	s.Open(7)
	shares, seal := apitest.Shares(3), network.Seal(2)
	transcript := network.Transcript(round(7), shares.Commitments).JSON()
	openings := slices.Concat(round(6).Proof.Opening[:], round(7).Proof.Opening[:])
	list := fmt.Appendf(nil, "[%s,%s]\n", round(6).JSON(), round(7).JSON())
	// A resume could still give the second block's rounds other certificates, but not the first's.
	early := network.Transcript(round(3), apitest.Shares(1).Commitments).JSON()
	earlyList := fmt.Appendf(nil, "[%s,%s]\n", round(2).JSON(), round(3).JSON())
	for _, c := range []struct {
		path, caching string
		json, binary  []byte
	}{
		{"/v1/info", forever, network.Info(), network.Info()},
		{"/v1/rounds/2", forever, round(2).JSON(), round(2).Bytes()},
		{"/v1/rounds/2?wait=30s", forever, round(2).JSON(), round(2).Bytes()},
		{"/v1/rounds/latest", "no-cache", round(7).JSON(), round(7).Bytes()},
		{"/v1/rounds/3/transcript", forever, early, early},
		{"/v1/rounds/7/transcript", "no-cache", transcript, transcript},
		{"/v1/rounds/latest/transcript", "no-cache", transcript, transcript},
		{"/v1/rounds?from=2&count=2", forever, earlyList, slices.Concat(round(2).Bytes(), round(3).Bytes())},
		{"/v1/rounds?from=6&count=2", "no-cache", list, slices.Concat(round(6).Bytes(), round(7).Bytes())},
		{"/v1/rounds?from=6&count=3", "no-cache", list, slices.Concat(round(6).Bytes(), round(7).Bytes())},
		{"/v1/epochs/3/shares", forever, network.SharesJSON(shares), slices.Concat(shares.Commitments, shares.Encrypted)},
		{"/v1/history/commitments/3/4", "no-cache", recordsFrom(3, shares.Commitments), recordsFrom(3, shares.Commitments)},
		{"/v1/epochs/1/seal", forever, network.Seal(1).JSON(), network.Seal(1).Bytes()},
		{"/v1/epochs/3/seal", "no-cache", seal.JSON(), seal.Bytes()},
		{"/v1/history/seals/2/9", "no-cache", recordsFrom(2, seal.Bytes()), recordsFrom(2, seal.Bytes())},
		{"/v1/history/openings/6/8", "no-cache", recordsFrom(6, openings), recordsFrom(6, openings)},
	} {
		for accept, want := range map[string][]byte{
			"*/*": c.json, api.Binary + ";q=0.5, application/json": c.json,
			api.Binary: c.binary, "application/json;q=0.1, " + api.Binary: c.binary,
		} {
			what, url := c.path+" as "+accept, s.URL+named+c.path
			// Without its chain, a URL could come to mean something else.
			plain := get(s.URL+c.path, "Accept", accept)
			expect(t, what, plain, 200, want)
			if got := plain.Header.Get("Cache-Control"); got != "no-cache" {
				t.Errorf("%s names no chain, yet says %q", what, got)
			}
			// Go's client would ask for gzip in a GET, and not in a HEAD.
			a := get(url, "Accept", accept, "Accept-Encoding", "identity")
			expect(t, what, a, 200, want)
			caching, vary := c.caching, "Accept"
			if c.path == "/v1/info" { // which has one type, and two encodings
				vary = "Accept-Encoding"
			}
			if !bytes.Equal(want, c.json) { // a cache that ignores Vary may keep it only at a URL of its own
				own := get(url + map[bool]string{false: "?", true: "&"}[strings.Contains(url, "?")] + "binary=true")
				if expect(t, what, own, 200, want); own.Header.Get("Cache-Control") != caching {
					t.Errorf("%s at its own URL: %v", what, own.Header)
				}
				caching = "no-cache"
			}
			if h := a.Header; h.Get("Cache-Control") != caching || h.Get("Vary") != vary || h.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("%s: %v", what, h)
			}
			if got := a.Header.Get("Keep-Alive"); got != "timeout=60" {
				t.Errorf("%s: Keep-Alive is %q", what, got)
			}
			head := apitest.Do("HEAD", url, "Accept", accept)
			if head.Header.Get("Content-Length") != fmt.Sprint(len(want)) || head.Header.Get("ETag") != a.Header.Get("ETag") {
				t.Errorf("HEAD %s: %v", what, head.Header)
			}
			tags := `"0", W/` + a.Header.Get("ETag")
			expect(t, what, get(url, "Accept", accept, "Accept-Encoding", "identity", "If-None-Match", tags), 304, []byte{})
			expect(t, what, get(url, "Accept", accept, "If-None-Match", get(s.URL+"/v1/rounds/1").Header.Get("ETag")), 200, want)
		}
	}
	s.Seal(3)
	for path, want := range map[string]string{
		"/7/transcript": forever, "?from=6&count=2": forever,
		"/latest": "no-cache", "/latest/transcript": "no-cache", "?from=6&count=3": "no-cache",
	} {
		if got := get(s.URL + named + "/v1/rounds" + path).Header.Get("Cache-Control"); got != want {
			t.Errorf("once the third block is sealed, rounds%s says %q", path, got)
		}
	}
}

// A block has four rounds here, and the second block's epochs are 2 and 3.
func TestNoCacheKeepsWhatAResumeCanStillChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Seal(3)
		for _, c := range []struct {
			opened       uint64
			shares, seal string
		}{{4, "no-cache", "no-cache"}, {5, forever, "no-cache"}, {8, forever, "no-cache"}, {9, forever, forever}} {
			s.Open(c.opened)
			for _, epoch := range []string{"2", "3"} {
				for part, want := range map[string]string{"/shares": c.shares, "/seal": c.seal} {
					a := get(s.URL + named + "/v1/epochs/" + epoch + part)
					if got := a.Header.Get("Cache-Control"); a.Status != 200 || got != want {
						t.Errorf("after round %d, epoch %s%s: got %d %q, want %q", c.opened, epoch, part, a.Status, got, want)
					}
				}
			}
		}
	})
}

// Its length is announced before it is rendered, across more digits of round and epoch.
func TestALongRange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(22)
		var list, binary []byte
		for number := uint64(2); number <= 22; number++ {
			list, binary = append(append(list, ','), round(number).JSON()...), append(binary, round(number).Bytes()...)
		}
		url := s.URL + "/v1/rounds?from=2&count="
		for accept, want := range map[string][]byte{"*/*": fmt.Appendf(nil, "[%s]\n", list[1:]), api.Binary: binary} {
			a := get(url+"21", "Accept", accept)
			expect(t, accept, a, 200, want)
			expect(t, "by its tag", get(url+"21", "Accept", accept, "If-None-Match", a.Header.Get("ETag")), 304, []byte{})
			expect(t, "a shorter one", get(url+"20", "Accept", accept, "If-None-Match", a.Header.Get("ETag")), 200, nil)
		}
	})
}

func TestWrongRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(3)
		for status, paths := range map[int][]string{
			400: {
				"/v1/rounds/0", "/v1/rounds/01", "/v1/rounds/-1", "/v1/rounds/+1", "/v1/rounds/", "/v1/rounds/%31", "/v1/rounds/1/",
				"/v1/rounds/18446744073709551615", "/v1/rounds/99999999999999999999999", "/v1/epochs/18446744073709551615/shares",
				"/v1/rounds/1?wait=1h", "/v1/rounds/1?wait=-1s", "/v1/rounds/1?wait=30", "/v1/rounds/1?wait=1s&wait=1s",
				"/v1/rounds/latest?_=123", "/v1/info?wait=1s", "/healthz?_=1", "/v1/rounds", "/v1/rounds?from=1&count=1001", "/v1/rounds?from=1&count=0",
				"/v1/rounds?from=9007199254740991", "/v1/rounds?at=noon", "/v1/rounds?at=1999-01-01T00:00:00Z", "/v1/rounds?from=1&at=2030-01-01T00:00:00Z",
				"/v1/history/openings/2/1", "/v1/history/seals/01/2", "/v1/history/seals/1/2/3",
				"/v1/history/seals/9007199254740991/9007199254740991?wait=1s", "/v1/stream?from=9007199254740991",
			},
			404: {"/", "/metrics", "/debug/pprof/", "/v1/epochs/0/secrets", "/v1/rounds/1000", "/v1/epochs/4/shares", "/v1/history/seals/2/3?wait=0s",
				"/v1/history/secrets/1/2", "/v1/history/seals/1"},
		} {
			for _, path := range paths {
				a := get(s.URL + path)
				expect(t, path, a, status, nil)
				if a.Header.Get("Content-Type") != "application/problem+json" || a.Header.Get("Cache-Control") != "no-store" {
					t.Errorf("%s: %v", path, a.Header)
				}
			}
		}
		expect(t, "POST", apitest.Do("POST", s.URL+"/v1/info"), 405, nil)
		expect(t, "OPTIONS", apitest.Do("OPTIONS", s.URL+"/v1/stream"), 204, nil)
		expect(t, "a huge header", get(s.URL+"/v1/info", "Accept", strings.Repeat("x", 5000)), 431, nil)
		if got := get(s.URL + "/v1/rounds/13").Header.Get("Retry-After"); got != "20" {
			t.Errorf("a round that is 20 s away has Retry-After %q", got)
		}
	})
}

func TestAnotherChainsURLsAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(1)
		for _, path := range []string{"/v1/info", "/v1/rounds/1", "/v1/rounds/2?wait=60s", "/v1/stream", "/healthz"} {
			a := get(s.URL + api.ChainPath(spec.Hash{1}) + path)
			expect(t, path, a, 404, nil)
			if !bytes.Contains(a.Body, fmt.Appendf(nil, `"chain":"%v"`, network.Hash())) || a.Header.Get("Retry-After") != "" {
				t.Errorf("%s: %v %s", path, a.Header, a.Body)
			}
		}
	})
}

func TestAWaitersAnswerIsKeptOnlyIfItsURLNamesTheChain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Seal(2)
		s.Open(1)
		waiters := map[string]<-chan apitest.Answer{
			forever: later(s.URL + named + "/v1/rounds/2?wait=30s"), "no-cache": later(s.URL + "/v1/rounds/2?wait=30s"),
		}
		s.await("waiting", 2)
		s.Open(2)
		for want, waiter := range waiters {
			if got := (<-waiter).Header.Get("Cache-Control"); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	})
}

func TestARoundByItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(5)
		expect(t, "in lower case", get(s.URL+"/v1/rounds?at="+strings.ToLower(network.Due(4).UTC().Format(time.RFC3339))), 302, nil)
		for offset, want := range map[time.Duration]uint64{0: 4, 1999 * time.Millisecond: 4, -time.Millisecond: 3} {
			at := network.Due(4).Add(offset).In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
			response := chaintest.Must(bubble.Client.Get(s.URL + named + "/v1/rounds?at=" + at))
			if body := chaintest.Must(io.ReadAll(response.Body)); !bytes.Equal(body, round(want).JSON()) {
				t.Errorf("at %s: %.60s, want round %d", at, body, want)
			}
			response.Body.Close()
		}
	})
}

func TestTheTickIsQuiet(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(3)
		waiter, next := later(s.URL+"/v1/rounds/4?wait=30s"), later(s.URL+"/v1/rounds/5?wait=30s")
		expect(t, "well before its time", get(s.URL+"/v1/rounds/4"), 404, nil)
		expect(t, "a short wait", get(s.URL+"/v1/rounds/4?wait=1ms"), 404, nil)

		s.SetClock(network.Due(4).Add(-100 * time.Millisecond))
		byTheClock := later(s.URL + "/v1/rounds/4")
		expect(t, "asked not to wait", get(s.URL+"/v1/rounds/4?wait=0s"), 404, nil)
		s.await("waiting", 3)
		s.Open(4)
		expect(t, "the waiter", <-waiter, 200, round(4).JSON())
		expect(t, "latest", get(s.URL+"/v1/rounds/latest"), 200, round(4).JSON())
		expect(t, "by the clock", <-byTheClock, 200, round(4).JSON())

		s.await("waiting", 1)
		s.Open(5)
		expect(t, "the next waiter", <-next, 200, round(5).JSON())

		abandoned := later(s.URL + "/v1/rounds/9?wait=60s")
		s.await("waiting", 1)
		s.Stop()
		if a := <-abandoned; a.Status == 200 {
			t.Errorf("a stopped server answered %s", a.Body)
		}
	})
}

func TestHaltedOrCatchingUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		expect(t, "latest before round 1", get(s.URL+"/v1/rounds/latest"), 404, nil)
		s.Open(3)
		expect(t, "health", get(s.URL+"/healthz"), 200, nil)
		s.SetClock(network.Due(100))
		for path, statuses := range map[string][2]int{ // halted, catching up
			"/healthz": {503, 503}, "/v1/rounds/3": {200, 200}, "/v1/rounds/3/transcript": {200, 200},
			"/v1/rounds/latest": {200, 503}, "/v1/rounds/4": {404, 503}, "/v1/rounds?from=4": {404, 503}, "/v1/epochs/2/seal": {404, 503},
		} {
			for i, status := range statuses {
				s.Behind.Store(i == 1)
				expect(t, path, get(s.URL+path), status, nil)
			}
		}
		s.Behind.Store(true)
		expect(t, "a wait for an overdue round", get(s.URL+"/v1/rounds/4?wait=60s"), 503, nil)
		expect(t, "a stream", get(s.URL+"/v1/stream"), 503, nil)
	})
}

func TestSharesWaitUntilTheirBlockIsCertified(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		if err := s.Store.PutShares(apitest.Shares(0)); err != nil {
			t.Fatal(err)
		}
		expect(t, "decided shares", get(s.URL+"/v1/epochs/0/shares"), 404, nil)
		waiter := later(s.URL + "/v1/history/seals/1/2?wait=30s")
		s.await("waiting", 1)
		s.Seal(1)
		expect(t, "the seal", <-waiter, 200, recordsFrom(1, network.Seal(1).Bytes()))
		expect(t, "sealed shares", get(s.URL+"/v1/epochs/0/shares"), 200, nil)
		expect(t, "a sealed round", get(s.URL+"/v1/history/openings/1/2?wait=0s"), 404, nil)
		expect(t, "a sealed round", get(s.URL+"/v1/history/openings/1/2"), 200, recordsFrom(0))
	})
}

// events opens a stream, and returns a function that expects its next event.
func events(t *testing.T, url, lastID string) func(number uint64) {
	request := chaintest.Must(http.NewRequestWithContext(t.Context(), "GET", url, nil))
	if lastID != "" {
		request.Header.Set("Last-Event-ID", lastID)
	}
	response := chaintest.Must(bubble.Client.Do(request))
	t.Cleanup(func() { response.Body.Close() })
	in := bufio.NewReader(response.Body)
	next := func(want string) {
		t.Helper()
		for ahead, _ := in.Peek(3); string(ahead) == ":\n\n"; ahead, _ = in.Peek(3) {
			in.Discard(3) // a heartbeat, which a slow machine may cause
		}
		got := make([]byte, len(want))
		if _, err := io.ReadFull(in, got); string(got) != want {
			t.Fatalf("got %.80q (%v), want %.80q", got, err, want)
		}
	}
	next(greeting)
	return func(number uint64) { t.Helper(); next(event(number)) }
}

func TestTheStreamHasNoGaps(t *testing.T) {
	s := start(t)
	s.Open(4)
	streams := map[uint64]func(uint64){
		4: events(t, s.URL+"/v1/stream", ""), 1: events(t, s.URL+"/v1/stream?from=1", ""),
		3: events(t, s.URL+"/v1/stream?from=1", "2"), 7: events(t, s.URL+"/v1/stream", "6"),
	}
	s.await("waiting", 4)
	s.Open(9)
	for first, next := range streams {
		for number := first; number <= 9; number++ {
			next(number)
		}
	}
	expect(t, "HEAD", apitest.Do("HEAD", s.URL+"/v1/stream"), 200, nil)
	expect(t, "a bad id", get(s.URL+"/v1/stream", "Last-Event-ID", "x"), 400, nil)
}
