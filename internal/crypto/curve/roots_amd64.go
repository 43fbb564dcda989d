package curve

import (
	"math/big"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"golang.org/x/sys/cpu"

	"tallyglass.example/tallyglass/internal/sys/background"
)

const laneLimbs, limbBits, laneCount = 14, 28, 4

// lanes are four numbers of the field, each times 2^392 and below twice the modulus, as AVX2 multiplies them.
type lanes [laneLimbs][laneCount]uint64

// mulLanes multiplies z by x.
//
//go:noescape
func mulLanes(z, x *lanes)

//go:noescape
func squareLanes(z *lanes)

// laneConstants are the limbs of the modulus, a limb's mask, and minus the inverse of the modulus in one limb.
var laneConstants [laneLimbs + 2][laneCount]uint64

// A laneForm has what takes a number into lanes and out of them, and the exponent of [guessPowers].
type laneForm struct {
	into, outOf fp.Element
	exponent    *big.Int
}

var setUpLanes = sync.OnceValue(func() (f laneForm) {
	p, base := fp.Modulus(), big.NewInt(1<<limbBits)
	set := func(i int, limb uint64) { laneConstants[i] = [laneCount]uint64{limb, limb, limb, limb} }
	for i := range laneLimbs {
		limb := new(big.Int).Rsh(p, uint(i*limbBits))
		set(i, limb.Mod(limb, base).Uint64())
	}
	set(laneLimbs, 1<<limbBits-1)
	set(laneLimbs+1, 1<<limbBits-new(big.Int).ModInverse(p, base).Uint64())
	f.outOf.Inverse(f.into.Exp(fp.NewElement(2), big.NewInt(laneLimbs*limbBits)))
	f.exponent = p.Rsh(p, 2)
	return f
})

// guessPowers is [powers] in under half of the time.
func guessPowers(xs []fp.Element) {
	if !cpu.X86.HasAVX2 {
		powers(xs)
		return
	}
	form := setUpLanes()
	for four := range slices.Chunk(xs, laneCount) {
		background.Yield()
		var x lanes
		for lane := range four {
			words := four[lane].Mul(&four[lane], &form.into).Bits()
			for i := range x {
				x[i][lane] = uint64(bitsAt(words[:], i*limbBits, limbBits))
			}
		}
		x.raise(form.exponent)
		for lane := range four {
			var bytes [laneLimbs * limbBits / 8]byte
			for i := range bytes {
				pair := i / 7 * 2 // of limbs, which fill seven bytes
				bytes[len(bytes)-1-i] = byte((x[pair][lane] | x[pair+1][lane]<<limbBits) >> (i % 7 * 8))
			}
			four[lane].SetBytes(bytes[len(bytes)-fp.Bytes:]).Mul(&four[lane], &form.outOf)
		}
	}
}

// raise works by sliding windows. The exponent must be positive.
func (z *lanes) raise(exponent *big.Int) {
	const width = 5
	var odd [1 << (width - 1)]lanes // z, z³, z⁵ ...
	odd[0] = *z
	squareLanes(z)
	for i := 1; i < len(odd); i++ {
		odd[i] = odd[i-1]
		mulLanes(&odd[i], z)
	}
	*z = odd[0]
	for high := exponent.BitLen() - 2; high >= 0; {
		low := high
		if exponent.Bit(high) == 1 {
			for low = max(0, high-width+1); exponent.Bit(low) == 0; {
				low++
			}
		}
		digit := uint(0)
		for ; high >= low; high-- {
			squareLanes(z)
			digit = 2*digit + exponent.Bit(high)
		}
		if digit > 0 {
			mulLanes(z, &odd[digit/2])
		}
	}
}
