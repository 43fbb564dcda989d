package curve

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"tallyglass.example/tallyglass/internal/sys/background"
)

// sieveBits is how many secret subsets a [Sieve] has. Each misses a fault with a chance of at most a half.
const sieveBits = 128

// A Sieve is a secret random weight for each of many points, by which it sums them and also sees that they are in
// their group. Each bit of the weights picks a subset. If a point is outside the group, so is the sum of some subset,
// and those sums give the weighted one by doubling. So both cost about 15 additions for a point, and err at 2^-128.
//
// Every addition, doubling and test is gnark-crypto's, so readers may use it. journal/checking-history.md has more.
type Sieve struct{ weights [][2]uint64 }

// NewSieve draws so many weights. The points must be fixed before that, or the weights be kept from their maker.
func NewSieve(count int) Sieve {
	weights, random := make([][2]uint64, count), make([]byte, 16*count)
	rand.Read(random)
	for i := range weights {
		weights[i][0] = binary.LittleEndian.Uint64(random[16*i:])
		weights[i][1] = binary.LittleEndian.Uint64(random[16*i+8:])
	}
	return Sieve{weights}
}

// Weight returns the weight of a point.
func (s Sieve) Weight(i int) (w Scalar) {
	b := binary.BigEndian.AppendUint64(make([]byte, ScalarSize-16, ScalarSize), s.weights[i][1])
	return *w.SetBytes(binary.BigEndian.AppendUint64(b, s.weights[i][0]))
}

// Sum1 returns the weighted sum of points of the curve, one for each weight, and whether all are in G1.
func (s Sieve) Sum1(points []G1) (sum G1, inGroup bool) {
	total, owed := sift[G1, G1Sum](s, points)
	return *sum.FromJacobian(&total), allInGroup(owed)
}

// Sum2 is [Sieve.Sum1] in G2.
func (s Sieve) Sum2(points []G2) (sum G2, inGroup bool) {
	total, owed := sift[G2, G2Sum](s, points)
	return *sum.FromJacobian(&total), allInGroup(owed)
}

// SumRows is [Sieve.Sum1] for each column of a table that has a row for each weight.
func (s Sieve) SumRows(rows [][]G1) (sums []G1, inGroup bool) {
	var totals []G1Sum
	var owed []G1
	column := make([]G1, len(rows))
	for i := range rows[0] {
		for j, row := range rows {
			column[j] = row[i]
		}
		total, more := sift[G1, G1Sum](s, column)
		totals, owed = append(totals, total), append(owed, Affine1(more)...)
	}
	_, inGroup = NewSieve(len(owed)).Sum1(owed)
	return Affine1(totals), inGroup
}

// A summer is gnark-crypto's type S for sums of the points P.
type summer[P Point, S any] interface {
	*S
	FromAffine(*P) *S
	AddMixed(*P) *S
	AddAssign(*S) *S
	DoubleAssign() *S
}

// sift returns the weighted sum, and a few points that are all in the group only if all the given ones are.
func sift[P Point, S any, Sum summer[P, S]](s Sieve, points []P) (total S, owed []S) {
	if len(points) != len(s.weights) {
		panic("curve: a sieve needs one point for each weight")
	}
	width := sieveWidth(len(points))
	subsets, buckets := make([]S, sieveBits), make([]S, 1<<width)
	for low := 0; low < sieveBits; low += width {
		count := min(width, sieveBits-low)
		clear(buckets)
		for i := range points {
			if i%256 == 0 {
				background.Yield()
			}
			if digit := bitsAt(s.weights[i][:], low, count); digit != 0 {
				Sum(&buckets[digit]).AddMixed(&points[i])
			}
		}
		// The upper half of the buckets is the subset of the top bit. Folded onto the lower, it leaves the other bits.
		for bit := count - 1; bit >= 0; bit-- {
			for i := range 1 << bit {
				Sum(&subsets[low+bit]).AddAssign(&buckets[1<<bit+i])
				Sum(&buckets[i]).AddAssign(&buckets[1<<bit+i])
			}
		}
	}
	for bit := sieveBits - 1; bit >= 0; bit-- {
		Sum(&total).DoubleAssign()
		Sum(&total).AddAssign(&subsets[bit])
	}
	if len(points) > sieveBits {
		return total, subsets
	}
	for i := range points {
		Sum(&subsets[i]).FromAffine(&points[i])
	}
	return total, subsets[:len(points)]
}

// sieveWidth returns how many subsets are best made in a pass.
// A pass takes an addition for each point and two for each bucket.
func sieveWidth(points int) int {
	additions := func(width int) int { return (sieveBits + width - 1) / width * (points + 2<<width) }
	widths := []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 12}
	return slices.MinFunc(widths, func(a, b int) int { return additions(a) - additions(b) })
}

func allInGroup[S any, Sum interface {
	*S
	IsInSubGroup() bool
}](sums []S) bool {
	return !slices.ContainsFunc(sums, func(sum S) bool { return !Sum(&sum).IsInSubGroup() })
}

// bitsAt returns some bits of a number, whose limbs begin with the lowest.
func bitsAt(limbs []uint64, at, count int) int {
	var word uint64
	if i := at / 64; i < len(limbs) {
		word = limbs[i] >> (at % 64)
		if i+1 < len(limbs) {
			word |= limbs[i+1] << (64 - at%64)
		}
	}
	return int(word & (1<<count - 1))
}
