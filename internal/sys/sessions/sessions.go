// Package sessions has a client's TLS settings, which keep its sessions through handshakes that are cut short.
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

// NewConfig returns a client's settings. They keep the sessions of so many servers, or a default number if that is 0.
func NewConfig(servers int) *tls.Config {
	return &tls.Config{
		ClientSessionCache: &cache{ClientSessionCache: tls.NewLRUClientSessionCache(servers), failures: map[string]int{}},
		// The default key exchange is dearer. It keeps secrets from quantum computers, but a beacon's answers are public.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521},
	}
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
