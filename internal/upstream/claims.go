package upstream

import (
	"context"
	"net/http"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// Submit sends the server a claim. It reports nothing, since only a stamp can show what became of one.
func (s *Server) Submit(ctx context.Context, c *spec.Chain, claim registry.Signed) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, _ = s.request(ctx, http.MethodPost, pathOn(c, "draws?claim=%x", claim.Bytes()), maxProblemBytes)
}
