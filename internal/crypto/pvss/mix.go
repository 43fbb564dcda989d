package pvss

import (
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// Mix returns, for j below rounds, Σ_k binom(j+k, j)·points[k].
//
// Any `rounds` columns of this Pascal matrix are invertible. So if that many
// of the points come from honest dealers, the results are independent. Mixing
// V, R and each member's C separately gives valid sharings again.
func Mix[P curve.Point](points []P, rounds int) []P {
	return slices.Concat(MixRows(slices.Collect(slices.Chunk(slices.Clone(points), 1)), rounds)...)
}

// MixRows is Mix on every column at once. It overwrites rows.
//
// It takes suffix sums once for each round, so it needs only additions. Each round's pass up the rows follows one row
// behind the last round's, so that even a single column has additions enough to share their inversion.
func MixRows[P curve.Point](rows [][]P, rounds int) [][]P {
	const columns = 24 // at a time, which keeps the rows that are being passed in the cache
	batch, out, last := curve.NewBatch[P](), make([][]P, rounds), len(rows)-1
	for from := 0; from < len(rows[0]); from += columns {
		to := min(from+columns, len(rows[0]))
		for step := range last + rounds { // round j then reaches row last − step + j
			for j := max(0, step-last); j < min(rounds, step); j++ {
				row, below := rows[last-step+j], rows[last-step+j+1]
				for i := from; i < to; i++ {
					batch.Add(&row[i], &below[i])
				}
			}
			batch.Flush()
			if j := step - last; j >= 0 {
				out[j] = append(out[j], rows[0][from:to]...)
			}
		}
	}
	return out
}

// Mix1 is [Mix] in gnark-crypto's arithmetic alone, for readers.
func Mix1(points []curve.G1, rounds int) []curve.G1 {
	sums := make([]curve.G1Sum, len(points))
	for k := range sums {
		sums[k].FromAffine(&points[k])
	}
	return curve.Affine1(pascal(sums, rounds, (*curve.G1Sum).AddAssign))
}

// Mix2 is Mix1 in G2.
func Mix2(points []curve.G2, rounds int) []curve.G2 {
	sums := make([]curve.G2Sum, len(points))
	for k := range sums {
		sums[k].FromAffine(&points[k])
	}
	out := make([]curve.G2, rounds)
	for j, sum := range pascal(sums, rounds, (*curve.G2Sum).AddAssign) {
		out[j].FromJacobian(&sum)
	}
	return out
}

// pascal takes suffix sums once for each row, so it needs only additions.
func pascal[P any](sums []P, rows int, add func(*P, *P) *P) []P {
	out := make([]P, rows)
	for j := range out {
		for k := len(sums) - 2; k >= 0; k-- {
			add(&sums[k], &sums[k+1])
		}
		out[j] = sums[0]
	}
	return out
}
