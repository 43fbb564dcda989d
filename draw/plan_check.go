package draw

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

// This file holds the rules that make a plan valid.

var (
	errTooFew   = errors.New("the list ends too soon")
	errTooLong  = fmt.Errorf("a sample with replacement or strata has at most %d places", maxRepeating)
	errWeighted = errors.New("only a draw of winners or a sample can have weights")
)

func (p *Plan) check() error {
	if p.Version != version {
		return fmt.Errorf("it is of version %d, and this program knows only %d", p.Version, version)
	}
	if err := printable([]byte(p.Title)); err != nil {
		return fmt.Errorf("the title %w", err)
	}
	if p.Registration != nil {
		return cmp.Or(p.checkRules(), p.checkRegistration())
	}
	due, err := time.Parse(beacon.TimeLayout, p.Due)
	if err != nil || due.Format(beacon.TimeLayout) != p.Due || p.Round < 1 || p.Round > maxNumber {
		return errors.New("its round or due time is impossible")
	}
	return p.checkRules()
}

// checkRules sees that the method, its numbers and the list go together.
func (p *Plan) checkRules() error {
	if err := p.checkFields(); err != nil {
		return err
	}
	switch p.Method {
	case Integers:
		return cmp.Or(p.Range.check(p.Count), p.checkBets())
	case Drums:
		return cmp.Or(p.checkDrums(), p.checkBets())
	}
	return p.checkEntrants()
}

// checkBets allows only a text file, in which each whole line is a bet. A proof covers just one column
// of a table, so with the numbers in another, an organiser could say afterwards what a ticket had bet.
func (p *Plan) checkBets() error {
	bets := p.Entrants
	if bets == nil {
		return nil
	} else if bets.Format != Text || bets.Count < 1 || bets.Count > MaxEntrants || bets.Weight != bets.Count {
		return fmt.Errorf("a file of bets is text, with one bet on each of at most %d lines", MaxEntrants)
	}
	return bets.check()
}

// checkFields sees that the plan has what its method takes, and nothing else.
func (p *Plan) checkFields() error {
	m := p.Method
	counted := m == Winners || (m == Sample && len(p.Strata) == 0) || m == Integers
	if !slices.Contains(methods, m) {
		return fmt.Errorf("there is no method %.40q", m)
	} else if m == Sample && len(p.Strata) > 0 && p.Count > 0 {
		return errors.New("a sample with strata has no count but theirs")
	}
	for _, field := range []struct {
		name                 string
		has, needed, allowed bool
	}{
		{"a count of 1 or more", p.Count > 0, counted, counted},
		{"alternates", p.Alternates > 0, false, m == Winners},
		{"extensions", len(p.Extensions) > 0, false, m == Sample},
		{"strata", len(p.Strata) > 0, false, m == Sample},
		{"seeds", p.Seeds > 0, false, m == Bracket},
		{"a range", p.Range != nil, m == Integers, m == Integers},
		{"replacement", p.Replacement, false, m == Sample},
		{"drums", len(p.Drums) > 0, m == Drums, m == Drums},
		{"bonus balls, system bets, stakes, lines or prizes", !p.Lotto.IsZero(), false, m == Drums},
		{"entrants", p.Entrants != nil, m.drawsEntrants(), m.drawsEntrants() || p.Registration != nil},
	} {
		if field.has && !field.allowed {
			return fmt.Errorf("the method %q cannot have %s", m, field.name)
		}
		if !field.has && field.needed {
			return fmt.Errorf("the method %q needs %s", m, field.name)
		}
	}
	return nil
}

func (p *Plan) checkEntrants() error {
	n, weight := p.Entrants.Count, p.Entrants.Weight
	// An ID may be announced before any ticket is sold, so its raffle draws as many as there are.
	most := n
	if p.Registration != nil && p.Method == Winners {
		most = MaxEntrants
	}
	switch {
	case n < 1 || n > MaxEntrants || weight < n || weight > maxNumber:
		return errors.New("the count or weight of its entrants is impossible")
	case weight != n && p.Method != Winners && p.Method != Sample:
		return errWeighted
	case p.isBounded() && p.Size() > maxRepeating:
		return errTooLong
	case !p.Replacement && p.Count > most:
		return fmt.Errorf("%w: %d cannot be drawn from %d entrants", errTooFew, p.Count, n)
	case p.Method == Winners && p.Alternates > most-p.Count:
		return fmt.Errorf("%w: %d winners and %d alternates cannot be drawn from %d entrants",
			errTooFew, p.Count, p.Alternates, n)
	case p.Method == Bracket && (n < 2 || p.Seeds > n-2):
		return fmt.Errorf("%w: a bracket needs two entrants besides its %d seeds, and there are %d in all",
			errTooFew, p.Seeds, n)
	}
	if len(p.Strata) > 0 {
		return cmp.Or(p.Entrants.check(), p.checkStrata(), p.checkExtensions())
	}
	return cmp.Or(p.Entrants.check(), p.checkExtensions())
}

// isBounded is true of a sample that could be far longer than its list.
func (r Rules) isBounded() bool { return r.Replacement || len(r.Strata) > 0 }

// FittedTo returns the rules of a raffle with no more places than the list has entrants. Use it unless the ID has been
// announced: the first release's checkers call a raffle void if it has more.
func (r Rules) FittedTo(list *List) Rules {
	if r.Method == Winners && list != nil {
		r.Count = min(r.Count, list.summary.Count)
		r.Alternates = min(r.Alternates, list.summary.Count-r.Count)
	}
	return r
}

func (p *Plan) checkExtensions() error {
	if len(p.Extensions) > maxExtensions {
		return fmt.Errorf("a sample has at most %d extensions", maxExtensions)
	}
	var previous uint64
	size, items := p.Size(), p.Entrants.Count
	if len(p.Strata) > 0 {
		items = p.Entrants.Weight
	}
	if !p.Replacement && p.Method == Sample && size > items {
		return fmt.Errorf("%w: %d cannot be drawn from %d items", errTooFew, size, items)
	}
	for _, extra := range p.Extensions {
		if extra <= previous {
			return errors.New("each extension must be at least 1, and larger than the one before")
		}
		if p.isBounded() && extra > maxRepeating-size {
			return errTooLong
		}
		if !p.Replacement && extra > items-size {
			return fmt.Errorf("%w: %d and %d more cannot be drawn from %d entrants", errTooFew, size, extra, items)
		}
		previous = extra
	}
	return nil
}

func (p *Plan) checkDrums() error {
	if len(p.Drums) > maxDrums {
		return fmt.Errorf("a plan has at most %d drums", maxDrums)
	}
	var total uint64
	for i, drum := range p.Drums {
		if drum.Count == 0 {
			return fmt.Errorf("drum %d needs a count of 1 or more", i+1)
		}
		if err := drum.check(drum.Count); err != nil {
			return fmt.Errorf("drum %d: %w", i+1, err)
		}
		total += drum.Count
	}
	if total+min(p.Lotto.Bonus, maxBonus) > maxIntegers {
		return fmt.Errorf("one draw gives at most %d integers", maxIntegers)
	}
	return p.checkLotto()
}

func (r Range) check(count uint64) error {
	switch {
	case r.Min > r.Max:
		return fmt.Errorf("the range from %d to %d is empty", r.Min, r.Max)
	case r.Min < -maxNumber || r.Max > maxNumber || r.span() > maxNumber:
		return fmt.Errorf("a range's ends and size must be within ±%d", int64(maxNumber))
	case count > maxIntegers:
		return fmt.Errorf("one draw gives at most %d integers", maxIntegers)
	case r.Distinct && count > r.span():
		return fmt.Errorf("there are not %d distinct integers from %d to %d", count, r.Min, r.Max)
	}
	return nil
}
