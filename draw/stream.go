package draw

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/bits"

	"tallyglass.example/tallyglass/beacon"
)

// A chooser returns a uniform number from 0 to bound − 1. The methods take
// nothing else, so tests can walk every sequence of choices and count.
type chooser func(bound uint64) uint64

// newChooser draws on the stream of a seed: SHA-256 in counter mode, cut into 64-bit words.
func newChooser(seed beacon.Hash) chooser {
	var block beacon.Hash
	var words uint64
	return func(bound uint64) uint64 {
		for {
			if words%4 == 0 {
				block = streamBlock(seed, words/4)
			}
			word := binary.BigEndian.Uint64(block[words%4*8:])
			words++
			if value, ok := reduce(word, bound); ok {
				return value
			}
		}
	}
}

func streamBlock(seed beacon.Hash, number uint64) beacon.Hash {
	b := append(tagged(make([]byte, 0, 64), "stream"), seed[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(b, number))
}

// Stream returns the endless bytes from whose start the draw took its numbers,
// for statistical tests. They are public, so they must never be used as keys.
func (r *Receipt) Stream() io.Reader { return &stream{seed: seed(r.Plan.Hash(), r.Round.Randomness)} }

type stream struct {
	seed beacon.Hash
	read uint64 // bytes so far
}

func (s *stream) Read(b []byte) (n int, _ error) {
	for n < len(b) {
		block := streamBlock(s.seed, s.read/sha256.Size)
		copied := copy(b[n:], block[s.read%sha256.Size:])
		n, s.read = n+copied, s.read+uint64(copied)
	}
	return n, nil
}

// reduce maps words evenly to 0 .. bound − 1, and refuses the few that are left over.
func reduce[Word uint8 | uint64](word, bound Word) (value Word, ok bool) {
	leftOver := -bound % bound
	return word % bound, word <= ^leftOver
}

// batch is how many far-apart reads are made in a row. With no other work
// between them, their cache misses overlap.
const batch = 64

// pick returns the first k of a shuffle of 0 .. m − 1.
func (below chooser) pick(k, m uint64) []uint64 {
	a := make([]uint64, k)
	for i := range a {
		a[i] = uint64(i)
	}
	moved := map[uint64]uint64{} // the entries from k on that differ from their index
	var targets [batch]uint64
	for i := range k {
		if i%batch == 0 {
			for ahead := range min(batch, k-i) {
				targets[ahead] = i + ahead + below(m-i-ahead)
			}
		}
		j := targets[i%batch]
		if j < k {
			a[i], a[j] = a[j], a[i]
			continue
		}
		at, ok := moved[j]
		if !ok {
			at = j
		}
		a[i], moved[j] = at, a[i]
	}
	return a
}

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
