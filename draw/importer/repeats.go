package importer

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// A repeat is the place of a candidate whose name came before, and that of the first which had it.
type repeat struct{ at, first int }

// hashKeys uses every core.
func hashKeys(n int, keysAt func(at int) [2]string) [][2]uint64 {
	hashes, seed := make([][2]uint64, n), maphash.MakeSeed()
	var all sync.WaitGroup
	for from, part := 0, 1000+len(hashes)/runtime.GOMAXPROCS(0); from < len(hashes); from += part {
		own := hashes[from:min(from+part, len(hashes))]
		all.Go(func() {
			for i := range own {
				keys := keysAt(from + i)
				own[i] = [2]uint64{maphash.String(seed, keys[0]), maphash.String(seed, keys[1])}
			}
		})
	}
	all.Wait()
	return hashes
}

func repeatsIn(candidates []candidate, ignoreCase bool) []repeat {
	return repeatsAmong(len(candidates), func(at int) [2]string { return keysOf(candidates[at].name, ignoreCase) })
}

// repeatsAmong keeps no keys, and has a table of its own. With a map of them it took half of an import's time.
func repeatsAmong(n int, keysAt func(at int) [2]string) (repeats []repeat) {
	table := make([]uint64, 1<<bits.Len(uint(3*n))) // half a hash, then place + 1
	mask := uint64(len(table) - 1)
	find := func(hash uint64, at, which int) (slot uint64) {
		for slot = hash & mask; table[slot] != 0; slot = (slot + 1) & mask {
			if table[slot]>>32 == hash>>32 {
				other := keysAt(int(uint32(table[slot])) - 1)
				if slices.Contains(other[:], keysAt(at)[which]) {
					break
				}
			}
		}
		return slot
	}
	for at, hashes := range hashKeys(n, keysAt) {
		if earlier := cmp.Or(table[find(hashes[0], at, 0)], table[find(hashes[1], at, 1)]); earlier != 0 {
			repeats = append(repeats, repeat{at, int(uint32(earlier)) - 1})
			continue
		}
		for which, hash := range hashes {
			if which == 0 || hash != hashes[0] {
				table[find(hash, at, which)] = hash>>32<<32 | uint64(at+1)
			}
		}
	}
	return repeats
}

func (r *reading) withoutRepeats(candidates []candidate) []candidate {
	var rows []int
	var texts []string
	for _, p := range repeatsIn(candidates, r.Repeats != "apart") {
		e, earlier := candidates[p.at], &candidates[p.first]
		rows = append(rows, e.number)
		switch r.Repeats {
		case "add":
			earlier.weight += e.weight
			r.leave(e.row, "repeat", fmt.Sprint("its tickets are added to row ", earlier.number))
		case "once":
			r.leave(e.row, "repeat", fmt.Sprint("it repeats row ", earlier.number))
		default:
			texts = append(texts, fmt.Sprintf("row %d, %.80q, repeats row %d", e.number, e.name, earlier.number))
		}
	}
	// Which names repeat is open until it is known what a name is.
	if texts != nil && !slices.ContainsFunc(r.Doubts, func(d Doubt) bool { return d.Kind == "names" }) {
		var options []Option
		if r.weighs() {
			options = append(options, Option{"the tickets of a name's rows add up", Answers{Repeats: "add"}})
		}
		options = append(options, Option{"only the first row of each name counts", Answers{Repeats: "once"}})
		if repeatsIn(candidates, false) == nil {
			options = append(options, Option{"they are different entrants", Answers{Repeats: "apart"}})
		}
		r.ask("repeats", strings.Join(texts, "; "), rows, options...)
	}
	isRepeat := setOf(rows)
	return slices.DeleteFunc(candidates, func(e candidate) bool { return isRepeat[e.number] })
}

// withoutSecondAddresses takes one address in two cases for one person, whatever the names beside it.
func (r *reading) withoutSecondAddresses(candidates []candidate, c *columns) []candidate {
	if len(candidates) == 0 {
		return candidates
	}
	column := slices.IndexFunc(upTo(len(candidates[0].cells)), func(i int) bool {
		return isAddress(candidates[0].cells[i]) && !slices.Contains(c.names, i)
	})
	hasCapital := func(e candidate) bool { return strings.ContainsFunc(e.cell(column), unicode.IsUpper) }
	if !slices.ContainsFunc(candidates, hasCapital) {
		return candidates
	}
	firsts := map[string]row{}
	return filter(candidates, func(e candidate) bool {
		earlier, found := firsts[lower(e.cell(column))]
		if !found {
			firsts[lower(e.cell(column))] = e.row
		}
		return !found || earlier.cell(column) == e.cell(column) ||
			r.admits(e.row, "address", fmt.Sprintf("it has the address of row %d, in another case", earlier.number), anEntrant)
	})
}
