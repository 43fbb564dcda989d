// Package apitest serves a chaintest network through the real store and API,
// for the tests of whatever reads from a server.
package apitest

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Quiet discards logs.
var Quiet = slog.New(slog.DiscardHandler)

// Network is one small chain for all tests to share: 2 rounds an epoch, and 4 a block.
var Network = sync.OnceValue(func() *chaintest.Network {
	network := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	network.Register(3, chaintest.Claim(network.Hash(), "ann", "registered", network.Due(0), ""))
	return network
})

// Claim returns a claim of the organiser "ann" on [Network], whose window begins with
// block 2. The one that is named "registered" is in block 3, and no other is in any.
func Claim(name string) *registry.Signed {
	return new(chaintest.Claim(Network().Hash(), "ann", name, Network().Due(0), ""))
}

var rounds sync.Map

// Round returns a round of [Network], and remembers it.
func Round(number uint64) *spec.Round {
	r, ok := rounds.Load(number)
	if !ok {
		r, _ = rounds.LoadOrStore(number, Network().Open(number))
	}
	return r.(*spec.Round)
}

// Shares returns the shares of an epoch of [Network].
func Shares(epoch uint64) *spec.EncryptedShares { return Network().Shares(epoch) }

// A Server is a store of [Network] behind the API, on a clock that the test sets.
type Server struct {
	URL, Dir string
	Store    *store.Store
	Pool     *pool.Pool
	Behind   atomic.Bool // whether it says that it is catching up
	Stop     func()      // also runs when the test ends

	t     testing.TB
	clock atomic.Int64
}

// Start serves an empty store, after change has had its way with the settings.
func Start(t testing.TB, change ...func(*api.Config)) *Server {
	s := &Server{t: t, Dir: t.TempDir()}
	s.Store = chaintest.Must(store.Open(s.Dir, Network().Chain, Quiet))
	s.Pool = pool.New(Network().Chain, s.Store, nil)
	s.SetClock(Network().Due(0))
	c := api.Config{
		Chain: Network().Chain, Store: s.Store, Pool: s.Pool, Listener: Listen(), Log: Quiet, Limits: api.MirrorLimits(),
		Now: s.Now, CaughtUp: func() bool { return !s.Behind.Load() },
		OnReader: func() {}, Status: func() []byte { return nil }, Evidence: func(string) []byte { return nil },
		TakesClaims: func() bool { return true },
		Retired:     true, // blocks come when the test says so, and not by the clock
	}
	for _, f := range change {
		f(&c)
	}
	s.URL = "http://" + c.Listener.Addr().String()
	stop := Background(t, func(ctx context.Context) error { return api.Serve(ctx, c) })
	s.Stop = sync.OnceFunc(func() {
		stop()
		s.check(s.Store.Close())
	})
	t.Cleanup(s.Stop)
	return s
}

// Listen returns a listener on a free port, which is in memory for a caller in a bubble.
func Listen() net.Listener { return chaintest.Must(bubble.Listen("127.0.0.1:0")) }

// Upstream returns the server at a URL, as a mirror or a member reads from it.
func Upstream(url string) *upstream.Server {
	if bubble.Inside() {
		return chaintest.Must(upstream.Through(bubble.Dial, url))
	}
	return chaintest.Must(upstream.New(url))
}

// Background runs a server, which must not fail, until stop or the test's end.
func Background(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// Now reads the server's clock.
func (s *Server) Now() time.Time { return time.UnixMilli(s.clock.Load()) }

// SetClock sets the server's clock, which stands still.
func (s *Server) SetClock(t time.Time) { s.clock.Store(t.UnixMilli()) }

func (s *Server) check(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

// Seal stores the seals through a height and the tip after them, with their shares.
func (s *Server) Seal(through uint64) {
	for height := s.Store.Head().Sealed + 1; height <= through; height++ {
		PutSeal(Network(), s.Store, height)
	}
}

// Damage flips a bit of a record in the store in dir.
func Damage(dir string, kind store.Kind, number uint64) {
	Flip(store.Locate(dir, Network().Chain, kind, number))
}

// Flip flips a bit of a file.
func Flip(path string, offset int64) {
	file := chaintest.Must(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	var b [1]byte
	chaintest.Must(file.ReadAt(b[:], offset))
	b[0] ^= 1
	chaintest.Must(file.WriteAt(b[:], offset))
}

// Open seals and stores the rounds through one, and sets the clock to its due time.
func (s *Server) Open(through uint64) {
	s.Seal(Network().HeightOf(Network().EpochOf(through)))
	first := s.Store.Head().Round + 1
	var openings []spec.Opening
	for number := first; number <= through; number++ {
		openings = append(openings, Round(number).Proof.Opening)
	}
	s.SetClock(Network().Due(through))
	s.check(s.Store.PutOpenings(first, openings...))
}

// An Answer is a response, read to its end. Status is 0 if there was none.
type Answer struct {
	Status int
	Header http.Header
	Body   []byte
}

// Get makes a request. headers are names and values in turn.
func Get(url string, headers ...string) Answer { return Do(http.MethodGet, url, headers...) }

// Do is Get with any method. It follows no redirect.
func Do(method, url string, headers ...string) Answer {
	request := chaintest.Must(http.NewRequest(method, url, nil))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := bubble.Transport.RoundTrip(request)
	if err != nil {
		return Answer{Body: []byte(err.Error())}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return Answer{Body: []byte(err.Error())}
	}
	return Answer{response.StatusCode, response.Header, body}
}

// Eventually waits for a condition that nothing signals.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
