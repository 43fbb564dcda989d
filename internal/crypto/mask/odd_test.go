package mask

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// chosen returns a dealer's part for a polynomial of its choice, with U at the generator.
func (w *world) chosen(dealer int, coefficients []int64) []byte {
	body, terms := curve.AppendG2(nil, curve.Gen2), make([]curve.Scalar, w.Threshold())
	for k, c := range coefficients {
		terms[k].SetInt64(c)
	}
	for _, term := range terms {
		body = append(body, new(curve.G2).ScalarMultiplicationBase(curve.Int(term)).Marshal()...)
	}
	for member, certificate := range w.Certificate {
		for k := range terms[1:] {
			terms[k].Add(&terms[k], &terms[k+1])
		}
		padded := pad(curve.HashToG1("mask-pad", w.name(dealer)), certificate, member)
		body = append(body, padded.Add(&padded, &terms[0]).Marshal()...)
	}
	return w.Sign(dealer, w.net.Keys[dealer].Dealing, body)
}

// Sums are added in affine batches, for which equal, opposite and infinite points are special cases.
func TestPartsWithEqualOppositeOrInfinitePointsSpoilNoKey(t *testing.T) {
	w := newWorld(7)
	for name, polynomials := range map[string][2][]int64{
		"equal":    {{1, 1, 1}, {1, 1, 1}},
		"opposite": {{1, -1, 1}, {-1, 1, -1}},
		"infinite": {{0, 0, 0}, {0, 0, 5}},
		"a root":   {{-3, 1, 0}, {0, 0, 0}},
	} {
		w.parts[0], w.parts[1] = w.chosen(0, polynomials[0]), w.chosen(1, polynomials[1])
		key, claims := w.early(w.base, w.all()...)
		masked, liars := key.Check(w.base(key), w.r, claims, never)
		if masked == nil || len(liars) > 0 {
			t.Fatalf("%s: members %v seem to lie", name, liars)
		}
		first, last := masked.Pick(w.plain), masked.Pick(slices.Clone(w.plain[4:]))
		if a, b := masked.Open(first), masked.Open(last); a != b {
			t.Errorf("%s: different shares give different openings", name)
		}
	}
}
