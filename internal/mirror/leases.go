package mirror

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/lease/lessor"
	"tallyglass.example/tallyglass/internal/lease/udp"
)

// Leases says where a mirror gives datagram leases. With the zero value it gives none.
type Leases struct {
	Port *udp.Port // which [Run] closes
	Max  int       // or 0 for the default
}

func (l Leases) close() {
	if l.Port != nil {
		l.Port.Close()
	}
}

// serveWith serves the API, and leases of the same store beside it.
func (l Leases) serveWith(ctx context.Context, c api.Config) error {
	group, ctx := errgroup.WithContext(ctx)
	if l.Port != nil {
		c.LeasePort = l.Port.Number()
		group.Go(func() error {
			return lessor.Serve(ctx, lessor.Config{
				Chain: c.Chain, Store: c.Store, Port: l.Port, CaughtUp: c.KeepsUp,
				MaxLeases: l.Max, Registry: c.Registry, Now: c.Now,
			})
		})
	}
	group.Go(func() error { return api.Serve(ctx, c) })
	return group.Wait()
}
