package addresses

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A world is four members, whose messages arrive at once. Member i is listed at "old-i:1".
type world struct {
	*testing.T
	*chaintest.Network
	members  []*Service
	unlinked [2]int // one pair without a link, if they differ
	deaf     bool   // no hearing succeeds
	down     string // an address at which nobody answers
	hearings int
	calls    chan string
	proxies  map[string]int // addresses that pass calls on to a member
}

type end struct {
	*world
	self int
}

func (e end) Send(m wire.Message, to ...int) {
	for _, peer := range to {
		e.members[peer].receive(e.self, chaintest.Must(wire.Parse(wire.Encode(m))))
	}
}

func (e end) Peers() []int {
	return slices.DeleteFunc([]int{0, 1, 2, 3}, func(peer int) bool { return e.linkedAt(peer).IsZero() })
}

func (e end) linkedAt(peer int) time.Time {
	if peer == e.self || e.unlinked == [2]int{min(peer, e.self), max(peer, e.self)} {
		return time.Time{}
	}
	return time.Unix(1, 0)
}

func inWorld(t *testing.T, play func(*world)) {
	n := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, Network: n, members: make([]*Service, 4), calls: make(chan string, 1<<16), proxies: map[string]int{}}
		for i := range w.members {
			w.start(i, "")
		}
		play(w)
	})
}

func (w *world) name(i int) string { return w.Genesis.Members[i].Name }

// start gives a member an empty disk.
func (w *world) start(i int, address string) {
	chain := w.AtGenesis()
	listed := func(name string) string { j, _ := chain.Committee(0).Find(name); return fmt.Sprintf("old-%d:1", j) }
	w.members[i] = New(Config{
		Chain: chain, Roster: roster.New(keys.Set{Private: w.Keys[i]}), Book: NewBook(w.TempDir(), listed), Address: address,
		Net: end{w, i}, LinkedAt: end{w, i}.linkedAt, CallAt: w.callAt, Now: time.Now, Log: slog.New(slog.DiscardHandler),
		InOffice: func(context.Context) *spec.Committee {
			if w.hearings++; w.deaf {
				return nil
			}
			return w.Newest()
		},
	})
}

func (w *world) callAt(_ context.Context, address string, m wire.Message) (wire.Message, error) {
	w.calls <- address
	if address == w.down {
		return nil, os.ErrDeadlineExceeded
	}
	for i, s := range w.members {
		if to, isProxy := w.proxies[address]; s.Address == address || address == fmt.Sprintf("old-%d:1", i) || (isProxy && to == i) {
			return s.Answer(m.(*wire.WantAddress)), nil
		}
	}
	return nil, os.ErrDeadlineExceeded
}

func (w *world) pass(d time.Duration) {
	for ticks := range int(d / offpeak.Beat) {
		time.Sleep(offpeak.Beat)
		for _, s := range w.members {
			s.tell(ticks%repeatEvery == 0)
			s.adopt(w.Context())
		}
	}
}

func (w *world) wants(at, of int, address string) {
	w.Helper()
	if got := w.members[at].Book.Learned(w.name(of)); got != address {
		w.Fatalf("member %d has learned %q for member %d, and not %q", at, got, of, address)
	}
}

func (w *world) record(name, signer int, address string, serial uint64) wire.Address {
	return *sign(w.Hash(), wire.Address{Name: []byte(w.name(name)), Address: []byte(address), Serial: serial}, w.Keys[signer].Link)
}

func TestTwoWhoHaveMovedFindEachOtherAndRememberIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.unlinked = [2]int{0, 1}
		w.start(0, "new-0:1")
		w.start(1, "new-1:1")
		w.pass(15 * time.Second)
		w.wants(0, 1, "new-1:1")
		book := w.members[1].Book
		book.entries.Store(nil)
		chaintest.Must(0, book.Load())
		w.wants(1, 0, "new-0:1")
		before := w.hearings + len(w.calls)
		w.members[0] = New(w.members[0].Config)
		if w.pass(time.Minute); w.hearings+len(w.calls) != before {
			t.Error("a restart in the same place cost calls")
		}
	})
}

func TestNobodyRedirectsAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		forged, altered := w.record(1, 3, "lair:1", 5), w.record(1, 1, "new:1", 5)
		altered.Address = []byte("lair:1")
		foreign := *sign(spec.Hash{1}, forged, w.Keys[1].Link)
		for _, r := range []wire.Address{forged, altered, foreign, w.record(1, 1, "\x1b[2J:1", 5)} {
			w.members[0].note(r)
			w.pass(2 * offpeak.Beat)
		}
		if len(w.calls) > 0 {
			t.Errorf("%s was called", <-w.calls)
		}
		w.start(1, "new:1")
		w.members[1].tell(false)
		w.members[0].note(w.record(1, 3, "lair:1", math.MaxUint64)) // which must not push the true offer out
		w.members[0].adopt(t.Context())
		w.wants(0, 1, "new:1")
	})
}

func TestAnOldRecordIsOfNoUseToWhoeverHasTheOldAddress(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start(1, "new:1")
		w.pass(3 * offpeak.Beat)
		w.proxies["between:1"] = 1
		w.start(0, "") // so it has forgotten the newer record
		w.members[0].note(w.record(1, 1, "between:1", 5))
		w.members[0].adopt(t.Context())
		w.wants(0, 1, "")
		before := len(w.calls)
		w.members[2].note(w.record(1, 1, "between:1", 5))
		if w.members[2].adopt(t.Context()); len(w.calls) > before {
			t.Error("an older record was probed")
		}
	})
}

// The sleeper takes the thief's key for the present one, and the thief answers probes.
func TestRetiredKeysMoveNobody(t *testing.T) {
	for _, deaf := range []bool{true, false} {
		inWorld(t, func(w *world) {
			w.Change(2, spec.Changes{Renewals: w.Renew(2, 1)})
			w.deaf = deaf
			w.start(1, "lair:1")
			w.pass(5 * offpeak.Beat)
			if w.wants(0, 1, ""); w.hearings == 0 {
				t.Error("the thief did not get as far as a hearing")
			}
		})
	}
}

func TestAColluderCostsAStrangerAndTheMembersLittle(t *testing.T) {
	for _, answers := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.deaf = true // so that the offers never stop waiting
			for serial := range uint64(3600) {
				r := w.record(3, 3, fmt.Sprint("victim:", 1+serial), serial)
				if answers {
					r = w.record(3, 3, "old-3:1", 1)
					w.members[0].Book.listed = func(string) string { return "" }
					w.members[3].own.Store(&r)
				}
				w.members[0].note(r)
				w.members[0].adopt(t.Context())
				time.Sleep(time.Second)
			}
			if len(w.calls) == 0 || len(w.calls) > 20 || w.hearings > 68 || (w.hearings > 0) != answers || len(w.members[0].Book.all()) > 0 {
				t.Errorf("an hour took %d probes and %d hearings, and left %v", len(w.calls), w.hearings, w.members[0].Book.all())
			}
		})
	}
}

func TestAnOwnerOutranksARecordThatItDidNotMake(t *testing.T) {
	for _, address := range []string{"", "new:1"} {
		inWorld(t, func(w *world) {
			w.start(1, address)
			stolen := w.record(1, 1, "lair:1", 1<<62)
			w.members[0].Book.replace(map[string]entry{w.name(1): {record: &stolen, listed: "old-1:1"}})
			w.pass(5 * offpeak.Beat)
			w.wants(0, 1, map[string]string{"": "old-1:1", "new:1": "new:1"}[address])
		})
	}
}

func TestAThiefsAddressLapsesWithItsKey(t *testing.T) {
	inWorld(t, func(w *world) {
		s, stolen := w.members[0], w.record(1, 1, "lair:1", math.MaxUint64)
		s.Book.replace(map[string]entry{w.name(1): {record: &stolen, listed: "old-1:1"}})
		chaintest.Must(0, s.Chain.Extend(w.Change(2, spec.Changes{Renewals: w.Renew(2, 1)})))
		for _, step := range []struct {
			deaf bool
			left string
		}{{false, "lair:1"}, {true, "lair:1"}, {false, ""}} {
			w.deaf = step.deaf // a forged handover must not cost a member the addresses of those who could expose it
			s.adopt(t.Context())
			w.wants(0, 1, step.left)
			time.Sleep(lapseAfter)
		}
	})
}

func TestNoAddressLapsesBecauseTheLineageWasLost(t *testing.T) {
	inWorld(t, func(w *world) {
		w.Change(2, spec.Changes{Renewals: w.Renew(2, 1)})
		s, present := w.members[0], sign(w.Hash(), w.record(1, 1, "new:1", 1), w.KeysOf(w.Newest())[1].Link)
		s.Book.replace(map[string]entry{w.name(1): {record: present, listed: "old-1:1"}})
		s.adopt(t.Context())
		time.Sleep(lapseAfter)
		s.adopt(t.Context())
		w.wants(0, 1, "new:1")
	})
}

func TestALaterEditOfThePeersFileWins(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start(1, "new:1")
		w.pass(3 * offpeak.Beat)
		w.members[0].Book.listed = func(string) string { return "private:1" }
		w.start(1, "new:1")
		w.pass(3 * offpeak.Beat)
		w.wants(0, 1, "")
		w.start(1, "newer:1")
		w.pass(3 * offpeak.Beat)
		w.wants(0, 1, "newer:1")
	})
}

func TestADamagedBookIsEmptyAndAnUnreadableOneIsWaitedFor(t *testing.T) {
	b := NewBook(t.TempDir(), nil)
	os.WriteFile(b.path, []byte(`[{"name":"a","address":"b:1"}] and no checksum that fits`), 0o600)
	if err := b.Load(); err != nil || len(b.all()) > 0 {
		t.Errorf("a damaged book gave %v and %v", b.all(), err)
	}
	os.Remove(b.path)
	os.Symlink("unmounted", b.path)
	if err := b.Load(); !durable.IsUnreadable(err) {
		t.Errorf("an unreadable book gave %v", err)
	}
}

func TestABadBitInEitherCopyOfTheBookCostsNoAddress(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start(1, "new:1")
		w.pass(3 * offpeak.Beat)
		book := w.members[0].Book
		for _, path := range book.paths() {
			data := chaintest.Must(os.ReadFile(path))
			data[len(data)/2] ^= 1
			chaintest.Must(0, os.WriteFile(path, data, 0o600))
			chaintest.Must(0, book.Load())
			w.wants(0, 1, "new:1")
			w.pass(time.Minute + offpeak.Beat) // in which it is mended
		}
	})
}

func TestAnOldPeersFileDoesNotOverruleALearnedAddress(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start(1, "new:1")
		w.pass(3 * offpeak.Beat)
		w.members[0].Book.listed = func(string) string { return "dead:1" }
		w.pass(10 * time.Minute)
		w.wants(0, 1, "new:1")
	})
}

func TestAnAddressThatAnswersLateIsSoonLearned(t *testing.T) {
	inWorld(t, func(w *world) {
		opensAt := time.Now().Add(20 * time.Second)
		w.members[0].CallAt = func(ctx context.Context, address string, m wire.Message) (wire.Message, error) {
			if time.Now().Before(opensAt) {
				return nil, os.ErrDeadlineExceeded
			}
			return w.callAt(ctx, address, m)
		}
		w.start(1, "new:1")
		w.pass(45 * time.Second)
		w.wants(0, 1, "new:1")
	})
}

func TestAnAddressIsLearnedAgainOnceItsLineIsDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start(1, "new:1")
		w.pass(3 * offpeak.Beat)
		w.members[0].Book.listed = func(string) string { return "" }
		w.pass(10 * offpeak.Beat)
		w.wants(0, 1, "new:1")
	})
}
