package order

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"sync"

	"filippo.io/edwards25519"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// A tagger shows a letter's receiver who wrote it, as a link would, at a hundredth of a signature's cost.
// Each pair of members has a secret, by Diffie and Hellman from their consensus keys, so none has to be sent
// or kept. It is safe for concurrent use.
type tagger struct {
	committee *spec.Committee
	self      int
	key       ed25519.PrivateKey

	mu     sync.Mutex
	shared map[uint16]hash.Hash // by the other member, from when it is first needed
}

// tag returns the true tag of a letter between this member and another, at a height.
func (t *tagger) tag(height uint64, l wire.Letter) [16]byte {
	other := l.From
	if int(other) == t.self {
		other = l.To
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	mac := t.shared[other]
	if mac == nil {
		mac = hmac.New(sha256.New, t.secretWith(other))
		t.shared[other] = mac
	}
	head := binary.BigEndian.AppendUint64(make([]byte, 0, sha256.Size), height)
	mac.Reset()
	mac.Write(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(head, l.From), l.To))
	mac.Write(l.Message)
	return [16]byte(mac.Sum(head[:0]))
}

func (t *tagger) secretWith(other uint16) []byte {
	theirs, err := new(edwards25519.Point).SetBytes(t.committee.Members[other].ConsensusKey)
	if err != nil {
		theirs = edwards25519.NewIdentityPoint() // a member with such a key can sign nothing, and is faulty anyway
	}
	expanded := sha512.Sum512(t.key.Seed())
	own, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]) // as in RFC 8032; only a length can be wrong
	point := theirs.ScalarMult(own, theirs.MultByCofactor(theirs))
	chain, committee := t.committee.Chain().Hash(), t.committee.ID()
	secret := curve.Hash("letters", chain[:], committee[:], point.Bytes())
	return secret[:]
}

// isGenuine reports whether a letter to this member was written by the other member that it names.
func (t *tagger) isGenuine(height uint64, l wire.Letter) bool {
	if int(l.From) >= t.committee.Size() || int(l.From) == t.self {
		return false
	}
	tag := t.tag(height, l)
	return hmac.Equal(tag[:], l.Tag[:])
}
