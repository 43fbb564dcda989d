package curve

import (
	"math/big"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// The types in this file multiply points that never change, from tables of their multiples.
// Each builds its table when it is first used, and is safe for concurrent use.

// A Base is a point that is multiplied often. That takes an addition for each digit of the scalar, and no doubling.
type Base[P Point] struct {
	Point P
	Width int // of a digit, in bits; each more doubles the table

	once      sync.Once
	multiples [][]P // [d − 1][w] is d·2^(w·Width)·Point
}

func (b *Base[P]) build() {
	batch, powers := NewBatch[P](), []P{b.Point}
	for range fr.Bits / b.Width {
		powers = append(powers, batch.horner(append(make([]P, b.Width), powers[len(powers)-1])))
	}
	sums := make([]P, len(powers))
	for range 1 << (b.Width - 1) {
		AddAll(batch, sums, powers)
		b.multiples = append(b.multiples, slices.Clone(sums))
	}
}

// AddTo returns points[i] plus scalars[i] times the base.
func (b *Base[P]) AddTo(points []P, scalars []Scalar) []P {
	b.once.Do(b.build)
	sums := newBuckets(NewBatch[P](), len(points))
	for i := range points {
		sums.add(i, 1, &points[i])
		for w, digit := range signedDigits(scalars[i], b.Width) {
			sums.add(i, digit, &b.multiples[max(digit, -digit)-1][w])
		}
	}
	return sums.finish()
}

// A Row is points that are often multiplied all by one scalar. That takes about 60 additions of whole rows.
type Row struct {
	Points []G1

	once   sync.Once
	powers [][]G1 // [k] is 256^k·Points
}

func (r *Row) build() {
	sums := make([]G1Sum, len(r.Points))
	for i := range sums {
		sums[i].FromAffine(&r.Points[i])
	}
	for range ScalarSize {
		r.powers = append(r.powers, Affine1(sums))
		for i := range sums {
			for range 8 {
				sums[i].DoubleAssign()
			}
		}
	}
}

// Mul returns s times each of the points.
func (r *Row) Mul(s Scalar) []G1 {
	r.once.Do(r.build)
	var terms []term
	for k, digit := range s.Bytes() {
		terms = append(terms, term{big.NewInt(int64(digit)), r.powers[ScalarSize-1-k]})
	}
	sum := fold(terms)
	if sum.weight.Int64() != 1 { // the digits have a common factor
		for i := range sum.row {
			sum.row[i].ScalarMultiplication(&sum.row[i], sum.weight)
		}
	}
	return sum.row
}
