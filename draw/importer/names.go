package importer

// This file chooses the columns of the name.

import (
	"slices"
	"strings"
)

func isOneWord(cell string) bool { return !strings.ContainsAny(cell, " \u3000") && !hasFigures(cell) }

func (c *columns) hasNameWord(i int) bool {
	return hasWord(c.titles[i], nameTitle.MatchString) || hasWord(c.titles[i], partTitle.MatchString)
}

// mayBeHalves reports whether two columns look like first and last names.
func (c *columns) mayBeHalves(a, b int) bool {
	return (a == b+1 || b == a+1) && most(c.cells[a], isOneWord) && most(c.cells[b], isOneWord)
}

// tellApart returns those of some columns in which two rows of one name differ.
func (c *columns) tellApart(name int, others []int) []int {
	if len(others) == 0 {
		return nil
	}
	named := make([]candidate, 0, len(c.cells[name]))
	for _, w := range c.body {
		if w.number > c.header.number && w.cell(name) != "" {
			named = append(named, candidate{row: w, name: w.cell(name)})
		}
	}
	differs := map[int]bool{}
	for _, p := range repeatsIn(named, true) {
		for i, cell := range named[p.at].cells {
			if earlier := named[p.first].cell(i); cell != "" && earlier != "" && lower(cell) != lower(earlier) {
				differs[i] = true
			}
		}
	}
	return filter(others, func(i int) bool { return differs[i] })
}

// rivalsOf returns the columns that may be the name, or a part of it, as well as one with a known title.
func (r *reading) rivalsOf(c *columns, name int, words []int) []int {
	if r.former {
		return nil
	}
	others := filter(words, func(i int) bool { return i != name })
	var telling []int
	if r.Repeats == "" {
		telling = c.tellApart(name, others)
	}
	isPlain := justName.MatchString(titleOf(c.titles[name]))
	return filter(others, func(i int) bool {
		return c.hasNameWord(i) || r.hiddenColumns[name] || slices.Contains(telling, i) ||
			(!isPlain && c.mayBeHalves(name, i))
	})
}

func (r *reading) chooseNames(c *columns) []int {
	used := c.where(func(i int) bool { return len(c.cells[i]) > 0 && c.isFree(i) })
	words := filter(used, func(i int) bool { return !c.isNumeric(i) })
	named, parts := c.titled(justName), c.titled(partTitle)
	if named == nil {
		named = c.titled(nameTitle)
	}
	switch {
	case len(named) == 1 && len(parts) == 0:
		parts = first(1, r.rivalsOf(c, named[0], words))
		if len(parts) == 0 {
			return named
		}
	case len(named) == 0 && len(parts) >= 2:
		if r.former || count(words, c.hasNameWord) <= len(parts) {
			return parts
		}
	case len(used) <= 1:
		return append(used, 0)[:1]
	case len(words) == 1 && !slices.ContainsFunc(c.titled(otherTitle), func(i int) bool { return i != words[0] }):
		return words
	}
	joined := slices.Sorted(slices.Values(slices.Concat(named, parts)))
	if len(joined) < 2 {
		joined = first(2, words)
	}
	likely := append(filter(used, c.hasNameWord), filter(used, func(i int) bool { return !c.hasNameWord(i) })...)
	if r.former { // a released plan was found in this order, within the same number of tries
		likely = used
	}
	choices := each(likely, func(i int) []int { return []int{i} })
	if len(joined) >= 2 && (r.former || c.titled(partTitle) != nil || c.mayBeHalves(joined[0], joined[1])) {
		choices = slices.Insert(choices, 0, joined)
	} else if len(joined) >= 2 {
		choices = append(choices, joined)
	}
	r.ask("names", "which columns make up an entrant's name?", nil, each(choices, func(choice []int) Option {
		return Option{strings.Join(each(choice, c.label), ", with "), Answers{Names: each(choice, answerFor)}}
	})...)
	return choices[0]
}
