package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	newestHeight = 4
	newestRound  = 9
)

// peers are a member's view of three others, which hold one store. The odd ones change what they send.
type peers struct {
	*fetch.Fetcher
	t        *testing.T
	full     *store.Store
	verified atomic.Int64
	lies     atomic.Int64
}

func (*peers) Next() uint64        { return newestRound + 1 }
func (*peers) Peers() []int        { return []int{1, 2, 3} }
func (*peers) Superseded(int) bool { return false }
func (*peers) Speed() int          { return 1e7 }
func (*peers) DiskIsFull() bool    { return false }
func (*peers) Room() int           { return 1 << 20 }

func (p *peers) Verified(peer, bytes int) {
	if p.verified.Add(int64(bytes)); peer%2 == 1 {
		p.t.Errorf("liar %d was paid back", peer)
	}
}

func (p *peers) Lied(peer int) {
	if p.lies.Add(1); peer%2 == 0 {
		p.t.Errorf("honest member %d was called a liar", peer)
	}
}

func (p *peers) Tell(_ uint64, asks bool, to ...int) {
	for _, peer := range to {
		if asks {
			time.AfterFunc(10*time.Millisecond, func() { p.ReceiveHeight(peer, newestHeight, false) })
		}
	}
}

func (p *peers) Ask(peer int, want history.Want) {
	a := read(p.full, want)
	if len(a.Records) > 0 && peer%2 == 1 {
		a.Records[len(a.Records)-1] ^= 1
	}
	time.AfterFunc(10*time.Millisecond, func() {
		// This peer was not asked. If its nonsense were checked, an even member would be blamed for it.
		p.ReceiveAnswer(peer+3, &history.Answer{Want: want, First: a.First, Records: make([]byte, len(a.Records))})
		p.ReceiveAnswer(peer, a)
	})
}

func read(s *store.Store, want history.Want) *history.Answer {
	return chaintest.Must(history.Read(net.Chain, s, want, history.PeerAnswer))
}

func openStore(t *testing.T, dir string) *store.Store {
	s := chaintest.Must(store.Open(dir, net.Chain, apitest.Quiet))
	t.Cleanup(func() { s.Close() })
	return s
}

func fullStore(t *testing.T) *store.Store {
	s := openStore(t, t.TempDir())
	var err error
	for height := uint64(1); height <= newestHeight; height++ {
		err = errors.Join(err, s.PutShares(net.Shares(2*height-2), net.Shares(2*height-1)), s.PutClaims(height, net.Record(height)))
	}
	err = errors.Join(err, s.PutTip(net.Block(newestHeight), net.Seal(1), net.Seal(2), net.Seal(3)))
	for round := uint64(1); round <= newestRound; round++ {
		err = errors.Join(err, s.PutOpenings(round, apitest.Round(round).Proof.Opening))
	}
	chaintest.Must(0, err)
	return s
}

func TestPeersFillAnEmptyStoreAndRepairADamagedOne(t *testing.T) {
	fullStore(t) // so that the chain is made outside the fake clock's bubble
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		filled, p := openStore(t, dir), &peers{t: t, full: fullStore(t)}
		chaintest.Must(0, filled.PutOpenings(newestRound, apitest.Round(newestRound).Proof.Opening))
		same := func(when string) {
			for part := range history.Parts {
				want := history.Want{Part: part, End: history.Endless}
				if got, all := read(filled, want), read(p.full, want); !bytes.Equal(got.Records, all.Records) {
					t.Errorf("%s, it has %d of %d bytes of %s", when, len(got.Records), len(all.Records), part)
				}
			}
		}
		honest := fetch.Witness{Name: "honest", Ask: func(context.Context, []uint64, func([]*spec.Handover) error) (fetch.Word, error) {
			return fetch.Word{Committee: net.Newest().ID()}, nil
		}}
		hearings := fetch.NewHearings(fetch.Verifier{Chain: net.Chain, Witnesses: func() []fetch.Witness { return []fetch.Witness{honest} }})
		p.Fetcher = fetch.New(fetch.Config{Chain: net.Chain, Store: filled, Member: p, Log: apitest.Quiet, Hearings: hearings})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { chaintest.Must(0, p.Run(t.Context())) })
		time.Sleep(5 * time.Second)
		same("after the start")
		if !p.Ready() || p.verified.Load() == 0 || p.lies.Load() == 0 {
			t.Errorf("ready is %v, after %d true bytes and %d lies", p.Ready(), p.verified.Load(), p.lies.Load())
		}

		for _, part := range history.Tables {
			apitest.Damage(dir, part.Kind(), 2)
		}
		chaintest.Must(0, filled.Scrub(t.Context()))
		if slices.ContainsFunc(history.Tables, func(p history.Part) bool { return len(filled.Missing(p.Kind())) == 0 }) {
			t.Fatal("some damage was not found")
		}
		time.Sleep(time.Second)
		same("after the damage")
	})
}
