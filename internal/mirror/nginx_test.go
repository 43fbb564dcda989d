package mirror_test

import (
	"fmt"
	stdnet "net"
	"net/http"
	"net/netip"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The stranger names another network in each request. Were it believed, it would have every line of the pool.
func TestAClaimPassesAStrangersFloodBehindNginx(t *testing.T) {
	member := apitest.Start(t)
	member.Open(1)
	member.SetClock(net.Due(1).Add(net.Period() / 2)) // away from the peak, for which each request would wait
	c := config(t.TempDir(), member.Now, member.URL)
	c.Proxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	m := start(t, c)
	m.awaitStatus("/v1/rounds/1", 200)
	url := apitest.Nginx(t, m.url) + "/v1/draws?claim="
	for i := range pool.Capacity {
		claim := chaintest.Claim(net.Hash(), "eve", fmt.Sprint(i), net.Due(0), "")
		a := apitest.Do("POST", fmt.Sprintf("%s%x", url, claim.Bytes()), "X-Forwarded-For", fmt.Sprintf("10.%d.%d.1", i/256, i%256))
		if a.Status != http.StatusAccepted {
			t.Fatalf("the stranger's claim %d got %d %s", i, a.Status, a.Body)
		}
	}
	elsewhere := stdnet.Dialer{LocalAddr: &stdnet.TCPAddr{IP: stdnet.IPv4(127, 1, 0, 1)}}
	organiser := http.Client{Transport: &http.Transport{DialContext: elsewhere.DialContext, DisableKeepAlives: true}}
	claim := apitest.Claim("new")
	response := chaintest.Must(organiser.Post(fmt.Sprintf("%s%x", url, claim.Bytes()), "", nil))
	if response.Body.Close(); response.StatusCode != http.StatusAccepted {
		t.Fatalf("the organiser's claim got %s", response.Status)
	}
	member.Seal(2) // the stranger has used up what the mirror hands on for the block before
	apitest.Eventually(t, "the member has the claim", func() bool { return slices.Contains(member.Pool.Offer(4, 999), *claim) })
}
