package mirror_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAClaimGoesToTheFirstUpstreamAndOneMoreForEachBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var members []*apitest.Server
		var urls []string
		for range 4 {
			member := apitest.Start(t)
			member.Open(1)
			members, urls = append(members, member), append(urls, member.URL)
		}
		claim := apitest.Claim("new")
		holders := func() (holders []int) {
			for i, member := range members {
				if slices.Contains(member.Pool.Offer(9, registry.MaxOffer), *claim) {
					holders = append(holders, i)
				}
			}
			return holders
		}
		m := start(t, config(t.TempDir(), members[0].Now, urls...))
		m.awaitStatus("/v1/rounds/1", 200)
		m.post(*claim)
		for block := range uint64(3) {
			apitest.Eventually(t, "another upstream has the claim", func() bool { return len(holders()) >= 2+int(block) })
			if got := holders(); len(got) != 2+int(block) || got[0] != 0 {
				t.Fatalf("after %d more blocks, upstreams %v have the claim", block, got)
			}
			members[0].Seal(2 + block)
		}
	})
}

func TestAClaimGoesOnlyToUpstreamsThatGiveRounds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var members []*apitest.Server
		var urls []string
		for range 4 {
			member := apitest.Start(t)
			members, urls = append(members, member), append(urls, member.URL)
		}
		live := members[3]
		live.Open(4)
		m := start(t, config(t.TempDir(), live.Now, urls...))
		m.awaitStatus("/v1/rounds/4", 200)
		live.Open(5)
		live.SetClock(net.Due(5).Add(net.Period() / 2))
		m.awaitStatus("/v1/rounds/5", 200)
		for i := range 8 {
			claim := apitest.Claim(fmt.Sprint(i))
			m.post(*claim)
			apitest.Eventually(t, "the one live upstream has the claim", func() bool {
				return slices.Contains(live.Pool.Offer(9, registry.MaxOffer), *claim)
			})
		}
	})
}

func TestAListedOrganisersClaimPassesAFlood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		member := apitest.Start(t)
		member.Open(1)
		member.SetClock(net.Due(1).Add(net.Period() / 2)) // away from the peak, for which each request would wait
		c := config(t.TempDir(), member.Now, member.URL)
		c.Organisers = []spec.Hash{apitest.Claim("").Organiser}
		m := start(t, c)
		m.awaitStatus("/v1/rounds/1", 200)
		for i := range 2 * registry.MaxClaims {
			m.post(chaintest.Claim(net.Hash(), "eve", fmt.Sprint(i), net.Due(0), ""))
		}
		m.post(*apitest.Claim("new"))
		apitest.Eventually(t, "the member has the claim", func() bool {
			return slices.Contains(member.Pool.Offer(3, 999), *apitest.Claim("new"))
		})
		if waiting, _ := member.Pool.Len(); waiting > registry.MaxClaims+1 {
			t.Errorf("the mirror has handed on %d claims for one block", waiting)
		}
	})
}

// Any of them may be the only one that does not drop it.
func TestAClaimThatTwoBlocksHaveLeftOutGoesToEveryUpstream(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		member := apitest.Start(t)
		member.Open(1)
		member.SetClock(net.Due(1).Add(net.Period() / 2))
		var urls []string
		var reached sync.Map
		for i := range 12 {
			urls = append(urls, only(t, member.URL, func(r *http.Request) bool {
				if r.Method == http.MethodPost {
					reached.Store(i, true)
				}
				return r.Method != http.MethodPost
			}))
		}
		count := func() (n int) {
			for range reached.Range {
				n++
			}
			return n
		}
		m := start(t, config(t.TempDir(), member.Now, urls...))
		m.complete()
		m.post(*apitest.Claim("new"))
		for block, want := range []int{2, 3, len(urls)} {
			apitest.Eventually(t, fmt.Sprint(want, " upstreams have had the claim"), func() bool { return count() >= want })
			member.Seal(2 + uint64(block))
		}
	})
}

func (m running) post(claim registry.Signed) {
	m.t.Helper()
	if a := apitest.Do("POST", fmt.Sprintf("%s/v1/draws?claim=%x", m.url, claim.Bytes())); a.Status != 202 {
		m.t.Fatalf("%d %s", a.Status, a.Body)
	}
}
