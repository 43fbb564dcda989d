package importer

// A keno's or a system bet has no fixed count of numbers, so that cannot show a stray one. This looks for other signs.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// strayDoubts returns a test for a bet that fits its game, but may have a number that is no mark of the first drum.
func (l *Lotto) strayDoubts(rows []row) func(row) error {
	start := max(0, slices.IndexFunc(rows, func(w row) bool { return l.fits(betIn(w)) }))
	var ofHeader error
	for _, w := range rows[:start] {
		if hasUnlikeTitles(w, rows[start], len(l.drums)+l.stakes()) {
			ofHeader = fmt.Errorf("by the titles in row %d, some of its numbers may be no marks; "+
				"remove any such column", w.number)
		}
	}
	return func(w row) error {
		if bet := betIn(w); hasUnlikeSigns(bet[ticketEnd(bet):], l.later+l.stakes()) {
			return errors.New("different signs stand between its numbers, so some may be a date or a stake")
		}
		return ofHeader
	}
}

func (l *Lotto) mayStray(marked []int64) bool { return l.isKeno || len(marked) > l.least }

// stakes returns how many a bet ends in.
func (l *Lotto) stakes() int {
	if l.game.Lotto.Stakes {
		return 1
	}
	return 0
}

// kenoDoubts is strayDoubts for a keno, whose bet also fits without its ticket.
func (l *Lotto) kenoDoubts(rows []row) func(row) error {
	tickets := each(rows, func(w row) string { return TicketOf(betIn(w)) })
	haveDigits, isCode := 2*count(tickets, holdsDigit) > len(rows), codesLike(tickets)
	// Tickets that count up from 1 are numbers of the drum, or else some are just beyond it.
	numbers := filter(tickets, isDigits)
	isJustBeyond := func(ticket string) bool { return len(strings.TrimLeft(ticket, "0")) <= 3 && !l.isOnDrum(ticket) }
	countUp := 2*len(numbers) >= len(rows) &&
		(slices.ContainsFunc(numbers, isJustBeyond) || 2*count(numbers, l.isOnDrum) > len(numbers))
	column, stray := maxCells, l.strayDoubts(rows)
	for _, w := range rows {
		if at := slices.IndexFunc(w.cells, isFilled); at < column && l.fits(betIn(w)) {
			column = at
		}
	}
	return func(w row) error {
		switch ticket := TicketOf(betIn(w)); {
		case haveDigits && !holdsDigit(ticket) && (saysTotal(ticket) || !isCode(ticket)):
			return errors.New("its ticket has no digit, unlike most, so it may be a sum")
		case (!countUp || w.cell(column) == "") && isDigits(ticket) && l.isOnDrum(ticket):
			return errors.New("its first number would be taken for its ticket")
		}
		return stray(w)
	}
}

var (
	letterAfterDigit = regexp.MustCompile(`\d\D`)
	oneCase          = regexp.MustCompile(`^(?:[A-Z\d]+|[a-z\d]+)$`)

	betweenTitles = regexp.MustCompile(`[,;|]`)
	spacedTitle   = regexp.MustCompile(`^[^ ]+|[^ ]*[^ \d] \d+\b|[^ ]+`)
	ordinalNumber = regexp.MustCompile(`\d+\pL{0,3}|[ "]`)
)

// codesLike returns a test for a word that may be one more of these random codes, with no digit by chance.
// "K1" is no such code.
func codesLike(tickets []string) func(string) bool {
	type shape struct {
		length  int
		isUpper bool
	}
	shapeOf := func(code string) shape { return shape{len(code), code == strings.ToUpper(code)} }
	counts := map[shape]int{}
	for _, code := range filter(filter(tickets, letterAfterDigit.MatchString), oneCase.MatchString) {
		counts[shapeOf(code)]++
	}
	return func(word string) bool { return oneCase.MatchString(word) && 4*counts[shapeOf(word)] > len(tickets) }
}

func holdsDigit(text string) bool { return strings.ContainsFunc(text, isDigit) }

func (l *Lotto) fits(bet string) bool {
	_, _, fault := l.read(nil, bet)
	return fault == nil
}

func (l *Lotto) isOnDrum(number string) bool {
	marked, err := l.appendNumbers(nil, number)
	return err == nil && l.checkNumbers(marked) == nil
}

// hasUnlikeTitles takes "N1" and "N2", or "1st" and "2nd", for alike, and passes over the title above a bet's ticket.
// The others may be of so many kinds.
func hasUnlikeTitles(header, bet row, kinds int) bool {
	text := strings.Join(header.cells, ",")
	titles := betweenTitles.Split(text, -1)
	isSpaced := len(titles) == 1 && len(bet.cells) == 1 && !betweenTitles.MatchString(bet.cells[0])
	if isSpaced {
		titles = spacedTitle.FindAllString(text, -1)
	}
	titles = titles[min(slices.IndexFunc(bet.cells, isFilled), len(titles)):]
	if len(titles) == 0 || holdsDigit(titles[0]) { // a date, or a spoilt bet
		return false
	}
	words := each(filter(titles[1:], isFilled), func(t string) string { return ordinalNumber.ReplaceAllString(t, "") })
	runs := len(slices.Compact(words))
	return runs > kinds && (!isSpaced || runs < len(words) || isTitle(titles[0])) // mere words may be the game's name
}

// hasUnlikeSigns passes over so many of the last numbers.
func hasUnlikeSigns(numbers string, last int) bool {
	gaps := strings.FieldsFunc(strings.TrimFunc(numbers, func(c rune) bool { return !isDigit(c) }), isDigit)
	signOf := func(gap string) byte { return (strings.Trim(gap, ` "`) + " ")[0] }
	return slices.ContainsFunc(gaps[:len(gaps)-last], func(gap string) bool { return signOf(gap) != signOf(gaps[0]) })
}
