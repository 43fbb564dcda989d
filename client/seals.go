package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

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
	*sealText
}

// A sealText is the little of a verified seal that hearings need.
type sealText struct {
	server       string // that gave it
	firstEpoch   uint64
	certificates [][]byte
	before       spec.Hash // the running hash of certificates in the block's first header
	pin          spec.Header
}

// newBlockSeal takes a seal with its body. Verification accepts no repeated or misspelt key, so it has seen the same.
func newBlockSeal(server string, seal *beacon.Seal, body []byte) *blockSeal {
	var doc struct {
		Epochs []spec.Hex
		Pin    spec.Hex
	}
	_ = json.Unmarshal(body, &doc)
	first, _ := spec.ParseHeader(doc.Epochs[0][:spec.HeaderSize])
	pin, _ := spec.ParseHeader(doc.Pin)
	return &blockSeal{seal, &sealText{server, seal.FirstEpoch, seal.Certificates, first.Certificates, pin}}
}

// certificateOf returns what the seal pins for one of its epochs.
func (s *sealText) certificateOf(epoch uint64) []byte { return s.certificates[epoch-s.firstEpoch] }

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
		// A resume can give a block a second seal, and the one in memory must not keep all its rounds out.
		theirs, err := c.fetchSeal(ctx, server, seal.FirstEpoch)
		if err != nil || !pins(theirs) {
			return fmt.Errorf("%w round: its certificate is not the one that the seal pins", beacon.ErrInvalid)
		}
		c.seals[(c.heightOf(doc.Round)-1)%keptBlocks].CompareAndSwap(seal, theirs)
		seal = theirs
	}
	if wanted == 0 { // the latest round is asked for again and again, and needs only one check
		seal.Prepare(doc.Round)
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

func sealPath(first uint64) string { return fmt.Sprintf("/v1/epochs/%d/seal", first) }

func (c *Client) fetchSeal(ctx context.Context, server string, first uint64) (*blockSeal, error) {
	body, err := c.fetch(ctx, server, sealPath(first), c.chain.MaxSealSize())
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
	held := newBlockSeal(server, seal, body)
	c.noteProved(server, first/c.chain.EpochsPerBlock()+1, held.pin, held.sealText)
	return held, c.lineage.conflict()
}

// Seal returns the seal of a round's block, which exists about one lookahead before the round is due.
// It fails with [ErrNotYet] if no server has it. It waits for confirmations, as [Client.Stamp] does.
func (c *Client) Seal(ctx context.Context, round uint64) (*beacon.Seal, error) {
	if err := c.checkNumber(round); err != nil {
		return nil, err
	}
	seal, err := c.askForSeal(ctx, round, c.notDue(round), func(*sealText) bool { return true })
	if err != nil {
		return nil, err
	}
	if err := c.verdict(ctx, subject{c.heightOf(round), seal.pin.Previous, true}); err != nil {
		return nil, fmt.Errorf("cannot get the seal of round %d: %w", round, err)
	}
	return seal.Seal, nil
}

// askForSeal returns the first seal of a round's block that any server gives, and that fits. It has had no hearing.
func (c *Client) askForSeal(
	ctx context.Context, round uint64, early func() bool, fits func(*sealText) bool,
) (*blockSeal, error) {
	first := (c.heightOf(round) - 1) * c.chain.EpochsPerBlock()
	var found atomic.Pointer[blockSeal]
	return ask(ctx, c, query[*blockSeal]{
		what: fmt.Sprint("the seal of round ", round), path: sealPath(first),
		limit: c.chain.MaxSealSize(), early: early,
		screen: func(ctx context.Context, server string, body []byte) error {
			seal, err := c.checkSeal(ctx, server, first, body)
			if err != nil {
				return err
			} else if !fits(seal.sealText) {
				return unavailable(errors.New("its seal pins other certificates"))
			}
			found.Store(seal)
			return nil
		},
		verify: func([]byte) (*blockSeal, error) { return found.Load(), nil }})
}

// prepareRound does the part of a round's check that can be done before it is out. All streams then share one check.
func (c *Client) prepareRound(round uint64) {
	if seal := c.heldSeal(round); seal != nil {
		seal.Prepare(round)
	}
}
