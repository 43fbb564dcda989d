package api_test

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
)

func TestOnlyWhatLiesInAHoleIsRefused(t *testing.T) {
	s := start(t)
	s.Open(20)
	apitest.Damage(s.Dir, store.Openings, 3)
	apitest.Damage(s.Dir, store.Seals, 3) // rounds 9 to 12
	apitest.Damage(s.Dir, store.Commitments, 6)
	apitest.Damage(s.Dir, store.Shares, 7)
	for range 2 { // as the damage is found, and once it is known
		for _, path := range []string{
			"/v1/rounds/3", "/v1/rounds/3?wait=60s", "/v1/rounds/9", "/v1/rounds?from=3", "/v1/rounds?from=12", "/v1/stream?from=3",
			"/v1/openings?from=3", "/v1/seals?from=3", "/v1/epochs/4/seal", "/v1/rounds/13/transcript", "/v1/epochs/7/shares",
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
		"/v1/rounds?from=7&count=9":   slices.Concat(round(7).Bytes(), round(8).Bytes()),
		"/v1/rounds?from=2&count=9":   round(2).Bytes(),
		"/v1/openings?from=2&count=9": first[:],
		"/v1/seals?from=2&count=3":    network.Seal(2).Bytes(),
	} {
		a := get(s.URL+api.ChainPath(network.Hash())+path, "Accept", api.Binary)
		expect(t, path, a, 200, want)
		if a.Header.Get("Cache-Control") != "no-cache" {
			t.Errorf("%s is cut short, yet caches may keep it", path)
		}
	}
	expect(t, "holdings", get(s.URL+"/v1/holdings"), 200,
		[]byte(`{"commitments":[[0,5],[7,11]],"openings":[[1,2],[4,20]],"seals":[[1,2],[4,5]],"shares":[[0,5],[8,11]]}`+"\n"))
	expect(t, "health", get(s.URL+"/healthz"), 200, []byte(`{"round":20,"missing":{"rounds":5,"commitments":1,"shares":1}}`+"\n"))

	apitest.Damage(s.Dir, store.Seals, 5)
	get(s.URL + "/v1/seals?from=5")
	expect(t, "health without the newest round", get(s.URL+"/healthz"), 503, nil)
}

func TestTheTipIsServedButNoRoundOfIt(t *testing.T) {
	s := start(t)
	s.Open(4)
	tip := network.Block(2)
	expect(t, "the tip", get(s.URL+"/v1/tip"), 200, slices.Concat(tip[0].Bytes(), tip[1].Bytes(), network.Record(2).Bytes()))
	expect(t, "its shares", get(s.URL+"/v1/epochs/3/shares"), 200, network.SharesJSON(apitest.Shares(3)))
	expect(t, "its seal", get(s.URL+"/v1/epochs/3/seal"), 404, nil)
	expect(t, "its round", get(s.URL+"/v1/rounds/5?wait=0s"), 404, nil)

	if err := s.Store.PutSeals(network.Seal(2)); err != nil {
		t.Fatal(err)
	}
	expect(t, "a tip that is known but not held", get(s.URL+"/v1/tip"), 503, nil)
}

func TestHoldingsOutOfOrderOrRangeAreRefused(t *testing.T) {
	for _, body := range []string{
		`[]`, `{"seals":[[0,1]]}`, `{"openings":[[2,1]]}`, `{"shares":[[5,6],[1,2]]}`, `{"shares":[[1,18446744073709551615]]}`,
	} {
		if _, err := api.ParseHoldings(network.Chain, []byte(body)); err == nil {
			t.Errorf("%s is accepted", body)
		}
	}
}
