package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// lineageWait is how long the slowest upstream is given, after the last handover that any has shown.
// A dead one cannot be told from a slow one, and must not keep the mirror from its rounds.
const lineageWait = time.Second

// settleLineage hears every upstream's lineage before anything is stored, if the mirror's blocks have run out.
// Its newest committee may then have retired long ago, and a thief of those keys could otherwise give it a
// false history for good, just by answering first. It fails if two upstreams prove different histories.
func (m *mirror) settleLineage(ctx context.Context) error {
	if m.Chain.RoundAt(m.Now()) <= m.Chain.RoundsThrough(m.store.Head().Certified) {
		return nil
	}
	heard, err := m.copyOfChain()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	patience := time.AfterFunc(lineageWait, stop)
	defer patience.Stop()
	var checking sync.Mutex // so that many upstreams cost one check of each handover
	extend := func(l *spec.Lineage) error {
		checking.Lock()
		defer checking.Unlock()
		for _, h := range l.Handovers {
			if heard.Knows(h) {
				continue
			}
			if err := heard.Extend(h); err != nil {
				return err
			}
			patience.Reset(lineageWait)
		}
		return nil
	}
	var asking sync.WaitGroup
	conflicts := make([]error, len(m.Upstreams))
	for i, u := range m.Upstreams {
		asking.Go(func() {
			// A conflict with what the mirror knew before is for compareLineage, and any other failure for later.
			conflict, ok := errors.AsType[*spec.ConflictError](u.Lineage(ctx, heard, extend))
			if ok && conflict.Committee >= m.Chain.Newest().Number {
				conflicts[i] = fmt.Errorf("%s and another upstream prove different histories: %w", u.URL, conflict)
			}
		})
	}
	asking.Wait()
	if err := errors.Join(conflicts...); err != nil {
		return fmt.Errorf("%w; nothing was stored, so ask the members' operators which is true, "+
			"and leave out the upstreams that have the other", err)
	}
	return m.store.PutHandovers(heard.Handovers(m.Chain.Newest().Number + 1)...)
}

// copyOfChain returns a chain that can be extended without changing the mirror's.
func (m *mirror) copyOfChain() (*spec.Chain, error) {
	chain, err := spec.ParseInfo(m.Chain.Info())
	for _, h := range m.Chain.Handovers(1) {
		if err == nil {
			err = chain.Recall(h)
		}
	}
	return chain, err
}
