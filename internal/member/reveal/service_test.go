package reveal

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/background"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// bubbleWorld starts when a synctest bubble's clock does. It has q = 3, and 16 rounds a block.
var bubbleWorld = sync.OnceValue(func() *world {
	start := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	params := spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 8, StartMS: start}
	return &world{Network: chaintest.New(1, 4, params), answers: map[question]any{}}
})

// A cluster is real services on real stores, on a fake clock. Nobody fetches history in it.
type cluster struct {
	*world
	t     *testing.T
	hosts []*host
	liar  int // whose shares are wrong, or -1

	mu       sync.Mutex
	earliest time.Duration // by which a share has left before its round was due
}

type host struct {
	*cluster
	id      int
	dir     string
	store   *store.Store
	service *Service // nil while down; guarded by mu
	stop    func()
	delay   time.Duration // added to what it sends
	mute    bool          // its questions are lost

	clockLag time.Duration
	seatless bool
	farPeers func() int
}

// newCluster gives each member the blocks up to a height.
func newCluster(t *testing.T, sealed uint64) *cluster {
	c := &cluster{world: bubbleWorld(), t: t, liar: -1}
	for id := range c.Size() {
		h := &host{cluster: c, id: id, dir: t.TempDir(), stop: func() {}}
		c.hosts = append(c.hosts, h)
		h.open()
		t.Cleanup(func() { h.stop(); h.store.Close() })
		for height := uint64(1); height <= sealed; height++ {
			h.putBlock(height)
		}
	}
	return c
}

func (c *cluster) must(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

func (h *host) open() {
	dir, pending := filepath.Join(h.dir, "store"), filepath.Join(h.dir, "pending", "blocks")
	h.store = chaintest.Must(store.OpenMember(dir, pending, h.Chain, slog.New(slog.DiscardHandler)))
}

func (h *host) putBlock(height uint64) {
	var shares []*spec.EncryptedShares
	for epoch := h.FirstEpoch(height); epoch < h.FirstEpoch(height+1); epoch++ {
		shares = append(shares, h.Shares(epoch))
	}
	h.must(errors.Join(h.store.PutShares(shares...), h.store.PutSeals(h.Seal(height))))
}

func (h *host) start() {
	ctx, cancel := context.WithCancel(context.Background())
	own := keys.Set{Private: h.Keys[h.id]}
	if h.seatless {
		own.Private = chaintest.New(2, 4, h.Params).Keys[0]
	}
	service := New(Config{
		Chain: h.Chain, Roster: roster.New(own), Store: h.store,
		Net: h, Now: func() time.Time { return time.Now().Add(-h.clockLag) },
		OnWrongShare: func(int) {}, OnShareHeardOf: func(int, uint64) {}, FarPeers: h.farPeers,
	})
	h.set(service)
	var running sync.WaitGroup
	running.Go(func() {
		if err := service.Run(ctx); err != nil {
			h.t.Errorf("member %d stopped: %v", h.id, err)
		}
	})
	h.stop = func() {
		h.set(nil)
		cancel()
		running.Wait()
	}
}

func (h *host) set(s *Service) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.service = s
}

func (h *host) loseStore() {
	h.stop()
	h.must(errors.Join(h.store.Close(), os.RemoveAll(filepath.Join(h.dir, "store"))))
	h.open()
}

func (h *host) flip(kind store.Kind, number uint64) {
	path, offset := store.Locate(filepath.Join(h.dir, "store"), h.Chain, kind, number)
	data := chaintest.Must(os.ReadFile(path))
	data[offset] ^= 1
	h.must(os.WriteFile(path, data, 0o600))
}

func (h *host) Peers() (peers []int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, other := range h.hosts {
		if other != h && other.service != nil {
			peers = append(peers, other.id)
		}
	}
	return peers
}

func (h *host) Send(message wire.Message, to ...int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, asks := message.(*wire.WantRounds); asks && h.mute {
		return
	}
	if shares, ok := message.(*wire.RevealedShares); ok {
		last := shares.First + uint64(len(shares.Points)/curve.WideG1Size) - 1
		h.earliest = max(h.earliest, time.Until(h.Due(last)))
		if h.id == h.liar {
			message = spoil(message)
		}
	}
	for _, id := range to {
		if service := h.hosts[id].service; service != nil {
			time.AfterFunc(h.delay+10*time.Millisecond, func() { service.Deliver(h.t.Context(), h.id, message, 100) })
		}
	}
}

func (c *cluster) startAll() {
	for _, h := range c.hosts {
		h.start()
	}
}

func (c *cluster) justAfter(round uint64) {
	time.Sleep(time.Until(c.Due(round)) + 300*time.Millisecond)
}

func (h *host) wantRounds(first, last uint64) {
	h.t.Helper()
	if newest := h.store.Head().Round; newest != last {
		h.t.Fatalf("the newest round of member %d is %d, want %d", h.id, newest, last)
	}
	for round := first; round <= last; round++ {
		if opening, err := h.store.Opening(round); err != nil || opening != h.opening(round) {
			h.t.Fatalf("member %d has a wrong round %d, or none: %v", h.id, round, err)
		}
	}
}

func TestServicesRevealOnTimeAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.startAll()
		for round := uint64(1); round <= 4; round++ {
			time.Sleep(time.Until(c.Due(round)) - time.Millisecond)
			c.hosts[0].wantRounds(1, round-1)
			c.justAfter(round)
			c.hosts[0].wantRounds(1, round)
		}
		if c.earliest > 0 {
			t.Errorf("a share left %v early", c.earliest)
		}
	})
}

// Two members that have lost everything must not take each other's word that there is no round.
func TestServicesThatAreBehindDoNotCallEachOtherCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		c.must(c.hosts[0].store.PutOpenings(5, c.opening(5)))
		c.justAfter(9)
		c.startAll()
		time.Sleep(5 * time.Second)
		for _, h := range c.hosts {
			if h.service.CaughtUp() {
				t.Errorf("member %d says that it is caught up", h.id)
			}
		}
	})
}

func TestAMemberThatIsStuckStopsCallingItselfCaughtUp(t *testing.T) {
	for name, stick := range map[string]func(c *cluster){
		"it lacks the next block": func(c *cluster) {
			for _, h := range c.hosts[1:] {
				h.putBlock(2)
			}
		},
		"it hears nothing": func(c *cluster) {
			c.hosts[0].set(nil)
			for _, h := range c.hosts {
				h.putBlock(2)
			}
		},
	} {
		for _, haltFirst := range []uint64{0, 10} {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1)
				c.startAll()
				stuck := c.hosts[0].service
				c.justAfter(16 + haltFirst)
				if !stuck.CaughtUp() {
					t.Fatalf("%s: it was not caught up before", name)
				}
				stick(c)
				c.justAfter(16 + haltFirst + 4)
				if c.hosts[1].store.Head().Round <= 16 || stuck.CaughtUp() {
					t.Errorf("%s, after a halt of %d rounds: it denies round 17", name, haltFirst)
				}
			})
		}
	}
}

// Member 0 comes back with round 2, though it had served round 6. By its clock, round 3 is not due yet.
func TestAMemberWithASlowClockIsNotCaughtUpUntilItHasHeardTheOthers(t *testing.T) {
	for _, seatless := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			slow := c.hosts[0]
			c.must(slow.store.PutOpenings(1, c.opening(1), c.opening(2)))
			for _, h := range c.hosts[1:] {
				h.start()
			}
			c.justAfter(6)
			slow.clockLag, slow.seatless = 4*c.Period(), seatless
			slow.start()
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				if held := slow.store.Head().Round; held < 6 && slow.service.CaughtUp() {
					t.Fatalf("it is caught up with round %d (without a seat: %v)", held, seatless)
				}
			}
			if !slow.service.CaughtUp() {
				t.Errorf("it never catches up (without a seat: %v)", seatless)
			}
		})
	}
}

// The others are further than one message reaches, and the first to answer has fallen behind too.
func TestAMemberWithNoSeatTakesNoSingleAnswerForTheNewestRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const newest = openingsPerMessage + 8
		c := newCluster(t, 9)
		slow, behind := c.hosts[0], c.hosts[1]
		var openings []spec.Opening
		for round := range uint64(newest) {
			openings = append(openings, c.opening(round+1))
		}
		c.justAfter(newest)
		for id, held := range []int{2, 4, newest, newest} {
			c.must(c.hosts[id].store.PutOpenings(1, openings[:held]...))
		}
		behind.mute, c.hosts[2].delay, c.hosts[3].delay = true, 100*time.Millisecond, 100*time.Millisecond
		slow.clockLag, slow.seatless = (newest-3)*c.Period(), true
		for _, h := range slices.Backward(c.hosts) {
			h.start()
		}
		for range 600 {
			time.Sleep(10 * time.Millisecond)
			if held := slow.store.Head().Round; held < newest && slow.service.CaughtUp() {
				t.Fatalf("it is caught up with round %d", held)
			}
		}
		if !slow.service.CaughtUp() {
			t.Error("it never catches up")
		}
	})
}

// Member 0 has an empty disk, and by its clock the chain has not begun. In the second case that is so.
func TestAMemberBelievesThatTheChainHasNotBegunOnlyIfTheOthersSaySo(t *testing.T) {
	for _, begun := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			early := c.hosts[0]
			for _, h := range c.hosts[1:] {
				h.start()
			}
			if begun {
				c.justAfter(6)
				early.clockLag = 24 * time.Hour
			}
			early.start()
			synctest.Wait()
			if early.service.CaughtUp() {
				t.Fatalf("it is caught up before it has heard anybody (begun: %v)", begun)
			}
			for peer := 1; peer < c.Size(); peer++ {
				early.service.Linked(t.Context(), peer)
			}
			for range 50 {
				time.Sleep(10 * time.Millisecond)
				if held := early.store.Head().Round; begun && held < 6 && early.service.CaughtUp() {
					t.Fatalf("it is caught up with round %d", held)
				}
			}
			if !begun && (!early.service.CaughtUp() || !time.Now().Before(c.Due(1))) {
				t.Error("it is not caught up before round 1")
			}
		})
	}
}

// Readers must be able to get the latest round throughout a halt.
func TestAHaltNeverLooksLikeBeingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.startAll()
		c.justAfter(3)
		c.hosts[2].stop()
		c.hosts[3].stop()
		for range 600 {
			if time.Sleep(100 * time.Millisecond); !c.hosts[0].service.CaughtUp() {
				t.Fatalf("%v into the halt, it is not caught up", time.Since(c.Due(4)))
			}
		}
	})
}

func TestDamagedSharesHoldUpOnlyTheirOwnRoundsAndOnlyUntilFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.hosts[0].flip(store.Shares, 2)
		c.justAfter(6) // into a backlog, which is released together
		for _, h := range c.hosts[:3] {
			h.start()
		}
		c.justAfter(7)
		c.hosts[1].wantRounds(1, 4)
		c.hosts[0].putBlock(1)
		c.justAfter(8)
		c.hosts[0].wantRounds(1, 8)
	})
}

func TestARoundThatEverybodyHasLostIsOpenedAgainDespiteALiar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.startAll()
		c.justAfter(6)
		c.mu.Lock()
		c.liar = 0
		c.mu.Unlock()
		for _, h := range c.hosts {
			h.flip(store.Openings, 3)
			if _, err := h.store.Opening(3); err == nil {
				t.Fatal("the damage went unnoticed")
			}
		}
		c.justAfter(8)
		for _, h := range c.hosts[1:] {
			h.wantRounds(1, 8)
		}
	})
}

// Rounds 5 and 6 are of one epoch, so the shares of both are at hand.
func TestHelpWithALostRoundStopsBeforeTheFirstUnopenedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		h := c.hosts[0]
		c.must(h.store.PutOpenings(5, c.opening(5)))
		c.justAfter(5)
		h.start()
		shares, err := h.service.lost.ownShares(5)
		c.must(err)
		if count := len(shares.Points) / curve.WideG1Size; count != 1 {
			t.Errorf("the member gives %d shares from round 5 on, though round 6 is not due", count)
		}
	})
}

// The members' newest rounds differ, since one has been down, and the quorum needs that one.
func TestTheChainGoesOnWithoutAGapWhenEveryStoreIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oldest, newest = 17, 110 // as if the first block had been dropped from beside the keys
		c := newCluster(t, 0)
		for _, h := range c.hosts {
			for height := uint64(2); height <= 9; height++ {
				h.putBlock(height)
			}
			c.must(h.store.PutOpenings(oldest, c.opening(oldest)))
		}
		c.startAll()
		c.justAfter(newest - Pipeline)
		c.hosts[0].stop()
		c.justAfter(newest)
		for _, h := range c.hosts {
			h.loseStore()
		}
		for _, h := range c.hosts[:3] {
			h.start()
		}
		c.justAfter(newest + 5)
		for _, h := range c.hosts[:3] {
			h.wantRounds(newest+1, newest+5)
		}
		// Whoever opens a round first leaves it to the others to fetch.
		for round := uint64(oldest); round <= newest; round++ {
			holds := func(h *host) bool {
				opening, _ := h.store.Opening(round)
				return opening == c.opening(round)
			}
			if !slices.ContainsFunc(c.hosts, holds) {
				t.Errorf("round %d was not opened again", round)
			}
		}
		if c.earliest > 0 {
			t.Errorf("a share left %v early", c.earliest)
		}
	})
}

// Nothing proves that the rounds before the second block were ever opened, so to go on would leave a gap.
func TestMembersThatAllLackAnUnopenedBlockHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		for _, h := range c.hosts {
			h.putBlock(2)
		}
		c.startAll()
		c.justAfter(40)
		c.hosts[0].wantRounds(1, 0)
	})
}

// A colluder helped members 0 and 1 through a backlog, and showed its last round to member 2. Those
// two crashed before their stalled disks had written any of it, and now need the shares of member 2.
func TestAMemberThatSkippedHelpsThoseWhoLostTheSkippedRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const colluder, private = 3, 2*Pipeline + 2
		c := newCluster(t, 9)
		c.justAfter(private)
		c.hosts[2].start()
		c.hosts[colluder].Send(&wire.Newest{Round: c.proof(private).Bytes()}, 2)
		time.Sleep(time.Second)
		c.hosts[0].start()
		c.hosts[1].start()
		c.justAfter(private + 5)
		if newest := c.hosts[0].store.Head().Round; newest <= 2*Pipeline {
			t.Errorf("the chain is stuck after round %d", newest)
		}
	})
}

// Colluders can keep each helper busy with other lost epochs, so answers are spread over seconds.
func TestLostRoundsAreOpenedAgainThoughTheAnswersTrickleIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		for _, h := range c.hosts[:3] {
			h.delay = time.Duration(h.id) * gatherFor * 3 / 4
			h.must(h.store.PutOpenings(9, c.opening(9)))
		}
		c.justAfter(9)
		for _, h := range c.hosts[:3] {
			h.start()
		}
		time.Sleep(15 * gatherFor)
		if lost := c.hosts[0].store.Missing(store.Openings); len(lost) > 0 {
			t.Errorf("rounds %v are still lost", lost)
		}
	})
}

func TestANewLinkGetsTheSharesThatItMissedWithoutAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		early, late := c.hosts[:c.Quorum()-1], c.hosts[c.Quorum()-1]
		for _, h := range c.hosts {
			h.mute = true
		}
		for _, h := range early {
			h.start()
		}
		c.justAfter(1)
		late.start()
		for _, h := range early {
			h.service.Linked(t.Context(), late.id)
		}
		time.Sleep(100 * time.Millisecond)
		if late.store.Head().Round != 1 {
			t.Error("it has not opened the round")
		}
	})
}

func TestMembersPrepareInTurnOnlyWhileThereIsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := bubbleWorld()
		turn := func(member int, left, jump time.Duration) time.Duration {
			start := time.Now()
			now := func() time.Time {
				passed := time.Since(start)
				if passed > 0 {
					passed += jump
				}
				return w.Due(0).Add(passed - left)
			}
			s := &Service{Config: Config{Chain: w.Chain, Roster: roster.New(keys.Set{Private: w.Keys[member]}), Now: now}}
			s.awaitTurn(t.Context(), 0)
			return time.Since(start)
		}
		last := w.Size() - 1
		if first, second := turn(0, time.Hour, 0), turn(1, time.Hour, 0); first >= second {
			t.Errorf("two members began after %v and %v", first, second)
		}
		for _, left := range []time.Duration{-time.Hour, 0, time.Second, 10 * time.Second} {
			if waited := turn(last, left, 0); waited > max(0, left/4) {
				t.Errorf("with %v left, a member waited %v", left, waited)
			}
		}
		if waited := turn(last, time.Hour, time.Hour); waited > w.Period() {
			t.Errorf("a member whose clock jumped ahead waited %v", waited)
		}
	})
}

// This runs on the real clock, since the fake one would wait for the background's threads.
func TestAnEpochIsPreparedInTimeThoughTheBackgroundIsStuck(t *testing.T) {
	h := newCluster(t, 1).hosts[0]
	threads := background.Threads()
	stuck, release := make(chan struct{}, threads), make(chan struct{})
	defer close(release)
	go background.Each(threads, func(int) error { stuck <- struct{}{}; <-release; return nil })
	for range threads {
		<-stuck
	}
	s := New(Config{
		Chain: h.Chain, Roster: roster.New(keys.Set{Private: h.Keys[h.id]}), Store: h.store, Net: h,
		Now: func() time.Time { return h.Due(0).Add(-10 * time.Millisecond) },
	})
	if e, err := s.loadInTime(0); e == nil || err != nil {
		t.Errorf("it was not prepared: %v", err)
	}
}

func TestDecryptedSharesGoWithTheKeysThatDecryptedThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.startAll()
		c.justAfter(4)
		s := c.hosts[0].service
		chaintest.Must(s.lost.ownShares(1))
		s.Roster.Remove(s.Roster.Sets()[0])
		time.Sleep(2 * fetchFirst)
		if _, err := s.lost.ownShares(1); !errors.Is(err, errNoSeat) {
			t.Errorf("without its keys, asking for its shares gives %v", err)
		}
	})
}

// With a long period, no share comes for a long time.
func TestAMemberThatRestartsBetweenRoundsIsCaughtUpBeforeTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.startAll()
		c.justAfter(3)
		h := c.hosts[0]
		h.stop()
		h.start()
		for peer := 1; peer < c.Size(); peer++ {
			h.service.Linked(t.Context(), peer)
		}
		if time.Sleep(c.Period() / 4); !h.service.CaughtUp() || !time.Now().Before(c.Due(4)) {
			t.Error("it is not caught up before round 4")
		}
	})
}
