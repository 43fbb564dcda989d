package mesh

import (
	"hash/maphash"
	"net"

	"golang.org/x/time/rate"
)

const (
	handshakesPerSec = 500
	// Beyond those, each address has a few of its own. Addresses share a fixed
	// number of allowances, by a hash that nobody else knows.
	allowances, ownPerSec, ownBurst = 1024, 2, 4
)

// A door decides which connections get a handshake. It decides at once, since a
// line at the port would be filled by strangers, and members would time out in it.
type door struct {
	common *rate.Limiter
	own    map[uint64]*rate.Limiter
	seed   maphash.Seed
}

func newDoor(burst int) *door {
	return &door{rate.NewLimiter(handshakesPerSec, burst), map[uint64]*rate.Limiter{}, maphash.MakeSeed()}
}

func (d *door) admits(remote net.Addr) bool {
	if d.common.Allow() {
		return true
	}
	var source []byte
	if tcp, ok := remote.(*net.TCPAddr); ok {
		if source = tcp.IP.To4(); source == nil {
			source = tcp.IP.Mask(net.CIDRMask(64, 128)) // one IPv6 host has all of these
		}
	}
	i := maphash.Bytes(d.seed, source) % allowances
	if d.own[i] == nil {
		d.own[i] = rate.NewLimiter(ownPerSec, ownBurst)
	}
	return d.own[i].Allow()
}
