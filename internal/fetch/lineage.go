package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

// lineageWait is how long the slowest source is given, after the last handover that any has shown.
// A dead one cannot be told from a slow one, and must not keep a server from its rounds.
const lineageWait = time.Second

// A LineageReader passes one source's handovers to keep, which checks them and extends c.
type LineageReader func(ctx context.Context, c *spec.Chain, keep func(*spec.Lineage) error) error

// A Witness is a source that has a say on the lineage.
type Witness struct {
	Lineage LineageReader
	// NewestSeals returns an answer that ends with the source's newest seal, unchecked, or nil.
	NewestSeals func(context.Context) *history.Answer
	// LastEpoch returns the last header and certificate of the source's newest block, unchecked, or nil.
	// That block's height is at least the one given.
	LastEpoch func(ctx context.Context, height uint64) *spec.Epoch
}

// SettleLineage hears the lineages of all servers, and of some peers by name, before it stores any. It is for a store
// whose blocks have run out. Its newest committee may have retired long ago, and a thief of those keys could otherwise
// give it a false history for good, just by answering first. It fails if two sources prove different
// histories. Before it stores one, it tells note, if that is set, who has had no say on what follows which committee.
func (f *Fetcher) SettleLineage(
	ctx context.Context, peers map[string]Witness, note func(unheard []string, committee uint64) error,
) error {
	return f.hear(ctx, peers, note, true)
}

// HearLineages is [Fetcher.SettleLineage] for a caller that will settle
// it before any later handover. That mostly saves asking for seals.
func (f *Fetcher) HearLineages(
	ctx context.Context, peers map[string]Witness, note func(unheard []string, committee uint64) error,
) error {
	return f.hear(ctx, peers, note, false)
}

// NewHearings are held for answers that have already come, so no clock need say whether they are fresh. A machine that
// was frozen while its committee retired may wake with its clocks where they were, and its blocks then seem current.
type NewHearings struct {
	mu      sync.Mutex // held while one is under way
	begun   atomic.Uint64
	failure error
}

// Run returns once a hearing has ended that began after the call. Callers that wait share one. A failure is final.
func (h *NewHearings) Run(hear func() error) error {
	before := h.begun.Load()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failure == nil && h.begun.Load() == before {
		h.begun.Add(1)
		h.failure = hear()
	}
	return h.failure
}

// HearBeforeHandovers holds the hearings that must come before some handovers are stored.
// A member calls everybody, so it does that only for a valid one. Colluders could otherwise keep it calling.
func (f *Fetcher) HearBeforeHandovers(handovers []*spec.Handover) error {
	if err := f.Settle(); err != nil {
		return err
	}
	isNew := slices.ContainsFunc(handovers, func(h *spec.Handover) bool { return !f.Chain.Knows(h) })
	if !isNew {
		return nil
	}
	if f.Store.WouldTake(handovers...) {
		f.waitingHandovers.Add(1)
		defer f.waitingHandovers.Add(-1)
	} else if f.Member != nil {
		return nil
	}
	return f.HearAnew(true)
}

// hearBeforeAnswer is the same for a block or seals.
func (f *Fetcher) hearBeforeAnswer(a *history.Answer) error {
	if f.Member != nil && !f.checker.ProvesNewHeight(a) {
		return nil
	}
	return f.HearAnew(false)
}

func (f *Fetcher) hear(
	ctx context.Context, peers map[string]Witness, note func([]string, uint64) error, handoverMayFollow bool,
) error {
	heard, err := copyOf(f.Chain, f.Chain.Newest())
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
	var checking sync.Mutex             // so that many sources cost one check of each handover
	firstToShow := map[uint64]string{}  // by the committee that hands over
	lastShown := map[string]spec.Hash{} // the newest committee that each witness has shown
	extend := func(name string, l *spec.Lineage) error {
		checking.Lock()
		defer checking.Unlock()
		for _, h := range l.Handovers {
			lastShown[name] = h.Header.NextCommittee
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
	witnesses := map[string]Witness{}
	maps.Copy(witnesses, peers)
	for _, s := range f.Servers {
		witnesses[s.URL] = Witness{
			Lineage:     s.Lineage,
			NewestSeals: func(ctx context.Context) *history.Answer { return newestSeal(ctx, s, heard) },
			LastEpoch:   func(ctx context.Context, height uint64) *spec.Epoch { return lastEpoch(ctx, s, heard, height) },
		}
	}
	names := slices.Sorted(maps.Keys(witnesses))
	failures := make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		keep := func(l *spec.Lineage) error { return extend(name, l) }
		asking.Go(func() { failures[i] = witnesses[name].Lineage(hearing, heard, keep) })
	}
	asking.Wait()
	var unheard []string
	for i, name := range names {
		// A source that contradicts what the store held before is only refused, like any other liar.
		conflict, ok := errors.AsType[*spec.ConflictError](failures[i])
		if ok && conflict.Committee >= known {
			return differentHistories(name, firstToShow[conflict.Committee], conflict)
		}
		if failures[i] != nil && !errors.Is(failures[i], spec.ErrConflict) {
			unheard = append(unheard, name)
		}
		if failures[i] != nil {
			delete(witnesses, name)
		}
	}
	var shown shownHeaders
	if handoverMayFollow || heard.Newest().Number > known {
		shown = askForSeals(ctx, witnesses)
	}
	// Only those are asked for more who may hold another block in place of a handover's.
	if next := heard.Newest(); next.Number > known {
		without, err := copyOf(heard, next.Previous())
		if err != nil {
			return err
		}
		shown.askForLastEpochs(ctx, without, witnesses, func(name string, height uint64) bool {
			return height == heard.HandoverHeight() && lastShown[name] != next.ID()
		})
	} else if f.waitingHandovers.Load() > 0 {
		shown.askForLastEpochs(ctx, heard, witnesses, func(_ string, height uint64) bool { return height > tip })
	}
	if err := ctx.Err(); err != nil {
		return err // the sources have not had their time
	}
	if heard.Newest().Number > known {
		heard, err = shown.weigh(heard, firstToShow[heard.Newest().Number-1], peers)
		if err != nil {
			return err
		}
	}
	if note != nil {
		if err := note(unheard, known); err != nil {
			return err
		}
	}
	if err := f.Store.PutHandovers(heard.Handovers(known + 1)...); err != nil {
		return err
	}
	shown.bind(f.Chain, peers)
	return nil
}

// copyOf returns a chain that can be extended without changing c, and that ends with one of its committees.
func copyOf(c *spec.Chain, last *spec.Committee) (*spec.Chain, error) {
	chain := c.AtGenesis()
	for _, h := range c.Handovers(1)[:last.Number] {
		if err := chain.Recall(h); err != nil {
			return nil, err
		}
	}
	return chain, nil
}
