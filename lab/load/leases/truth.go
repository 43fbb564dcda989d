package leases

import (
	"bytes"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

// truth verifies each distinct copy or piece once. The rest are only compared.
type truth struct {
	chain  *spec.Chain
	rounds []atomic.Pointer[verified] // by number
	seals  []atomic.Pointer[[]byte]   // by height

	mu     sync.Mutex
	lie    spec.Copy                // the last
	early  map[string]*lease.Answer // pieces that came before their seal did
	pieces map[string]bool          // whether a seal is valid with another mirror's piece in it
}

type verified struct {
	opening spec.Opening
	took    time.Duration // of CPU, since a real client has a core of its own
}

func newTruth(chain *spec.Chain, last uint64) *truth {
	return &truth{
		chain: chain, rounds: make([]atomic.Pointer[verified], last+1), pieces: map[string]bool{},
		early: map[string]*lease.Answer{},
		seals: make([]atomic.Pointer[[]byte], chain.HeightOf(chain.EpochOf(last))+4),
	}
}

// followSeals fetches the seals over HTTP, as soon as a server has them.
func (t *truth) followSeals(ctx context.Context, url string) {
	server, err := upstream.New(url)
	if err != nil {
		return // and the crowd is then never ready
	}
	defer server.Close()
	for next := uint64(1); next < uint64(len(t.seals)) && ctx.Err() == nil; {
		seals, err := server.Seals(ctx, t.chain, next, 1, 10*time.Second)
		if err == nil && len(seals) > 0 && t.chain.CheckSeal(seals[0]) == nil {
			t.seals[next].Store(new(seals[0].Bytes()))
			next++
		} else {
			delay.Sleep(ctx, 200*time.Millisecond)
		}
	}
}

func (t *truth) seal(height uint64) []byte {
	if height >= uint64(len(t.seals)) || t.seals[height].Load() == nil {
		return nil
	}
	return *t.seals[height].Load()
}

func (t *truth) has(c spec.Copy) bool {
	if c.Number >= uint64(len(t.rounds)) {
		return false
	}
	if t.rounds[c.Number].Load() == nil {
		t.verify(c)
	}
	known := t.rounds[c.Number].Load()
	return known != nil && known.opening == c.Opening
}

func (t *truth) verify(c spec.Copy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c == t.lie || t.rounds[c.Number].Load() != nil {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, epoch := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID), t.chain.EpochOf(c.Number)
	seal, err := t.chain.ParseSeal(t.seal(t.chain.HeightOf(epoch)))
	if err == nil {
		err = t.chain.CheckRound(t.chain.Round(seal.Epochs[epoch%uint64(len(seal.Epochs))], c.Number, c.Opening))
	}
	if err != nil {
		t.lie = c
		return
	}
	t.rounds[c.Number].Store(&verified{c.Opening, cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - began})
}

// putsOff keeps a piece for [truth.falseEarly] if its seal is still to come, since one mirror may have a seal before
// another.
func (t *truth) putsOff(a *lease.Answer) bool {
	if a.Number >= uint64(len(t.seals)) || t.seal(a.Number) != nil {
		return false
	}
	piece := &lease.Answer{Kind: a.Kind, Number: a.Number, SealSize: a.SealSize, Piece: a.Piece, Data: bytes.Clone(a.Data)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.early[string(piece.Append(nil))] = piece
	return true
}

// falseEarly returns the pieces that were put off, and that no seal has borne out.
func (t *truth) falseEarly() (pieces []*lease.Answer) {
	t.mu.Lock()
	pieces = slices.Collect(maps.Values(t.early))
	t.mu.Unlock()
	return slices.DeleteFunc(pieces, t.hasPiece)
}

// hasPiece allows for a seal's last certificate, which differs between servers.
func (t *truth) hasPiece(a *lease.Answer) bool {
	seal := t.seal(a.Number)
	if len(seal) != int(a.SealSize) {
		return false
	} else if bytes.Equal(lease.PieceOf(seal, a.Piece), a.Data) {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	valid, seen := t.pieces[string(a.Data)]
	if !seen {
		seal = bytes.Clone(seal)
		copy(lease.PieceOf(seal, a.Piece), a.Data)
		parsed, err := t.chain.ParseSeal(seal)
		valid = err == nil && t.chain.CheckSeal(parsed) == nil
		t.pieces[string(a.Data)] = valid
	}
	return valid
}
