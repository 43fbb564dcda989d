package draw

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const maxStrata = 1000

// A Stratum is a part of a list with a [Sample] of its own. Each ticket there is one item, so the list can be
// a manifest of batches and their numbers of ballots.
type Stratum struct {
	// Name is the first words of the names in it, or all of one. A lone stratum may have none, and holds them all.
	Name  string `json:"name"`
	Count uint64 `json:"count"`
}

// Size returns how many a sample has before it is extended, whether or not it has strata.
func (r Rules) Size() uint64 {
	size := r.Count
	for _, s := range r.Strata {
		size += min(s.Count, maxRepeating+1) // so that it cannot wrap round
	}
	return size
}

func (r Rules) strataOptions() (b []byte) {
	for _, s := range r.Strata {
		b = append(appendString(appendString(b, "stratum"), s.Name), u64(s.Count)...)
	}
	return b
}

// strataByName finds the stratum of an entrant.
type strataByName map[string]int

func (all strataByName) of(name string) (stratum int, found bool) {
	for end := range len(name) + 1 {
		if end == 0 || end == len(name) || name[end] == ' ' {
			stratum, found = all[name[:end]]
		}
		if found {
			break
		}
	}
	return stratum, found
}

func (r Rules) strataByName() strataByName {
	all := strataByName{}
	for i, s := range r.Strata {
		all[s.Name] = i
	}
	return all
}

func (p *Plan) checkStrata() error {
	if len(p.Strata) > maxStrata {
		return fmt.Errorf("a sample has at most %d strata", maxStrata)
	}
	all := p.strataByName()
	for i, s := range p.Strata {
		switch first, _ := all.of(s.Name); {
		case printable([]byte(s.Name)) != nil || strings.Trim(s.Name, " ") != s.Name:
			return fmt.Errorf("%.40q cannot be the name of a stratum", s.Name)
		case s.Count == 0:
			return fmt.Errorf("the stratum %q needs a count of 1 or more", s.Name)
		case first != i:
			return fmt.Errorf("a name could be in both the strata %q and %q; rename one", p.Strata[first].Name, s.Name)
		}
	}
	if p.Entrants.Weight == maxNumber { // its claim has one more
		return errors.New("its list has too many items")
	}
	return nil
}

// A Population is all that a stratum's sample is drawn from.
type Population struct {
	Entries, Items uint64

	positions []uint32 // on the list
	ends      []uint64 // of each one's items
}

// Populations sorts a list into the plan's strata. It fails if an entrant is in none, or one is too small.
func (p *Plan) Populations(l *List) ([]Population, error) {
	all, byName := make([]Population, len(p.Strata)), p.strataByName()
	for position := 0; position < l.Len() && len(all) > 0; position++ {
		stratum, found := byName.of(l.Name(position))
		if !found {
			return nil, &LineError{l.Line(position),
				fmt.Errorf("%q does not begin with a stratum's name and a space, so it could not be drawn", l.Name(position))}
		}
		own := &all[stratum]
		own.Entries, own.Items = own.Entries+1, own.Items+l.Weight(position)
		own.positions, own.ends = append(own.positions, uint32(position)), append(own.ends, own.Items)
	}
	for i, s := range p.Strata {
		if all[i].Items == 0 || (all[i].Items < s.Count && !p.Replacement) {
			return nil, fmt.Errorf("%d cannot be drawn from the stratum %q, which has %d", s.Count, s.Name, all[i].Items)
		}
	}
	return all, nil
}

// An urn gives a population's items one by one, and holds only those that have moved.
type urn struct {
	Population
	replace bool
	taken   uint64
	moved   map[uint64]uint64
}

func (u *urn) isEmpty() bool { return u.taken == u.Items }

// next is one step of chance.Pick.
func (u *urn) next(below chooser) uint64 {
	chosen := u.taken + below(u.Items-u.taken)
	if u.replace {
		return chosen
	}
	at := func(place uint64) uint64 { return cmp.Or(u.moved[place], place+1) } // moved counts from 1
	item := at(chosen) - 1
	u.moved[chosen] = at(u.taken)
	u.taken++
	return item
}

func (u *urn) nameOf(l *List, item uint64) string {
	entry, _ := slices.BinarySearch(u.ends, item+1)
	position := int(u.positions[entry])
	if l.summary.Weight == l.summary.Count {
		return l.Name(position)
	}
	return l.Name(position) + " #" + strconv.FormatUint(item+1+l.Weight(position)-u.ends[entry], 10)
}

// stratified draws each stratum's count in turn, and then shares the extension among them in proportion to those.
func (below chooser) stratified(p *Plan, l *List, extra uint64) (sample []string) {
	populations, _ := p.Populations(l) // the list has been checked
	type turn struct {
		*urn
		number, of uint64
	}
	var turns []turn
	for i, s := range p.Strata {
		u := &urn{Population: populations[i], replace: p.Replacement, moved: map[uint64]uint64{}}
		for number := range s.Count {
			sample, turns = append(sample, u.nameOf(l, u.next(below))), append(turns, turn{u, number + 1, s.Count})
		}
	}
	if extra > 0 {
		slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.number*b.of, b.number*a.of) })
	}
	for extra > 0 {
		turns = slices.DeleteFunc(turns, turn.isEmpty)
		for _, t := range turns {
			if extra > 0 && !t.isEmpty() {
				sample, extra = append(sample, t.nameOf(l, t.next(below))), extra-1
			}
		}
	}
	return sample
}
