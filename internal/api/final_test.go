package api_test

import (
	"bytes"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// The server has the first block's seal from before a resume, which has replaced the second block.
func TestNothingOfAReplacedSealIsKeptOrCalledImmutable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, sound := start(t), start(t)
		sound.Open(13)
		paths := []string{
			"/v1/epochs/0/seal", "/v1/epochs/0/seal?binary=true", "/v1/rounds/1", "/v1/rounds/1/transcript", "/v1/rounds?from=1&count=1",
		}
		chaintest.Must(0, s.Store.PutShares(network.Shares(0)))
		chaintest.Must(0, s.Store.PutSeals(network.OtherFirstSeal()))
		for _, newest := range []uint64{1, 13} { // at the second, its head has skipped past the news
			chaintest.Must(0, s.Store.PutOpenings(newest, round(newest).Proof.Opening))
			for _, path := range paths {
				if a := get(s.URL + named + path); a.Status != 200 || a.Header.Get("Cache-Control") != "no-cache" {
					t.Errorf("at round %d, %s gives %d and %q", newest, path, a.Status, a.Header.Get("Cache-Control"))
				}
			}
		}
		chaintest.Must(0, s.Store.PutSeals(network.Seal(2)))
		chaintest.Must(0, s.Store.PutSeals(network.Seal(1)))
		for _, path := range paths {
			a := get(s.URL + named + path)
			if same := bytes.Equal(a.Body, get(sound.URL+path).Body); !same || a.Header.Get("Cache-Control") != forever {
				t.Errorf("%s is the true one: %v, with %q", path, same, a.Header.Get("Cache-Control"))
			}
		}
	})
}

// Tile 0 ends with a certificate of block 31, for which a replaced block 32 had picked another.
func TestATileFollowsAReplacedSeal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(120)
		old := network.Seal(31)
		old.Epochs[0].Certificate = network.Certify(old.Epochs[0].Header, []int{0, 1, 2, 3})
		old.NextHeader.Certificates[0] ^= 1
		chaintest.Must(0, s.Store.PutSeals(old))
		url, want := s.URL+named+"/v1/tiles/0", network.Tile(0).Bytes()
		if a := get(url); a.Status != 200 || bytes.Equal(a.Body, want) {
			t.Fatalf("before the resume it gives %d, and no other tile", a.Status)
		}
		chaintest.Must(0, s.Store.PutSeals(network.Seal(32)))
		chaintest.Must(0, s.Store.PutSeals(network.Seal(31)))
		expect(t, "the tile", get(url), 200, want)
	})
}

// The two servers stand for one mirror, before and after it has filled an empty disk from another source.
func TestAnImmutableSealIsTheSameWhicheverEvidenceCameFirst(t *testing.T) {
	if known.Bug(t, "WP2", "two seals are both immutable") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		before, after := start(t), start(t)
		before.Open(13)
		other := network.Seal(1)
		other.NextCertificate = network.Certify(other.NextHeader, []int{1, 2, 3})
		chaintest.Must(0, after.Store.PutSeals(other))
		chaintest.Must(0, after.Store.PutSeals(network.Seal(2)))
		chaintest.Must(0, after.Store.PutOpenings(13, round(13).Proof.Opening))
		a, b := get(before.URL+named+"/v1/epochs/0/seal"), get(after.URL+named+"/v1/epochs/0/seal")
		expect(t, "before", a, 200, nil)
		expect(t, "after", b, 200, nil)
		if a.Header.Get("Cache-Control") == forever && b.Header.Get("Cache-Control") == forever && !bytes.Equal(a.Body, b.Body) {
			t.Error("two seals are both immutable")
		}
	})
}
