package curve

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// buckets are many sums that grow together. A point that finds another in its bucket takes it out, and their sum
// comes back later as a new point. So the batches are full, however the points fall.
type buckets[P Point] struct {
	batch   Batch[P]
	sums    []P
	filled  []bool
	pairs   []pair[P]
	pool    *sync.Pool // of those
	negated P
}

type pair[P Point] struct {
	sum    P
	bucket int
}

func newBuckets[P Point](batch Batch[P], count int) *buckets[P] {
	b := &buckets[P]{batch: batch, sums: make([]P, count), filled: make([]bool, count), pool: &scratch.pairs1}
	if _, second := any(batch).(*batch2); second {
		b.pool = &scratch.pairs2
	}
	return b
}

// add puts p in a bucket, or −p if sign is negative. The batch is in use until finish.
func (b *buckets[P]) add(bucket, sign int, p *P) {
	if sign < 0 {
		b.batch.negate(&b.negated, p)
		p = &b.negated
	}
	b.put(bucket, p)
	for len(b.pairs) == fullBatch {
		b.bringBack()
	}
}

func (b *buckets[P]) put(bucket int, p *P) {
	b.filled[bucket] = !b.filled[bucket]
	if b.filled[bucket] {
		b.sums[bucket] = *p
		return
	}
	last := extend(&b.pairs, b.pool)
	last.sum, last.bucket = b.sums[bucket], bucket
	b.batch.Add(&last.sum, p)
}

func (b *buckets[P]) bringBack() {
	b.batch.Flush()
	done := b.pairs
	b.pairs = nil
	for i := range done {
		b.put(done[i].bucket, &done[i].sum)
	}
	giveBack(&done, b.pool)
}

// finish returns each bucket's sum.
func (b *buckets[P]) finish() []P {
	for len(b.pairs) > 0 {
		b.bringBack()
	}
	return b.sums
}

// Combine returns Σ scalars[i]·points[i], by Pippenger's buckets with signed digits. The lengths must be equal.
func Combine[P Point](points []P, scalars []Scalar) P {
	if len(points) <= fewPoints {
		return combineFew(points, scalars)
	}
	width := min(11, bits.Len(uint(len(points)))-2)
	windows, size := fr.Bits/width+1, 1<<(width-1)
	batch := NewBatch[P]()
	sorted := newBuckets(batch, windows*size) // w·size + d has the points with digit d in window w
	for i := range points {
		for w, digit := range signedDigits(scalars[i], width) {
			if magnitude := max(digit, -digit); magnitude < size {
				sorted.add(w*size+magnitude, digit, &points[i])
			} else { // this one has no bucket
				sorted.add(w*size+size/2, digit, &points[i])
				sorted.add(w*size+size/2, digit, &points[i])
			}
		}
	}
	byPower := make([]P, windows*width)
	for i, sum := range subsetSums(batch, sorted.finish(), width-1) {
		byPower[i%windows*width+width-2-i/windows] = sum
	}
	return batch.horner(byPower)
}

// signedDigits yields the places and the digits of s in base 2^width, but for zeros. None is over half of the base.
func signedDigits(s Scalar, width int) func(yield func(place, digit int) bool) {
	return func(yield func(place, digit int) bool) {
		limbs, carry := s.Bits(), 0
		for place := range fr.Bits/width + 1 {
			digit := carry + bitsAt(limbs[:], place*width, width)
			carry = 0
			if digit > 1<<(width-1) {
				digit, carry = digit-1<<width, 1
			}
			if digit != 0 && !yield(place, digit) {
				return
			}
		}
	}
}

// A Strength is how many bytes of secret randomness a check of many things at once
// spends on each. The check passes a bad one with a chance of at most 256^-strength.
type Strength int

const (
	// Alone is for a check whose verdict stands by itself: it errs at 2^-80.
	Alone Strength = 10
	// Jointly is for a check that many members repeat, and that must fool them all: each errs at 2^-32.
	Jointly Strength = 4
)

// AllInG1 is [Strength.AllInG1], for a verdict that stands alone.
func AllInG1(rows ...[]G1) bool { return Alone.AllInG1(rows...) }

// AllInG1 checks many curve points at once, by checking the sums of secret random subsets,
// at least eight for each byte. Each misses a bad point with probability at most a half.
func (s Strength) AllInG1(rows ...[]G1) bool {
	count := 0
	for _, row := range rows {
		count += len(row)
	}
	if passes, width := s.subsets(count); count > 2*passes*width {
		// A pass sorts the points into buckets by a random number, each bit of which is a subset.
		batch := NewBatch[G1]()
		sorted := newBuckets(batch, passes<<width)
		for _, row := range rows {
			random := make([]byte, 2*passes*len(row))
			rand.Read(random)
			for i := range row {
				for pass := range passes {
					choice := int(binary.LittleEndian.Uint16(random[2*(i*passes+pass):])) % (1 << width)
					sorted.add(pass<<width|choice, 1, &row[i])
				}
			}
		}
		rows = [][]G1{subsetSums(batch, sorted.finish(), width)}
	}
	for _, row := range rows {
		for i := range row {
			if !row[i].IsInSubGroup() {
				return false
			}
		}
	}
	return true
}

// subsets returns in how many passes so many points are best sorted, and how many subsets each pass makes.
// A pass takes an addition for each point and for each bucket.
func (s Strength) subsets(count int) (passes, width int) {
	const widest = 14
	needed, most := 8*int(s), min(widest, max(1, bits.Len(uint(count))-3))
	passes = (needed + most - 1) / most
	return passes, (needed + passes - 1) / passes
}

// subsetSums takes passes of 2^width buckets, and returns for each bit from the highest down, and
// for each pass, the sum of the buckets that have that bit. It overwrites the buckets.
func subsetSums[P Point](batch Batch[P], buckets []P, width int) (sums []P) {
	for half := 1 << (width - 1); half > 0; half /= 2 {
		// Halving the start of a pass leaves what serves the lower bits. The rest sums up for each of the higher.
		for first := 0; first < 1<<width; first = 2 * max(first, half) {
			for pass := first; pass < len(buckets); pass += 1 << width {
				for i := range half {
					batch.Add(&buckets[pass+i], &buckets[pass+half+i])
				}
			}
		}
		batch.Flush()
	}
	for bit := 1 << (width - 1); bit > 0; bit /= 2 {
		for pass := 0; pass < len(buckets); pass += 1 << width {
			sums = append(sums, buckets[pass+bit])
		}
	}
	return sums
}
