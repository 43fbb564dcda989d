package api

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// startServer holds two sealed blocks, of which one round is open.
func startServer(t *testing.T) *server {
	network := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, RoundsPerEpoch: 2, EpochsPerBlock: 1})
	history := chaintest.Must(store.Open(t.TempDir(), network.Chain, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { history.Close() })
	chaintest.Must(0, history.PutShares(network.Shares(0), network.Shares(1)))
	chaintest.Must(0, history.PutSeals(network.Seal(1), network.Seal(2)))
	chaintest.Must(0, history.PutOpenings(1, network.Open(1).Proof.Opening))
	l := MirrorLimits()
	caughtUp := func() bool { return true }
	return newServer(Config{Chain: network.Chain, Store: history, Now: time.Now, Limits: l, CaughtUp: caughtUp, OnReader: func() {}})
}

// serveJammable serves until the test ends. jam makes a queue refuse every job.
func serveJammable(t *testing.T, s *server) (jam func(costClass), wantStatuses func(map[string]int)) {
	l := chaintest.Must(bubble.Listen("127.0.0.1:0"))
	queues := newQueues(s.Limits)
	var serving sync.WaitGroup
	var jamming sync.RWMutex
	endpoint := httpd.NewEndpoint(s.Limits.Limits, s.metrics, s.broadcaster, func(c *httpd.Conn) httpd.Handler {
		return func() *httpd.Problem {
			jamming.RLock()
			defer jamming.RUnlock()
			return s.handle(&request{conn: c, queues: queues})
		}
	})
	serving.Go(func() { endpoint.Serve(t.Context(), l, nil) })
	t.Cleanup(serving.Wait)
	jam = func(class costClass) {
		jamming.Lock()
		defer jamming.Unlock()
		queues[class] = httpd.NewQueue(0, 0)
	}
	return jam, func(statuses map[string]int) {
		t.Helper()
		for path, want := range statuses {
			response := chaintest.Must(bubble.Client.Get("http://" + l.Addr().String() + "/v1/" + path))
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
			if response.StatusCode != want {
				t.Errorf("%s got %d, want %d", path, response.StatusCode, want)
			}
		}
	}
}

// The queues are what readers can still fill.
func TestAFullQueueDelaysNoRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		jam, wantStatuses := serveJammable(t, startServer(t))
		jam(costBulk)
		jam(costRecord)
		wantStatuses(map[string]int{
			"rounds?from=1": 503, "history/seals/1/99": 503, "epochs/0/shares": 503,
			"rounds/1": 200, "history/openings/1/99": 200, "history/seals/2/99": 200, "rounds/1/transcript": 200,
			"epochs/0/seal": 200, "epochs/1/seal": 200, // clients accept no round without its seal
		})
	})
}

func TestACachedTranscriptNeedsNoQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		jam, wantStatuses := serveJammable(t, startServer(t))
		wantStatuses(map[string]int{"rounds/1/transcript": 200})
		jam(costTranscript)
		wantStatuses(map[string]int{"rounds/1/transcript": 200, "rounds/latest/transcript": 200})
	})
}

// HeldSearches is a server with one old draw. A search may read 256 blocks, and here one is held up until Release is closed.
// It is exported for the test that puts nginx in front.
type HeldSearches struct {
	URL     string
	ID      registry.ID
	Arrived <-chan struct{} // tells of each look-up
	Release chan<- struct{}
}

// HoldSearches gives the queue 16 places, so that a few dozen strangers can fill it.
func HoldSearches(t *testing.T) *HeldSearches { return holdSearches(t, 16) }

func holdSearches(t *testing.T, places int) *HeldSearches {
	network := chaintest.New(1, 4, spec.Params{StartMS: 1_000_000_000_000, RoundsPerEpoch: 1, EpochsPerBlock: 1})
	claim := chaintest.Claim(network.Hash(), "ann", "old", network.Due(0), "")
	id := claim.ID(network.Hash())
	height := id.FirstHeight(network.Params)
	network.Register(height, claim)
	s := startServer(t)
	s.Chain, s.Store = network.Chain, chaintest.Must(store.Open(t.TempDir(), network.Chain, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { s.Store.Close() })
	s.Pool = pool.New(s.Chain, s.Store, nil)
	chaintest.Must(0, s.Store.PutClaims(height, network.Record(height)))
	chaintest.Must(0, s.Store.PutSeals(network.Seal(height)))
	chaintest.Must(0, s.Store.PutOpenings(height, network.Open(height).Proof.Opening))
	chaintest.Must(0, s.Store.PutSeals(network.Seal(height+registry.Window)))
	s.Retired, s.Limits.Searches = true, places
	l, queues := chaintest.Must(bubble.Listen("127.0.0.1:0")), newQueues(s.Limits)
	var holdUp sync.Once
	arrived := make(chan struct{}, 1000)
	searching, release := make(chan struct{}), make(chan struct{})
	endpoint := httpd.NewEndpoint(s.Limits.Limits, s.metrics, s.broadcaster, func(c *httpd.Conn) httpd.Handler {
		return func() *httpd.Problem {
			if string(c.Path) == "/healthz" {
				c.Reply(http.StatusOK, nil, "Content-Length: 0\r\n")
				return nil
			}
			holdUp.Do(func() {
				c.Detach()
				go queues[costSearch].Run(c, func() error { close(searching); <-release; return nil })
				<-searching
			})
			arrived <- struct{}{}
			return s.handle(&request{conn: c, queues: queues})
		}
	})
	endpoint.Proxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	var serving sync.WaitGroup
	serving.Go(func() { endpoint.Serve(t.Context(), l, nil) })
	t.Cleanup(serving.Wait)
	return &HeldSearches{"http://" + l.Addr().String(), id, arrived, release}
}

// LookUp returns the status that a reader in some network gets.
func (h *HeldSearches) LookUp(network byte, id registry.ID) int {
	dial := bubble.DialFrom(net.IPv4(127, 1, network, 1))
	client := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	response, err := client.Get(h.URL + "/v1/draws/" + id.String())
	if err != nil {
		return 0 // as strangers do that are still waiting when the test ends
	}
	defer response.Body.Close()
	return response.StatusCode
}

// Strangers in 32 networks take every place.
func TestAnOldDrawIsFoundThoughStrangersFillTheQueueForSearches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var serving sync.WaitGroup
		t.Cleanup(serving.Wait)
		held := HoldSearches(t)
		id, lookUp, release := held.ID, held.LookUp, held.Release
		const networks, each = 32, 3
		refused := make(chan int, networks*each)
		for i := range byte(networks * each) {
			unused := id
			unused[len(id)-1] ^= 1 + i
			serving.Go(func() { refused <- lookUp(i%networks, unused) })
		}
		for range networks*each - 16 {
			<-refused
		}
		// Three readers ask, since the queue may take one for a stranger, with a chance of one in 2,000.
		answers := make(chan int, 3)
		for reader := range byte(cap(answers)) {
			serving.Go(func() { answers <- lookUp(100+reader, id) })
		}
		for range cap(answers) {
			select {
			case <-refused: // a stranger has lost its place
			case status := <-answers:
				answers <- status
			}
		}
		close(release)
		if got := []int{<-answers, <-answers, <-answers}; !slices.Contains(got, http.StatusOK) {
			t.Errorf("the readers got %v", got)
		}
	})
}

// A stranger shares the reader's network, and asks both before and after it.
func TestAnOldDrawIsFoundThoughTheReadersOwnNetworkFloods(t *testing.T) {
	if known.Bug(t, "RE3", "the reader got 503") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		// On busy cores the reader can reach the queue out of its turn, and be lucky.
		for try := 0; try < 8 && !t.Failed(); try++ {
			lookUpInAFlood(t)
		}
	})
}

func lookUpInAFlood(t *testing.T) {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	held := HoldSearches(t)
	const before, all = 16, 160
	answer, ended := make(chan int, 1), make(chan int, all)
	for i := range byte(all) {
		id, statuses := held.ID, ended
		if i == before {
			statuses = answer
		} else {
			id[len(id)-1] ^= 1 + i
		}
		serving.Go(func() { statuses <- held.LookUp(0, id) })
		<-held.Arrived
	}
	for range all - 1 - 16 { // those for which there is no place
		<-ended
	}
	close(held.Release)
	if status := <-answer; status != http.StatusOK {
		t.Errorf("the reader got %d", status)
	}
}

// A dozen programs each look up eight old draws, while the worker waits for the end of a peak.
func TestAMirrorLetsTheSearchesOfManyProgramsWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		held := holdSearches(t, MirrorLimits().Searches)
		statuses := make(chan int, 96)
		for i := range byte(cap(statuses)) {
			id := held.ID
			id[len(id)-1] ^= i
			go func() {
				response, err := bubble.Client.Get(held.URL + "/v1/draws/" + id.String())
				if err != nil {
					statuses <- 0
					return
				}
				defer response.Body.Close()
				if body, _ := io.ReadAll(response.Body); bytes.Contains(body, []byte("busy")) {
					statuses <- 0
					return
				}
				statuses <- response.StatusCode
			}()
		}
		for range cap(statuses) {
			<-held.Arrived
		}
		close(held.Release)
		refused := 0
		for range cap(statuses) {
			if <-statuses == 0 {
				refused++
			}
		}
		if refused > 0 {
			t.Errorf("%d look-ups got no place", refused)
		}
	})
}
