package client

import (
	"net/http"

	"tallyglass.example/tallyglass/internal/follow"
)

// InOrder undoes the shuffle of a client's servers, so that a test can put the
// only good one last.
func InOrder(urls []string) Option {
	return func(c *Client) {
		twin := follow.New(follow.Config{Mirrors: len(urls), Seed: c.rules.Seed})
		c.servers = make([]string, len(urls))
		for _, url := range urls {
			read, _ := twin.Step(0, follow.Event{Kind: follow.Read})
			c.servers[read[0].Mirror] = url
			twin.Step(0, follow.Event{Kind: follow.ReadFailed, Mirror: read[0].Mirror})
		}
	}
}

// AdjustTransport lets a test put the default transport on a network of its own,
// by replacing its DialContext.
func AdjustTransport(adjust func(*http.Transport)) Option {
	return func(c *Client) { adjust(c.pool.transport) }
}

// AfterFirstComparison starts a client as it is once it has asked all its servers for the
// lineage, and those connections have closed. It lets a test count handshakes from zero.
func AfterFirstComparison() Option {
	return func(c *Client) {
		c.lineage.compareAt = c.now().Add(compareEvery)
		c.lineage.endFirst()
	}
}
