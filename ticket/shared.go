package ticket

import (
	"cmp"
	"context"
	"sync"
)

// mostShared is how many values a [shared] remembers.
const mostShared = 1024

// A shared gets each value once, however many callers wait for it, and remembers the newest.
// It stops getting one when its last caller has left.
type shared[K comparable, V any] struct {
	mu      sync.Mutex
	flights map[K]*flight[V]
	known   map[K]*V
	order   []K
}

type flight[V any] struct {
	done    chan struct{}
	cancel  context.CancelFunc
	callers int
	value   *V
	err     error
}

func (s *shared[K, V]) remember(key K, value *V) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil {
		s.known = map[K]*V{}
	}
	if s.known[key] == nil {
		s.known[key], s.order = value, append(s.order, key)
	}
	if len(s.order) > mostShared {
		delete(s.known, s.order[0])
		s.order = s.order[1:]
	}
}

// get waits until ctx ends. fetch runs until life does, and says whether its value is to be remembered.
func (s *shared[K, V]) get(ctx, life context.Context, key K, fetch fetcher[V]) (*V, error) {
	s.mu.Lock()
	if value := s.known[key]; value != nil {
		s.mu.Unlock()
		return value, nil
	}
	f := s.flights[key]
	if f == nil {
		f = s.start(life, key, fetch)
	}
	f.callers++
	s.mu.Unlock()
	select {
	case <-f.done:
		return f.value, f.err
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f.callers--
	if f.callers == 0 {
		s.end(key, f)
	}
	return nil, ctx.Err()
}

type fetcher[V any] func(context.Context) (value *V, final bool, err error)

func (s *shared[K, V]) start(life context.Context, key K, fetch fetcher[V]) *flight[V] {
	ctx, cancel := context.WithCancel(life)
	f := &flight[V]{done: make(chan struct{}), cancel: cancel}
	if s.flights == nil {
		s.flights = map[K]*flight[V]{}
	}
	s.flights[key] = f
	go func() {
		value, final, err := fetch(ctx)
		if err != nil {
			err = cmp.Or(context.Cause(life), err)
		} else if final {
			s.remember(key, value)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.end(key, f)
		f.value, f.err = value, err
		close(f.done)
	}()
	return f
}

func (s *shared[K, V]) end(key K, f *flight[V]) {
	f.cancel()
	if s.flights[key] == f {
		delete(s.flights, key)
	}
}
