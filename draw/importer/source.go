package importer

// This file binds all that an import leaves out. journal/importing-lists.md has the other ways that were weighed.

import (
	"bufio"
	"crypto/sha256"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// IsBoundBy reports whether a plan binds all that a file holds, given that [Find] has found its list in it.
// If not, the file has been changed since, and must not be called the draw's.
func (r *Result) IsBoundBy(plan *draw.Plan) bool {
	source := plan.Entrants.Source
	if source == r.Layout.Source || source == r.cells {
		return true
	}
	// A workbook can hide a row, or seem to have another, in more ways than can be looked for.
	return r.cells == beacon.Hash{} && !(isOfWorkbook(source) && isOfWorkbook(r.Layout.Source))
}

// mayHaveCellsOf is always true if a plan binds a workbook's bytes, since those change whenever it is saved.
func (r *Result) mayHaveCellsOf(plan *draw.Plan) bool {
	return r.IsBoundBy(plan) || isOfWorkbook(plan.Entrants.Source)
}

// workbookMark begins the source of a workbook. Earlier releases bound only its cells, like those of a text.
const workbookMark = "xlsx"

func isOfWorkbook(source beacon.Hash) bool { return string(source[:len(workbookMark)]) == workbookMark }

func sourceOfWorkbook(file []byte) beacon.Hash {
	source := sha256.Sum256(append([]byte(curve.Domain+"workbook\x00"), file...))
	copy(source[:], workbookMark)
	return source
}

// isSyntax reports whether a row can name nobody.
func isSyntax(l LeftOut) bool {
	cells := strings.Split(l.Text, " | ")
	return l.Why == namesSeparator || (l.Kind == "header" && count(cells, isTitle) == len(cells))
}

func (c *columns) leavesCellsOut() bool {
	return slices.ContainsFunc(c.body, func(w row) bool {
		for i, cell := range w.cells {
			if cell != "" && c.isFree(i) {
				return true
			}
		}
		return false
	})
}

// hashCells is for a file that holds more than its list. The plan of any other text does without a source,
// so that older checkers take it. The entrants' own cells keep the rest from being guessed one by one.
func (r *reading) hashCells(rows []row, leavesCellsOut bool) {
	if !leavesCellsOut && r.elsewhere == nil && count(r.LeftOut, isSyntax) == len(r.LeftOut) {
		return
	}
	if r.stored != nil { // which no change to how cells are shown can alter
		rows = r.stored
	}
	r.cells = hashOf(rows, r.elsewhere)
}

func hashOf(rows, elsewhere []row) beacon.Hash {
	hash := sha256.New()
	text := bufio.NewWriter(hash)
	text.WriteString(curve.Domain + "source\x00")
	for _, part := range [][]row{rows, elsewhere} {
		for _, w := range part {
			for _, cell := range w.cells { // a tidy cell has no tab or line break
				text.WriteString(cell)
				text.WriteByte('\t')
			}
			text.WriteByte('\n')
		}
		text.WriteByte('\n')
	}
	text.Flush()
	return beacon.Hash(hash.Sum(nil))
}
