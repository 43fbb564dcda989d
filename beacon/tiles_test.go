package beacon_test

import (
	"errors"
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestATilesRoundsPassAsABatchWhichNamesAForgery(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	chain := net.Reader()
	tile := chaintest.Must(chain.VerifyTile(net.Tile(0).Bytes()))
	if len(tile.Rounds) != 120 || len(tile.Seals) != 30 || tile.Seals[29].FirstEpoch != 58 || chain.TileOf(121) != 1 {
		t.Fatalf("it has %d rounds and %d seals", len(tile.Rounds), len(tile.Seals))
	}
	var each [][]byte
	for _, r := range tile.Rounds[:10] {
		each = append(each, r.Bytes())
	}
	expect := func(good int, want error) {
		t.Helper()
		if rounds, err := chain.VerifyRoundsBytes(each); len(rounds) != good || !errors.Is(err, want) {
			t.Errorf("%d passed, and then %v", len(rounds), err)
		}
	}
	expect(10, nil)
	each[8] = nil
	expect(8, beacon.ErrMalformed)
	each[5][8] ^= 0x20 // negates the opening
	expect(5, beacon.ErrInvalid)
}
