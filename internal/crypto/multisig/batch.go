package multisig

import (
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Batch checks many sums in one equation. It is quickest if each has nearly the keys of the one before.
type Batch struct {
	members []curve.G2 // of the last sum
	total   curve.G2Sum

	keys         []curve.G2
	hashed, sums []curve.G1
}

// Add takes what [Keys.Verify] does. If it reports false, the sum is wrong, and is left out.
func (b *Batch) Add(k Keys, tag string, message, sum []byte) bool {
	signers, point, err := k.parse(sum)
	if err != nil || !point.IsInSubGroup() {
		return false
	}
	b.follow(k.Members)
	key := b.total // a third of the members do not sign, so taking those away is half the work of adding the others
	for i := range k.Members {
		if _, signs := slices.BinarySearch(signers, i); !signs {
			key.AddMixed(new(curve.G2).Neg(&k.Members[i]))
		}
	}
	b.keys = append(b.keys, *new(curve.G2).FromJacobian(&key))
	b.hashed, b.sums = append(b.hashed, curve.HashToG1(tag, message)), append(b.sums, point)
	return true
}

// follow makes total the sum of other members' keys.
func (b *Batch) follow(members []curve.G2) {
	if len(members) != len(b.members) {
		b.members, b.total = make([]curve.G2, len(members)), curve.G2Sum{} // which are all the identity
	}
	for i := range members {
		if members[i] != b.members[i] {
			b.total.AddMixed(new(curve.G2).Neg(&b.members[i])).AddMixed(&members[i])
		}
	}
	b.members = members
}

// AllSigned reports whether every sum of one or more is right. It errs with a chance of 2^-128.
func (b *Batch) AllSigned() bool { return curve.AllSigned(b.keys, b.hashed, b.sums) }
