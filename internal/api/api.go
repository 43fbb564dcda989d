// Package api serves a store's history over HTTP, for members and mirrors
// alike. routes.go has the table of routes, docs/openapi.yaml describes every
// answer, and package httpd has the connections and their limits.
//
// It serves only what the store has made durable, and verifies nothing. Cheap
// reads come from bytes rendered once. Old rounds and large documents each have
// a budget of their own, so that neither can delay the newest round.
package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// Bounds that clients can rely on.
const (
	MaxWait   = time.Minute // of ?wait=
	MaxRounds = 1000        // in a range

	// Binary is the media type that selects a document's binary form.
	Binary = "application/octet-stream"

	// NewsAgeHeader comes with a mirror's latest round while the next is late. It gives [Config.NewsAge].
	NewsAgeHeader = "Tallyglass-News-Age"

	// StoreHeader comes with the newest round that a server holds. It gives [store.Store.ID] or [NoStore],
	// the newest sealed height, and [Config.StoreSince] in milliseconds.
	StoreHeader = "Tallyglass-Store"
	NoStore     = "none"

	// LeasePortHeader comes with a compact stream, and gives [Config.LeasePort].
	LeasePortHeader = "Tallyglass-Lease-Port"
)

const typeJSON = "application/json"

// Config is what [Serve] needs. The fields after Evidence are optional.
type Config struct {
	Chain    *spec.Chain
	Store    *store.Store
	Pool     *pool.Pool // of that store
	Listener net.Listener
	// CaughtUp reports whether the store holds the newest round that the server's sources know of, which is
	// also so during a halt. While it is false, streams, "latest" and whatever is missing get 503. It is only
	// their word, so certain.go asks more before anything is denied. It is called for every such read, and must be cheap.
	CaughtUp func() bool
	// TakesClaims reports whether the pool's claims have a way into a block. While it is false, claims get 503.
	TakesClaims func() bool
	// OnReader is told of each request for the latest round or for one that is not stored yet, and of
	// each stream at least once a round, but not of a request for history in the second role. It must be cheap too.
	OnReader func()
	// Status gives the body of /v1/status, and Evidence that of /v1/evidence/NAME,
	// or nil. Any reader can have them called, so they must keep their answers.
	Status   func() []byte
	Evidence func(name string) []byte

	// KeepsUp is CaughtUp, but also true while the sources are silent, which a halt or being cut off may cause.
	// Compact streams then go on, or in a halt every client would dial every mirror again and again.
	KeepsUp func() bool
	// NewsAge is how long ago a member last told this mirror, or one above it, that there is no newer round.
	// A server without it never says that a round which is due does not exist.
	NewsAge func() time.Duration
	// Proved is the newest round that an upstream has proved to this mirror. It is out, whatever the clock says.
	Proved func() uint64
	// StoreSince is the time since which a mirror with a disk has forgotten nothing.
	StoreSince time.Time

	// Postmark is given each slip whose signature is sound. It may wait, and fails with an error of package slips.
	Postmark func(spec.SignedSlip) (spec.Postmark, error)

	// Past is for a relay, whose store lacks it.
	Past Past

	// Limits apply to Listener. The zero value is [MirrorLimits].
	Limits Limits
	// Proxies are trusted to name each request's reader, in X-Forwarded-For. Queues and the pool are shared by that.
	Proxies []netip.Prefix
	// Reserved is a second way in, for the operator's own mirrors. It shares no
	// budget with Listener, so no flood there can shut them out.
	Reserved net.Listener
	// TLS is served on Listener.
	TLS *tls.Config
	// LeasePort is the UDP port on which this server gives leases, or 0.
	LeasePort uint16
	// Park is offered a stream with seals whenever that has been sent all that is due, and is about to wait.
	// If it takes the stream, nothing more is sent, and the connection is closed. It must be cheap, or detach.
	Park func(conn *httpd.Conn, rank uint8, at spec.StreamPosition) (taken bool)
	// Retired is the operator's word that the store holds all that there is, whatever the clock says.
	Retired bool
	// LineageUnsure takes the handovers out of that word, since the store may have lost some.
	LineageUnsure bool
	// Page is served at /.
	Page Page

	Log      *slog.Logger
	Registry prometheus.Registerer
	Notes    *phases.Notes
	Now      func() time.Time
}

type server struct {
	Config
	started atomic.Pointer[time.Time] // see [server.start]
	arrival atomic.Pointer[arrival]   // see [server.isDue]
	metrics *httpd.Metrics

	chainPath     []byte // what a URL that names this chain starts with
	errOtherChain error
	info          compressed
	briefInfo     compressed
	page          func() compressed
	livePage      func() compressed
	recalls       *httpd.YieldingQueue // a relay's fetches of old records
	singles       *httpd.YieldingQueue // and of single old rounds and seals
	caches
	opener atomic.Pointer[opener] // see [server.compactOpener]

	released atomic.Pointer[release] // see [server.releasePieces]
	seals    [recentSeals]sealSlot

	broadcaster *httpd.Broadcaster // of each new round
}

func newServer(c Config) *server {
	metrics := httpd.NewMetrics()
	broadcaster := httpd.NewBroadcaster(metrics)
	broadcaster.SecondsWithin = min(secondsWithin, c.Chain.Period()/10)
	broadcaster.RankStep = min(rankStep, c.Chain.Period()/36)
	s := &server{
		Config:        c,
		metrics:       metrics,
		broadcaster:   broadcaster,
		chainPath:     []byte(ChainPath(c.Chain.Hash())),
		errOtherChain: otherChain(c.Chain.Hash()),
		info:          compress(c.Chain.Info(), typeJSON),
		briefInfo:     compress(c.Chain.BriefInfo(), typeJSON),
		page:          sync.OnceValue(c.Page.render),
		livePage:      sync.OnceValue(c.Page.live().render),
		recalls:       httpd.NewYieldingQueue(8*c.Limits.Workers, 1024),
		singles:       httpd.NewYieldingQueue(96*c.Limits.Workers, 1024),
		caches:        newCaches(c.Limits),
	}
	s.started.Store(new(c.Now()))
	s.released.Store(new(release))
	return s
}

// ChainPath returns what a program puts before each path, so that it names its chain.
func ChainPath(chain spec.Hash) string { return chainsPrefix + chain.String() }

// Serve answers readers until ctx ends. It then takes no more, and lets go of those that it has within
// [httpd.StopWithin]. They get the store's new rounds meanwhile. Once it returns nil, it no longer uses the store.
func Serve(ctx context.Context, c Config) error {
	if c.CaughtUp == nil || c.TakesClaims == nil || c.OnReader == nil || c.Status == nil || c.Evidence == nil {
		panic("api: a callback is missing")
	}
	c.Limits, c.Log = cmp.Or(c.Limits, MirrorLimits()), cmp.Or(c.Log, slog.Default())
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.KeepsUp == nil {
		c.KeepsUp = c.CaughtUp
	}
	c.Limits.Connections = fitFileLimit(c.Limits.Connections, c.Log)

	s := newServer(c)
	defer s.metrics.Register(c.Registry, c.TLS)()
	s.releasePieces(c.Store.Head(), c.Store.Head().Round)
	s.broadcaster.Advance(c.Store.Head().Round+1, s.renderBroadcast)
	group, ctx := errgroup.WithContext(ctx)
	broadcasting, stop := context.WithCancel(context.WithoutCancel(ctx)) // until the last reader has gone
	var broadcasts sync.WaitGroup
	broadcasts.Go(func() { s.broadcastRounds(broadcasting) })
	defer broadcasts.Wait()
	defer stop()
	group.Go(func() error { return s.newEndpoint(c.Limits, newQueues(c.Limits)).Serve(ctx, c.Listener, c.TLS) })
	if c.Reserved != nil {
		reserved := s.newEndpoint(reservedLimits, newQueues(reservedLimits))
		group.Go(func() error { return reserved.Serve(ctx, c.Reserved, nil) })
	}
	return group.Wait()
}

func (s *server) newEndpoint(l Limits, q *queues) *httpd.Endpoint {
	endpoint := httpd.NewEndpoint(l.Limits, s.metrics, s.broadcaster, func(conn *httpd.Conn) httpd.Handler {
		req := &request{conn: conn, queues: q}
		return func() *httpd.Problem { return s.handle(req) }
	})
	endpoint.TakesPost = func(path []byte) bool {
		path = bytes.TrimPrefix(path, s.chainPath)
		return string(path) == drawsPath || string(path) == postmarksPath
	}
	endpoint.IsHealth = func(path []byte) bool { return string(bytes.TrimPrefix(path, s.chainPath)) == healthPath }
	endpoint.Vital, endpoint.Proxies, endpoint.HandsOver = s.vital, s.Proxies, s.Park != nil
	return endpoint
}
