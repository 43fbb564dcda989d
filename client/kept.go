package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/beacon"
)

// Two proved seals may pin different certificates of the same headers. Retired keys can make the second, but a resume
// can also leave one behind for anybody to show, so that is no conflict. The chain has kept only one of them, and the
// next block names it: that block's first header hashes the certificates.

// settleCertificate gives a round the kept certificate, if any seal in its block's comparison pins another than it has.
// It fails if the client cannot find out which that is.
func (c *Client) settleCertificate(ctx context.Context, b *pastBlock, r *beacon.Round) error {
	epoch, given := c.chain.EpochOf(r.Number), r.Certificate()
	pinsAnother := func(s *blockSeal) bool { return !bytes.Equal(s.certificateOf(epoch), given) }
	b.mu.Lock()
	disputed := slices.ContainsFunc(b.seals, pinsAnother)
	b.mu.Unlock()
	if !disputed {
		return nil
	}
	kept, err := c.keptSeal(ctx, b, r.Number)
	if err != nil {
		return err
	}
	settled, err := c.chain.VerifyRoundBytes(append(bytes.TrimSuffix(r.Bytes(), given), kept.certificateOf(epoch)...))
	if err == nil {
		*r = *settled
	}
	return err
}

// keptSeal returns that seal of a round's block which the next block names.
// Retired keys may have forged that block too, so its seal is compared like any answer.
func (c *Client) keptSeal(ctx context.Context, b *pastBlock, round uint64) (*blockSeal, error) {
	b.mu.Lock()
	kept := b.kept
	b.mu.Unlock()
	if kept != nil {
		return kept, nil
	}
	block := c.blockOf(round) + 1
	first := block * c.chain.EpochsPerBlock()
	defer c.compareBlockAhead(block)()
	next, err := ask(ctx, c, query[sealText]{
		what: fmt.Sprintf("the block that says which certificate round %d has", round), path: sealPath(first),
		limit: c.chain.MaxSealSize(), round: round,
		screen: func(ctx context.Context, server string, body []byte) error {
			_, err := c.checkSeal(ctx, server, first, body)
			return err
		},
		verify: func(body []byte) (sealText, error) { return readSeal(body), nil },
		release: func(ctx context.Context, next sealText) error {
			_, err := c.verdictOnBlock(ctx, block, next.says)
			return err
		}})
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	at := slices.IndexFunc(b.seals, func(s *blockSeal) bool { return s.after == next.before })
	if at < 0 {
		return nil, unavailable(fmt.Errorf("no server has shown the certificate that round %d has", round))
	}
	b.kept = b.seals[at]
	return b.kept, nil
}
