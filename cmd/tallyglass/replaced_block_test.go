package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// In each of these, dan alone holds a certified block. The other three lose it, with their records, and make another.
type hiding struct {
	*realBeacon
	three  []*site
	dan    *site
	height uint64
	hidden *spec.Chain // with dan's lineage
}

func isPlain(*agree.Block) bool { return true }

// handsOver holds for all the blocks of a height or for none, so it does not matter which is decided.
func handsOver(b *agree.Block) bool {
	return len(b.Changes) > 0 && !slices.ContainsFunc(b.Claims, func(c registry.Signed) bool { return c.IsNotice() })
}

// hideABlock returns stopped members. The block is the first that suits, once meanwhile has begun.
func hideABlock(t *testing.T, suits func(*agree.Block) bool, meanwhile func(*realBeacon)) *hiding {
	b := stoppedBeacon(t)
	h := &hiding{realBeacon: b, three: b.sites[:3], dan: b.sites[3], hidden: b.sites[3].genesis()}
	var height atomic.Uint64
	var stops []func()
	for _, s := range b.sites {
		stops = append(stops, s.runHere(func(cfg *member.Config) {
			if s != h.dan {
				keepFromDan(cfg, &height, suits)
			}
		}))
	}
	meanwhile(b)
	b.awaitView(h.dan, "dan to hold the block", func(r status.Report) bool {
		h.height = height.Load()
		return h.height > 0 && r.SealedRound >= h.hidden.RoundsThrough(h.height-1)
	})
	for _, stop := range slices.Backward(stops) {
		stop()
	}
	chaintest.Must(0, store.LoadLineage(h.dan.path("server/data/store"), h.hidden))
	for _, s := range h.three {
		for _, lost := range []string{string(heightdir.Beside(s.keys())), keyfolder.RecordPath(s.keys()), keyfolder.RequestsPath(s.keys())} {
			chaintest.Must(0, os.RemoveAll(lost))
		}
	}
	return h
}

// keepFromDan has a member learn of no certificate from the first suitable block on, and never call dan.
func keepFromDan(cfg *member.Config, height *atomic.Uint64, suits func(*agree.Block) bool) {
	dial := cfg.Dial
	cfg.Dial = func(ctx context.Context, name string) (net.Conn, error) {
		if name == "dan" {
			return nil, net.ErrClosed
		}
		return dial(ctx, name)
	}
	cfg.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
		blocks := whole.Watch(cfg.Chain)
		return out, func(ctx context.Context, from int, message wire.Message, size int) {
			if _, m := blocks.Heard(from, message); m != nil {
				if block, err := agree.ParseBlock(cfg.Chain.Committee(0), m.Height, m.Block); err == nil && suits(block) {
					height.CompareAndSwap(0, m.Height)
				}
			}
			switch m := message.(type) {
			case *wire.Signatures:
				if m.Height == height.Load() {
					return
				}
			case *wire.History:
				if height.Load() > 0 && (m.Want.Part != history.Blocks || m.First >= height.Load()) {
					return
				}
			case *wire.Lineage:
				return
			}
			in(ctx, from, message, size)
		}
	}
}

func renewAnn(b *realBeacon) {
	ann := b.sites[0]
	b.awaitView(ann, "a start", func(status.Report) bool { return true })
	ann.wants("fingerprint", "tallyglass renew")
	ann.follow("The yearly renewal", 1)
	ann.copy(ann.path("offline/*.json"), ann.path("server"))
	ann.wants("", "tallyglass submit renewal.ann.json")
}

// serveAlone has a member serve what it holds, out of the other members' reach.
func (s *site) serveAlone() (stop func()) {
	return s.runHere(func(cfg *member.Config) {
		cfg.Listen, cfg.Dial = freeAddress(), func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	})
}

func (h *hiding) startThree() {
	for _, s := range h.three {
		s.start()
	}
}

// followBoth starts an empty mirror that lists dan too, and waits until it gives a round of a height.
func (h *hiding) followBoth(height uint64) {
	address, round := freeAddress(), h.hidden.RoundsThrough(height)
	args := []string{"tallyglass", "mirror", "--chain", h.hidden.Hash().String(), "--dir", h.TempDir(), "--http", address}
	for _, s := range h.sites {
		args = append(args, "--upstream", "http://"+s.http)
	}
	mirror := start(h.ctx, h.T, args...)
	defer mirror.Wait()
	defer mirror.Process.Kill()
	until(h.ctx, h.T, "the mirror to pass the handover", func() bool {
		path := fmt.Sprint("/v1/rounds/", round)
		given := fetchFrom(h.ctx, "http://"+address+path)
		return strings.Contains(given, "certificate") && given == fetchFrom(h.ctx, "http://"+h.three[0].http+path)
	})
}

func giveHandover(s *site, from *spec.Chain) {
	history := chaintest.Must(store.Open(s.path("server/data/store"), s.genesis(), apitest.Quiet))
	chaintest.Must(0, history.PutHandovers(from.Handovers(1)...))
	chaintest.Must(0, history.Close())
}

// Nobody shows the handover to the operators, and its request is gone.
func TestAResumeUndoesNoHandover(t *testing.T) {
	t.Parallel()
	h := hideABlock(t, handsOver, renewAnn)
	reader := chaintest.Must(beacon.ParseInfo(h.hidden.Info()))
	if err := reader.VerifyLineage(h.hidden.LineageJSON(1, false)); err != nil || h.hidden.HandoverHeight() != h.height {
		t.Fatalf("dan has no handover of height %d: %v", h.height, err)
	}
	stopDan := h.dan.serveAlone()
	h.startThree()
	h.resume(h.three, h.height)
	h.awaitRoundAfter(h.height, h.three...)
	now := h.three[0].genesis()
	chaintest.Must(0, store.LoadLineage(h.three[0].path("server/data/store"), now))
	if now.Newest().ID() != h.hidden.Newest().ID() || now.Newest().Handover().Header == h.hidden.Newest().Handover().Header {
		t.Fatal("the block was not replaced by another that names the same committee")
	}

	t.Run("AReaderOfTheReplacedHandoverGetsLaterRounds", func(t *testing.T) {
		c := chaintest.Must(client.New(reader, []string{"http://" + h.three[0].http}))
		if _, err := c.Get(h.ctx, now.RoundsThrough(h.height)+1); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("ItsHolderEndsNoMirror", func(*testing.T) { h.followBoth(h.height + 1) })
	stopDan()
	t.Run("ItFoolsNoEmptyMember", func(*testing.T) {
		chaintest.Must(0, os.RemoveAll(h.dan.path("server/data")))
		chaintest.Must(0, os.RemoveAll(h.dan.path("server/keys/pending")))
		giveHandover(h.dan, h.hidden)
		h.dan.start()
		h.awaitRoundAfter(h.height, h.sites...)
	})
}

// The new block gives notice of a renewal, where the old one was plain. In the end dan comes back with his.
func TestAPlainBlockThatAResumeReplacedEndsNoMirror(t *testing.T) {
	t.Parallel()
	h := hideABlock(t, isPlain, func(*realBeacon) {})
	stopDan := h.dan.serveAlone()
	h.startThree()
	renewAnn(h.realBeacon)
	h.resume(h.three, h.height)
	h.awaitCommittee(h.three[0], 1, "ann bea cy")
	h.followBoth(h.height + 3)
	stopDan()
	h.dan.start()
	h.awaitRoundAfter(h.height, h.sites...)
}

// Every honest member holds the handover, and none its block.
func TestTheChainGoesOnPastAHandoverWhoseBlockIsLost(t *testing.T) {
	t.Parallel()
	h := hideABlock(t, handsOver, renewAnn)
	for _, s := range h.three {
		giveHandover(s, h.hidden)
	}
	h.startThree()
	ann := h.three[0]
	r := h.awaitView(ann, "the alarm", func(r status.Report) bool { return r.Agreement.Alarming() && r.Lost != "" })
	ann.wants("see --give-up", ann.readersNumbers(r)+"! "+plainResume)
	h.giveUp(h.three, h.height)
	h.awaitRoundAfter(h.height, h.three...)
	h.awaitCommittee(ann, 1, "ann bea cy")
}

// Dan is gone for good. The others lose their data while their tip holds a notice, and nobody has the request any more.
func TestANoticeComesBackFromAMirror(t *testing.T) {
	t.Parallel()
	h := hideABlock(t, handsOver, renewAnn)
	ann, address := h.three[0], freeAddress()
	stopAnn := ann.serveAlone()
	mirror := start(h.ctx, t, "tallyglass", "mirror", "--chain", h.hidden.Hash().String(), "--dir", t.TempDir(),
		"--http", address, "--upstream", "http://"+ann.http)
	defer mirror.Wait()
	defer mirror.Process.Kill()
	until(h.ctx, t, "the mirror to hold the tip", func() bool {
		path := fmt.Sprintf("/v1/history/blocks/%d/%d", h.height-1, h.height)
		block := fetchFrom(h.ctx, "http://"+address+path)
		return len(block) > 1000 && block == fetchFrom(h.ctx, "http://"+ann.http+path)
	})
	for _, s := range slices.Backward(h.three) {
		if s == ann {
			stopAnn() // only now, since the others' restores show that the mirror has all her past too
		}
		chaintest.Must(0, os.RemoveAll(s.path("server/data")))
		chaintest.Must(0, os.RemoveAll(s.path("server/keys/pending")))
		until(h.ctx, t, "a restore", func() bool {
			out, err := s.shell("server", "tallyglass restore --config /etc/tallyglass/tallyglass.toml --from http://"+address)
			t.Log(out)
			return err == nil
		})
	}
	h.startThree()
	h.resume(h.three, h.height)
	h.awaitCommittee(ann, 1, "ann bea cy")
	now := ann.genesis()
	if chaintest.Must(0, store.LoadLineage(ann.path("server/data/store"), now)); now.Newest().ID() != h.hidden.Newest().ID() {
		t.Error("the notice was not carried out as it was given")
	}
}
