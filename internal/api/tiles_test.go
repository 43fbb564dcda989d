package api_test

import (
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// A block has 4 rounds. Tile 0 ends with a certificate of block 31, which block 32 picks, and that begins at round 125.
func TestACacheKeepsATileOnlyOnceNoResumeCanChangeIt(t *testing.T) {
	s := start(t)
	s.Open(119)
	url, want := apitest.Nginx(t, s.URL)+named+"/v1/tiles/0", network.Tile(0).Bytes()
	expectLater(t, "before its last round", get(url), 404)
	s.Open(120)
	expectLater(t, "before its evidence is decided", get(url), 404)
	for _, opened := range []uint64{121, 124, 125} {
		s.Open(opened)
		a := get(url)
		expect(t, "the tile", a, 200, want)
		if kept := a.Header.Get("Cache-Control") == forever; kept != (opened == 125) || a.Header.Get("X-Cache") == "HIT" {
			t.Errorf("after round %d its headers are %v", opened, a.Header)
		}
	}
	s.Stop() // from here on, only the cache can answer
	cached := get(url)
	expect(t, "the cached tile", cached, 200, want)
	if h := cached.Header; h.Get("Content-Type") != api.Binary || h.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("its headers are %v", h)
	}
}

func TestATileWithAHoleIsNotServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(125)
		apitest.Damage(s.Dir, store.Openings, 60)
		expectLater(t, "the tile", get(s.URL+"/v1/tiles/0"), 503)
	})
}
