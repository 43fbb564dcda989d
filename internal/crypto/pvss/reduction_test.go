package pvss

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// This file runs the algebra of docs/SECRECY.md, under that page's names. It shows that the
// equations hold for this package's code, and not that the problem is hard.

func anyScalar() curve.Scalar { return curve.RandomScalar(rand.Reader) }

// A challenger poses the one-more co-CDH problem. The simulator never reads b or a.
type challenger struct {
	b       curve.Scalar
	a       []curve.Scalar
	queries int
}

func (c *challenger) challenge() (curve.G1, curve.G2) {
	a := anyScalar()
	c.a = append(c.a, a)
	return curve.Mul1(curve.Gen1, a), curve.Mul2(curve.Gen2, a)
}

func (c *challenger) oracle(p curve.G1) curve.G1 {
	c.queries++
	return curve.Mul1(p, c.b)
}

// programH makes h the base of every secret until the test ends, so the test cannot be parallel.
func programH(t *testing.T, h curve.G1) {
	set := func(h curve.G1) { H, baseH = h, curve.Base[curve.G1]{Point: h, Width: 7} }
	hashed := H
	t.Cleanup(func() { set(hashed) })
	set(h)
}

// vanishingAt returns the λ of so many terms that is 1 at 0, and 0 at each of the members' points.
func vanishingAt(members []int, terms int) polynomial {
	lambda := make(polynomial, terms)
	lambda[0].SetOne()
	for _, i := range members {
		var slope, term curve.Scalar
		slope.Inverse(slope.SetInt64(int64(i + 1)))
		for d := terms - 1; d > 0; d-- {
			lambda[d].Sub(&lambda[d], term.Mul(&slope, &lambda[d-1]))
		}
	}
	return lambda
}

// A simulator plays the honest members, whose keys are dk_i = λ_i·b + y_i.
type simulator struct {
	*Committee
	lambda polynomial
	y      []curve.Scalar
}

func newSimulator(t *testing.T, hHat curve.G2, n, q int, exposed []int) *simulator {
	s := &simulator{lambda: vanishingAt(exposed, q)}
	var keys []Key
	for i := range n {
		s.y = append(s.y, anyScalar())
		factors := []curve.Scalar{s.lambda.at(i + 1), s.y[i]}
		keys = append(keys, Key{
			EK:    curve.Combine([]curve.G1{H, curve.Gen1}, factors),
			EKHat: curve.MultiExp2([]curve.G2{hHat, curve.Gen2}, factors),
		})
	}
	if !HalvesMatch(keys...) {
		t.Fatal("the simulated keys fail the public check")
	}
	s.Committee = NewCommittee(keys, q)
	return s
}

// deal returns the sharing of p = a·λ + w under ρ = τ − a, from a·g1 and a·g2 alone.
func (s *simulator) deal(w polynomial, tau curve.Scalar, a1 curve.G1, a2 curve.G2) Sharing {
	dealt := s.share(w, tau)
	dealt.V.Add(&dealt.V, &a2)
	dealt.R = curve.Sub1(dealt.R, a1)
	for i := range dealt.C {
		dealt.C[i] = curve.Sub1(dealt.C[i], curve.Mul1(a1, s.y[i]))
	}
	return dealt
}

// decrypt returns member i's share, given b·R.
func (s *simulator) decrypt(round Sharing, i int, bR curve.G1) curve.G1 {
	mask := curve.Combine([]curve.G1{bR, round.R}, []curve.Scalar{s.lambda.at(i + 1), s.y[i]})
	return curve.Sub1(round.C[i], mask)
}

// realDeal is what deal must equal. It takes the challenger's a.
func (s *simulator) realDeal(w polynomial, tau, a curve.Scalar) Sharing {
	p := make(polynomial, len(w))
	for d := range p {
		p[d].Mul(&a, &s.lambda[d]).Add(&p[d], &w[d])
	}
	return s.share(p, *tau.Sub(&tau, &a))
}

// realDecrypt is what decrypt must equal. It takes the challenger's b.
func (s *simulator) realDecrypt(round Sharing, i int, b curve.Scalar) curve.G1 {
	dk := s.lambda.at(i + 1)
	dk.Mul(&dk, &b).Add(&dk, &s.y[i])
	return curve.Sub1(round.C[i], curve.Mul1(round.R, dk))
}

func mixSet(set []Sharing, count int) (rounds []Sharing) {
	var vs []curve.G2
	var rs []curve.G1
	var rows [][]curve.G1
	for _, s := range set {
		vs, rs, rows = append(vs, s.V), append(rs, s.R), append(rows, slices.Clone(s.C))
	}
	vs, rs, rows = Mix2(vs, count), Mix1(rs, count), MixRows(rows, count)
	for j := range count {
		rounds = append(rounds, Sharing{V: vs[j], R: rs[j], C: rows[j]})
	}
	return rounds
}

// unmix overwrites sums, where sums[j] = Σ binom(j+k, j)·x_k over the places k, with those x_k.
func unmix(sums []curve.G1, places []int) {
	m := make([][]curve.Scalar, len(sums))
	for j := range m {
		for _, k := range places {
			weight := uint64(1)
			for d := 1; d <= j; d++ {
				weight = weight * uint64(k+d) / uint64(d)
			}
			m[j] = append(m[j], fr.NewElement(weight))
		}
	}
	// No pivot is zero, because every leading minor is a case of the page's lemma.
	for c := range m {
		var inverse, product curve.Scalar
		inverse.Inverse(&m[c][c])
		sums[c] = curve.Mul1(sums[c], inverse)
		for k := range m[c] {
			m[c][k].Mul(&m[c][k], &inverse)
		}
		for j := range m {
			if j == c {
				continue
			}
			factor := m[j][c]
			sums[j] = curve.Sub1(sums[j], curve.Mul1(sums[c], factor))
			for k := range m[j] {
				m[j][k].Sub(&m[j][k], product.Mul(&factor, &m[c][k]))
			}
		}
	}
}

// The committee is small, but leaves no slack: the set has as many honest dealers as the epoch
// has rounds, and q − 1 seats are exposed.
func TestPredictingARoundWouldSolveOneMoreCoCDH(t *testing.T) {
	const n, q, count, target = 16, 11, 6, 3
	honestDealers := []int{0, 2, 4, 6, 8, 10} // the set is members 0 to 10, and the other five collude
	exposed := []int{1, 3, 5, 7, 9, 0, 4, 11, 13, 15}

	problem := &challenger{b: anyScalar()}
	programH(t, curve.Mul1(curve.Gen1, problem.b))
	sim := newSimulator(t, curve.Mul2(curve.Gen2, problem.b), n, q, exposed)

	// A colluder's dealing has a = 0, and its w(0) and τ count as extracted.
	var set []Sharing
	var wH, tauH []curve.G1
	for k := range q {
		w, tau := randomPolynomial(q, rand.Reader), anyScalar()
		wH, tauH = append(wH, curve.Mul1(H, w[0])), append(tauH, curve.Mul1(H, tau))
		if !slices.Contains(honestDealers, k) {
			set = append(set, sim.share(w, tau))
			continue
		}
		a1, a2 := problem.challenge()
		got, want := sim.deal(w, tau, a1, a2), sim.realDeal(w, tau, problem.a[len(problem.a)-1])
		if got.V != want.V || got.R != want.R || !slices.Equal(got.C, want.C) {
			t.Fatalf("dealer %d: the simulated dealing is not a real one", k)
		}
		set = append(set, got)
	}
	rounds := mixSet(set, count)
	wH, tauH = Mix1(wH, count), Mix1(tauH, count)
	if err := sim.Check(slices.Concat(set, rounds)...); err != nil {
		t.Fatal(err)
	}

	answers := make([]curve.G1, count) // X_j on the page
	for j, round := range rounds {
		var bR curve.G1 // the target's stays unknown, and the exposed seats must not need it
		if j != target {
			bR = problem.oracle(round.R)
		}
		var shares []Share
		for i := range n {
			shares = append(shares, Share{i, sim.realDecrypt(round, i, problem.b)})
			released := j != target || slices.Contains(exposed, i)
			if released && sim.decrypt(round, i, bR) != shares[i].S {
				t.Fatalf("round %d: member %d's simulated share is not its real one", j, i)
			}
		}
		answers[j] = curve.Sub1(tauH[j], bR)
		if j == target {
			predicted := Interpolate(shares[:q]) // this stands in for the attacker
			if !Opens(predicted, round.V) {
				t.Fatal("the target does not open")
			}
			answers[j] = curve.Sub1(predicted, wH[j])
		}
	}

	unmix(answers, honestDealers)
	for k, a := range problem.a {
		if answers[k] != curve.Mul1(H, a) {
			t.Errorf("the answer to challenge %d is wrong", k)
		}
	}
	if problem.queries >= len(problem.a) {
		t.Errorf("%d answers took %d queries", len(problem.a), problem.queries)
	}
}
