package importer

// This file chooses the column of tickets, and reads it.

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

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

// Each has the name and its tickets. The last is also the shape of a footer, such as "Entrants: 12".
var namesWithTickets = []*regexp.Regexp{
	regexp.MustCompile(`^(?P<name>.+?)(?:,? [xX*]| ?×) ?(?P<n>\d{1,6})$`),
	regexp.MustCompile(`^(?P<name>.+?),? (?P<n>\d{1,6}) ?[xX×]$`),
	regexp.MustCompile(`^(?P<n>\d{1,6}) ?[xX×] (?P<name>.+)$`),
	regexp.MustCompile(`^(?P<name>.+?) ?[(\[][xX×]? ?(?P<n>\d{1,3}) ?\p{L}*×?[)\]]$`),
	regexp.MustCompile(`^(?P<name>.+?)(?:[,:]| [-–])? [xX×]?(?P<n>\d{1,6}) (?:tickets?|entry|entries)$`),
	regexp.MustCompile(`^(?P<name>.+?)(?: ?[:=] ?| [-–] )(?P<n>\d{1,3})(?: \p{L}+)?$`),
}

// shapeOf returns the place of the pattern that finds tickets in a name, or −1.
func shapeOf(name string) int {
	has := func(sign string) bool { return strings.Contains(name, sign) }
	hasSign := strings.ContainsAny(name, "xX*([:=") || has("×") || has("- ") || has("– ") || has(" ticket") || has(" entr")
	isBareAddress := isAddress(name) && !strings.ContainsAny(name, " ([:=×")
	if !hasSign || !holdsDigit(name) || isBareAddress { // which spares most names the patterns
		return -1
	}
	return slices.IndexFunc(namesWithTickets, func(shape *regexp.Regexp) bool { return shape.MatchString(name) })
}

// cutTickets takes "Ann Lee x3" apart. A name alone has one ticket.
func cutTickets(cell string) (name string, tickets float64) {
	at := shapeOf(cell)
	if at < 0 {
		return cell, 1
	}
	shape := namesWithTickets[at]
	parts := shape.FindStringSubmatch(cell)
	return parts[shape.SubexpIndex("name")], numberIn(parts[shape.SubexpIndex("n")], "")
}

// ticketsInNames returns the option to read tickets from the names, if some may have them.
func (r *reading) ticketsInNames(c *columns) []Option {
	if r.asksLess {
		return nil
	}
	rows := filter(c.body, func(w row) bool {
		return w.number > c.header.number && !r.drop[w.number] && shapeOf(c.nameCells(w)) >= 0
	})
	isTelling := func(w row) bool { return len(rows) > 1 || shapeOf(c.nameCells(w)) < len(namesWithTickets)-1 }
	if !slices.ContainsFunc(rows, isTelling) {
		return nil
	}
	cell := c.nameCells(rows[0])
	name, tickets := cutTickets(cell)
	label := fmt.Sprintf("they stand beside the names, so %.40q gives %.40q %.0f", cell, name, tickets)
	return []Option{{label, Answers{Tickets: InName}}}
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
	if c.areInName {
		_, tickets = cutTickets(c.nameCells(w))
		return tickets, false
	} else if r.former {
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
	default:
		r.askTickets(c, open)
	}
	if c.tickets >= 0 {
		c.amounts, c.unit = []int{c.tickets}, c.unitOf(c.tickets)
		return
	}
	c.amounts = c.where(func(i int) bool {
		return slices.Contains(counts, i) || (c.isFree(i) && !c.isNumeric(i) && most(c.cells[i], isAmount))
	})
}

func (r *reading) askTickets(c *columns, open []int) {
	answer := func(column string) Answers { return Answers{Tickets: column} }
	options := append(c.optionsFor(open, answer), r.ticketsInNames(c)...)
	text, none := "does a column hold each entrant's number of tickets?", "no column does"
	if len(options) > len(open) {
		text, none = "does the list give each entrant's number of tickets?", "no, each row has one ticket"
	}
	if len(options) > 0 {
		r.ask("tickets", text, nil, append(options, Option{none, answer(None)})...)
	}
}
