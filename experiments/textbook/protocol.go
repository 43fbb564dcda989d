package main

import (
	"bytes"
	"errors"
	"fmt"

	ed "filippo.io/edwards25519"
)

// A committee shares each secret so that f + 1 members can rebuild it.
type committee struct {
	keys      []*ed.Point // dk·h
	threshold int
	dual      []*ed.Scalar
}

func newCommittee(n int) (c *committee, private []*ed.Scalar) {
	c, points := &committee{threshold: (n-1)/3 + 1}, []int{0}
	for i := range n {
		private = append(private, randomScalar())
		c.keys, points = append(c.keys, mul(private[i], h)), append(points, i+1)
	}
	c.dual = inverseDifferences(points)
	return c, private
}

// A dealing commits to a secret p(0), and holds p(i+1)·g and p(i+1)·key for each member i.
type dealing struct {
	dealer     int
	commitment *ed.Point
	shares     []pair
}

// commit is the first step. The secret is revealed once every dealing is in.
func (c *committee) commit(dealer int, p polynomial) dealing {
	d := dealing{dealer, mul(p[0], g), make([]pair, len(c.keys))}
	for i, key := range c.keys {
		d.shares[i] = prove(shareContext(dealer, i), p.at(i+1), g, key)
	}
	return d
}

func shareContext(dealer, member int) []byte { return fmt.Appendf(nil, "share %d %d", dealer, member) }

// check verifies a proof for each share, and the degree with SCRAPE's test.
func (c *committee) check(d dealing) error {
	points := []*ed.Point{d.commitment}
	for i, share := range d.shares {
		committed, _, err := share.verify(shareContext(d.dealer, i), g, c.keys[i])
		if err != nil {
			return err
		}
		points = append(points, committed)
	}
	mask, word := randomPolynomial(len(points)-c.threshold), make([]*ed.Scalar, len(points))
	for x := range word {
		word[x] = ed.NewScalar().Multiply(mask.at(x), c.dual[x])
	}
	if !same(new(ed.Point).VarTimeMultiScalarMult(word, points), ed.NewIdentityPoint()) {
		return errors.New("the shares are not of one polynomial of the right degree")
	}
	return nil
}

func same(a, b *ed.Point) bool { return bytes.Equal(cleared(a), cleared(b)) }

// revealed returns a dealer's contribution, if secret is what it committed to.
func (d dealing) revealed(secret *ed.Scalar) (*ed.Point, error) {
	if !same(mul(secret, g), d.commitment) {
		return nil, errors.New("the dealer revealed another secret")
	}
	return mul(secret, h), nil
}

// A decryption is one member's share of a dealer that refused, with its proof.
type decryption struct {
	member int
	pair   // h and the share: 1/dk times the member's key and the encrypted share
}

func (d dealing) context(member int) []byte {
	return fmt.Appendf(nil, "decryption %d %d %x", d.dealer, member, d.shares[member].right)
}

func (d dealing) encrypted(member int) *ed.Point {
	p, _ := new(ed.Point).SetBytes(d.shares[member].right) // check has decoded it
	return p
}

func (c *committee) decrypt(d dealing, member int, private *ed.Scalar) decryption {
	return decryption{member, prove(d.context(member), ed.NewScalar().Invert(private), c.keys[member], d.encrypted(member))}
}

// rebuild returns the contribution of a dealer that will not reveal.
func (c *committee) rebuild(d dealing, decryptions []decryption) (*ed.Point, error) {
	xs, shares := []int{0}, []*ed.Point{}
	for _, s := range decryptions {
		base, share, err := s.verify(d.context(s.member), c.keys[s.member], d.encrypted(s.member))
		if err != nil || !same(base, h) {
			continue
		}
		if xs, shares = append(xs, s.member+1), append(shares, share); len(shares) == c.threshold {
			// With 0 among the points, Lagrange's factor at 0 is −w(x)/w(0).
			w := inverseDifferences(xs)
			w[0].Negate(w[0].Invert(w[0]))
			for _, factor := range w[1:] {
				factor.Multiply(factor, w[0])
			}
			return new(ed.Point).VarTimeMultiScalarMult(w[1:], shares), nil
		}
	}
	return nil, errors.New("too few members decrypted")
}
