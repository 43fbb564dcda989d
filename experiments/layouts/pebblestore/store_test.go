package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The chain has 2 rounds an epoch, and 4 a block.
var (
	net   = chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	quiet = slog.New(slog.DiscardHandler)
	seals = memo(net.Seal)
	round = memo(net.Open)
)

func memo[T any](f func(uint64) T) func(uint64) T {
	var known sync.Map
	return func(n uint64) T {
		v, ok := known.Load(n)
		if !ok {
			v, _ = known.LoadOrStore(n, f(n))
		}
		return v.(T)
	}
}

func shares(epoch uint64) *spec.EncryptedShares {
	_, set := net.Epoch(epoch)
	return &spec.EncryptedShares{Epoch: epoch, Commitments: set.Commitments, Encrypted: set.Shares}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openOn(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := open(disk{fs, func() { panic("the store stopped the process") }}, ample, "/", net.Chain, quiet)
	must(t, err)
	return s
}

// grow does what a member or a mirror does, until the store holds a round.
// It calls wrote after each write.
func grow(s *Store, member bool, through uint64, wrote func()) (err error) {
	step := func(e error) bool {
		if err = e; err == nil && wrote != nil {
			wrote()
		}
		return err == nil
	}
	putShares := func(height uint64) bool { return step(s.PutShares(shares(2*height-2), shares(2*height-1))) }
	if tip, _ := s.Tip(); member && tip == nil && !(putShares(1) && step(s.PutTip(seals(1).Epochs))) {
		return err
	}
	if c, e := s.Held(); !member && max(c.First, e.First) > 0 { // only the newest survived
		var all []*spec.EncryptedShares
		for epoch := range max(c.End, e.End) {
			all = append(all, shares(epoch))
		}
		if !step(s.PutShares(all...)) {
			return err
		}
	}
	for epoch := uint64(0); !member && s.sealed(epoch); epoch += 2 {
		if c, e := s.Held(); !(c.Has(epoch+1) && e.Has(epoch+1)) && !putShares(epoch/2+1) {
			return err
		}
	}
	for head := s.Head(); head.Round < through && err == nil; head = s.Head() {
		switch next := head.Sealed + 1; {
		case head.Round < 4*head.Sealed:
			step(s.PutOpenings(head.Round+1, round(head.Round+1).Proof.Opening))
		case member:
			_ = putShares(next+1) && step(s.PutTip(seals(next+1).Epochs, seals(next)))
		default:
			_ = step(s.PutSeals(seals(next))) && putShares(next)
		}
	}
	return err
}

// inspect reads all that a store claims to hold. A read may fail for damage,
// which it reports, but must never be wrong.
func inspect(t testing.TB, s *Store, member bool) (sound bool) {
	t.Helper()
	sound = true
	check := func(what string, n uint64, err error, right func() bool) {
		t.Helper()
		if errors.Is(err, ErrDamaged) {
			sound = false
		} else if err != nil || !right() {
			t.Fatalf("%s %d is wrong (error: %v)", what, n, err)
		}
	}
	head := s.Head()
	for n := uint64(1); n <= head.Round; n++ {
		r, err := s.Round(n)
		check("round", n, err, func() bool { return bytes.Equal(r.Bytes(), round(n).Bytes()) })
	}
	for height := uint64(1); height <= head.Sealed; height++ {
		seal, err := s.Seal(height)
		check("seal", height, err, func() bool { return bytes.Equal(seal.Bytes(), seals(height).Bytes()) })
	}
	commitments, held := s.Held()
	for epoch := commitments.First; epoch < commitments.End; epoch++ {
		got, err := s.Commitments(epoch)
		check("commitments", epoch, err, func() bool { return bytes.Equal(got, shares(epoch).Commitments) })
	}
	held = Span{max(held.First, commitments.First), min(held.End, commitments.End)}
	if tip, err := s.Tip(); member && (tip != nil || head.Sealed > 0) {
		want := seals(head.Sealed + 1).Epochs
		check("tip", head.Sealed+1, err, func() bool { return len(tip) == 2 && bytes.Equal(tip[1].Bytes(), want[1].Bytes()) })
		held = Span{0, 2*head.Sealed + 2}
	}
	for epoch := held.First; epoch < held.End; epoch++ {
		got, err := s.Shares(epoch)
		check("shares", epoch, err, func() bool { return bytes.Equal(got.Encrypted, shares(epoch).Encrypted) })
	}
	return sound
}

func forBothRoles(t *testing.T, test func(t *testing.T, member bool)) {
	t.Run("mirror", func(t *testing.T) { test(t, false) })
	t.Run("member", func(t *testing.T) { test(t, true) })
}

func TestGapsAreRefused(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	defer s.Close()
	must(t, grow(s, false, 3, nil))
	changed, opening := s.Head().Changed, round(1).Proof.Opening
	for name, err := range map[string]error{
		"a round again":     s.PutOpenings(3, opening),
		"a round too far":   s.PutOpenings(5, opening),
		"an unsealed round": s.PutOpenings(4, opening, opening),
		"a seal again":      s.PutSeals(seals(1)),
		"a seal too far":    s.PutSeals(seals(3)),
		"a tip too far":     s.PutTip(seals(4).Epochs, seals(2)),
		"shares too far":    s.PutShares(shares(3)),
		"shares with a gap": s.PutShares(shares(2), shares(4)),
	} {
		if err == nil {
			t.Errorf("%s was stored", name)
		}
	}
	select {
	case <-changed:
		t.Error("the head changed")
	default:
	}
	for name, err := range map[string]error{
		"round 0": second(s.Round(0)), "round 4": second(s.Round(4)), "rounds 3 to 4": second(s.Openings(3, 4)),
		"seal 2": second(s.Seal(2)), "epoch 2": second(s.Epoch(2)), "shares 2": second(s.Shares(2)),
	} {
		if !errors.Is(err, ErrNotFound) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestOpenLeavesAloneWhatIsNotItsOwn(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(dir, net.Chain, quiet)
	must(t, err)
	must(t, grow(s, true, 5, nil))
	if _, err := Open(dir, net.Chain, quiet); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second Open: %v", err)
	}
	must(t, s.Close())
	if _, err := Open(dir, chaintest.New(2, 4, spec.Params{}).Chain, quiet); err == nil || !strings.Contains(err.Error(), "another folder") {
		t.Errorf("another chain: %v", err)
	}
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.ENOSPC, syscall.EMFILE, syscall.EROFS} {
		failing := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "openings/MANIFEST") {
				return errno
			}
			return nil
		}))
		if _, err := open(disk{failing, runtime.Goexit}, ample, dir, net.Chain, quiet); !errors.Is(err, errno) {
			t.Errorf("%v gave %v", errno, err)
		}
	}
	s, err = Open(dir, net.Chain, quiet)
	must(t, err)
	defer s.Close()
	if !inspect(t, s, true) || s.Head().Round != 5 {
		t.Errorf("it holds %d of 5 rounds", s.Head().Round)
	}
}

// The power is cut at every operation on the disk, not only between writes.
func TestAPowerCutLosesNothingThatCouldBeSeen(t *testing.T) {
	forBothRoles(t, func(t *testing.T, member bool) {
		type cut struct {
			seen Head
			disk *vfs.MemFS
		}
		var (
			mu   sync.Mutex
			cuts []cut
			s    *Store
		)
		fs, random := newCrashable(), rand.New(rand.NewPCG(1, 1))
		crash := func() {
			mu.Lock()
			defer mu.Unlock()
			if s != nil {
				cuts = append(cuts, cut{s.Head(), fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})})
			}
		}
		opened := openOn(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crash()
			}
			return nil
		})))
		mu.Lock()
		s = opened
		mu.Unlock()
		must(t, grow(s, member, 9, crash))
		must(t, s.Close())
		for i, c := range cuts {
			after := openOn(t, c.disk)
			if head := after.Head(); head.Round < c.seen.Round || head.Sealed < c.seen.Sealed || !inspect(t, after, member) {
				t.Fatalf("cut %d: %+v was seen, and %+v is left", i, c.seen, head)
			}
			must(t, grow(after, member, 10, nil))
			must(t, after.Close())
		}
	})
}

func TestAFullOrFailingDiskShowsNothingUnsynced(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		for allowed := range 10 {
			t.Run(fmt.Sprint(failing, "/", allowed), func(t *testing.T) {
				fs, ended := newCrashable(), make(chan struct{})
				end := sync.OnceFunc(func() { close(ended) })
				var mu sync.Mutex
				left := 1 << 30
				s, err := open(disk{errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					mu.Lock()
					defer mu.Unlock()
					if op.Kind == failing {
						if left--; left < 0 {
							return syscall.ENOSPC
						}
					}
					return nil
				})), func() { end(); select {} }}, ample, "/", net.Chain, quiet)
				must(t, err)
				mu.Lock()
				left = allowed
				mu.Unlock()
				go func() {
					defer end()
					if grow(s, true, 12, nil) == nil {
						t.Error("no write failed")
					}
				}()
				<-ended // as the process would have, so s is never closed

				after := openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
				defer after.Close()
				if seen, left := s.Head(), after.Head(); seen.Round > left.Round || seen.Sealed > left.Sealed || !inspect(t, after, true) {
					t.Errorf("%+v was seen, and %+v is left", seen, left)
				}
				for i, table := range s.tables() {
					if seen, left := table.held(), after.tables()[i].held(); seen.End > left.End {
						t.Errorf("of %s, %v was held, and %v is left", table.name, seen, left)
					}
				}
			})
		}
	}
}

func TestPruning(t *testing.T) {
	fs := vfs.NewMem()
	s := openOn(t, fs)
	must(t, grow(s, false, 12, nil))
	must(t, s.PruneShares(3))
	if _, err := s.Shares(2); !errors.Is(err, ErrPruned) {
		t.Errorf("pruned shares: %v", err)
	}
	must(t, s.Close())
	s = openOn(t, fs)
	defer s.Close()
	if commitments, shares := s.Held(); commitments != (Span{0, 6}) || shares != (Span{3, 6}) || !inspect(t, s, false) {
		t.Errorf("it holds commitments %v and shares %v", commitments, shares)
	}

	member := openOn(t, vfs.NewMem())
	defer member.Close()
	must(t, grow(member, true, 1, nil))
	if member.PruneShares(1) == nil {
		t.Error("a member's shares were pruned")
	}
}

// A member signs a header once the shares are stored, so they must outlast it.
func TestSharesAheadOfTheTipAreKept(t *testing.T) {
	fs := newCrashable()
	s := openOn(t, fs)
	defer s.Close()
	for epoch := uint64(0); epoch <= 2; epoch += 2 {
		must(t, s.PutShares(shares(epoch), shares(epoch+1)))
		after := openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		must(t, second(after.Shares(epoch+1)))
		must(t, after.Close())
		if epoch == 0 {
			must(t, s.PutTip(seals(1).Epochs))
		}
	}
}
