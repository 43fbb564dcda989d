package changes

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// A newcomer has no link before it has a seat, so only a call shows that it runs. That is no proof of its keys.
// It shows that a member of this chain answers at the address which this member's operator has for the name.

const (
	callNewcomerEvery = 4 * time.Second
	// answerLasts outlasts two calls that are lost.
	answerLasts = 3*callNewcomerEvery + 2*tick
)

type newcomer struct{ called, answered time.Time }

// Answers reports whether a newcomer, whom a waiting motion adds, has just answered a call.
func (s *Service) Answers(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.newcomers[name]
	return n != nil && time.Since(n.answered) < answerLasts
}

// callNewcomers does not wait, since they may be dead or silent.
func (s *Service) callNewcomers(ctx context.Context, g *errgroup.Group) {
	motions, _ := s.Requests()
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.newcomers
	s.newcomers = map[string]*newcomer{}
	for _, m := range motions {
		for _, added := range m.Add {
			if s.newcomers[added.Name] != nil {
				continue
			}
			n := before[added.Name]
			if n == nil {
				n = new(newcomer)
			}
			s.newcomers[added.Name] = n
			if time.Since(n.called) >= callNewcomerEvery {
				n.called = time.Now()
				g.Go(func() error { s.callNewcomer(ctx, added.Name, n); return nil })
			}
		}
	}
}

func (s *Service) callNewcomer(ctx context.Context, name string, n *newcomer) {
	answer, _ := s.Call(ctx, name, s.wantLineage()) // a failure is no answer
	if _, ok := answer.(*wire.Lineage); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		n.answered = time.Now()
	}
}
