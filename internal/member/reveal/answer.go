package reveal

import (
	"context"
	"fmt"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// This file answers the peers that ask for past rounds.

func (s *Service) answer(ctx context.Context) error {
	reply := func(to int, request wire.Message) error {
		first := request.(*wire.WantRounds).First
		held, err := sendRounds(s.Store, s.Net, to, first)
		// The round after the store's newest is on its way to the disk, unless it was skipped.
		beingWritten := first == s.Store.Head().Round+1 && first <= s.lastOpened.Load()
		if !held && first < s.Next() && !beingWritten {
			s.lost.asked(to, first)
		}
		return err
	}
	if err := s.requests.Serve(ctx, reply); err != nil {
		return fmt.Errorf("reading rounds for a peer: %w", err)
	}
	return nil
}

// history is the part of the store that peers' questions are answered from.
type history interface {
	Head() store.Head
	Openings(first, last uint64) ([]spec.Opening, error)
	Round(round uint64) (*spec.Round, error)
}

// sendRounds sends the openings that are held from a round on, and reports whether there
// were any. An asker that is better off skipping ahead is first shown the newest round.
func sendRounds(h history, net wire.Network, to int, first uint64) (held bool, err error) {
	newest := h.Head().Round
	reply := &wire.Openings{First: first}
	openings, err := readUpToHole(h, first, min(newest, first+openingsPerMessage-1))
	if err != nil {
		return false, err
	}
	for _, opening := range openings {
		reply.Points = append(reply.Points, opening[:]...)
	}
	held = len(reply.Points) > 0
	behind := newest - min(first, newest)
	if behind > 2*Pipeline || (behind > Pipeline && !held) {
		round, err := h.Round(newest)
		if err == nil {
			net.Send(&wire.Newest{Round: round.Bytes()}, to)
		} else if !lacking(err) {
			return false, err
		}
	}
	if held {
		net.Send(reply, to)
	}
	return held, nil
}

// readUpToHole returns the openings from first through last, or fewer if some are lacking.
// It halves the range until that reads, because a read costs the same for one as for many.
func readUpToHole(h history, first, last uint64) ([]spec.Opening, error) {
	for first <= last {
		openings, err := h.Openings(first, last)
		if !lacking(err) {
			return openings, err
		}
		if first == last {
			break
		}
		last = first + (last-first)/2
	}
	return nil, nil
}
