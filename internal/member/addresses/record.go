package addresses

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// maxAddress has room for the longest host name and a port.
const maxAddress = 253 + len(":65535")

func digest(chain spec.Hash, r *wire.Address) []byte {
	serial := binary.BigEndian.AppendUint64(nil, r.Serial)
	sum := curve.Hash("address", chain[:], r.Key[:], r.Nonce[:], serial, r.Name, []byte{0}, r.Address)
	return sum[:]
}

func sign(chain spec.Hash, r wire.Address, key ed25519.PrivateKey) *wire.Address {
	r.Key = [ed25519.PublicKeySize]byte(key.Public().(ed25519.PublicKey))
	r.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(key, digest(chain, &r)))
	return &r
}

// isSeated reports whether a record's key is that of its name's seat.
func isSeated(c *spec.Committee, r *wire.Address) bool {
	member, found := c.Find(string(r.Name))
	return found && bytes.Equal(c.Members[member].LinkKey, r.Key[:])
}

func isValid(c *spec.Committee, r *wire.Address) bool {
	return isSeated(c, r) && len(r.Address) <= maxAddress && keyfolder.CheckAddress(string(r.Address)) == nil &&
		ed25519.Verify(r.Key[:], digest(c.Chain().Hash(), r), r.Signature[:])
}

// agree reports whether two records put the same key at the same address.
func agree(a, b *wire.Address) bool {
	return a != nil && b != nil && a.Key == b.Key && bytes.Equal(a.Address, b.Address)
}

// Own returns the address that a member tells its peers: the one in its settings, or else that on a newcomer's card.
// A member of the genesis needs none until it moves, since the ceremony has given everybody its address.
func Own(setting, keysDir string, chain *spec.Chain) string {
	if card := keyfolder.CardIn(keysDir); setting == "" && card.Chain == chain.Hash() {
		return card.Address
	}
	return setting
}
