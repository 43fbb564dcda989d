package audit_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// longBlocks are more than one batch of shares, on any number of cores.
const longBlocks = 34

func newLong() *chaintest.Network {
	return chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 2})
}

var long = sync.OnceValue(newLong)

// folderOf has the opening of round 1 in another round's place too, if one is given.
func folderOf(t *testing.T, n *chaintest.Network, spoiled uint64) audit.Folder {
	s := chaintest.Must(store.Open(t.TempDir(), n.Chain, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { s.Close() })
	var seals []*spec.Seal
	var shares []*spec.EncryptedShares
	var openings []spec.Opening
	for height := uint64(1); height <= longBlocks; height++ {
		seals, shares = append(seals, n.Seal(height)), append(shares, n.Shares(2*height-2), n.Shares(2*height-1))
		openings = append(openings, n.Open(2*height-1).Proof.Opening, n.Open(2*height).Proof.Opening)
		chaintest.Must(0, s.PutClaims(height, n.Record(height)))
	}
	openings[max(1, spoiled)-1] = openings[0]
	shares = append(shares, n.Shares(2*longBlocks), n.Shares(2*longBlocks+1))
	chaintest.Must(0, s.PutClaims(longBlocks+1, n.Record(longBlocks+1)))
	chaintest.Must(0, errors.Join(s.PutShares(shares...), s.PutTip(n.Block(longBlocks+1), seals...), s.PutOpenings(1, openings...)))
	return audit.Folder{Store: s}
}

// afar is a source that is no folder. It refuses the rounds that should not be asked for again.
type afar struct {
	audit.Source
	after uint64
}

func (a afar) Openings(ctx context.Context, from, count uint64) ([]spec.Opening, error) {
	if from <= a.after {
		return nil, errors.New("it asked again")
	}
	return a.Source.Openings(ctx, from, count)
}

func TestAnInterruptedAuditGoesOnWhereItStopped(t *testing.T) {
	path, honest := filepath.Join(t.TempDir(), "new", "bookmark"), folderOf(t, long(), 0)
	of := func(source audit.Source) audit.Audit {
		return audit.Audit{Chain: long().Chain, Source: source, First: 1, Last: 2 * longBlocks, Depth: audit.Shares,
			Signers: new(audit.Signers), Bookmark: &audit.Bookmark{Path: path}}
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var stopped uint64
	a := of(honest)
	a.Progress = func(round uint64) { stopped = round; interrupt() }
	if err := a.Run(ctx); !errors.Is(err, context.Canceled) || stopped == a.Last {
		t.Fatalf("it came to round %d: %v", stopped, err)
	}
	saved := chaintest.Must(os.ReadFile(path))
	again := func(source audit.Source, bookmark []byte) (audit.Audit, error) {
		chaintest.Must(0, os.WriteFile(path, bookmark, 0o600))
		a := of(source)
		return a, a.Run(t.Context())
	}

	whole, err := again(honest, saved[1:])
	if err != nil || whole.Bookmark.Resumed != 0 {
		t.Errorf("a damaged bookmark led to round %d: %v", whole.Bookmark.Resumed, err)
	}
	want, _ := whole.Signers.List()
	for _, source := range []audit.Source{honest, afar{honest, stopped}} {
		a, err := again(source, saved)
		if got, epochs := a.Signers.List(); err != nil || a.Bookmark.Resumed != stopped || !slices.Equal(got, want) || epochs != 2*longBlocks {
			t.Errorf("%T: it went on after round %d, with %v in %d epochs: %v", source, a.Bookmark.Resumed, got, epochs, err)
		}
	}
	if _, err := again(folderOf(t, long(), 2), saved); !errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), "round 2:") {
		t.Errorf("a folder that has changed behind the bookmark gave %v", err)
	}
	if _, err := again(afar{folderOf(t, newLong().DealOtherwise(), 0), stopped}, saved); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("another history after the bookmark gave %v", err)
	}
}
