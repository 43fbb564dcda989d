// Package importer turns whatever an organiser has, be it a workbook, a table or pasted names, into one plain list
// for package draw. It drops or adds no row unseen: [Import] reports each row that it left out, and asks about each
// that is in doubt. docs/LISTS.md has the rules, and docs/vectors/imports.json holds the TypeScript module to them too.
package importer

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

// MaxBytes is the size of the largest file that is imported.
const MaxBytes = 128 << 20

const maxCells = 10_000_000

// ErrTooLarge reports text that is past a limit of size. If it is a plain list, [draw.ReadList] may still take it.
var ErrTooLarge = errors.New("the file is too large")

var (
	errTooManyCells = fmt.Errorf("%w: it has more than 10,000,000 cells", ErrTooLarge)
	errEmpty        = errors.New("the list has no entrants")
)

// A Source is a file. Its name says only whether it is a table, by ending in .csv or .tsv.
type Source struct {
	Name string
	Data []byte
}

// A Result is how a file was read. While it has a doubt, the rest is only supposed, and there is no plain list.
type Result struct {
	Doubts  []Doubt   `json:"doubts"`
	LeftOut []LeftOut `json:"left_out"`
	// Kept has the rows that were in doubt and count, and Hidden says what counts though a workbook does not show it.
	Kept     []LeftOut `json:"kept"`
	Hidden   []string  `json:"hidden"`
	Entrants []Entry   `json:"entrants"`
	Columns  []string  `json:"columns"` // each one's title, or its number in words
	// Reading has the answers, with what the file itself settled.
	Reading     Answers     `json:"reading"`
	Description string      `json:"description"`
	Layout      draw.Layout `json:"layout"` // of the plain list

	cells beacon.Hash // zero if the file holds only its list
}

// plain spells out a default, which tells a checker that the organiser's own file may be another.
var plain = draw.Layout{Format: draw.CSV, WeightColumn: "weight"}

func isOfBets(game draw.Rules) bool { return game.Method == draw.Integers || game.Method == draw.Drums }

func (a Answers) check() error {
	switch {
	case !slices.Contains([]string{"", ".", ","}, a.Decimal):
		return errors.New("the decimal mark is a point or a comma")
	case !slices.Contains([]string{"", "add", "once", "apart"}, a.Repeats):
		return errors.New("repeats are add, once or apart")
	case !slices.Contains([]string{"", "keep", "drop"}, a.Rest):
		return errors.New("the rows in doubt are to keep or to drop")
	}
	return nil
}

// Import reads a file for a game, which may be left empty. For a draw of numbers it is a file of bets.
// Call it again with more answers until it has no doubts. It fails if no answer can help.
func Import(source Source, answers Answers, game draw.Rules) (*Result, error) {
	return importBy(manner{}, source, answers, game)
}

func importBy(by manner, source Source, answers Answers, game draw.Rules) (*Result, error) {
	if err := answers.check(); err != nil {
		return nil, err
	} else if len(source.Data) > MaxBytes {
		return nil, fmt.Errorf("%w: it is larger than 128 MiB", ErrTooLarge)
	}
	result := &Result{
		Doubts: []Doubt{}, LeftOut: []LeftOut{}, Kept: []LeftOut{}, Hidden: []string{},
		Entrants: []Entry{}, Columns: []string{}, Layout: plain,
	}
	if isOfBets(game) {
		answers.Separator, result.Layout = None, draw.Layout{Format: draw.Text}
	}
	result.Reading = answers
	r := &reading{
		Answers: answers, Result: result, game: game, manner: by,
		keep: setOf(answers.Keep), drop: setOf(answers.Drop), joined: map[int]bool{}, disguised: map[int]bool{},
	}
	rows, isTable, err := r.rowsIn(source)
	if err == nil && len(rows) > 0 {
		err = r.read(rows, isTable)
	}
	if err != nil {
		return nil, err
	} else if len(r.Doubts) == 0 && len(r.Entrants) == 0 {
		return nil, errEmpty
	}
	slices.SortStableFunc(r.LeftOut, func(a, b LeftOut) int { return a.Row - b.Row })
	result.Layout.Source = result.cells
	if isWorkbook(source.Data) {
		result.Layout.Source = sourceOfWorkbook(source.Data)
	}
	if len(r.Doubts) == 0 {
		result.Layout.Reading = r.statement()
	}
	return result, nil
}

func (r *reading) rowsIn(source Source) (rows []row, isTable bool, err error) {
	if isWorkbook(source.Data) {
		rows, err = r.readWorkbook(source.Data)
		return rows, true, err
	}
	extension := strings.ToLower(filepath.Ext(source.Name))
	hasColumns := r.Separator != "" || len(r.Names) > 0 || isColumn(r.Tickets)
	isTable = r.Separator != None && (extension == ".csv" || extension == ".tsv" || hasColumns)
	rows, err = r.readText(source.Data, isTable)
	return rows, isTable, err
}

func (r *reading) read(rows []row, isTable bool) error {
	for _, number := range slices.Concat(r.Keep, r.Drop) {
		if !hasRow(rows, number) {
			return fmt.Errorf("row %d is empty, or past the end", number)
		}
	}
	if r.stated {
		r.keep = setOf(each(rows, func(w row) int { return w.number }))
	}
	if isOfBets(r.game) {
		r.applyFormats(rows, func(int) bool { return true }, -1)
		r.Entrants, r.Description = r.betsIn(rows, map[string]Entry{}), "a bet on each row"
		r.hashCells(rows, false)
		r.noteUnseen(upTo(slices.Max(each(rows, func(w row) int { return len(w.cells) }))))
		return nil
	}
	c, err := r.columnsOf(rows, isTable)
	if err != nil {
		return err
	}
	r.Columns, r.Description = c.titles, c.describe()
	r.applyFormats(c.body, func(i int) bool { return slices.Contains(c.names, i) }, c.tickets)
	r.Entrants, err = r.entrantsIn(c)
	r.hashCells(rows, c.leavesCellsOut())
	r.noteUnseen(c.where(func(i int) bool { return !c.isFree(i) }))
	return err
}

// Weight returns the sum of the entrants' weights.
func (r *Result) Weight() (sum uint64) {
	for _, e := range r.Entrants {
		sum += e.Weight
	}
	return sum
}

// Ends returns the entrants of the first and the last row that count, which are the likeliest to be none.
func (r *Result) Ends() (first, last Entry) {
	return slices.MinFunc(r.Entrants, byRow), slices.MaxFunc(r.Entrants, byRow)
}

func byRow(a, b Entry) int { return a.Row - b.Row }

func isFormula(name string) bool { return strings.ContainsAny(name[:1], "=+@-") }

// File returns the plain list, or nil while there is a doubt.
func (r *Result) File() (file []byte) {
	if len(r.Doubts) > 0 {
		return nil
	} else if r.Layout.Format == draw.CSV {
		file = []byte("\ufeffname,weight\n") // the mark is for Excel
	}
	for _, e := range r.Entrants {
		if r.Layout.Format == draw.CSV {
			file = strconv.AppendUint(append(append(file, field(e.Name)...), ','), e.Weight, 10)
		} else {
			file = append(file, e.Name...)
		}
		file = append(file, '\n')
	}
	return file
}

// field puts a space before a name that a spreadsheet would run as a formula. A list's reader trims it.
func field(name string) string {
	if isFormula(name) {
		name = " " + name
	} else if !strings.ContainsAny(name, `",;`) {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// List returns the plain list, as a plan binds it.
func (r *Result) List() (*draw.List, error) {
	if len(r.Doubts) > 0 {
		return nil, errors.New(r.Doubts[0].Text)
	}
	return draw.ReadList(bytes.NewReader(r.File()), r.Layout)
}
