//go:build linux

package main

import (
	"cmp"

	"tallyglass.example/tallyglass/beacon"
)

// finalFrom returns the round with which a tile becomes final: the first of the second block after it.
func finalFrom(chain *beacon.Chain, tile uint64) uint64 {
	return (tile+1)*chain.RoundsPerTile() + chain.RoundsPerBlock() + 1
}

// tiles judges that a tile is whole, is not early, and has the same bytes at every source and in an export.
func (j *judge) tiles() {
	alone, tiles := map[uint64]uint64{}, map[uint64]uint64{}
	for _, e := range j.events {
		if e.kind == "http-first" && isRound(e) {
			alone[e.round] = e.bytes
		}
	}
	for _, e := range j.events {
		switch {
		case e.kind == "tile-round" && alone[e.num] != 0:
			j.expect(tilePromise, e.bytes == alone[e.num], e, "that round has other bytes outside its tile")
		case e.kind == "tile-file":
			j.expect(98, e.code == "200" && e.bytes == tiles[e.num], e, "it is not the tile that was served")
		case e.kind == "tile" && e.code == "200":
			tiles[e.num] = cmp.Or(tiles[e.num], e.bytes)
			j.expect(tilePromise, e.bytes == tiles[e.num], e, "it has had other bytes")
			j.expect(5, e.got >= j.due((e.num+1)*j.chain.RoundsPerTile()), e, "its last round was not due")
			j.expect(tilePromise, e.value == 0 || e.got >= j.due(finalFrom(j.chain, e.num)), e, "it is immutable too soon")
		case e.kind == "tile":
			j.expect(tilePromise, e.code != "false", e, "it does not verify")
		}
	}
}
