package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// countedHearings need three of four sources. answers says whether a source's nth request succeeds, and may block.
func countedHearings(t *testing.T, chain *spec.Chain, answers func(ctx context.Context, source, nth int) bool) (*fetch.Hearings, func() []int) {
	var mu sync.Mutex
	asked := make([]int, 4)
	var witnesses []fetch.Witness
	for i := range asked {
		ask := func(ctx context.Context, _ []uint64, _ func([]*spec.Handover) error) (fetch.Word, error) {
			mu.Lock()
			asked[i]++
			nth := asked[i]
			mu.Unlock()
			if !answers(ctx, i, nth) {
				return fetch.Word{}, errors.New("no answer")
			}
			return fetch.Word{Committee: chain.Newest().ID()}, nil
		}
		witnesses = append(witnesses, fetch.Witness{Name: fmt.Sprint(i), Ask: ask})
	}
	h := fetch.NewHearings(fetch.Verifier{
		Chain: chain, Witnesses: func() []fetch.Witness { return witnesses }, Log: apitest.Quiet,
		Needed: func(*spec.Committee) int { return 3 },
	})
	t.Cleanup(h.Close)
	return h, func() []int { mu.Lock(); defer mu.Unlock(); return slices.Clone(asked) }
}

// One source is quick, one is busy, one has yet to start, and one hangs.
func TestAHearingAsksAgainOnlyThoseWhoHaveFailed(t *testing.T) {
	chain := chaintest.New(1, 7, anHourAgo).AtGenesis()
	synctest.Test(t, func(t *testing.T) {
		h, asked := countedHearings(t, chain, func(ctx context.Context, source, nth int) bool {
			return delay.Sleep(ctx, []time.Duration{0, 20 * time.Second, 0, time.Hour}[source]) && (source != 2 || nth > 2)
		})
		if err := h.Hold(t.Context()); err != nil || !slices.Equal(asked(), []int{1, 1, 3, 1}) {
			t.Errorf("the sources were asked %v times (error: %v)", asked(), err)
		}
	})
}

func TestCopiesOfABlockShareAHearingAndAnotherBlockDoesNot(t *testing.T) {
	network := chaintest.New(1, 7, anHourAgo)
	chain, block, next := network.AtGenesis(), network.Block(1)[0], network.Block(2)[0]
	synctest.Test(t, func(t *testing.T) {
		h, asked := countedHearings(t, chain, func(ctx context.Context, _, _ int) bool { return delay.Sleep(ctx, 2500*time.Millisecond) })
		var copies sync.WaitGroup
		for range 5 { // the last come after the confirmation, while the first is being checked
			copies.Go(func() { chaintest.Must(0, h.Confirm(t.Context(), block, false)) })
			time.Sleep(time.Second)
		}
		copies.Wait()
		if asked()[0] != 1 {
			t.Errorf("one block took %d hearings", asked()[0])
		}
		if err := h.Confirm(t.Context(), next, false); err != nil || asked()[0] != 2 {
			t.Errorf("two blocks took %d hearings (error: %v)", asked()[0], err)
		}
	})
}
