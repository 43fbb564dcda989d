package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	greeting  = "retry: 1000\n\n"
	heartbeat = ":\n\n"
)

func event(number uint64) string {
	return fmt.Sprintf("id: %d\ndata: %s\n", number, round(number).JSON())
}

// period changes the API's idea of the period, and not the store's. A long one keeps a slow machine from causing a heartbeat.
func period(d time.Duration) func(*api.Config) {
	return func(c *api.Config) {
		c.Chain = chaintest.Must(spec.NewChain(c.Chain.Genesis))
		c.Chain.PeriodMS = d.Milliseconds() // afterwards, so that the chain keeps its hash
	}
}

// A streamer asks for one stream after another on a single connection.
type streamer struct {
	t    *testing.T
	conn net.Conn
	in   *bufio.Reader
	body io.Reader
}

func newStreamer(t *testing.T, url string) *streamer {
	conn := dial(t, url)
	conn.SetDeadline(time.Now().Add(time.Minute))
	return &streamer{t: t, conn: conn, in: bufio.NewReader(conn)}
}

// open returns once the stream has spoken.
func (s *streamer) open(query, version string) *streamer {
	s.t.Helper()
	fmt.Fprintf(s.conn, "GET /v1/stream?%s HTTP/%s\r\nHost: x\r\n\r\n", query, version)
	s.body = chaintest.Must(http.ReadResponse(s.in, nil)).Body
	got := make([]byte, len(greeting))
	if io.ReadFull(s.body, got); string(got) != greeting {
		s.t.Fatalf("the stream begins with %q", got)
	}
	return s
}

func (s *streamer) wantRest(want string) {
	s.t.Helper()
	if got, err := io.ReadAll(s.body); string(got) != want || err != nil {
		s.t.Fatalf("got %d bytes, %.80q (%v), want %d, %.80q", len(got), got, err, len(want), want)
	}
}

func TestACountedStreamEndsAndLeavesItsConnectionOpen(t *testing.T) {
	for _, role := range []string{"first", "second", "further"} {
		s := start(t, period(time.Minute))
		s.Open(4)
		c := newStreamer(t, s.URL)
		c.open("from=1&count=2&role="+role, "1.1").wantRest(event(1) + event(2))
		c.open("from=4&count=3&role="+role, "1.1")
		old := newStreamer(t, s.URL).open("from=5&count=1&role="+role, "1.0") // which has no chunks
		s.await("waiting", 2)
		s.Open(5)
		old.wantRest(event(5))
		s.await("waiting", 1)
		s.Open(7)
		c.wantRest(event(4) + event(5) + event(6))
		c.open("count=1", "1.1").wantRest(event(7))
	}
}

func TestAStreamWithNoRoundHasAHeartbeatUnlessItsServerIsBehind(t *testing.T) {
	s := start(t, period(40*time.Millisecond))
	s.Open(2)
	c, began := newStreamer(t, s.URL), time.Now()
	c.open("count=3", "1.1").wantRest(event(2) + heartbeat + heartbeat)
	if took := time.Since(began); took < 100*time.Millisecond || took >= 30*time.Second {
		t.Errorf("two heartbeats took %v", took)
	}
	c.open("from=3&count=1000000", "1.1")
	s.Behind.Store(true)
	if rest, err := io.ReadAll(c.body); err != nil || strings.ReplaceAll(string(rest), heartbeat, "") != "" {
		t.Errorf("the stream ended with %q and %v", rest, err)
	}
	expect(t, "a stream of stored rounds", get(s.URL+"/v1/stream?from=1&count=1"), 503, nil)
	s.Behind.Store(false)
	c.open("count=1", "1.1").wantRest(event(2))
}

// A slow machine can only make these streams later.
func TestSecondAndFurtherStreamsAreWrittenToLater(t *testing.T) {
	for role, least := range map[string]time.Duration{"second": 120 * time.Millisecond, "further": 200 * time.Millisecond} {
		s := start(t, period(time.Minute))
		s.Open(1)
		later := newStreamer(t, s.URL).open("from=2&count=1&role="+role, "1.1")
		s.await("waiting", 1)
		began := time.Now()
		s.Open(2)
		later.wantRest(event(2))
		if took := time.Since(began); took < least {
			t.Errorf("a %s stream had the round after %v", role, took)
		}
		expect(t, "another role", get(s.URL+"/v1/stream?role=third"), 400, nil)
		expect(t, "no events", get(s.URL+"/v1/stream?count=0"), 400, nil)
	}
}

// A pausedReader is a connection whose write of one event times out, as if its reader woke only after that.
type pausedReader struct {
	net.Conn
	during string
}

func (c pausedReader) Write(b []byte) (int, error) {
	if strings.Contains(string(b), c.during) {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Write(b)
}

type pausedReaders struct {
	net.Listener
	during string
}

func (l pausedReaders) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return pausedReader{c, l.during}, err
}

func TestAStreamEndsRatherThanSkipARound(t *testing.T) {
	for _, role := range []string{"first", "second"} {
		s := start(t, period(time.Minute), func(c *api.Config) { c.Listener = pausedReaders{c.Listener, event(2)} })
		s.Open(1)
		c := newStreamer(t, s.URL).open("from=1&count=3&role="+role, "1.0")
		s.await("waiting", 1)
		s.Open(3)
		c.wantRest(event(1))
	}
}

func copyOf(number uint64) string {
	return fmt.Sprintf("id: %d\ndata: %x\n\n", number, round(number).Proof.Opening)
}

func headEvent(sealed uint64, committee *spec.Committee) string {
	return fmt.Sprintf("event: head\ndata: %d %s\n\n", sealed, committee.ID())
}

func TestACompactStreamHasAHeadAndThenCopies(t *testing.T) {
	s := start(t, period(time.Minute), func(c *api.Config) { c.LeasePort = 7443 })
	s.Open(3)
	c := newStreamer(t, s.URL).open("rank=255&from=2&count=4", "1.1")
	s.await("waiting", 1)
	s.Open(5)
	c.wantRest(headEvent(1, network.Newest()) + copyOf(2) + copyOf(3) + copyOf(4) + copyOf(5))
	c.open("rank=0&count=1", "1.0").wantRest(headEvent(2, network.Newest()) + copyOf(5))
	if got := get(s.URL + "/v1/stream?rank=0&count=1").Header.Get(api.LeasePortHeader); got != "7443" {
		t.Errorf("the port for leases is %q", got)
	}
	s.wantStatus(400, "/v1/stream?rank=256", "/v1/stream?rank=", "/v1/stream?rank=0&role=first")
}

func TestACompactStreamWithNoRoundRepeatsTheNewest(t *testing.T) {
	s := start(t, period(40*time.Millisecond))
	c := newStreamer(t, s.URL)
	c.open("rank=1&from=1&count=1", "1.1").wantRest(headEvent(0, network.Newest()) + heartbeat)
	s.Open(2)
	began := time.Now()
	c.open("rank=1&from=3&count=2", "1.1").wantRest(headEvent(1, network.Newest()) + copyOf(2) + copyOf(2))
	if took := time.Since(began); took < 90*time.Millisecond {
		t.Errorf("two repeats took %v", took)
	}
}

func TestACompactStreamNamesANewCommitteeAtOnce(t *testing.T) {
	changing := chaintest.New(1, 4, network.Params)
	handover := changing.Change(2, spec.Changes{Renewals: changing.Renew(2, 1)})
	known := changing.AtGenesis()
	s := start(t, func(c *api.Config) { c.Chain = known }, period(time.Minute), func(c *api.Config) { known = c.Chain })
	s.Open(1)
	c := newStreamer(t, s.URL).open("rank=3&from=2&count=1", "1.1")
	full := newStreamer(t, s.URL).open("from=2&count=1", "1.1")
	s.await("waiting", 2)
	chaintest.Must(0, known.Extend(handover))
	s.Seal(2) // which is how the server notices
	got := make([]byte, 2*len(headEvent(1, known.Newest())))
	if io.ReadFull(c.body, got); !strings.HasSuffix(string(got), known.Newest().ID().String()+"\n\n") {
		t.Fatalf("got %q", got)
	}
	s.Open(2)
	c.wantRest(copyOf(2))
	full.wantRest(event(2))
}

func TestOnlyCompactStreamsOutlastTheSilenceOfAServersSources(t *testing.T) {
	var knowsOfMore atomic.Bool
	s := start(t, period(40*time.Millisecond), func(c *api.Config) { c.KeepsUp = func() bool { return !knowsOfMore.Load() } })
	s.Open(2)
	s.Behind.Store(true)
	c := newStreamer(t, s.URL)
	c.open("rank=1&from=3&count=2", "1.1").wantRest(headEvent(1, network.Newest()) + copyOf(2) + copyOf(2))
	s.wantStatus(503, "/v1/stream?from=3", "/v1/stream?rank=1", "/v1/rounds/latest")
	c.open("rank=1&from=3&count=1000000", "1.1")
	knowsOfMore.Store(true)
	if _, err := io.ReadAll(c.body); err != nil {
		t.Errorf("the stream ended with %v", err)
	}
	s.wantStatus(503, "/v1/stream?rank=1&from=3")
}
