package upstream

import (
	"context"
	"io"
	"net/http"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// Submit sends the server a claim. It reports nothing, since only a stamp can show what became of one.
func (s *Server) Submit(ctx context.Context, c *spec.Chain, claim registry.Signed) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	address := s.base + pathOn(c, "draws?claim=%x", claim.Bytes())
	request, err := http.NewRequestWithContext(withAllowance(ctx), http.MethodPost, address, nil)
	if err != nil {
		return
	}
	if response, err := s.do(request); err == nil {
		_, _ = io.CopyN(io.Discard, response.Body, maxProblemBytes) // so that the connection can be used again
		_ = response.Body.Close()
	}
}
