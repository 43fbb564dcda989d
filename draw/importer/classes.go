package importer

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// A Class says how well a bet did.
type Class struct {
	// Right has how many of the bet's numbers each drum gave. In a drum with replacement, the place must be right too.
	Right []int
	// Marked is how many numbers a keno's bet has, and is 0 in other games.
	Marked int
	// Bonus reports that another of its numbers is a bonus ball.
	Bonus bool
}

// String returns a name such as "5", or "5+B" with a bonus ball, or "5+1" for two drums, or "7/10" for a keno.
func (c Class) String() string {
	name := strings.Join(each(c.Right, strconv.Itoa), "+")
	if c.Bonus {
		name += "+B"
	}
	if c.Marked > 0 {
		name += "/" + strconv.Itoa(c.Marked)
	}
	return name
}

func (c Class) numbersRight() (sum int) {
	for _, count := range c.Right {
		sum += count
	}
	return sum
}

func bestFirst(b, a Class) int {
	return cmp.Or(a.numbersRight()-b.numbersRight(), slices.Compare(a.Right, b.Right), b.Marked-a.Marked,
		len(a.String())-len(b.String())) // by now they differ only in the bonus ball
}

// Best returns the class of a bet that has all numbers right.
func (l *Lotto) Best() Class {
	right := each(l.drums, func(drum draw.Drum) int { return int(drum.Count) })
	return l.wins(score{right: right, marked: right[0]})[0].Class
}

// HasClass reports whether a name is that of one of the game's classes.
func (l *Lotto) HasClass(name string) bool { return l.game.HasClass(name) }

// A Win is the combinations of one bet that are in one class, whether or not that has a prize.
type Win struct {
	Class Class
	Prize string // which of the plan's prizes the class wins, if any
	Count uint64 // 1, unless it is a system bet
	Stake uint64 // on all of them, or 0 in a game with no stakes
}

// WinsOf compares a bet with the game's result, best class first. It fails for a bet that does not fit the game.
func (l *Lotto) WinsOf(bet string, result draw.Result) ([]Win, error) {
	marked, stake, fault := l.read(make([]int64, 0, 32), bet)
	drawn, err := l.drawnIn(result)
	if err := cmp.Or(fault, err); err != nil {
		return nil, err
	}
	s := score{right: make([]int, len(l.drums))}
	l.score(&s, marked, drawn)
	return each(l.wins(s), func(w Win) Win {
		w.Prize, w.Stake = prizeOf(w.Class.String(), l.game.Lotto.Prizes), w.Count*stake
		return w
	}), nil
}

// ClassOf returns the best class of [Lotto.WinsOf], which is the only one unless it is a system bet.
func (l *Lotto) ClassOf(bet string, result draw.Result) (Class, error) {
	wins, err := l.WinsOf(bet, result)
	if err != nil {
		return Class{}, err
	}
	return wins[0].Class, nil
}

type balls struct {
	drums [][]int64
	bonus []int64
}

func (l *Lotto) drawnIn(result draw.Result) (*balls, error) {
	d := &balls{result.Drums, result.Bonus}
	if d.drums == nil {
		d.drums = [][]int64{result.Integers}
	}
	isWhole := func(numbers []int64, drum draw.Drum) bool { return len(numbers) == int(drum.Count) }
	if !slices.EqualFunc(d.drums, l.drums, isWhole) || len(d.bonus) != int(l.game.Lotto.Bonus) {
		return nil, errors.New("the result is not the whole of one that this game gives")
	}
	return d, nil
}

// A score is all of a bet that its classes depend on.
type score struct {
	right         []int // in each drum
	marked, bonus int   // in the first
}

func (l *Lotto) score(s *score, marked []int64, drawn *balls) {
	clear(s.right)
	s.marked, s.bonus = len(marked)-l.later, 0
	for d, drum := range l.drums {
		own := l.markedIn(d, marked)
		for i, number := range own {
			if (drum.Distinct && slices.Contains(drawn.drums[d], number)) || (!drum.Distinct && number == drawn.drums[d][i]) {
				s.right[d]++
			} else if d == 0 && slices.Contains(drawn.bonus, number) {
				s.bonus++
			}
		}
		marked = marked[len(own):]
	}
}

// wins counts the ways to choose a combination with each number right, and never lists them.
func (l *Lotto) wins(s score) (wins []Win) {
	if l.isKeno {
		return []Win{{Class: Class{Right: slices.Clone(s.right), Marked: s.marked}, Count: 1}}
	}
	size, wrong := int(l.drums[0].Count), s.marked-s.right[0]
	for right := min(s.right[0], size); right >= max(0, size-wrong); right-- {
		all, plain := choose(wrong, size-right), choose(wrong-s.bonus, size-right)
		for i, ways := range []uint64{all - plain, plain} {
			if ways > 0 {
				class := Class{Right: append([]int{right}, s.right[1:]...), Bonus: i == 0}
				wins = append(wins, Win{Class: class, Count: ways * choose(s.right[0], right)})
			}
		}
	}
	return wins
}

func choose(n, k int) uint64 {
	if k > n {
		return 0
	}
	ways := uint64(1)
	for i := range min(k, n-k) {
		ways = ways * uint64(n-i) / uint64(i+1)
	}
	return ways
}
