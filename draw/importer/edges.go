package importer

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// How many rows at each end may be odd, and how many others are looked at.
const edge, nearEdge = 3, 200

var (
	numberWord = regexp.MustCompile(`(^|[ (])\d`)
	year       = regexp.MustCompile(`\d{4}`)
	phrase     = regexp.MustCompile(`^\p{Lu}.* \p{Ll}{4}`)
	pageNumber = regexp.MustCompile(`^\p{L}+ \d+ ?(/|\p{L}{1,3}) ?\d+$`)
	// A title may be shaped just like a name. These words only add to what the shapes find.
	occasion = regexp.MustCompile(`(?i)\b(raffle|draw|lottery|tombola|giveaway|list|entrants|participants)\b`)
)

func hasColon(name string, _ row) bool { return strings.Contains(name, ":") }
func isAlone(_ string, w row) bool     { return w.filled() == 1 }
func hasNumber(name string, _ row) bool {
	return numberWord.MatchString(name) && strings.Trim(name, "0123456789 ") != ""
}
func isCapitals(name string, _ row) bool {
	return strings.ContainsFunc(name, unicode.IsUpper) && !strings.ContainsFunc(name, unicode.IsLower)
}

// isNoName finds what hardly stands among names: a bare number, a page's number, and what is marked as a heading.
func isNoName(name string) bool {
	if name == "" {
		return false
	}
	isFramed := len(name) > 1 && name[0] == name[1] && strings.Contains("#*=-", name[:1])
	start := strings.TrimRightFunc(name, isDigit) // which spares most names the pattern
	isPage := start != name && strings.ContainsFunc(start, isDigit) && pageNumber.MatchString(name)
	return isFramed || isPage || isDigits(name) || strings.HasSuffix(name, ":") || strings.HasSuffix(name, "：")
}

// Each is something odd about a row, with the number of rows without it that it takes to show that.
var oddities = []struct {
	least int
	isOdd func(name string, w row) bool
}{
	{2, hasColon},
	{2, hasNumber},
	{2, func(name string, _ row) bool { return year.MatchString(name) && !isAddress(name) }},
	{2, func(_ string, w row) bool { return !slices.ContainsFunc(w.cells, isAddress) }},
	{2, isAlone},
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
			return w.filled() == 1 && utf8.RuneCountInString(name) >= max(8, 2*longest)
		})
	}
	for _, w := range slices.Concat(c.headings(all), setApart(all, hasHeader)) {
		odd[w.number] = true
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

// headings finds odd rows at any place. A heading's shape is that of the first row, and comes again above each section.
func (c *columns) headings(all []row) (found []row) {
	isFew := func(rows []row) bool { return 3*len(rows) <= len(all) }
	if rows := filter(all, func(w row) bool { return isNoName(c.nameOf(w)) }); isFew(rows) {
		found = rows
	}
	for _, isOdd := range []func(string, row) bool{hasColon, hasNumber, isAlone, isCapitals} {
		var rows []row
		isPrevious := false
		for i, w := range all {
			is := isOdd(c.nameOf(w), w)
			if (i == 0 && !is) || (is && isPrevious) {
				rows = nil
				break
			} else if is {
				rows = append(rows, w)
			}
			isPrevious = is
		}
		if len(rows) >= 2 && isFew(rows) {
			found = append(found, rows...)
		}
	}
	return found
}

// setApart returns a few first or last rows, if only an empty row stands between them and many more.
func setApart(all []row, hasHeader bool) []row {
	from, to := 0, len(all)
	for i := 1; i < len(all); i++ {
		switch {
		case all[i].number == all[i-1].number+1:
		case i <= edge && !hasHeader:
			from = i
		case len(all)-i <= edge:
			to = min(to, i)
		default:
			return nil
		}
	}
	if to-from < max(8, 3*(len(all)-to+from)) {
		return nil
	}
	return slices.Concat(all[:from], all[to:])
}
