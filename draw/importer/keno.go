package importer

// A keno's bet may have any count of numbers, so that count cannot show a stray one. This file looks for other signs.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// kenoDoubts returns a test for the bets of a file that fit their game.
func (l *Lotto) kenoDoubts(rows []row) func(bet string) error {
	tickets := each(rows, func(w row) string { return TicketOf(betIn(w)) })
	haveDigits, areNumbers := 2*count(tickets, holdsDigit) > len(rows), 2*count(tickets, isDigits) >= len(rows)
	var ofHeader error
	for i := 0; i < len(rows) && !holdsDigit(tickets[i]); i++ {
		if _, fault := l.read(nil, betIn(rows[i])); fault == nil {
			break
		} else if hasUnlikeTitles(rows[i]) {
			ofHeader = fmt.Errorf("by the titles in row %d, some of its numbers may be no marks; "+
				"remove any such column", rows[i].number)
		}
	}
	return func(bet string) error {
		switch ticket := TicketOf(bet); {
		case haveDigits && !holdsDigit(ticket):
			return errors.New("its ticket has no digit, unlike most, so it may be a sum")
		case !areNumbers && isDigits(ticket) && l.isOnDrum(ticket):
			return errors.New("its first number would be taken for its ticket")
		case hasUnlikeSigns(bet[ticketEnd(bet):]):
			return errors.New("different signs stand between its numbers, so some may be a date or a stake")
		}
		return ofHeader
	}
}

func holdsDigit(text string) bool { return strings.ContainsFunc(text, isDigit) }

func (l *Lotto) isOnDrum(number string) bool {
	_, fault := l.read(nil, " "+number)
	return fault == nil
}

// hasUnlikeTitles takes "N1" and "N2" for alike, and passes over the ticket's title.
func hasUnlikeTitles(w row) bool {
	titles := strings.FieldsFunc(strings.Join(w.cells, ","), func(c rune) bool { return strings.ContainsRune(",;|", c) })
	words := each(titles[min(1, len(titles)):], func(title string) string { return strings.Trim(title, ` "0123456789`) })
	return len(slices.Compact(words)) > 1
}

func hasUnlikeSigns(numbers string) bool {
	gaps := strings.FieldsFunc(strings.TrimFunc(numbers, func(c rune) bool { return !isDigit(c) }), isDigit)
	signOf := func(gap string) byte { return (strings.Trim(gap, ` "`) + " ")[0] }
	return slices.ContainsFunc(gaps, func(gap string) bool { return signOf(gap) != signOf(gaps[0]) })
}
