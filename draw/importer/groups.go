package importer

// This file finds the rows that count a group, as a spreadsheet's subtotals do: "Count of 1a", and then 10.

import (
	"slices"
	"strings"
)

// groupCounts returns the few rows that have a whole number in some column, if most of those numbers are the size of
// the group above or below. The others are then taken for counts that are out of date, or for a count of all.
func (c *columns) groupCounts(rows []row) (found []row) {
	for _, column := range c.where(func(i int) bool { return !slices.Contains(c.names, i) && i != c.seed }) {
		var places []int
		for at, w := range rows {
			if isDigits(w.cell(column)) {
				places = append(places, at)
			}
		}
		if 3*len(places) > len(rows) { // among other numbers, only its group's name tells a count
			places = filter(places, func(at int) bool {
				return at > 0 && c.namesGroup(rows[at], rows[at-1].cell(column)) && rows[at].cell(column) != rows[at-1].cell(column)
			})
		}
		bounds := slices.Concat([]int{-1}, places, []int{len(rows)})
		exact := count(upTo(len(places)), func(k int) bool {
			size := int(min(numberIn(rows[places[k]].cell(column), ""), maxCells))
			return size >= 3 && (size == places[k]-bounds[k]-1 || size == bounds[k+2]-places[k]-1)
		})
		if exact >= 2 && 2*exact >= len(places) {
			found = append(found, each(places, func(at int) row { return rows[at] })...)
		}
	}
	return found
}

func (c *columns) namesGroup(w row, group string) bool {
	name := c.nameOf(w)
	return group != "" && (strings.HasPrefix(name, group+" ") || strings.HasSuffix(name, " "+group))
}
