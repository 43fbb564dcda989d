package pvss

import (
	"crypto/rand"
	"errors"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// ErrShares reports encrypted shares that would not open to their V.
var ErrShares = errors.New("the encrypted shares do not match their commitment")

// Check tests every share of every sharing in three pairings, and that each
// is in G1. Every V and R must already be in its group.
//
// It tests the shares against a random word of the dual Reed-Solomon code. A
// dealer that knew the word could cheat, so each call draws its own.
func (c *Committee) Check(sharings ...Sharing) error { return c.check(curve.Alone, sharings) }

// CheckToVouch is Check for a verdict that counts only among those of a quorum. At least 2q − n of
// them are honest, and each draws its own randomness, so in a large committee each needs less.
// journal/cheaper-checks.md has the argument.
func (c *Committee) CheckToVouch(sharings ...Sharing) error {
	return c.check(c.vouchingStrength(), sharings)
}

func (c *Committee) vouchingStrength() curve.Strength {
	const fewestHonest = 8
	if 2*c.threshold-c.Size() < fewestHonest {
		return curve.Alone
	}
	return curve.Jointly
}

func (c *Committee) check(strength curve.Strength, sharings []Sharing) error {
	var rows [][]curve.G1
	var rs []curve.G1
	for _, s := range sharings {
		if len(s.C) != c.Size() {
			return ErrShares
		}
		rows, rs = append(rows, s.C), append(rs, s.R)
	}
	if !strength.AllInG1(rows...) {
		return ErrShares
	}
	word, keys := c.wordAndKeys()
	// A weight for each sharing, so that errors in two cannot cancel.
	sum, weights := strength.CombineTable(rows, word[1:])
	return checkSums(sum, curve.Combine(rs, weights), curve.Combine(Vs(sharings), weights), word[0], keys)
}

// CheckAsReader is Check in gnark-crypto's arithmetic alone. It is slower, but a
// reader then relies on none of the arithmetic that we wrote for the members.
func (c *Committee) CheckAsReader(sharings ...Sharing) error {
	var rows [][]curve.G1
	for _, s := range sharings {
		if len(s.C) != c.Size() {
			return ErrShares
		}
		rows = append(rows, s.C)
	}
	word, sieve := c.dualWord(c.randomMask()), curve.NewSieve(len(sharings))
	shares, inGroup := sieve.SumRows(rows)
	if !inGroup {
		return ErrShares
	}
	r, _ := sieve.Sum1(Rs(sharings))
	v, _ := sieve.Sum2(Vs(sharings))
	return checkSums(curve.MultiExp1(shares, word[1:]), r, v, word[0], curve.MultiExp2(c.ekHat, word[1:]))
}

// Rs returns each sharing's R.
func Rs(sharings []Sharing) (rs []curve.G1) {
	for _, s := range sharings {
		rs = append(rs, s.R)
	}
	return rs
}

// Vs returns each sharing's V.
func Vs(sharings []Sharing) (vs []curve.G2) {
	for _, s := range sharings {
		vs = append(vs, s.V)
	}
	return vs
}

// checkSums tests one sharing against a word. It takes the sharing's R and V, the word's first part,
// and the sums of the shares and of the members' keys, each times its own part of the word.
func checkSums(shares, r curve.G1, v curve.G2, first curve.Scalar, keys curve.G2) error {
	if !curve.Cancels(
		[]curve.G1{shares, curve.Mul1(H, first), curve.Neg1(r)},
		[]curve.G2{curve.Gen2, v, keys},
	) {
		return ErrShares
	}
	return nil
}

// Sift is Check for each sharing by itself, at a third of the cost: they all
// meet the same word, which was still drawn after they were made.
func (c *Committee) Sift(sharings ...Sharing) (valid []bool) {
	word, keys := c.wordAndKeys()
	base := curve.Mul1(H, word[0])
	var shares [][]curve.G1
	for _, s := range sharings {
		ok := len(s.C) == c.Size() &&
			curve.Cancels([]curve.G1{curve.Combine(s.C, word[1:]), base, curve.Neg1(s.R)}, []curve.G2{curve.Gen2, s.V, keys})
		valid = append(valid, ok)
		if ok {
			shares = append(shares, s.C)
		}
	}
	if !curve.AllInG1(shares...) {
		for i, s := range sharings {
			valid[i] = valid[i] && curve.AllInG1(s.C)
		}
	}
	return valid
}

// wordAndKeys returns a random word like dualWord's, and the sum of the members' keys under it.
//
// Its mask is Σ_t m_t·binom(t + x, t), for t from 0 to n − q. Those polynomials span all masks, so a wrong
// sharing fails against one of them, and under random m_t of 128 bits it passes with a chance of 2^-128.
// The keys' sum under each is known beforehand, which leaves a third as many points to add up.
func (c *Committee) wordAndKeys() (word []curve.Scalar, keys curve.G2) {
	c.once.Do(func() { c.parity = c.parityKeys() })
	m := curve.Weights(len(c.parity))
	keys = curve.Combine(c.parity, m)
	word = make([]curve.Scalar, len(c.dual))
	for x := range word {
		// Suffix sums, taken x + 1 times, leave the mask's value at x in the first place.
		for t := len(m) - 2; t >= 0; t-- {
			m[t].Add(&m[t], &m[t+1])
		}
		word[x].Mul(&m[0], &c.dual[x])
	}
	return word, keys
}

// parityKeys returns, for each t, the sum of the members' keys under the word whose mask is binom(t + x, t).
func (c *Committee) parityKeys() []curve.G2 {
	scaled := make([]curve.G2, len(c.dual)) // no member holds the value at 0
	for i, key := range c.ekHat {
		scaled[i+1] = curve.Mul2(key, c.dual[i+1])
	}
	return Mix2(scaled, c.Size()+1-c.threshold)
}

func (c *Committee) randomMask() polynomial {
	return randomPolynomial(c.Size()+1-c.threshold, rand.Reader)
}

// dualWord is orthogonal to the values at 0..n of the polynomials of degree below the threshold.
// Under a random mask it is so to no others, but for a chance of one in the group order.
func (c *Committee) dualWord(mask polynomial) []curve.Scalar {
	word := make([]curve.Scalar, len(c.dual))
	for x := range word {
		y := mask.at(x)
		word[x].Mul(&y, &c.dual[x])
	}
	return word
}
