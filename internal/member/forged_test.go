package member_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/changes"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// twoHistories returns a chain of seven members, and the fork that its first committee's keys could make.
func twoHistories() (truth, fork *chaintest.Network) {
	truth = chaintest.Changing(1, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	fork = chaintest.New(1, 7, truth.Params)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	return truth, fork
}

// showLineage returns an address that answers calls for a network's handovers.
func showLineage(t *testing.T, n *chaintest.Network) string {
	listener := apitest.Listen()
	m := chaintest.Must(mesh.New(mesh.Config{
		Chain: n.Chain, Listener: listener, Log: apitest.Quiet, MaxCall: changes.MaxMessage,
		Deliver: func(context.Context, int, mesh.Lane, []byte) error { return nil },
		Linked:  func(context.Context, int) {},
		Answer: func(data []byte) []byte {
			want, ok := chaintest.Must(wire.Parse(data)).(*wire.WantLineage)
			if !ok {
				return wire.Encode(&wire.Word{Committee: n.Newest().ID()})
			}
			answer := &wire.Lineage{After: want.After}
			for _, h := range n.Handovers(answer.After + 1) {
				answer.Handovers = append(answer.Handovers, h.Bytes())
			}
			return wire.Encode(answer)
		},
	}))
	apitest.Background(t, func(ctx context.Context) error { m.Run(ctx); return nil })
	return listener.Addr().String()
}

// An emptied member has lost all but its keys, an hour into its chain. It can reach the names in addresses.
type emptied struct {
	network    *chaintest.Network
	keys, data string
	addresses  sync.Map
	dialled    atomic.Bool
}

func newEmptied(t *testing.T, n *chaintest.Network) *emptied {
	return &emptied{network: n, keys: t.TempDir(), data: t.TempDir()}
}

func (e *emptied) run(ctx context.Context, most time.Duration) error {
	ctx, stop := context.WithTimeout(ctx, most)
	defer stop()
	n := e.network
	return run(ctx, member.Config{
		Chain: n.AtGenesis(), Keys: chaintest.New(1, 7, n.Params).Keys[6], Record: filepath.Join(e.keys, "record"),
		Dir: e.data, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: apitest.Quiet,
		Now: func() time.Time { return n.Due(1).Add(time.Hour) },
		Dial: func(ctx context.Context, name string) (net.Conn, error) {
			e.dialled.Store(true)
			address, up := e.addresses.Load(name)
			if !up {
				return nil, net.ErrClosed
			}
			return bubble.Dial(ctx, "tcp", address.(string))
		},
	})
}

func (e *emptied) holdsAHandover() bool {
	chain := e.network.AtGenesis()
	return store.LoadLineage(filepath.Join(e.data, "store"), chain) == nil && chain.Newest().Number > 0
}

// The member's blocks have run out, so its deadline cuts a hearing short.
func TestAMemberWhoseContextEndsDuringAHearingEndsWithoutAnError(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		truth, _ := twoHistories()
		if err := newEmptied(t, truth).run(t.Context(), 0); err != nil {
			t.Error(err)
		}
	})
}

// Neither side has three machines at first, and then the true one has.
func TestAMemberWaitsBetweenTwoLineages(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		truth, fork := twoHistories()
		e := newEmptied(t, truth)
		for i, n := range []*chaintest.Network{fork, fork, truth, truth} {
			e.addresses.Store(fmt.Sprintf("member-%03d", i), showLineage(t, n))
		}
		if err := e.run(t.Context(), 2*time.Second); err != nil || e.holdsAHandover() {
			t.Fatalf("it took one of them (error: %v)", err)
		}
		e.addresses.Store("member-004", showLineage(t, truth))
		apitest.Background(t, func(ctx context.Context) error { return e.run(ctx, time.Minute) })
		apitest.Eventually(t, "it holds the true one", func() bool {
			chain := truth.AtGenesis()
			return store.LoadLineage(filepath.Join(e.data, "store"), chain) == nil && chain.Newest().ID() == truth.Newest().ID()
		})
	})
}

// More machines show the fork than can collude, and the honest peers come back only once the member holds the fork. A copy of that lies beside its keys.
func TestAFooledMemberEndsAndStaysDownUntilBothCopiesAreEmptied(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		truth, fork := twoHistories()
		e := newEmptied(t, truth)
		for _, name := range []string{"member-000", "member-001", "member-005"} {
			e.addresses.Store(name, showLineage(t, fork))
		}
		ended := make(chan error, 1)
		go func() { ended <- e.run(t.Context(), time.Minute) }()
		apitest.Eventually(t, "it took the fork", e.holdsAHandover)
		for _, name := range []string{"member-002", "member-003", "member-004"} {
			e.addresses.Store(name, showLineage(t, truth))
		}
		if err := <-ended; !errors.Is(err, spec.ErrConflict) {
			t.Fatalf("it ended with %v", err)
		}

		e.addresses.Clear()
		chaintest.Must(0, os.RemoveAll(e.data))
		if err := e.run(t.Context(), time.Second); !errors.Is(err, spec.ErrConflict) {
			t.Fatalf("it started on the copy beside its keys (error: %v)", err)
		}
		chaintest.Must(0, errors.Join(os.RemoveAll(e.data), os.RemoveAll(filepath.Join(e.keys, "pending", "blocks"))))
		if err := e.run(t.Context(), time.Second); err != nil || e.holdsAHandover() {
			t.Errorf("it did not start afresh (error: %v)", err)
		}
	})
}

// Only thieves answer it at first, and then only honest members.
func TestAMemberThatWasCutOffEndsOnceHonestPeersContradictIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		truth, fork := twoHistories()
		var honest, thieves []string
		for range 7 {
			honest, thieves = append(honest, showLineage(t, truth)), append(thieves, showLineage(t, fork))
		}
		e := newEmptied(t, truth)
		answerWith := func(addresses []string) {
			for i, address := range addresses {
				e.addresses.Store(fmt.Sprintf("member-%03d", i), address)
			}
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		ended := make(chan error, 1)
		go func() { ended <- e.run(ctx, time.Minute) }()
		apitest.Eventually(t, "it has started", e.dialled.Load)
		answerWith(thieves)
		apitest.Eventually(t, "it took the fork", e.holdsAHandover)
		answerWith(honest)
		defer time.AfterFunc(3*time.Second, stop).Stop()
		if err := <-ended; !errors.Is(err, spec.ErrConflict) {
			t.Errorf("it keeps the fork (error: %v)", err)
		}
	})
}

// Three members play thieves of a retired quorum's keys, and hold a whole agreement with the fourth. By its clock, no
// round is due yet. Only a call shows it the true handover of that height, which it refuses once it holds their block.
func TestAMemberThatWakesWithItsClockUnmovedHearsItsPeersBeforeItTakesAnAgreedBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs whole members")
	}
	t.Parallel()
	p := spec.Params{StartMS: 1_800_000_000_000, EpochsPerBlock: 2, RoundsPerEpoch: 2, LookaheadMS: 60_000}
	truth, fork := chaintest.New(1, 4, p), chaintest.New(1, 4, p)
	truth.Change(1, spec.Changes{Renewals: truth.Renew(1, 0)})
	heard := false
	for try := 0; try < 10 && !heard; try++ { // a busy machine may miss the second
		t.Run("", func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				honest := map[string]string{"honest": showLineage(t, truth), "another": showLineage(t, truth)}
				victim, began := &emptied{network: fork}, time.Now()
				now := func() time.Time { return fork.Due(0).Add(time.Since(began) - 30*time.Second) }
				var signed atomic.Bool
				noted := func(_ int, out wire.Network) wire.Network { return signing{out, &signed} }
				ctx, public := start(t, fork, noted, func(cfg *member.Config) {
					cfg.Chain, cfg.Now = fork.AtGenesis(), now
					if dial := cfg.Dial; cfg.Keys == fork.Keys[3] {
						victim.data, cfg.Contacts = cfg.Dir, func() []string { return []string{"honest", "another"} }
						cfg.Dial = func(ctx context.Context, name string) (net.Conn, error) {
							if honest[name] != "" && signed.Load() {
								return bubble.Dial(ctx, "tcp", honest[name])
							}
							return dial(ctx, name)
						}
					}
				})
				for m := (&machine{http: public[3]}); ctx.Err() == nil && !heard && m.status().Agreement.Height < 2; {
					time.Sleep(20 * time.Millisecond)
					heard = victim.holdsAHandover()
				}
				heard = victim.holdsAHandover()
			})
		})
	}
	if !heard {
		t.Error("it always stored the thieves' block")
	}
}

// signing notes that a member has signed a block.
type signing struct {
	wire.Network
	signed *atomic.Bool
}

func (s signing) Send(m wire.Message, to ...int) {
	if _, ok := m.(*wire.Signatures); ok {
		s.signed.Store(true)
	}
	s.Network.Send(m, to...)
}
