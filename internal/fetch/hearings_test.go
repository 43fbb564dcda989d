package fetch_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var thievesFlag = flag.Int("thieves", 8, "how many schedules thieves play against each role")

// A tale is a history as a source tells it: its handovers, and the first header of the block at taleHeight.
type tale struct {
	handovers []*spec.Handover
	newest    spec.Hash
	first     spec.Epoch
}

const taleHeight = 8

func taleOf(n *chaintest.Network) tale {
	return tale{n.Handovers(1), n.Newest().ID(), n.Block(taleHeight)[0]}
}

// The real hearings of an empty mirror or member meet thieves of the genesis's keys, who tell any of several tales.
// For a minute the answers of honest sources are lost or late, and at a mirror they may be behind too. Then all is calm.
func TestThievesWhoRuleTheNetworkFoolNoServer(t *testing.T) {
	network := chaintest.Changing(1, anHourAgo)
	plain, fork, late := chaintest.New(1, 7, anHourAgo), chaintest.New(1, 7, anHourAgo), chaintest.Changing(1, anHourAgo)
	fork.Change(2, spec.Changes{Renewals: fork.Renew(2, 0)})
	truth, lies := taleOf(network), []tale{taleOf(plain), taleOf(fork), taleOf(late)}
	lies[2].handovers, lies[2].newest, lies[2].first = truth.handovers[:1], network.Committee(1).ID(), lies[0].first
	for seed := range uint64(2 * *thievesFlag) {
		isMirror := seed%2 == 0
		synctest.Test(t, func(t *testing.T) {
			calmAt, chain := time.Now().Add(time.Minute), network.AtGenesis()
			var mu sync.Mutex
			random := rand.New(rand.NewPCG(seed, 0))
			luck := func(n int) int { mu.Lock(); defer mu.Unlock(); return random.IntN(n) }
			silence, kinds := 1+luck(30), 1+luck(len(lies))
			var witnesses []fetch.Witness
			for i := range 6 {
				ask := func(ctx context.Context, _ []uint64, show func([]*spec.Handover) error) (fetch.Word, error) {
					told, stormy := truth, time.Now().Before(calmAt)
					switch {
					case i >= 4:
						told = lies[(int(seed/2)+luck(kinds))%len(lies)]
					case stormy && isMirror && luck(2) == 0:
						told = tale{newest: network.Committee(0).ID()}
					case stormy && (luck(silence) > 0 || !delay.Sleep(ctx, time.Duration(luck(3000))*time.Millisecond)):
						delay.Sleep(ctx, time.Duration(luck(2))*10*time.Second)
						return fetch.Word{}, errors.New("it is lost")
					}
					return fetch.Word{Committee: told.newest, Headers: []spec.Epoch{told.first}}, show(told.handovers)
				}
				witnesses = append(witnesses, fetch.Witness{Name: fmt.Sprint(i), Ask: ask})
			}
			s := chaintest.Must(store.Open(t.TempDir(), chain, apitest.Quiet))
			defer s.Close()
			v := fetch.Verifier{
				Chain: chain, Keeper: s, Witnesses: func() []fetch.Witness { return witnesses }, Log: apitest.Quiet,
				Objected: func(_ string, conflict error, m *hearing.Machine) error {
					return map[bool]error{true: errors.New("it was overruled")}[m.Suffice(m.Objectors())]
				},
				Role: hearing.Role{TakesSides: true}, Needed: func(*spec.Committee) int { return 3 },
			}
			if isMirror {
				v.Role, v.Needed, v.OnTimeUntil = hearing.Role{Pinned: []string{"0"}}, nil, func() time.Time { return time.Time{} }
			}
			h := fetch.NewHearings(v)
			defer h.Close()
			ctx, stop := context.WithTimeout(t.Context(), 90*time.Second)
			defer stop()
			var offers sync.WaitGroup
			var tookTruth atomic.Bool
			for i, told := range append(lies[:kinds:kinds], truth) {
				offers.Go(func() {
					for delay.Sleep(ctx, time.Duration(1+luck(9))*time.Second) {
						if i < kinds && luck(3) == 0 {
							_ = h.Admit(ctx, "5", told.handovers)
						}
						if i == kinds {
							_ = h.Hold(ctx)
						}
						if h.Confirm(ctx, told.first, false) != nil {
							continue
						} else if i < kinds {
							t.Errorf("seed %d: it took a forged block", seed)
						}
						tookTruth.Store(true)
					}
				})
			}
			failure := h.Run(ctx, func() bool { return false }, func(context.Context) {})
			offers.Wait()
			if held := chain.Newest(); held.ID() != network.Committee(held.Number).ID() {
				t.Errorf("seed %d: it took a forged handover", seed)
			}
			if stopped := isMirror && errors.Is(failure, spec.ErrConflict); !stopped && (failure != nil || !tookTruth.Load()) {
				t.Errorf("seed %d: it has not taken the true block (error: %v)", seed, failure)
			}
		})
	}
}
