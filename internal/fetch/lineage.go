package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// lineageWait is how long the slowest source is given, after the last handover that any has shown.
// A dead one cannot be told from a slow one, and must not keep a server from its rounds.
const lineageWait = time.Second

// A LineageReader passes one source's handovers to keep, which checks them and extends c.
type LineageReader func(ctx context.Context, c *spec.Chain, keep func(*spec.Lineage) error) error

// SettleLineage hears the lineages of all servers, and of some peers by name, before it stores any. It is for a store
// whose blocks have run out. Its newest committee may have retired long ago, and a thief of those keys could otherwise
// give it a false history for good, just by answering first. It fails if two sources prove different
// histories. Before it stores one, it tells note, if that is set, who has had no say on what follows which committee.
func (f *Fetcher) SettleLineage(
	ctx context.Context, peers map[string]LineageReader, note func(unheard []string, committee uint64) error,
) error {
	heard, err := copyOf(f.Chain)
	if err != nil {
		return err
	}
	known := heard.Newest().Number // a running member's chain may grow meanwhile
	var tip uint64
	if f.Store.HasTip() {
		tip = f.Store.Head().Certified
	}
	hearing, stop := context.WithCancel(ctx)
	defer stop()
	patience := time.AfterFunc(lineageWait, stop)
	defer patience.Stop()
	var checking sync.Mutex            // so that many sources cost one check of each handover
	firstToShow := map[uint64]string{} // by the committee that hands over
	extend := func(name string, l *spec.Lineage) error {
		checking.Lock()
		defer checking.Unlock()
		for _, h := range l.Handovers {
			if heard.Knows(h) {
				continue
			}
			if height := heard.HeightOf(h.Header.Epoch); height <= tip && height > f.Chain.HandoverHeight() {
				return fmt.Errorf("%w: the block at height %d is held without this handover", spec.ErrConflict, tip)
			}
			if err := heard.Extend(h); err != nil {
				return err
			}
			firstToShow[heard.Newest().Number-1] = name
			patience.Reset(lineageWait)
		}
		return nil
	}
	readers := map[string]LineageReader{}
	maps.Copy(readers, peers)
	for _, s := range f.Servers {
		readers[s.URL] = s.Lineage
	}
	names := slices.Sorted(maps.Keys(readers))
	failures := make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		keep := func(l *spec.Lineage) error { return extend(name, l) }
		asking.Go(func() { failures[i] = readers[name](hearing, heard, keep) })
	}
	asking.Wait()
	if err := ctx.Err(); err != nil {
		return err // the sources have not had their time
	}
	var unheard []string
	for i, name := range names {
		// A source that contradicts what the store held before is only refused, like any other liar.
		conflict, ok := errors.AsType[*spec.ConflictError](failures[i])
		if ok && conflict.Committee >= known {
			return fmt.Errorf("%s and %s prove different histories: %w; nothing was stored, so ask the members' operators "+
				"which is true, and leave out the sources that have the other", name, firstToShow[conflict.Committee], conflict)
		}
		if failures[i] != nil && !errors.Is(failures[i], spec.ErrConflict) {
			unheard = append(unheard, name)
		}
	}
	if note != nil {
		if err := note(unheard, known); err != nil {
			return err
		}
	}
	return f.Store.PutHandovers(heard.Handovers(known + 1)...)
}

// copyOf returns a chain that can be extended without changing c.
func copyOf(c *spec.Chain) (*spec.Chain, error) {
	chain := c.AtGenesis()
	for _, h := range c.Handovers(1) {
		if err := chain.Recall(h); err != nil {
			return nil, err
		}
	}
	return chain, nil
}
