package curve

import (
	"crypto/rand"
	"math/big"
	"slices"
)

// CombineTable returns Σ weights[j]·scalars[i]·rows[j][i], under secret weights that it
// draws, so that errors in different rows cancel no more often than the strength allows.
func (s Strength) CombineTable(rows [][]G1, scalars []Scalar) (sum G1, weights []Scalar) {
	const fewRows = 16
	weightSize := int(s)
	terms, random := make([]term, len(rows)), make([]byte, weightSize*len(rows))
	rand.Read(random)
	weights = make([]Scalar, len(rows))
	for j := range terms {
		terms[j] = term{new(big.Int).SetBytes(random[j*weightSize:][:weightSize]), rows[j]}
		weights[j].SetBigInt(terms[j].weight)
	}
	if len(terms) >= fewRows {
		terms = []term{fold(terms)}
	}
	var points []G1
	var factors []Scalar
	for _, t := range terms {
		var weight Scalar
		weight.SetBigInt(t.weight)
		points = append(points, t.row...)
		for _, scalar := range scalars {
			factors = append(factors, *scalar.Mul(&scalar, &weight))
		}
	}
	return Combine(points, factors), weights
}

// A term stands for weight·row.
type term struct {
	weight *big.Int
	row    []G1
}

// fold returns one term for the sum of many, by Bos and Coster's rule on the two
// heaviest: aP + bQ = (a − b)P + b(P + Q). It is quick only if the weights lie close together.
func fold(terms []term) term {
	lighter := func(a, b term) int { return a.weight.Cmp(b.weight) }
	for j := range terms {
		terms[j].row = slices.Clone(terms[j].row)
	}
	slices.SortFunc(terms, lighter)
	batch := NewBatch[G1]()
	for last := len(terms) - 1; terms[last-1].weight.Sign() > 0; {
		a, b := terms[last], terms[last-1]
		AddAll(batch, b.row, a.row)
		a.weight.Sub(a.weight, b.weight)
		at, _ := slices.BinarySearchFunc(terms[:last], a, lighter)
		terms = slices.Insert(terms[:last], at, a)
	}
	return terms[len(terms)-1]
}
