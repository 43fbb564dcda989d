package draw

import (
	"encoding/json"
	"errors"
	"math/bits"
	"slices"
)

// A Result is what a draw gave. Only its method's fields are set.
type Result struct {
	Winners    []string  `json:"winners,omitempty"`
	Alternates []string  `json:"alternates,omitempty"` // the first takes the first place that falls free
	Sample     []string  `json:"sample,omitempty"`
	Order      []string  `json:"order,omitempty"`
	Bracket    []Match   `json:"bracket,omitempty"` // the first round, from top to bottom
	Integers   []int64   `json:"integers,omitempty"`
	Drums      [][]int64 `json:"drums,omitempty"` // each drum's integers, in the order drawn
	Bonus      []int64   `json:"bonus,omitempty"` // the first drum's bonus balls
}

var errNullDrum = errors.New("a drum's result is a list of integers, and never null")

// hasNull finds the one null that decodes, and is encoded as null again.
func (r *Result) hasNull() bool {
	return slices.ContainsFunc(r.Drums, func(drum []int64) bool { return drum == nil })
}

// A Match is two entrants. If the second is empty, the first has a bye.
type Match [2]string

// MarshalJSON writes a bye as null.
func (m Match) MarshalJSON() ([]byte, error) {
	if m[1] == "" {
		return json.Marshal([]any{m[0], nil})
	}
	return json.Marshal(m[:])
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Match) UnmarshalJSON(data []byte) error {
	var names []string
	if err := json.Unmarshal(data, &names); err != nil || len(names) != len(m) {
		return errors.New("a match is two names, or a name and null")
	}
	*m = Match(names)
	return nil
}

// result applies a checked plan's method to its list.
func (p *Plan) result(below chooser, l *List, extra uint64) (r Result) {
	switch p.Method {
	case Winners:
		drawn := below.pickWeighted(min(p.Count+p.Alternates, p.Entrants.Count), l, false)
		winners := min(p.Count, p.Entrants.Count)
		r.Winners, r.Alternates = l.names(drawn[:winners]), l.names(drawn[winners:])
	case Sample:
		if len(p.Strata) > 0 {
			r.Sample = below.stratified(p, l, extra)
		} else if p.Replacement || p.Entrants.Weight > p.Entrants.Count {
			r.Sample = l.names(below.pickWeighted(p.Count+extra, l, p.Replacement))
		} else {
			r.Sample = l.names(below.pick(p.Count+extra, p.Entrants.Count))
		}
	case Shuffle:
		r.Order = l.names(below.pick(p.Entrants.Count, p.Entrants.Count))
	case Bracket:
		r.Bracket = below.bracket(l, p.Seeds)
	case Integers:
		r.Integers = below.integers(p.Count, *p.Range)
	case Drums:
		for _, drum := range p.drums() {
			r.Drums = append(r.Drums, below.integers(drum.Count, drum.Range))
		}
		r.Drums, r.Bonus = p.withoutBonus(r.Drums)
	}
	return r
}

func (l *List) names(positions []uint64) []string {
	if len(positions) == 0 {
		return nil
	}
	names := make([]string, len(positions))
	onEveryCore(len(names), pageSize, func(from, to int) {
		for i := from; i < to; i++ {
			names[i] = l.Name(int(positions[i]))
		}
	})
	return names
}

// bracket ranks the seeds by the list and the rest by lot. Each match then pairs
// a rank with its mirror image, which is a bye if the list is too short for it.
func (below chooser) bracket(l *List, seeds uint64) []Match {
	n := l.summary.Count
	unseeded := below.pick(n-seeds, n-seeds)
	positionOf := func(rank uint64) uint64 {
		if rank < seeds || rank >= n {
			return rank
		}
		return seeds + unseeded[rank-seeds]
	}
	favourites := make([]uint32, 1<<(bits.Len64(n-1)-1)) // the better rank of each match
	for m := 1; m < len(favourites); m *= 2 {
		for i := m - 1; i >= 0; i-- {
			favourites[2*i], favourites[2*i+1] = favourites[i], uint32(2*m-1)-favourites[i]
		}
	}
	matches := make([]Match, len(favourites))
	onEveryCore(len(matches), pageSize, func(from, to int) {
		var positions [batch][2]uint64
		for ; from < to; from += batch {
			ranks := favourites[from:min(from+batch, to)]
			for i, rank := range ranks {
				positions[i] = [2]uint64{positionOf(uint64(rank)), positionOf(uint64(2*len(matches) - 1 - int(rank)))}
			}
			for i, pair := range positions[:len(ranks)] {
				matches[from+i][0] = l.Name(int(pair[0]))
				if pair[1] < n {
					matches[from+i][1] = l.Name(int(pair[1]))
				}
			}
		}
	})
	return matches
}

func (below chooser) integers(count uint64, r Range) []int64 {
	values := make([]int64, count)
	if r.Distinct {
		for i, offset := range below.pick(count, r.span()) {
			values[i] = r.Min + int64(offset)
		}
		return values
	}
	for i := range values {
		values[i] = r.Min + int64(below(r.span()))
	}
	return values
}
