package upstream_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Otherwise a cache on the way could answer with the history of a chain that had this address before.
func TestEveryRequestForHistoryNamesItsChain(t *testing.T) {
	ctx, chain := t.Context(), apitest.Network().Chain
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/chains/"+chain.Hash().String()+"/v1/") {
			t.Errorf("%s names no chain", r.URL)
		}
	}))
	defer server.Close()
	s := chaintest.Must(upstream.New(server.URL))
	s.Chain(ctx, chain.Hash())
	s.Latest(ctx, chain)
	s.Seals(ctx, chain, 1, 1, 0)
	s.Openings(ctx, chain, 1, 1, 0)
	s.Commitments(ctx, chain, 0)
	s.Shares(ctx, chain, 0)
}
