package fetch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/mirror/upstream"
	"tallyglass.example/tallyglass/internal/spec"
)

// Colluders can hide a certified handover until a resume has put another block in its place. No lineage contradicts it
// then, and only the later seals do. Thieves of retired keys can make such seals against a true handover too.
// But a committee retires only once its successor has certified a block, which that of a replaced handover never has.

// sealsShown holds the witnesses' answers with their newest seals, by name.
type sealsShown map[string]*history.Answer

// A shownSeal is a witness's newest, unchecked.
type shownSeal struct {
	*spec.Seal
	by string
}

func askForSeals(ctx context.Context, witnesses map[string]Witness) sealsShown {
	ctx, stop := context.WithTimeout(ctx, lineageWait)
	defer stop()
	var mu sync.Mutex
	var asking sync.WaitGroup
	shown := sealsShown{}
	for name, w := range witnesses {
		asking.Go(func() {
			if a := w.NewestSeals(ctx); a != nil {
				mu.Lock()
				defer mu.Unlock()
				shown[name] = a
			}
		})
	}
	asking.Wait()
	return shown
}

// newestSeal is [Witness.NewestSeals] for a server.
func newestSeal(ctx context.Context, s *upstream.Server, c *spec.Chain) *history.Answer {
	height, err := s.Newest(ctx, c, history.Seals)
	if err != nil || height == 0 {
		return nil
	}
	a, _ := s.History(ctx, c, history.Want{Part: history.Seals, First: height, End: height + 1}) // nil if none came
	return a
}

// fitting returns the seals that name a chain's newest committee as the one in office, newest first.
func (shown sealsShown) fitting(c *spec.Chain) (seals []shownSeal) {
	for _, name := range slices.Sorted(maps.Keys(shown)) {
		records, _ := shown[name].Split(c) // which gives none if it fails
		if len(records) == 0 {
			continue
		}
		seal, err := c.ParseSeal(records[len(records)-1])
		if err == nil && seal.NextHeader.Committee == c.Newest().ID() {
			seals = append(seals, shownSeal{seal, name})
		}
	}
	slices.SortStableFunc(seals, func(a, b shownSeal) int { return cmp.Compare(b.NextHeader.Epoch, a.NextHeader.Epoch) })
	return seals
}

// firstProved checks seals until one is valid, and returns who has shown that one.
func firstProved(c *spec.Chain, seals []shownSeal) (by string, found bool) {
	for _, seal := range seals {
		if c.CheckSeal(seal.Seal) == nil {
			return seal.by, true
		}
	}
	return "", false
}

// weigh returns the lineage that was heard, less its newest handover if more peers deny that than can collude.
// It fails if a seal contradicts that handover, and nothing shows which of the two is true.
func (shown sealsShown) weigh(heard *spec.Chain, shownBy string, peers map[string]Witness) (*spec.Chain, error) {
	if _, tookOffice := firstProved(heard, shown.fitting(heard)); tookOffice {
		return heard, nil
	}
	next := heard.Newest()
	without, err := copyOf(heard, next.Previous())
	if err != nil {
		return nil, err
	}
	handover := next.Handover().Header
	allows := func(s shownSeal) bool { return s.NextHeader.Epoch < handover.Epoch || s.NextHeader == handover }
	denials := slices.DeleteFunc(shown.fitting(without), allows)
	deniedBy, denied := firstProved(without, denials)
	if !denied {
		return heard, nil
	}
	ofPeers := slices.DeleteFunc(denials, func(s shownSeal) bool { _, isPeer := peers[s.by]; return !isPeer })
	if len(ofPeers) > max(spec.Faults(len(peers)), without.Newest().Faults()) {
		return without, nil
	}
	return nil, differentHistories(shownBy, deniedBy, without.Extend(next.Handover()))
}

func differentHistories(one, other string, conflict error) error {
	return fmt.Errorf("%s and %s prove different histories: %w; nothing was stored, so ask the members' operators "+
		"which is true, and leave out the sources that have the other", one, other, conflict)
}
