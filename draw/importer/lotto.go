package importer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// mostStaked is the limit for all the combinations of one bet, so that every JSON reader holds a list's sum exactly.
const mostStaked = 90_000_000

// A Lotto reads the bets of a game. A bet is one word for its ticket, and then its numbers, drum by drum,
// and then its stake if the game has stakes.
type Lotto struct {
	game        draw.Rules
	drums       []draw.Drum
	isKeno      bool
	least, most int       // numbers in a bet
	later       int       // of which so many are for the drums after the first
	between     [256]bool // the signs that may stand between them
}

// NewLotto takes the valid rules of a draw of numbers.
func NewLotto(game draw.Rules) *Lotto {
	l := &Lotto{game: game, drums: game.Drums, isKeno: game.IsKeno()}
	if game.Range != nil {
		l.drums = []draw.Drum{{Count: game.Count, Range: *game.Range}}
	}
	for _, sign := range ` ,;|+/:"-` {
		l.between[sign] = true
	}
	for d, drum := range l.drums {
		l.least += int(drum.Count)
		l.later += min(d, 1) * int(drum.Count)
		l.between['-'] = l.between['-'] && drum.Min >= 0
	}
	l.most = max(l.least, l.later+int(game.Lotto.System))
	if l.isKeno {
		l.least = 1
	}
	return l
}

// TicketOf returns a bet's first word.
func TicketOf(bet string) string { return strings.Trim(bet[:ticketEnd(bet)], `":`) }

func ticketEnd(bet string) int {
	for end := range len(bet) {
		if c := bet[end]; c == ' ' || c == ',' || c == ';' || c == '|' {
			return end
		}
	}
	return len(bet)
}

// TicketKey returns a ticket that was typed in the form in which tickets are compared.
func TicketKey(ticket string) string { return keysOf(Tidy(ticket), true)[0] }

// hasTicket makes no key of a ticket in ASCII, since there may be millions.
func hasTicket(bet, key string) bool {
	if ticket := TicketOf(bet); isASCII(ticket) && isASCII(key) {
		return strings.EqualFold(ticket, key)
	}
	return ticketKey(bet) == key
}

// FindTicket returns the bets that have a ticket, in any case.
func FindTicket(list *draw.List, ticket string) (bets []string) {
	key := TicketKey(ticket)
	for position := range list.Len() {
		if bet := list.Name(position); hasTicket(bet, key) {
			bets = append(bets, bet)
		}
	}
	return bets
}

// ProveBets returns the proofs of a ticket's bets, and fails if there is none.
func ProveBets(plan *draw.Plan, list *draw.List, ticket string) ([]*draw.Proof, error) {
	key := TicketKey(ticket)
	proofs, err := plan.ProveEach(list, func(bet string) bool { return hasTicket(bet, key) })
	if err == nil && proofs == nil {
		err = fmt.Errorf("the ticket %q is %w", ticket, draw.ErrNotListed)
	}
	return proofs, err
}

// IndexOf returns the index of a list of bets, for [ProveTicket].
func IndexOf(list *draw.List) io.WriterTo { return list.Index(ticketKey) }

// ProveTicket returns the proofs of a ticket's bets from an index, as [draw.Plan.ProveFromIndex] does.
func ProveTicket(plan *draw.Plan, index io.ReaderAt, ticket string) ([]*draw.Proof, error) {
	return plan.ProveFromIndex(index, ticketKey, TicketKey(ticket))
}

// read appends the numbers of a bet to an empty slice, or says why they do not fit the game.
func (l *Lotto) read(marked []int64, bet string) (_ []int64, stake uint64, err error) {
	words := bet[ticketEnd(bet):]
	if l.game.Lotto.Stakes {
		words, stake, err = l.cutStake(words)
	}
	if err == nil {
		marked, err = l.appendNumbers(marked, words)
	}
	if err == nil {
		err = l.checkNumbers(marked)
	}
	if err != nil {
		return nil, 0, err
	} else if stake > 0 && stake > mostStaked/max(1, choose(len(marked)-l.later, int(l.drums[0].Count))) {
		return nil, 0, fmt.Errorf("it stakes more than %d in all", mostStaked)
	}
	return marked, stake, nil
}

var (
	errStake = errors.New("its last word is no stake, which is a whole number from 1, as in x2 or, in cents, x250")
	errBare  = errors.New("its stake must have an x before it, as in x2, or it could be one more of its numbers")
)

func (l *Lotto) cutStake(words string) (rest string, stake uint64, _ error) {
	end := len(words)
	for end > 0 && l.between[words[end-1]] {
		end--
	}
	start := end
	for start > 0 && !l.between[words[start-1]] {
		start--
	}
	digits, hasX := words[start:end], start < end && words[start]|0x20 == 'x'
	if hasX {
		digits = digits[1:]
	}
	stake, err := strconv.ParseUint(digits, 10, 53)
	isRefund := start > 1 && words[start-1] == '-' && l.between[words[start-2]]
	if err != nil || stake == 0 || isRefund {
		return "", 0, errStake
	} else if !hasX && l.least < l.most {
		return "", 0, errBare
	}
	return words[:start], stake, nil
}

func (l *Lotto) appendNumbers(marked []int64, words string) ([]int64, error) {
	for from, to := 0, 0; from < len(words); from = to + 1 {
		var number int64
		digits := 0
		for to = from; to < len(words) && !l.between[words[to]]; to++ {
			if digit := words[to] - '0'; digit <= 9 {
				number, digits = 10*number+int64(digit), digits+1
			}
		}
		word := words[from:to]
		if word == "" {
			continue
		} else if word[0] == '-' {
			number, word = -number, word[1:]
		}
		if digits == 0 || digits > 16 || digits < len(word) {
			return nil, fmt.Errorf("%.40q is no number, and a bet is one word for its ticket and then its numbers",
				words[from:to])
		}
		marked = append(marked, number)
	}
	return marked, nil
}

func (l *Lotto) checkNumbers(marked []int64) error {
	switch fits := l.least <= len(marked) && len(marked) <= l.most; {
	case !fits && l.game.Lotto.System > 0:
		return fmt.Errorf("it has %d numbers after its ticket, and a bet has %d to %d", len(marked), l.least, l.most)
	case !fits:
		return fmt.Errorf("it has %d numbers after its ticket, and the game draws %d", len(marked), l.most)
	}
	for d, drum := range l.drums {
		own := l.markedIn(d, marked)
		for i, number := range own {
			if number < drum.Min || number > drum.Max {
				return fmt.Errorf("%d is not among the numbers from %d to %d", number, drum.Min, drum.Max)
			} else if drum.Distinct && slices.Contains(own[:i], number) {
				return fmt.Errorf("it has %d twice", number)
			}
		}
		marked = marked[len(own):]
	}
	return nil
}

// markedIn returns a drum's own numbers, from those that the drums before it have left.
func (l *Lotto) markedIn(drum int, left []int64) []int64 {
	if drum == 0 {
		return left[:len(left)-l.later]
	}
	return left[:l.drums[drum].Count]
}

func (l *Lotto) hasNumber(bet string) bool {
	isBetween := func(c rune) bool { return c < 0x80 && l.between[c] }
	return slices.ContainsFunc(strings.FieldsFunc(bet[ticketEnd(bet):], isBetween), isDigits)
}
