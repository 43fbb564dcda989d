package registry

import (
	"crypto/sha256"
	"math/bits"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A PartTree is the Merkle tree of a batch, level by level from its leaves.
type PartTree[H ~[32]byte] [][]H

// NewPartTree builds the tree of one leaf or more.
func NewPartTree[H ~[32]byte](leaves []H) PartTree[H] {
	tree := PartTree[H]{leaves}
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		above := make([]H, (len(level)+1)/2)
		for i := range above {
			above[i] = partNode(level[2*i], nodeAt(level, 2*i+1))
		}
		tree = append(tree, above)
	}
	return tree
}

// Root returns what the batch's claim holds.
func (t PartTree[H]) Root() H { return t[len(t)-1][0] }

// Path returns a leaf's partner at each level, from the bottom.
func (t PartTree[H]) Path(part uint32) []H {
	path := make([]H, len(t)-1)
	for k := range path {
		path[k] = nodeAt(t[k], int(part>>k^1))
	}
	return path
}

// HoldsPart reports whether a path shows a leaf at a position of a tree with so many. The depth follows from
// that count. If the path gave it, one position could hold a leaf at each of two depths.
func HoldsPart[H ~[32]byte](root H, count, part uint32, leaf H, path []H) bool {
	if part >= count || len(path) != bits.Len32(count-1) {
		return false
	}
	for k, partner := range path {
		if part>>k&1 == 0 {
			leaf = partNode(leaf, partner)
		} else {
			leaf = partNode(partner, leaf)
		}
	}
	return leaf == root
}

// nodeAt gives zeros as the partner of a last node.
func nodeAt[H ~[32]byte](level []H, i int) (node H) {
	if i < len(level) {
		return level[i]
	}
	return node
}

// partNode is curve.Hash with no allocation.
func partNode[H ~[32]byte](left, right H) H {
	b := append(make([]byte, 0, 128), curve.Domain+"part-node\x00"...)
	return sha256.Sum256(append(append(b, left[:]...), right[:]...))
}
