package draw

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/beacon"
	uniform "tallyglass.example/tallyglass/internal/chance"
)

// Uniformity is shown by counting, not by sampling: reduce is even over all
// words, and each method is even over all sequences of choices.

func TestReduceIsEven(t *testing.T) {
	for bound := 1; bound < 256; bound++ {
		counts := make([]int, bound)
		for word := range 256 {
			if value, ok := uniform.Reduce(uint8(word), uint8(bound)); ok {
				counts[value]++
			}
		}
		if slices.Min(counts) != 256/bound || slices.Max(counts) != 256/bound {
			t.Errorf("bound %d: the values have %v words", bound, counts)
		}
	}
	// The same code at full width, at the edge that the specification gives.
	all := new(big.Int).Lsh(big.NewInt(1), 64)
	for _, bound := range []uint64{1, 3, 1 << 20, 10_000_000, 1<<52 + 1, maxNumber} {
		over := new(big.Int).Mod(all, new(big.Int).SetUint64(bound)).Uint64()
		_, last := uniform.Reduce(-over-1, bound)
		_, next := uniform.Reduce(-over, bound)
		if !last || next && over != 0 {
			t.Errorf("bound %d: the words are cut in the wrong place", bound)
		}
	}
}

// chances runs a plan on every sequence of choices, and returns each result's exact chance.
func chances(rules Rules, l *List) map[string]*big.Rat {
	p, results := must(commit(rules, l)), map[string]*big.Rat{}
	for choices := []uint64{}; ; choices[len(choices)-1]++ {
		var bounds []uint64
		chance := big.NewRat(1, 1)
		r := p.result(func(bound uint64) uint64 {
			if bounds = append(bounds, bound); len(bounds) > len(choices) {
				choices = append(choices, 0)
			}
			chance.Mul(chance, big.NewRat(1, int64(bound)))
			return choices[len(bounds)-1]
		}, l, 0)
		key := strings.Join(slices.Concat(r.Winners, r.Alternates, r.Sample, r.Order), "")
		if key == "" {
			key = fmt.Sprint(r.Bracket, r.Integers, r.Drums)
		}
		if results[key] != nil {
			chance.Add(chance, results[key])
		}
		results[key] = chance
		for len(choices) > 0 && choices[len(choices)-1] == bounds[len(choices)-1]-1 {
			choices = choices[:len(choices)-1]
		}
		if len(choices) == 0 {
			return results
		}
	}
}

func numbered(n int) *List {
	var b strings.Builder
	for i := range n {
		fmt.Fprintln(&b, i)
	}
	return must(ReadList(strings.NewReader(b.String()), Layout{Format: Text}))
}

func TestEveryResultIsEquallyLikely(t *testing.T) {
	six := numbered(6)
	for _, test := range []struct {
		rules   Rules
		list    *List
		results int64
	}{
		{Rules{Method: Winners, Count: 2, Alternates: 2}, six, 6 * 5 * 4 * 3},
		{Rules{Method: Sample, Count: 3}, six, 6 * 5 * 4},
		{Rules{Method: Shuffle}, six, 6 * 5 * 4 * 3 * 2},
		{Rules{Method: Bracket}, six, 6 * 5 * 4 * 3 * 2},
		{Rules{Method: Bracket, Seeds: 2}, six, 4 * 3 * 2},
		{Rules{Method: Integers, Count: 3, Range: &Range{Min: -2, Max: 4}}, nil, 7 * 7 * 7},
		{Rules{Method: Integers, Count: 3, Range: &Range{-2, 4, true}}, nil, 7 * 6 * 5},
		{Rules{Method: Sample, Count: 3, Replacement: true}, six, 6 * 6 * 6},
		{Rules{Method: Drums, Drums: []Drum{{2, Range{1, 5, true}}, {1, Range{1, 3, true}}, {2, Range{0, 1, false}}}}, nil, 5 * 4 * 3 * 2 * 2},
	} {
		for result, chance := range chances(test.rules, test.list) {
			if chance.Cmp(big.NewRat(1, test.results)) != 0 {
				t.Fatalf("%s: %s has the chance %v, not 1/%d", test.rules.Method, result, chance, test.results)
			}
		}
	}
}

func TestWeightsAreTickets(t *testing.T) {
	l := must(ReadList(strings.NewReader("name,weight\n0,3\n1,1\n2,4\n3,1\n4,5"), Layout{Format: CSV}))
	for _, test := range []struct {
		rules   Rules
		results int
	}{
		{Rules{Method: Winners, Count: 2, Alternates: 1}, 5 * 4 * 3},
		{Rules{Method: Sample, Count: 3}, 5 * 4 * 3},
		{Rules{Method: Sample, Count: 3, Replacement: true}, 5 * 5 * 5},
	} {
		results := chances(test.rules, l)
		for result, chance := range results {
			want, left := big.NewRat(1, 1), int64(14)
			for _, digit := range result {
				weight := int64(l.Weight(int(digit - '0')))
				want.Mul(want, big.NewRat(weight, left))
				if !test.rules.Replacement {
					left -= weight
				}
			}
			if chance.Cmp(want) != 0 {
				t.Errorf("%+v: %s has the chance %v, not %v", test.rules, result, chance, want)
			}
		}
		if len(results) != test.results {
			t.Errorf("%+v: %d results can occur", test.rules, len(results))
		}
	}
}

func TestStreamIsWhatTheDrawUsed(t *testing.T) {
	r := run(must(commit(Rules{Method: Integers, Count: 21, Range: &Range{Max: 1<<52 - 1}}, nil)), nil, 0)
	stream, start := r.Stream(), make([]byte, 8*21)
	for piece := range slices.Chunk(start, 37) { // so that reads begin and end inside blocks
		must(stream.Read(piece))
	}
	for i, drawn := range r.Result.Integers {
		if word := binary.BigEndian.Uint64(start[8*i:]); int64(word%(1<<52)) != drawn {
			t.Errorf("word %d is %x, and the draw gave %x", i, word, drawn)
		}
	}
}

func TestPlansOnOneRoundAreIndependent(t *testing.T) {
	round := verifiedRound(testRound)
	die := func(title string) int64 {
		p := must(commit(Rules{Title: title, Method: Integers, Count: 1, Range: &Range{Max: 5}}, nil))
		return p.result(newChooser(seed(p.Hash(), round.Randomness)), nil, 0).Integers[0]
	}
	const each = 100
	var pairs [36]float64
	for i := range len(pairs) * each {
		pairs[6*die(fmt.Sprint(i, "a"))+die(fmt.Sprint(i, "b"))]++
	}
	var chiSquared float64
	for _, count := range pairs {
		chiSquared += (count - each) * (count - each) / each
	}
	if chiSquared > 66.6 { // 35 degrees of freedom, p = 0.001
		t.Errorf("χ² = %.1f over %v", chiSquared, pairs)
	}
}

func TestExtendingASampleKeepsItsStart(t *testing.T) {
	l := numbered(40)
	p := must(commit(Rules{Method: Sample, Count: 5}, l))
	whole := p.result(newChooser(beacon.Hash{}), l, 35).Sample
	for extra := range uint64(35) {
		if got := p.result(newChooser(beacon.Hash{}), l, extra).Sample; !slices.Equal(got, whole[:5+extra]) {
			t.Errorf("extended by %d: %v does not start %v", extra, got, whole)
		}
	}
}

func TestBracketsKeepSeedsApart(t *testing.T) {
	for _, n := range []int{2, 3, 4, 5, 6, 7, 8, 9, 15, 16, 17, 33, 70, 4*pageSize + 1} {
		seeds := uint64(n-2) / 2
		matches := newChooser(beacon.Hash{byte(n)}).bracket(numbered(n), seeds)
		place := map[string]int{}
		for i, m := range matches {
			place[m[0]], place[m[1]] = i, i
			if m[0] == "" {
				t.Fatalf("%d entrants: match %d starts with a bye", n, i)
			}
		}
		if delete(place, ""); len(place) != n || len(matches) >= n {
			t.Fatalf("%d entrants: %v", n, matches)
		}
		for rank := range min(int(seeds), 2*len(matches)-n) {
			if matches[place[fmt.Sprint(rank)]][1] != "" {
				t.Errorf("%d entrants: seed %d has no bye", n, rank)
			}
		}
		// The top two are in different halves, the top four in different quarters, and so on.
		for top := 2; top <= int(seeds); top *= 2 {
			parts := map[int]bool{}
			for rank := range top {
				parts[place[fmt.Sprint(rank)]*top/len(matches)] = true
			}
			if len(parts) != top {
				t.Errorf("%d entrants: two of the top %d meet early", n, top)
			}
		}
	}
}

func TestWeightedDrawMatchesTheSpecifiedWalk(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	csv := []byte("name,weight\n")
	left := make([]uint64, 2*pageSize+5)
	for i := range left {
		left[i] = 1 + random.Uint64N(9)
		csv = fmt.Appendf(csv, "%d,%d\n", i, left[i])
	}
	l := must(ReadList(strings.NewReader(string(csv)), Layout{Format: CSV}))
	below, total := newChooser(beacon.Hash{}), l.summary.Weight
	for i, got := range newChooser(beacon.Hash{}).pickWeighted(500, l, false) {
		ticket, want := below(total), uint64(0)
		for sum := left[0]; sum <= ticket; sum += left[want] {
			want++
		}
		if got != want {
			t.Fatalf("draw %d is position %d, not %d", i, got, want)
		}
		total, left[want] = total-left[want], 0
	}
}

func TestPickMatchesTheSpecifiedShuffle(t *testing.T) {
	const m = 5 * batch
	below, want := newChooser(beacon.Hash{}), make([]uint64, m)
	for i := range want {
		want[i] = uint64(i)
	}
	for i := range uint64(m) {
		j := i + below(m-i)
		want[i], want[j] = want[j], want[i]
	}
	for _, k := range []uint64{1, batch, batch + 1, 3*batch - 1, m} {
		if got := newChooser(beacon.Hash{}).pick(k, m); !slices.Equal(got, want[:k]) {
			t.Errorf("the first %d are %v", k, got)
		}
	}
}
