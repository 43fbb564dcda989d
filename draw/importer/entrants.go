package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

const (
	maxTickets   = 1<<53 - 1
	anEntrant    = "it is an entrant"
	isJoinedText = "its lines look like rows that a stray quote has joined"
)

var (
	byeText = regexp.MustCompile(`(?i)^[(-]? ?bye ?\d* ?[)-]?$`)
	// Arithmetic cannot tell "Total, 3" after 1 and 2 from an entrant. This only adds to what it finds.
	totalText = regexp.MustCompile(`\b([Ss]ub|SUB)?([Tt]otals?|TOTALS?)\b`)
)

// These two spare most names the patterns, which would take most of an import's time.
func isBye(name string) bool {
	return name != "" && strings.Contains("(-bB", name[:1]) && strings.ContainsAny(name[:min(4, len(name))], "yY") &&
		byeText.MatchString(name)
}

func saysTotal(name string) bool {
	return (strings.Contains(name, "otal") || strings.Contains(name, "OTAL")) && totalText.MatchString(name)
}

// A candidate is a row that counts, unless it repeats another.
type candidate struct {
	row
	name   string
	weight float64
}

func (r *reading) entrantsIn(c *columns) ([]Entry, error) {
	if c.header.number > 0 {
		r.leave(c.header, "header", "it holds the columns' titles")
	}
	r.askDecimal(c)
	candidates := r.withoutSecondAddresses(r.withoutRepeats(r.candidatesIn(c)), c)
	if total(each(candidates, func(e candidate) float64 { return e.weight })) > maxTickets {
		return nil, fmt.Errorf("the tickets add up to more than %d", uint64(maxTickets))
	}
	err := r.putSeedsFirst(candidates, c)
	return each(candidates, func(e candidate) Entry { return Entry{e.number, e.name, uint64(e.weight)} }), err
}

func (r *reading) askDecimal(c *columns) {
	numberOf := func(w row) string {
		number, _ := cutUnit(w.cell(c.tickets))
		return number
	}
	i := slices.IndexFunc(c.body, func(w row) bool { return isAmbiguous(numberOf(w), r.Reading.Separator) })
	if i < 0 || r.Decimal != "" {
		return
	}
	number, cell := c.body[i].number, numberOf(c.body[i])
	r.ask("decimal", fmt.Sprintf("row %d: %q may have a decimal mark, or a mark of thousands", number, cell),
		[]int{number}, each([]string{".", ","}, func(decimal string) Option {
			return Option{fmt.Sprint("it is ", numberIn(cell, decimal)), Answers{Decimal: decimal}}
		})...)
}

func (r *reading) sumRows(rows []row, c *columns) map[int]bool {
	sums, apart := map[int]bool{}, func(i int) bool { return rows[i].number > rows[i-1].number+1 }
	search := func(amountOf func(w row) float64) {
		for i := range findSums(each(rows, amountOf), apart, r.former) {
			sums[rows[i].number] = true
		}
	}
	for _, column := range c.amounts {
		search(func(w row) float64 {
			if column != c.tickets {
				return amountIn(w.cell(column), r.Decimal)
			} else if tickets, _ := r.ticketsIn(c, w); tickets == math.Floor(tickets) {
				return tickets
			}
			return math.NaN() // that row is in doubt anyway
		})
	}
	if !r.asksLess {
		for _, w := range c.groupCounts(rows) {
			sums[w.number] = true
		}
	}
	if c.areInName {
		search(func(w row) float64 {
			tickets, _ := r.ticketsIn(c, w)
			return tickets
		})
	} else if len(c.titles) == 1 && len(rows) <= sampled { // as in "Ann: 5", which people type
		search(func(w row) float64 {
			if at := strings.LastIndex(w.cells[0], " "); at >= 0 {
				return amountIn(w.cells[0][at+1:], r.Decimal)
			}
			return math.NaN()
		})
	}
	return sums
}

// candidatesIn gives each row one verdict: it counts, it is left out, or it is asked about.
func (r *reading) candidatesIn(c *columns) []candidate {
	below := c.body[count(c.body, func(w row) bool { return w.number < c.header.number }):]
	searched := make(chan map[int]bool, 1)
	go func(rows []row) { searched <- r.sumRows(rows, c) }(below)
	if isFiller := func(w row) bool { return isBye(c.nameOf(w)) }; slices.ContainsFunc(below, isFiller) {
		below = slices.DeleteFunc(slices.Clone(below), isFiller)
	}
	odd, sums := c.oddRows(below), <-searched
	for _, w := range r.looks.setOff(below, slices.Concat(c.names, c.amounts), r.former) {
		odd[w.number] = true
	}
	labels := map[int]bool{}
	if !r.former {
		hasGone := func(w row) bool { return odd[w.number] || sums[w.number] || r.drop[w.number] || saysTotal(c.nameOf(w)) }
		for _, w := range c.labels(below, hasGone) {
			labels[w.number] = true
		}
	}
	candidates, used := make([]candidate, 0, len(c.body)), append([]int{c.tickets, c.seed}, c.names...)
	for _, w := range c.body {
		e, is := candidate{w, c.nameOf(w), 1}, signs{sum: sums[w.number], odd: odd[w.number], label: labels[w.number]}
		if c.tickets >= 0 || c.areInName {
			e.weight, is.ofOtherUnit = r.ticketsIn(c, w)
		}
		if r.drops(w) || r.lacksValue(w, used) || !r.counts(c, e, is) || !r.fitsStratum(c, w) {
			continue
		} else if math.IsNaN(e.weight) {
			e.weight = 1
		}
		candidates = append(candidates, e)
	}
	r.askEnd(c, candidates)
	return candidates
}

// signs are what the other rows say of one.
type signs struct{ sum, odd, label, ofOtherUnit bool }

func nameFault(name string) error {
	if name == "" {
		return errors.New("is empty")
	} else if strings.EqualFold(name, "name") {
		return errors.New("is a column's title")
	}
	return draw.CheckText(name)
}

func (c *columns) repeatsHeader(e candidate) bool {
	return strings.EqualFold(e.name, c.nameOf(c.header)) &&
		titleOf(strings.Join(e.cells, "\n")) == titleOf(strings.Join(c.header.cells, "\n"))
}

func (r *reading) counts(c *columns, e candidate, is signs) bool {
	w, hasHeader := e.row, c.header.number > 0
	switch isAbove, fault := w.number < c.header.number, nameFault(e.name); {
	case isAbove && w.filled() == 1 && c.header.filled() > 1 && !r.keep[w.number]:
		return r.leave(w, "title", "it is a title above the header")
	case hasHeader && c.repeatsHeader(e):
		return r.leave(w, "header", "it repeats the header")
	case r.game.Method == draw.Bracket && isBye(e.name) && !r.keep[w.number]:
		return r.leave(w, "bye", "the draw gives the byes")
	case e.weight == 0 && r.joined[w.number] && !r.former:
		return r.admits(w, "cells", isJoinedText, "")
	case e.weight == 0:
		return r.leave(w, "zero", "it has no tickets")
	case fault != nil:
		return r.admits(w, "name", "the name "+fault.Error(), "")
	case c.tickets >= 0 && w.cell(c.tickets) == "":
		return r.admits(w, "weight", "its number of tickets is missing", "it has one ticket")
	case e.weight != math.Floor(e.weight) || e.weight > maxTickets:
		return r.admits(w, "weight", fmt.Sprintf("%.40q is no whole number of tickets", w.cell(c.tickets)), "")
	case r.looks.has(w, c.tickets, date):
		return r.admits(w, "weight", "it has a date for its tickets", fmt.Sprintf("it has %.0f tickets", e.weight))
	case is.ofOtherUnit:
		return r.admits(w, "weight", "its tickets have a unit of their own", fmt.Sprintf("it has %.0f tickets", e.weight))
	case isAbove:
		return r.admits(w, "title", "it stands above the header", anEntrant)
	case r.joined[w.number]:
		return r.admits(w, "cells", isJoinedText, "it is one entrant")
	case slices.ContainsFunc(c.names, func(i int) bool { return isError(w.cell(i)) }):
		return r.admits(w, "error", "a spreadsheet's error stands for the name", anEntrant)
	case is.sum || saysTotal(e.name):
		return r.admits(w, "sum", "it may be a sum of other rows", anEntrant)
	case hasHeader && len(w.cells) > len(c.header.cells) && r.Reading.Sheet == "":
		return r.admits(w, "cells", "it has more cells than the header, as if a name were cut in two", anEntrant)
	case isBye(e.name) || strings.TrimLeft(e.name, "-=_*.–—`") == "":
		return r.admits(w, "odd", "it may only fill a place", anEntrant)
	case is.label:
		return r.admits(w, "end", "it is unlike the other rows, and may be a header or a footer", anEntrant)
	}
	return !is.odd || r.admits(w, "odd", "it is unlike the other rows, and may be a title or a footer", anEntrant)
}

// putSeedsFirst is needed since a bracket seeds the first on its list.
func (r *reading) putSeedsFirst(candidates []candidate, c *columns) error {
	if c.seed < 0 {
		return nil
	}
	rank := func(e candidate) float64 {
		if seed := numberIn(e.cell(c.seed), ""); seed > 0 {
			return seed
		}
		return math.MaxFloat64
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(rank(a), rank(b)) })
	for i, e := range candidates {
		switch {
		case len(r.Doubts) > 0 || uint64(i) >= r.game.Seeds:
			return nil
		case rank(e) == math.MaxFloat64:
			return fmt.Errorf("the draw has %d seeds, but only %d rows have a seed's number", r.game.Seeds, i)
		case i+1 < len(candidates) && rank(candidates[i+1]) == rank(e):
			return fmt.Errorf("rows %d and %d have the same seed", e.number, candidates[i+1].number)
		}
	}
	return nil
}

// fitsStratum asks about a name of several columns, if a stratum's name is only the start of the first.
func (r *reading) fitsStratum(c *columns, w row) bool {
	cell := w.cell(c.names[0])
	if len(c.names) == 1 || !strings.Contains(cell, " ") {
		return true
	}
	for _, s := range r.game.Strata {
		if rest, begins := strings.CutPrefix(cell, s.Name); begins && strings.HasPrefix(rest, " ") {
			why := fmt.Sprintf("%q would be in the stratum %q; if it is another, rename one", cell, s.Name)
			return r.admits(w, "name", why, "it is in that stratum")
		}
	}
	return true
}
