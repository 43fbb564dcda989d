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

// IsBoundBy reports whether a plan binds all that a file holds, given that [Match] has found its list in it.
// If not, the file has been changed since, and must not be called the draw's.
func (r *Result) IsBoundBy(plan *draw.Plan) bool {
	return r.Layout.Source == beacon.Hash{} || r.Layout.Source == plan.Entrants.Source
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

// bindSource hashes the cells of a file that holds more than its list. Any other plan does without the field,
// so that older checkers take it. The entrants' own cells keep the rest from being guessed one by one.
func (r *reading) bindSource(rows []row, leavesCellsOut bool) {
	if !leavesCellsOut && r.elsewhere == nil && count(r.LeftOut, isSyntax) == len(r.LeftOut) {
		return
	}
	if r.stored != nil { // which no change to how cells are shown can alter
		rows = r.stored
	}
	hash := sha256.New()
	text := bufio.NewWriter(hash)
	text.WriteString(curve.Domain + "source\x00")
	for _, part := range [][]row{rows, r.elsewhere} {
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
	hash.Sum(r.Layout.Source[:0])
}
