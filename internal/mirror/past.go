package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	// relayBytes bounds the tiles that a relay keeps, and apart from them its single blocks.
	// At 120 members either is a week of rounds.
	relayBytes = 64 << 20
	// recallsAtOnce is how many tiles one request may have fetched side by side.
	recallsAtOnce = 8
)

// past fetches old records for a relay's readers, a tile at a time, and keeps the tiles that were last used.
type past struct {
	*mirror
	window  store.Window
	life    context.Context // of the relay
	fetches singleflight.Group
	quick   atomic.Int64 // the upstream that last gave a full answer
	anchors anchors

	blocks            *lru.TwoQueueCache[uint64, *block] // by height, for singles.go
	readers           atomic.Int64                       // of single rounds and seals, while they wait
	certificateChecks gatherer[spec.Epoch]
	openingChecks     gatherer[*openingCheck]

	mu     sync.Mutex
	usedAt map[uint64]time.Time // by tile
	edge   uint64               // the first recent tile, when the window last forgot any
}

func newPast(life context.Context, m *mirror, window store.Window) (*past, error) {
	const overhead = 1 << 10
	each := m.Chain.SealSizeAt(1) + m.Chain.EpochsPerBlock*spec.HeaderSize +
		int(m.Chain.RoundsThrough(1))*len(spec.Opening{}) + overhead
	blocks, err := lru.New2Q[uint64, *block](max(2, int(cmp.Or(m.RelayBytes, relayBytes))/each))
	return &past{mirror: m, window: window, life: life, blocks: blocks, usedAt: map[uint64]time.Time{}}, err
}

// tiles returns those that some records lie in, but for the recent ones, which a relay fetches unasked.
func (p *past) tiles(want history.Want) store.Span {
	first := p.window.InTiles(want.Part.Kind(), store.Span{End: 1})
	if want.End <= max(want.First, first.First) {
		return store.Span{}
	}
	tileOf := func(number uint64) uint64 { return (max(number, first.First) - first.First) / first.Len() }
	return store.Span{First: tileOf(want.First), End: min(tileOf(want.End-1)+1, p.window.FirstRecentTile())}
}

func (p *past) inTile(part history.Part, tile uint64) store.Span {
	return p.window.InTiles(part.Kind(), store.Span{First: tile, End: tile + 1})
}

func (p *past) holds(part history.Part, tile uint64) bool {
	return p.window.Holds(part.Kind(), p.inTile(part, tile))
}

// Lacks reports whether [past.Recall] has work to do.
func (p *past) Lacks(want history.Want) bool {
	tiles := p.tiles(want)
	for tile := tiles.First; tile < tiles.End; tile++ {
		if !p.holds(want.Part, tile) || !p.holds(history.Seals, tile) {
			return true
		}
		p.use(tile)
	}
	return false
}

func (p *past) use(tile uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usedAt[tile] = time.Now()
}

// Recall stores some old records, with the seals that prove them.
func (p *past) Recall(ctx context.Context, wants []history.Want) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.life, cancel)()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(recallsAtOnce)
	for _, want := range wants {
		tiles := p.tiles(want)
		for tile := tiles.First; tile < tiles.End && ctx.Err() == nil; tile++ {
			group.Go(func() error {
				p.use(tile)
				if err := p.recall(ctx, history.Seals, tile); err != nil {
					return err
				}
				return p.recall(ctx, want.Part, tile)
			})
		}
	}
	return errors.Join(group.Wait(), p.forget())
}

// recall stores one part of a tile. Each answer is the newest run that a server holds, so it works backwards.
func (p *past) recall(ctx context.Context, part history.Part, tile uint64) error {
	ctx, cancel := context.WithTimeout(ctx, longPollTime)
	defer cancel()
	_, err := share(ctx, &p.fetches, fmt.Sprint(part, tile), func() (_ any, err error) {
		for start := int(p.quick.Load()); err == nil; {
			holes := store.Minus([]store.Span{p.inTile(part, tile)}, p.window.Held(part.Kind()))
			if len(holes) == 0 {
				break
			}
			last := holes[len(holes)-1]
			start, err = p.fetch(ctx, history.Want{Part: part, First: last.First, End: last.End}, start, p.take)
		}
		return nil, err
	})
	return err
}

// share runs a job that ends with ctx, or joins one that has the same name. If that one's reader loses its turn,
// it takes over.
func share[T any](ctx context.Context, jobs *singleflight.Group, name string, job func() (T, error)) (T, error) {
	var value T
	for ctx.Err() == nil {
		select {
		case r := <-jobs.DoChan(name, func() (any, error) { return job() }):
			if !errors.Is(r.Err, context.Canceled) {
				value, _ = r.Val.(T)
				return value, r.Err
			}
		case <-ctx.Done():
		}
	}
	return value, ctx.Err()
}

// fetch takes a run that ends with the last of the wanted records. It asks the holder at start first, and returns
// the one to ask first for the rest. That is another after a short answer, or one could give them drop by drop.
func (p *past) fetch(
	ctx context.Context, want history.Want, start int, take func(context.Context, *history.Answer) error,
) (next int, err error) {
	ask := func(ctx context.Context, s *upstream.Server) (*history.Answer, error) {
		a, err := s.History(ctx, p.Chain, want)
		if err != nil {
			return nil, err
		}
		if records, err := a.Split(p.Chain); err != nil || len(records) == 0 || a.First+uint64(len(records)) != want.End {
			return nil, cmp.Or(err, errors.New("it does not hold them"))
		}
		return a, nil
	}
	check := func(s *upstream.Server, a *history.Answer) error {
		err := take(ctx, a)
		if history.IsLie(err) {
			p.metrics.failures.WithLabelValues(s.URL, "invalid").Inc()
		}
		return err
	}
	a, winner, err := upstream.First(ctx, p.holders(), start, hedgeAfter, ask, check)
	if err != nil {
		return 0, err
	}
	if a.First > want.First && len(a.Records) < history.ServerAnswer/2 {
		return winner + 1, nil
	}
	p.quick.Store(int64(winner))
	return winner, nil
}

func (p *past) take(ctx context.Context, a *history.Answer) error {
	if a.Want.Part == history.Seals {
		return p.takeSeals(ctx, a)
	}
	put, err := (&history.Checker{Chain: p.Chain, Store: p.store}).Check(a)
	if err != nil {
		return err
	}
	return put()
}

func (p *past) takeSeals(ctx context.Context, a *history.Answer) error {
	next, err := a.Newest(p.Chain)
	if err != nil {
		return err
	}
	if err := p.confirm(ctx, next); err != nil {
		return err
	}
	records, err := a.Split(p.Chain)
	if err != nil {
		return err
	}
	seals, err := history.CheckSeals(p.Chain, a.First, records)
	if err != nil {
		return err
	}
	return p.store.PutSeals(seals...)
}

// forget frees what has ceased to be recent. While too much is kept, it also frees the half that was used least lately.
func (p *past) forget() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	budget := cmp.Or(p.RelayBytes, relayBytes)
	// A tile whose fetch has failed takes no room in the store, but some here.
	tooMany := func() bool { return len(p.usedAt) > 1 && p.window.Bytes()+int64(len(p.usedAt))<<10 > budget }
	for tooMany() || p.edge != p.window.FirstRecentTile() {
		if tooMany() {
			byUse := func(a, b uint64) int { return p.usedAt[a].Compare(p.usedAt[b]) }
			for _, tile := range slices.SortedFunc(maps.Keys(p.usedAt), byUse)[:len(p.usedAt)/2] {
				delete(p.usedAt, tile)
			}
		}
		p.edge = p.window.FirstRecentTile()
		p.anchorAt(p.inTile(history.Seals, p.edge).First)
		// The newest old tile stays, since a reader may have found it recent a moment ago.
		kept := append(slices.Collect(maps.Keys(p.usedAt)), max(1, p.edge)-1)
		slices.Sort(kept)
		if err := p.window.Forget(slices.Compact(kept)); err != nil {
			return err
		}
	}
	return nil
}
