package client

import (
	"context"
	"math"
	"net"
	"net/http"
	"net/netip"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/internal/hearing"
)

// InOrder undoes the shuffle of a client's servers, so that a test can put the
// only good one last.
func InOrder(urls []string) Option {
	return func(c *Client) {
		c.servers = make([]string, len(urls))
		for rank, mirror := range feeds.New(feeds.Config{Mirrors: len(urls), Seed: c.rules.Seed}).Ranked() {
			c.servers[mirror] = urls[rank]
		}
	}
}

// WithDatagrams puts a client's leases on a network of the test's own.
func WithDatagrams(dial func(netip.AddrPort) (net.Conn, error)) Option {
	return func(c *Client) { c.dialUDP = dial }
}

// AdjustTransport lets a test put the default transport on a network of its own,
// by replacing its DialContext.
func AdjustTransport(adjust func(*http.Transport)) Option {
	return func(c *Client) { adjust(c.transport) }
}

// AfterFirstComparison leaves a new client as it is once it has had its first hearing, and those
// connections have closed. It holds no other, so a test can count the other handshakes.
func AfterFirstComparison(c *Client) *Client {
	CompareNoMore(c)
	return c
}

// CompareNoMore has a client hold no further hearing about rounds for a day, whose handshakes another test counts.
func CompareNoMore(c *Client) {
	h := c.hearings
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.machine.Next() == 1 {
		h.machine.Begin(hearing.Now{}, c.servers)
		close(h.first)
	}
	for _, src := range h.sources {
		src.asked = []*question{{at: h.clock.now().Add(24 * time.Hour), present: math.MaxUint64}}
		h.machine.Answer(h.machine.Next()-1, src.url, c.newestCommittee())
	}
}

// CheckSlowly has the client's checks of lineages wait for a while, as they do behind a very long page.
func CheckSlowly(c *Client, d time.Duration) {
	c.lineage.verifying <- struct{}{}
	time.AfterFunc(d, func() { <-c.lineage.verifying })
}

// AwaitComparison returns when an answer could.
func AwaitComparison(ctx context.Context, c *Client) error { return c.verdict(ctx, subject{}) }

// GetFromServers is [Client.Get] as it is for a round that no stream has given.
func GetFromServers(ctx context.Context, c *Client, round uint64) (*beacon.Round, error) {
	c.feed.hasReaders.Store(true)
	return c.get(ctx, round, nil)
}

// LatestFromServers is [Client.Latest] as it is when no stream has given the newest round.
func LatestFromServers(ctx context.Context, c *Client) (*beacon.Round, error) {
	c.feed.hasReaders.Store(true)
	return c.latest(ctx, nil)
}

// NoteRoundFromEveryServer leaves a client as it is when all its servers' streams have given a round.
func NoteRoundFromEveryServer(c *Client, round uint64) {
	c.hearings.mu.Lock()
	defer c.hearings.mu.Unlock()
	for _, src := range c.hearings.sources {
		src.asked[len(src.asked)-1].at = c.hearings.clock.now()
	}
}
