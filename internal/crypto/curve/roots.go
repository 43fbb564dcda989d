package curve

import (
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// Square roots are most of the work of checking history. So they are guessed in our own arithmetic, four at once,
// and gnark-crypto squares each guess. If one is wrong it takes that root itself, so no verdict rests on ours.

// powers raises each number to the power (p − 3)/4. Times the number, that is its square root, if it has one.
func powers(xs []fp.Element) {
	for i := range xs {
		xs[i].ExpBySqrtPm3o4(xs[i])
	}
}

// DecompressMany is [Decompress] for points that lie end to end. It returns those before the first that is refused.
func DecompressMany(encoded []byte) []G1 { return decompressMany(encoded, guessPowers) }

func decompressMany(encoded []byte, guess func([]fp.Element)) []G1 {
	points := make([]G1, len(encoded)/G1Size)
	guesses := make([]fp.Element, len(points))
	for i := range points {
		var err error
		points[i].X, guesses[i], err = parseX(encoded[i*G1Size:][:G1Size])
		if err != nil {
			points, guesses = points[:i], guesses[:i]
			break
		}
		points[i].Y = guesses[i]
	}
	guess(guesses)
	for i := range points {
		p, b := &points[i], encoded[i*G1Size:][:G1Size]
		p.Y.Mul(&p.Y, &guesses[i])
		if p.Y.LexicographicallyLargest() != largerY(b) {
			p.Y.Neg(&p.Y)
		}
		if p.IsInfinity() || !p.IsOnCurve() {
			var err error
			*p, err = Decompress(b)
			if err != nil {
				return points[:i]
			}
		}
	}
	return points
}

// DecompressManyG2 is [DecompressMany] for [DecompressG2].
func DecompressManyG2(encoded []byte) []G2 { return decompressManyG2(encoded, guessPowers) }

// decompressManyG2 takes a root in the larger field by two in the smaller: that of the norm, and then as in
// algorithm 3 of Aardal and others, which gnark-crypto uses too.
func decompressManyG2(encoded []byte, guess func([]fp.Element)) []G2 {
	points := make([]G2, len(encoded)/G2Size)
	norms, guesses := make([]fp.Element, len(points)), make([]fp.Element, len(points))
	for i := range points {
		p, b := &points[i], encoded[i*G2Size:][:G2Size]
		var err error
		p.X.A1, _, err = parseX(b[:G1Size])
		if err != nil || p.X.A0.SetBytesCanonical(b[G1Size:]) != nil {
			points, guesses = points[:i], guesses[:i]
			break
		}
		p.Y.Square(&p.X).Mul(&p.Y, &p.X).Add(&p.Y, &bls.E2{A0: four, A1: four}) // as yet its square
		guesses[i] = *norms[i].Square(&p.Y.A0).Add(&norms[i], guesses[i].Square(&p.Y.A1))
	}
	guess(guesses)
	for i := range points {
		first := &points[i].Y.A0
		guesses[i].Double(first.Add(first, guesses[i].Mul(&guesses[i], &norms[i])))
	}
	guess(guesses)
	for i := range points {
		p, b := &points[i], encoded[i*G2Size:][:G2Size]
		p.Y.MulByElement(&p.Y, &guesses[i])
		if !p.IsOnCurve() {
			p.Y.A0, p.Y.A1 = p.Y.A1, *new(fp.Element).Neg(&p.Y.A0)
		}
		if p.Y.LexicographicallyLargest() != largerY(b) {
			p.Y.Neg(&p.Y)
		}
		if p.IsInfinity() || !p.IsOnCurve() {
			var err error
			*p, err = DecompressG2(b)
			if err != nil {
				return points[:i]
			}
		}
	}
	return points
}
