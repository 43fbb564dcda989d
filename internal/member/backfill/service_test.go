package backfill

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	newestHeight = 4
	newestRound  = 9
)

var small = sync.OnceValue(func() *chaintest.Network {
	return chaintest.New(1, 7, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
})

func emptyStore(t *testing.T, dir string) *store.Store {
	s := chaintest.Must(store.Open(dir, small().Chain, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { s.Close() })
	return s
}

func fullStore(t *testing.T, dir string) *store.Store {
	net, s := small(), emptyStore(t, dir)
	var errs []error
	var seals []*spec.Seal
	for epoch := range net.FirstEpoch(newestHeight + 1) {
		errs = append(errs, s.PutShares(net.Shares(epoch)))
	}
	for height := uint64(1); height < newestHeight; height++ {
		seals = append(seals, net.Seal(height))
	}
	for height := uint64(1); height <= newestHeight; height++ {
		errs = append(errs, s.PutClaims(height, net.Record(height)))
	}
	errs = append(errs, s.PutTip(net.Seal(newestHeight).Epochs, seals...))
	for round := uint64(1); round <= newestRound; round++ {
		errs = append(errs, s.PutOpenings(round, net.Open(round).Proof.Opening))
	}
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	return s
}

// namesAnotherCommittee reports whether a block's record has lost a mention of the committee. It may
// then be a true block of a later one, so it is refused, but its sender cannot be called a liar.
func namesAnotherCommittee(c *spec.Chain, record []byte) bool {
	id := c.Committee(0).ID()
	return bytes.Count(record, id[:]) < 2*(2*c.EpochsPerBlock+1) // each header has two, and a seal holds the next one too
}

func TestNoChangedByteIsStored(t *testing.T) {
	c, s := small().Chain, fullStore(t, t.TempDir())
	for part := range wire.Parts {
		h := chaintest.Must(answer(c, s, wire.WantHistory{Part: part, First: 2, End: 4}))
		if _, err := check(c, s, h); err != nil || len(h.Records) == 0 {
			t.Fatalf("part %d: a true answer of %d bytes gave %v", part, len(h.Records), err)
		}
		moved := &wire.History{Want: h.Want, First: h.First - 1, Records: h.Records}
		if _, err := check(c, s, moved); !errors.Is(err, errFalse) {
			t.Errorf("part %d was taken for other numbers: %v", part, err)
		}
		for i := 0; i < len(h.Records); i += 23 {
			h.Records[i] ^= 1
			_, err := check(c, s, h)
			excused := part == wire.PartBlock && errors.Is(err, spec.ErrUnknownCommittee) && namesAnotherCommittee(c, h.Records)
			if !errors.Is(err, errFalse) && !excused {
				t.Errorf("part %d with byte %d changed gave %v", part, i, err)
			}
			h.Records[i] ^= 1
		}
	}
}

// Colluders can hold a block's certificates first. If members took it from them without
// the seal that it decides, all would drop the old tip, and nobody could make that seal.
func TestATipNeverComesWithoutTheSealBeforeIt(t *testing.T) {
	c, from, to := small().Chain, fullStore(t, t.TempDir()), emptyStore(t, t.TempDir())
	h := chaintest.Must(answer(c, from, wire.WantHistory{Part: wire.PartBlock, First: 1, End: endless}))
	older := &wire.History{Want: h.Want, First: h.First, Records: slices.Clone(h.Records)}
	seal := small().Seal(1).Bytes()
	copy(older.Records[epochsSize(c.Committee(0)):], seal)
	if _, err := check(c, to, older); !errors.Is(err, errFalse) {
		t.Errorf("a tip with an older seal gave %v", err)
	}
	if err := chaintest.Must(check(c, to, h))(); err != nil {
		t.Fatal(err)
	}
	if _, err := to.Seal(newestHeight - 1); err != nil {
		t.Error(err)
	}
}

// A link joins one service to the others. Those of odd members change what they send.
type link struct {
	ctx      context.Context
	self     int
	services []*Service
}

func (l link) Peers() (peers []int) {
	for member := range l.services {
		if member != l.self {
			peers = append(peers, member)
		}
	}
	return peers
}

func (l link) Send(m wire.Message, to ...int) {
	for _, member := range to {
		data := wire.Encode(m)
		if h, ok := m.(*wire.History); ok && len(h.Records) > 0 && l.self%2 == 1 {
			data[len(data)-1] ^= 1
		}
		time.AfterFunc(10*time.Millisecond, func() {
			l.services[member].Deliver(l.ctx, l.self, chaintest.Must(wire.Parse(data)), len(data))
		})
	}
}

func TestServicesFillAnEmptyStoreAndRepairADamagedOne(t *testing.T) {
	small().Open(newestRound) // outside the fake clock's bubble
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		c, full, filled := small().Chain, fullStore(t, t.TempDir()), emptyStore(t, dir)
		if err := filled.PutOpenings(newestRound, small().Open(newestRound).Proof.Opening); err != nil {
			t.Fatal(err)
		}
		same := func(when string) {
			for part := range wire.Parts {
				want := wire.WantHistory{Part: part, End: endless}
				got, all := chaintest.Must(answer(c, filled, want)), chaintest.Must(answer(c, full, want))
				if !bytes.Equal(got.Records, all.Records) {
					t.Errorf("%s, part %d has %d of %d bytes", when, part, len(got.Records), len(all.Records))
				}
			}
		}
		services := runServices(t, append([]*store.Store{filled}, slices.Repeat([]*store.Store{full}, c.Size()-1)...))
		time.Sleep(5 * time.Second)
		same("after the start")
		if !services[0].Ready() {
			t.Error("it is not ready")
		}

		for _, part := range tables {
			flip(t, dir, storeKinds[part], 2)
			if _, err := read(c, filled, part, 2); !errors.Is(err, store.ErrMissing) {
				t.Fatalf("reading a damaged record of part %d gave %v", part, err)
			}
		}
		time.Sleep(time.Second)
		same("after the damage")
	})
}

func runServices(t *testing.T, stores []*store.Store) []*Service {
	services := make([]*Service, len(stores))
	for member, s := range stores {
		services[member] = New(Config{
			Verified: func(int, int) {},
			Chain:    small().Chain, Store: s, Net: link{t.Context(), member, services},
			Next: func() uint64 { return newestRound + 1 },
			OnFalseRecord: func(member int) {
				if member%2 == 0 {
					t.Errorf("honest member %d was called a liar", member)
				}
			},
		})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, s := range services {
		running.Go(func() {
			if err := s.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	return services
}

func flip(t *testing.T, dir string, kind store.Kind, number uint64) {
	path, offset := store.Locate(dir, small().Chain, kind, number)
	data := chaintest.Must(os.ReadFile(path))
	data[offset] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}
