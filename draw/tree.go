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

func (t *tree) build(l *List, otherColumns []byte) (root beacon.Hash) {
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
			t.pages[p], _ = fold(leaves, -1)
		}
	})
	root, _ = fold(slices.Clone(t.pages), -1)
	return root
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
	return t.pathFrom(t.appendLeaves(nil, l, position/pageSize), position)
}

// pathFrom overwrites the leaves of the position's page.
func (t *tree) pathFrom(leaves []beacon.Hash, position int) []beacon.Hash {
	_, low := fold(leaves, position%pageSize)
	_, high := fold(slices.Clone(t.pages), position/pageSize)
	return append(append([]beacon.Hash{}, low...), high...)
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

// fold overwrites a level on the way to its root. It also returns the path
// from node i, unless i is negative.
func fold(level []beacon.Hash, i int) (root beacon.Hash, path []beacon.Hash) {
	for ; len(level) > 1; level, i = halve(level), i>>1 {
		if i >= 0 && i^1 < len(level) {
			path = append(path, level[i^1])
		}
	}
	return level[0], path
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
