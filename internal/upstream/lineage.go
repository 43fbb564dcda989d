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

// Following repeats a fetch from a server for as long as its answer needs more lineage, and the server gives that.
func Following[T any](
	ctx context.Context, s *Server, c *spec.Chain, keep func(*spec.Lineage) error, fetch func() (T, error),
) (none T, err error) {
	for {
		before := c.Newest()
		answer, err := fetch()
		if !errors.Is(err, spec.ErrUnknownCommittee) {
			return answer, err
		}
		if err := s.lineageBeyond(ctx, c, before, keep); err != nil {
			return none, err
		}
	}
}

// lineageBeyond fails unless the chain gets a later committee. A server has a handover before anything that needs it,
// so one that names a total and gives none has lied. But one URL may stand for several mirrors, which answer in turn,
// and one that names no total says that it may be behind.
func (s *Server) lineageBeyond(
	ctx context.Context, c *spec.Chain, known *spec.Committee, keep func(*spec.Lineage) error,
) error {
	const turns = 3
	for range turns {
		var hasTotal bool
		err := s.Lineage(ctx, c, func(l *spec.Lineage) error {
			hasTotal = l.Total != spec.UnknownTotal
			return keep(l)
		})
		if err != nil || c.Newest() != known {
			return err
		} else if hasTotal {
			return fmt.Errorf("%w answer: its server's lineage does not lead to its committee", spec.ErrInvalid)
		}
	}
	return errors.New("its lineage is behind its answer, and it says that it has not caught up")
}
