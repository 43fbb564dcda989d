package upstream

import (
	"context"
	"errors"
	"fmt"

	"tallyglass.example/tallyglass/internal/spec"
)

// Lineage passes the server's handovers, with their changes, to keep, which checks them and extends c.
// It asks for the newest known one again, which shows whether the server agrees with all before.
func (s *Server) Lineage(ctx context.Context, c *spec.Chain, keep func(*spec.Lineage) error) error {
	var size int
	return spec.ReadLineage(max(1, c.Newest().Number), func(from uint64) ([]byte, error) {
		page, err := s.get(ctx, pathOn(c, "lineage?from=%d&changes=true", from), 0, spec.MaxLineageSize)
		size = len(page)
		return page, err
	}, func(l *spec.Lineage) error {
		if l.Pins != nil { // which were not asked for
			return ErrExport
		}
		if size > 2*len(l.JSON())+1<<10 {
			return fmt.Errorf("%w lineage: it is padded", spec.ErrMalformed)
		}
		for _, h := range l.Handovers {
			if h.Changes == nil {
				return fmt.Errorf("%w lineage: it leaves out the changes", spec.ErrMalformed)
			}
		}
		return keep(l)
	})
}

// Following repeats a fetch from a server for as long as its answer needs more lineage, and the server
// gives that. A server has a handover before anything that needs it, so one that gives none has lied.
func Following[T any](
	ctx context.Context, s *Server, c *spec.Chain, keep func(*spec.Lineage) error, fetch func() (T, error),
) (none T, err error) {
	for {
		before := c.Newest()
		answer, err := fetch()
		if !errors.Is(err, spec.ErrUnknownCommittee) {
			return answer, err
		}
		if err := s.Lineage(ctx, c, keep); err != nil {
			return none, err
		}
		if c.Newest() == before {
			return none, fmt.Errorf("%w answer: its server's lineage does not lead to its committee", spec.ErrInvalid)
		}
	}
}
