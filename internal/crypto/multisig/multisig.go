// Package multisig adds up members' BLS signatures on one message, and checks the sums.
//
// A sum is encoded as a bitmap of its signers, member 0 in the lowest bit of the
// first byte, and then one point. It always has exactly a quorum of signers.
package multisig

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// Keys are the members' public keys, whose possession must have been proved.
type Keys struct {
	Members []curve.G2
	Quorum  int
}

// Size is the length of a sum.
func (k Keys) Size() int { return Size(len(k.Members)) }

// Size is the length of a sum among so many members.
func Size(members int) int { return (members+7)/8 + curve.G1Size }

func (k Keys) bitmapSize() int { return k.Size() - curve.G1Size }

// Encode returns a sum, given its signers and its point.
func (k Keys) Encode(signers []int, point []byte) []byte {
	bitmap := make([]byte, k.bitmapSize())
	for _, i := range signers {
		bitmap[i/8] |= 1 << (i % 8)
	}
	return append(bitmap, point...)
}

// Signers lists the members that a sum of the right length names.
func (k Keys) Signers(sum []byte) (signers []int) {
	for i := range k.Members {
		if sum[i/8]>>(i%8)&1 == 1 {
			signers = append(signers, i)
		}
	}
	return signers
}

var errWrong = errors.New("the signature is wrong")

// parse accepts only a sum that names exactly a quorum. The caller owes its point the subgroup check.
func (k Keys) parse(sum []byte) (signers []int, point curve.G1, err error) {
	if len(sum) != k.Size() {
		return nil, point, errors.New("wrong length")
	}
	signers = k.Signers(sum)
	if len(signers) != k.Quorum || !slices.Equal(k.Encode(signers, nil), sum[:k.bitmapSize()]) {
		return nil, point, fmt.Errorf("it must name exactly %d members", k.Quorum)
	}
	point, err = curve.Decompress(sum[k.bitmapSize():])
	if err != nil {
		return nil, point, errWrong
	}
	return signers, point, nil
}

// Verify checks that exactly a quorum signed a message under a tag.
func (k Keys) Verify(tag string, message, sum []byte) error {
	signers, point, err := k.parse(sum)
	if err != nil {
		return err
	}
	var key curve.G2Sum
	for _, i := range signers {
		key.AddMixed(&k.Members[i])
	}
	if !curve.Signed(*new(curve.G2).FromJacobian(&key), curve.HashToG1(tag, message), point) {
		return errWrong
	}
	return nil
}

// A Collector gathers signatures on one message. Each member has one try.
type Collector struct {
	keys    Keys
	tag     string
	message []byte
	tried   map[int]bool
	held    map[int]curve.G1 // without those found wrong
	sound   map[int]bool     // were checked singly
}

// NewCollector returns a collector that has no signatures yet.
func (k Keys) NewCollector(tag string, message []byte) *Collector {
	return &Collector{k, tag, message, map[int]bool{}, map[int]curve.G1{}, map[int]bool{}}
}

// Has reports whether a member has had its try.
func (c *Collector) Has(member int) bool { return c.tried[member] }

// Wrong returns the members whose signatures have been found wrong.
func (c *Collector) Wrong() (members []int) {
	for member := range c.tried {
		if _, held := c.held[member]; !held {
			members = append(members, member)
		}
	}
	return members
}

// Add takes a member's signature, and leaves its check for later.
func (c *Collector) Add(member int, signature []byte) {
	if c.tried[member] {
		return
	}
	c.tried[member] = true
	if point, err := curve.Decompress(signature); err == nil {
		c.held[member] = point
	}
}

// Drop ends a member's try, as if its signature had been found wrong.
func (c *Collector) Drop(member int) {
	c.tried[member] = true
	delete(c.held, member)
}

// Sum returns a valid sum, or nil if too few have signed. It checks single
// signatures only if the sum fails, and none of them twice.
func (c *Collector) Sum() []byte {
	for len(c.held) >= c.keys.Quorum {
		signers := slices.Sorted(maps.Keys(c.held))[:c.keys.Quorum]
		var total curve.G1Sum
		for _, member := range signers {
			point := c.held[member]
			total.AddMixed(&point)
		}
		sum := c.keys.Encode(signers, curve.AppendG1(nil, *new(curve.G1).FromJacobian(&total)))
		if c.keys.Verify(c.tag, c.message, sum) == nil {
			return sum
		}
		if !c.dropWrong() {
			break
		}
	}
	return nil
}

func (c *Collector) dropWrong() (dropped bool) {
	hashed := curve.HashToG1(c.tag, c.message)
	for member, point := range c.held {
		if c.sound[member] || curve.Signed(c.keys.Members[member], hashed, point) {
			c.sound[member] = true
			continue
		}
		delete(c.held, member)
		dropped = true
	}
	return dropped
}
