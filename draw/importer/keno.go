package importer

// A keno's bet may have any count of numbers, so that count cannot show a stray one. This file looks for other signs.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// kenoDoubts returns a test for the bets of a file that fit their game.
func (l *Lotto) kenoDoubts(rows []row) func(row) error {
	tickets := each(rows, func(w row) string { return TicketOf(betIn(w)) })
	haveDigits, isCode := 2*count(tickets, holdsDigit) > len(rows), codesLike(tickets)
	// Tickets that count up from 1 are numbers of the drum, or else some are just beyond it.
	numbers := filter(tickets, isDigits)
	isJustBeyond := func(ticket string) bool { return len(strings.TrimLeft(ticket, "0")) <= 3 && !l.isOnDrum(ticket) }
	countUp := 2*len(numbers) >= len(rows) &&
		(slices.ContainsFunc(numbers, isJustBeyond) || 2*count(numbers, l.isOnDrum) > len(numbers))
	start := max(0, slices.IndexFunc(rows, func(w row) bool { return l.fits(betIn(w)) }))
	var ofHeader error
	for _, w := range rows[:start] {
		if !l.game.Lotto.Stakes && hasUnlikeTitles(w, rows[start]) {
			ofHeader = fmt.Errorf("by the titles in row %d, some of its numbers may be no marks; "+
				"remove any such column", w.number)
		}
	}
	column := maxCells
	for _, w := range rows[start:] {
		if at := slices.IndexFunc(w.cells, isFilled); at < column && l.fits(betIn(w)) {
			column = at
		}
	}
	return func(w row) error {
		bet := betIn(w)
		switch ticket := TicketOf(bet); {
		case haveDigits && !holdsDigit(ticket) && (saysTotal(ticket) || !isCode(ticket)):
			return errors.New("its ticket has no digit, unlike most, so it may be a sum")
		case (!countUp || w.cell(column) == "") && isDigits(ticket) && l.isOnDrum(ticket):
			return errors.New("its first number would be taken for its ticket")
		case !l.game.Lotto.Stakes && hasUnlikeSigns(bet[ticketEnd(bet):]):
			return errors.New("different signs stand between its numbers, so some may be a date or a stake")
		}
		return ofHeader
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
func hasUnlikeTitles(header, bet row) bool {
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
	return runs > 1 && (!isSpaced || runs < len(words) || isTitle(titles[0])) // mere words may be the game's name
}

func hasUnlikeSigns(numbers string) bool {
	gaps := strings.FieldsFunc(strings.TrimFunc(numbers, func(c rune) bool { return !isDigit(c) }), isDigit)
	signOf := func(gap string) byte { return (strings.Trim(gap, ` "`) + " ")[0] }
	return slices.ContainsFunc(gaps, func(gap string) bool { return signOf(gap) != signOf(gaps[0]) })
}
