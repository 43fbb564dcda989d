package mirror

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

func TestUpstreamsThatHangLeaveTimeToStartWithinFiveSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, hung := range []int{4, 9, 39} {
			var c Config
			for range 2*hung + 1 {
				c.Upstreams = append(c.Upstreams, new(upstream.Server))
			}
			began := time.Now()
			_, err := c.insistOnChain(t.Context(), func(ctx context.Context, s *upstream.Server) (*spec.Chain, error) {
				if slices.Index(c.Upstreams, s) < hung {
					<-ctx.Done()
				}
				return nil, ctx.Err()
			})
			if took := time.Since(began) + firstWordWait; err != nil || took > 4*time.Second {
				t.Errorf("with %d hung, the waits alone took %v: %v", hung, took, err)
			}
		}
	})
}
