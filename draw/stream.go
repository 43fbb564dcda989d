package draw

import (
	"crypto/sha256"
	"io"
	"math/bits"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chance"
)

// A chooser returns a uniform number from 0 to bound − 1. The methods take
// nothing else, so tests can walk every sequence of choices and count.
type chooser func(bound uint64) uint64

func newChooser(seed beacon.Hash) chooser { return (&chance.Stream{Seed: seed}).Below }

// Stream returns the endless bytes from whose start the draw took its numbers,
// for statistical tests. They are public, so they must never be used as keys.
func (r *Receipt) Stream() io.Reader { return &stream{seed: seed(r.Plan.Hash(), r.Round.Randomness)} }

type stream struct {
	seed beacon.Hash
	read uint64 // bytes so far
}

func (s *stream) Read(b []byte) (n int, _ error) {
	for n < len(b) {
		block := chance.Block(s.seed, s.read/sha256.Size)
		copied := copy(b[n:], block[s.read%sha256.Size:])
		n, s.read = n+copied, s.read+uint64(copied)
	}
	return n, nil
}

const batch = chance.Batch

func (below chooser) pick(k, m uint64) []uint64 { return chance.Pick(below, k, m) }

// pickWeighted draws k positions by their tickets.
func (below chooser) pickWeighted(k uint64, l *List, replace bool) []uint64 {
	// A Fenwick tree: sums[i] is the weight of the i&-i positions below i.
	n, total := l.Len(), l.summary.Weight
	sums := make([]uint64, n+1)
	for i := 1; i <= n; i++ {
		sums[i] += l.Weight(i - 1)
		if i+i&-i <= n {
			sums[i+i&-i] += sums[i]
		}
	}
	drawn := make([]uint64, k)
	for d := range drawn {
		ticket, position := below(total), 0
		for step := 1 << bits.Len(uint(n)); step > 0; step /= 2 {
			if next := position + step; next <= n && sums[next] <= ticket {
				position, ticket = next, ticket-sums[next]
			}
		}
		drawn[d] = uint64(position)
		if replace {
			continue
		}
		weight := l.Weight(position)
		for i := position + 1; i <= n; i += i & -i {
			sums[i] -= weight
		}
		total -= weight
	}
	return drawn
}
