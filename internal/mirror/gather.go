package mirror

import (
	"sync"
	"time"
)

const (
	// gatherEach is how long a batch stays open for each other reader that might join it. So a lone one never waits.
	gatherEach = 100 * time.Microsecond
	// mostGathered keeps a batch from holding up a new round for long.
	mostGathered = 48
)

// A gatherer makes batches of the checks that readers need at about the same time.
type gatherer[T any] struct {
	mu   sync.Mutex
	open *batch[T]
}

type batch[T any] struct {
	items []T
	done  chan struct{}
}

// join returns once check has run on a batch that holds the item. Whoever opens a batch runs it.
func (g *gatherer[T]) join(item T, readers int64, check func([]T)) {
	g.mu.Lock()
	b, opens := g.open, g.open == nil || len(g.open.items) == mostGathered
	if opens {
		b = &batch[T]{done: make(chan struct{})}
		g.open = b
	}
	b.items = append(b.items, item)
	g.mu.Unlock()
	if !opens {
		<-b.done
		return
	}
	defer close(b.done)
	time.Sleep(time.Duration(min(readers-1, 2*mostGathered)) * gatherEach)
	g.mu.Lock()
	if g.open == b {
		g.open = nil
	}
	g.mu.Unlock()
	check(b.items)
}
