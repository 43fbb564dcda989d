package spec

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"filippo.io/edwards25519"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A Member is one seat of a committee: an operator's name and public keys. The operator
// key signs changes and stays offline. The others are the node keys, which the server uses.
type Member struct {
	Name    string     `json:"name"`
	Version KeyVersion `json:"version,omitzero"`

	EncryptionKey   Hex `json:"encryption_key"`    // in G1
	EncryptionKeyG2 Hex `json:"encryption_key_g2"` // the same, in G2
	CertificateKey  Hex `json:"certificate_key"`   // BLS, in G2
	LinkKey         Hex `json:"link_key"`          // Ed25519
	DealingKey      Hex `json:"dealing_key"`       // Ed25519
	ConsensusKey    Hex `json:"consensus_key"`     // Ed25519
	OperatorKey     Hex `json:"operator_key"`      // Ed25519

	// Each proof is bound to [Member.ID].
	EncryptionProof  Hex `json:"encryption_proof"` // Schnorr; the others are signatures
	CertificateProof Hex `json:"certificate_proof"`
	LinkProof        Hex `json:"link_proof"`
	DealingProof     Hex `json:"dealing_proof"`
	ConsensusProof   Hex `json:"consensus_proof"`
	OperatorProof    Hex `json:"operator_proof"`
}

// MaxLevel is the highest level of a key version, so a seat changes at most four times a term.
const MaxLevel = 3

// A KeyVersion orders one seat's sets of keys, so that no renewal can be played again.
// It is zero in a genesis.
type KeyVersion struct {
	Term  uint64 `json:"term"`
	Level uint8  `json:"level"`
}

// Above reports whether v is later than w.
func (v KeyVersion) Above(w KeyVersion) bool {
	return v.Term > w.Term || (v.Term == w.Term && v.Level > w.Level)
}

func (v KeyVersion) String() string { return fmt.Sprintf("%d.%d", v.Term, v.Level) }

func (v KeyVersion) bytes() []byte { return append(u64(v.Term), v.Level) }

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`)

// CheckName fails unless a member may be called name. Names are plain ASCII,
// so that no member can pass for another.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("the name %q must be 1 to 63 of a-z, 0-9, '.' and '-', starting with a letter or digit", name)
	}
	return nil
}

func (m *Member) nodeKeys() [][]byte {
	return [][]byte{m.EncryptionKey, m.EncryptionKeyG2, m.CertificateKey, m.LinkKey, m.DealingKey, m.ConsensusKey}
}

func (m *Member) keys() [][]byte { return append(m.nodeKeys(), m.OperatorKey) }

func (m *Member) hasKey(key []byte) bool {
	return slices.ContainsFunc(m.keys(), func(own []byte) bool { return bytes.Equal(own, key) })
}

// SameNodeKeys reports whether two members have all their node keys in common.
func (m *Member) SameNodeKeys(other *Member) bool {
	return m == other || slices.EqualFunc(m.nodeKeys(), other.nodeKeys(), bytes.Equal)
}

type sizedField struct {
	value *Hex
	size  int
}

// fields lists the keys and proofs in the order of their encoding.
func (m *Member) fields() []sizedField {
	const key, signature = ed25519.PublicKeySize, ed25519.SignatureSize
	return []sizedField{
		{&m.EncryptionKey, curve.G1Size}, {&m.EncryptionKeyG2, curve.G2Size}, {&m.CertificateKey, curve.G2Size},
		{&m.LinkKey, key}, {&m.DealingKey, key}, {&m.ConsensusKey, key}, {&m.OperatorKey, key},
		{&m.EncryptionProof, pvss.KeyProofSize}, {&m.CertificateProof, curve.G1Size},
		{&m.LinkProof, signature}, {&m.DealingProof, signature}, {&m.ConsensusProof, signature},
		{&m.OperatorProof, signature},
	}
}

func misshapen(m Member) bool {
	return slices.ContainsFunc(m.fields(), func(f sizedField) bool { return len(*f.value) != f.size })
}

func encodeMember(m Member) []byte {
	b := append(encodeName(m.Name), m.Version.bytes()...)
	for _, f := range m.fields() {
		b = append(b, *f.value...)
	}
	return b
}

func (d *decoder) member() Member {
	m := Member{Name: d.name(), Version: KeyVersion{d.u64(), d.next(1)[0]}}
	for _, f := range m.fields() {
		*f.value = d.next(f.size)
	}
	return m
}

// ID is the hash of a chain and of the member's name, version and keys. The chain of
// a member in a genesis is zero, since that chain's hash depends on the member.
func (m *Member) ID(chain Hash) Hash {
	return curve.Hash("member", chain[:], encodeName(m.Name), m.Version.bytes(), slices.Concat(m.keys()...))
}

// Possession returns what each of the member's Ed25519 keys signs as its proof.
func (m *Member) Possession(chain Hash) []byte {
	id := m.ID(chain)
	sum := curve.Hash("possession", id[:])
	return sum[:]
}

// ProveOperatorKey adds the one proof that the server's keys cannot make.
func (m *Member) ProveOperatorKey(chain Hash, key ed25519.PrivateKey) {
	m.OperatorProof = ed25519.Sign(key, m.Possession(chain))
}

// Verify checks the member's name, keys and proofs, for a chain as in [Member.ID].
func (m *Member) Verify(chain Hash) error {
	_, _, err := verifyMembers(chain, []Member{*m})
	return err
}

// verifySigningKeys checks the Ed25519 keys. Without their proofs, a colluder could
// block a renewal by claiming one of its keys first.
func (m *Member) verifySigningKeys(chain Hash) error {
	message := m.Possession(chain)
	for _, k := range []struct {
		use        string
		key, proof Hex
	}{
		{"link", m.LinkKey, m.LinkProof}, {"dealing", m.DealingKey, m.DealingProof},
		{"consensus", m.ConsensusKey, m.ConsensusProof}, {"operator", m.OperatorKey, m.OperatorProof},
	} {
		if !PrimeOrder(k.key) {
			return m.refuse(notPrimeOrder)
		}
		if !ed25519.Verify(ed25519.PublicKey(k.key), message, k.proof) {
			return m.refuse("the proof of the " + k.use + " key is wrong")
		}
	}
	return nil
}

// verifyMembers returns the members' encryption and certificate keys. It checks the
// pairings of all together, since every process pays for this as it starts.
func verifyMembers(chain Hash, members []Member) (encryption []pvss.Key, certificate []curve.G2, err error) {
	encryption, certificate, err = parseKeys(members)
	if err != nil || len(members) == 0 {
		return nil, nil, err
	}
	var ids, possession []curve.G1
	for _, m := range members {
		proof, err := curve.ParseG1(m.CertificateProof)
		if err != nil {
			return nil, nil, m.refuse(notPrimeOrder)
		}
		id := m.ID(chain)
		ids, possession = append(ids, curve.HashToG1("possession", id[:])), append(possession, proof)
	}
	paired := curve.AllSigned(certificate, ids, possession) && pvss.HalvesMatch(encryption...)
	for i, m := range members {
		if !paired && !curve.Signed(certificate[i], ids[i], possession[i]) {
			return nil, nil, m.refuse("the proof of the certificate key is wrong")
		}
		id := m.ID(chain)
		if err := encryption[i].VerifyProof(id[:], m.EncryptionProof); err != nil {
			return nil, nil, m.refuse(err)
		}
		if !paired && !pvss.HalvesMatch(encryption[i]) {
			return nil, nil, m.refuse("the two halves of the encryption key differ")
		}
		if err := m.verifySigningKeys(chain); err != nil {
			return nil, nil, err
		}
	}
	return encryption, certificate, nil
}

const notPrimeOrder = "a key is not a point of prime order"

// parseKeys returns the members' encryption and certificate keys, and checks none of their proofs.
func parseKeys(members []Member) (encryption []pvss.Key, certificate []curve.G2, err error) {
	for _, m := range members {
		if err := CheckName(m.Name); err != nil {
			return nil, nil, invalid("member", err)
		}
		ek, err1 := curve.ParseG1(m.EncryptionKey)
		ekHat, err2 := curve.ParseG2(m.EncryptionKeyG2)
		signer, err3 := curve.ParseG2(m.CertificateKey)
		if errors.Join(err1, err2, err3) != nil {
			return nil, nil, m.refuse(notPrimeOrder)
		}
		encryption, certificate = append(encryption, pvss.Key{EK: ek, EKHat: ekHat}), append(certificate, signer)
	}
	return encryption, certificate, nil
}

func (m *Member) refuse(why any) error { return invalid("member "+m.Name, why) }

// PrimeOrder refuses the Ed25519 keys that verifiers disagree about, or that
// anybody can sign for.
func PrimeOrder(key []byte) bool {
	if len(key) != ed25519.PublicKeySize {
		return false
	}
	p, err := new(edwards25519.Point).SetBytes(key)
	if err != nil || !bytes.Equal(p.Bytes(), key) || p.Equal(edwards25519.NewIdentityPoint()) == 1 {
		return false
	}
	// (order − 1)·p = −p only if p has no small-order part.
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	times := new(edwards25519.Point).ScalarMult(one.Negate(one), p)
	return times.Equal(p.Negate(p)) == 1
}
