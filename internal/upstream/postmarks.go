package upstream

import (
	"context"
	"net/http"

	"tallyglass.example/tallyglass/internal/spec"
)

// Postmark asks the server for a slip's, until ctx ends.
func (s *Server) Postmark(ctx context.Context, c *spec.Chain, slip spec.SignedSlip) (spec.Postmark, error) {
	body, err := s.request(ctx, http.MethodPost, pathOn(c, "postmarks?slip=%x", slip.Bytes()), maxRoundBytes)
	if err != nil {
		return nil, err
	}
	return spec.ParsePostmark(body)
}
