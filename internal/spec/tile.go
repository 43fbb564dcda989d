package spec

import (
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Tile is a fixed run of past rounds with all that proves them, which any cache can serve as a file.
type Tile struct {
	Openings []Opening
	// Blocks is like a seal, but has the epochs of every block of the tile.
	Blocks Seal
}

// leastTileRounds is enough that a tile's one request and one signature cost little beside its openings.
const leastTileRounds = 120

// BlocksPerTile is the fewest blocks that hold [leastTileRounds].
func (p Params) BlocksPerTile() int {
	return (leastTileRounds-1)/(p.EpochsPerBlock*p.RoundsPerEpoch) + 1
}

func (p Params) epochsPerTile() int { return p.BlocksPerTile() * p.EpochsPerBlock }

// RoundsPerTile is how many rounds every tile of the chain has.
func (p Params) RoundsPerTile() int { return p.epochsPerTile() * p.RoundsPerEpoch }

// TileOf returns the tile that holds a round. Tiles count from 0.
func (p Params) TileOf(round uint64) uint64 { return (round - 1) / uint64(p.RoundsPerTile()) }

// MaxTileSize is the length that the largest committee's tiles would have.
func (p Params) MaxTileSize() int {
	return (p.epochsPerTile()+1)*(HeaderSize+MaxCertificateSize) + p.RoundsPerTile()*(curve.G1Size+curve.G2Size)
}

// Bytes returns the tile's only form.
func (t *Tile) Bytes() []byte {
	var b []byte
	for _, opening := range t.Openings {
		b = append(b, opening[:]...)
	}
	return append(b, t.Blocks.Bytes()...)
}

var errTileLength = malformed("tile", "wrong length")

// ParseTile decodes a tile, and goes on referring to data. The chain must know its committees,
// whose sizes give the lengths of its certificates. Nothing in it is to be believed before [Chain.CheckTile].
func (c *Chain) ParseTile(data []byte) (*Tile, error) {
	if len(data) < c.RoundsPerTile()*curve.G1Size {
		return nil, errTileLength
	}
	in, t := cursor(data), new(Tile)
	for range c.RoundsPerTile() {
		t.Openings = append(t.Openings, Opening(in.next(curve.G1Size)))
	}
	for range c.epochsPerTile() {
		committee, err := c.committeeOfNext(in)
		if err != nil {
			return nil, err
		} else if len(in) < committee.EpochSize() {
			return nil, errTileLength
		}
		e, _ := c.ParseEpoch(in.next(committee.EpochSize())) // the length is right
		t.Blocks.Epochs = append(t.Blocks.Epochs, e)
	}
	committee, err := c.committeeOfNext(in)
	if err != nil {
		return nil, err
	} else if len(in) != HeaderSize+committee.CertificateSize() {
		return nil, errTileLength
	}
	t.Blocks.NextHeader, t.Blocks.NextCertificate = in.header(), Certificate(in)
	return t, nil
}

// committeeOfNext returns the committee of the header with which data begins.
func (c *Chain) committeeOfNext(data []byte) (*Committee, error) {
	h, err := ParseHeader(data)
	if err != nil {
		return nil, err
	}
	return c.CommitteeOf(h)
}

// Seals returns the seal of each of a tile's blocks.
func (c *Chain) Seals(t *Tile) []*Seal {
	var seals []*Seal
	for block := range slices.Chunk(t.Blocks.Epochs, c.EpochsPerBlock) {
		if len(seals) > 0 {
			before := seals[len(seals)-1]
			before.NextHeader, before.NextCertificate = block[0].Header, block[0].Certificate
		}
		seals = append(seals, &Seal{block, t.Blocks.NextHeader, t.Blocks.NextCertificate})
	}
	return seals
}

// CheckTile checks a decoded tile, and returns its rounds.
func (c *Chain) CheckTile(t *Tile) ([]*Round, error) {
	epochs := t.Blocks.Epochs
	firstEpoch := epochs[0].Header.Epoch
	if err := c.checkTileLinks(t); err != nil {
		return nil, err
	}
	if err := c.checkSigners(&t.Blocks); err != nil {
		return nil, err
	}
	rounds := make([]*Round, len(t.Openings))
	for i, opening := range t.Openings {
		rounds[i] = c.Round(epochs[i/c.RoundsPerEpoch], c.FirstRound(firstEpoch)+uint64(i), opening)
	}
	if good := c.countOpened(rounds); good < len(rounds) {
		return nil, errTileOpening(rounds[good].Number)
	}
	return rounds, nil
}

// checkTileLinks makes the checks of a tile that need only hashes.
func (c *Chain) checkTileLinks(t *Tile) error {
	firstEpoch, perTile := t.Blocks.Epochs[0].Header.Epoch, uint64(c.epochsPerTile())
	if firstEpoch%perTile != 0 || firstEpoch/perTile >= c.TileOf(c.LastRound()+1) {
		return invalid("tile", "no tile starts at its first epoch")
	}
	for _, s := range c.Seals(t) {
		if err := c.CheckLinks(s); err != nil {
			return err
		}
	}
	return nil
}

// checkSigners checks the last certificate of each committee in some linked blocks. Its header hashes
// all before it. The very last alone would let a committee's keys rewrite the rounds of the one before.
func (c *Chain) checkSigners(blocks *Seal) error {
	next := blocks.NextHeader
	for _, e := range slices.Backward(blocks.Epochs) {
		if h := e.Header; h.Committee != next.Committee || h.Committee != h.NextCommittee {
			if err := c.CheckCertificate(h, e.Certificate); err != nil {
				return err
			}
		}
		next = e.Header
	}
	return c.CheckCertificate(blocks.NextHeader, blocks.NextCertificate)
}
