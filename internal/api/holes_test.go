package api_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

func TestOnlyWhatLiesInAHoleIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(20)
		apitest.Damage(s.Dir, store.Openings, 3)
		apitest.Damage(s.Dir, store.Seals, 3) // rounds 9 to 12
		apitest.Damage(s.Dir, store.Commitments, 6)
		apitest.Damage(s.Dir, store.Shares, 7)
		for range 2 { // as the damage is found, and once it is known
			for _, path := range []string{
				"/v1/rounds/3", "/v1/rounds/3?wait=60s", "/v1/rounds/9", "/v1/rounds?from=3", "/v1/rounds?from=12", "/v1/stream?from=3",
				"/v1/epochs/4/seal", "/v1/rounds/13/transcript", "/v1/epochs/7/shares",
			} {
				a := get(s.URL + path)
				if a.Status != 503 || a.Header.Get("Retry-After") != "1" || a.Header.Get("Cache-Control") != "no-store" {
					t.Errorf("%s gives %d, %v", path, a.Status, a.Header)
				}
			}
		}
		for _, path := range []string{"latest", "2", "4", "8", "13", "15/transcript"} {
			expect(t, path, get(s.URL+"/v1/rounds/"+path), 200, nil)
		}
		first := round(2).Proof.Opening
		for path, want := range map[string][]byte{
			"/v1/rounds?from=7&count=9": slices.Concat(round(7).Bytes(), round(8).Bytes()),
			"/v1/rounds?from=2&count=9": round(2).Bytes(),
			"/v1/history/openings/2/4":  recordsFrom(2, first[:]),
			"/v1/history/openings/3/4":  recordsFrom(3),
			"/v1/history/seals/2/4":     recordsFrom(2, network.Seal(2).Bytes()),
			"/v1/history/seals/1/5":     recordsFrom(4, network.Seal(4).Bytes()),
			"/v1/history/shares/7/8":    recordsFrom(7),
			"/v1/history/shares/99/99":  recordsFrom(12),
		} {
			a := get(s.URL+api.ChainPath(network.Hash())+path, "Accept", api.Binary)
			expect(t, path, a, 200, want)
			if a.Header.Get("Cache-Control") != "no-cache" {
				t.Errorf("%s is cut short, yet caches may keep it", path)
			}
		}
		expect(t, "health", get(s.URL+"/healthz"), 200, []byte(`{"round":20,"missing":{"rounds":5,"commitments":1,"shares":1,"claims":0}}`+"\n"))

		apitest.Damage(s.Dir, store.Seals, 5)
		get(s.URL + "/v1/history/seals/5/6")
		expect(t, "health without the newest round", get(s.URL+"/healthz"), 503, nil)
	})
}

func TestTheTipIsServedButNoRoundOfIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(4)
		tip, err := history.ParseBlock(network.Chain, get(s.URL + "/v1/history/blocks/1/9").Body[8:])
		if err != nil || tip.Epochs[1].Header != network.Block(2)[1].Header {
			t.Errorf("the newest block is not the tip: %v", err)
		}
		expect(t, "its shares", get(s.URL+"/v1/epochs/3/shares"), 200, network.SharesJSON(apitest.Shares(3)))
		expect(t, "its seal", get(s.URL+"/v1/epochs/3/seal"), 404, nil)
		expect(t, "its round", get(s.URL+"/v1/rounds/5?wait=0s"), 404, nil)

		if err := s.Store.PutSeals(network.Seal(2)); err != nil {
			t.Fatal(err)
		}
		expect(t, "a tip that is known but not held", get(s.URL+"/v1/history/blocks/3/9"), 200, recordsFrom(4))
	})
}

// recordsFrom is the body that /v1/history gives.
func recordsFrom(first uint64, records ...[]byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, first), slices.Concat(records...)...)
}
