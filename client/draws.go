package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/sighting"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// maxLookUp has room for the longest stamp in hexadecimal, and for the result that comes with it.
	maxLookUp = 2*int64(registry.MaxStampSize) + 64<<10
	// looksPerBlock is how often a client that waits for a stamp asks for it.
	looksPerBlock = 4
	// mostLookUps is how many look-ups a server is sent at once. It searches for old draws one at a time, and refuses
	// those that would wait long. A client that crowded itself out of the good server would be left with a liar's word.
	mostLookUps = 8
)

// errPending makes a query go on to the other servers. It is no fault, and no caller sees it.
var errPending = errors.New("not registered yet")

// Stamp looks a draw up, and returns the proof of what the chain holds for its ID.
//
// A server can hide a claim by answering from its older blocks. So a stamp that is not final is
// returned only after every server was asked, and is the one that reaches furthest. If its round
// Through is already due, then they are all behind or lying, and the draw may have been held.
// If this client was too busy to ask one of them, Stamp fails with [ErrUnavailable] in place of such a stamp.
//
// Unless the client is waiting for rounds and is on time, a stamp leaves only once over half of the servers, or the
// pinned one, hold its block. Stamp waits for that until ctx ends, and [WithReport] hears why. So do later calls
// for the round that the stamp names.
func (c *Client) Stamp(ctx context.Context, id beacon.DrawID) (*beacon.Stamp, error) {
	var mu sync.Mutex
	var furthest *beacon.Stamp
	verify := func(body []byte) (*beacon.Stamp, error) {
		var doc struct{ Stamp spec.Hex } // the other fields are the server's word, and are not read
		if json.Unmarshal(body, &doc) != nil {
			return nil, fmt.Errorf("%w answer: it holds no stamp", beacon.ErrMalformed)
		}
		return c.chain.VerifyStamp(id, doc.Stamp)
	}
	earliest := c.heightOf(c.chain.EarliestRound(id)) // only a stamp says which block it rests on, but most are near that
	if !isClosed(c.hearings.first) {
		c.expect(true, 0, heightsFrom(max(2, earliest)-1, earliest+3)...)
	}
	final, err := ask(ctx, c, query[*beacon.Stamp]{
		what: fmt.Sprint("the draw ", id), path: fmt.Sprint("/v1/draws/", id), limit: maxLookUp, thorough: true,
		release: c.verdictOnStamp,
		screen: func(ctx context.Context, server string, body []byte) error {
			stamp, err := withLineage(ctx, c, server, body, verify)
			if err == nil {
				c.noteProved(server, c.heightOf(stamp.Through), pinOf(stamp), nil)
			}
			return err
		},
		verify: func(body []byte) (*beacon.Stamp, error) {
			stamp, err := verify(body)
			if err != nil {
				return nil, err
			} else if stamp.Final {
				sighting.Note(ctx)
				return stamp, nil
			}
			mu.Lock()
			defer mu.Unlock()
			if furthest == nil || stamp.Through > furthest.Through {
				furthest = stamp
			}
			return nil, errPending
		}})
	if !errors.Is(err, errPending) || ctx.Err() != nil {
		return final, err
	} else if errors.Is(err, errQueued) { // the server that was not asked may be the only honest one
		return nil, fmt.Errorf("cannot get the draw %v: %w", id, errQueued)
	}
	mu.Lock()
	pending := furthest
	mu.Unlock()
	if err := c.verdictOnStamp(ctx, pending); err != nil {
		return nil, fmt.Errorf("cannot get the draw %v: %w", id, err)
	}
	return pending, nil
}

func isLookUp(path string) bool { return strings.HasPrefix(path, "/v1/draws/") }

// Register sends a signed claim, from package draw, until the chain has a final stamp for its ID.
// That stamp may be of a rival claim, or of none, so the caller must check it against its plan.
// If the closing time is far off, Register first waits until members take the claim.
//
// No server's word is believed, whether it takes the claim or refuses it. So Register fails only
// if ctx ends or lineages conflict, and it is always safe to call it again with the same claim.
func (c *Client) Register(ctx context.Context, claim []byte) (*beacon.Stamp, error) {
	signed, err := registry.ParseSigned(claim)
	if err != nil || len(signed) != 1 || signed[0].Check(spec.Hash(c.hash)) != nil {
		return nil, fmt.Errorf("%w claim: it is not one that is signed for this chain", beacon.ErrInvalid)
	}
	id := beacon.DrawID(signed[0].ID(spec.Hash(c.hash)))
	block := time.Duration(c.chain.RoundsPerBlock()) * c.chain.Period()
	near := id.Closes().Add(-3 * block) // members take the claim once they have made the block for this time
	var through uint64
	// This clock may be slow, and timers stand still while a machine sleeps. So no pause is long,
	// and the beacon's own progress counts as well as the clock.
	left := func() time.Duration {
		return min(near.Sub(c.now())-c.chain.Lookahead(), near.Sub(c.Due(through)))
	}
	// Each request runs by itself and no step waits for it, so no server can put the next step off.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stamps, senders := make(chan *beacon.Stamp), make([]sender, len(c.servers))
	var lookUps sync.WaitGroup
	var unconfirmed atomic.Pointer[error]
	step := time.NewTimer(0)
	defer step.Stop()
	for {
		select {
		case <-step.C:
			pause := min(left(), block)
			if pause <= 0 {
				pause = block / looksPerBlock
				for i, server := range c.servers {
					go senders[i].send(ctx, c, server, claim, block)
				}
			}
			step.Reset(pause)
			lookUps.Go(func() {
				if err := c.lookUp(ctx, id, stamps); errors.Is(err, ErrUnconfirmed) && ctx.Err() != nil {
					unconfirmed.Store(&err)
				}
			})
		case stamp := <-stamps:
			if stamp.Final {
				return stamp, nil
			}
			early := left() > 0
			through = max(through, stamp.Through)
			if early && left() <= 0 {
				step.Reset(0)
			}
		case <-c.lineage.stopped:
			return nil, fmt.Errorf("cannot register the draw %v: %w", id, c.lineage.conflict())
		case <-ctx.Done():
			lookUps.Wait()
			if why := unconfirmed.Load(); why != nil {
				return nil, *why
			}
			return nil, fmt.Errorf("the draw %v has no stamp yet: %w", id, ctx.Err())
		}
	}
}

// lookUp passes a draw's stamp on, if it gets one.
func (c *Client) lookUp(ctx context.Context, id beacon.DrawID, stamps chan<- *beacon.Stamp) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // or those that wait for confirmations would pile up
	defer cancel()
	stamp, err := c.Stamp(ctx, id)
	if err == nil {
		select {
		case stamps <- stamp:
		case <-ctx.Done():
		}
	}
	return err
}

// A sender gives a claim to one server. A server that takes it may drop it, so each
// one gets it, and again in each block.
type sender struct {
	busy    sync.Mutex
	takenAt time.Time
}

// send does nothing while a request is under way, or if the server has taken the claim in the last block.
func (s *sender) send(ctx context.Context, c *Client, server string, claim []byte, block time.Duration) {
	if !s.busy.TryLock() {
		return
	}
	defer s.busy.Unlock()
	began := time.Now()
	if began.Sub(s.takenAt) < block {
		return
	}
	path := fmt.Sprintf("/v1/draws?claim=%x", claim)
	if _, err := c.request(purpose{oneOff: true}.attach(ctx), http.MethodPost, server, path, maxRound); err == nil {
		s.takenAt = began
	} else if ctx.Err() == nil {
		c.report(&ServerError{redacted(server), fmt.Errorf("it did not take the claim: %w", err)})
	}
}
