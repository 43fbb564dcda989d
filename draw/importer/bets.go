package importer

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// keno is how many numbers a lone drum must give to be a keno's, whose players choose how many to mark.
const keno = 10

// betFault says why the numbers of a bet do not fit its game, if they do not.
func betFault(words []string, drums []draw.Drum) string {
	var marked []int64
	for _, word := range words {
		if digits := strings.TrimPrefix(word, "-"); !isDigits(digits) || len(digits) > 16 {
			return fmt.Sprintf("%.40q is no number, and a bet is one word for its ticket and then its numbers", word)
		}
		number, _ := strconv.ParseInt(word, 10, 64) // so few digits fit
		marked = append(marked, number)
	}
	most := 0
	for _, drum := range drums {
		most += int(drum.Count)
	}
	isKeno := len(drums) == 1 && drums[0].Distinct && most >= keno
	if len(marked) != most && (!isKeno || len(marked) == 0 || len(marked) > most) {
		return fmt.Sprintf("it has %d numbers after its ticket, and the game draws %d", len(marked), most)
	}
	for _, drum := range drums {
		own := first(int(drum.Count), marked)
		for i, number := range own {
			if number < drum.Min || number > drum.Max {
				return fmt.Sprintf("%d is not among the numbers from %d to %d", number, drum.Min, drum.Max)
			} else if drum.Distinct && slices.Contains(own[:i], number) {
				return fmt.Sprintf("it has %d twice", number)
			}
		}
		marked = marked[len(own):]
	}
	return ""
}

func (r *reading) betsIn(rows []row) []Entry {
	drums, between := r.game.Drums, ` ,;|+/:"`
	if r.game.Range != nil {
		drums = []draw.Drum{{Count: r.game.Count, Range: *r.game.Range}}
	}
	if !slices.ContainsFunc(drums, func(drum draw.Drum) bool { return drum.Min < 0 }) {
		between += "-"
	}
	tickets, lines := make(map[string]int, len(rows)), make(map[string]bool, len(rows))
	bets := make([]Entry, 0, len(rows))
	for _, w := range rows {
		name := strings.Join(filter(w.cells, isFilled), " ")
		unfit := draw.CheckText(name)
		if unfit == nil && isFormula(name) {
			unfit = errors.New("begins as a spreadsheet's formula does")
		}
		if r.drops(w) || (unfit != nil && !r.admits(w, "name", "the bet "+unfit.Error(), "")) {
			continue
		}
		end := strings.IndexAny(name+" ", " ,;|")
		line, ticket := keysOf(name, false)[0], keysOf(name[:end], true)[0]
		words := strings.FieldsFunc(name[end:], func(c rune) bool { return strings.ContainsRune(between, c) })
		fault := betFault(words, drums)
		if earlier := tickets[ticket]; earlier > 0 {
			fault = fmt.Sprintf("its ticket is on row %d too", earlier)
		} else {
			tickets[ticket] = w.number
		}
		keeping := "the game's rules allow it"
		if lines[line] {
			keeping = ""
		}
		kind := "bet"
		if fault != "" && w.number == rows[0].number && !slices.ContainsFunc(words, isDigits) {
			kind, fault = "header", "it has no numbers, and may be a header"
		}
		if fault == "" || r.admits(w, kind, fault, keeping) {
			bets, lines[line] = append(bets, Entry{w.number, name, 1}), true
		}
	}
	return bets
}
