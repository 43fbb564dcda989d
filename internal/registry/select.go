package registry

import (
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

// Select is the maker's choice of up to most claims, which passes [CheckBlock] whatever was offered.
//
// Each seat first gets the front of its offer, up to an equal share of the block. Then come the organisers whom
// the maker has listed, and then all others. If seats only took turns, one whose listed claims had all been
// brought by others would give its place to a stranger, while listed claims still waited at other seats.
func Select(c *spec.Chain, height uint64, offers [][]Signed, most int, listed ...spec.Hash) []Signed {
	s := selection{chain: c, height: height, most: most, taken: map[ID]bool{}}
	for _, offer := range offers {
		s.seats = append(s.seats, &seat{offer: offer[:min(len(offer), MaxOffer)]})
	}
	s.take(func(position int, _ *Signed) bool { return position < max(1, most/len(offers)) })
	s.take(func(_ int, claim *Signed) bool { return slices.Contains(listed, claim.Organiser) })
	s.take(func(int, *Signed) bool { return true })
	return sortByID(c, s.chosen)
}

type selection struct {
	chain  *spec.Chain
	height uint64
	most   int
	seats  []*seat
	chosen []Signed
	taken  map[ID]bool
}

type seat struct {
	offer  []Signed
	places int // that it has filled
}

// take fills places with wanted claims. It takes one from each seat in turn, beginning
// with those that have the fewest places, so that a seat's flood fills only that seat's.
func (s *selection) take(wanted func(position int, claim *Signed) bool) {
	next := make([]int, len(s.seats))
	for turn := range MaxOffer {
		for i, seat := range s.seats {
			for ; seat.places <= turn && next[i] < len(seat.offer) && len(s.chosen) < s.most; next[i]++ {
				if claim := &seat.offer[next[i]]; wanted(next[i], claim) {
					s.add(seat, claim)
				}
			}
		}
	}
}

func (s *selection) add(from *seat, claim *Signed) {
	switch id := claim.ID(s.chain.Hash()); {
	case s.taken[id]: // this does not use up the seat's turn
	case CheckBlock(s.chain, s.height, []Signed{*claim}) != nil:
		from.offer = nil // so each liar costs the maker at most one wasted check
	default:
		s.taken[id], s.chosen = true, append(s.chosen, *claim)
		from.places++
	}
}
