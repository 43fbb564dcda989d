package pool_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A server has a pool that lists the organisers ann and bob, on a chain with a block each minute.
type server struct {
	*pool.Pool
	t     *testing.T
	net   *chaintest.Network
	store *store.Store
}

func newServer(t *testing.T) server {
	net := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, PeriodMS: 60_000, EpochsPerBlock: 1})
	history := chaintest.Must(store.Open(t.TempDir(), net.Chain, apitest.Quiet))
	t.Cleanup(func() { history.Close() })
	listed := []spec.Hash{spec.Hash(chaintest.OrganiserKey("ann")[32:]), spec.Hash(chaintest.OrganiserKey("bob")[32:])}
	return server{pool.New(net.Chain, history, listed), t, net, history}
}

// claim returns a claim whose window begins at a height.
func (s server) claim(organiser string, name any, first uint64) registry.Signed {
	return chaintest.Claim(s.net.Hash(), organiser, fmt.Sprint(name), s.net.Due(first).Add(-3*time.Minute), "")
}

func network(number int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(number >> 8), byte(number), 0}), 24)
}

func (s server) add(from int, claims ...registry.Signed) {
	s.t.Helper()
	for _, c := range claims {
		if err := s.Add(c, network(from)); err != nil {
			s.t.Fatal(err)
		}
	}
}

// decide stores the block at a height as the tip.
func (s server) decide(height uint64, claims ...registry.Signed) {
	s.net.Register(height, claims...)
	var seals []*spec.Seal
	if height > 1 {
		seals = append(seals, s.net.Seal(height-1))
	}
	err := errors.Join(s.store.PutShares(s.net.Shares(height-1)), s.store.PutClaims(height, s.net.Record(height)),
		s.store.PutTip(s.net.Block(height), seals...))
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s server) expect(height uint64, most int, want ...registry.Signed) {
	s.t.Helper()
	if got := s.Offer(height, most); !slices.Equal(got, want) {
		s.t.Fatalf("the offer for block %d has %d claims, and is not the one of %d that was expected", height, len(got), len(want))
	}
}

func TestAClaimWaitsOnlyWhileABlockCanUseIt(t *testing.T) {
	s := newServer(t)
	soon, now, unlucky := s.claim("eve", "soon", 1+pool.Notice), s.claim("eve", "now", 1), s.claim("eve", "unlucky", 1)
	rival := chaintest.Claim(s.net.Hash(), "eve", "now", now.ID(s.net.Hash()).Closes(), "another list")
	s.add(1, soon, now, now, rival, unlucky)
	s.expect(1, 9, now, unlucky)
	s.expect(3, 9, soon, now, unlucky)
	s.decide(1, rival)
	s.expect(3, 9, soon, unlucky)
	forged := soon
	forged.Count++
	for want, claim := range map[error]registry.Signed{
		pool.ErrTaken: now, pool.ErrEarly: s.claim("ann", "early", 3+pool.Notice), spec.ErrInvalid: forged,
	} {
		if err := s.Add(claim, network(1)); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	s.decide(registry.Window)
	if waiting, _ := s.Len(); waiting != 1 || s.Add(unlucky, network(1)) != pool.ErrLate {
		t.Errorf("after the window, %d claims wait", waiting)
	}
}

// Under a flood, a seat has only one place in a block.
func TestListedOrganisersGoFirstAndAllTakeTurns(t *testing.T) {
	s := newServer(t)
	eve := []registry.Signed{s.claim("eve", 0, 1), s.claim("eve", 1, 1)}
	ann := []registry.Signed{s.claim("ann", 0, 1), s.claim("ann", 1, 1), s.claim("ann", 2, 1)}
	bob, cat := s.claim("bob", 0, 1), s.claim("cat", 0, 1)
	s.add(1, eve...)
	s.add(1, ann...)
	s.add(1, bob)
	s.add(2, cat)
	s.expect(1, 9, ann[0], bob, ann[1], ann[2], eve[0], cat, eve[1])
	for i, next := range []registry.Signed{ann[0], bob, ann[1], ann[2], eve[0], cat, eve[1]} {
		s.expect(uint64(i+1), 1, next)
		s.decide(uint64(i+1), next)
	}
	s.expect(8, 9)
}

func TestAFloodFillsOnlyWhatNobodyElseWants(t *testing.T) {
	for name, networks := range map[string]int{"from one network": 1, "from a thousand": pool.Capacity} {
		t.Run(name, func(t *testing.T) {
			s := newServer(t)
			for i := range pool.Capacity {
				s.add(i%networks, s.claim(fmt.Sprint("eve ", i), 0, 1))
			}
			if err := s.Add(s.claim("eve", "more", 1), network(0)); err != pool.ErrFull {
				t.Fatal(err)
			}
			ann, cat := s.claim("ann", 0, 1), s.claim("cat", 0, 1)
			s.add(0, ann)
			s.expect(1, 1, ann)
			if networks == 1 {
				s.add(1, cat)
				s.expect(1, 3, ann, s.claim("eve 0", 0, 1), cat)
			}
			if waiting, _ := s.Len(); waiting != pool.Capacity || len(s.Offer(1, 2*pool.Capacity)) != waiting {
				t.Errorf("%d claims wait", waiting)
			}
		})
	}
}

func TestAListedFloodShutsOutNoOtherListedOrganiser(t *testing.T) {
	s := newServer(t)
	for i := range pool.Capacity {
		s.add(0, s.claim("ann", i, 1))
	}
	s.add(0, s.claim("bob", 0, 1))
	s.expect(1, 2, s.claim("ann", 0, 1), s.claim("bob", 0, 1))
	if err := s.Add(s.claim("eve", 0, 1), network(1)); err != pool.ErrFull {
		t.Errorf("a stranger gets %v", err)
	}
}

// Blocks that are one window apart share a place in memory.
func TestALookUpNeverTakesOneBlockForAnother(t *testing.T) {
	s := newServer(t)
	old, recent := s.claim("eve", "old", 1), s.claim("eve", "recent", 1+registry.Window)
	for _, c := range []registry.Signed{old, recent, old} {
		id := c.ID(s.net.Hash())
		if height := id.FirstHeight(s.net.Params); height >= s.NextHeight() {
			s.decide(height, c)
			s.decide(height + 1)
		}
		if stamp, err := s.Stamp(id, s.store.Head().Sealed); err != nil || stamp.Claim == nil {
			t.Fatal(stamp, err)
		}
	}
	if s.Recent(old.ID(s.net.Hash())) || !s.Recent(recent.ID(s.net.Hash())) {
		t.Error("the wrong blocks count as recent")
	}
}

// A mirror that was away gets the newest block first, and the ones before it later. Members refuse the claims
// that those hold, so if it kept them, they would fill all that it hands on until their windows ended.
func TestAClaimLeavesWhenItsBlockComesLate(t *testing.T) {
	s := newServer(t)
	waited, replayed, fresh := s.claim("ann", "waited", 1), s.claim("ann", "replayed", 1), s.claim("ann", "fresh", 1)
	s.add(1, waited)
	s.net.Register(1, waited, replayed)
	s.decide(2)
	s.add(2, replayed, fresh)
	s.expect(3, 9, waited, replayed, fresh)
	if err := s.store.PutClaims(1, s.net.Record(1)); err != nil {
		t.Fatal(err)
	}
	s.decide(3)
	s.expect(4, 9, fresh)
}

// A lying mirror sees an organiser's claim first, and can send it to every other server at the end of a flood.
func TestNobodyCanParkAnothersClaimInALongLine(t *testing.T) {
	s := newServer(t)
	for i := range pool.Capacity - 1 {
		s.add(1, s.claim("eve", i, 1))
	}
	cat := s.claim("cat", 0, 1)
	s.add(1, cat)
	s.add(2, cat)
	s.add(1, cat)
	s.add(3, s.claim("eve", "to push out the last of the longest line", 1))
	s.add(4, cat) // which must not send it to the back of the lines either
	s.expect(1, 2, s.claim("eve", 0, 1), cat)
	if waiting, _ := s.Len(); waiting != pool.Capacity || len(s.Offer(1, 2*pool.Capacity)) != waiting {
		t.Errorf("%d claims wait", waiting)
	}
}

// A mirror learns of a block from the seal of the one before, and only then fetches it.
func TestAClaimLeavesAsSoonAsItsBlocksClaimsArrive(t *testing.T) {
	s := newServer(t)
	taken, fresh := s.claim("ann", "taken", 1), s.claim("ann", "fresh", 1)
	s.add(1, taken, fresh)
	s.decide(1)
	s.net.Register(2, taken)
	chaintest.Must(0, s.store.PutSeals(s.net.Seal(1)))
	s.expect(3, 9, taken, fresh)
	chaintest.Must(0, errors.Join(s.store.PutClaims(2, s.net.Record(2)), s.store.PutTip(s.net.Block(2))))
	s.expect(3, 9, fresh)
}

func TestSeatsWithEqualPoolsFillABlock(t *testing.T) {
	for _, networks := range []int{1, 2, 119} {
		s := newServer(t)
		for i := range 119 {
			s.add(i%networks, s.claim("cat", i, 1))
		}
		s.add(0, s.claim("ann", 0, 1))
		var offers [][]registry.Signed
		first := []registry.Signed{s.claim("ann", 0, 1), s.claim("cat", 0, 1)}
		for seat := range 120 {
			offers = append(offers, s.MixedOffer(1, registry.MaxOffer))
			if !slices.Equal(offers[seat][:2], first) {
				t.Fatal("the listed claim or the oldest has lost its place")
			}
		}
		// By chance, this fails less than once in 10^13.
		if taken := len(registry.Select(s.net.Chain, 1, offers, registry.MaxClaims)); taken != 120 {
			t.Errorf("of 120 claims from %d networks, the block has %d", networks, taken)
		}
	}
}
