package keys

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

// A Set is one generation of a member's node keys. Each has a signing record of its own.
type Set struct {
	*Private
	Record string // the record's path, beside the keys' seed
}

// SeatIn returns the number of the member that has these keys in a committee.
func (k *Private) SeatIn(c *spec.Committee) (member int, ok bool) {
	member = slices.IndexFunc(c.Members, k.Owns)
	return member, member >= 0
}

// Owns reports whether these are a member's node keys. Its proofs bind them all together, so one of them tells.
func (k *Private) Owns(m *spec.Member) bool {
	return bytes.Equal(m.LinkKey, k.Link[ed25519.SeedSize:]) && (k.Name == "" || k.Name == m.Name)
}
