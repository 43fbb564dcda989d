package beacon_test

import (
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chaintest"
)

func TestEveryLevelVerifies(t *testing.T) {
	net := chaintest.New(1, 13, beacon.Params{})
	c, err := beacon.ParseInfo(net.Info())
	if err != nil {
		t.Fatal(err)
	}
	for number := uint64(1); number <= 7; number++ {
		r := net.Open(number)
		_, set := net.Epoch(c.EpochOf(number))
		if _, err := c.VerifyTranscript(c.Transcript(r, set.Commitments).JSON()); err != nil {
			t.Fatal(err)
		}
		shares := &beacon.Shares{Epoch: c.EpochOf(number), Commitments: set.Commitments, Encrypted: set.Shares}
		if _, err := c.VerifyShares(r.Proof.Header, c.SharesJSON(shares)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := c.VerifySeal(net.Seal(2).JSON()); err != nil {
		t.Fatal(err)
	}
}
