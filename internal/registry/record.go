package registry

import (
	"math/bits"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// MaxRecordSize is the length of a full block's encoded record.
const MaxRecordSize = len(spec.Hash{}) + MaxClaims*ClaimSize

// maxDepth is the height of a full block's Merkle tree.
const maxDepth = 7

// A Record is what servers keep of one block's claims. Any header of that block can check it.
// It has no signatures, because no header binds them, so servers could hold different ones.
type Record struct {
	Before spec.Hash // the Claims field of the block before; zero at height 1
	Claims []Claim   // in rising order of ID
}

// NewRecord returns the record of a block's claims, given the Claims field of the block before.
func NewRecord(before spec.Hash, claims []Signed) *Record {
	r := &Record{Before: before}
	for _, s := range claims {
		r.Claims = append(r.Claims, s.Claim)
	}
	return r
}

// Bytes returns the record's encoding.
func (r *Record) Bytes() []byte {
	data := slices.Clone(r.Before[:])
	for _, c := range r.Claims {
		data = append(data, c.Bytes()...)
	}
	return data
}

// ParseRecord decodes a record. Nothing in it is to be believed before [Record.Check].
func ParseRecord(data []byte) (*Record, error) {
	in := reader{rest: data}
	r := &Record{Before: in.hash()}
	for len(in.rest) > 0 && len(r.Claims) < MaxClaims {
		r.Claims = append(r.Claims, in.claim())
	}
	if !in.exact() {
		return nil, malformed("record of claims", "wrong length")
	}
	return r, nil
}

// Hash returns the Claims field of every header of the record's block.
func (r *Record) Hash(chain spec.Hash) spec.Hash { return r.Tree(chain).hash() }

// Check fails unless the record is that of the block to which a header belongs.
func (r *Record) Check(h spec.Header) error {
	if r.Hash(h.Chain) != h.Claims {
		return invalid("record of claims", "it is not the one that the block's headers hold")
	}
	return nil
}

// A leaf names one claim of a block, and the ID that comes next in that block. After the last
// ID comes the first. So the leaves divide the circle of all IDs, and one of them can prove that an ID is absent.
type leaf struct {
	id, next ID
	claim    spec.Hash
}

func (l leaf) bytes() []byte   { return slices.Concat(l.id[:], l.next[:], l.claim[:]) }
func (l leaf) hash() spec.Hash { return curve.Hash("claim-leaf", l.bytes()) }

// skips reports whether an ID lies strictly between the leaf's two, going round the circle.
func (l leaf) skips(id ID) bool {
	above, below := l.id.Compare(id) < 0, id.Compare(l.next) < 0
	if l.id.Compare(l.next) < 0 {
		return above && below
	}
	return above || below
}

func parent(left, right spec.Hash) spec.Hash { return curve.Hash("node", left[:], right[:]) }

// extend returns a block's Claims field, from that of the block before and the root of its own claims.
func extend(before, root spec.Hash) spec.Hash { return curve.Hash("claims", before[:], root[:]) }

// A Tree is a record with its hashes worked out, from which any number of stamps can be made cheaply.
type Tree struct {
	record *Record
	leaves []leaf
	levels [][]spec.Hash // from the leaves, padded with zeros, up to the root
}

// Tree hashes the record's claims. The record must not be changed afterwards.
func (r *Record) Tree(chain spec.Hash) *Tree {
	t, n := &Tree{record: r, leaves: make([]leaf, len(r.Claims))}, len(r.Claims)
	for i, c := range r.Claims {
		t.leaves[i].id, t.leaves[i].claim = c.ID(chain), c.Hash(chain)
		t.leaves[(i+n-1)%n].next = t.leaves[i].id
	}
	level := make([]spec.Hash, 1<<bits.Len(uint(max(n, 1)-1)))
	for i, l := range t.leaves {
		level[i] = l.hash()
	}
	t.levels = append(t.levels, level)
	for len(level) > 1 {
		var above []spec.Hash
		for pair := range slices.Chunk(level, 2) {
			above = append(above, parent(pair[0], pair[1]))
		}
		level, t.levels = above, append(t.levels, above)
	}
	return t
}

func (t *Tree) hash() spec.Hash { return extend(t.record.Before, t.levels[len(t.levels)-1][0]) }

// Holds reports whether the block has a claim for an ID.
func (t *Tree) Holds(id ID) bool {
	_, found := t.search(id)
	return found
}

func (t *Tree) search(id ID) (int, bool) {
	return slices.BinarySearchFunc(t.leaves, id, func(l leaf, id ID) int { return l.id.Compare(id) })
}

// step returns the part of a stamp that speaks for this block, and the claim for the ID if the block has one.
func (t *Tree) step(id ID) ([]byte, *Claim) {
	if len(t.leaves) == 0 {
		return []byte{0}, nil
	}
	var claim *Claim
	i, found := t.search(id)
	if found {
		claim = &t.record.Claims[i]
	} else {
		i = (i + len(t.leaves) - 1) % len(t.leaves)
	}
	step := append([]byte{byte(len(t.levels)), byte(i)}, t.leaves[i].bytes()...)
	for depth, level := range t.levels[:len(t.levels)-1] {
		step = append(step, level[i>>depth^1][:]...)
	}
	return step, claim
}

// step reads what [Tree.step] wrote, and returns the root to which it leads. An empty block has no leaf.
func (r *reader) step() (root spec.Hash, _ *leaf, ok bool) {
	depth := r.u8() - 1
	if depth < 0 {
		return spec.Hash{}, nil, true
	}
	index, l := r.u8(), leaf{r.id(), r.id(), r.hash()}
	if depth > maxDepth || index>>depth != 0 {
		return spec.Hash{}, nil, false
	}
	root = l.hash()
	for level := range depth {
		if index>>level&1 == 0 {
			root = parent(root, r.hash())
		} else {
			root = parent(r.hash(), root)
		}
	}
	return root, &l, true
}
