package setup

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// CheckMirrors refuses a list that could never let a member vote after a restart of all. A server that does not
// answer passes, since mirrors are often set up after their members.
func CheckMirrors(ctx context.Context, mirrors []*upstream.Server) error {
	asking, ctx := errgroup.WithContext(ctx)
	for _, mirror := range mirrors {
		asking.Go(func() error {
			if held, _ := mirror.Held(ctx, spec.Hash{}); !held.Forgets {
				return errors.New("it may have a disk") // which ends the other requests
			}
			return nil
		})
	}
	if asking.Wait() != nil || len(mirrors) == 0 {
		return nil
	}
	return errors.New("--restore-from names only relays or members, which cannot show that this member's disk " +
		"is not old; add a mirror that has a disk")
}
