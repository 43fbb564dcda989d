package member

import (
	"context"
	"errors"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// earliestLeak is how soon after it has retired a quorum's keys may all be stolen (H9 in docs/PROTOCOL.md).
const earliestLeak = 10 * time.Minute

var errNoLineage = errors.New("the call brought no lineage")

// settleLineage hears everybody's lineage before the member takes anything from anybody,
// if its blocks ran out so long ago that a thief may hold the keys of the newest committee that it knows.
func (s *Services) settleLineage(ctx context.Context) error {
	if s.Chain.RoundAt(s.Now().Add(-earliestLeak)) <= s.Chain.RoundsThrough(s.store.Head().Certified) {
		return nil
	}
	readers := map[string]fetch.LineageReader{}
	for _, name := range s.contacts() {
		readers[name] = s.lineageOf(name)
	}
	return s.fetcher.SettleLineage(ctx, readers, nil)
}

// lineageOf reads a member's handovers by calls. It asks for the newest known one again, which shows
// whether that member agrees with all before. Only if it does not, is it asked for what others have given.
func (s *Services) lineageOf(name string) fetch.LineageReader {
	return func(ctx context.Context, heard *spec.Chain, keep func(*spec.Lineage) error) error {
		agreed, skips := s.Chain.Newest().Number, true
		for {
			after := agreed
			if skips {
				after = max(agreed+1, heard.Newest().Number) - 1
			}
			page, err := s.callForHandovers(ctx, name, after)
			if err != nil {
				return err
			}
			fits := len(page) > 0 && page[0].Header.Committee == heard.Committee(after).ID()
			if !fits && after == agreed {
				return nil
			}
			if !fits {
				skips = false
				continue
			}
			if err := keep(&spec.Lineage{Handovers: page}); err != nil {
				return err
			}
			agreed = min(after+uint64(len(page)), heard.Newest().Number) // a liar may repeat handovers
		}
	}
}

// callForHandovers returns a page of a member's handovers after a committee, unchecked.
func (s *Services) callForHandovers(ctx context.Context, name string, after uint64) (page []*spec.Handover, err error) {
	answer, err := s.transport.Call(ctx, name, &wire.WantLineage{After: after})
	lineage, ok := answer.(*wire.Lineage)
	if !ok {
		return nil, errors.Join(errNoLineage, err)
	}
	for _, data := range lineage.Handovers {
		h, err := spec.ParseHandover(data)
		if err != nil || h.Changes == nil { // a brief one would leave this member without its peers' keys
			return nil, errNoLineage
		}
		page = append(page, h)
	}
	return page, nil
}
