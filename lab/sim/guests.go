package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Guests is added to a seed to give a schedule in which members list two mirrors, and all restart together.
const Guests = 256 << 32

const hosting script = "hosting" // all restart and must vote, and then all are restored and must wait for their guests

func newGuestsPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: hosting}
	p.cast(r, oneOf(r, 4, 4, 4, 5, 7), oneOf(r, usualShapes...))
	return p
}

// A guest is a mirror's real store behind the real API. While it is up, the simulation copies members' blocks into it.
type guest struct {
	dir, address string
	store        *store.Store // nil while it is down
	stop         func()
	since        time.Time // by the simulation's clock, which files do not go by
}

func (g *guest) String() string { return filepath.Base(g.dir) }

func (s *simulation) startGuest(g *guest) {
	quiet, chain := slog.New(slog.DiscardHandler), s.AtGenesis()
	if !chaintest.Must(durable.Exists(g.dir)) {
		g.since = time.Now()
	}
	history, listener := chaintest.Must(store.Open(g.dir, chain, quiet)), chaintest.Must(bubble.Listen(g.address))
	ctx, cancel := context.WithCancel(context.Background())
	ended, yes := make(chan error), func() bool { return true }
	go func() {
		ended <- api.Serve(ctx, api.Config{
			Chain: chain, Store: history, Pool: pool.New(chain, history, nil), Listener: listener, Log: quiet, Now: time.Now,
			CaughtUp: yes, TakesClaims: yes, OnReader: func() {}, StoreSince: g.since,
			Status: func() []byte { return nil }, Evidence: func(string) []byte { return nil },
		})
	}()
	g.store, g.address = history, listener.Addr().String()
	g.stop = func() {
		cancel()
		must(<-ended)
		must(history.Close())
	}
}

func (s *simulation) stopGuest(g *guest) {
	if g.store != nil {
		s.note("mirror stops", g)
		s.unlocked(g.stop)
		g.store = nil
	}
}

// feedGuests gives the mirrors that are up a member's newest block, with the seals and the contents before it.
func (s *simulation) feedGuests(from *store.Store) {
	for _, g := range s.guests {
		tip, _ := from.Tip()
		if g.store == nil || len(tip) == 0 || s.HeightOf(tip[0].Header.Epoch) <= g.store.Head().Certified {
			continue
		}
		height, seals := s.HeightOf(tip[0].Header.Epoch), []*spec.Seal{}
		for h := max(1, g.store.Head().Certified); h <= height; h++ {
			if held, err := from.Seal(h); err == nil && h < height {
				seals = append(seals, held)
			}
			if claims, err := from.Claims(h); err == nil {
				must(g.store.PutClaims(h, claims))
			}
			for epoch := s.FirstEpoch(h); epoch < s.FirstEpoch(h+1); epoch++ {
				if shares, err := from.Shares(epoch); err == nil {
					must(g.store.PutShares(shares))
				}
			}
		}
		must(g.store.PutTip(tip, seals...))
	}
}

// listGuests returns the mirrors as a member reaches them.
func (s *simulation) listGuests() (servers []*upstream.Server) {
	for _, g := range s.guests {
		servers = append(servers, chaintest.Must(upstream.Through(bubble.Dial, "http://"+g.address)))
	}
	return servers
}

func (s *simulation) addGuests() {
	for i := range 2 {
		s.guests = append(s.guests, &guest{dir: filepath.Join(s.dir, fmt.Sprint("mirror-", i)), address: "127.0.0.1:0"})
		s.startGuest(s.guests[i])
	}
}

func (s *simulation) guestFaults() {
	a, b := s.guests[0], s.guests[1]
	s.awaitHeight(3)
	s.awaitMoment()
	s.restartTogether(s.honest)

	// A mirror that has been dead for some blocks is not awaited. It is listed again with a new store.
	s.stopGuest(b)
	s.awaitHeight(s.certified + 4)
	s.awaitMoment()
	s.restartTogether(s.honest)
	must(os.RemoveAll(b.dir))
	s.startGuest(b)
	s.awaitHeight(s.certified + 2)
	s.runFor(time.Second)
	s.awaitMoment()

	old := map[*machine]image{}
	for _, m := range s.honest {
		old[m] = m.read()
	}
	emptied := s.seed%2 == 0
	s.stopGuest(a)
	s.awaitHeight(max(s.noted, s.certified) + 2 + s.random.Uint64N(2))
	s.runFor(s.someTime())

	// Only b has the blocks since. It is either dead, or has a new store, which the restored members fill.
	s.stopGuest(b)
	s.note("all restored", s.honest)
	newest := map[*machine]image{}
	for _, m := range s.honest {
		newest[m] = m.read()
		s.crash(m, func(disk image) {
			if disk.replace("", old[m]); s.seed%4 == 0 { // as from before the first list
				delete(disk, keyfolder.GuestsPath(keysFolder))
			}
		})
	}
	if s.startGuest(a); emptied {
		must(os.RemoveAll(b.dir))
		s.startGuest(b)
	}
	s.startAll()
	votes := func(m *machine) bool { return m.process.services.Condition().Votes }
	if s.runUntil(3*s.span()+30*time.Second, func() bool { return slices.ContainsFunc(s.honest, votes) }) {
		s.complain(unguarded, "a member votes on its old disk, though %v has not shown the store that followed it", b)
		s.runFor(3 * s.span())
	}

	if !emptied { // it returns, and the members take its blocks
		s.startGuest(b)
		return
	}
	// The operators find the right disks, and f + 1 of them waive their lists.
	for i, m := range s.honest {
		s.crash(m, func(disk image) {
			if disk.replace("", newest[m]); i <= s.faults() {
				disk[keyfolder.GuestsPath(keysFolder)] = []byte("any\n")
			}
		})
	}
}
