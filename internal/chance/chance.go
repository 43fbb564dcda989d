// Package chance turns a seed into exactly uniform numbers, for draws and games alike: docs/DRAWS.md, section 5.
package chance

import (
	"crypto/sha256"
	"encoding/binary"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Stream is SHA-256 of a seed in counter mode, cut into 64-bit words.
type Stream struct {
	Seed [32]byte

	block [sha256.Size]byte
	words uint64 // read so far
}

// Block returns one block of a seed's stream.
func Block(seed [32]byte, number uint64) [sha256.Size]byte {
	b := append(append(make([]byte, 0, 64), curve.Domain+"stream\x00"...), seed[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(b, number))
}

// Below returns a uniform number from 0 to bound − 1.
func (s *Stream) Below(bound uint64) uint64 {
	for {
		if s.words%4 == 0 {
			s.block = Block(s.Seed, s.words/4)
		}
		word := binary.BigEndian.Uint64(s.block[s.words%4*8:])
		s.words++
		if value, ok := Reduce(word, bound); ok {
			return value
		}
	}
}

// Reduce maps words evenly to 0 .. bound − 1, and refuses the few that are left over.
func Reduce[Word uint8 | uint64](word, bound Word) (value Word, ok bool) {
	value = word % bound
	return value, word-value <= -bound // a whole run of values fits from word − value on
}

// Batch is how many far-apart reads are made in a row. With no other work
// between them, their cache misses overlap.
const Batch = 64

// Pick returns the first k of a shuffle of 0 .. m − 1.
func Pick[N int | uint64](below func(bound uint64) uint64, k, m N) []N {
	a := make([]N, k)
	for i := range a {
		a[i] = N(i)
	}
	moved := map[N]N{} // the entries from k on that differ from their index
	var targets [Batch]N
	for i := N(0); i < k; i++ {
		if i%Batch == 0 {
			for ahead := N(0); ahead < min(Batch, k-i); ahead++ {
				targets[ahead] = i + ahead + N(below(uint64(m-i-ahead)))
			}
		}
		j := targets[i%Batch]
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
