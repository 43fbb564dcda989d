// Package keeper holds a mirror's caught-up TLS streams outside the kernel, and writes each of their events as one
// ready-made frame. It is experimental. journal/keeper.md has the reasons for its rules.
//
// A stream is a position in one log, which the mirror feeds. A kernel program notes its client's acknowledgements.
// Nothing but the log's entries is ever encrypted, each under the one nonce that its position gives, and no key
// outlives the process or goes back to the mirror. So no nonce can seal two texts, wherever either process dies.
package keeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Config is what [Run] needs.
type Config struct {
	Socket   string // the path at which the mirror finds it
	Device   string
	Mbit     int // that frames may take of the link; at least [LeastMbit]
	Places   int
	Log      *slog.Logger
	Registry prometheus.Registerer // or nil
}

const (
	// tick is the time between two searches for work.
	tick = 20 * time.Millisecond
	// longestAlone is how long streams wait for a mirror that is away or behind.
	longestAlone = time.Minute
	// DrainRate is how many streams are reset in a second. Each then costs some mirror a handshake.
	DrainRate = 5000
	// LeastMbit leaves room for a few repairs at each tick.
	LeastMbit = 10
)

// A device is the way to the clients.
type device interface {
	// add has the kernel program take a flow's packets, for the slot with an index. It fails if the flow is known.
	add(f flow, index int) error
	remove(flow)
	// reaches reports whether packets go by a gateway. From then on, hops returns one for that family.
	reaches(from, to netip.Addr) bool
	hops() (v4, v6 *udp.Hop)
}

type keeper struct {
	Config
	device  device
	table   *table
	senders []*sender
	metrics *metrics
	started time.Time

	log         atomic.Pointer[log]
	grown       chan struct{} // holds a token if the log has grown since the last pass began
	pace        *rate.Limiter // in bytes
	repairBytes atomic.Int64  // that this pass may still spend
	draining    atomic.Bool

	mu       sync.Mutex // is held to extend the log, too
	hello    handoff.Hello
	session  uint64              // counts them; only the newest may add entries
	mark     spec.StreamPosition // of the newest entry; while its round is 0, any may follow
	copy     []byte              // of that round
	copiedAt time.Duration       // or last repeated
	heardAt  time.Duration       // that the mirror keeps up
}

func newKeeper(c Config, d device, slots []slot, outlets []outlet) *keeper {
	burst := max(batch*1024, c.Mbit*1e6/8/500) // 2 ms, since a sleep may last that much too long
	k := &keeper{Config: c, device: d, table: newTable(slots), started: time.Now(), grown: make(chan struct{}, 1)}
	k.pace, k.metrics = rate.NewLimiter(rate.Limit(c.Mbit)*1e6/8, burst), newMetrics(c.Registry, k.table)
	k.log.Store(new(log))
	for _, out := range outlets {
		k.senders = append(k.senders, &sender{keeper: k, out: out})
	}
	return k
}

func (k *keeper) clock() time.Duration { return time.Since(k.started) }

// greet begins a session.
func (k *keeper) greet(h *handoff.Hello) (session uint64, at spec.StreamPosition, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.table.held() == 0 {
		k.mark = spec.StreamPosition{}
	} else if h.Chain != k.hello.Chain {
		k.draining.Store(true)
		return 0, at, errors.New("the mirror has another chain than the parked streams, so they are being reset")
	}
	k.hello = *h
	k.session++
	return k.session, k.mark, nil
}

// extend adds an entry of the mirror's.
func (k *keeper) extend(session uint64, e *handoff.Entry) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	round, last := e.Mark.Round, k.mark.Round
	switch {
	case session != k.session:
		return errors.New("the session is over")
	case len(e.Event) > spec.MaxEventSize:
		return fmt.Errorf("an event has %d bytes, of at most %d", len(e.Event), spec.MaxEventSize)
	case last != 0 && round != last && round != last+1:
		return fmt.Errorf("round %d follows round %d", round, last)
	}
	k.heardAt = k.clock()
	if len(e.Event) == 0 {
		return nil
	} else if round != last {
		k.copy, k.copiedAt = slices.Clone(e.Event), k.heardAt
	}
	k.mark = e.Mark
	k.add(e.Event, entry{session: session, position: e.Mark})
	return nil
}

func (k *keeper) add(event []byte, e entry) {
	e.added = k.clock()
	k.log.Store(k.log.Load().with(event, e))
	delay.Wake(k.grown)
}

// review repeats the newest round while none comes, and decides whether to drain.
func (k *keeper) review(stopping bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now, held := k.clock(), k.table.held()
	if held > 0 && k.mark.Round > 0 && now-k.copiedAt >= k.hello.Silence {
		k.copiedAt = now
		k.add(k.copy, entry{})
	}
	switch {
	case held == 0 && !stopping && k.draining.Load():
		k.session++ // the mirror may be waiting to give a round that nobody needs any more
		k.draining.Store(false)
	case held > 0 && (stopping || now-k.heardAt > longestAlone) && !k.draining.Swap(true):
		k.Log.Warn("resetting all parked streams", "streams", held, "stopping", stopping)
	case stopping:
		k.draining.Store(true)
	}
}

// run sweeps until ctx has ended, and then until it has drained.
func (k *keeper) run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var blocks []*block
	for last := k.clock(); !k.draining.Load() || ctx.Err() == nil || k.table.held() > 0; {
		select {
		case <-ticker.C:
		case <-k.grown:
		}
		k.review(ctx.Err() != nil)
		now := k.clock()
		passed := min(now-last, time.Second).Seconds()
		last = now
		k.repairBytes.Store(int64(passed * float64(k.pace.Limit()) / 10))
		blocks = k.table.due(blocks[:0], k.log.Load(), now)
		k.pass(blocks)
		for i, left := 0, int(passed*DrainRate); k.draining.Load() && left > 0 && i < len(k.table.blocks); i++ {
			left = k.senders[0].drain(&k.table.blocks[i], left)
		}
	}
}

// pass has all senders take blocks from one list, so that no slow core sets the tail.
func (k *keeper) pass(blocks []*block) {
	if len(blocks) == 0 {
		return
	}
	began, isNews := k.clock(), blocks[0].swept.Load() != k.log.Load().end()
	var taken atomic.Int64
	var all sync.WaitGroup
	for _, w := range k.senders[:min(len(k.senders), len(blocks))] {
		all.Go(func() {
			for i := taken.Add(1); i <= int64(len(blocks)); i = taken.Add(1) {
				w.sweep(blocks[i-1])
			}
		})
	}
	all.Wait()
	if isNews {
		k.metrics.sweeps.Observe((k.clock() - began).Seconds())
	}
}
