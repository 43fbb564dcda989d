package client_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Each round appears only once the client has the one before, and no round is due by its clock. So all of them,
// and the seals of three blocks, must come by way of a stream.
func TestAWatchThroughNginx(t *testing.T) {
	for name, changes := range map[string][]string{
		"as shipped": nil,
		"buffering":  {"proxy_buffering off;", "proxy_ignore_headers X-Accel-Buffering;"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := apitest.Start(t)
			s.Open(1)
			never := client.WithClock(func() time.Time { return apitest.Network().Due(0) })
			c := chaintest.Must(client.New(apitest.Network().Reader(), []string{apitest.Nginx(t, s.URL, changes...)}, never))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			next := uint64(1)
			for r, err := range c.Watch(ctx, 1) {
				if err != nil || !bytes.Equal(r.Bytes(), apitest.Round(next).Bytes()) {
					t.Fatalf("round %d is wrong: %v", next, err)
				}
				if next++; next > 12 {
					break
				}
				s.Open(next)
			}
		})
	}
}
