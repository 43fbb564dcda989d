package member

import (
	"context"
	"net"

	"golang.org/x/sync/errgroup"
)

// RunAsGuest is [Run] on other listeners, and leaves the process's collector and pauses alone.
// Those go by the real clock, and are shared with every other test.
func RunAsGuest(ctx context.Context, cfg Config, listen func(string) (net.Listener, error)) error {
	leave := func(context.Context, *member, *errgroup.Group) func() { return func() {} }
	return process{listen, leave}.run(ctx, cfg)
}

// RunBeside is [RunAsGuest] with one more service.
func RunBeside(ctx context.Context, cfg Config, listen func(string) (net.Listener, error), service func(context.Context) error) error {
	add := func(ctx context.Context, _ *member, g *errgroup.Group) func() {
		g.Go(func() error { return service(ctx) })
		return func() {}
	}
	return process{listen, add}.run(ctx, cfg)
}
