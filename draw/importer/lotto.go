package importer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// keno is how many numbers a lone drum must give to be a keno's, whose players choose how many to mark.
const keno = 10

// A Lotto reads the bets of a game. A bet is one word for its ticket, and then its numbers, drum by drum.
type Lotto struct {
	drums       []draw.Drum
	least, most int       // numbers in a bet
	between     [256]bool // the signs that may stand between them
}

// NewLotto takes the rules of a draw of numbers.
func NewLotto(game draw.Rules) *Lotto {
	l := &Lotto{drums: game.Drums}
	if game.Range != nil {
		l.drums = []draw.Drum{{Count: game.Count, Range: *game.Range}}
	}
	for _, sign := range ` ,;|+/:"-` {
		l.between[sign] = true
	}
	for _, drum := range l.drums {
		l.most += int(drum.Count)
		l.between['-'] = l.between['-'] && drum.Min >= 0
	}
	l.least = l.most
	if len(l.drums) == 1 && l.drums[0].Distinct && l.most >= keno {
		l.least = 1
	}
	return l
}

// TicketOf returns a bet's first word.
func TicketOf(bet string) string { return strings.Trim(bet[:ticketEnd(bet)], `":`) }

func ticketEnd(bet string) int {
	if end := strings.IndexAny(bet, " ,;|"); end >= 0 {
		return end
	}
	return len(bet)
}

// FindTicket returns the bets that have a ticket, in any case. There are several only if the organiser kept repeats.
func FindTicket(list *draw.List, ticket string) (bets []string) {
	key := keysOf(Tidy(ticket), true)[0]
	for position := range list.Len() {
		if bet := list.Name(position); keysOf(TicketOf(bet), true)[0] == key {
			bets = append(bets, bet)
		}
	}
	return bets
}

// read appends the numbers of a bet to an empty slice, or says why they do not fit the game.
func (l *Lotto) read(marked []int64, bet string) ([]int64, error) {
	for from, to := ticketEnd(bet), 0; from < len(bet); from = to + 1 {
		for to = from; to < len(bet) && !l.between[bet[to]]; {
			to++
		}
		word := bet[from:to]
		if word == "" {
			continue
		} else if digits := strings.TrimPrefix(word, "-"); !isDigits(digits) || len(digits) > 16 {
			return nil, fmt.Errorf("%.40q is no number, and a bet is one word for its ticket and then its numbers", word)
		}
		number, _ := strconv.ParseInt(word, 10, 64) // so few digits fit
		marked = append(marked, number)
	}
	if len(marked) < l.least || len(marked) > l.most {
		return nil, fmt.Errorf("it has %d numbers after its ticket, and the game draws %d", len(marked), l.most)
	}
	left := marked
	for _, drum := range l.drums {
		own := first(int(drum.Count), left)
		for i, number := range own {
			if number < drum.Min || number > drum.Max {
				return nil, fmt.Errorf("%d is not among the numbers from %d to %d", number, drum.Min, drum.Max)
			} else if drum.Distinct && slices.Contains(own[:i], number) {
				return nil, fmt.Errorf("it has %d twice", number)
			}
		}
		left = left[len(own):]
	}
	return marked, nil
}

func (l *Lotto) hasNumber(bet string) bool {
	isBetween := func(c rune) bool { return c < 0x80 && l.between[c] }
	return slices.ContainsFunc(strings.FieldsFunc(bet[ticketEnd(bet):], isBetween), isDigits)
}

// A Class says how well a bet did. What that wins is for the lotto's own rules to say.
type Class struct {
	// Right has how many of the bet's numbers each drum gave. In a drum with replacement, the place must be right too.
	Right []int
	// Marked is how many numbers a keno's bet has, and is 0 in other games.
	Marked int
}

// String returns a name such as "5", or "5+1" for two drums, or "7/10" for a keno.
func (c Class) String() string {
	name := strings.Join(each(c.Right, strconv.Itoa), "+")
	if c.Marked > 0 {
		name += "/" + strconv.Itoa(c.Marked)
	}
	return name
}

// Best returns the class of a bet that has all numbers right.
func (l *Lotto) Best() Class {
	return l.class(each(l.drums, func(drum draw.Drum) int { return int(drum.Count) }), l.most)
}

func (l *Lotto) class(right []int, marked int) Class {
	if l.least == l.most {
		marked = 0
	}
	return Class{right, marked}
}

// HasClass reports whether a name is that of one of the game's classes.
func (l *Lotto) HasClass(name string) bool {
	within := func(text string, least, most int) int {
		number, _ := strconv.Atoi(text) // any fault gives another name
		return min(max(number, least), most)
	}
	counts, marked, _ := strings.Cut(name, "/")
	size, right := within(marked, l.least, l.most), l.Best().Right
	for i, count := range first(len(right), strings.Split(counts, "+")) {
		right[i] = within(count, 0, min(right[i], size))
	}
	return l.class(right, size).String() == name
}

// ClassOf compares a bet with the game's result. It fails for a bet that does not fit the game.
func (l *Lotto) ClassOf(bet string, result draw.Result) (Class, error) {
	marked, err := l.read(make([]int64, 0, 32), bet)
	if err != nil {
		return Class{}, err
	}
	drawn, class := result.Drums, l.class(make([]int, len(l.drums)), len(marked))
	if drawn == nil {
		drawn = [][]int64{result.Integers}
	}
	for d, drum := range l.drums {
		own := first(int(drum.Count), marked)
		for i, number := range own {
			if number == drawn[d][i] || (drum.Distinct && slices.Contains(drawn[d], number)) {
				class.Right[d]++
			}
		}
		marked = marked[len(own):]
	}
	return class, nil
}
