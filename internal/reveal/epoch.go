package reveal

import (
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/dealing"
	"tallyglass.example/tallyglass/internal/pvss"
)

// An Epoch is a sealed epoch with all its slow work done, so that nothing but
// sending and interpolating is left for the due time.
type Epoch struct {
	Number uint64
	V      []curve.G2 // by round
	Own    []curve.G1 // this member's decrypted shares, by round

	scheme    *dealing.Scheme
	set       dealing.Set
	r         []curve.G1
	encrypted map[int][]curve.G1 // by member, once a share of theirs was in doubt
}

// Prepare decrypts a member's shares of a sealed epoch.
func Prepare(chain *beacon.Chain, sealed beacon.Epoch, set dealing.Set, self int, dk *curve.Secret) (*Epoch, error) {
	e := &Epoch{Number: sealed.Header.Epoch, scheme: chain.Scheme(), set: set, encrypted: map[int][]curve.G1{}}
	for encoded := range slices.Chunk(sealed.V, curve.G2Size) {
		v, err := curve.ParseG2(encoded)
		if err != nil {
			return nil, err
		}
		e.V = append(e.V, v)
	}
	var err error
	if e.r, err = e.scheme.R(set); err != nil {
		return nil, err
	}
	if e.Own, err = e.scheme.Encrypted(set, self); err != nil {
		return nil, err
	}
	for j := range e.Own {
		if e.Own[j], err = pvss.Decrypt(dk, e.r[j], e.Own[j]); err != nil {
			return nil, err
		}
	}
	return e, nil
}

// decrypts checks one member's share of the epoch's round j.
func (e *Epoch) decrypts(j int, s pvss.Share) bool {
	if e.encrypted[s.Member] == nil {
		column, err := e.scheme.Encrypted(e.set, s.Member)
		if err != nil {
			return false
		}
		e.encrypted[s.Member] = column
	}
	return e.scheme.Committee.Decrypts(s, e.r[j], e.encrypted[s.Member][j])
}
