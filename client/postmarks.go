package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// postmarkPatience is how long a server has for a postmark before others are asked too. It must hear from a quorum.
const postmarkPatience = 700 * time.Millisecond

// Postmark returns the verified postmark of a slip that [beacon.Slip.Sign] has signed. Members give one while its
// round is due in more than a period and at most six, or 12 s if that is longer. It mostly takes under a second.
//
// No server's refusal is believed, so Postmark fails only once all have been asked, or ctx ends. It is safe to call it
// again with the same slip. Members may have signed a slip that failed, so never reuse its round or numbers.
func (c *Client) Postmark(ctx context.Context, signed []byte) ([]byte, error) {
	s, err := spec.ParseSignedSlip(signed)
	if err == nil {
		err = s.Check(spec.Hash(c.hash))
	}
	if err != nil {
		return nil, err
	}
	slip, _ := beacon.ParseSlip(s.Slip.Bytes()) // it has just been parsed
	postmark, err := ask(ctx, c, query[[]byte]{
		what: fmt.Sprint("a postmark for round ", s.Round), path: fmt.Sprintf("/v1/postmarks?slip=%x", signed),
		limit: maxRound, post: true, patience: postmarkPatience, thorough: true,
		check: func(ctx context.Context, server string, body []byte) ([]byte, error) {
			return withLineage(ctx, c, server, body, func(body []byte) ([]byte, error) {
				postmark, err := spec.ParsePostmark(body)
				if err != nil {
					return nil, err
				}
				return postmark, c.chain.VerifyPostmark(slip, postmark)
			})
		}})
	faults, _ := errors.AsType[failures](err)
	refusers := map[string]bool{}
	for _, fault := range faults {
		if server, ok := fault.(*ServerError); ok && errors.As(fault, new(usedSlip)) {
			refusers[server.URL] = true
		}
	}
	if 2*len(refusers) > len(c.servers) {
		return nil, fmt.Errorf("%w: %w", ErrSlipUsed, err)
	}
	return postmark, err
}

// ErrSlipUsed reports that over half of the servers say that a slip's key has used its round or its numbers.
var ErrSlipUsed = errors.New("the slip's round or numbers are said to be used")

// A usedSlip is one server's word for that.
type usedSlip struct{ error }

func (u usedSlip) Unwrap() error { return u.error }
