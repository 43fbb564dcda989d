package importer

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

// A search ends after so many imports, or so many bytes in all, which take a few seconds.
const mostTries, mostBytes, leastTries = 3000, 30_000_000, 12

func triesFor(source Source) int {
	return max(leastTries, min(mostTries, mostBytes/(len(source.Data)+1)))
}

// MayBeImported reports whether a plan's list may have been imported from some other file.
func MayBeImported(plan *draw.Plan) bool {
	if plan.Entrants == nil {
		return false
	}
	layout := plain
	layout.Source, layout.Reading = plan.Entrants.Source, plan.Entrants.Reading
	return reflect.DeepEqual(plan.Entrants.Layout, layout) || isOfBets(plan.Rules)
}

// What [Find] says of a file in which it does not find a plan's list.
var (
	ErrOtherFile  = errors.New("a name, a number of tickets or a row differs from the plan's list")
	ErrCannotTell = errors.New("no way was found to read the plan's list from it, which does not show that it is false")
)

// Find reads a plan's list from the file that it was imported from, in the way that the plan states. If the plan does
// not say, or the file has changed, it tries answers, starting from those given. It fails with [ErrOtherFile] only if
// no answers could make the file one that the plan binds, and else with [ErrCannotTell].
//
// Anybody can add a row that some answer leaves out, so a checker must also ask [Result.IsBoundBy],
// and show the reading.
func Find(source Source, answers Answers, plan *draw.Plan) (*Result, *draw.List, error) {
	if !MayBeImported(plan) {
		return nil, nil, ErrOtherFile
	}
	stated, usual, found := &search{says: parseStatement(plan.Entrants.Reading)}, &search{}, &search{}
	for _, s := range []*search{stated, usual, {rowByRow: true}, {rowByRow: true, manner: manner{former: true}}} {
		s.source, s.plan, s.asksLess = source, plan, s.says == nil
		s.tries = triesFor(source)
		if (s == stated && !s.fromStatement()) || (s != stated && !s.from(answers, false) && !s.fromChoices(answers)) {
			continue
		} else if s.result.IsBoundBy(plan) {
			return s.result, s.list, nil
		} else if found.result == nil {
			found = s
		}
	}
	if found.result != nil {
		return found.result, found.list, nil
	} else if !reflect.DeepEqual(answers, Answers{}) { // which may have been wrong
		return Find(source, Answers{}, plan)
	} else if mayBeBound(stated, usual) || mayBeMisread(usual) {
		return nil, nil, ErrCannotTell
	}
	return nil, nil, ErrOtherFile
}

// Match is [Find] without the reason for a failure, so its nils do not show that a file is false.
func Match(source Source, answers Answers, plan *draw.Plan) (*Result, *draw.List) {
	found, list, _ := Find(source, answers, plan)
	return found, list
}

// mayBeBound reports whether answers that two searches did not try could make their file one that its plan binds.
func mayBeBound(stated, usual *search) bool {
	source, planned := usual.source, usual.plan.Entrants
	isBook := isWorkbook(source.Data)
	if len(source.Data) > MaxBytes || (isBook && stated.gaveList) {
		return false
	}
	// A file that holds only its list uses every column. Of so few, every choice has been tried.
	isSettled := stated.gaveList ||
		(usual.tries > 0 && (usual.columns <= 2 || (usual.columns == 3 && planned.Weight > planned.Count)))
	encodings, signs := []string{"", draw.Windows1252}, append([]string{None}, separators...)
	if isBook {
		encodings, signs = encodings[:1], signs[:1]
	} else if stated.says != nil && stated.says.Encoding != "" {
		encodings = []string{stated.says.Encoding, "utf-8"}
	}
	for _, encoding := range encodings {
		for _, separator := range signs {
			r := &reading{Answers: Answers{Encoding: encoding, Separator: separator}, Result: new(Result)}
			r.joined, r.former = map[int]bool{}, isBook // which refuses the least, and gives cells as they are hashed
			rows, _, _ := r.rowsIn(source)              // a failure gives none
			others := uint64(count(rows, func(w row) bool { return count(filter(w.cells, isFilled), isTitle) < w.filled() }))
			mayBeList := others <= planned.Count && planned.Count <= uint64(len(rows))
			// A workbook's bytes change whenever it is saved, so no hash tells which of its rows may have been left out.
			mayHoldList := isBook && others > planned.Count && isOfWorkbook(planned.Source)
			if len(r.Doubts) > 0 || (mayBeList && !isSettled) || mayHoldList || hashOf(rows, nil) == planned.Source {
				return true
			}
		}
	}
	return false
}

// rareEncodings are the others of the Encoding Standard that garble only the accents of a file in UTF-8.
var rareEncodings = strings.Fields(`
	macintosh windows-1250 windows-1251 windows-1253 windows-1254 windows-1255 windows-1256 windows-1257
	windows-1258 windows-874 iso-8859-2 iso-8859-3 iso-8859-4 iso-8859-5 iso-8859-6 iso-8859-7 iso-8859-8
	iso-8859-10 iso-8859-13 iso-8859-14 iso-8859-15 iso-8859-16 koi8-r koi8-u ibm866 x-mac-cyrillic gb18030 big5
	euc-jp shift_jis euc-kr`)

// mayBeMisread reports whether a rare encoding gives the list of a plan that does not say how its file was read.
// The file then shows other names than were drawn, so it does not pass either. They share the tries of one search.
func mayBeMisread(usual *search) bool {
	data := usual.source.Data
	hasAccent := slices.ContainsFunc(data, func(b byte) bool { return b >= utf8.RuneSelf })
	if usual.plan.Entrants.Reading != "" || !hasAccent || isWorkbook(data) {
		return false
	}
	return slices.ContainsFunc(rareEncodings, func(encoding string) bool {
		s := &search{manner: usual.manner, source: usual.source, plan: usual.plan}
		s.tries = max(2, triesFor(s.source)/len(rareEncodings))
		r := &reading{Answers: Answers{Encoding: encoding}, Result: new(Result), joined: map[int]bool{}}
		rows, _, _ := r.rowsIn(s.source) // a failure gives none
		return hashOf(rows, nil) == s.plan.Entrants.Source || s.from(r.Answers, false) || s.fromChoices(r.Answers)
	})
}

// fromStatement lets the file have been saved again with another separator or encoding, or with its header moved.
func (s *search) fromStatement() bool {
	if s.says == nil {
		return false
	}
	s.stated = s.says.hasRows
	resaved, moved := s.says.Answers, s.says.Answers
	resaved.Encoding, resaved.Separator, moved.Header = "", "", nil
	hasHeader := s.says.Header != nil && *s.says.Header > 0
	return s.from(s.says.Answers, false) || s.from(resaved, false) || (hasHeader && s.from(moved, false))
}

// fromChoices tries what the organiser may have chosen though nothing asked: a column for the tickets and one or two
// for the name, or else a column of seeds, a separator, no header, or the encoding that scripts often name.
func (s *search) fromChoices(answers Answers) bool {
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
	others := slices.Concat(each(all, func(column string) Answers { return Answers{Seed: column} }),
		each(separators, func(sign string) Answers { return Answers{Separator: sign} }),
		[]Answers{{Separator: None}, {Header: new(0)}, {Encoding: draw.Windows1252}})
	return slices.ContainsFunc(others, func(chosen Answers) bool { return s.from(answers.With(chosen), false) })
}

type search struct {
	manner
	source         Source
	plan           *draw.Plan
	says           *statement
	gaveList       bool // some answers that were stated gave a list, be it the plan's or another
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
	found, err := importBy(s.manner, s.source, answers, s.plan.Rules)
	if err != nil {
		return false
	}
	s.gaveList = s.gaveList || (s.stated && len(found.Doubts) == 0)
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
	if s.former || s.stated || surplus > 2*edge || s.plan.Entrants.Source == (beacon.Hash{}) {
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
	case doubts[0].Kind == "sheet" && s.says != nil && s.says.sheet > 0:
		return first(1, ways(doubts[0])[min(s.says.sheet-1, len(doubts[0].Options)):])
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
