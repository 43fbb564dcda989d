package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

// Any quorum's signatures make a valid certificate for a round, and anybody who
// holds a second one can put it in the proof. The value stays the same, but the
// bytes do not. A block's seal says which certificates the members decided on,
// so the client holds every round to its seal.

// keptBlocks is how many blocks' seals a client remembers.
const keptBlocks = 64

// A blockSeal is a verified seal.
type blockSeal struct {
	*beacon.Seal
	sealText
	server string // that gave it, if it is to be held
}

// A sealText is what a seal says before it is verified.
// Verification accepts no repeated or misspelt key, so it sees the same.
type sealText struct {
	digest [sha256.Size]byte // of all but the evidence, which differs between servers
	says   facts
	// These are the running hashes of certificates in the block's first header, and in the header that seals it.
	before, after spec.Hash
}

// readSeal returns the zero value for what is no seal.
func readSeal(body []byte) sealText {
	var doc struct {
		Epochs []spec.Hex
		Pin    spec.Hex
	}
	if json.Unmarshal(body, &doc) != nil {
		return sealText{}
	}
	parts := append(doc.Epochs, doc.Pin)
	text := sealText{digest: sha256.Sum256(slices.Concat(parts...)), says: facts{}}
	for i, part := range parts {
		header, err := spec.ParseHeader(part)
		if err != nil {
			return sealText{}
		} else if i == 0 {
			text.before = header.Certificates
		}
		text.after = header.Certificates
		if i < len(doc.Epochs) {
			hash := header.Hash().String()
			text.says[header.Epoch], text.says[lastHeader] = hash, hash
		}
	}
	return text
}

// certificateOf returns what the seal pins for one of its epochs.
func (s *blockSeal) certificateOf(epoch uint64) []byte { return s.Certificates[epoch-s.FirstEpoch] }

// A claim is what a round or transcript says of itself, before it is verified.
// Verification accepts no repeated or misspelt key, so it sees the same fields.
type claim struct {
	Round uint64
	Proof struct{ Certificate spec.Hex }
}

// screenRound refuses a round or transcript that has not the wanted number, or
// not the pinned certificate. If wanted is 0, any number will do.
func (c *Client) screenRound(ctx context.Context, server string, wanted uint64, body []byte) error {
	var doc claim
	if json.Unmarshal(body, &doc) != nil || c.checkNumber(doc.Round) != nil {
		return fmt.Errorf("%w answer: it is not a round", beacon.ErrMalformed)
	} else if wanted != 0 && doc.Round != wanted {
		return fmt.Errorf("%w answer: it is round %d, not %d", beacon.ErrInvalid, doc.Round, wanted)
	}
	seal, err := c.sealOf(ctx, server, doc.Round)
	if err != nil {
		return err
	}
	pins := func(s *blockSeal) bool {
		return bytes.Equal(s.certificateOf(c.chain.EpochOf(doc.Round)), doc.Proof.Certificate)
	}
	if !pins(seal) {
		theirs := c.challenge(ctx, server, seal)
		if theirs == nil || !pins(theirs) {
			return fmt.Errorf("%w round: its certificate is not the one that the seal pins", beacon.ErrInvalid)
		}
		c.seals[c.blockOf(doc.Round)%keptBlocks].CompareAndSwap(seal, theirs)
		seal = theirs
	}
	if wanted == 0 { // the latest round is asked for again and again, and needs only one check
		seal.Prepare(doc.Round)
		c.noteFollowed(server, doc.Round)
	}
	return nil
}

// challenge returns the seal of a server that contradicts a held one, or nil unless that is proved and has the same
// headers. A resume can give a block such a second seal, and the one in memory must not keep all its rounds out.
// Other headers are a conflict if retired keys could have made them. Otherwise a forger could leave its seal with the
// client, which would then blame every honest server.
func (c *Client) challenge(ctx context.Context, server string, held *blockSeal) *blockSeal {
	theirs, err := c.fetchSeal(ctx, server, held.FirstEpoch)
	if err != nil {
		return nil
	} else if theirs.says[lastHeader] == held.says[lastHeader] { // which fixes the other headers too
		return theirs
	}
	block := held.FirstEpoch / c.chain.EpochsPerBlock()
	if _, known := c.retirementOf(block); known {
		c.stopForTwoVersions(block)
	}
	return nil
}

// sealOf returns the seal of a round's block. Whoever serves a round has its seal,
// so that server is asked, and one that stalls is left behind like any slow server.
func (c *Client) sealOf(ctx context.Context, server string, round uint64) (*blockSeal, error) {
	if seal := c.heldSeal(round); seal != nil {
		return seal, nil
	}
	block := c.chain.EpochOf(round) / c.chain.EpochsPerBlock()
	seal, err := c.fetchSeal(ctx, server, block*c.chain.EpochsPerBlock())
	if err != nil {
		return nil, fmt.Errorf("the seal of round %d: %w", round, err)
	}
	// A read of the past must not push out a seal that the streams are using.
	slot, present := &c.seals[block%keptBlocks], c.chain.EpochOf(max(1, c.feed.newest().Number))
	held := slot.Load()
	if held == nil || held.FirstEpoch < seal.FirstEpoch || held.FirstEpoch+2*c.chain.EpochsPerBlock() <= present {
		slot.Store(seal)
	}
	return seal, nil
}

// heldSeal returns the seal of a round's block, or nil if the client lacks it.
func (c *Client) heldSeal(round uint64) *blockSeal {
	block := c.chain.EpochOf(round) / c.chain.EpochsPerBlock()
	if seal := c.seals[block%keptBlocks].Load(); seal != nil && seal.FirstEpoch == block*c.chain.EpochsPerBlock() {
		return seal
	}
	return nil
}

func (c *Client) downloadSeal(ctx context.Context, server string, first uint64) ([]byte, error) {
	return c.fetch(ctx, server, sealPath(first), c.chain.MaxSealSize())
}

func sealPath(first uint64) string { return fmt.Sprintf("/v1/epochs/%d/seal", first) }

func (c *Client) fetchSeal(ctx context.Context, server string, first uint64) (*blockSeal, error) {
	body, err := c.downloadSeal(ctx, server, first)
	if err != nil {
		return nil, err
	}
	return c.checkSeal(ctx, server, first, body)
}

// checkSeal verifies the seal of the block that begins with an epoch. Its server must give what lineage that needs.
func (c *Client) checkSeal(ctx context.Context, server string, first uint64, body []byte) (*blockSeal, error) {
	seal, err := c.chain.VerifySeal(body)
	if errors.Is(err, beacon.ErrUnknownCommittee) {
		if err := c.learn(ctx, server, c.chain, false); err != nil {
			return nil, err
		}
		seal, err = c.chain.VerifySeal(body)
		err = unproven(err)
	}
	if err != nil {
		return nil, err
	} else if seal.FirstEpoch != first {
		return nil, fmt.Errorf("%w answer: it is another block's", beacon.ErrInvalid)
	}
	return &blockSeal{seal, readSeal(body), server}, nil
}

// prepareRound does the part of a round's check that can be done before it is out. All streams then share one check.
func (c *Client) prepareRound(round uint64) {
	if seal := c.heldSeal(round); seal != nil {
		seal.Prepare(round)
	}
}
