// Package sessions keeps a client's TLS sessions through handshakes that are cut short.
//
// Package tls forgets a session after any handshake that fails, in case its ticket is to blame. But a mirror that
// dies or sheds hellos cuts those of a whole crowd, which would then need full handshakes when the mirror is busiest.
package sessions

import (
	"crypto/tls"
	"sync"
)

// lives is how many handshakes in a row may fail before their ticket gets the blame.
const lives = 4

type cache struct {
	tls.ClientSessionCache

	mu       sync.Mutex
	failures map[string]int // by server
}

// NewCache returns a cache for the sessions of so many servers, or of a default number if that is 0.
func NewCache(servers int) tls.ClientSessionCache {
	return &cache{ClientSessionCache: tls.NewLRUClientSessionCache(servers), failures: map[string]int{}}
}

// Put is given no session after a failure.
func (c *cache) Put(server string, session *tls.ClientSessionState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failures[server]++
	if session != nil || c.failures[server] == lives {
		delete(c.failures, server)
		c.ClientSessionCache.Put(server, session)
	}
}
