package lessor

import (
	"hash/maphash"
	"math/bits"
	"net/netip"
	"sync/atomic"
	"time"
)

// Each address lies in a wide network, a middling one, and a narrow one that a single customer may have.
const (
	levels = 3
	narrow = levels - 1
)

var (
	prefixes4 = [levels]int{16, 24, 32}
	prefixes6 = [levels]int{32, 48, 64}
	// fetchRates are the fetched datagrams a second that a network gets, besides one for every two of its leases.
	// A client needs one in 15 s.
	fetchRates = [levels]int32{4096, 1024, 256}
)

const (
	// maxPerAddress bounds the leases of a narrow network. So whoever borrows an address, and then gives it back, can
	// leave its next owner 1.5 Mbit/s of copies at most.
	maxPerAddress = 4096
	// maxGrowth bounds the factor by which leases raise a network's rate. They cost nothing, and would buy the uplink.
	maxGrowth = 9
	// fetchBurst is how much of its future budget a network may spend at once.
	fetchBurst = 2 * time.Second
	// accounts is how many each level has.
	accounts = 1 << 16
)

// networks counts what each network holds and spends. A million clients may each have a network of their own, so
// networks share a fixed number of accounts, by a keyed hash. Nobody can choose with whom.
type networks struct {
	seed     maphash.Seed
	accounts [levels][accounts]account
}

type account struct {
	held      atomic.Int32 // leases
	paidUntil atomic.Int64 // the server's age by which all fetches so far are within the rate
}

// An origin is the accounts of one address, the widest first.
type origin [levels]*account

func newNetworks() *networks { return &networks{seed: maphash.MakeSeed()} }

func (n *networks) originOf(address netip.Addr) (o origin) {
	whole, skipped, lengths := address.As16(), 0, &prefixes6
	if address.Is4() {
		skipped, lengths = 96, &prefixes4
	}
	for level, length := range lengths {
		o[level] = &n.accounts[level][maphash.Bytes(n.seed, whole[:(skipped+length)/8])%accounts]
	}
	return o
}

func (o origin) count(leases int32) {
	for _, a := range o {
		a.held.Add(leases)
	}
}

// maxCrowding is more than any crowding.
const maxCrowding = 32 * levels

// crowding grows by one each time that the leases of one of the origin's networks double. So within a large provider,
// a customer who takes many leases is still told from those who take one.
func (o origin) crowding() (sum uint8) {
	for _, a := range o {
		sum += uint8(bits.Len32(uint32(a.held.Load())))
	}
	return sum
}

// spend reports whether the origin may fetch so many datagrams now. The narrowest network pays first, so what that
// cannot afford costs its neighbours nothing.
func (o origin) spend(datagrams int, now time.Duration) bool {
	for level := narrow; level >= 0; level-- {
		a := o[level]
		rate := min(fetchRates[level]+a.held.Load()/2, maxGrowth*fetchRates[level])
		cost := time.Duration(datagrams) * time.Second / time.Duration(rate)
		for paid := false; !paid; {
			old := a.paidUntil.Load()
			until := max(time.Duration(old), now) + cost
			if until > now+fetchBurst {
				return false
			}
			paid = a.paidUntil.CompareAndSwap(old, int64(until))
		}
	}
	return true
}
