package draw

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A tree is the top of a list's Merkle tree. The rest is computed when needed.
type tree struct {
	// key salts the leaves. It comes from the whole list, so there is no secret
	// to keep, yet a proof's hashes cannot be used to test guesses at names.
	key   beacon.Hash
	pages []beacon.Hash
}

// tagged starts the input of curve.Hash in b, for loops that cannot afford to allocate.
func tagged(b []byte, tag string) []byte {
	return append(append(append(b[:0], curve.Domain...), tag...), 0)
}

func appendString(b []byte, s string) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(s))), s...)
}

func appendEntry(b []byte, name string, weight uint64) []byte {
	return appendString(binary.BigEndian.AppendUint64(b, weight), name)
}

func (t *tree) build(l *List, otherColumns []byte) beacon.Hash {
	h, b := sha256.New(), append(tagged(nil, "entrants"), otherColumns...)
	for position := range l.Len() {
		b = appendEntry(b, l.Name(position), l.Weight(position))
		if len(b) > 1<<14 {
			h.Write(b)
			b = b[:0]
		}
	}
	h.Write(b)
	h.Sum(t.key[:0])

	t.pages = make([]beacon.Hash, len(l.pages))
	onEveryCore(len(l.pages), 1, func(from, to int) {
		var leaves []beacon.Hash
		for p := from; p < to; p++ {
			leaves = t.appendLeaves(leaves[:0], l, p)
			t.pages[p] = fold(leaves)
		}
	})
	return fold(slices.Clone(t.pages))
}

// onEveryCore shares out 0 .. count − 1, in parts of at least least.
func onEveryCore(count, least int, work func(from, to int)) {
	var wg sync.WaitGroup
	size := max(least, count/runtime.GOMAXPROCS(0)+1)
	for from := 0; from < count; from += size {
		wg.Go(func() { work(from, min(from+size, count)) })
	}
	wg.Wait()
}

func (t *tree) appendLeaves(leaves []beacon.Hash, l *List, p int) []beacon.Hash {
	for position := p * pageSize; position < min((p+1)*pageSize, l.Len()); position++ {
		leaves = append(leaves, leaf(hideName(t.salt(position), l.Name(position)), l.Weight(position)))
	}
	return leaves
}

func (t *tree) path(l *List, position int) []beacon.Hash {
	return t.pathsIn(position/pageSize, t.appendLeaves(nil, l, position/pageSize))(position)
}

// pathsIn hashes a page's leaves once, for the paths from any of its positions.
func (t *tree) pathsIn(page int, leaves []beacon.Hash) func(position int) []beacon.Hash {
	low, high := nodesOf(leaves), nodesOf(t.pages)
	return func(position int) []beacon.Hash {
		return high.appendPath(low.appendPath([]beacon.Hash{}, position%pageSize), page)
	}
}

// nodes has a tree's levels below its root, from the leaves up.
type nodes [][]beacon.Hash

func nodesOf(level []beacon.Hash) (all nodes) {
	for ; len(level) > 1; level = halve(slices.Clone(level)) {
		all = append(all, level)
	}
	return all
}

func (all nodes) appendPath(path []beacon.Hash, i int) []beacon.Hash {
	for height, level := range all {
		if at := i>>height ^ 1; at < len(level) {
			path = append(path, level[at])
		}
	}
	return path
}

func (t *tree) salt(position int) beacon.Hash {
	b := append(tagged(make([]byte, 0, 64), "salt"), t.key[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint32(b, uint32(position)))
}

func hideName(salt beacon.Hash, name string) beacon.Hash {
	return sha256.Sum256(appendString(append(tagged(make([]byte, 0, 256), "name"), salt[:]...), name))
}

// leaf takes the weight beside the hidden name, so that weights can be shown without names.
func leaf(hiddenName beacon.Hash, weight uint64) beacon.Hash {
	b := append(tagged(make([]byte, 0, 128), "entrant"), hiddenName[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(b, weight))
}

func parent(left, right beacon.Hash) beacon.Hash {
	return sha256.Sum256(append(append(tagged(make([]byte, 0, 128), "entrant-node"), left[:]...), right[:]...))
}

// fold overwrites a level on the way to its root.
func fold(level []beacon.Hash) beacon.Hash {
	for len(level) > 1 {
		level = halve(level)
	}
	return level[0]
}

// halve overwrites a level with the next.
func halve(level []beacon.Hash) []beacon.Hash {
	for k := 0; k < len(level); k += 2 {
		if k+1 < len(level) {
			level[k/2] = parent(level[k], level[k+1])
		} else {
			level[k/2] = level[k]
		}
	}
	return level[:(len(level)+1)/2]
}
