package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

const lostBlockEntry = "The block that was being voted on is lost"

func TestTheStepsForALostBlockWorkThoughOperatorsTakeThemInTurn(t *testing.T) {
	t.Parallel()
	b, lost := loseABlock(t)
	b.takeStepsInTurn(b.sites, lost)
	for _, s := range b.sites {
		if s.holdsDecision() {
			t.Fatalf("%s has the decision for the lost block again", s.name)
		}
	}
	b.resumePast(lost)
}

// The one that keeps its files may be a colluder, whose operator says that it has taken the steps.
// This test runs alone. It is played in another process, which could take the port of another test's stopped member.
func TestTheStepsForALostBlockWorkThoughOneMemberKeepsItsFiles(t *testing.T) {
	if known.Bug(t, "UC1", `has the decision for the lost block again`) {
		return
	}
	b, lost := loseABlock(t)
	ann := b.sites[0]
	b.takeStepsInTurn(b.sites[:3], lost)
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(20 * time.Millisecond) {
		if ann.holdsDecision() {
			t.Fatal("ann has the decision for the lost block again, so she will make no other")
		}
	}
	b.resumePast(lost)
}

// uncertified is a member's links without its signatures of headers, so that a decided block is never certified.
type uncertified struct {
	wire.Network
	decided *atomic.Uint64
}

func (u uncertified) Send(message wire.Message, to ...int) {
	if signatures, ok := message.(*wire.Signatures); ok {
		u.decided.Store(signatures.Height)
	} else {
		u.Network.Send(message, to...)
	}
}

// loseABlock returns running members that have all decided a block which none of them has, and its height.
func loseABlock(t *testing.T) (b *realBeacon, height uint64) {
	b = holdCeremony(t, "--period 500ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --lookahead 4s")
	for _, s := range b.sites {
		s.stop()
	}
	height = b.decideWithoutCertifying()
	for _, s := range b.sites {
		chaintest.Must(0, os.RemoveAll(string(heightdir.Beside(s.keys()))))
		s.start()
	}
	until(b.ctx, t, "the signing records to bring the decision back", func() bool {
		return !slices.ContainsFunc(b.sites, func(s *site) bool { return !s.holdsDecision() })
	})
	return b, height
}

// decideWithoutCertifying runs the sites' members in this process, until all have decided one height.
func (b *realBeacon) decideWithoutCertifying() (height uint64) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(b.ctx)
	defer stop()
	decided := make([]atomic.Uint64, len(b.sites))
	for i, s := range b.sites {
		log := slog.New(slog.NewTextHandler(b.Output(), nil))
		peers := chaintest.Must(ceremony.OpenDirectory(s.path("etc/peers.json"), log))
		cfg := member.Config{
			Chain:  chaintest.Must(ceremony.LoadMembersGenesis(s.path("etc/genesis.json"), s.keys())),
			Record: keyfolder.RecordPath(s.keys()), Dir: s.path("server/data"),
			Listen: s.address, HTTP: s.http, Dial: peers.Dial, Contacts: peers.Names, Log: log,
			Links: func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
				return uncertified{out, &decided[i]}, in
			},
		}
		running.Go(func() {
			if err := member.Run(ctx, cfg); err != nil {
				b.Error(err)
			}
		})
	}
	until(b.ctx, b.T, "all to decide one height", func() bool {
		height = decided[0].Load()
		for i := range decided {
			if decided[i].Load() != height {
				return false
			}
		}
		return height > 0
	})
	return height
}

// holdsDecision looks where the runbook tells the operator to.
func (s *site) holdsDecision() bool {
	_, err := os.Stat(s.path("server/keys/pending/heights/commit"))
	return err == nil
}

// takeStepsInTurn has one operator after another run each block of the entry's commands, seconds apart.
// They wait for each other only between blocks.
func (b *realBeacon) takeStepsInTurn(sites []*site, height uint64) {
	for block, script := range documentedBlocks(b.T, lostBlockEntry) {
		for _, s := range sites {
			if strings.Contains(script, "systemctl disable --now") {
				s.stop()
			}
			if s.follow(lostBlockEntry, block); strings.Contains(script, "systemctl enable") {
				b.awaitView(s, "a start", func(r status.Report) bool { return r.Agreement.Height == height })
				time.Sleep(2 * time.Second)
			}
		}
	}
}

// resumePast resumes the members that the status asks for, until a round of a later block than the lost one is out.
// No folder here is old, so no reader can hold more than the members have sealed.
func (b *realBeacon) resumePast(height uint64) {
	chain := chaintest.Must(ceremony.LoadMembersGenesis(b.sites[0].path("etc/genesis.json"), b.sites[0].keys()))
	until(b.ctx, b.T, "rounds after the lost block", func() (done bool) {
		for _, s := range b.sites {
			r := b.awaitView(s, "a status", func(status.Report) bool { return true })
			if a := r.Agreement; a.Resume != nil && slices.Contains(a.Resume.Candidates, s.name) {
				out, _ := s.shell("server", fmt.Sprint("tallyglass resume --yes --keys keys --url http://", s.http,
					" --height ", a.Height, " --last-round ", r.SealedRound, " --last-sealed ", r.SealedRound))
				b.Log(out) // it refuses if enough others have resumed meanwhile
			}
			done = r.Round > chain.RoundsThrough(height)
		}
		return done
	})
}
