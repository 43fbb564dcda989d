// Package lessor is a mirror's half of datagram leases. It answers asks, and sends each round to all who hold a lease,
// in order of rank.
//
// Three kinds of goroutine share the work. One watches the store, and keeps the recent past in memory (recent.go), so
// that no ask reaches a disk. Readers answer asks (asks.go). Senders sweep the table once a round (sweep.go). Readers
// have half of the cores at most, so a flood of asks stops neither the copies nor HTTP. Senders leave one core free.
package lessor

import (
	"cmp"
	"context"
	"crypto/rand"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A Store holds verified history, as a [store.Store] does.
type Store interface {
	Replaced() uint64
	Head() store.Head
	Opening(round uint64) (spec.Opening, error)
	Seal(height uint64) (*spec.Seal, error)
}

// LeasesPerCore is the default limit for each core. A sweep of so many takes under a second.
const LeasesPerCore = 100_000

// Config is what [Serve] needs. The fields after CaughtUp are optional.
type Config struct {
	Chain *spec.Chain
	Store Store
	Port  *udp.Port
	// CaughtUp reports whether the store holds the newest round that the mirror knows of. While it is false, leases
	// are refused and no copy is repeated, so clients go elsewhere. It must be cheap.
	CaughtUp func() bool

	MaxLeases int
	Registry  prometheus.Registerer
	Now       func() time.Time
}

type server struct {
	Config
	started  time.Time
	secret   [32]byte // of cookies
	cores    int
	networks *networks
	table    *table
	metrics  *metrics

	recent   atomic.Pointer[recent]
	newRound chan struct{}
	reading  sync.Mutex // held by the reader whose turn it is
}

func newServer(c Config) *server {
	if c.Now == nil {
		c.Now = time.Now
	}
	cores := runtime.GOMAXPROCS(0)
	s := &server{Config: c, started: c.Now(), cores: cores, networks: newNetworks()}
	rand.Read(s.secret[:])
	s.table = newTable(cmp.Or(c.MaxLeases, cores*LeasesPerCore), s.networks)
	s.metrics = newMetrics(c.Registry, s.table)
	s.newRound = make(chan struct{}, 1)
	s.recent.Store(new(recent))
	return s
}

// Serve serves leases until ctx ends, and then returns nil. It closes the port.
func Serve(stop context.Context, c Config) error {
	s := newServer(c)
	head := s.Store.Head()
	s.load(head) // before any ask is answered
	group, ctx := errgroup.WithContext(stop)
	group.Go(func() error {
		s.watch(ctx, head)
		s.sayFarewell(s.Port.NewWriter().Write)
		return s.Port.Close()
	})
	group.Go(func() error { s.sendRounds(ctx); return nil })
	for range max(1, s.cores/2) {
		group.Go(s.answerAsks)
	}
	if err := group.Wait(); stop.Err() == nil {
		return err
	}
	return nil
}

// yield lets copies, asks and HTTP take turns between batches, if they share one core. With a core to spare, it would
// only wake a thread.
func (s *server) yield() {
	if s.cores == 1 {
		runtime.Gosched()
	}
}

// age is the server's own clock, which no change of the wall clock moves.
func (s *server) age() time.Duration { return s.Now().Sub(s.started) }
