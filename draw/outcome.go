package draw

import (
	"slices"
	"sort"

	"tallyglass.example/tallyglass/beacon"
)

// An Outcome is as much of a result as follows from the chain alone. It is empty for a
// list with weights, since the chain does not say who holds which tickets, and for a sample with strata.
type Outcome struct {
	// Numbers has each drum's integers. A draw of integers has one drum.
	Numbers [][]int64 `json:"numbers,omitempty"`
	// Bonus has the first drum's bonus balls.
	Bonus []int64 `json:"bonus,omitempty"`
	// Positions are places in the list, from 0, in the order drawn: winners and then alternates, a
	// sample without its extensions, a shuffle, or a bracket's unseeded entrants in order of rank.
	Positions []uint64 `json:"positions,omitempty"`
	// More reports that the draw gives more than was asked for.
	More bool `json:"more,omitempty"`
}

// Outcome returns the first numbers or positions that the value of the claim's round draws, and no more
// than most. Its work grows only with most, since anybody can register a shuffle of a hundred million.
func (c *Claim) Outcome(randomness beacon.Hash, most int) (o Outcome) {
	below, left := newChooser(seed(c.Plan, randomness)), uint64(max(0, most))
	take := func(count uint64) uint64 {
		taken := min(count, left)
		left, o.More = left-taken, o.More || taken < count
		return taken
	}
	switch r := c.Rules; {
	case !r.Method.drawsEntrants():
		for _, drum := range r.drums() {
			if count := take(drum.Count); count > 0 {
				o.Numbers = append(o.Numbers, below.integers(count, drum.Range))
			}
		}
		o.Numbers, o.Bonus = r.withoutBonus(o.Numbers)
	case c.Weight != c.Count || c.Stratified:
	case r.Method == Winners:
		o.Positions = below.pickInOrder(take(min(r.Count+r.Alternates, c.Count)), c.Count)
	case r.Replacement:
		for range take(r.Count) {
			o.Positions = append(o.Positions, below(c.Count))
		}
	case r.Method == Sample:
		o.Positions = below.pick(take(r.Count), c.Count)
	default: // a shuffle is a bracket's ranking with no seeds
		for _, offset := range below.pick(take(c.Count-r.Seeds), c.Count-r.Seeds) {
			o.Positions = append(o.Positions, r.Seeds+offset)
		}
	}
	return o
}

// pickInOrder is pickWeighted for n entrants with one ticket each, and needs no list.
func (below chooser) pickInOrder(k, n uint64) (drawn []uint64) {
	var sorted []uint64
	for d := range k {
		ticket := below(n - d)
		// Before sorted[i] there are sorted[i] − i entrants who still hold a ticket.
		passed := sort.Search(len(sorted), func(i int) bool { return sorted[i]-uint64(i) > ticket })
		position := ticket + uint64(passed)
		drawn, sorted = append(drawn, position), slices.Insert(sorted, passed, position)
	}
	return drawn
}
