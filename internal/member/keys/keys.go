// Package keys holds a member's private keys. All derive from one seed, so
// there is one secret to keep.
package keys

import (
	"crypto/ed25519"
	"crypto/sha3"
	"crypto/subtle"
	"fmt"
	"io"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Seed is a member's one secret.
type Seed [32]byte

// Private is a member's private keys.
type Private struct {
	Decryption  *curve.Secret
	Certificate *curve.Secret
	Link        ed25519.PrivateKey
	Dealing     ed25519.PrivateKey
	Consensus   ed25519.PrivateKey
	masks       Seed

	// Name, if set, is the only seat that the keys may take. A renewal's keys can stay unused on a
	// server. A colluder that stole them could otherwise put them in its own seat, and lure the server there.
	Name string
}

func (seed Seed) stream(use string) io.Reader {
	s := sha3.NewCSHAKE256(nil, []byte(curve.Domain+"key/"+use))
	s.Write(seed[:])
	return s
}

func (seed Seed) signing(use string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(seed.signingSeed(use))
}

func (seed Seed) signingSeed(use string) []byte {
	b := make([]byte, ed25519.SeedSize)
	seed.stream(use).Read(b) // SHAKE never fails
	return b
}

// DeriveOperator returns the operator key of a seed, which must not be the seed of any node keys.
func DeriveOperator(seed Seed) ed25519.PrivateKey { return seed.signing("operator") }

// Derive returns the node keys of a seed.
func Derive(seed Seed) *Private {
	return &Private{
		Decryption:  curve.NewSecret(seed.stream("decryption")),
		Certificate: curve.NewSecret(seed.stream("certificate")),
		Link:        seed.signing("link"),
		Dealing:     seed.signing("dealing"),
		Consensus:   seed.signing("consensus"),
		masks:       Seed(seed.signingSeed("masks")),
	}
}

// MaskStream returns the randomness of this member's part of a committee's mask key.
// It is the same after every start, since a second part would convict the member.
func (k *Private) MaskStream(committee [32]byte) io.Reader {
	return k.masks.stream("masks/" + string(committee[:]))
}

// ComeFrom reports whether these are the node keys of a seed. It costs much less than [Derive].
func (k *Private) ComeFrom(seed Seed) bool {
	return subtle.ConstantTimeCompare(k.Link.Seed(), seed.signingSeed("link")) == 1
}

// Member returns the public keys and their proofs, for a seat on a chain, which is zero for a genesis.
// The operator's own proof is left for [spec.Member.ProveOperatorKey], so that its key can stay offline.
func (k *Private) Member(
	chain spec.Hash, name string, version spec.KeyVersion, operator ed25519.PublicKey, random io.Reader,
) spec.Member {
	encryption := pvss.PublicKey(k.Decryption)
	m := spec.Member{
		Name:            name,
		Version:         version,
		EncryptionKey:   curve.AppendG1(nil, encryption.EK),
		EncryptionKeyG2: curve.AppendG2(nil, encryption.EKHat),
		CertificateKey:  curve.AppendG2(nil, k.Certificate.Public2()),
		LinkKey:         public(k.Link),
		DealingKey:      public(k.Dealing),
		ConsensusKey:    public(k.Consensus),
		OperatorKey:     spec.Hex(operator),
	}
	id, possession := m.ID(chain), m.Possession(chain)
	m.EncryptionProof = pvss.ProveKey(k.Decryption, id[:], random)
	m.CertificateProof = curve.AppendG1(nil, k.Certificate.Sign("possession", id[:]))
	m.LinkProof = ed25519.Sign(k.Link, possession)
	m.DealingProof = ed25519.Sign(k.Dealing, possession)
	m.ConsensusProof = ed25519.Sign(k.Consensus, possession)
	return m
}

// Seat is [Private.Member] with every proof, for one who has the operator key at hand.
func (k *Private) Seat(
	chain spec.Hash, name string, version spec.KeyVersion, operator ed25519.PrivateKey, random io.Reader,
) spec.Member {
	m := k.Member(chain, name, version, operator.Public().(ed25519.PublicKey), random)
	m.ProveOperatorKey(chain, operator)
	return m
}

// Format keeps the keys out of logs, whatever the verb.
func (Private) Format(f fmt.State, _ rune) { fmt.Fprint(f, "[private keys]") }

// MarshalText keeps them out of JSON logs too.
func (k Private) MarshalText() ([]byte, error) { return fmt.Append(nil, k), nil }

func public(k ed25519.PrivateKey) spec.Hex { return spec.Hex(k.Public().(ed25519.PublicKey)) }
