package multisig

import (
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/sys/background"
)

// A Signed is a message with a sum of signatures on it, by some of the keys.
type Signed struct {
	Keys         Keys
	Message, Sum []byte
}

// AllVerify reports whether all pass [Keys.Verify]. It adds up what each member has signed, under secret weights.
// So it takes a pairing for each member and none for a message, and pays from a message for four members.
func AllVerify(tag string, all []Signed) bool {
	sieve, signatures := curve.NewSieve(len(all)), make([]curve.G1, len(all))
	byKey := map[curve.G2]*curve.G1Sum{}
	for i, s := range all {
		background.Yield()
		signers, signature, err := s.Keys.parse(s.Sum)
		if err != nil {
			return false
		}
		signatures[i] = signature
		weighted := curve.Mul1(curve.HashToG1(tag, s.Message), sieve.Weight(i))
		for _, member := range signers {
			key := s.Keys.Members[member]
			if byKey[key] == nil {
				byKey[key] = new(curve.G1Sum)
			}
			byKey[key].AddMixed(&weighted)
		}
	}
	total, inGroup := sieve.Sum1(signatures)
	sums, keys := []curve.G1Sum{*new(curve.G1Sum).FromAffine(new(curve.Neg1(total)))}, []curve.G2{curve.Gen2}
	for key, sum := range byKey {
		sums, keys = append(sums, *sum), append(keys, key)
	}
	return inGroup && curve.Cancels(curve.Affine1(sums), keys)
}
