package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"tallyglass.example/tallyglass/beacon"
)

// Seal returns the seal of a round's block, which exists about one lookahead before the round is due.
// It fails with [ErrNotYet] if no server has it.
func (c *Client) Seal(ctx context.Context, round uint64) (*beacon.Seal, error) {
	if err := c.checkNumber(round); err != nil {
		return nil, err
	}
	block := c.blockOf(round)
	first := block * c.chain.EpochsPerBlock()
	var says atomic.Pointer[facts]
	return ask(ctx, c, query[*beacon.Seal]{
		what: fmt.Sprint("the seal of round ", round), path: sealPath(first),
		limit: c.chain.MaxSealSize(), early: c.notDue(round),
		screen: func(ctx context.Context, server string, body []byte) error {
			_, err := c.checkSeal(ctx, server, first, body) // which learns any handover that it needs
			return err
		},
		verify: func(body []byte) (*beacon.Seal, error) {
			seal, err := c.chain.VerifySeal(body)
			if err == nil {
				says.Store(new(readSeal(body).says))
			}
			return seal, err
		},
		release: func(ctx context.Context, _ *beacon.Seal) error {
			_, err := c.verdictOnBlock(ctx, block, *says.Load())
			return err
		}})
}
