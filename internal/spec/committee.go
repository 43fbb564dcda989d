package spec

import (
	"crypto/ed25519"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A Committee is the members who deal into, decide and open a run of whole blocks.
// It is safe for concurrent use, and must not be changed.
//
// A committee that was learned from a brief handover has only what checks a certificate. It is
// not [Committee.Detailed], and has no Members, Scheme, Changes, Motions or timing of its own.
type Committee struct {
	Params            // with this committee's lookahead and timeout
	Number  uint64    // its place in the lineage; the genesis has committee 0
	Since   uint64    // its first epoch
	Members []*Member // in increasing order of name, so a member's number can differ between committees
	Motions uint64    // how many have been carried so far

	chain    *Chain
	previous *Committee
	id       Hash
	handover *Handover // that brought it in; nil in the genesis, and before it is certified
	keys     []*keySet // by member
	changes  Changes
}

func hashCommittee(previous Hash, since uint64, keys [][]byte, details Hash) Hash {
	all := curve.Hash("certificate-keys", keys...)
	return curve.Hash("committee", previous[:], u64(since), all[:], details[:])
}

func (c *Committee) newScheme() *dealing.Scheme {
	s := &dealing.Scheme{Chain: c.chain.hash, Rounds: c.RoundsPerEpoch, Mixed: c.Form == FormMixed}
	if c.Number > 0 { // or a sound dealing would prove its dealer a cheat, to one who knew only the committee before
		s.Chain = c.id
	}
	var encryption []pvss.Key
	for member, m := range c.Members {
		encryption = append(encryption, c.keys[member].points().encryption)
		s.Dealers = append(s.Dealers, ed25519.PublicKey(m.DealingKey))
	}
	s.Committee = pvss.NewCommittee(encryption, c.Quorum())
	return s
}

// ID returns the hash by which headers name the committee. It covers all earlier committees too.
func (c *Committee) ID() Hash { return c.id }

// Chain returns the chain that the committee belongs to.
func (c *Committee) Chain() *Chain { return c.chain }

// Previous returns the committee before, or nil for that of the genesis.
func (c *Committee) Previous() *Committee { return c.previous }

// Detailed reports whether the members' names and all their keys are known.
func (c *Committee) Detailed() bool { return c.Members != nil }

// Size returns n, the number of members.
func (c *Committee) Size() int { return len(c.keys) }

// Quorum returns q.
func (c *Committee) Quorum() int { return Quorum(c.Size()) }

// Faults returns f.
func (c *Committee) Faults() int { return Faults(c.Size()) }

// Scheme returns what the committee's dealings are made for and checked against. Its tables
// are large, so it is made when it is needed, and the chain keeps only those of a few committees.
func (c *Committee) Scheme() *dealing.Scheme {
	switch {
	case c.Number == 0:
		return c.chain.firstScheme()
	case !c.Detailed():
		return nil
	}
	slot := &c.chain.schemes[c.Number%uint64(len(c.chain.schemes))]
	s := slot.Load()
	if s == nil || s.Chain != c.id {
		s = c.newScheme()
		slot.Store(s)
	}
	return s
}

// CommitmentsSize is the length of an epoch's commitments.
func (c *Committee) CommitmentsSize() int { return c.Quorum() * dealing.CommitmentSize }

// SigningKeys returns the keys of the committee's vouchers and certificates.
func (c *Committee) SigningKeys() multisig.Keys {
	keys := multisig.Keys{Members: make([]curve.G2, c.Size()), Quorum: c.Quorum()}
	for member, k := range c.keys {
		keys.Members[member] = k.points().signer
	}
	return keys
}

// Changes returns what made this committee out of the one before.
func (c *Committee) Changes() Changes { return c.changes }

// Handover returns the one that brought the committee in, or nil for that of the genesis.
func (c *Committee) Handover() *Handover { return c.handover }

// KeysSince returns the first epoch of a member's present node keys.
func (c *Committee) KeysSince(member int) uint64 { return c.keys[member].since }

// Find returns the number of the member that has a name.
func (c *Committee) Find(name string) (member int, ok bool) { return findMember(c.Members, name) }

func findMember(members []*Member, name string) (int, bool) {
	return slices.BinarySearchFunc(members, name, func(m *Member, name string) int {
		return strings.Compare(m.Name, name)
	})
}
