package changes

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// A newcomer has no link before it has a seat, so only a call shows that it runs. That is no proof of its keys.
// It shows that a member of this chain answers at the address which this member's operator has for the name.

const (
	// A newcomer is called at every tick, unless it has answered within callAgainAfter.
	callAgainAfter = 4 * time.Second
	answerLasts    = 14 * time.Second
)

// SeemsToRun reports whether a newcomer, whom a waiting motion adds, has just answered a call. One that this member
// has no address for is taken on trust, since the newcomer's own addresses are enough to make its links.
func (s *Service) SeemsToRun(name string) bool {
	if !slices.Contains(s.Contacts(), name) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.answered[name]) < answerLasts
}

// callNewcomers does not wait, since they may be dead or silent.
func (s *Service) callNewcomers(ctx context.Context, g *errgroup.Group) {
	motions, _ := s.Requests()
	var names []string
	for _, m := range motions {
		for _, added := range m.Add {
			names = append(names, added.Name)
		}
	}
	slices.Sort(names)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.answered, func(_ string, at time.Time) bool { return time.Since(at) >= answerLasts })
	for _, name := range slices.Compact(names) {
		if time.Since(s.answered[name]) >= callAgainAfter {
			g.Go(func() error { s.callNewcomer(ctx, name); return nil })
		}
	}
}

func (s *Service) callNewcomer(ctx context.Context, name string) {
	answer, _ := s.Call(ctx, name, s.wantLineage()) // a failure is no answer
	if _, ok := answer.(*wire.Lineage); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.answered[name] = time.Now()
	}
}
