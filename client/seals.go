package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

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
	cameAt   time.Time
	inUse    atomic.Bool // a round has been built from it
	hasRival atomic.Bool // a datagram has brought another for its block
	// wasNewest says that a server has lacked the next seal. Only the newest can be replaced by a resume.
	// wasItsNewest says that the server which gave this one has.
	wasNewest, wasItsNewest atomic.Bool
}

// A sealText is the little of a verified seal that hearings need.
type sealText struct {
	server       string // that gave it
	firstEpoch   uint64
	certificates [][]byte
	before       spec.Hash // the running hash of certificates in the block's first header
	pin          spec.Header
}

// noteSeal gives a verified seal to the hearings.
func (c *Client) noteSeal(server string, seal *beacon.Seal) *blockSeal {
	begins, follows := seal.Headers()
	first, _ := spec.ParseHeader(begins)
	pin, _ := spec.ParseHeader(follows)
	text := &sealText{server, seal.FirstEpoch, seal.Certificates, first.Certificates, pin}
	c.noteProved(server, seal.FirstEpoch/c.chain.EpochsPerBlock()+1, pin, text)
	return &blockSeal{Seal: seal, sealText: text, cameAt: time.Now()}
}

// certificateOf returns what the seal pins for one of its epochs.
func (s *sealText) certificateOf(epoch uint64) []byte { return s.certificates[epoch-s.firstEpoch] }

// A claim is what a round or transcript says of itself, before it is verified.
// Verification accepts no repeated or misspelt key, so it sees the same fields.
type claim struct {
	Round uint64
	Proof struct{ Certificate, Opening spec.Hex }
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
		theirs, err := c.fetchSeal(ctx, server, c.heightOf(doc.Round))
		if err != nil || !pins(theirs) {
			return fmt.Errorf("%w round: its certificate is not the one that the seal pins", beacon.ErrInvalid)
		}
		c.replaceSeal(doc.Round, seal, theirs)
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
	seal, err := c.fetchSeal(ctx, server, c.heightOf(round))
	if err != nil {
		return nil, fmt.Errorf("the seal of round %d: %w", round, err)
	}
	c.keepSeal(seal)
	return seal, nil
}

// sealLasts is for how long a seal is taken to be what its server holds.
const sealLasts = 3 * time.Second

// noteNewest takes a server's word that it has sealed no block after a height.
func (c *Client) noteNewest(server string, height uint64) {
	if height == 0 || height > c.heightOf(c.chain.LastRound()) {
		return
	} else if seal := c.heldSeal(c.lastRoundOf(height)); seal != nil {
		seal.noteNewest(server)
	}
}

func (s *blockSeal) noteNewest(server string) {
	s.wasNewest.Store(true)
	if server == s.server {
		s.wasItsNewest.Store(true)
	}
}

// wasNewestFor reports whether to doubt a seal for a server's copies. Of the seals that a server has given, only its
// own word counts, or any other could have its rounds wait for a request.
func (s *blockSeal) wasNewestFor(server string) bool {
	return s.wasItsNewest.Load() || (server != s.server && s.wasNewest.Load())
}

// mayBeReplaced reports whether a resume may have given a seal's block other certificates since the client read it.
// The next block's seal settles that. Without it, the sign is that the seal's first round comes late.
// If the seal was the newest, it is enough that a round is its first, or is late.
func (c *Client) mayBeReplaced(from origin, seal *blockSeal, round uint64) bool {
	if next := c.heldSeal(round + c.chain.RoundsPerBlock()); next != nil {
		return next.before != seal.pin.Certificates
	} else if seal.hasRival.Load() {
		return true
	}
	isFirst, wasNewest := !seal.inUse.Load(), seal.wasNewestFor(from.server)
	if (!isFirst && !wasNewest) || age(seal.cameAt, time.Now()) <= sealLasts {
		return false
	} else if isFirst && from.leased {
		// A lease has asked for the seal again just before its block. After a halt, it brings the newest round first.
		round -= (round - 1) % c.chain.RoundsPerBlock()
	} else if isFirst && wasNewest {
		return true
	}
	c.hearings.mu.Lock()
	defer c.hearings.mu.Unlock()
	return c.hearings.clock.byTheChain(len(c.servers)).Sub(c.Due(round)) > sealLasts
}

// sealForCopy is sealOf for a copy, which does not say what certificate its server gives the round.
func (c *Client) sealForCopy(ctx context.Context, from origin, round uint64) (*blockSeal, error) {
	seal, err := c.sealOf(ctx, from.server, round)
	if err != nil {
		return nil, err
	}
	if c.mayBeReplaced(from, seal, round) {
		theirs, err := c.fetchSeal(ctx, from.server, c.heightOf(round))
		if err != nil {
			return nil, fmt.Errorf("the seal of round %d: %w", round, err)
		}
		if seal.wasNewest.Load() {
			theirs.noteNewest(from.server)
		}
		c.replaceSeal(round, seal, theirs)
		seal = theirs
	}
	seal.inUse.Store(true)
	return seal, nil
}

func (c *Client) replaceSeal(round uint64, held, theirs *blockSeal) {
	c.seals[(c.heightOf(round)-1)%keptBlocks].CompareAndSwap(held, theirs)
}

// keepSeal lets no read of the past push out a seal that the feeds are using.
func (c *Client) keepSeal(seal *blockSeal) {
	perBlock := c.chain.EpochsPerBlock()
	slot, present := &c.seals[seal.FirstEpoch/perBlock%keptBlocks], c.chain.EpochOf(max(1, c.feed.newest().Number))
	if held := slot.Load(); held == nil || held.FirstEpoch < seal.FirstEpoch || held.FirstEpoch+2*perBlock <= present {
		slot.Store(seal)
	}
}

// takeLeasedSeal keeps a seal, unless the client holds another of its block. It cannot tell which of them is the later.
func (c *Client) takeLeasedSeal(height uint64, seal *blockSeal) {
	if held := c.heldSeal(c.lastRoundOf(height)); held != nil && held.pin.Certificates != seal.pin.Certificates {
		held.hasRival.Store(true)
	}
	c.keepSeal(seal)
}

// heldSeal returns the seal of a round's block, or nil if the client lacks it.
func (c *Client) heldSeal(round uint64) *blockSeal {
	block := c.chain.EpochOf(round) / c.chain.EpochsPerBlock()
	if seal := c.seals[block%keptBlocks].Load(); seal != nil && seal.FirstEpoch == block*c.chain.EpochsPerBlock() {
		return seal
	}
	return nil
}

func (c *Client) sealPath(height uint64) string {
	return fmt.Sprintf("/v1/epochs/%d/seal", (height-1)*c.chain.EpochsPerBlock())
}

func (c *Client) fetchSeal(ctx context.Context, server string, height uint64) (*blockSeal, error) {
	body, err := c.fetch(ctx, server, c.sealPath(height), c.chain.MaxSealSize())
	if err != nil {
		return nil, err
	}
	return c.checkSeal(ctx, server, height, body)
}

// checkSeal verifies the seal of a height.
func (c *Client) checkSeal(ctx context.Context, server string, height uint64, body []byte) (*blockSeal, error) {
	seal, err := withLineage(ctx, c, server, body, c.chain.VerifySeal)
	if err != nil {
		return nil, err
	} else if seal.FirstEpoch != (height-1)*c.chain.EpochsPerBlock() {
		return nil, fmt.Errorf("%w answer: it is another block's", beacon.ErrInvalid)
	}
	return c.noteSeal(server, seal), c.lineage.conflict()
}

// withLineage verifies an answer, whose server must give what lineage that needs.
func withLineage[T any](
	ctx context.Context, c *Client, server string, body []byte, verify func([]byte) (T, error),
) (T, error) {
	var value T
	var err error
	judged := func() bool {
		value, err = verify(body)
		return !errors.Is(err, beacon.ErrUnknownCommittee)
	}
	if judged() {
		return value, err
	} else if err := c.learnEnough(ctx, server, c.chain, false, judged); err != nil {
		return value, err
	}
	return value, unproven(err)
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
	return ask(ctx, c, query[*blockSeal]{
		what: fmt.Sprint("the seal of round ", round), path: c.sealPath(c.heightOf(round)),
		limit: c.chain.MaxSealSize(), early: early,
		check: func(ctx context.Context, server string, body []byte) (*blockSeal, error) {
			seal, err := c.checkSeal(ctx, server, c.heightOf(round), body)
			if err == nil && !fits(seal.sealText) {
				return nil, unavailable(errors.New("its seal pins other certificates"))
			}
			return seal, err
		}})
}

// prepareRound does the part of a round's check that can be done before it is out. All feeds then share one check.
func (c *Client) prepareRound(round uint64) {
	if seal := c.heldSeal(round); seal != nil {
		seal.Prepare(round)
	}
}
