package fetch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Colluders can hide a certified handover until a resume has put another block in its place. No lineage contradicts it
// then, and only the later seals do. Thieves of retired keys can make such seals against a true handover too.
// But a committee retires only once its successor has certified a block, which that of a replaced handover never has.

// shownHeaders holds what the witnesses have shown of their newest blocks, by name. Nothing in it is checked.
type shownHeaders struct {
	seals map[string]*history.Answer
	// A seal names only the first epoch of the newest block, and a handover is in the last.
	lastEpochs map[string]*spec.Epoch
}

// A shownHeader is a witness's newest.
type shownHeader struct {
	spec.Header
	certificate spec.Certificate
	by          string
}

// askEach returns the answers that come in time.
func askEach[W, T any](ctx context.Context, asked map[string]W, ask func(context.Context, string, W) *T) map[string]*T {
	ctx, stop := context.WithTimeout(ctx, lineageWait)
	defer stop()
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]*T{}
	for name, w := range asked {
		asking.Go(func() {
			if a := ask(ctx, name, w); a != nil {
				mu.Lock()
				defer mu.Unlock()
				answers[name] = a
			}
		})
	}
	asking.Wait()
	return answers
}

func askForSeals(ctx context.Context, witnesses map[string]Witness) shownHeaders {
	ask := func(ctx context.Context, _ string, w Witness) *history.Answer { return w.NewestSeals(ctx) }
	return shownHeaders{seals: askEach(ctx, witnesses, ask)}
}

// askForLastEpochs asks some of the witnesses whose newest block is of a chain's newest committee.
func (shown *shownHeaders) askForLastEpochs(
	ctx context.Context, c *spec.Chain, witnesses map[string]Witness, isAsked func(name string, height uint64) bool,
) {
	heights := map[string]uint64{}
	for _, h := range shown.fitting(c) {
		if height := c.HeightOf(h.Epoch); h.Epoch+1 < c.FirstEpoch(height+1) && isAsked(h.by, height) {
			heights[h.by] = height
		}
	}
	shown.lastEpochs = askEach(ctx, heights, func(ctx context.Context, name string, height uint64) *spec.Epoch {
		return witnesses[name].LastEpoch(ctx, height)
	})
}

// lastEpoch is [Witness.LastEpoch] for a server, which gives it only with the whole block.
func lastEpoch(ctx context.Context, s *upstream.Server, c *spec.Chain, height uint64) *spec.Epoch {
	a, err := s.History(ctx, c, history.Want{Part: history.Blocks, First: height, End: history.Endless})
	if err != nil {
		return nil
	}
	b, err := history.ParseBlock(c, a.Records)
	if err != nil {
		return nil
	}
	return &b.Epochs[len(b.Epochs)-1]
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

// fitting returns the headers that name a chain's newest committee as the one in office, newest first.
func (shown shownHeaders) fitting(c *spec.Chain) (headers []shownHeader) {
	for _, name := range slices.Sorted(maps.Keys(shown.seals)) {
		if h, ok := shown.newestOf(c, name); ok && h.Committee == c.Newest().ID() {
			headers = append(headers, h)
		}
	}
	slices.SortStableFunc(headers, func(a, b shownHeader) int { return cmp.Compare(b.Epoch, a.Epoch) })
	return headers
}

func (shown shownHeaders) newestOf(c *spec.Chain, name string) (shownHeader, bool) {
	if e := shown.lastEpochs[name]; e != nil {
		return shownHeader{e.Header, e.Certificate, name}, true
	}
	records, _ := shown.seals[name].Split(c) // which gives none if it fails
	if len(records) == 0 {
		return shownHeader{}, false
	}
	seal, err := c.ParseSeal(records[len(records)-1])
	// A colluder could otherwise pass off the last header of an unsealed block as a seal's.
	if err != nil || seal.NextHeader.Epoch != c.FirstEpoch(c.HeightOf(seal.NextHeader.Epoch)) {
		return shownHeader{}, false
	}
	return shownHeader{seal.NextHeader, seal.NextCertificate, name}, true
}

// firstProved checks headers until one is certified, and returns who has shown that one.
func firstProved(c *spec.Chain, headers []shownHeader) (by string, found bool) {
	for _, h := range headers {
		if c.CheckCertificate(h.Header, h.certificate) == nil {
			return h.by, true
		}
	}
	return "", false
}

func (shown shownHeaders) sealsAlone() shownHeaders { return shownHeaders{seals: shown.seals} }

// beyondColluders returns the headers that peers have shown, less as many of the first as can collude.
func beyondColluders(c *spec.Chain, headers []shownHeader, peers map[string]Witness) []shownHeader {
	headers = slices.DeleteFunc(headers, func(h shownHeader) bool { _, isPeer := peers[h.by]; return !isPeer })
	return headers[min(len(headers), max(spec.Faults(len(peers)), c.Newest().Faults())):]
}

// bind makes a chain refuse any handover that the newest valid header contradicts, so nothing is gained by showing one
// only later. At a member, a last header counts only as far as more peers have come than can collude.
func (shown shownHeaders) bind(c *spec.Chain, peers map[string]Witness) {
	if len(peers) > 0 {
		// A peer that has taken a handover since it showed its lineage must not be counted against that handover.
		handsOver := func(h shownHeader) bool { return h.NextCommittee != h.Committee }
		firstProved(c, beyondColluders(c, slices.DeleteFunc(shown.fitting(c), handsOver), peers))
		shown = shown.sealsAlone()
	}
	firstProved(c, shown.fitting(c))
}

// weigh returns the lineage that was heard, less its newest handover if more peers deny that than can collude.
// It fails if a header contradicts that handover, and nothing shows which of the two is true.
// At a member, only a seal's header can make it fail.
func (shown shownHeaders) weigh(heard *spec.Chain, shownBy string, peers map[string]Witness) (*spec.Chain, error) {
	if _, tookOffice := firstProved(heard, shown.fitting(heard)); tookOffice {
		return heard, nil
	}
	next := heard.Newest()
	without, err := copyOf(heard, next.Previous())
	if err != nil {
		return nil, err
	}
	handover := next.Handover().Header
	allows := func(h shownHeader) bool { return h.Epoch < handover.Epoch || h.NextCommittee == handover.NextCommittee }
	denials := slices.DeleteFunc(shown.fitting(without), allows)
	deniedBy, denied := firstProved(without, denials)
	if !denied {
		return heard, nil
	}
	if len(beyondColluders(without, denials, peers)) > 0 {
		return without, nil
	}
	if len(peers) > 0 {
		// One colluder may hold a replaced block that was plain. Its last header alone must not end a member.
		denials = slices.DeleteFunc(shown.sealsAlone().fitting(without), allows)
		deniedBy, denied = firstProved(without, denials)
		if !denied {
			return heard, nil
		}
	}
	return nil, differentHistories(shownBy, deniedBy, without.Extend(next.Handover()))
}

func differentHistories(one, other string, conflict error) error {
	return fmt.Errorf("%s and %s prove different histories: %w; nothing was stored, so ask the members' operators "+
		"which is true, and leave out the sources that have the other", one, other, conflict)
}
