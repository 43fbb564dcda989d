package game

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Uniformity is shown by counting. Package draw's tests count the stream's words, and these count the methods' choices.

// chances runs play on every sequence of choices, and returns each result's exact chance.
func chances(play func(below func(uint64) uint64) string) map[string]*big.Rat {
	results := map[string]*big.Rat{}
	var walk func(choices []uint64, chance *big.Rat)
	walk = func(choices []uint64, chance *big.Rat) {
		var bounds []uint64
		result := play(func(bound uint64) uint64 {
			if bounds = append(bounds, bound); len(bounds) > len(choices) {
				return 0
			}
			return choices[len(bounds)-1]
		})
		if len(bounds) == len(choices) {
			if results[result] == nil {
				results[result] = new(big.Rat)
			}
			results[result].Add(results[result], chance)
			return
		}
		bound := bounds[len(choices)]
		for choice := range bound {
			walk(append(slices.Clone(choices), choice), new(big.Rat).Mul(chance, big.NewRat(1, int64(bound))))
		}
	}
	walk(nil, big.NewRat(1, 1))
	return results
}

func TestEveryResultIsEquallyLikely(t *testing.T) {
	for _, test := range []struct {
		method                method
		count, bound, results int
	}{
		{diceMethod, 1, 1, 1}, {diceMethod, 3, 6, 216}, {diceMethod, 2, 20, 400},
		{shuffleMethod, 1, 1, 1}, {shuffleMethod, 7, 7, 5040},
		{sampleMethod, 1, 9, 9}, {sampleMethod, 4, 9, 9 * 8 * 7 * 6}, {sampleMethod, 5, 6, 720},
	} {
		got := chances(func(below func(uint64) uint64) string {
			numbers := test.method.run(below, test.count, test.bound)
			low, different := 0, len(slices.Compact(slices.Sorted(slices.Values(numbers))))
			if test.method.repeats {
				low, different = 1, len(numbers)
			}
			if different != test.count || slices.Min(numbers) < low || slices.Max(numbers) >= low+test.bound {
				t.Fatalf("%v gave %v", test, numbers)
			}
			return fmt.Sprint(numbers)
		})
		for result, chance := range got {
			if chance.Cmp(big.NewRat(1, int64(test.results))) != 0 {
				t.Fatalf("%v: %s has the chance %v", test, result, chance)
			}
		}
	}
}

func shares(weights []string) (each []*big.Rat) {
	total := new(big.Rat)
	for _, weight := range weights {
		r, _ := new(big.Rat).SetString(weight)
		each = append(each, r)
		total.Add(total, r)
	}
	for _, r := range each {
		r.Quo(r, total)
	}
	return each
}

func TestEachWeightHasExactlyItsShare(t *testing.T) {
	for _, list := range []string{"79.4 15 5.1 0.5", "0.1 0.2 0.7", "0 3 0.000 0.015 0", "2.50 2.5 5", "7"} {
		weights := strings.Fields(list)
		whole, total, _ := wholeWeights(weights)
		counts := make([]int64, len(weights))
		for ticket := range total {
			counts[holderOf(ticket, whole)]++
		}
		for i, share := range shares(weights) {
			if share.Cmp(big.NewRat(counts[i], int64(total))) != 0 {
				t.Errorf("%s: position %d holds %d of %d tickets", list, i, counts[i], total)
			}
		}
	}
}

func FuzzWeights(f *testing.F) {
	f.Add("79.4 15 5.1 0.5")
	f.Add("9007199254740990 1")
	f.Add("18446744073709551617 1.")
	decimal := regexp.MustCompile(`^(0|[1-9][0-9]*)(\.[0-9]+)?$`)
	f.Fuzz(func(t *testing.T, list string) {
		weights := strings.Split(list, " ")
		whole, total, err := wholeWeights(weights)
		if err != nil {
			return
		}
		for i, share := range shares(weights) {
			if !decimal.MatchString(weights[i]) || share.Cmp(big.NewRat(int64(whole[i]), int64(total))) != 0 {
				t.Errorf("%q became %d of %d", weights[i], whole[i], total)
			}
		}
	})
}
