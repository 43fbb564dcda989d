// Package mirror is the server that readers use. It holds no secret, and checks
// everything: it follows dozens of members or other mirrors at once, stores the first
// answer that verifies, and serves its store. It counts as a reader at only three
// of them (choice.go), so that the rest may stay quiet.
//
// Seals arrive minutes ahead, so at a round's due time a mirror waits for 48
// bytes, finishes a pairing equation that it has begun, and makes one fsync. A mirror that is far
// behind skips to the newest round. The past, whatever is found damaged, and all
// commitments and encrypted shares are holes in its store, which package fetch
// fills while the mirror serves the rest.
//
// A relay is a mirror with no disk. It keeps the last minutes in memory, and fetches the past when asked
// (past.go and singles.go).
package mirror

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/upstream"
	"tallyglass.example/tallyglass/web"
)

// Config is what [Run] needs. The fields after Listener are optional.
type Config struct {
	Hash      spec.Hash          // of the chain
	Upstreams []*upstream.Server // none for a retired chain, which is served as Dir holds it
	Dir       string             // none for a relay
	Listener  net.Listener

	Archives []*upstream.Server // that serve exports; they give old seals and openings, and have no say in hearings

	Pinned     string         // the URL of the upstream whose word will do for a majority's
	RelayBytes int64          // of records that a relay keeps
	End        End            // of a retired chain
	Chain      *spec.Chain    // fetched, if nil and not in Dir
	KeepShares time.Duration  // how far back; 0 is for ever
	Organisers []spec.Hash    // whose claims and slips are served first
	Proxies    []netip.Prefix // that are trusted to name their readers
	Limits     api.Limits
	Leases     Leases
	Keeper     string // the socket of the keeper that takes caught-up streams
	TLS        *tls.Config
	Log        *slog.Logger
	Registry   prometheus.Registerer
	Debug      *http.ServeMux // of the operator's port, which gets the notes of rounds
	Now        func() time.Time
}

type mirror struct {
	Config
	store   *store.Store
	pool    *pool.Pool
	desk    *slips.Desk // none if the chain is retired
	fetcher *fetch.Fetcher
	metrics *metrics
	notes   *phases.Notes
	choice  *choice
	report  keptReport
	past    *past // only a relay has one

	agreement  agreement
	marks      *marks
	storeSince time.Time

	nextCheck  nextCheck
	checks     singleflight.Group // honest upstreams send the same bytes
	openingsMu sync.Mutex         // held to append

	newest    newest
	untried   atomic.Int64              // upstreams whose first word on their newest round is still awaited
	told      atomic.Int64              // upstreams that have told their newest round since the start
	heard     atomic.Bool               // those are over half, or the pinned one is among them
	confirmed atomic.Pointer[time.Time] // when a member last had nothing that we lack
	wasLevel  atomic.Bool               // see level
	cutOffLog rate.Sometimes
}

// Run mirrors a chain until ctx ends, and then returns nil. It closes the listener.
func Run(ctx context.Context, c Config) (err error) {
	defer c.Listener.Close()
	defer c.Leases.close()
	c.Log = cmp.Or(c.Log, slog.Default())
	if c.Now == nil {
		c.Now = time.Now
	}
	c.Upstreams = upstream.Distinct(c.Upstreams)
	m := &mirror{Config: c, metrics: newMetrics(c.Registry), cutOffLog: rate.Sometimes{Interval: remindEvery}}
	err = durable.Await(ctx, c.Log, func() error { return m.open(ctx) })
	if m.store == nil && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	c = m.Config
	for _, server := range c.Upstreams { // from zero, so that the first failure shows as a rise
		m.metrics.failures.WithLabelValues(server.URL, "invalid")
		m.metrics.failures.WithLabelValues(server.URL, "unavailable")
	}
	c.Log.Info("mirror started", "chain", c.Hash, "version", version.String())
	m.pool = pool.New(c.Chain, m.store, c.Organisers)
	m.notes = phases.New(phases.Config{Chain: c.Chain, Newest: m.store.Head().Round, Now: c.Now, Log: c.Log})
	if c.Registry != nil {
		c.Registry.MustRegister(append(m.notes.Collectors(), m.store)...)
	}
	if c.Debug != nil {
		c.Debug.Handle("GET "+phases.Path, m.notes)
	}
	if c.retired() {
		err = m.serveRetired(ctx)
	} else {
		err = m.run(ctx)
	}
	if closing := m.store.Close(); ctx.Err() != nil {
		return closing
	}
	return err
}

// holders returns the servers that may be asked for history.
func (c Config) holders() (servers []*upstream.Server) {
	for _, archive := range c.Archives {
		servers = append(servers, archive.AsArchive())
	}
	return append(servers, c.Upstreams...)
}

func (c Config) isRelay() bool { return c.Dir == "" }

// openRelay begins with nothing but the genesis.
func (m *mirror) openRelay(ctx context.Context) error {
	chain, err := m.fetchChain(ctx)
	if err != nil {
		return err
	}
	window, err := store.OpenWindow(chain, m.Log)
	m.Chain, m.newest.chain, m.store, m.marks = chain, chain, window.Store, &marks{byURL: map[string]mark{}}
	if err == nil {
		m.past, err = newPast(ctx, m, window)
	}
	return err
}

// open reads the mirror's folder.
func (m *mirror) open(ctx context.Context) error {
	if m.Chain != nil && m.Chain.Hash() != m.Hash {
		return fmt.Errorf("the genesis is of chain %v, not %v", m.Chain.Hash(), m.Hash)
	} else if m.isRelay() {
		return m.openRelay(ctx)
	}
	if m.retired() {
		if err := m.checkRetiredDir(); err != nil {
			return err
		}
	}
	if err := version.ClaimDir(m.Dir); err != nil {
		return err
	}
	chain, err := m.findChain(ctx)
	if err != nil {
		return err
	}
	m.marks, err = m.loadMarks()
	if err != nil {
		return err
	}
	m.Chain, m.newest.chain = chain, chain
	m.store, err = store.Open(filepath.Join(m.Dir, "store"), chain, m.Log)
	if err != nil {
		return err
	}
	m.storeSince = m.findSince()
	return nil
}

// run lets its readers go once stop ends, and follows its upstreams until the last of them has gone.
func (m *mirror) run(stop context.Context) error {
	sources := map[*upstream.Server]*source{}
	var ordered []*source
	for _, server := range m.Upstreams {
		sources[server] = &source{Server: server, sponsoring: newSponsoring(), objects: rate.Sometimes{Interval: remindEvery}}
		ordered = append(ordered, sources[server])
	}
	m.untried.Store(int64(len(ordered)))
	for _, u := range ordered {
		u.tried = sync.OnceFunc(func() { m.untried.Add(-1) })
		defer time.AfterFunc(firstWordWait, u.tried).Stop()
	}
	m.choice = newChoice(ordered, m.metrics.chosen)
	following, stopFollowing := context.WithCancel(context.WithoutCancel(stop))
	group, ctx := errgroup.WithContext(following)
	disputed := make(chan struct{})
	hearings := m.newHearings(ordered, sync.OnceFunc(func() { close(disputed) }))
	defer hearings.Close()
	warnOfArchive := fetch.WarnOf(m.Log)
	m.fetcher = fetch.New(fetch.Config{
		Chain: m.Chain, Store: m.store, Servers: m.holders(), Seed: rand.Uint64(), Log: m.Log, Hearings: hearings,
		Cores: runtime.GOMAXPROCS(0) / 2, // so that half are left for readers
		Failed: func(s *upstream.Server, err error) {
			if u := sources[s]; u != nil {
				m.noteFailure(u, "invalid", err, true)
			} else {
				warnOfArchive(s, err)
			}
		},
	})
	m.openDesk(ctx, ordered)
	serving, stopServing := context.WithCancel(ctx)
	defer context.AfterFunc(stop, stopServing)()
	group.Go(func() error {
		defer stopFollowing()
		return m.serve(serving, m.caughtUp, func() []byte { return m.passOnStatus(serving) })
	})
	group.Go(func() error {
		// Until a first confirmation, a mirror needs a majority or its pin, however many rounds it has sealed.
		return hearings.Run(ctx, func() bool { return !hearings.Anchored() }, func(ctx context.Context) {
			_ = hearings.Hold(ctx) // Run returns a failure, and repeats the rest
		})
	})
	group.Go(func() error {
		select {
		case <-disputed:
			return m.appeal(ctx)
		case <-ctx.Done():
			return nil
		}
	})
	for _, u := range sources {
		group.Go(func() error { return m.follow(ctx, u, m.fetchSeal) })
		group.Go(func() error { return m.follow(ctx, u, m.fetchOpenings) })
		group.Go(func() error { return m.follow(ctx, u, m.probe) })
		group.Go(func() error { return m.follow(ctx, u, m.skipAhead) })
		group.Go(func() error { return m.follow(ctx, u, m.compareLineage) })
		defer u.Close()
	}
	seed := maphash.MakeSeed()
	for _, u := range ordered {
		group.Go(func() error { m.handOnClaims(ctx, u, ordered, seed); return nil })
	}
	group.Go(func() error { return m.prepareChecks(ctx) })
	group.Go(func() error { m.notes.Run(ctx); return nil })
	group.Go(func() error { offpeak.CollectGarbage(ctx, m.Chain.Params, m.Now); return nil })
	group.Go(func() error { offpeak.ReturnMemory(ctx, m.Chain.Params, m.Now); return nil })
	group.Go(func() error { return m.fetcher.Run(ctx) })
	group.Go(func() error { return m.watch(ctx) })
	group.Go(func() error { return m.watchAgreement(ctx) })
	return group.Wait()
}

func (m *mirror) serve(ctx context.Context, caughtUp func() bool, status func() []byte) error {
	c := api.Config{
		Chain: m.Chain, Store: m.store, Pool: m.pool, Listener: m.Listener, Limits: m.Limits, TLS: m.TLS,
		CaughtUp: caughtUp, KeepsUp: caughtUp, Status: status, Retired: m.retired(), Proxies: m.Proxies,
		LineageUnsure: m.retired() && !m.store.HasTip(), // a store shows its tip only if it has the whole lineage
		TakesClaims:   func() bool { return !m.retired() },
		OnReader:      func() {}, Evidence: func(string) []byte { return nil }, // only members have a use for these
		Log: m.Log, Registry: m.Registry, Notes: m.notes, Now: m.Now,
		Page:       api.Page{HTML: web.Page, Policy: web.Policy(), Live: &api.Page{HTML: web.Live, Policy: web.LivePolicy()}},
		StoreSince: m.storeSince,
	}
	if m.isRelay() {
		c.Past = m.past
	}
	if !m.retired() {
		c.NewsAge, c.Proved, c.KeepsUp, c.Postmark = m.newsAge, m.newest.Load, m.keepsUp, m.desk.Postmark
	}
	if m.Keeper != "" {
		defer park(ctx, m.Keeper, &c)()
	}
	return m.Leases.serveWith(ctx, c)
}

func (c Config) genesisPath() string { return filepath.Join(c.Dir, "genesis.json") }

// findChain returns the genesis, and keeps it, so that the mirror can start
// again and serve history with every upstream down.
func (c Config) findChain(ctx context.Context) (*spec.Chain, error) {
	path := c.genesisPath()
	data, err := durable.Read(path)
	if err != nil {
		return nil, err
	}
	if held, err := spec.ReloadInfo(c.Hash, data); err == nil { // it was verified before it was kept
		return held, nil
	} else if held, err := spec.ParseInfo(data); err == nil {
		return nil, fmt.Errorf("%s holds chain %v; use another folder for chain %v", c.Dir, held.Hash(), c.Hash)
	}
	if c.Chain == nil && c.retired() {
		return nil, fmt.Errorf("%s is missing or damaged, and there is no upstream to ask; give --genesis", path)
	}
	chain, err := c.fetchChain(ctx)
	if err != nil {
		return nil, err
	}
	return chain, durable.Replace(path, chain.Info(), 0o644)
}

// fetchChain asks the upstreams for the genesis until one gives it, unless the operator has.
func (c Config) fetchChain(ctx context.Context) (*spec.Chain, error) {
	if c.Chain != nil {
		return c.Chain, nil
	}
	defer turnAway(c.Listener, genesisWait)()
	return c.insistOnChain(ctx, func(ctx context.Context, s *upstream.Server) (*spec.Chain, error) {
		return s.Chain(ctx, c.Hash)
	})
}

// insistOnChain asks each upstream again without regard to the others, since one may keep a request waiting.
func (c Config) insistOnChain(
	ctx context.Context, ask func(context.Context, *upstream.Server) (*spec.Chain, error),
) (*spec.Chain, error) {
	const pause, quietTries = 250 * time.Millisecond, 8
	reminder := rate.Sometimes{Interval: remindEvery}
	insist := func(ctx context.Context, s *upstream.Server) (*spec.Chain, error) {
		for tries := 1; ; tries++ {
			chain, err := ask(ctx, s)
			if err == nil || !delay.Sleep(ctx, pause) {
				return chain, err
			} else if tries >= quietTries {
				reminder.Do(func() {
					c.Log.Warn("no upstream gives this chain's genesis; check --chain and the URLs",
						"upstream", s.URL, "error", err)
				})
			}
		}
	}
	chain, _, err := upstream.First(ctx, c.Upstreams, 0, pause, insist, nil)
	return chain, err
}

// oldestShares goes by the newest round, so that a wrong clock deletes nothing.
func (m *mirror) oldestShares() uint64 {
	head, kept := m.store.Head().Round, uint64(m.KeepShares/m.Chain.Period())
	if m.KeepShares == 0 || kept >= head {
		return 0
	}
	return m.Chain.EpochOf(head - kept)
}
