package fetch

import (
	"context"
	"errors"
	"sync"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A Witness is a source that is asked in every hearing.
type Witness struct {
	Name string
	Mute bool // it may show handovers, but has no say
	// OnClock is for one that is known to be no thief only by the verifier's clock.
	OnClock bool
	// Ask returns its word, with the first headers of the blocks at some heights.
	// Before that it passes on the handovers that lead to the committee which it names.
	Ask func(ctx context.Context, heights []uint64, show func([]*spec.Handover) error) (Word, error)
}

// A Word is a source's answer in a hearing. Nothing in it is checked.
type Word struct {
	Committee spec.Hash    // its newest
	Headers   []spec.Epoch // with their certificates, as far as it holds them
}

// headerWait lets a server that is a moment behind another confirm a new seal in the same hearing.
const headerWait = hearing.Wait / 3

// Witnesses returns servers as witnesses. It asks for whole seals, and not for the pins that clients
// use, since mirrors are upgraded before the members that they follow.
func Witnesses(c *spec.Chain, servers []*upstream.Server) (witnesses []Witness) {
	for _, s := range servers {
		ask := func(ctx context.Context, heights []uint64, show func([]*spec.Handover) error) (Word, error) {
			word := Word{Committee: c.Committee(0).ID(), Headers: make([]spec.Epoch, len(heights))}
			var asking sync.WaitGroup
			failures := make([]error, len(heights))
			for i, height := range heights {
				asking.Go(func() { word.Headers[i], failures[i] = firstHeader(ctx, s, c, height) })
			}
			err := s.Lineage(ctx, c, func(l *spec.Lineage) error {
				if len(l.Handovers) > 0 {
					word.Committee = l.Handovers[len(l.Handovers)-1].Header.NextCommittee
				}
				return show(l.Handovers)
			})
			asking.Wait()
			return word, errors.Join(append(failures, err)...)
		}
		witnesses = append(witnesses, Witness{Name: s.URL, Ask: ask})
	}
	return witnesses
}

// firstHeader returns that of a server's block, from the seal before if it has one. It is zero if the server lacks it.
func firstHeader(ctx context.Context, s *upstream.Server, c *spec.Chain, height uint64) (spec.Epoch, error) {
	want := history.Want{Part: history.Seals, First: height - 1, End: height}
	if height == 1 {
		want = history.Want{Part: history.Blocks, First: 1, End: 2}
	}
	first, records, err := s.Records(ctx, c, want, headerWait)
	if errors.As(err, new(*upstream.Refusal)) {
		return spec.Epoch{}, nil
	} else if err != nil {
		return spec.Epoch{}, err
	}
	return (&history.Answer{Want: want, First: first, Records: records[0]}).Newest(c)
}
