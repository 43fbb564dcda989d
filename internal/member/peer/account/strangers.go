package account

import (
	"context"
	"hash/maphash"
	"iter"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Networks share a fixed number of entries, by a hash that nobody else knows.
	networks = 1024
	// restriction is for how long a network has only its own rate, once a seat there has shaken hands too often.
	restriction = 10 * time.Second
)

// Strangers is the one account of all who have proved no member's key. That includes
// every member that is still connecting. It is safe for concurrent use.
type Strangers struct {
	StrangersLimits
	Accepted Bucket // connections
	In, Out  Bucket // bytes of calls

	seed       maphash.Seed
	handshakes Bucket
	networks   [networks]network
	work       Bucket
	working    chan struct{} // held by the one call that is being answered

	mu    sync.Mutex
	calls []*call // oldest first
}

type network struct {
	handshakes      Bucket
	restrictedUntil atomic.Pointer[time.Time]
}

type call struct {
	network *network
	end     func()
}

// NewStrangers returns an account from which nothing has been spent.
func NewStrangers(l StrangersLimits) *Strangers {
	s := &Strangers{StrangersLimits: l, seed: maphash.MakeSeed(), working: make(chan struct{}, 1)}
	for bucket, rate := range map[*Bucket]Rate{
		&s.Accepted: l.Connections, &s.In: l.Bytes, &s.Out: l.Bytes, &s.handshakes: l.Handshakes, &s.work: l.Work,
	} {
		bucket.SetRate(rate)
	}
	for i := range s.networks {
		s.networks[i].handshakes.SetRate(l.OfNetwork)
	}
	return s
}

func hostOf(remote net.Addr) netip.Addr {
	tcp, _ := remote.(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap()
}

// networkOf goes by the smallest blocks of addresses that are routed between providers.
func (s *Strangers) networkOf(remote net.Addr) *network {
	host, bits := hostOf(remote), 48
	if host.Is4() {
		bits = 24
	}
	prefix, _ := host.Prefix(bits) // the length is valid
	return &s.networks[maphash.Comparable(s.seed, prefix)%networks]
}

// Admit decides whether a connection gets a handshake. It decides at once, since a line at the port would
// be filled by strangers, and members would time out in it. A seat pays for those that come from
// its last address, so that no number of strangers elsewhere can keep it from linking again.
func (s *Strangers) Admit(remote net.Addr, seats iter.Seq[*Account]) bool {
	address := maphash.Comparable(s.seed, hostOf(remote))
	for a := range seats {
		if a.address.Load() == address && a.knocks.take(0) {
			return true
		}
	}
	n := s.networkOf(remote)
	if n.handshakes.take(0) {
		return s.handshakes.take(0)
	}
	if until := n.restrictedUntil.Load(); until != nil && time.Now().Before(*until) {
		return false
	}
	return s.handshakes.take(0.5)
}

// Dialled notes where a seat was reached, which stands in for its address until it has proved its key. After a
// restart of all, each end's dial is then expected by the other, even if the first ones were refused as strangers'.
func (s *Strangers) Dialled(remote net.Addr, a *Account) {
	if host := hostOf(remote); host.IsValid() {
		a.address.CompareAndSwap(0, maphash.Comparable(s.seed, host))
	}
}

// Proved notes that a handshake has proved a link's key. Who is at the other end is known
// only when the work is done, so the network has to answer for a seat that does this too often.
func (s *Strangers) Proved(remote net.Addr, a *Account) {
	a.address.Store(maphash.Comparable(s.seed, hostOf(remote)))
	if !a.handshakes.take(0) {
		s.networkOf(remote).restrictedUntil.Store(new(time.Now().Add(restriction)))
	}
}

// Enter notes a call, given what ends it, and returns what to do when it is over.
// If too many are open, it ends the oldest call of the network that has the most.
func (s *Strangers) Enter(remote net.Addr, end func()) (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entered := &call{s.networkOf(remote), end}
	s.calls = append(s.calls, entered)
	if len(s.calls) > s.Calls {
		open := map[*network]int{}
		for _, c := range s.calls {
			open[c.network]++
		}
		ousted := slices.MaxFunc(s.calls, func(a, b *call) int { return open[a.network] - open[b.network] })
		ousted.end()
		s.remove(ousted)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(entered)
	}
}

func (s *Strangers) remove(c *call) {
	s.calls = slices.DeleteFunc(s.calls, func(other *call) bool { return other == c })
}

// Do does one call's work when its turn has come and the work before it is paid for, unless ctx ends first.
func (s *Strangers) Do(ctx context.Context, work func()) {
	select {
	case s.working <- struct{}{}:
		defer func() { <-s.working }()
	case <-ctx.Done():
		return
	}
	if s.work.Await(ctx) {
		start := time.Now()
		work()
		s.work.Spend(min(time.Since(start), maxWork).Seconds())
	}
}
