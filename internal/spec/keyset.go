package spec

import (
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A keySet is what one member's node keys are to the arithmetic. All the committees that hold those keys share
// it, and its points are decoded when they are first needed. Colluders can make a lineage thousands of
// committees long, so a committee must cost little more than what is new in it.
type keySet struct {
	certificate []byte // the certificate key, encoded
	since       uint64 // the first epoch of these keys
	decode      func() (keyPoints, error)
}

type keyPoints struct {
	signer     curve.G2
	encryption pvss.Key // zero if only a brief handover is known
}

// newKeySet is for keys that came with a seat.
func newKeySet(m *Member, since uint64) *keySet {
	return &keySet{m.CertificateKey, since, sync.OnceValues(func() (keyPoints, error) {
		encryption, signer, err := parseKeys([]Member{*m})
		if err != nil {
			return keyPoints{}, err
		}
		return keyPoints{signer[0], encryption[0]}, nil
	})}
}

// newBriefKeySet is for a certificate key that came alone.
func newBriefKeySet(certificate []byte, since uint64) *keySet {
	return &keySet{certificate, since, sync.OnceValues(func() (keyPoints, error) {
		signer, err := curve.DecompressG2(certificate) // the quorum has checked its subgroup
		if err != nil {
			return keyPoints{}, invalid("handover", "a key is not on the curve")
		}
		return keyPoints{signer: signer}, nil
	})}
}

// points cannot fail, since every committee's keys were decoded when it was checked, in this run or an earlier one.
func (k *keySet) points() keyPoints {
	points, err := k.decode()
	if err != nil {
		panic(err)
	}
	return points
}

// decodeNewKeys fails unless the keys that the committee brings in are points.
func (c *Committee) decodeNewKeys() error {
	for _, k := range c.keys {
		if k.since != c.Since {
			continue
		}
		if _, err := k.decode(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Committee) certificateKeys() [][]byte {
	encoded := make([][]byte, len(c.keys))
	for member, k := range c.keys {
		encoded[member] = k.certificate
	}
	return encoded
}

// A keyOwner is who first had a key, and in which committee.
type keyOwner struct {
	name      string
	committee uint64
}

// newSeats returns the members that a committee brings in or renews.
func (c *Committee) newSeats() []Member {
	if c.Number == 0 {
		return c.chain.Members
	}
	return c.changes.seats()
}

// noteOwners records the keys of a committee that the chain takes up. It needs c.mu.
func (c *Chain) noteOwners(committee *Committee) {
	for _, m := range committee.newSeats() {
		for _, key := range m.keys() {
			if _, used := c.owners[string(key)]; !used {
				c.owners[string(key)] = keyOwner{m.Name, committee.Number}
			}
		}
	}
}

// ownerOf returns who has a key in this committee or had it in an earlier one, or else "".
func (c *Committee) ownerOf(key []byte) string {
	for ; !c.chain.holds(c); c = c.previous { // the chain has noted nothing of a committee that is only proposed
		for _, m := range c.newSeats() {
			if m.hasKey(key) {
				return m.Name
			}
		}
	}
	c.chain.mu.Lock()
	defer c.chain.mu.Unlock()
	if owner := c.chain.owners[string(key)]; owner.committee <= c.Number {
		return owner.name
	}
	return ""
}

// holds reports whether a committee is in the lineage, with its details.
func (c *Chain) holds(committee *Committee) bool {
	known := c.Committee(committee.Number)
	return known != nil && known.id == committee.id && known.Detailed()
}
