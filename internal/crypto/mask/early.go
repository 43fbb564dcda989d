package mask

import (
	"encoding/binary"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A Key is a sum of parts, as one member holds it. It is safe for concurrent use.
type Key struct {
	Committee *Committee
	ID        [32]byte // of the parts
	secret    *curve.Secret
	public    []curve.G2 // by member
}

// Base returns the point that a round's masks are multiples of, given the round's R.
// Without the ID in it, colluders could hand out related keys, whose masks give each other away.
func (k *Key) Base(round uint64, r curve.G1) curve.G1 {
	return curve.HashToG1("mask", curve.AppendG1(binary.BigEndian.AppendUint64(k.ID[:], round), r))
}

// Mask turns this member's share into its early share, in constant time.
func (k *Key) Mask(share, base curve.G1) curve.G1 {
	mask, err := k.secret.Mul1(base)
	if err != nil {
		panic(err) // a hash is always in G1
	}
	return curve.Add1(share, mask)
}

// A Claim is an early share, with the encrypted share that it should come from.
type Claim struct {
	pvss.Share
	Encrypted curve.G1
}

// Masked is a round's opening under its mask, with the early shares that have proved right.
type Masked struct {
	threshold int
	opening   curve.G1
	early     map[int]curve.G1
}

// Check returns the senders of wrong early shares, and the masked opening if a quorum of the others remain.
// It calls pause between its steps, since a search for many liars is long.
func (k *Key) Check(base, r curve.G1, claims []Claim, pause func()) (masked *Masked, liars []int) {
	var right []pvss.Share
	var search func(claims []Claim, wrong bool) (sound bool)
	search = func(claims []Claim, wrong bool) bool {
		pause()
		switch {
		case !wrong && k.balanced(base, r, claims):
			for _, c := range claims {
				right = append(right, c.Share)
			}
			return true
		case len(claims) == 1:
			liars = append(liars, claims[0].Member)
		default:
			half := len(claims) / 2
			search(claims[half:], search(claims[:half], false))
		}
		return false
	}
	search(claims, false)
	if len(right) < k.Committee.Quorum {
		return nil, liars
	}
	// Neighbours have small Lagrange coefficients.
	slices.SortFunc(right, func(a, b pvss.Share) int { return a.Member - b.Member })
	masked = &Masked{k.Committee.Threshold(), pvss.Interpolate(right[:k.Committee.Quorum]), map[int]curve.G1{}}
	for _, s := range right {
		masked.early[s.Member] = s.S
	}
	return masked, liars
}

// balanced tests e(C − E, g2)·e(B, X) = e(R, êk) for a sum under secret weights. Those are short: liars hide each
// other once in 2^32 tries, and that costs only the head start, since the opening is checked against V.
func (k *Key) balanced(base, r curve.G1, claims []Claim) bool {
	var gaps []curve.G1
	var masks, keys []curve.G2
	weights := curve.Weights(len(claims))
	for i, c := range claims {
		weights[i].SetUint64(1 + weights[i].Bits()[0]>>32)
		gaps = append(gaps, curve.Sub1(c.Encrypted, c.S))
		masks, keys = append(masks, k.public[c.Member]), append(keys, k.Committee.EKHat[c.Member])
	}
	return curve.Cancels(
		[]curve.G1{curve.Combine(gaps, weights), base, curve.Neg1(r)},
		[]curve.G2{curve.Gen2, curve.Combine(masks, weights), curve.Combine(keys, weights)})
}

// Pick returns the first t plain shares whose senders' early shares are right, or nil if there are fewer.
func (m *Masked) Pick(plain []pvss.Share) (picked []pvss.Share) {
	for _, s := range plain {
		if _, right := m.early[s.Member]; right {
			picked = append(picked, s)
		}
		if len(picked) == m.threshold {
			return picked
		}
	}
	return nil
}

// Open returns the opening, if the shares that Pick returned are right. The caller must check it against V.
// Pairings do not see a point of small order that a liar adds, so it is removed here, once for all shares.
func (m *Masked) Open(picked []pvss.Share) curve.G1 {
	masks := make([]pvss.Share, len(picked))
	for i, s := range picked {
		masks[i] = pvss.Share{Member: s.Member, S: curve.Sub1(m.early[s.Member], s.S)}
	}
	return curve.IntoG1(curve.Sub1(m.opening, pvss.Interpolate(masks)))
}
