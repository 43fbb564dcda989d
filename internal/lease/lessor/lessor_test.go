package lessor

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var network = sync.OnceValue(func() *chaintest.Network { return chaintest.New(1, 4, spec.Params{PeriodMS: 200, EpochsPerBlock: 12}) })

// A shelf has two real seals, and made-up openings.
type shelf struct {
	mu      sync.Mutex
	round   uint64
	hole    uint64
	resumes uint64 // each of which has replaced the second block
	changed chan struct{}
}

func copyOf(round uint64) spec.Copy {
	return spec.Copy{Number: round, Opening: spec.Opening{byte(round), byte(round >> 8), 47: 1}}
}

func (s *shelf) Head() store.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return store.Head{Round: s.round, Sealed: 2, Changed: s.changed}
}

func (s *shelf) put(round uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.round, s.changed = round, make(chan struct{})
}

func (s *shelf) Opening(round uint64) (spec.Opening, error) {
	if round == s.hole {
		return spec.Opening{}, store.ErrMissing
	}
	return copyOf(round).Opening, nil
}

func (s *shelf) Seal(height uint64) (*spec.Seal, error) {
	if height == 1 && s.resumes > 0 {
		return network().OtherFirstSeal(), nil
	}
	return network().Seal(height), nil
}

func (s *shelf) Replaced() uint64 { return s.resumes }

func TestAReplacedSealIsNotKeptThoughItIsNotTheNewest(t *testing.T) {
	r := newRig(1)
	r.shelf.resumes++
	r.load(r.shelf.Head())
	if !bytes.Equal(r.recent.Load().seals[1], network().OtherFirstSeal().Bytes()) {
		t.Error("it still gives the seal from before the resume")
	}
}

// A rig is a server with no socket, and a clock that the test moves.
type rig struct {
	*server
	shelf  *shelf
	clock  time.Time
	behind bool
}

var here = netip.MustParseAddr("192.0.2.1")

func newRig(limit int) *rig {
	r := &rig{shelf: &shelf{round: 20, changed: make(chan struct{})}, clock: time.UnixMilli(1800000000000)}
	r.server = newServer(Config{Chain: network().Chain, Store: r.shelf, MaxLeases: limit,
		CaughtUp: func() bool { return !r.behind }, Now: func() time.Time { return r.clock }})
	r.load(r.shelf.Head())
	return r
}

func (r *rig) open(round uint64) {
	r.shelf.put(round)
	r.load(r.shelf.Head())
}

func (r *rig) send(from netip.AddrPort, b []byte) (answers []lease.Answer) {
	r.newAnswerer(func(out []udp.Datagram) int {
		for _, d := range out {
			if d.Remote != from || d.Local != here {
				panic("an answer went astray")
			}
			answers = append(answers, chaintest.Must(lease.ParseAnswer(slices.Clone(d.Data))))
		}
		return 0
	}).answerAll([]udp.Datagram{{Remote: from, Local: here, Data: b}})
	return answers
}

// ask asks as a client does, and returns the last answers.
func (r *rig) ask(from netip.AddrPort, w lease.Want) []lease.Answer {
	h := lease.NewHolder(r.Chain.Hash())
	again, _ := h.Take(&r.send(from, h.Ask(w))[0])
	return r.send(from, again)
}

var ann = netip.MustParseAddrPort("198.51.100.7:4000")

func TestACookieIsGoodOnlyWhereAndWhenItWasGiven(t *testing.T) {
	r, h := newRig(10), lease.NewHolder(network().Hash())
	r.clock = r.clock.Add(59 * time.Second)
	status := r.send(ann, h.Ask(lease.Hold(0, lease.Term)))[0]
	want := lease.Answer{Kind: lease.KindStatus, Token: h.Token(), Serial: 1, Copy: copyOf(20), Cookie: status.Cookie,
		Outcome: lease.Stale, Sealed: 2, Committee: r.Chain.Newest().ID(), UnixMilli: r.clock.UnixMilli()}
	if !bytes.Equal(status.Append(nil), want.Append(nil)) {
		t.Fatalf("the first status is %+v", status)
	}
	ask, _ := h.Take(&status)
	expect := func(r *rig, from string, want lease.Outcome) {
		t.Helper()
		if got := r.send(netip.MustParseAddrPort(from), ask)[0].Outcome; got != want {
			t.Errorf("the outcome is %d, not %d", got, want)
		}
	}
	expect(r, "198.51.100.8:4000", lease.Stale)
	expect(r, "198.51.100.7:4001", lease.Stale)
	expect(newRig(10), ann.String(), lease.Stale)
	r.clock = r.clock.Add(time.Minute)
	expect(r, ann.String(), lease.Granted)
	r.clock = r.clock.Add(time.Second)
	expect(r, ann.String(), lease.Stale)
}

func FuzzAStrangerEarnsLessThanItSends(f *testing.F) {
	r := newRig(10)
	for _, w := range []lease.Want{lease.Hold(0, lease.Term), lease.Openings(1, 24), lease.NewSealFetch(1, 9999).Want()} {
		f.Add(lease.NewHolder(r.Chain.Hash()).Ask(w))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var earned []byte
		for _, a := range r.send(ann, b) {
			earned = a.Append(earned)
		}
		if len(earned) > len(b) || r.table.held.Load() > 0 || r.send(ann, earned) != nil {
			t.Fatalf("it earned %x, and %d leases", earned, r.table.held.Load())
		}
		if ask, err := lease.ParseAsk(b); err == nil { // and with a cookie, no ask goes unanswered
			_ = r.ask(ann, ask.Want)[0]
			r.ask(ann, lease.Release())
		}
	})
}

func TestSomeAsksGetNoAnswer(t *testing.T) {
	r := newRig(10)
	for _, from := range []string{"198.51.100.7:53", "224.0.0.1:4000", "255.255.255.255:4000", "[ff02::1]:4000", "0.0.0.0:4000"} {
		if r.send(netip.MustParseAddrPort(from), lease.NewHolder(r.Chain.Hash()).Ask(lease.Release())) != nil {
			t.Errorf("%s was answered", from)
		}
	}
	if r.send(ann, lease.NewHolder(spec.Hash{1}).Ask(lease.Release())) != nil {
		t.Error("an ask about another chain was answered")
	}
}

func TestAMirrorThatIsBehindGivesNoLeaseAndNoNewestRound(t *testing.T) {
	r := newRig(10)
	r.behind = true
	if a := r.ask(ann, lease.Hold(0, lease.Term))[0]; a.Outcome != lease.Refused || a.Copy.Number != 0 || r.table.held.Load() != 0 {
		t.Errorf("it says %+v", a)
	}
}

func TestFetchesGiveWhatIsRecentAndHeld(t *testing.T) {
	r := newRig(10)
	var seal []byte
	for f, asks := lease.NewSealFetch(2, r.Chain.MaxSealSize()), 0; asks < 2; asks++ {
		for _, a := range r.ask(ann, f.Want()) {
			seal = f.Add(&a)
		}
	}
	if !bytes.Equal(seal, network().Seal(2).Bytes()) {
		t.Errorf("two asks brought %d bytes of the seal", len(seal))
	}
	if a := r.ask(ann, lease.NewSealFetch(3, 9999).Want())[0]; a.Outcome != lease.Refused {
		t.Errorf("for a seal that is not held it says %+v", a)
	}
	expect := func(first uint64, want int) {
		t.Helper()
		a := r.ask(ann, lease.Openings(first, 24))[0]
		if len(a.Data) != want*openingSize || (a.Outcome == lease.Refused) != (want == 0) {
			t.Fatalf("from %d it gives %+v", first, a)
		}
		for i, c := range a.Copies()[:want] {
			if c != copyOf(first+uint64(i)) {
				t.Errorf("from %d it gives %v", first, c)
			}
		}
	}
	expect(1, 20)
	expect(21, 0)
	r.shelf.hole = 990
	r.open(1000)
	expect(991, 10)
	expect(980, 0)
	r.shelf.hole = 0
	r.open(1001)
	expect(970, 24)
	expect(1001-recentRounds+1, 24)
	expect(1001-recentRounds, 0)
}

func TestOneAddressCannotSpendItsNeighboursFetches(t *testing.T) {
	r := newRig(10)
	fetched := func(from netip.AddrPort, asks int) (n int) {
		for range asks {
			if r.ask(from, lease.Openings(1, 1))[0].Kind == lease.KindOpenings {
				n++
			}
		}
		return n
	}
	if n := fetched(ann, 2100); n != 512 {
		t.Errorf("a burst got %d", n)
	}
	if fetched(netip.AddrPortFrom(ann.Addr().Next(), 4000), 1) != 1 {
		t.Error("the neighbour was refused")
	}
	r.clock = r.clock.Add(time.Second)
	if n := fetched(ann, 300); n != 256 {
		t.Errorf("the next second gave %d", n)
	}
}

func TestLeasesBuyOneCustomerNoFetchesWithoutEnd(t *testing.T) {
	r, pieces := newRig(1<<16), 0
	in := func(subnet byte, port int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 7: subnet}), uint16(1024+port))
	}
	for i := range 1 << 16 {
		r.table.set(in(byte(i), i>>8), here, &lease.Ask{Want: lease.Hold(0, lease.Term)}, r.age())
	}
	for i := range 1 << 16 {
		if r.networks.originOf(in(byte(i), 0).Addr()).spend(lease.MaxPieces, r.age()) {
			pieces += lease.MaxPieces
		}
	}
	if rate := float64(pieces*lease.MaxSize*8) / fetchBurst.Seconds() / 1e6; rate < 80 || rate > 90 {
		t.Errorf("one /56 gets %.0f Mbit/s", rate)
	}
}

func TestALeaseBringsEachRoundAndRepeatsInAHalt(t *testing.T) {
	port, s := chaintest.Must(udp.Listen("127.0.0.1:0")), &shelf{round: 20, changed: make(chan struct{})}
	ctx, stop := context.WithCancel(t.Context())
	var behind atomic.Bool
	doubted, done := make(chan struct{}), make(chan error)
	caughtUp := func() bool {
		if !behind.Load() {
			return true
		}
		select {
		case doubted <- struct{}{}:
		default:
		}
		return false
	}
	go func() { done <- Serve(ctx, Config{Chain: network().Chain, Store: s, Port: port, CaughtUp: caughtUp}) }()
	c := chaintest.Must(net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port.Number())}))
	defer c.Close()
	h := lease.NewHolder(network().Hash())
	next := func(within time.Duration) spec.Copy {
		c.SetDeadline(time.Now().Add(within))
		for b := make([]byte, lease.MaxSize); ; {
			n, err := c.Read(b)
			if err != nil {
				return spec.Copy{}
			}
			a := chaintest.Must(lease.ParseAnswer(b[:n]))
			if again, ok := h.Take(&a); again != nil {
				c.Write(again)
			} else if ok && a.Kind == lease.KindCopy {
				return a.Copy
			}
		}
	}
	c.Write(h.Ask(lease.Hold(0, lease.Term)))
	if got := next(20 * time.Second); got != copyOf(20) {
		t.Fatalf("the repeat is %v", got)
	}
	behind.Store(true)
	<-doubted
	for next(20*time.Millisecond).Number > 0 {
	}
	<-doubted
	<-doubted
	s.put(25)
	if got := next(20 * time.Second); got != copyOf(25) {
		t.Fatalf("a mirror that is behind sent %v", got)
	}
	stop()
	if err := <-done; err != nil {
		t.Error(err)
	}
	c.SetDeadline(time.Now().Add(20 * time.Second))
	for a, b := (lease.Answer{}), make([]byte, lease.MaxSize); !a.IsFarewell(h.Token()); {
		n, err := c.Read(b)
		if err != nil {
			t.Fatalf("it stopped with no farewell: %v", err)
		}
		a = chaintest.Must(lease.ParseAnswer(b[:n]))
	}
}
