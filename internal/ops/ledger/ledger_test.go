package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/ops/export"
	"tallyglass.example/tallyglass/internal/ops/ledger"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A block has 4 rounds and a tile 120, so at round 365 three tiles are final, which are 90 blocks.
const newest = 365

// network has draws of two organisers. Some reach a block late, and some have rivals or come twice.
var network = sync.OnceValues(func() (*chaintest.Network, []registry.ID) {
	n := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	random := rand.New(rand.NewPCG(1, 2))
	var ids []registry.ID
	for i := range 40 {
		closes, organiser := n.Due(1+random.Uint64N(280)), []string{"ours", "other"}[i%2]
		claim := chaintest.Claim(n.Hash(), organiser, fmt.Sprint(i), closes, "list")
		height := claim.ID(n.Hash()).FirstHeight(n.Params) + random.Uint64N(8)
		n.Register(height, claim)
		n.Register(height+1+random.Uint64N(5), chaintest.Claim(n.Hash(), organiser, fmt.Sprint(i), closes, fmt.Sprint(i%4)))
		n.Register(height+6, claim)
		if organiser == "ours" {
			ids = append(ids, claim.ID(n.Hash()))
		}
	}
	slices.SortFunc(ids, registry.ID.Compare)
	return n, ids
})

func ours() ledger.Query {
	return ledger.Query{Organiser: chaintest.Claim(spec.Hash{}, "ours", "", time.Time{}, "").Organiser}
}

// memory is a source whose records a test can change.
type memory struct {
	*chaintest.Network
	change func(height uint64, r *registry.Record)
}

func (memory) Heights(context.Context) (uint64, uint64, error) { return 1, 90, nil }

func (m memory) Header(_ context.Context, height uint64) (spec.Header, error) {
	return m.Seal(height).Epochs[0].Header, nil
}

func (memory) Value(context.Context, uint64) (spec.Hash, error) {
	return spec.Hash{}, errors.ErrUnsupported
}

func (m memory) Claims(_ context.Context, from, count uint64) (records []*registry.Record, _ error) {
	for height := from; height < from+min(count, 7); height++ {
		r := chaintest.Must(registry.ParseRecord(m.Record(height).Bytes()))
		if m.change != nil {
			m.change(height, r)
		}
		records = append(records, r)
	}
	return records, nil
}

func expect(t *testing.T, source ledger.Source, q ledger.Query) *ledger.Ledger {
	t.Helper()
	n, ids := network()
	l, err := ledger.Read(t.Context(), n.Chain, source, q)
	if err != nil {
		t.Fatal(err)
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id registry.ID) bool {
		return id.Closes().Before(l.From) || (!q.To.IsZero() && id.Closes().After(q.To))
	})
	if len(l.Entries) != len(ids) {
		t.Fatalf("%v lists %d draws of %d", q, len(l.Entries), len(ids))
	}
	for i, e := range l.Entries {
		if stamp := n.Stamp(ids[i], 90); e.ID != ids[i] || e.Claim != *stamp.Claim || e.Round != stamp.Round || e.Rivals != 1 {
			t.Fatalf("entry %d is %+v, and its stamp says round %d", i, e, stamp.Round)
		}
	}
	return l
}

func TestEveryRangeListsWhatTheStampsSay(t *testing.T) {
	n, ids := network()
	if l := expect(t, memory{Network: n}, ours()); len(l.Entries) != 20 || l.Final {
		t.Errorf("the whole list is %+v", l)
	}
	for i, first := range ids {
		for _, last := range ids[i:] {
			q := ours()
			q.From, q.To = first.Closes(), last.Closes()
			expect(t, memory{Network: n}, q)
		}
	}
}

func TestNoClaimCanBeLeftOut(t *testing.T) {
	n, _ := network()
	for hidden := uint64(1); hidden <= 90; hidden++ {
		if len(n.Record(hidden).Claims) == 0 {
			continue
		}
		// The cleverer liar also mends every later link.
		for _, mends := range []bool{false, true} {
			var reached spec.Hash
			liar := memory{n, func(height uint64, r *registry.Record) {
				if height == hidden {
					r.Claims = r.Claims[1:]
				}
				if mends {
					r.Before = reached
				}
				reached = r.Hash(n.Hash())
			}}
			if _, err := ledger.Read(t.Context(), n.Chain, liar, ours()); !errors.Is(err, spec.ErrInvalid) {
				t.Fatalf("without a claim of block %d: %v", hidden, err)
			}
		}
	}
}

func TestAMirrorAndItsExportGiveOneList(t *testing.T) {
	n, _ := network()
	url, stop := apitest.Live(n, newest)
	defer stop()
	remote := audit.NewRemote(n.AtGenesis(), chaintest.Must(upstream.New(url)))
	expect(t, ledger.Mirrors{Remote: remote}, ours())

	folder := export.Folder{Dir: t.TempDir(), Chain: n.Hash()}
	grow := func(first, last uint64, withClaims bool) *export.Export {
		job := export.Job{Remote: remote, Dir: folder.Dir, First: first, Last: last, WithClaims: withClaims}
		chaintest.Must(job.Run(t.Context()))
		return chaintest.Must(folder.Open(t.Context()))
	}
	if _, err := ledger.Read(t.Context(), n.Chain, grow(121, 240, false), ours()); err == nil {
		t.Error("an export with no claims gave a list")
	}
	grow(121, 240, true)
	later, early := grow(0, 0, false), ours()
	if l := expect(t, later, ours()); l.From != n.Due(121) || len(l.Entries) == 0 {
		t.Errorf("an export that begins late gives %+v", l)
	}
	early.From = n.Due(100)
	if _, err := ledger.Read(t.Context(), n.Chain, later, early); err == nil {
		t.Error("an export that begins late gave an earlier list")
	}
	whole := grow(1, 0, false)
	expect(t, whole, ours())

	path := folder.Path(spec.ClaimsFile(1))
	for _, spoil := range []func(){func() { apitest.Flip(path, 5) }, func() { os.Remove(path) }} {
		spoil()
		_, listErr := ledger.Read(t.Context(), n.Chain, whole, ours())
		_, err := whole.CheckTiles(t.Context(), new(export.Progress), new(audit.Signers))
		if !errors.Is(listErr, spec.ErrInvalid) || !errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), path) {
			t.Errorf("with spoilt claims, the list says %v, and the check %v", listErr, err)
		}
	}
}

// BenchmarkClaims reads full blocks from memory, which shows what the hashing costs.
func BenchmarkClaims(b *testing.B) {
	n := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 1})
	for i := range 90 * registry.MaxClaims {
		n.Register(uint64(1+i%90), registry.Signed{Claim: registry.Claim{Wait: uint32(i)}})
	}
	n.Seal(90)
	for b.Loop() {
		chaintest.Must(ledger.Read(b.Context(), n.Chain, memory{Network: n}, ours()))
	}
	b.ReportMetric(90*float64(b.N)/b.Elapsed().Seconds(), "blocks/s")
}
