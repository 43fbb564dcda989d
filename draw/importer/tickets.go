package importer

// This file chooses the column of tickets, and reads it.

import (
	"math"
	"regexp"
	"slices"

	"tallyglass.example/tallyglass/draw"
)

var counted = regexp.MustCompile(`^([x×]|\p{Sc})? ?(\d(?:[\d.,'’ ]*\d)?) ?(\p{L}[\p{L}\p{M}().]*|[×\p{Sc}])?$`)

// cutUnit takes "3 tickets" apart. Of the unit it gives only the start, which a singular has too.
func cutUnit(cell string) (number, unit string) {
	if len(cell) > 60 || isDigits(cell) || !hasFigures(cell) || isAddress(cell) {
		return cell, ""
	} else if parts := counted.FindStringSubmatch(cell); parts != nil {
		return parts[2], string(first(3, []rune(lower(parts[1]+parts[3]))))
	}
	return cell, ""
}

// unitOf returns the unit that most of a column's cells have, if there is one.
func (c *columns) unitOf(column int) string {
	times := map[string]int{}
	for _, cell := range c.cells[column] {
		_, unit := cutUnit(cell)
		times[unit]++
		if 2*times[unit] > len(c.cells[column]) {
			return unit
		}
	}
	return ""
}

// ticketsIn also reports whether the cell has another unit than its column.
func (r *reading) ticketsIn(c *columns, w row) (tickets float64, isOdd bool) {
	if r.former {
		return numberIn(w.cell(c.tickets), r.Decimal), false
	}
	number, unit := cutUnit(w.cell(c.tickets))
	tickets = numberIn(number, r.Decimal)
	return tickets, unit != "" && unit != c.unit && !math.IsNaN(tickets)
}

// isCode finds numbers that count the rows, or are as long as a telephone's. They are hardly tickets.
func (c *columns) isCode(column int) bool {
	cells := c.cells[column]
	if !slices.ContainsFunc(cells, func(cell string) bool { return !longNumber.MatchString(cell) }) {
		return true
	}
	isCounter := column < len(c.header.cells) && counterTitle.MatchString(titleOf(c.header.cells[column]))
	return isCounter && len(cells) >= 3 && !slices.ContainsFunc(upTo(len(cells)), func(k int) bool {
		return numberIn(cells[k], "") != numberIn(cells[0], "")+float64(k)
	})
}

func (r *reading) weighs() bool {
	return r.game.Method == "" || r.game.Method == draw.Winners || r.game.Method == draw.Sample
}

var currency = regexp.MustCompile(`\p{Sc}`)

// mayCount reports whether a column could hold tickets.
func (r *reading) mayCount(c *columns, i int) bool {
	if ticketsTitle.MatchString(titleOf(c.titles[i])) || (c.isNumeric(i) && !c.isCode(i)) {
		return true
	} else if r.former || c.isNumeric(i) {
		return false
	}
	unit := c.unitOf(i)
	return hasWord(c.titles[i], ticketsTitle.MatchString) || (unit != "" && !currency.MatchString(unit)) ||
		(len(r.looks) > 0 && most(c.body, func(w row) bool { return r.looks.has(w, i, unread) }))
}

func (r *reading) chooseTickets(c *columns) {
	counts := c.where(func(i int) bool { return c.isFree(i) && r.mayCount(c, i) })
	open := filter(counts, func(i int) bool {
		return slices.ContainsFunc(c.cells[i], func(cell string) bool { return cell != "1" })
	})
	isUnrivalled := func(i int) bool {
		return !slices.ContainsFunc(open, func(k int) bool { return k != i }) && c.unitOf(i) == "" && !r.hiddenColumns[i]
	}
	switch known := filter(c.titled(justWeight), c.isFree); {
	case r.Tickets != "" || !r.weighs():
	case len(known) == 1 && (r.former || isUnrivalled(known[0])):
		c.tickets = known[0]
	case len(open) > 0:
		r.askColumn(c, "tickets", "does a column hold each entrant's number of tickets?", open,
			func(column string) Answers { return Answers{Tickets: column} })
	}
	if c.tickets >= 0 {
		c.amounts, c.unit = []int{c.tickets}, c.unitOf(c.tickets)
		return
	}
	c.amounts = c.where(func(i int) bool {
		return slices.Contains(counts, i) || (c.isFree(i) && !c.isNumeric(i) && most(c.cells[i], isAmount))
	})
}
