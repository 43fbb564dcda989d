package member_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A hearing that is cut short gives its context's error. No service passes that on at present, so one is added that does.
func TestAMemberPassesOverTheErrorOfItsOwnEndAndNoOther(t *testing.T) {
	t.Parallel()
	cutShort := func(ctx context.Context) error { <-ctx.Done(); return fmt.Errorf("hearing: %w", ctx.Err()) }
	for name, c := range map[string]struct {
		service  func(context.Context) error
		cancelAt time.Duration // the deadline is at 2 s
		want     error
	}{
		"its deadline":         {cutShort, time.Minute, nil},
		"a cancellation":       {cutShort, time.Second, nil},
		"a failure at the end": {func(ctx context.Context) error { <-ctx.Done(); return io.ErrShortWrite }, time.Minute, io.ErrShortWrite},
		"another's deadline":   {func(context.Context) error { return context.DeadlineExceeded }, time.Minute, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cfg := alone(t, chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(time.Hour).UnixMilli()}), func() {})
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				time.AfterFunc(c.cancelAt, cancel)
				if err := member.RunBeside(ctx, cfg, bubble.Listen, c.service); !errors.Is(err, c.want) {
					t.Errorf("it ended with %v, and not with %v", err, c.want)
				}
			})
		})
	}
}
