package reveal

import (
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/spec"
)

// An Epoch is the mathematics of one sealed epoch, whose rounds j count from 0.
type Epoch interface {
	// Own returns this member's decrypted share.
	Own(j int) curve.G1
	// Open takes q shares of each round from j on, and returns the rounds'
	// secrets, unless one of the shares is wrong.
	Open(j int, rounds ...[]pvss.Share) (secrets []curve.G1, ok bool)
	// Opens reports whether these are the secrets of the rounds from j on.
	Opens(j int, secrets ...curve.G1) bool
	// Suspects returns some of the shares, among which are all the wrong ones.
	Suspects(j int, shares []pvss.Share) []pvss.Share
	// Decrypts reports whether a single share is right.
	Decrypts(j int, s pvss.Share) bool
	// R returns the public point that a round's shares were encrypted with.
	R(j int) curve.G1
	// Encrypted returns a member's encrypted share. It is safe for concurrent use.
	Encrypted(j, member int) (curve.G1, error)
}

// prepared is an Epoch with all its slow work done, so that nothing but sending
// and interpolating is left for the due time.
type prepared struct {
	v         []curve.G2       // by round: the commitment V, which only its opening matches
	own       []curve.G1       // by round: this member's share, decrypted unless the round was already open
	verifiers []*pvss.Verifier // by round, of V

	// The rest is needed only to find out whose share is wrong.
	scheme    *dealing.Scheme
	set       dealing.Set
	r         []curve.G1 // by round: the public point that its shares were encrypted with
	encrypted sync.Map   // if the set is not mixed: []curve.G1 by member, once a share of theirs has been checked
}

// Prepare decrypts a member's shares of a sealed epoch, for its rounds after opened.
func Prepare(
	committee *spec.Committee, sealed spec.Epoch, set dealing.Set, self int, dk *curve.Secret, opened uint64,
) (Epoch, error) {
	e := &prepared{v: make([]curve.G2, committee.RoundsPerEpoch), scheme: committee.Scheme(), set: set}
	e.verifiers = make([]*pvss.Verifier, committee.RoundsPerEpoch)
	var err error
	e.r, err = e.scheme.ProvedR(sealed.Header.Epoch, set)
	if err != nil {
		return nil, err
	}
	e.own, err = e.scheme.Encrypted(set, self)
	if err != nil {
		return nil, err
	}
	for j := range e.own {
		if committee.FirstRound(sealed.Header.Epoch)+uint64(j) <= opened {
			continue
		}
		e.v[j], err = curve.ParseG2(sealed.V[j*curve.G2Size:][:curve.G2Size])
		if err != nil {
			return nil, err
		}
		e.verifiers[j] = pvss.NewVerifier(e.v[j])
		e.own[j], err = pvss.Decrypt(dk, e.r[j], e.own[j])
		if err != nil {
			return nil, err
		}
	}
	return e, nil
}

func (e *prepared) Own(j int) curve.G1 { return e.own[j] }

func (e *prepared) Opens(j int, secrets ...curve.G1) bool {
	if len(secrets) == 1 {
		return e.verifiers[j].Opens(secrets[0])
	}
	return pvss.AllOpen(secrets, e.v[j:][:len(secrets)])
}

func (e *prepared) Open(j int, rounds ...[]pvss.Share) (secrets []curve.G1, ok bool) {
	for _, shares := range rounds {
		secrets = append(secrets, pvss.Interpolate(shares))
	}
	if len(secrets) == 1 {
		return secrets, e.Opens(j, secrets[0])
	}
	return secrets, pvss.AllOpen(secrets, e.v[j:][:len(rounds)])
}

func (e *prepared) Suspects(j int, shares []pvss.Share) []pvss.Share {
	const few = 8 // are checked sooner one by one
	if len(shares) <= few {
		return shares
	}
	encrypted := make([]curve.G1, len(shares))
	for i, s := range shares {
		var err error
		encrypted[i], err = e.Encrypted(j, s.Member)
		if err != nil {
			return shares
		}
	}
	return e.scheme.Committee.Suspects(shares, e.r[j], encrypted)
}

func (e *prepared) Decrypts(j int, s pvss.Share) bool {
	encrypted, err := e.Encrypted(j, s.Member)
	return err == nil && e.scheme.Committee.Decrypts(s, e.r[j], encrypted)
}

func (e *prepared) R(j int) curve.G1 { return e.r[j] }

func (e *prepared) Encrypted(j, member int) (curve.G1, error) {
	if e.scheme.Mixed {
		return curve.Decompress(e.set.Shares[j*e.scheme.RowSize()+member*curve.G1Size:][:curve.G1Size])
	}
	if mixed, known := e.encrypted.Load(member); known {
		return mixed.([]curve.G1)[j], nil
	}
	mixed, err := e.scheme.Encrypted(e.set, member)
	if err != nil {
		return curve.G1{}, err
	}
	e.encrypted.Store(member, mixed)
	return mixed[j], nil
}
