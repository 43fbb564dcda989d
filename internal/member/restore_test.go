package member_test

import (
	"bytes"
	"context"
	"testing"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/mirror/upstream"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAMemberWithNoPeersRestoresFromAMirrorAsItRuns(t *testing.T) {
	mirror := apitest.Start(t)
	mirror.Open(10)
	cfg := alone(t, apitest.Network(), func() {})
	cfg.HTTP, cfg.Now = lastingAddress(), mirror.Now
	cfg.RestoreFrom = []*upstream.Server{chaintest.Must(upstream.New(mirror.URL))}
	apitest.Background(t, func(ctx context.Context) error { return member.Run(ctx, cfg) })
	for _, path := range []string{"/v1/rounds/10", "/v1/rounds/1/transcript", "/v1/history/blocks/1/99", "/v1/history/claims/1/99"} {
		want := apitest.Get(mirror.URL + path).Body
		apitest.Eventually(t, "it serves "+path, func() bool {
			return bytes.Equal(apitest.Get("http://"+cfg.HTTP+path).Body, want)
		})
	}
}
