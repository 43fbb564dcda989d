package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var firstTile = sync.OnceValue(func() []byte { return network().Tile(0).Bytes() })

// withTiles gives one body for every tile.
func withTiles(tile []byte, rest server) server {
	return func(r *http.Request) (*http.Response, error) {
		if isTile(r) {
			return respond(http.StatusOK, tile)
		}
		return rest(r)
	}
}

func TestManyOldRoundsAreReadAsATile(t *testing.T) {
	forged := bytes.Clone(firstTile())
	copy(forged[50*48:], forged[:48])
	for name, first := range map[string]server{"honest": withTiles(firstTile(), honest), "forged": withTiles(forged, honest),
		"another": withTiles(network().Tile(1).Bytes(), honest), "none": honest} {
		bubble(t, name+"/by a watch", func(t *testing.T) {
			advanceTo(130)
			f, next := newFleet(first, withTiles(firstTile(), honest)), uint64(1)
			for r, err := range f.client().Watch(t.Context(), 1) {
				if wantRound(t, next, r, err); next == 120 {
					break
				}
				next++
			}
			if got := f.requests(0) + f.requests(1) + int(f.seals.Load()); got > 4 {
				t.Errorf("it made %d requests", got)
			}
		})
	}
	bubble(t, "by a burst", func(t *testing.T) {
		advanceTo(130)
		f := newFleet(withTiles(firstTile(), honest))
		c := f.client()
		for range 2 {
			var reads sync.WaitGroup
			for number := uint64(1); number <= 120; number++ {
				reads.Go(func() {
					r, err := c.Get(t.Context(), number)
					wantRound(t, number, r, err)
					r.Randomness = beacon.Hash{} // which must not reach the next caller
				})
			}
			reads.Wait()
		}
		if f.requests(0) > 9 {
			t.Errorf("it made %d requests", f.requests(0))
		}
	})
}

// The forger gives the true first round, so only its tile is false.
func TestRetiredKeysForgeNoTile(t *testing.T) {
	other := chaintest.New(5, 4, longPastParams)
	other.Epoch(other.EpochOf(20))
	tile := other.DealOtherwise().Tile(0).Bytes()
	onFakeClock(t, func(t *testing.T) {
		advanceTo(4 * pastBlocks)
		f := newFleet(withTiles(tile, archiveOf(longPast(), 0)), slow(100*time.Millisecond, archiveOf(longPast(), 1)))
		for r, err := range newClientOf(longPast(), f).Watch(t.Context(), 1) {
			if err != nil {
				wantConflict(t, err)
			} else if r.Number > 20 {
				t.Fatal("it gave a round of the forged tile")
			}
		}
	})
}

// Reads of one round share their requests, and the servers have no tiles. So only these need many connections.
func TestABurstOf1000DifferentReadsIsAnsweredInTime(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		advanceTo(1)
		all := startMirrors(t, 1, slow(100*time.Millisecond, func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/transcript") {
				return respond(http.StatusOK, nil)
			}
			return honest(r)
		}))
		all.cut(200 * time.Millisecond)
		c, began := all.client(), time.Now()
		var reads sync.WaitGroup
		for number := range uint64(1000) {
			reads.Go(func() {
				if _, err := c.Transcript(t.Context(), 1+number); !errors.Is(err, beacon.ErrMalformed) {
					t.Errorf("it was not answered: %v", err)
				}
			})
		}
		if reads.Wait(); time.Since(began) > promised || all.dials() > 48 {
			t.Errorf("it took %v and %d connections", time.Since(began), all.dials())
		}
	})
}
