package audit

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// InOrder does work for 0 to count − 1 on every core, and gives the results to take in that order.
// So the error that it returns is the earliest, and it holds only a few results however many there are.
func InOrder[T any](
	ctx context.Context, count int, work func(context.Context, int) (T, error), take func(T) error,
) error {
	type result struct {
		value T
		err   error
	}
	var working sync.WaitGroup
	defer working.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	atOnce := runtime.GOMAXPROCS(0)*5/4 + 1 // since some wait for the network or the disk, or for their turn
	var queue []chan result
	for started := 0; started < count || len(queue) > 0; queue = queue[1:] {
		for ; started < count && len(queue) < atOnce; started++ {
			i, done := started, make(chan result, 1)
			queue = append(queue, done)
			working.Go(func() {
				value, err := work(ctx, i)
				done <- result{value, err}
			})
		}
		r := <-queue[0]
		if r.err == nil {
			r.err = take(r.value)
		}
		if r.err != nil {
			return r.err
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// BatchSize returns how many of some items to check together. That is the most, unless it would leave cores idle.
func BatchSize(items, most uint64) uint64 {
	return max(1, most/8, min(most, items/uint64(runtime.GOMAXPROCS(0))+1))
}

// ReadEach makes one batch's reads, a few at once if there are few cores and so few batches.
// It starts no more after a failure, and returns the earliest.
func ReadEach(ctx context.Context, count int, read func(i int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(max(1, 4/runtime.GOMAXPROCS(0)))
	failures := make([]error, count)
	for i := 0; i < count && running.Err() == nil; i++ {
		group.Go(func() error {
			failures[i] = read(i)
			return failures[i]
		})
	}
	_ = group.Wait() // that is the quickest failure
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
