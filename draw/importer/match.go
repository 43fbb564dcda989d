package importer

import (
	"reflect"
	"slices"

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
	s := search{source: source, plan: plan, tries: max(leastTries, min(mostTries, mostBytes/(len(source.Data)+1)))}
	if s.from(answers) {
		return s.result, s.list
	}
	// The organiser may have chosen columns though nothing asked: one for the tickets, and one or two for the name.
	all := each(upTo(s.columns), answerFor)
	for _, second := range append([]string{""}, all...) {
		for _, name := range all {
			for _, tickets := range append([]string{None}, all...) {
				if s.tries <= 0 {
					return nil, nil
				}
				isSound := name != second && name != tickets && second != tickets
				if isSound && s.from(answers.With(Answers{Names: filter([]string{name, second}, isFilled), Tickets: tickets})) {
					return s.result, s.list
				}
			}
		}
	}
	return nil, nil
}

type search struct {
	source         Source
	plan           *draw.Plan
	tries, columns int
	result         *Result
	list           *draw.List
}

// from reports whether these answers, or some more, give the plan's list.
func (s *search) from(answers Answers) bool {
	if s.tries <= 0 {
		return false
	}
	s.tries--
	found, err := Import(s.source, answers, s.plan.Rules)
	if err != nil {
		return false
	}
	s.columns = max(s.columns, len(found.Columns))
	if len(found.Doubts) > 0 {
		return slices.ContainsFunc(waysOn(found.Doubts, answers), func(more Answers) bool {
			return s.from(answers.With(more))
		})
	} else if uint64(len(found.Entrants)) != s.plan.Entrants.Count || found.Weight() != s.plan.Entrants.Weight {
		return false
	}
	s.result = found
	s.list, err = found.List()
	return err == nil && s.plan.CheckList(s.list) == nil
}

// waysOn returns every way to answer the first doubt.
func waysOn(doubts []Doubt, answers Answers) []Answers {
	ways := func(d Doubt) []Answers { return each(d.Options, func(o Option) Answers { return o.Answer }) }
	isBet := slices.ContainsFunc(doubts, func(d Doubt) bool { return d.Kind == "bet" })
	switch general := slices.IndexFunc(doubts, func(d Doubt) bool { return !d.IsOfRow() }); {
	case general >= 0:
		return ways(doubts[general])
	case doubts[0].Kind == "header":
		return ways(doubts[0])
	case isBet && answers.Rest != "":
		return nil
	case isBet: // one that was added to a file must not pass as one that its organiser left out
		return []Answers{{Rest: "keep"}}
	case answers.Rest != "": // these cannot be kept
		return []Answers{{Drop: each(doubts, func(d Doubt) int { return d.Rows[0] })}}
	}
	return append([]Answers{{Rest: "drop"}, {Rest: "keep"}}, ways(doubts[0])...) // mostly, all share one fate
}
