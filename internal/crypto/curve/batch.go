package curve

import (
	"math/bits"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"tallyglass.example/tallyglass/internal/sys/background"
)

// The arithmetic in this file, buckets.go, few.go, fixed.go, ladder.go, table.go, hints.go and roots.go is our own, and
// is only for servers, and for guesses that are checked: a test sees that a reader's program links none of it, and
// other tests compare it with gnark-crypto's.
// That library's batches hand their work to new goroutines, which escape the caller's thread priority.
// See journal/epoch-work.md and journal/a-members-cost.md.

// A Point is one of either curve.
type Point interface{ G1 | G2 }

// A Batch makes independent additions with one field inversion between them, which halves their cost.
// It takes any points of the curve: equal ones, opposite ones, the identity, and those of small order.
type Batch[P Point] interface {
	// Add arranges for p, which is read at once, to be added to *to. Until Flush, *to must not be used again.
	Add(to, p *P)
	// Flush completes the additions.
	Flush()

	negate(to, p *P)
	// horner returns Σ 2^i·sums[i].
	horner(sums []P) P
}

// NewBatch returns an empty batch.
func NewBatch[P Point]() Batch[P] {
	if b, ok := any(new(batch1)).(Batch[P]); ok {
		return b
	}
	return any(new(batch2)).(Batch[P])
}

// fullBatch is how many additions share an inversion at most. That costs as much as twenty, and these fit a cache.
const fullBatch = 768

// An addition is one that waits for the inverse of its run.
type addition[P Point, F any] struct {
	to        *P
	rise, run F          // of the line through both points
	x         F          // the other point's
	before    fp.Element // the product of all that is to be inverted for earlier additions
}

type batch1 struct{ pending []addition[G1, fp.Element] }

func (b *batch1) Add(to, p *G1) {
	if p.IsInfinity() {
		return
	}
	if to.IsInfinity() {
		*to = *p
		return
	}
	tangent := to.X.Equal(&p.X)
	if tangent && !to.Y.Equal(&p.Y) {
		*to = G1{}
		return
	}
	a := extend(&b.pending, &scratch.additions1)
	a.to, a.x = to, p.X
	if tangent {
		fp.MulBy3(a.rise.Square(&p.X))
		a.run.Double(&p.Y)
	} else {
		subtract(&a.rise, &p.Y, &to.Y)
		subtract(&a.run, &p.X, &to.X)
	}
	if len(b.pending) == fullBatch {
		b.Flush()
	}
}

func (b *batch1) Flush() {
	if len(b.pending) == 0 {
		return
	}
	background.Yield()
	product := fp.One()
	for i := range b.pending {
		b.pending[i].before = product
		product.Mul(&product, &b.pending[i].run)
	}
	product.Inverse(&product)
	// Each step has a loop of its own, so that the processor can overlap products that do not depend on each other.
	for i := len(b.pending) - 1; i >= 0; i-- {
		a := &b.pending[i]
		a.before.Mul(&a.before, &product)
		product.Mul(&product, &a.run)
		a.rise.Mul(&a.rise, &a.before) // now the slope
	}
	for i := range b.pending {
		a := &b.pending[i]
		a.run.Mul(&a.rise, &a.rise)
	}
	for i := range b.pending {
		a := &b.pending[i]
		subtract(&a.run, &a.run, &a.x)
		subtract(&a.run, &a.run, &a.to.X) // now the sum's x
		subtract(&a.x, &a.to.X, &a.run)
	}
	for i := range b.pending {
		a := &b.pending[i]
		a.x.Mul(&a.x, &a.rise)
	}
	for i := range b.pending {
		a := &b.pending[i]
		a.to.X = a.run
		subtract(&a.to.Y, &a.x, &a.to.Y)
	}
	giveBack(&b.pending, &scratch.additions1)
}

func (*batch1) negate(to, p *G1) { to.Neg(p) }

func (*batch1) horner(sums []G1) (r G1) {
	var sum G1Sum
	for i := len(sums) - 1; i >= 0; i-- {
		if !sum.Z.IsZero() {
			sum.DoubleAssign()
		}
		sum.AddMixed(&sums[i])
	}
	return *r.FromJacobian(&sum)
}

// A batch2 inverts the runs' norms, which lie in the smaller field.
type batch2 struct {
	pending []addition[G2, bls.E2]
	norms   []fp.Element
}

func (b *batch2) Add(to, p *G2) {
	if p.IsInfinity() {
		return
	}
	if to.IsInfinity() {
		*to = *p
		return
	}
	tangent := to.X.Equal(&p.X)
	if tangent && !to.Y.Equal(&p.Y) {
		*to = G2{}
		return
	}
	a := extend(&b.pending, &scratch.additions2)
	a.to, a.x = to, p.X
	if tangent {
		a.rise.Square(&p.X)
		fp.MulBy3(&a.rise.A0)
		fp.MulBy3(&a.rise.A1)
		a.run.Double(&p.Y)
	} else {
		a.rise.Sub(&p.Y, &to.Y)
		a.run.Sub(&p.X, &to.X)
	}
	var square fp.Element
	norm := extend(&b.norms, &scratch.norms).Square(&a.run.A0)
	subtract(norm, norm, square.Square(&a.run.A1).Neg(&square))
	if len(b.pending) == fullBatch {
		b.Flush()
	}
}

func (b *batch2) Flush() {
	if len(b.pending) == 0 {
		return
	}
	background.Yield()
	product := fp.One()
	for i := range b.pending {
		b.pending[i].before = product
		product.Mul(&product, &b.norms[i])
	}
	product.Inverse(&product)
	for i := len(b.pending) - 1; i >= 0; i-- {
		a := &b.pending[i]
		a.before.Mul(&a.before, &product)
		product.Mul(&product, &b.norms[i])
		a.run.A0.Mul(&a.run.A0, &a.before)
		a.run.A1.Neg(&a.run.A1).Mul(&a.run.A1, &a.before)
	}
	for i := range b.pending {
		a := &b.pending[i]
		slope := a.rise.Mul(&a.rise, &a.run)
		x := a.run.Square(slope).Sub(&a.run, &a.x).Sub(&a.run, &a.to.X)
		a.to.Y.Sub(a.x.Sub(&a.to.X, x).Mul(&a.x, slope), &a.to.Y)
		a.to.X = *x
	}
	giveBack(&b.pending, &scratch.additions2)
	giveBack(&b.norms, &scratch.norms)
}

func (*batch2) negate(to, p *G2) { to.Neg(p) }

func (*batch2) horner(sums []G2) (r G2) {
	var sum G2Sum
	for i := len(sums) - 1; i >= 0; i-- {
		if !sum.Z.IsZero() {
			sum.DoubleAssign()
		}
		sum.AddMixed(&sums[i])
	}
	return *r.FromJacobian(&sum)
}

// scratch keeps arrays of a full batch's length between uses. New ones would be most of an opening's garbage.
var scratch struct{ additions1, additions2, norms, pairs1, pairs2 sync.Pool }

// extend lengthens a slice by one, and returns the new element, which may hold anything. A nil slice borrows an array.
func extend[T any](s *[]T, pool *sync.Pool) *T {
	if *s == nil {
		array, ok := pool.Get().(*[fullBatch]T)
		if !ok {
			array = new([fullBatch]T)
		}
		*s = array[:0]
	}
	*s = (*s)[:len(*s)+1]
	return &(*s)[len(*s)-1]
}

// giveBack makes a slice nil, and returns any array that it has borrowed.
func giveBack[T any](s *[]T, pool *sync.Pool) {
	if *s != nil {
		pool.Put((*[fullBatch]T)((*s)[:fullBatch]))
		*s = nil
	}
}

// subtract is z.Sub(x, y) without its branch, which a processor guesses wrongly half of the time.
func subtract(z, x, y *fp.Element) {
	z0, borrow := bits.Sub64(x[0], y[0], 0)
	z1, borrow := bits.Sub64(x[1], y[1], borrow)
	z2, borrow := bits.Sub64(x[2], y[2], borrow)
	z3, borrow := bits.Sub64(x[3], y[3], borrow)
	z4, borrow := bits.Sub64(x[4], y[4], borrow)
	z5, borrow := bits.Sub64(x[5], y[5], borrow)
	// The field's modulus, or zero.
	p0, p1, p2 := -borrow&0xb9feffffffffaaab, -borrow&0x1eabfffeb153ffff, -borrow&0x6730d2a0f6b0f624
	p3, p4, p5 := -borrow&0x64774b84f38512bf, -borrow&0x4b1ba7b6434bacd7, -borrow&0x1a0111ea397fe69a
	z0, carry := bits.Add64(z0, p0, 0)
	z1, carry = bits.Add64(z1, p1, carry)
	z2, carry = bits.Add64(z2, p2, carry)
	z3, carry = bits.Add64(z3, p3, carry)
	z4, carry = bits.Add64(z4, p4, carry)
	z5, _ = bits.Add64(z5, p5, carry)
	z[0], z[1], z[2], z[3], z[4], z[5] = z0, z1, z2, z3, z4, z5
}

// AddAll adds each of points to the one in its place in sums. The two may be the same.
func AddAll[P Point](batch Batch[P], sums, points []P) {
	for i := range sums {
		batch.Add(&sums[i], &points[i])
	}
	batch.Flush()
}
