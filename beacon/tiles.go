package beacon

import (
	"bytes"
	"cmp"

	"tallyglass.example/tallyglass/internal/spec"
)

// A Tile is a run of [Chain.RoundsPerTile] past rounds, which is served as one file.
// Its rounds have the certificates that were decided, so they need no other [Seal].
type Tile struct {
	Number uint64 // from 0
	Rounds []*Round
	Seals  []*Seal // of each of its blocks
}

// RoundsPerTile returns how many rounds each tile has. That is 120 with the default settings.
func (c *Chain) RoundsPerTile() uint64 { return uint64(c.spec.RoundsPerTile()) }

// TileOf returns the number of the tile that holds a round.
func (c *Chain) TileOf(round uint64) uint64 { return c.spec.TileOf(round) }

// MaxTileSize returns how many bytes are worth reading from a server that was asked for a tile.
func (c *Chain) MaxTileSize() int64 { return int64(c.spec.MaxTileSize()) }

// VerifyTile checks the body of /v1/tiles/N. The caller must still see that it is tile N.
func (c *Chain) VerifyTile(data []byte) (*Tile, error) {
	t, err := c.spec.ParseTile(bytes.Clone(data))
	if err != nil {
		return nil, err
	}
	rounds, err := c.spec.CheckTile(t)
	if err != nil {
		return nil, err
	}
	tile := &Tile{Number: c.TileOf(rounds[0].Number), Rounds: newRounds(rounds)}
	for _, s := range c.spec.Seals(t) {
		tile.Seals = append(tile.Seals, c.newSeal(s))
	}
	return tile, nil
}

// VerifyRoundsBytes gives the verdicts of [Chain.VerifyRoundBytes] on many rounds, in less time. They may be
// any rounds, from any servers. If it refuses one, it returns those before it, whose number tells you which.
func (c *Chain) VerifyRoundsBytes(each [][]byte) ([]*Round, error) {
	var rounds []*spec.Round
	var malformed error
	for _, data := range each {
		r, err := c.spec.ParseRound(bytes.Clone(data))
		if err != nil {
			malformed = err
			break
		}
		rounds = append(rounds, r)
	}
	good, err := c.spec.CheckRounds(rounds)
	return newRounds(rounds[:good]), cmp.Or(err, malformed)
}

func newRounds(checked []*spec.Round) (rounds []*Round) {
	for _, r := range checked {
		rounds = append(rounds, newRound(r))
	}
	return rounds
}
