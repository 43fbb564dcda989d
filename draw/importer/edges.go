package importer

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// How many rows at each end may be odd, and how many others are looked at.
const edge, nearEdge = 3, 200

var (
	numberWord = regexp.MustCompile(`(^|[ (])\d`)
	year       = regexp.MustCompile(`\d{4}`)
	phrase     = regexp.MustCompile(`^\p{Lu}.* \p{Ll}{4}`)
	// A title may be shaped just like a name. These words only add to what the shapes find.
	occasion = regexp.MustCompile(`(?i)\b(raffle|draw|lottery|tombola|giveaway|list|entrants|participants)\b`)
)

// Each is something odd about a row, with the number of rows without it that it takes to show that.
var oddities = []struct {
	least int
	isOdd func(name string, w row) bool
}{
	{2, func(name string, _ row) bool { return strings.Contains(name, ":") }},
	{2, func(name string, _ row) bool {
		return numberWord.MatchString(name) && strings.Trim(name, "0123456789 ") != ""
	}},
	{2, func(name string, _ row) bool { return year.MatchString(name) && !isAddress(name) }},
	{2, func(_ string, w row) bool { return !slices.ContainsFunc(w.cells, isAddress) }},
	{2, func(_ string, w row) bool { return w.filled() == 1 }},
	{3, func(_ string, w row) bool { return slices.ContainsFunc(w.cells, isNumber) }},
	{2, func(name string, _ row) bool { return phrase.MatchString(name) }},
	{2, func(name string, _ row) bool { return occasion.MatchString(name) }},
	{5, func(name string, _ row) bool { return !strings.ContainsAny(name, "0123456789") }},
	{5, func(name string, _ row) bool { return !strings.Contains(name, " ") }},
}

// oddRows finds titles and footers by their shape: they are first or last rows that differ from all between.
// Under a header, the first are taken for entrants.
func (c *columns) oddRows(all []row) map[int]bool {
	rows, odd, hasHeader := all, map[int]bool{}, c.header.number > 0
	if len(all) > 2*nearEdge {
		rows = slices.Concat(all[:nearEdge], all[len(all)-nearEdge:])
	}
	mark := func(least int, isOdd func(name string, w row) bool) {
		marks := each(rows, func(w row) bool { return isOdd(c.nameOf(w), w) })
		from, to := slices.Index(marks, false), len(rows)
		for to > 0 && marks[to-1] {
			to--
		}
		if from < 0 || from > edge || len(rows)-to > edge || slices.Contains(marks[from:to], true) ||
			to-from < max(least, from+len(rows)-to) {
			return
		}
		for i, w := range rows {
			if i >= to || (i < from && !hasHeader) {
				odd[w.number] = true
			}
		}
	}
	for _, oddity := range oddities {
		mark(oddity.least, oddity.isOdd)
	}
	// A row that is twice as long as any other, or the only one that an empty row sets apart.
	if len(rows) >= 5 {
		longest := slices.Max(each(each(rows[1:len(rows)-1], c.nameOf), utf8.RuneCountInString))
		mark(4, func(name string, w row) bool {
			return w.filled() == 1 && utf8.RuneCountInString(name) > max(7, 2*longest)
		})
	}
	last := len(all) - 1
	if last < 2 || all[last-1].number-all[1].number > last-2 {
		return odd
	}
	if all[1].number > all[0].number+1 && !hasHeader {
		odd[all[0].number] = true
	}
	if all[last].number > all[last-1].number+1 && all[last].filled() == 1 {
		odd[all[last].number] = true
	}
	return odd
}
