package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

func betIn(w row) string {
	if len(w.cells) == 1 {
		return w.cells[0]
	}
	return strings.Join(filter(w.cells, isFilled), " ")
}

func ticketKey(bet string) string { return keysOf(TicketOf(bet), true)[0] }

// repeatedTickets finds the bets whose ticket came before. If a ticket may have several, it finds only those that
// write it otherwise than the first.
func repeatedTickets(bets int, betAt func(int) string, game draw.Rules) []repeat {
	repeats := repeatsAmong(bets, func(at int) [2]string {
		key := ticketKey(lookOf(betAt(at)))
		return [2]string{key, key}
	})
	return slices.DeleteFunc(repeats, func(p repeat) bool {
		return game.Lotto.Lines && TicketOf(betAt(p.at)) == TicketOf(betAt(p.first))
	})
}

// repeatedIn marks the rows of repeatedTickets, and those that share a whole bet.
func (r *reading) repeatedIn(rows []row) []bool {
	isRepeated := make([]bool, len(rows))
	repeats := repeatedTickets(len(rows), func(at int) string { return betIn(rows[at]) }, r.game)
	if r.game.Lotto.Lines {
		keysAt := func(at int) [2]string { return keysOf(betIn(rows[at]), false) }
		repeats = append(repeats, repeatsAmong(len(rows), keysAt)...)
	}
	for _, p := range repeats {
		isRepeated[p.at], isRepeated[p.first] = true, true
	}
	return isRepeated
}

// betsIn takes the first bet of each ticket that came before these rows, and adds to that.
func (r *reading) betsIn(rows []row, tickets map[string]Entry) []Entry {
	lotto, bets, spare := NewLotto(r.game), make([]Entry, 0, len(rows)), make([]int64, 0, 32)
	// Two bets look the same only if their tickets do, so whole lines are kept just for the tickets that repeat.
	lines := map[string]bool{}
	doubt := func(row) error { return nil }
	if lotto.isKeno && !r.former {
		doubt = lotto.kenoDoubts(rows)
	} else if r.game.Lotto.System > 0 {
		doubt = lotto.strayDoubts(rows)
	}
	isRepeated, hasEarlier := r.repeatedIn(rows), len(tickets) > 0
	for at, w := range rows {
		name := betIn(w)
		unfit := draw.CheckText(name)
		if unfit == nil && isFormula(name) {
			unfit = errors.New("begins as a spreadsheet's formula does")
		}
		if r.drops(w) || r.lacksValue(w, upTo(len(w.cells))) ||
			(unfit != nil && !r.admits(w, "name", "the bet "+unfit.Error(), "")) {
			continue
		}
		marked, _, fault := lotto.read(spare, name)
		if fault == nil && lotto.mayStray(marked) {
			fault = doubt(w)
		}
		if fault == nil && !isRepeated[at] && !hasEarlier {
			bets = append(bets, Entry{w.number, name, 1})
			continue
		}
		line := keysOf(name, false)[0]
		ticket := ticketKey(line)
		kind, keeping, earlier := "bet", "the game's rules allow it", tickets[ticket].Row
		if earlier == 0 {
			tickets[ticket] = Entry{w.number, name, 1}
		} else if i, isKept := slices.BinarySearchFunc(bets, earlier, func(e Entry, n int) int { return e.Row - n }); isKept {
			lines[keysOf(bets[i].Name, false)[0]] = true
		}
		if earlier > 0 && !r.game.Lotto.Lines {
			fault = fmt.Errorf("its ticket is on row %d too", earlier)
		} else if lines[line] {
			fault = errors.New("its ticket has the same bet on an earlier row")
		} else if fault == nil && TicketOf(name) != TicketOf(tickets[ticket].Name) {
			fault = fmt.Errorf("its ticket is written otherwise on row %d, but would count as the same", earlier)
		}
		if lines[line] {
			keeping = ""
		}
		if fault != nil && w.number == rows[0].number && !lotto.hasNumber(name) {
			kind, fault = "header", errors.New("it has no numbers, and may be a header")
		}
		if fault != nil && !r.admits(w, kind, fault.Error(), keeping) {
			continue
		} else if earlier > 0 {
			lines[line] = true
		}
		bets = append(bets, Entry{w.number, name, 1})
	}
	return bets
}
