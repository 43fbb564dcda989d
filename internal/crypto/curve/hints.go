package curve

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"tallyglass.example/tallyglass/internal/sys/background"
)

// A square root for each point would be most of the work of checking a block.
// A hint spares three of them, for the size of one point: it is y₁ + 2y₂ + 4y₃,
// from which each y follows by arithmetic, since its square is known.
//
// That fails if the three terms, or two of them, add up to zero. The factors keep
// a dealer from arranging so with P and −P. Any other way needs a point of G1
// with a chosen y, and only one point of the curve in 2^126 is in G1.
const hinted = 3

// HintsSize is the length of the hints for so many points. Up to two at the end have none.
func HintsSize(points int) int { return points / hinted * fp.Bytes }

// Hints returns the hints for points.
func Hints(points []G1) (hints []byte) {
	for p := range slices.Chunk(points[:len(points)/hinted*hinted], hinted) {
		var sum fp.Element
		sum.Double(&p[2].Y).Add(&sum, &p[1].Y).Double(&sum).Add(&sum, &p[0].Y)
		hints = append(hints, sum.Marshal()...)
	}
	return hints
}

// DecompressAll is [Decompress] for points that lie end to end. Hints make it
// ten times faster. They may be nil, but must otherwise be those of [Hints].
func DecompressAll(encoded, hints []byte) ([]G1, error) {
	points := make([]G1, len(encoded)/G1Size)
	if len(encoded)%G1Size != 0 || (hints != nil && len(hints) != HintsSize(len(points))) {
		return nil, ErrPoint
	}
	covered := len(hints) / fp.Bytes * hinted
	squares := make([]fp.Element, covered)
	for i := range points {
		if i%128 == 0 {
			background.Yield()
		}
		var err error
		if b := encoded[i*G1Size:][:G1Size]; i < covered {
			points[i].X, squares[i], err = parseX(b)
		} else {
			points[i], err = Decompress(b)
		}
		if err != nil {
			return nil, err
		}
	}
	ys, err := roots(squares, hints)
	if err != nil {
		return nil, err
	}
	for i, y := range ys {
		var square fp.Element
		if *square.Square(&y) != squares[i] || y.LexicographicallyLargest() != largerY(encoded[i*G1Size:]) {
			return nil, ErrPoint
		}
		points[i].Y = y
	}
	return points, nil
}

// roots returns the square roots that hints describe, or nonsense if there are none.
// Below, a, b and c are the three terms of the sum s.
func roots(squares []fp.Element, hints []byte) ([]fp.Element, error) {
	count := len(squares) / hinted
	sums, above, below := make([]fp.Element, count), make([]fp.Element, count), make([]fp.Element, count)
	sixteen := fp.NewElement(16)
	var a2, b2, c2, s2, u fp.Element
	load := func(k int) {
		a2 = squares[hinted*k]
		b2.Mul(&squares[hinted*k+1], &four)
		c2.Mul(&squares[hinted*k+2], &sixteen)
		s2.Square(&sums[k])
	}
	// Squaring s − c = a + b twice gives c = (u² + 4(s²c² − a²b²)) / 4us, where u = s² + c² − a² − b².
	for k := range count {
		if sums[k].SetBytesCanonical(hints[k*fp.Bytes:][:fp.Bytes]) != nil {
			return nil, ErrPoint
		}
		load(k)
		u.Add(&s2, &c2).Sub(&u, &a2).Sub(&u, &b2)
		below[k].Mul(&u, &sums[k]).Mul(&below[k], &four)
		above[k].Sub(s2.Mul(&s2, &c2), a2.Mul(&a2, &b2)).Mul(&above[k], &four).Add(&above[k], u.Square(&u))
	}
	ys := make([]fp.Element, len(squares))
	for k, inverse := range fp.BatchInvert(below) {
		c := ys[hinted*k+2].Mul(&above[k], &inverse)
		sums[k].Sub(&sums[k], c)
		c.Halve()
		c.Halve()
		// With s = a + b now, b = (s² + b² − a²) / 2s.
		load(k)
		above[k].Add(&s2, &b2).Sub(&above[k], &a2)
		below[k].Double(&sums[k])
	}
	for k, inverse := range fp.BatchInvert(below) {
		b := ys[hinted*k+1].Mul(&above[k], &inverse)
		ys[hinted*k].Sub(&sums[k], b)
		b.Halve()
	}
	return ys, nil
}
