package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// A tile holds 120 rounds or more with their seals, and is checked in one batch. A client reads one
// when it has asked for several of those rounds, as a watch that is behind and a burst of reads both do.

const (
	keptTiles = 16
	// readsForTile is how many different rounds of a tile are read singly. A tile costs about as much as thirty.
	readsForTile = 8
)

type tiles struct {
	mu    sync.Mutex
	slots [keptTiles]*tileSlot // by number
}

type tileSlot struct {
	number uint64
	since  time.Time
	asked  map[uint64]bool // rounds, until the tile is fetched

	done   chan struct{}   // is made when it is fetched, and closed when that has ended
	rounds []*beacon.Round // or nil if it has failed
}

// isSpent reports whether a slot's reads have come too slowly to be worth a tile, or its failure is old.
func (s *tileSlot) isSpent() bool {
	return time.Since(s.since) > timeout && (s.done == nil || (isClosed(s.done) && s.rounds == nil))
}

// hasTile reports whether a round's tile should be whole.
func (c *Client) hasTile(round uint64) bool {
	return c.chain.TileOf(round) < c.chain.TileOf(max(1, c.oldestCurrent(), c.feed.newest().Number))
}

// fromTile returns the rounds of a tile from one on, which the caller must not change. It returns nil if they are
// better read singly. If eager, it does not wait to see whether more of them are asked for.
func (c *Client) fromTile(ctx context.Context, round uint64, eager bool) []*beacon.Round {
	if !c.hasTile(round) || c.feed.streamed(round) != nil {
		return nil
	}
	number := c.chain.TileOf(round)
	c.tiles.mu.Lock()
	slot := c.tiles.slots[number%keptTiles]
	if slot == nil || slot.number != number || slot.isSpent() {
		slot = &tileSlot{number: number, since: time.Now(), asked: map[uint64]bool{}}
		c.tiles.slots[number%keptTiles] = slot
	}
	if slot.done == nil {
		slot.asked[round] = true
		if eager || len(slot.asked) > readsForTile {
			slot.done = make(chan struct{})
			go c.fill(slot)
		}
	}
	done := slot.done
	c.tiles.mu.Unlock()
	if done == nil {
		return nil
	}
	select {
	case <-done:
		return slot.rounds[min(uint64(len(slot.rounds)), (round-1)%c.chain.RoundsPerTile()):]
	case <-ctx.Done():
		return nil
	}
}

// fill tries once, and briefly. A tile is not whole in a halt, and its rounds can always be read singly.
func (c *Client) fill(slot *tileSlot) {
	defer close(slot.done)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer c.clock.afterFunc(batchTimeout, cancel).stop()
	q := c.tileQuery(slot.number)
	q.tolerable = isLack // no caller hears of it
	slot.rounds, _ = ask(ctx, c, q)
}

// noSuchFile is how a plain web server refuses a round, with 404, or an object store, with 403.
type noSuchFile struct{ error }

func (e noSuchFile) Unwrap() error { return e.error }

// isNoFile reports whether a server has answered as web servers do for a missing file. Some give 400, or a page.
func isNoFile(err error) bool {
	return errors.As(err, new(noSuchFile)) || errors.Is(err, errBadRequest) || errors.Is(err, beacon.ErrMalformed)
}

// isLeftToTile reports whether a server has refused a round as a sound export does. That is no fault to report.
// If the round's tile is missing too, its read says so.
func (c *Client) isLeftToTile(round uint64, refusal error) bool {
	return errors.As(refusal, new(noSuchFile)) && c.hasTile(round)
}

// mayBeArchived reports whether a round's tile should be whole, and some server has no streams, as an export has none.
func (c *Client) mayBeArchived(round uint64) bool {
	return c.hasTile(round) && c.feed.held(round) == nil && isNoFile(c.feed.failures())
}

// fromArchive is for a round that no server has given singly, though one may have an export with its tile.
func (c *Client) fromArchive(ctx context.Context, round uint64, refusals error) (*beacon.Round, error) {
	number := c.chain.TileOf(round)
	rounds, err := ask(ctx, c, c.tileQuery(number))
	if all, ok := errors.AsType[failures](err); ok { // that a server lacks the tile says nothing of the round
		return nil, fmt.Errorf("%w; nor its tile: %w", refusals, all.unconfirmed())
	} else if err != nil {
		return nil, err
	}
	slot := &tileSlot{number: number, done: make(chan struct{}), rounds: rounds}
	close(slot.done)
	c.tiles.mu.Lock()
	c.tiles.slots[number%keptTiles] = slot
	c.tiles.mu.Unlock()
	return c.afterVerdict(ctx, *rounds[(round-1)%c.chain.RoundsPerTile()])
}

func (c *Client) tileQuery(number uint64) query[[]*beacon.Round] {
	return query[[]*beacon.Round]{
		what: fmt.Sprint("tile ", number), path: fmt.Sprint("/v1/tiles/", number), limit: c.chain.MaxTileSize(),
		check: func(ctx context.Context, server string, body []byte) ([]*beacon.Round, error) {
			tile, err := withLineage(ctx, c, server, body, c.chain.VerifyTile)
			if err != nil {
				return nil, err
			} else if tile.Number != number {
				return nil, fmt.Errorf("%w answer: it is another tile", beacon.ErrInvalid)
			}
			for _, seal := range tile.Seals {
				c.noteSeal(server, seal)
			}
			c.feed.note(tile.Rounds[len(tile.Rounds)-1])
			return tile.Rounds, nil
		}}
}
