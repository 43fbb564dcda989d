package httpd

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/httpd/socket"
)

// The kernel keeps what was written until the client has taken it. No setting of one socket
// can bound that well: a download over a long link needs megabytes, and even 64 KiB on
// every connection come to a gigabyte. So the endpoint bounds the sum, by Limits.UnsentBytes.

// backlogged counts bytes that were written to a client which is behind. Each time that they
// come to a quarter of the limit, the sum is checked. Clients that keep up cause no check.
func (c *Conn) backlogged(bytes int) {
	e := c.endpoint
	c.wasBehind.Store(true)
	step := int64(e.limits.UnsentBytes / 4)
	if total := e.backlog.Add(int64(bytes)); step > 0 && total/step != (total-int64(bytes))/step {
		go e.trimUnsent()
	}
}

// trimUnsent closes connections until the sum is within the limit, always one from the network that holds the most.
// Behind a proxy that is the network of a connection's last reader, for whom its bytes wait.
func (e *Endpoint) trimUnsent() {
	e.trimming.Lock()
	defer e.trimming.Unlock()
	type holder struct {
		conn  *Conn
		bytes int
		rank  int // these bytes, and those of its network's smaller holders
	}
	var holders []holder
	for _, c := range e.conns.items() {
		if !c.wasBehind.Load() {
			continue
		} else if bytes := c.socket.Unsent(); bytes > socket.FewUnsent {
			holders = append(holders, holder{conn: c, bytes: bytes})
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(a.bytes, b.bytes) })
	networks := map[netip.Prefix]int{}
	for i, h := range holders {
		h.conn.fromMu.Lock()
		network := h.conn.Network()
		h.conn.fromMu.Unlock()
		networks[network] += h.bytes
		holders[i].rank = networks[network]
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(a.rank, b.rank) })
	sum := 0
	for _, h := range holders {
		sum += h.bytes
		if sum > e.limits.UnsentBytes {
			e.metrics.evictions.Inc()
			h.conn.close()
		}
	}
}

// drain keeps an ended connection in its place until the client has taken its last answer.
// Once closed, the socket would keep those bytes for minutes, where nobody counts them.
func (c *Conn) drain() {
	for c.socket.Unsent() > socket.FewUnsent {
		_ = c.socket.CloseWrite() // it fails only if the connection has ended already
		if time.Now().After(c.writeBy) || !c.Pause(100*time.Millisecond) {
			c.socket.ResetOnClose()
			return
		}
	}
}
