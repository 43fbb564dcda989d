package apitest

import (
	"context"
	"net"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Live serves any network by the caller's clock, until stop is called. It publishes
// each round when it is due, through the round last, and then halts. The claims that it
// is sent go into the network's next block, unless a later server of that network takes its place.
// It is late if it is short of CPU, so a test that needs it on time should be in a bubble if it can.
func Live(network *chaintest.Network, last uint64) (url string, stop func()) {
	return liveAt(context.Background(), Listen(), network, last, 0)
}

// liveAt seals each block so many blocks before its rounds are due.
func liveAt(
	ctx context.Context, listener net.Listener, network *chaintest.Network, last, ahead uint64,
) (url string, stop func()) {
	chain := network.AtGenesis() // it learns of each handover with its block
	// On a disk each block would wait for a dozen flushes, and so for whatever else the machine is writing.
	history := chaintest.Must(store.OpenWindow(chain, Quiet)).Store
	ctx, cancel := context.WithCancel(ctx)
	publish := func(until uint64) {
		for round := history.Head().Round + 1; round <= min(until, last); round++ {
			for network.HeightOf(network.EpochOf(round))+ahead > history.Head().Sealed {
				PutSeal(network, history, history.Head().Sealed+1)
			}
			opening := network.Open(round).Proof.Opening
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Until(network.Due(round))):
				check(history.PutOpenings(round, opening))
			}
		}
	}
	for ctx.Err() == nil && history.Head().Round < min(last, network.RoundAt(time.Now())) { // more fall due meanwhile
		publish(network.RoundAt(time.Now()))
	}
	var wg sync.WaitGroup
	wg.Go(func() { publish(last) })
	c := api.Config{
		Chain: chain, Store: history, Pool: pool.New(chain, history, nil), Listener: listener, CaughtUp: func() bool { return true },
		OnReader: func() {}, Status: func() []byte { return nil }, Evidence: func(string) []byte { return nil },
		TakesClaims: func() bool { return true },
		Postmark: func(s spec.SignedSlip) (spec.Postmark, error) { // for any numbers, and for a round that is not sealed
			if time.Until(network.Due(s.Round)) <= network.Period() {
				return nil, slips.ErrLate
			}
			return network.Postmark(s.Slip), nil
		},
		Retired: true, // it seals each block only when its rounds are due, and not a lookahead before
	}
	network.TakeFrom(c.Pool.Offer)
	wg.Go(func() { check(api.Serve(ctx, c)) })
	return "http://" + listener.Addr().String(), func() {
		cancel()
		wg.Wait()
		check(history.Close())
	}
}

// PutSeal stores the seal of a height and the tip after it, with their shares and claims.
func PutSeal(network *chaintest.Network, history *store.Store, height uint64) {
	var shares []*spec.EncryptedShares
	for epoch := network.FirstEpoch(height); epoch < network.FirstEpoch(height+2); epoch++ {
		shares = append(shares, network.Shares(epoch))
	}
	check(history.PutShares(shares...))
	check(history.PutClaims(height, network.Record(height), network.Record(height+1)))
	check(history.PutHandovers(network.Handovers(1)[:network.CommitteeOfHeight(height+2).Number]...))
	check(history.PutTip(network.Block(height+1), network.Seal(height)))
}

func check(err error) { chaintest.Must(0, err) }
