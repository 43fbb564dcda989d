package importer

import (
	"reflect"
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

// A search ends after so many imports, or so many bytes in all, which take a few seconds.
const mostTries, mostBytes, leastTries = 3000, 30_000_000, 12

// MayBeImported reports whether a plan's list may have been imported from some other file.
func MayBeImported(plan *draw.Plan) bool {
	if plan.Entrants == nil {
		return false
	}
	layout := plain
	layout.Source = plan.Entrants.Source
	return reflect.DeepEqual(plan.Entrants.Layout, layout) || isOfBets(plan.Rules)
}

// Match finds out how a file gives a plan's list, and returns nils if it does not. A plan does not hold its organiser's
// answers, so it tries them, starting from those given. Anybody can add a row that some answer leaves out,
// so a checker must also ask [Result.IsBoundBy].
func Match(source Source, answers Answers, plan *draw.Plan) (*Result, *draw.List) {
	if !MayBeImported(plan) {
		return nil, nil
	}
	var found search
	for _, s := range []search{{}, {rowByRow: true}, {rowByRow: true, former: true}} {
		s.source, s.plan = source, plan
		s.tries = max(leastTries, min(mostTries, mostBytes/(len(source.Data)+1)))
		if !s.from(answers, false) && !s.fromColumns(answers) {
			continue
		} else if s.result.IsBoundBy(plan) {
			return s.result, s.list
		} else if found.result == nil {
			found = s
		}
	}
	return found.result, found.list
}

// fromColumns tries those that the organiser may have chosen though nothing asked: one for the tickets, and one or two
// for the name.
func (s *search) fromColumns(answers Answers) bool {
	all := each(upTo(s.columns), answerFor)
	for _, second := range append([]string{""}, all...) {
		for _, name := range all {
			for _, tickets := range append([]string{None}, all...) {
				if s.tries <= 0 {
					return false
				}
				chosen := Answers{Names: filter([]string{name, second}, isFilled), Tickets: tickets}
				if name != second && name != tickets && second != tickets && s.from(answers.With(chosen), false) {
					return true
				}
			}
		}
	}
	return false
}

type search struct {
	source         Source
	plan           *draw.Plan
	former         bool
	rowByRow       bool // or else the rows in doubt share one fate, so that a wrong column takes few tries
	tries, columns int
	result         *Result
	list           *draw.List
}

// from reports whether these answers, or some more, give the plan's list. With mustBind, they leave out a row that
// may have been added since, so that a file which is known to have other cells will not do.
func (s *search) from(answers Answers, mustBind bool) bool {
	if s.tries <= 0 {
		return false
	}
	s.tries--
	found, err := importBy(s.former, s.source, answers, s.plan.Rules)
	if err != nil {
		return false
	}
	s.columns = max(s.columns, len(found.Columns))
	if len(found.Doubts) > 0 {
		isBet := slices.ContainsFunc(found.Doubts, func(d Doubt) bool { return d.Kind == "bet" })
		return slices.ContainsFunc(s.waysOn(found.Doubts, answers), func(more Answers) bool {
			dropsBet := isBet && found.Doubts[0].Kind != "header" && (more.Rest == "drop" || more.Drop != nil)
			return s.from(answers.With(more), mustBind || dropsBet)
		})
	} else if uint64(len(found.Entrants)) > s.plan.Entrants.Count {
		return s.withoutEnds(answers, found)
	} else if found.Weight() != s.plan.Entrants.Weight || (mustBind && !found.mayHaveCellsOf(s.plan)) {
		return false
	}
	s.result = found
	s.list, err = found.List()
	return err == nil && s.plan.CheckList(s.list) == nil
}

// withoutEnds tries the first and last entrants that an organiser may have left out on being shown them.
func (s *search) withoutEnds(answers Answers, found *Result) bool {
	surplus := len(found.Entrants) - int(s.plan.Entrants.Count)
	if s.former || surplus > 2*edge || s.plan.Entrants.Source == (beacon.Hash{}) {
		return false
	}
	sorted := slices.SortedFunc(slices.Values(found.Entrants), byRow)
	return slices.ContainsFunc(upTo(surplus+1), func(top int) bool {
		ends := Result{Entrants: slices.Concat(sorted[:top], sorted[len(sorted)-surplus+top:])}
		return found.Weight()-ends.Weight() == s.plan.Entrants.Weight &&
			s.from(answers.With(Answers{Drop: each(ends.Entrants, func(e Entry) int { return e.Row })}), true)
	})
}

// waysOn returns every way to answer the first doubt.
func (s *search) waysOn(doubts []Doubt, answers Answers) []Answers {
	ways := func(d Doubt) []Answers { return each(d.Options, func(o Option) Answers { return o.Answer }) }
	switch general := slices.IndexFunc(doubts, func(d Doubt) bool { return !d.IsOfRow() || d.Kind == "end" }); {
	case general >= 0:
		return ways(doubts[general])
	case doubts[0].Kind == "header":
		return ways(doubts[0])
	case answers.Rest != "": // these cannot be kept
		return []Answers{{Drop: each(doubts, func(d Doubt) int { return d.Rows[0] })}}
	case !s.rowByRow:
		return []Answers{{Rest: "drop"}, {Rest: "keep"}}
	}
	return append([]Answers{{Rest: "drop"}, {Rest: "keep"}}, ways(doubts[0])...) // mostly, all share one fate
}
