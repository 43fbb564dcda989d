package importer

// This file finds a header or a footer that is shaped like a name, by how it differs from its own columns.

import (
	"slices"
	"strings"
)

// hasWord reports whether any word of a cell, or all of it, is known.
func hasWord(cell string, isKnown func(title string) bool) bool {
	words := strings.FieldsFunc(cell, func(r rune) bool { return strings.ContainsRune(" _/()", r) })
	return slices.ContainsFunc(append(words, cell), func(word string) bool { return isKnown(titleOf(word)) })
}

func hasLabelWord(name string) bool {
	return !isAddress(name) && hasWord(name, func(word string) bool {
		return isTitle(word) || strings.HasPrefix(word, "total") || occasion.MatchString(word)
	})
}

func hasFigures(cell string) bool { return strings.ContainsAny(cell, "0123456789@") }

// standsOut reports whether a cell has words where all the others have figures, or is the only one of its kind among
// a few that repeat.
func standsOut(cell string, column int, others []row) bool {
	if cell == "" || hasFigures(cell) {
		return false
	}
	kinds, figures := map[string]int{}, 0
	for _, w := range others {
		if other := w.cell(column); hasFigures(other) {
			figures++
		} else if other != "" {
			kinds[other]++
		}
		if kinds[cell] > 0 || 10*len(kinds) > len(others) {
			return false
		}
	}
	for _, times := range kinds {
		if times < 5 {
			return false
		}
	}
	return (len(kinds) == 0 && figures >= 3) || (len(kinds) > 0 && figures == 0)
}

func (c *columns) isLabel(w row, others []row) bool {
	isLabelled := func(w row) bool { return hasLabelWord(c.nameOf(w)) }
	if isLabelled(w) && !slices.ContainsFunc(others, isLabelled) {
		return true
	}
	return slices.ContainsFunc(upTo(len(w.cells)), func(i int) bool {
		return !slices.Contains(c.names, i) && standsOut(w.cells[i], i, others)
	})
}

// labels returns such rows at either end, once those have gone that are no entrants for another reason.
func (c *columns) labels(rows []row, hasGone func(row) bool) (found []row) {
	for range edge {
		for len(rows) > 0 && hasGone(rows[0]) {
			rows = rows[1:]
		}
		for len(rows) > 0 && hasGone(rows[len(rows)-1]) {
			rows = rows[:len(rows)-1]
		}
		if len(rows) < 3 {
			break
		}
		top, between, bottom := rows[0], rows[1:len(rows)-1], rows[len(rows)-1]
		if c.isLabel(top, between) {
			found, rows = append(found, top), rows[1:]
		}
		if c.isLabel(bottom, between) {
			found, rows = append(found, bottom), rows[:len(rows)-1]
		}
		if len(rows) == len(between)+2 {
			break
		}
	}
	return found
}

// askEnd asks about the last row of a report, which has a title above its header, if only a name is there to go by.
// That row is mostly an entrant, so no answer for all the rows in doubt leaves it out.
func (r *reading) askEnd(c *columns, entrants []candidate) {
	if r.former || len(entrants) == 0 || c.body[0].number > c.header.number || r.Rest == "keep" {
		return
	}
	w := c.body[len(c.body)-1]
	if rows := []int{w.number}; entrants[len(entrants)-1].number == w.number && w.filled() == 1 && !r.keep[w.number] {
		r.ask("end", w.String()+": the list has a title, so its last row may be a footer", rows,
			Option{anEntrant, Answers{Keep: rows}}, Option{"leave it out", Answers{Drop: rows}})
	}
}
