package main

import (
	"encoding/json"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// A chain adds the documents' arithmetic to the public verifier, so that none of it comes from the product.
type chain struct {
	*beacon.Chain
	size           int
	roundsPerEpoch uint64
	lookahead      time.Duration
}

func parseChain(info []byte) (*chain, error) {
	public, err := beacon.ParseInfo(info)
	if err != nil {
		return nil, err
	}
	var file struct {
		Genesis struct {
			RoundsPerEpoch uint64 `json:"rounds_per_epoch"`
			LookaheadMS    int64  `json:"lookahead_ms"`
		}
	}
	err = json.Unmarshal(info, &file)
	lookahead := time.Duration(file.Genesis.LookaheadMS) * time.Millisecond
	return &chain{public, len(public.Committees()[0].Members), file.Genesis.RoundsPerEpoch, lookahead}, err
}

func (c *chain) firstRoundOfEpoch(epoch uint64) uint64 { return epoch*c.roundsPerEpoch + 1 }

func (c *chain) firstRoundOfBlock(height uint64) uint64 {
	return c.firstRoundOfEpoch((height - 1) * c.EpochsPerBlock())
}

func (c *chain) heightOf(round uint64) uint64 {
	return (round-1)/(c.roundsPerEpoch*c.EpochsPerBlock()) + 1
}

func (c *chain) blockTime() time.Duration { return c.heightStart(2).Sub(c.heightStart(1)) }

func (c *chain) isMirror(server int) bool { return server >= c.size && server < c.size+mirrors }

// lengthChangesAt reports whether a round's bitmap of signers is of another length than that of the round before.
func (c *chain) lengthChangesAt(round uint64) bool {
	committees := c.Committees()
	bitmap := func(number int) int { return (len(committees[number].Members) + 7) / 8 }
	for number := 1; number < len(committees); number++ {
		if committees[number].FirstRound == round {
			return bitmap(number) != bitmap(number-1)
		}
	}
	return false
}

// heightStart is the earliest time at which members may begin on a height: when its cue is due.
func (c *chain) heightStart(height uint64) time.Time {
	return c.Due(c.firstRoundOfBlock(height)).Add(-c.lookahead)
}

// heightAfter returns the first height that cannot have begun by t.
func (c *chain) heightAfter(t time.Time) uint64 {
	height := uint64(1)
	for !c.heightStart(height).After(t) {
		height++
	}
	return height
}
