package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestARealRoundComesBackFromARealDisk(t *testing.T) {
	network, dir := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2}), t.TempDir()
	s := chaintest.Must(Open(dir, network.Chain, quiet))
	want := network.Open(7)
	must(t, errors.Join(s.PutSeals(network.Seal(2)), s.PutOpenings(7, want.Proof.Opening), s.Close()))
	s = chaintest.Must(Inspect(dir, network.Chain, quiet))
	defer s.Close()
	if got, err := s.Round(7); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("round 7 is wrong (error: %v)", err)
	}
	path, offset := Locate(dir, network.Chain, Openings, 7)
	if !bytes.HasPrefix(chaintest.Must(os.ReadFile(path))[offset:], want.Proof.Opening[:]) {
		t.Error("the opening is not where Locate says")
	}
	if s.PutSeals(network.Seal(1)) == nil {
		t.Error("Inspect let a write through")
	}
}

func TestTheNewestMayComeFirst(t *testing.T) {
	d := newMemDisk()
	s := openOn(t, d)
	if tip, err := s.Tip(); tip != nil || err != nil || len(s.Missing(Shares)) > 0 {
		t.Errorf("an empty store has a tip or a hole (error: %v)", err)
	}
	must(t, errors.Join(certify(s, 10), s.PutOpenings(250, openings(Span{250, 252})...), certify(s, 4)))
	for _, s := range []*Store{s, openOn(t, d.afterPowerCut(nil))} {
		if h := s.Head(); h.Round != 251 || h.Sealed != 9 || h.Certified != 10 || readAll(t, s).tip != 10 {
			t.Errorf("the head is %+v", h)
		}
		for kind, want := range map[Kind][]Span{
			Seals: {{1, 3}, {4, 9}}, Openings: {{1, 250}}, Commitments: {{0, 6}, {8, 18}}, Shares: {{0, 6}, {8, 18}},
			Claims: {{1, 4}, {5, 10}},
		} {
			if got := s.Missing(kind); !slices.Equal(got, want) {
				t.Errorf("%s %v are missing, want %v", kind, got, want)
			}
		}
		for want, errs := range map[error][]error{
			ErrMissing: {second(s.Round(249)), second(s.Openings(249, 251)), second(s.Seal(8)), second(s.Shares(0)), second(s.Claims(9))},
			ErrNotFound: {
				second(s.Round(0)), second(s.Round(252)), second(s.Openings(251, 252)),
				second(s.Seal(0)), second(s.Seal(10)), second(s.Epoch(18)), second(s.Shares(20)), second(s.Claims(0)), second(s.Claims(11)),
				second(s.Round(math.MaxUint64)), second(s.Epoch(math.MaxUint64)),
			},
		} {
			for i, err := range errs {
				if !errors.Is(err, want) || errors.Is(err, ErrDamaged) {
					t.Errorf("read %d gave %v, want %v", i, err, want)
				}
			}
		}
	}
	must(t, refill(s))
	wantWhole(t, s)
}

func TestASoundRecordIsNeverWrittenAgain(t *testing.T) {
	d := history(t, 2)
	s := openOn(t, d)
	changed, other := s.Head().Changed, seal(1)
	other.NextCertificate[0]++
	d.before = func(op, path string) error {
		if isWrite(op) {
			t.Errorf("%s %s", op, path)
		}
		return nil
	}
	must(t, errors.Join(s.PutSeals(other), s.PutOpenings(1, make([]spec.Opening, 56)...)))
	must(t, errors.Join(certify(s, 2), certify(s, 3)))
	wantWhole(t, s)
	if isClosed(changed) {
		t.Error("the head changed")
	}
}

func TestMisshapenRecordsAreRefused(t *testing.T) {
	s := openOn(t, newMemDisk())
	must(t, s.PutClaims(1, claims(1))) // or every tip of that height would be refused, whatever its shape
	short, shifted := seal(1), seal(1)
	short.Epochs[1].V = nil
	shifted.Epochs[0].Header.Epoch = 1
	for name, err := range map[string]error{
		"round 0":              s.PutOpenings(0, spec.Opening{}),
		"a round too far":      s.PutOpenings(math.MaxUint64, spec.Opening{}),
		"a short seal":         s.PutSeals(short),
		"a shifted seal":       s.PutSeals(shifted),
		"a short tip":          s.PutTip(short.Epochs),
		"a tip with no claims": s.PutTip(seal(2).Epochs),
		"claims at height 0":   s.PutClaims(0, claims(1)),
		"too many claims":      s.PutClaims(1, &registry.Record{Claims: make([]registry.Claim, registry.MaxClaims+1)}),
		"half a tip":           s.PutTip(seal(1).Epochs[:1]),
		"too short shares":     s.PutShares(&spec.EncryptedShares{Encrypted: []byte{1}}),
	} {
		if err == nil {
			t.Errorf("%s was stored", name)
		}
	}
	must(t, grow(s, 1))
	wantWhole(t, s)
}

// Most blocks have few claims, and must not cost the disk as much as a full one.
func TestClaimsTakeOnlyTheSectorsThatTheyFill(t *testing.T) {
	for count, sectors := range map[int]int{0: 1, 21: 1, 22: 2, registry.MaxClaims: 7} {
		d := newMemDisk()
		s := openOn(t, d)
		must(t, s.PutClaims(2, &registry.Record{Claims: make([]registry.Claim, count)}))
		table := s.tables[Claims]
		if size := len(d.files[table.path(2)].stored) - int(table.offset(2)); size != sectors*sectorSize {
			t.Errorf("%d claims took %d bytes", count, size)
		}
		got, err := openOn(t, d.afterPowerCut(nil)).Claims(2)
		if err != nil || len(got.Claims) != count {
			t.Errorf("%d claims did not come back (error: %v)", count, err)
		}
	}
}

func TestOpenLeavesAloneWhatIsNotItsOwn(t *testing.T) {
	dir := t.TempDir()
	s := chaintest.Must(Open(dir, chain, quiet))
	must(t, grow(s, 1))
	if _, err := Open(dir, chain, quiet); !errors.Is(err, ErrInUse) {
		t.Errorf("a second Open: %v", err)
	}
	must(t, s.Close())
	other := chaintest.New(2, 4, spec.Params{}).Chain
	for _, err := range []error{second(Open(dir, other, quiet)), second(OpenMember(t.TempDir(), dir, other, quiet))} {
		if err == nil || !strings.Contains(err.Error(), "it holds chain") {
			t.Errorf("another chain: %v", err)
		}
	}
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.ENOSPC, syscall.EMFILE, syscall.EROFS} {
		d := history(t, 1)
		d.before = func(_, path string) error {
			if filepath.Dir(path) == "/data/openings" {
				return errno
			}
			return nil
		}
		if err := newStore(d, "/data", chain, quiet, small).load(); !errors.Is(err, errno) {
			t.Errorf("%v gave %v", errno, err)
		}
	}
	s = chaintest.Must(Open(dir, chain, quiet))
	defer s.Close()
	if wantWhole(t, s); s.Head().Round != blockRounds {
		t.Errorf("it holds %d rounds", s.Head().Round)
	}
}

func TestPruning(t *testing.T) {
	d := history(t, 10)
	s := openOn(t, d)
	files := len(d.children("/data/shares"))
	atEveryWrite(t, d, s, func() error { return s.PruneShares(9) }, func(seen view) {
		after := openOn(t, d.afterPowerCut(nil))
		wantKept(t, after, seen)
		if metric(t, after, "damaged_records_total", Shares) > 0 {
			t.Error("pruning was taken for damage")
		}
	})
	d.before = nil
	must(t, errors.Join(s.PutShares(shares(2)), s.Scrub(t.Context())))
	for _, epoch := range []uint64{2, 8} {
		if _, err := s.Shares(epoch); !errors.Is(err, ErrPruned) || second(s.Commitments(epoch)) != nil {
			t.Errorf("pruned shares: %v", err)
		}
	}
	wantWhole(t, s)
	if left := len(d.children("/data/shares")); left != files-9/int(s.tables[Shares].eraOf(0).perFile) {
		t.Errorf("%d of %d files are left", left, files)
	}

	must(t, errors.Join(s.PruneShares(19), s.Close()))
	s = openOn(t, d) // by an operator who now wants them all
	if held := s.Held(Shares); !slices.Equal(held, []Span{{19, 22}}) {
		t.Errorf("after a restart it holds shares %v", held)
	}
	must(t, refill(s))
	must(t, second(s.Shares(0)))
	if openMemberOn(t, d).PruneShares(1) == nil {
		t.Error("a member's shares were pruned")
	}
}

// A reader that follows the head must never be told of a hole where there is none.
func TestReadersWritersAndTheScrubAtOnce(t *testing.T) {
	s := openMemberOn(t, newMemDisk())
	done := make(chan struct{})
	var group sync.WaitGroup
	for _, read := range []func() error{
		func() error { return second(s.Round(s.Head().Round + 1)) },
		func() error { return second(s.Seal(s.Head().Sealed + 1)) },
		func() error { return second(s.Tip()) },
		func() error { return s.Scrub(t.Context()) },
	} {
		group.Go(func() {
			for !isClosed(done) {
				if err := read(); err != nil && !errors.Is(err, ErrNotFound) {
					t.Error(err)
				}
			}
		})
	}
	err := grow(s, 12)
	close(done)
	group.Wait()
	must(t, err)
	wantWhole(t, s)
}

func TestSpansAgreeWithBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	of := func(bits uint32) (set spans) {
		for i := range uint64(32) {
			set = set.push(Span{i, i + uint64(bits>>i&1)})
		}
		return set
	}
	for range 2000 {
		a, b := random.Uint32(), random.Uint32()&random.Uint32()
		if !slices.Equal(of(a).union(of(b)), of(a|b)) || !slices.Equal(of(a).minus(of(b)), of(a&^b)) ||
			!slices.Equal(of(a).within(Span{8, 16}), of(a&0xff00)) || of(a).covers(Span{4, 6}) != (a&0x30 == 0x30) {
			t.Fatalf("%b and %b", a, b)
		}
	}
}
