package importer

import (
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

// CheckBets gives the first doubts that [Import] would have about a file of bets that is too large for it, and was
// read as it is. No row can be left out of such a list, so only the answers that keep rows count.
func CheckBets(list *draw.List, answers Answers, game draw.Rules) []Doubt {
	repeats := repeatsAmong(list.Len(), func(at int) [2]string {
		key := ticketKey(keysOf(list.Name(at), false)[0])
		return [2]string{key, key}
	})
	// The parts are of one size, since a keno's bet is judged by its neighbours.
	parts, keep := (list.Len()-1)/betsAtOnce+1, setOf(answers.Keep)
	doubts := make([][]Doubt, parts)
	var found atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for part := 0; part < parts && found.Load() < MostDoubts; part++ {
		from, to := part*list.Len()/parts, (part+1)*list.Len()/parts
		tickets := make(map[string]int, to-from)
		for ; len(repeats) > 0 && repeats[0].at < to; repeats = repeats[1:] {
			if earlier := repeats[0].first; earlier < from {
				tickets[ticketKey(keysOf(list.Name(earlier), false)[0])] = list.Line(earlier)
			}
		}
		all.Go(func() error {
			r := &reading{Result: new(Result), game: game, keep: keep}
			if answers.Rest == "keep" {
				r.Rest = answers.Rest
			}
			r.betsIn(rowsOf(list, from, to), tickets)
			doubts[part] = slices.Clone(first(MostDoubts, r.Doubts))
			found.Add(int64(len(r.Doubts)))
			return nil
		})
	}
	all.Wait()
	return first(MostDoubts, slices.Concat(doubts...))
}

func rowsOf(list *draw.List, from, to int) []row {
	rows, cells := make([]row, to-from), make([]string, to-from)
	for i := range rows {
		cells[i] = list.Name(from + i)
		rows[i] = row{list.Line(from + i), cells[i : i+1]}
	}
	return rows
}
