package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

// ErrNotKept reports an epoch whose rounds a mirror has, without all that lies behind them.
var ErrNotKept = errors.New("the mirror has dropped its shares, or has yet to fetch that part of history")

// kept explains why a source lacks a part of a sealed epoch.
func kept[T any](part T, err error) (T, error) {
	refusal, refused := errors.AsType[*upstream.Refusal](err)
	unfetched := errors.Is(err, store.ErrMissing) && !errors.Is(err, store.ErrDamaged)
	if unfetched || errors.Is(err, store.ErrNotFound) || (refused && refusal.Status == http.StatusGone) {
		err = ErrNotKept
	}
	return part, err
}

// Folder is a store as a [Source].
type Folder struct{ Store *store.Store }

func (f Folder) Newest(context.Context) (uint64, error) { return f.Store.Head().Round, nil }

func (f Folder) Seals(_ context.Context, from, count uint64) (seals []*spec.Seal, err error) {
	for i := range count {
		seal, err := f.Store.Seal(from + i)
		if err != nil {
			return nil, err
		}
		seals = append(seals, seal)
	}
	return seals, nil
}

func (f Folder) Openings(_ context.Context, from, count uint64) ([]spec.Opening, error) {
	return f.Store.Openings(from, from+count-1)
}

func (f Folder) Claims(_ context.Context, from, _ uint64) ([]*registry.Record, error) {
	record, err := kept(f.Store.Claims(from))
	return []*registry.Record{record}, err
}

func (f Folder) Commitments(_ context.Context, epoch uint64) ([]byte, error) {
	return kept(f.Store.Commitments(epoch))
}

func (f Folder) Shares(_ context.Context, epoch uint64) (*spec.EncryptedShares, error) {
	return kept(f.Store.Shares(epoch))
}

// Remote is servers as a [Source]. It asks the next when one has no answer, but
// not when one has a wrong answer: finding those is the point.
type Remote struct {
	Chain   *spec.Chain
	Servers []*upstream.Server
	Quick   *atomic.Int64 // the server that last answered
}

// NewRemote returns a source that asks the first server first, and from then on the one that last answered.
func NewRemote(chain *spec.Chain, servers ...*upstream.Server) Remote {
	return Remote{chain, servers, new(atomic.Int64)}
}

// maxAttempts is how often the servers are tried, a second apart, before a busy or absent one counts as gone.
const maxAttempts = 5

// hedge is how long a server may be silent before the next is asked too.
const hedge = 5 * time.Second

func ask[T any](ctx context.Context, r Remote, get func(context.Context, *upstream.Server) (T, error)) (T, error) {
	type answer struct {
		value   T
		refusal error
	}
	fetch := func(ctx context.Context, s *upstream.Server) (answer, error) {
		value, err := get(ctx, s)
		if history.IsLie(err) {
			return answer{value, err}, nil
		}
		return answer{value: value}, err
	}
	a, err := Retrying(ctx, r.Servers, r.Quick, fetch)
	return a.value, cmp.Or(err, a.refusal)
}

// Retrying returns the first answer that any server gives. It begins with the one in quick, and puts the winner there.
func Retrying[T any](ctx context.Context, servers []*upstream.Server, quick *atomic.Int64,
	fetch func(context.Context, *upstream.Server) (T, error),
) (T, error) {
	askAll := func() (T, error) {
		value, winner, err := upstream.First(ctx, servers, int(quick.Load()), hedge, fetch, nil)
		if err == nil {
			quick.Store(int64(winner))
		}
		return value, err
	}
	for pass := 1; ; pass++ {
		value, err := upstream.Patiently(ctx, askAll)
		failures, _ := errors.AsType[upstream.Failures](err)
		waitedOut := errors.As(err, new(upstream.RateLimit))
		if pass == maxAttempts || waitedOut || !slices.ContainsFunc(failures, isTransient) {
			return value, err
		}
		delay.Sleep(ctx, time.Second)
	}
}

// isTransient reports whether asking the same server again could help.
func isTransient(err error) bool {
	refusal, refused := errors.AsType[*upstream.Refusal](err)
	if !refused {
		return !history.IsLie(err)
	}
	return refusal.Status >= 500
}

// Lineage asks every server, so that one which hides a handover is found out. One that is down is passed over.
func (r Remote) Lineage(ctx context.Context) error {
	return upstream.Each(ctx, len(r.Servers), func(i int) error {
		s := r.Servers[i]
		if err := s.Lineage(ctx, r.Chain, r.Chain.ExtendBy); history.IsLie(err) || errors.Is(err, upstream.ErrExport) {
			return fmt.Errorf("%s: %w", s.URL, err)
		}
		return nil
	})
}

func (r Remote) Newest(ctx context.Context) (uint64, error) {
	latest, err := ask(ctx, r, func(ctx context.Context, s *upstream.Server) (*spec.Round, error) {
		return upstream.Following(ctx, s, r.Chain, r.Chain.ExtendBy, func() (*spec.Round, error) {
			return s.Latest(ctx, r.Chain)
		})
	})
	if err != nil {
		return 0, err
	}
	return latest.Number, r.Chain.CheckRound(latest)
}

// Highest asks every server for its newest round, so that one which is behind cannot cut an export or a list short.
func (r Remote) Highest(ctx context.Context) (uint64, error) {
	c := r.Chain
	held := func(ctx context.Context, s *upstream.Server) (uint64, error) {
		last, err := upstream.Following(ctx, s, c, c.ExtendBy, func() (*spec.Round, error) { return s.LastStored(ctx, c) })
		if err != nil {
			return 0, err
		} else if err := c.CheckRound(last); err != nil {
			return 0, err
		}
		return last.Number, nil
	}
	var asking sync.WaitGroup
	rounds := make([]uint64, len(r.Servers))
	for i, s := range r.Servers {
		asking.Go(func() { rounds[i], _ = held(ctx, s) }) // if all fail, they are asked again
	}
	asking.Wait()
	if newest := slices.Max(rounds); newest > 0 {
		r.Quick.Store(int64(slices.Index(rounds, newest)))
		return newest, nil
	}
	return Retrying(ctx, r.Servers, r.Quick, held)
}

func (r Remote) Seals(ctx context.Context, from, count uint64) ([]*spec.Seal, error) {
	return ask(ctx, r, func(ctx context.Context, s *upstream.Server) ([]*spec.Seal, error) {
		return upstream.Following(ctx, s, r.Chain, r.Chain.ExtendBy, func() ([]*spec.Seal, error) {
			return s.Seals(ctx, r.Chain, from, count, 0)
		})
	})
}

func (r Remote) Openings(ctx context.Context, from, count uint64) ([]spec.Opening, error) {
	return ask(ctx, r, func(ctx context.Context, s *upstream.Server) ([]spec.Opening, error) {
		return s.Openings(ctx, r.Chain, from, count, 0)
	})
}

func (r Remote) Claims(ctx context.Context, from, count uint64) ([]*registry.Record, error) {
	return ask(ctx, r, func(ctx context.Context, s *upstream.Server) ([]*registry.Record, error) {
		return s.Claims(ctx, r.Chain, from, count)
	})
}

func (r Remote) Commitments(ctx context.Context, epoch uint64) ([]byte, error) {
	return ask(ctx, r, func(ctx context.Context, s *upstream.Server) ([]byte, error) {
		return s.Commitments(ctx, r.Chain, epoch)
	})
}

func (r Remote) Shares(ctx context.Context, epoch uint64) (*spec.EncryptedShares, error) {
	return kept(ask(ctx, r, func(ctx context.Context, s *upstream.Server) (*spec.EncryptedShares, error) {
		return s.Shares(ctx, r.Chain, epoch)
	}))
}
