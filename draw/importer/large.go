package importer

import (
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/draw"
)

const (
	betsAtOnce = 1 << 15
	// MostDoubts is as many as [CheckBets] gives. With the wrong game, each of millions of bets would be one.
	MostDoubts = 100
)

// ReadBets reads a plain list of bets, and gives the doubts of [CheckBets], which it finds while the list is hashed.
func ReadBets(r io.Reader, layout draw.Layout, answers Answers, game draw.Rules) (*draw.List, []Doubt, error) {
	var doubts []Doubt
	list, err := draw.ReadListWhile(r, layout, func(list *draw.List) { doubts = CheckBets(list, answers, game) })
	return list, doubts, err
}

// CheckBets gives the first doubts that [Import] would have about a file of bets that is too large for it, and was
// read as it is. No row can be left out of such a list, so only the answers that keep rows count.
func CheckBets(list *draw.List, answers Answers, game draw.Rules) []Doubt {
	lotto, repeats := NewLotto(game), repeatedTickets(list.Len(), list.Name, game) // a list has no bet twice
	// The parts are of one size, since a keno's bet is judged by its neighbours.
	parts, keep := (list.Len()-1)/betsAtOnce+1, setOf(answers.Keep)
	doubts := make([][]Doubt, parts)
	var found atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for part := 0; part < parts && found.Load() < MostDoubts; part++ {
		from, to := part*list.Len()/parts, (part+1)*list.Len()/parts
		tickets, repeated := map[string]Entry{}, map[int]bool{}
		for ; len(repeats) > 0 && repeats[0].at < to; repeats = repeats[1:] {
			repeated[repeats[0].at], repeated[repeats[0].first] = true, true
			if earlier := repeats[0].first; earlier < from {
				tickets[ticketKey(lookOf(list.Name(earlier)))] = Entry{list.Line(earlier), list.Name(earlier), 1}
			}
		}
		all.Go(func() error {
			r := &reading{Result: new(Result), game: game, keep: keep}
			if answers.Rest == "keep" {
				r.Rest = answers.Rest
			}
			r.betsIn(lotto.suspectsIn(list, from, to, repeated), tickets)
			doubts[part] = slices.Clone(first(MostDoubts, r.Doubts))
			found.Add(int64(len(r.Doubts)))
			return nil
		})
	}
	all.Wait()
	return first(MostDoubts, slices.Concat(doubts...))
}

// lookOf returns as much of what a bet looks like as its ticket needs.
func lookOf(bet string) string {
	if ticket := bet[:ticketEnd(bet)]; isASCII(ticket) {
		return ticket
	}
	return keysOf(bet, false)[0]
}

// suspectsIn leaves out the rows that no import would doubt. It keeps the first, as only that can be a header.
func (l *Lotto) suspectsIn(list *draw.List, from, to int, repeated map[int]bool) (rows []row) {
	spare := make([]int64, 0, 32)
	for at := from; at < to; at++ {
		bet := list.Name(at)
		marked, _, fault := l.read(spare, bet)
		if fault != nil || at == from || l.mayStray(marked) || repeated[at] || isFormula(bet) || bet[0] == '#' {
			rows = append(rows, row{list.Line(at), []string{bet}})
		}
	}
	return rows
}
