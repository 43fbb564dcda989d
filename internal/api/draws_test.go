package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestALookUpFollowsADrawToItsRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		id := apitest.Claim("registered").ID(network.Hash())
		address := s.URL + named + "/v1/draws/" + strings.ToLower(id.String())
		look := func(status string, height uint64) {
			t.Helper()
			var doc struct {
				Status string
				Stamp  spec.Hex
			}
			a := get(address)
			if err := json.Unmarshal(a.Body, &doc); err != nil || doc.Status != status || a.Header.Get("Cache-Control") != "no-cache" {
				t.Fatalf("want %s, got %d %.200s", status, a.Status, a.Body)
			}
			if stamp, err := registry.VerifyStamp(network.Chain, id, doc.Stamp); err != nil || stamp.Height != height {
				t.Fatalf("%s: %+v, %v", status, stamp, err)
			}
		}
		expect(t, "with no block", get(address), 503, nil)
		s.Seal(1)
		look("pending", 1)
		s.Seal(2) // the tip holds the claim now
		look("pending", 2)
		s.Behind.Store(true)
		expect(t, "while catching up", get(address), 503, nil)
		s.Seal(4)
		look("registered", 3)
		s.Open(9)
		look("drawn", 3)
		claim := chaintest.Must(draw.ParseClaim(beacon.Hash(network.Hash()), apitest.Claim("registered").Claim.Bytes()))
		want := chaintest.Must(json.Marshal(claim.Outcome(beacon.Hash(round(9).Randomness), 9)))
		if body := get(address).Body; !bytes.Contains(body, want) {
			t.Errorf("%.300s lacks %s", body, want)
		}
	})
}

func TestALookUpMayWaitForItsStamp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Seal(1)
		address := fmt.Sprint(s.URL, "/v1/draws/", apitest.Claim("registered").ID(network.Hash()))
		began := time.Now()
		if a := get(address + "?wait=300ms"); !bytes.Contains(a.Body, []byte(`"pending"`)) || time.Since(began) < 300*time.Millisecond {
			t.Fatalf("after %v: %d %.200s", time.Since(began), a.Status, a.Body)
		}
		answer := make(chan []byte)
		go func() { answer <- get(address + "?wait=50s").Body }()
		s.Seal(2)
		get(address + "?wait=100ms")
		s.Seal(3)
		if body := <-answer; !bytes.Contains(body, []byte(`"registered"`)) || time.Since(began) > 40*time.Second {
			t.Errorf("after %v: %.200s", time.Since(began), body)
		}
	})
}

func TestAServerOnAnOldDiskDoesNotCallADrawPending(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		path := fmt.Sprint("/v1/draws/", apitest.Claim("never sent").ID(network.Hash()))
		for _, retired := range []bool{false, true} {
			s := apitest.Start(t, func(c *api.Config) {
				started := schedule.OfCommittee(network.CommitteeOfHeight(4)).Start(4) // which may have sealed block 3
				c.Now, c.Retired = func() time.Time { return started }, retired
			})
			s.Seal(2)
			expect(t, "without block 3", get(s.URL+path), map[bool]int{false: 503, true: 200}[retired], nil)
			s.Seal(3)
			expect(t, "with block 3", get(s.URL+path), 200, nil)
		}
	})
}

func TestALostBlockIsNotTakenForAnEmptyOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Seal(4)
		apitest.Damage(s.Dir, store.Claims, 3)
		expect(t, "a look-up", get(fmt.Sprint(s.URL, "/v1/draws/", apitest.Claim("registered").ID(network.Hash()))), 503, nil)
	})
}

func TestOnlyAPostOfOneSignedClaimReachesThePool(t *testing.T) {
	s := start(t)
	s.Seal(2)
	good, forged := apitest.Claim("good"), apitest.Claim("forged")
	forged.Count++
	for _, c := range []struct {
		method, claim string
		status        int
	}{
		{"GET", fmt.Sprintf("%x", good.Bytes()), 400},
		{"POST", fmt.Sprintf("%x%x", good.Bytes(), good.Bytes()), 400},
		{"POST", fmt.Sprintf("%xz", good.Bytes()), 400},
		{"POST", fmt.Sprintf("%x", forged.Bytes()), 400},
		{"POST", "", 400},
		{"POST", fmt.Sprintf("%x", apitest.Claim("registered").Bytes()), 409},
		{"POST", fmt.Sprintf("%x", good.Bytes()), 202},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			expect(t, c.claim, apitest.Do(c.method, s.URL+named+"/v1/draws?claim="+c.claim), c.status, nil)
		})
	}
	t.Cleanup(func() {
		if offer := s.Pool.Offer(4, 9); len(offer) != 1 || offer[0] != *good {
			t.Errorf("the pool offers %d claims", len(offer))
		}
	})
}

func TestThePageIsFoundDespiteASlash(t *testing.T) {
	s := start(t, func(c *api.Config) { c.Page.HTML = "the page" })
	for path, want := range map[string]string{"/d/ID/": "/d/ID", "/d/ID/?utm_source=x": "/d/ID", "/d/": "/"} {
		from := chaintest.Must(url.Parse(s.URL + path))
		if to := chaintest.Must(from.Parse(get(s.URL + path).Header.Get("Location"))); to.String() != s.URL+want {
			t.Errorf("%s leads to %v, not to %s", path, to, want)
		}
	}
}

func TestThePageOfADrawDropsItsQuery(t *testing.T) {
	s := start(t, func(c *api.Config) { c.Page.HTML = "the page" })
	expect(t, "the page", get(s.URL+"/d/typo%20here"), 200, []byte("the page"))
	for _, path := range []string{"/", "/d/typo%20here", "/d/javascript:x", "/d//example.org"} {
		a := get(s.URL + path + "?utm_source=x")
		from := chaintest.Must(url.Parse(s.URL + path))
		if to := chaintest.Must(from.Parse(a.Header.Get("Location"))); a.Status != 404 && to.String() != from.String() {
			t.Errorf("%s leads to %v", path, to)
		}
	}
}

// The beacon has halted before the draw's round, and the server has started since that was due.
func TestAServerThatStartsInAHaltGivesTheStampOfAnOverdueDraw(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := startAt(t, network.Due(20))
		s.Seal(4)
		s.Open(8)
		s.SetClock(network.Due(20))
		a := get(fmt.Sprint(s.URL, "/v1/draws/", apitest.Claim("registered").ID(network.Hash())))
		if !bytes.Contains(a.Body, []byte(`"stamp"`)) {
			t.Errorf("the stamp is withheld: %d %.100s", a.Status, a.Body)
		}
	})
}
