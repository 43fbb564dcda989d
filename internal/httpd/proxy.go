package httpd

import (
	"bytes"
	"net/netip"
	"slices"
)

// readerOf returns the address for which a connection's request was made. That is the connection's own, unless
// a trusted proxy names another. A proxy adds its entry at the end of X-Forwarded-For, so only that one counts:
// all before it is the reader's own word.
func readerOf(c *Conn) netip.Addr {
	peer := c.peer.Unmap().WithZone("")
	if !slices.ContainsFunc(c.endpoint.Proxies, func(proxy netip.Prefix) bool { return proxy.Contains(peer) }) {
		return c.peer
	}
	lines := c.in.header.PeekAll("X-Forwarded-For")
	if len(lines) == 0 {
		return c.peer
	}
	line := lines[len(lines)-1]
	entry := string(bytes.TrimSpace(line[bytes.LastIndexByte(line, ',')+1:]))
	if address, err := netip.ParseAddr(entry); err == nil {
		return address
	} else if withPort, err := netip.ParseAddrPort(entry); err == nil {
		return withPort.Addr()
	}
	return c.peer
}

// freeProxysPort has a connection reset if a proxy has closed it first, as nginx does when a reader leaves a stream.
// After an orderly close, the proxy's kernel would keep the port for a minute, and one reader could use up all
// that it has for this server. Nothing is lost, since every byte has been acknowledged.
func (c *Conn) freeProxysPort() {
	if c.proxied && c.gone() && c.socket.Unsent() == 0 {
		c.socket.ResetOnClose()
	}
}
