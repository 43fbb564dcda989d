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

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const lostBlockEntry = "The block that was being voted on is lost"

func TestTheStepsForALostBlockWorkThoughOperatorsTakeThemInTurn(t *testing.T) {
	t.Parallel()
	b, lost := loseABlock(t)
	b.giveUp(b.sites, lost)
	b.awaitRoundAfter(lost, b.sites...)
}

// The one that keeps its files may be a colluder, whose operator says that it has taken the steps.
// It gives the decision to all that ask, and ann asks again after a restart.
func TestTheStepsForALostBlockWorkThoughOneMemberKeepsItsFiles(t *testing.T) {
	t.Parallel()
	b, lost := loseABlock(t)
	ann := b.sites[0]
	b.giveUp(b.sites[:2], lost)
	ann.stop()
	ann.start()
	b.giveUp(b.sites[2:3], lost)
	b.awaitRoundAfter(lost, b.sites...)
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

func stoppedBeacon(t *testing.T) *realBeacon {
	b := holdCeremony(t, "--period 500ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --lookahead 4s")
	for _, s := range b.sites {
		s.stop()
	}
	return b
}

func (s *site) genesis() *spec.Chain {
	return chaintest.Must(ceremony.LoadMembersGenesis(s.path("etc/genesis.json"), s.keys()))
}

// runHere runs the site's member in this process, with some of its settings changed.
func (s *site) runHere(adjust func(*member.Config)) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	log := slog.New(slog.NewTextHandler(s.Output(), nil)).With("site", s.name)
	peers := chaintest.Must(ceremony.OpenDirectory(s.path("etc/peers.json"), log))
	cfg := member.Config{
		Chain: s.genesis(), Record: keyfolder.RecordPath(s.keys()), Dir: s.path("server/data"),
		Listen: s.address, HTTP: s.http, Dial: peers.Dial, Contacts: peers.Names, Log: log,
	}
	adjust(&cfg)
	var running sync.WaitGroup
	running.Go(func() {
		if err := member.Run(ctx, cfg); err != nil {
			s.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	s.Cleanup(stop)
	return stop
}

// loseABlock returns running members that have all decided a block which none of them has, and its height.
func loseABlock(t *testing.T) (b *realBeacon, height uint64) {
	b = stoppedBeacon(t)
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
	decided := make([]atomic.Uint64, len(b.sites))
	for i, s := range b.sites {
		defer s.runHere(func(cfg *member.Config) {
			cfg.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
				return uncertified{out, &decided[i]}, in
			}
		})()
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

func (s *site) holdsDecision() bool {
	_, err := os.Stat(s.path("server/keys/pending/heights/commit"))
	return err == nil
}

// readersNumbers sets the runbook's variables. No folder here is old, so no reader holds more than the members have sealed.
func (s *site) readersNumbers(r status.Report) string {
	return fmt.Sprintf("HEIGHT=%d LAST_ROUND=%d LAST_SEALED=%[2]d MEMBER=http://%s; ", r.Agreement.Height, r.SealedRound, s.http)
}

// giveUp has one operator after another run the entry's command.
func (b *realBeacon) giveUp(sites []*site, height uint64) {
	script := strings.TrimSpace(documentedBlocks(b.T, lostBlockEntry)[0])
	for _, s := range sites {
		until(b.ctx, b.T, s.name+" to give the block up", func() bool {
			r := b.awaitView(s, "a status", func(status.Report) bool { return true })
			if r.Agreement.Height > height || !r.Agreement.Alarming() {
				return r.Agreement.Height > height // if enough others have
			}
			out, _ := s.shell("server", s.readersNumbers(r)+script+" --yes")
			b.Log(out) // it refuses until the other server has raised its alarm too
			return strings.Contains(out, "has given up the block")
		})
	}
}

// resume resumes those of some members that the status asks for, until one has a block at the height.
func (b *realBeacon) resume(sites []*site, height uint64) {
	until(b.ctx, b.T, "a new block after the resumes", func() (done bool) {
		for _, s := range sites {
			r := b.awaitView(s, "a status", func(status.Report) bool { return true })
			if a := r.Agreement; a.Resume != nil && a.Height == height && slices.Contains(a.Resume.Candidates, s.name) {
				out, _ := s.shell("server", s.readersNumbers(r)+plainResume)
				b.Log(out) // it refuses if enough others have resumed meanwhile
			}
			done = done || r.Agreement.Height > height
		}
		return done
	})
}

const plainResume = `tallyglass resume --yes --risk-fork --keys keys --url "$MEMBER" --height "$HEIGHT" ` +
	`--last-round "$LAST_ROUND" --last-sealed "$LAST_SEALED"`

// awaitRoundAfter waits until some members serve a round of a later block than the one at a height. They must then
// give the same bytes for that round, for those of the height, and for those that it seals.
func (b *realBeacon) awaitRoundAfter(height uint64, sites ...*site) {
	chain := sites[0].genesis()
	for round := chain.RoundsThrough(height - 1); round <= chain.RoundsThrough(height)+1; round++ {
		until(b.ctx, b.T, fmt.Sprint("all to give the same round ", round), func() bool {
			get := func(s *site) string { return fetchFrom(b.ctx, fmt.Sprint("http://", s.http, "/v1/rounds/", round)) }
			first := get(sites[0])
			return strings.Contains(first, "certificate") && !slices.ContainsFunc(sites, func(s *site) bool { return get(s) != first })
		})
	}
}
