package dealing

import (
	"crypto/ed25519"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A Decided is an epoch's set, with the V that its header gives to each round.
type Decided struct {
	Epoch uint64
	Set
	V []byte
}

// AllSound reports whether [Scheme.VerifyCommitments] gives every epoch its V or, with the shares,
// [Scheme.VerifyAsReader] does. It is far quicker, and its yes too rests on gnark-crypto's arithmetic alone.
// Its no says nothing: those two then have the last word, and name the fault.
func (s *Scheme) AllSound(epochs []Decided, withShares bool) bool {
	var claims []pvss.Claim
	var rounds []curve.G2
	for _, e := range epochs {
		more, ok := s.signedClaims(e)
		vs := curve.DecompressManyG2(e.V)
		if !ok || len(vs) != s.Rounds {
			return false
		}
		claims, rounds = append(claims, more...), append(rounds, vs...)
	}
	q := s.Committee.Threshold()
	if !pvss.AllProvedAsReader(claims, pvss.GuessFirstMoves(claims), q, rounds) {
		return false
	} else if !withShares {
		return true
	}
	var all []pvss.Sharing
	for i, e := range epochs {
		var dealers []pvss.Sharing
		for _, claim := range claims[i*q:][:q] {
			dealers = append(dealers, claim.Sharing)
		}
		rs := pvss.Mix1(pvss.Rs(dealers), s.Rounds)
		rows, err := s.rows(e.Set, dealers, rounds[i*s.Rounds:], rs, decompressTogether)
		if err != nil {
			return false
		}
		all = append(all, rows...)
	}
	return s.Committee.CheckAsReader(all...) == nil
}

// signedClaims decodes an epoch's commitments, if q members in rising order have signed them. It checks no subgroup.
func (s *Scheme) signedClaims(e Decided) (claims []pvss.Claim, ok bool) {
	if len(e.Commitments) != s.CommitmentsSize() {
		return nil, false
	}
	last := -1
	var encodedV, encodedR []byte
	for c := range slices.Chunk(e.Commitments, CommitmentSize) {
		dealer := Dealer(c)
		if dealer <= last || dealer >= len(s.Dealers) ||
			!ed25519.Verify(s.Dealers[dealer], s.signed(e.Epoch, c), c[atSignature:]) {
			return nil, false
		}
		claims = append(claims, pvss.Claim{Context: s.Context(e.Epoch, dealer), Proof: c[atProof:atSharesHash]})
		encodedV, encodedR, last = append(encodedV, c[atV:atR]...), append(encodedR, c[atR:atProof]...), dealer
	}
	vs, rs := curve.DecompressManyG2(encodedV), curve.DecompressMany(encodedR)
	if len(vs) < len(claims) || len(rs) < len(claims) {
		return nil, false
	}
	for k := range claims {
		claims[k].V, claims[k].R = vs[k], rs[k]
	}
	return claims, true
}

func decompressTogether(encoded []byte) ([]curve.G1, error) {
	points := curve.DecompressMany(encoded)
	if len(points)*curve.G1Size < len(encoded) {
		return nil, curve.ErrPoint
	}
	return points, nil
}

// Culprit returns the first row of shares that is wrong in a set, and whose share that is, if it is one alone.
// Either is −1 if there is none.
func (s *Scheme) Culprit(epoch uint64, set Set) (row, member int) {
	row, member = -1, -1
	decompress := func(encoded []byte) (points []curve.G1, _ error) {
		for b := range slices.Chunk(encoded, curve.G1Size) {
			p, err := curve.Decompress(b)
			if err != nil {
				p = curve.Gen1 // which is as wrong as any
			}
			points = append(points, p)
		}
		return points, nil
	}
	_, _ = s.newReader(epoch).verify(set, decompress, func(rows ...pvss.Sharing) error { // any other fault is in no row
		row = slices.IndexFunc(rows, func(r pvss.Sharing) bool { return s.Committee.CheckAsReader(r) != nil })
		if row >= 0 {
			member = s.Committee.WrongShare(rows[row])
		}
		return nil
	})
	return row, member
}
