package lessor

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// stranger returns addresses in as many networks as it can.
func stranger(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(i%100 + 1), byte(i / 100), byte(i / 25600), 1}), 4000)
}

func (r *rig) hold(from netip.AddrPort, rank uint8, token lease.Token) bool {
	return r.table.set(from, here, &lease.Ask{Want: lease.Hold(rank, lease.Term), Token: token}, r.age())
}

// swept returns the copies of one sweep, and calls between after each batch.
func (r *rig) swept(between func()) (copies []lease.Answer) {
	r.sweep(context.Background(), r.table.order(nil, r.age()), []*sender{{write: func(out []udp.Datagram) int {
		for _, d := range out {
			copies = append(copies, chaintest.Must(lease.ParseAnswer(d.Data)))
		}
		between()
		return 0
	}}}, time.Second)
	return copies
}

func (r *rig) tokens() (tokens []lease.Token) {
	for _, a := range r.swept(func() {}) {
		tokens = append(tokens, a.Token)
	}
	return tokens
}

func TestTheTableAgreesWithAMap(t *testing.T) {
	r, random := newRig(300), rand.New(rand.NewPCG(1, 2))
	ends := map[lease.Token]time.Duration{}
	for step := range 20000 {
		i, term := random.IntN(300), time.Duration(random.IntN(10))*time.Second
		if !r.table.set(stranger(i), here, &lease.Ask{Want: lease.Hold(uint8(i), term), Token: lease.Token(i)}, r.age()) {
			t.Fatal("a lease was refused")
		}
		ends[lease.Token(i)] = r.age() + term
		if term == 0 {
			delete(ends, lease.Token(i))
		}
		if step%100 == 0 {
			r.clock = r.clock.Add(time.Second)
			maps.DeleteFunc(ends, func(_ lease.Token, end time.Duration) bool { return end < r.age() })
			got := r.tokens()
			r.table.expire(r.age())
			byRank := slices.IsSortedFunc(got, func(a, b lease.Token) int { return int(uint8(a)) - int(uint8(b)) })
			if slices.Sort(got); !byRank || !slices.Equal(got, slices.Sorted(maps.Keys(ends))) || int(r.table.held.Load()) != len(ends) {
				t.Fatalf("at step %d, %d leases got a copy, of %d; by rank: %v", step, len(got), len(ends), byRank)
			}
		}
	}
}

func TestAHogGoesLastAndLosesItsPlaces(t *testing.T) {
	for hog, honest := range map[string]func(int) netip.AddrPort{
		"203.0.113.%d:%d":      stranger,
		"[2001:db8:1:%d::]:%d": func(i int) netip.AddrPort { return netip.MustParseAddrPort(fmt.Sprintf("[2001:db8:%d::1]:4000", i+2)) },
	} {
		r := newRig(4000)
		fill := func() {
			for i := range 4000 {
				r.hold(netip.MustParseAddrPort(fmt.Sprintf(hog, i%200, 2000+i)), 0, 0)
			}
		}
		fill()
		for i := range 400 {
			if !r.hold(honest(i), uint8(i%8), lease.Token(1+i%8)) {
				t.Fatalf("%s shut out newcomer %d", hog, i)
			}
		}
		fill()
		got := r.tokens()
		count := func(list []lease.Token, token lease.Token) int {
			return len(list) - len(slices.DeleteFunc(slices.Clone(list), func(t lease.Token) bool { return t == token }))
		}
		if len(got) != 4000 || count(got, 0) > 3602 || count(got[:500], 1) < 48 { // one or two may share its account
			t.Errorf("%s holds %d of %d, and only %d of its rank go before most of it", hog, count(got, 0), len(got), count(got[:500], 1))
		}
	}
}

func TestAFullMirrorEvictsTheLastRankAndNoEqual(t *testing.T) {
	r := newRig(1)
	if !r.hold(stranger(0), 7, 7) || !r.hold(netip.AddrPortFrom(stranger(0).Addr(), 4001), 0, 1) ||
		r.hold(stranger(0), 0, 2) || !slices.Equal(r.tokens(), []lease.Token{1}) {
		t.Errorf("it holds %v", r.tokens())
	}
}

func TestOneAddressHoldsABoundedNumber(t *testing.T) {
	r := newRig(10000)
	for port := range uint16(5000) {
		r.hold(netip.AddrPortFrom(ann.Addr(), 2000+port), 0, 0)
		r.hold(netip.AddrPortFrom(ann.Addr(), 2000+port), 1, 1)
	}
	if n := len(r.tokens()); n != maxPerAddress {
		t.Errorf("it gets %d copies", n)
	}
}

func TestANewRoundJoinsAYoungSweepAndEndsAnOldOne(t *testing.T) {
	r := newRig(1000)
	for i := range 10 * udp.Batch {
		r.hold(stranger(i), 0, 0)
	}
	got := r.swept(func() { r.open(r.shelf.round + 1) })
	if len(got) != 10*udp.Batch || got[0].Copy != copyOf(20) || got[len(got)-1].Copy != copyOf(29) {
		t.Errorf("in a backlog, %d copies end with %v", len(got), got[len(got)-1].Copy)
	}
	slow := func() { r.clock = r.clock.Add(time.Second) }
	if n := len(r.swept(slow)); n != 10*udp.Batch {
		t.Errorf("a slow sweep sent %d", n)
	}
	if n := len(r.swept(func() { slow(); r.open(31) })); n != udp.Batch {
		t.Errorf("a sweep that was overtaken sent %d", n)
	}
}

func TestALeaseTakesUnder50Bytes(t *testing.T) {
	live := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	const n = 100_000
	r := newRig(1)
	before := live()
	r.table = newTable(n, r.networks)
	for i := range n {
		r.hold(stranger(i), 0, 0)
	}
	order := r.table.order(nil, 0)
	each := (live() - before) / len(order)
	if t.Log(each, "bytes"); each >= 50 || order[0] == 0 || r.table.held.Load() != n {
		t.Fail()
	}
}

func BenchmarkOrderOfAMillion(b *testing.B) {
	r := newRig(1e6)
	for i := range int(1e6) {
		r.hold(stranger(i), uint8(rand.IntN(8)), 0)
	}
	var order []uint32
	for b.Loop() {
		order = r.table.order(order, 0)
	}
}
