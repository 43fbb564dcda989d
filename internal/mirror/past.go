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

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	// relayBytes bounds the records that a relay keeps. At 120 members that is a week of rounds.
	relayBytes = 64 << 20
	// recallsAtOnce is how many tiles one request may have fetched side by side.
	recallsAtOnce = 8
)

// past fetches old records for a relay's readers, a tile at a time, and keeps the tiles that were last used.
type past struct {
	*mirror
	window  store.Window
	life    context.Context // of the fetches, which several readers may share
	fetches singleflight.Group
	quick   atomic.Int64 // the upstream that last gave a good answer

	mu     sync.Mutex
	usedAt map[uint64]time.Time // by tile
	edge   uint64               // the first recent tile, when the window last forgot any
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
func (p *past) Recall(wants []history.Want) error {
	group, ctx := errgroup.WithContext(p.life)
	group.SetLimit(recallsAtOnce)
	for _, want := range wants {
		tiles := p.tiles(want)
		for tile := tiles.First; tile < tiles.End && ctx.Err() == nil; tile++ {
			group.Go(func() error {
				p.use(tile)
				if err := p.recall(history.Seals, tile); err != nil {
					return err
				}
				return p.recall(want.Part, tile)
			})
		}
	}
	return errors.Join(group.Wait(), p.forget())
}

// recall stores one part of a tile. Each answer is the newest run that a server holds, so it works backwards.
func (p *past) recall(part history.Part, tile uint64) error {
	_, err, _ := p.fetches.Do(fmt.Sprint(part, tile), func() (any, error) {
		ctx, cancel := context.WithTimeout(p.life, longPollTime)
		defer cancel()
		numbers := p.inTile(part, tile)
		for !numbers.Empty() && !p.holds(part, tile) {
			first, err := p.fetch(ctx, history.Want{Part: part, First: numbers.First, End: numbers.End})
			if err != nil {
				return nil, err
			}
			numbers.End = first
		}
		return nil, nil
	})
	return err
}

// fetch stores a run that ends with the last of the wanted records, and returns the number of its first.
func (p *past) fetch(ctx context.Context, want history.Want) (first uint64, err error) {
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
	take := func(s *upstream.Server, a *history.Answer) error {
		err := p.take(ctx, a)
		if history.IsLie(err) {
			p.metrics.failures.WithLabelValues(s.URL, "invalid").Inc()
		}
		return err
	}
	a, winner, err := upstream.First(ctx, p.holders(), int(p.quick.Load()), hedgeAfter, ask, take)
	if err != nil {
		return 0, err
	}
	p.quick.Store(int64(winner))
	return a.First, nil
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

// takeSeals cannot link old seals to the newest block, as a mirror does, since it lacks those between.
// So where retired keys could have forged them, enough of the upstreams must hold the same.
func (p *past) takeSeals(ctx context.Context, a *history.Answer) error {
	next, err := a.Newest(p.Chain)
	if err != nil {
		return err
	}
	retired := func() bool { return next.Header.Committee != p.Chain.Newest().ID() }
	if !retired() {
		if err := p.fetcher.Hearings.Confirm(ctx, next, true); err != nil {
			return err
		}
	}
	if retired() { // which that hearing may have shown
		if held, err := p.fetcher.Hearings.Hear(ctx, &next); !held {
			return cmp.Or(err, fetch.ErrUnconfirmed)
		}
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
		if err := p.window.Forget(slices.Sorted(maps.Keys(p.usedAt))); err != nil {
			return err
		}
	}
	return nil
}
