package main

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"errors"

	ed "filippo.io/edwards25519"
)

// The group is edwards25519, the fastest that Go has, so that the comparison is
// fair to the textbook. Points are compared and hashed times the cofactor, so
// a small-order part changes nothing and needs no costly check.

var g = ed.NewGeneratorPoint()

// h is a second generator, whose logarithm nobody knows.
var h = func() *ed.Point {
	for sum := sha512.Sum512([]byte("textbook")); ; sum = sha512.Sum512(sum[:]) {
		if p, err := new(ed.Point).SetBytes(sum[:32]); err == nil {
			return p.MultByCofactor(p)
		}
	}
}()

func cleared(p *ed.Point) []byte { return new(ed.Point).MultByCofactor(p).Bytes() }

func mul(s *ed.Scalar, p *ed.Point) *ed.Point {
	if p == g {
		return new(ed.Point).ScalarBaseMult(s)
	}
	return new(ed.Point).ScalarMult(s, p)
}

func reduce(wide []byte) *ed.Scalar {
	s, _ := ed.NewScalar().SetUniformBytes(append(wide, make([]byte, 64-len(wide))...)) // the length is right
	return s
}

func integer(x int) *ed.Scalar { return reduce(binary.LittleEndian.AppendUint64(nil, uint64(x))) }

func randomScalar() *ed.Scalar {
	b := make([]byte, 64)
	rand.Read(b)
	return reduce(b)
}

type polynomial []*ed.Scalar

func randomPolynomial(terms int) (p polynomial) {
	for range terms {
		p = append(p, randomScalar())
	}
	return p
}

func (p polynomial) at(point int) *ed.Scalar {
	x, y := integer(point), ed.NewScalar()
	for k := len(p) - 1; k >= 0; k-- {
		y.MultiplyAdd(y, x, p[k])
	}
	return y
}

// inverseDifferences returns 1/Π(x − y) over the other points y, for each x.
func inverseDifferences(points []int) (out []*ed.Scalar) {
	var xs []*ed.Scalar
	for _, x := range points {
		xs = append(xs, integer(x))
	}
	for _, x := range xs {
		product, difference := integer(1), ed.NewScalar()
		for _, y := range xs {
			if y != x {
				product.Multiply(product, difference.Subtract(x, y))
			}
		}
		out = append(out, product.Invert(product))
	}
	return out
}

// A pair is x times two bases, as it is sent, with a Chaum-Pedersen proof
// that both have the same x.
type pair struct {
	left, right         []byte
	challenge, response *ed.Scalar
}

// pairSize is a pair's length on the wire.
const pairSize = 4 * 32

func prove(context []byte, x *ed.Scalar, leftBase, rightBase *ed.Point) pair {
	p, nonce := pair{left: mul(x, leftBase).Bytes(), right: mul(x, rightBase).Bytes()}, randomScalar()
	p.challenge = p.hash(context, mul(nonce, leftBase), mul(nonce, rightBase))
	p.response = ed.NewScalar().Subtract(nonce, ed.NewScalar().Multiply(p.challenge, x))
	return p
}

func (p pair) hash(context []byte, a, b *ed.Point) *ed.Scalar {
	sum := sha512.New()
	for _, part := range [][]byte{context, p.left, p.right, cleared(a), cleared(b)} {
		sum.Write(part)
	}
	return reduce(sum.Sum(nil))
}

// verify returns the pair's points. The context must determine both bases.
func (p pair) verify(context []byte, leftBase, rightBase *ed.Point) (left, right *ed.Point, err error) {
	left, errLeft := new(ed.Point).SetBytes(p.left)
	right, errRight := new(ed.Point).SetBytes(p.right)
	if err := errors.Join(errLeft, errRight); err != nil {
		return nil, nil, err
	}
	recommit := func(base, public *ed.Point) *ed.Point {
		if base == g {
			return new(ed.Point).VarTimeDoubleScalarBaseMult(p.challenge, public, p.response)
		}
		return new(ed.Point).VarTimeMultiScalarMult([]*ed.Scalar{p.response, p.challenge}, []*ed.Point{base, public})
	}
	if p.hash(context, recommit(leftBase, left), recommit(rightBase, right)).Equal(p.challenge) != 1 {
		return nil, nil, errors.New("a share's proof is wrong")
	}
	return left, right, nil
}
