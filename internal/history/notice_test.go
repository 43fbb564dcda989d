package history

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestABlockComesWithItsNoticeOrNotAtAll(t *testing.T) {
	net := smallNetwork()
	changes := spec.Changes{Renewals: net.Renew(4, 1)}
	notice := net.Announce(3, changes)
	from := emptyStore(t, net.AtGenesis()).fill(t, net, 2, 0)
	for epoch := net.FirstEpoch(3); epoch < net.FirstEpoch(4); epoch++ {
		chaintest.Must(0, from.Store.PutShares(net.Shares(epoch)))
	}
	chaintest.Must(0, from.Store.PutClaims(3, net.Record(3)))
	if chaintest.Must(0, from.Store.PutTip(net.Block(3), net.Seal(2))); from.Store.HasTip() {
		t.Error("the store shows a tip without its notice")
	}
	chaintest.Must(0, from.Store.PutTipWithNotice(net.Block(3), notice, net.Seal(2)))
	a, to := from.read(Blocks, 3, 4), emptyStore(t, net.AtGenesis())
	bare, flipped := a.Records[:len(a.Records)-len(notice)], slices.Clone(a.Records)
	flipped[len(flipped)-1] ^= 1
	for name, record := range map[string][]byte{
		"no notice": bare, "another": flipped, "a byte more": append(slices.Clone(a.Records), 0),
		"a byte less": a.Records[:len(a.Records)-1],
	} {
		if err := to.take(&Answer{a.Want, a.First, record}); !IsLie(err) {
			t.Errorf("%s: %v", name, err)
		}
	}
	chaintest.Must(0, to.take(a))
	if got, err := to.Store.Notice(3); !bytes.Equal(got, notice) {
		t.Errorf("the store lacks the notice: %v", err)
	}
	net.Change(4, changes)
	if later := from.fill(t, net, 5, 0).read(Blocks, 3, 4); !bytes.Equal(later.Records, a.Records) {
		t.Error("once the block is sealed, it is given without its notice")
	}
}

// replacedThird returns a history whose third block was certified, and then replaced by the one of smallNetwork.
func replacedThird() *chaintest.Network {
	old := smallNetwork()
	old.Block(2)
	return old.DealOtherwise()
}

func TestASealReplacesATipThatAResumeHasReplaced(t *testing.T) {
	net, full := small(), fullStore(t)
	for name, news := range map[string]*Answer{"a seal": full.read(Seals, 3, 4), "a block": full.read(Blocks, 4, 5)} {
		t.Run(name, func(t *testing.T) {
			dir, pending := t.TempDir(), t.TempDir()
			open := func() *Checker {
				s := chaintest.Must(store.OpenMember(dir, pending, net.Chain, slog.New(slog.DiscardHandler)))
				return &Checker{Chain: net.Chain, Store: s}
			}
			k := open().fill(t, small(), 1, 0)
			old := emptyStore(t, net.Chain).fill(t, replacedThird(), 3, 0)
			chaintest.Must(0, k.take(old.read(Blocks, 2, 3)))
			chaintest.Must(0, k.take(old.read(Blocks, 3, 4)))
			if err := k.take(full.read(Blocks, 3, 4)); err == nil {
				t.Error("a block that is only certified replaced the tip")
			}
			chaintest.Must(0, k.take(news))
			chaintest.Must(0, k.Store.Close())
			k = open() // the old tip's file may still hold the old seal
			defer func() { k.Store.Close() }()
			if holes := k.Store.Missing(store.Seals); !slices.Equal(holes, []store.Span{{First: 2, End: 3}}) {
				t.Fatalf("the seals that it lacks are %v", holes)
			}
			if err := k.take(old.read(Seals, 2, 3)); !IsLie(err) {
				t.Errorf("the old seal gave %v", err)
			}
			chaintest.Must(0, k.take(full.read(Seals, 2, 3)))
			for _, part := range []Part{Commitments, Shares} {
				chaintest.Must(0, k.take(full.read(part, net.FirstEpoch(3), net.FirstEpoch(4))))
			}
			chaintest.Must(0, k.take(full.read(Claims, 3, 4)))
			chaintest.Must(0, k.Store.Close())
			if k = open(); !bytes.Equal(k.read(Blocks, 3, 4).Records, full.read(Blocks, 3, 4).Records) {
				t.Error("it does not give the new block")
			}
		})
	}
}

// The store has served a round of the third block, and has lost its seal and all later ones.
func TestABlockThatWasSealedIsReplacedOnlyByOneThatALaterBlockProves(t *testing.T) {
	net, k := small(), emptyStore(t, small().Chain)
	round := net.RoundsThrough(2) + 1
	chaintest.Must(0, k.Store.PutSeals(net.Seal(2)))
	chaintest.Must(0, k.Store.PutOpenings(round, net.Open(round).Proof.Opening))
	if err := k.take(&Answer{Want{Seals, 3, 4}, 3, replacedThird().Seal(3).Bytes()}); !errors.Is(err, ErrUnlinked) {
		t.Errorf("another block's seal gave %v", err)
	}
}
