package importer

import (
	"fmt"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// None is the answer that there is no such column, or no separator.
const None = "none"

// InName is the answer that tickets stand beside the name in its own cell, as in "Ann Lee x3".
const InName = "in-name"

// Answers are what an organiser says about a file. A column is given by its number from 1, or by its title.
type Answers struct {
	// Encoding is a label of the Encoding Standard. Without it a file is in UTF-8, or as its byte order mark says.
	Encoding  string   `json:"encoding,omitempty"`
	Separator string   `json:"separator,omitempty"` // the sign between columns, or None
	Sheet     string   `json:"sheet,omitempty"`
	Header    *int     `json:"header,omitempty"`  // the row with the titles, or 0 if there is none
	Names     []string `json:"names,omitempty"`   // the columns that are joined into a name
	Tickets   string   `json:"tickets,omitempty"` // a column, None or InName
	Seed      string   `json:"seed,omitempty"`    // a column, or None
	Decimal   string   `json:"decimal,omitempty"` // "." or ","
	// Repeats says what becomes of a name on several rows: "add" its tickets, count it "once", or hold "apart"
	// those that differ in case.
	Repeats string `json:"repeats,omitempty"`
	Keep    []int  `json:"keep,omitempty"`
	Drop    []int  `json:"drop,omitempty"`
	Rest    string `json:"rest,omitempty"` // "keep" or "drop" every other row that is in doubt
}

// With returns the answers with some more, which count where the two differ.
func (a Answers) With(more Answers) Answers {
	for own, other := range map[*string]string{
		&a.Encoding: more.Encoding, &a.Separator: more.Separator, &a.Sheet: more.Sheet, &a.Tickets: more.Tickets,
		&a.Seed: more.Seed, &a.Decimal: more.Decimal, &a.Repeats: more.Repeats, &a.Rest: more.Rest,
	} {
		if other != "" {
			*own = other
		}
	}
	if more.Header != nil {
		a.Header = more.Header
	}
	if more.Names != nil {
		a.Names = more.Names
	}
	rows := func(own, added, taken []int) []int {
		return append(filter(own, func(row int) bool { return !slices.Contains(taken, row) }), added...)
	}
	a.Keep, a.Drop = rows(a.Keep, more.Keep, more.Drop), rows(a.Drop, more.Drop, more.Keep)
	return a
}

// A Doubt is a question that only the organiser can answer.
type Doubt struct {
	Kind    string   `json:"kind"`
	Text    string   `json:"text"`
	Rows    []int    `json:"rows"`
	Options []Option `json:"options"`
}

// IsOfRow reports whether the question is if one row counts. Its first option then leaves that row out.
func (d Doubt) IsOfRow() bool { return d.Options[0].Answer.Drop != nil }

// An Option is one way to answer a doubt.
type Option struct {
	Label  string  `json:"label"`
	Answer Answers `json:"answer"`
}

// LeftOut is a row that has text, but is no entry of its own.
type LeftOut struct {
	Row  int    `json:"row"`
	Text string `json:"text"`
	Kind string `json:"kind"`
	Why  string `json:"why"`
}

// An Entry is a line of a plain list, with the row that it came from.
type Entry struct {
	Row    int    `json:"row"`
	Name   string `json:"name"`
	Weight uint64 `json:"weight"`
}

// A row is not empty. Its cells are tidy, and the last has text.
type row struct {
	number int // from 1, as a spreadsheet counts
	cells  []string
}

func (r row) cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

func (r row) filled() int        { return count(r.cells, isFilled) }
func (r row) text() string       { return strings.Join(filter(r.cells, isFilled), " | ") }
func (r row) String() string     { return fmt.Sprintf("row %d, %.80q", r.number, r.text()) }
func isFilled(cell string) bool  { return cell != "" }
func isAddress(cell string) bool { return strings.Contains(cell, "@") }

func hasRow(rows []row, number int) bool {
	_, found := slices.BinarySearchFunc(rows, number, func(w row, n int) int { return w.number - n })
	return found
}

// A reading is what an import keeps while it works.
type reading struct {
	Answers
	*Result
	game       draw.Rules
	keep, drop map[int]bool
	manner
	disguised map[int]bool // the rows whose name or tickets a format does not show as they count
	joined    map[int]bool // the rows whose lines could be rows
	grid                   // of a workbook
	elsewhere []row        // those of a workbook's other sheets
	sheets    []string     // the names of all that have text
}

// A manner is how a checker's import differs from an organiser's.
type manner struct {
	// former is for the plans of the first release that imported. It read cells as they are stored, judged
	// columns by a sample, and asked less.
	former bool
	stated bool // every row counts that the answers do not drop
	// asksLess is for checking a plan that does not say how its file was read. The releases that never said so took
	// a role for a title, a group's count for an entrant, and each line of a pasted cell for a name.
	asksLess bool
}

func (r *reading) ask(kind, text string, rows []int, options ...Option) {
	r.Doubts = append(r.Doubts, Doubt{kind, text, append([]int{}, rows...), options})
}

// leave returns false, as the verdict on a row that does not count.
func (r *reading) leave(w row, kind, why string) bool {
	r.LeftOut = append(r.LeftOut, LeftOut{w.number, w.text(), kind, why})
	return false
}

// drops leaves a row out if the organiser has said so, or cannot see it and has yet to say.
func (r *reading) drops(w row) bool {
	if r.drop[w.number] && r.stated {
		return !r.leave(w, "dropped", "the organiser left it out")
	} else if r.drop[w.number] {
		return !r.leave(w, "dropped", "you left it out")
	}
	if r.disguised[w.number] && !r.former {
		return !r.admits(w, "hidden", "a format disguises it", "it counts as it is stored")
	}
	return r.hiddenRows[w.number] && !r.admits(w, "hidden", "the workbook hides it", "it counts")
}

// admits reports whether a doubtful row counts, and asks unless the organiser has said.
// With no label for keeping it, it cannot count.
func (r *reading) admits(w row, kind, why, keeping string) bool {
	if keeping != "" && (r.keep[w.number] || r.Rest == "keep") {
		r.Kept = append(r.Kept, LeftOut{w.number, w.text(), kind, why})
		return true
	} else if r.Rest == "drop" && kind != "end" { // such a row is too often an entrant
		return r.leave(w, kind, why)
	}
	rows := []int{w.number}
	options := []Option{{"leave it out", Answers{Drop: rows}}}
	if keeping != "" {
		options = append(options, Option{keeping, Answers{Keep: rows}})
	}
	r.ask(kind, fmt.Sprintf("%v: %s", w, why), rows, options...)
	return false
}

func filter[T any](items []T, holds func(T) bool) (kept []T) {
	for _, item := range items {
		if holds(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func count[T any](items []T, holds func(T) bool) (n int) {
	for _, item := range items {
		if holds(item) {
			n++
		}
	}
	return n
}

// most reports whether something holds for more than half of the items.
func most[T any](items []T, holds func(T) bool) bool {
	n := 0
	for i, item := range items {
		if holds(item) {
			n++
		}
		if 2*n > len(items) || 2*(i+1-n) >= len(items) {
			break
		}
	}
	return 2*n > len(items)
}

func each[T, U any](items []T, of func(T) U) []U {
	mapped := make([]U, len(items))
	for i, item := range items {
		mapped[i] = of(item)
	}
	return mapped
}

func setOf[T comparable](items []T) map[T]bool {
	set := map[T]bool{}
	for _, item := range items {
		set[item] = true
	}
	return set
}

// upTo returns 0 .. n − 1.
func upTo(n int) []int {
	numbers := make([]int, n)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}

func first[T any](most int, items []T) []T { return items[:min(most, len(items))] }
