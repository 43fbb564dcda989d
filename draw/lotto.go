package draw

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	maxBonus  = 3
	maxSystem = 24
	maxPrizes = 64
	keno      = 10 // a lone drum that gives so many numbers is a keno's
)

// A Lotto says how the bets on a draw of [Drums] are read, and which of them win. Package importer applies it.
type Lotto struct {
	// Bonus is how many more balls the first drum gives, after those that a bet marks.
	Bonus uint64 `json:"bonus,omitempty"`
	// System is the most numbers that a bet may mark in the first drum. It then plays every combination of them.
	System uint64 `json:"system,omitempty"`
	Stakes bool   `json:"stakes,omitempty"` // each bet ends in its stake
	Lines  bool   `json:"lines,omitempty"`  // a ticket may have several bets
	// Prizes are the classes that win, best first, such as "5+B" for five and a bonus ball.
	Prizes []string `json:"prizes,omitempty"`
}

// IsZero reports whether the game has none of these rules.
func (l Lotto) IsZero() bool {
	return l.Bonus == 0 && l.System == 0 && !l.Stakes && !l.Lines && len(l.Prizes) == 0
}

func (l Lotto) options() (b []byte) {
	if l.IsZero() {
		return nil
	}
	b = append(slices.Concat(str("lotto"), u64(l.Bonus), u64(l.System)), byte(bit(l.Stakes)), byte(bit(l.Lines)))
	for _, class := range l.Prizes {
		b = appendString(appendString(b, "prize"), class)
	}
	return b
}

// IsKeno reports whether the players of a draw of numbers choose how many to mark.
func (r Rules) IsKeno() bool {
	drums := r.drums()
	return len(drums) == 1 && drums[0].Distinct && drums[0].Count-r.Lotto.Bonus >= keno
}

// HasClass reports whether a name is that of a class of the game's bets: "5", or "5+1" with two drums, or "5+B"
// with a bonus ball, or "7/10" in a keno.
func (r Rules) HasClass(name string) bool {
	within := func(text string, least, most uint64) bool {
		number, _ := strconv.ParseUint(text, 10, 64) // any fault gives another text
		return strconv.FormatUint(number, 10) == text && least <= number && number <= most
	}
	drums := slices.Clone(r.drums())
	if len(drums) == 0 {
		return false
	}
	drums[0].Count -= r.Lotto.Bonus
	if r.IsKeno() {
		right, marked, _ := strings.Cut(name, "/")
		size, _ := strconv.ParseUint(marked, 10, 64)
		return within(marked, 1, drums[0].Count) && within(right, 0, size)
	}
	name, hasBonus := strings.CutSuffix(name, "+B")
	drums[0].Count -= bit(hasBonus)
	isRight := func(text string, drum Drum) bool { return within(text, 0, drum.Count) }
	return (!hasBonus || r.Lotto.Bonus > 0) && slices.EqualFunc(strings.Split(name, "+"), drums, isRight)
}

// CheckGame fails unless the rules are those of a draw of numbers that can be run.
func (r Rules) CheckGame() error {
	if r.Method.drawsEntrants() {
		return errors.New("only a draw of numbers has bets")
	}
	return (&Plan{Rules: r}).checkRules()
}

// checkLotto is for rules whose drums are sound.
func (r Rules) checkLotto() error {
	l, first := r.Lotto, r.Drums[0]
	switch {
	case (l.Bonus > 0 || l.System > 0) && (!first.Distinct || first.Count >= keno):
		return fmt.Errorf("bonus balls and system bets need a first drum of at most %d different numbers", keno-1)
	case l.Bonus > maxBonus || (l.Bonus > 0 && first.Count+l.Bonus > first.span()):
		return fmt.Errorf("a game has at most %d bonus balls, and its first drum must hold them too", maxBonus)
	case l.System > 0 && (l.System <= first.Count || l.System > min(maxSystem, first.span())):
		return fmt.Errorf("a system bet has more than %d numbers, and at most %d", first.Count, min(maxSystem, first.span()))
	case len(l.Prizes) > maxPrizes:
		return fmt.Errorf("a game has at most %d prizes", maxPrizes)
	}
	for i, name := range l.Prizes {
		if !r.HasClass(name) {
			return fmt.Errorf("this game has no class %.40q; write one as 5, 5+B with a bonus ball, "+
				"5+1 with two drums, or 7/10 in a keno", name)
		} else if slices.Contains(l.Prizes[:i], name) {
			return fmt.Errorf("the class %s has two prizes", name)
		}
	}
	return nil
}

// withoutBonus takes the bonus balls from the end of the first drum's numbers, which may have been cut short.
func (r Rules) withoutBonus(numbers [][]int64) (_ [][]int64, bonus []int64) {
	if r.Lotto.Bonus > 0 && len(numbers) > 0 && uint64(len(numbers[0])) > r.Drums[0].Count {
		count := r.Drums[0].Count
		numbers[0], bonus = numbers[0][:count:count], numbers[0][count:]
	}
	return numbers, bonus
}
