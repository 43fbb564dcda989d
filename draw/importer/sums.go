package importer

// This file finds rows of sums by arithmetic. journal/importing-lists.md has the rate of false alarms,
// and the reason for each bound.

import (
	"math"
	"slices"
)

// leastSum is needed since a smaller number equals the sum of its neighbours too often by chance, as in 1, 1, 2.
const leastSum = 4

// A link is a row that equals the sum of the group before it, which began at the top, at a gap, or after another link.
type link struct {
	at, size int
	before   *link

	// These are of the chain that ends here.
	rooted bool    // it began at the top
	groups int     // of two rows or more
	most   float64 // its largest sum
}

func linksIn(values []float64, gaps map[int]bool) (links []*link) {
	type start struct {
		from   int
		before *link
	}
	starts, sum := map[float64]start{0: {}}, 0.0 // by the sum up to there
	for at, value := range values {
		if gaps[at] && starts[sum] == (start{}) {
			starts[sum] = start{from: at}
		}
		s, found := starts[sum-value]
		if last := len(links) - 1; last >= 0 && links[last].at == at-1 && value > values[at-1] {
			// A sum of subtotals has each entrant above it twice, and a sum of those three times.
			for times := 2.0; times <= 3 && !found; times++ {
				s, found = starts[sum-times*value]
				s.before = links[last]
			}
		}
		sum += value
		if !found || (at-s.from == 1 && value < leastSum && s.before != nil && s.before.size == 1) {
			continue
		}
		l := &link{at: at, size: at - s.from, before: s.before, rooted: s.from == 0, most: value}
		if s.before != nil {
			l.rooted, l.groups, l.most = s.before.rooted, s.before.groups, max(value, s.before.most)
		}
		if l.size > 1 {
			l.groups++
		}
		links, starts[sum] = append(links, l), start{at + 1, l}
	}
	return links
}

func total(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func atLeast(least float64, values []float64) bool {
	return !slices.ContainsFunc(values, func(value float64) bool { return value < least })
}

// closingSums returns the sums that follow their groups, if chance explains them badly. A lone small one may have at
// most so many rows after it.
func closingSums(values []float64, gaps map[int]bool, after func(*link) int) []int {
	links, all := linksIn(values, gaps), total(values)
	if len(links) == 0 {
		return nil
	}
	others := slices.Clone(values)
	for _, l := range links {
		others[l.at] = 0
	}
	ordinary, largest := setOf(others), slices.Max(others)
	isStriking := func(l *link) bool {
		value, rest := values[l.at], values[l.at+1:]
		if l.rooted && l.groups >= 2 && len(rest) <= 2 { // subtotals fill the whole list, but for totals after them
			if l.most >= leastSum && atLeast((all-total(rest))/2, rest) {
				return true
			}
		}
		isSlight := value < 10 && l.groups < 2 && len(rest) > after(l)
		if l.size < 2 || value < leastSum || isSlight || ordinary[value] {
			return false
		}
		isLarge := value >= 30 || (value >= 10 && (l.groups >= 2 || value > largest))
		return l.size >= 5 || isLarge || (value > largest && (l.size >= 3 || len(rest) == 0))
	}
	found, follows, last := make([]bool, len(values)), make([]bool, len(values)), -1
	mark := func(l *link) {
		for ; l != nil && !found[l.at]; l = l.before {
			found[l.at] = true
		}
	}
	var furthest *link // the chain of a striking sum goes on through slighter ones
	for _, l := range links {
		if isStriking(l) {
			mark(l)
		}
		if found[l.at] || (l.before != nil && follows[l.before.at]) {
			follows[l.at], furthest = true, l
		}
	}
	mark(furthest)
	if furthest != nil && furthest.rooted {
		last = furthest.at
	}
	// What follows the last sum, such as the money raised, is a footer too.
	hasFooter := last >= 0 && len(values)-last <= 3
	return filter(upTo(len(values)), func(at int) bool { return found[at] || (hasFooter && at > last) })
}

// closingMultiples returns last rows that are the sum of the others times a price, or that come near
// the sum of many others, as a total does that was not brought up to date.
func closingMultiples(values []float64) []int {
	for size := min(3, len(values)-2); size >= 1; size-- {
		n := len(values) - size
		sum, tail := total(values[:n]), values[n:]
		multiples := sum >= leastSum && count(tail, func(value float64) bool { return math.Mod(2*value, sum) == 0 }) == size
		isTelling := n >= 5 || (size > 1 && slices.Contains(tail, sum))
		if (n >= 8 && atLeast(0.75*sum, tail)) || (atLeast(sum, tail) && multiples && isTelling) {
			return upTo(len(values))[n:]
		}
	}
	return nil
}

// summaries returns the places of a count of the rows at either end, and of a balance of amounts with either sign.
func summaries(amounts []float64, scale float64) (places []int) {
	n, balance, hasDebit := 0, 0.0, false
	for _, amount := range amounts {
		if !math.IsNaN(amount) {
			n, balance, hasDebit = n+1, balance+math.Round(amount*scale), hasDebit || amount < 0
		}
	}
	for _, at := range []int{0, len(amounts) - 1} {
		isCount := n > 10 && amounts[at] == float64(n-1) && count(amounts, func(other float64) bool {
			return math.Abs(other-amounts[at]) <= 1 // so it is not one of a run of numbers
		}) == 1
		if isCount || (n > 3 && hasDebit && 2*math.Round(amounts[at]*scale) == balance) {
			places = append(places, at)
		}
	}
	return places
}

// findSums returns the places of the amounts that may be sums of others. apart says which follow an empty row.
func findSums(amounts []float64, apart func(place int) bool, former bool) map[int]bool {
	// A footer may follow the total of all the rows. Nothing else explains rows beyond a small sum.
	after := func(isDownwards bool) func(*link) int {
		return func(l *link) int {
			if former || (isDownwards && l.before == nil) {
				return 2
			}
			return 0
		}
	}
	scale, found := 1.0, map[int]bool{}
	if slices.ContainsFunc(amounts, func(amount float64) bool { return amount > math.Floor(amount) }) {
		scale = 100
	}
	// Once subtotals are taken out, the sums of those show.
	for level, known := 0, -1; level < 3 && known < len(found); level++ {
		known = len(found)
		places := slices.DeleteFunc(upTo(len(amounts)), func(place int) bool { return !(amounts[place] > 0) || found[place] })
		values := each(places, func(place int) float64 { return math.Round(amounts[place] * scale) })
		n, all := len(values), total(values)
		gaps := filter(upTo(n), func(at int) bool {
			return at > 0 && (apart(places[at]) || math.IsNaN(amounts[places[at]-1]))
		})
		if 2*len(gaps) >= n {
			gaps = nil
		}
		sums := append(closingSums(values, setOf(gaps), after(true)), closingMultiples(values)...)
		if half := slices.Index(values, all/2); half >= 0 && n >= 5 && all >= 2*leastSum {
			found[places[half]] = true // a total that was sorted in among the rest
		}
		if sums == nil {
			slices.Reverse(values)
			slices.Reverse(places)
			sums = append(closingSums(values, setOf(each(gaps, func(at int) int { return n - at })), after(false)),
				closingMultiples(values)...)
		}
		for _, at := range sums {
			found[places[at]] = true
		}
	}
	for _, place := range summaries(amounts, scale) {
		found[place] = true
	}
	return found
}
