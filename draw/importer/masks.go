package importer

// This file tells the formats that show a value from those that can show something else.

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// builtInMask matches the percentages and the exponents.
	builtInMask = regexp.MustCompile(`^(9|10|11|48)$`)
	condition   = regexp.MustCompile(`^\[[<>=]`)
	// An ornament is a currency's sign, or a character that fills the cell. No code has it.
	ornament = regexp.MustCompile(`^(?:\[\$([^-\]]*)|\*(.))`)

	// These match the outline of a section that adds a numeral or a point, or repeats the value, or has no place for it.
	altered       = `9|(^|[^a])p[0@]|@.*[0@]|0.*@`
	alteredNumber = regexp.MustCompile(altered + `|^[^0@]*$|[%/Eed]|,([^0]|$)|(^|[^0]),`) // or scales it
	alteredText   = regexp.MustCompile(altered + `|^[^@]*$|[aEed]|[.,]@`)                 // or adds a letter
)

// outline has 0 for a digit's place, @ for the whole value and d for a part of a date, and keeps any of .,%/Ee.
// In added text it has 9 for a numeral, a for a letter, p for a point or a comma, and nothing for the rest.
// It leaves out a code's own text, which is read as it is shown.
func outline(section []string, isCode bool) (marks string) {
	for _, token := range section {
		switch found := ornament.FindStringSubmatch(token); {
		case condition.MatchString(token):
		case found != nil:
			marks += strings.Map(markOf, found[1]+found[2])
		case token == "0", token == "#", token == "?":
			marks += "0"
		case strings.EqualFold(token, "general"):
			marks += "@"
		case dateToken.MatchString(token):
			marks += "d"
		case quantityToken.MatchString(token):
			marks += token
		case !isCode:
			marks += strings.Map(markOf, literalOf(token))
		}
	}
	return marks
}

func markOf(r rune) rune {
	switch {
	case unicode.IsNumber(r):
		return '9'
	case unicode.IsLetter(r):
		return 'a'
	case r == '.', r == ',':
		return 'p'
	}
	return -1
}

// plainUnit matches words that are known to scale no number.
var plainUnit = regexp.MustCompile(`^([Tt]icket|[Ss]old|N[or]|Fr)$`)

// unitIn returns the letters that a section adds, without a plural's s, if they may scale a number.
func unitIn(section []string) string {
	var text string
	for _, token := range section {
		if found := ornament.FindStringSubmatch(token); found != nil {
			text += found[1] + found[2]
		} else if !strings.EqualFold(token, "general") {
			text += literalOf(token)
		}
	}
	return plainUnit.ReplaceAllString(strings.TrimSuffix(string(filter([]rune(text), unicode.IsLetter)), "s"), "")
}

// isOneUnit allows for the short endings of a singular and its plural, as in "entry" and "entrie(s)".
func isOneUnit(one, other string) bool {
	a, b, stem := []rune(one), []rune(other), 0
	for stem < min(len(a), len(b)) && a[stem] == b[stem] {
		stem++
	}
	short, long := min(len(a), len(b))-stem, max(len(a), len(b))-stem
	return one == other || (short <= 1 && long <= 2 && stem >= 2+short)
}

// masksNumber takes the style that the first section gives.
func masksNumber(sections [][]string, first style) bool {
	sections = sections[:min(3, len(sections))]
	if slices.ContainsFunc(slices.Concat(sections...), condition.MatchString) { // any section may then apply
		return first.around != nil || slices.ContainsFunc(sections, func(s []string) bool {
			return alteredNumber.MatchString(outline(s, false)) || !isOneUnit(unitIn(s), unitIn(sections[0]))
		})
	}
	// A zero may be shown as a dash or as nothing, but not as another number.
	return slices.ContainsFunc(sections[1:], func(s []string) bool { return strings.Contains(outline(s, false), "9") }) ||
		(first.look != date && alteredNumber.MatchString(outline(sections[0], first.around != nil)))
}

func masksText(sections [][]string) bool {
	for i, section := range sections {
		if (i == 3 || slices.Contains(section, "@")) && alteredText.MatchString(outline(section, false)) {
			return true
		}
	}
	return false
}

// oneNumber matches "5 000 sold" and "No.7", but not "5.000" or ".7".
var oneNumber = regexp.MustCompile(`^(\PN*[^\pN.,]|\PN*\pL\.)?\d+([ ']\d{3})*\PN*$`)

// showsTickets reports whether a code shows just the number that a cell holds.
func showsTickets(code, cell string) bool {
	return oneNumber.MatchString(code) && numberIn(string(filter([]rune(code), isDigit)), "") == numberIn(cell, ".")
}
