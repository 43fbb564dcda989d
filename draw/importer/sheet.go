package importer

// This file reads the cells of one sheet. Whatever it cannot read is an error, and never an empty cell.

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

const sheetColumns = 1 << 14

// A grid is what a sheet holds.
type grid struct {
	tab
	shown, stored             []row
	looks                     looks
	codes                     map[[2]int]string // how some numbers are shown, which only a name takes on
	units                     map[[2]int]string // the letters that formats add to numbers
	hiddenRows, hiddenColumns map[int]bool
}

// A gridReader is in the middle of a row.
type gridReader struct {
	*book
	grid
	number, column, width int // of the last row, the last cell, and the widest row
	row                   []cell
	next                  cell
	covers                covers
}

// A cell is one that has text or a formula.
type cell struct {
	number, column int // its row is 0 if it does not say
	shown, stored  string
	look           look
	code, unit     string
	inline         []byte
	formula        *string
	paint          *paint
	coats          []paint // of the runs of its text
}

// placeOf reads a place such as B7. Both numbers count from 1, and are 0 if it is none.
func placeOf(name string) (number, column int) {
	digits := strings.TrimLeft(name, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")
	letters := name[:len(name)-len(digits)]
	if len(letters) > 3 || !isDigits(digits) {
		return 0, 0
	}
	for _, letter := range letters {
		column = 26*column + int(letter-'A') + 1
	}
	return wholeIn(digits), column
}

// wholeIn returns 0 for what is no number.
func wholeIn(text string) int {
	number, _ := strconv.ParseUint(text, 10, 30)
	return int(number)
}

// isHidden takes the attribute that has a row's height or a column's width.
func (e element) isHidden(size string) bool {
	return e.is("hidden") || e.get(size) == "0" || strings.HasPrefix(e.get(size), "0.")
}

func (b *book) readGrid(t tab) (grid, error) {
	g := gridReader{book: b, grid: grid{tab: t, looks: looks{}, hiddenRows: map[int]bool{}, hiddenColumns: map[int]bool{}}}
	g.codes, g.units = map[[2]int]string{}, map[[2]int]string{}
	g.covers = covers{book: b, looks: g.looks,
		heights: axis{usual: usualHeight, sizes: map[int]int64{}}, widths: axis{usual: usualWidth, sizes: map[int]int64{}}}
	lastHidden := 0
	err := b.walk(t.part, func(e element) error {
		g.covers.take(e)
		switch {
		case e.name == "v" && e.parent == "c":
			g.next.stored = e.text
		case e.name == "f" && e.parent == "c":
			g.next.formula = new(e.text)
		case e.isText():
			g.next.inline = append(g.next.inline, e.text...)
			g.next.coats = g.covers.painter.withRun(g.next.coats, e.text)
		case e.name == "c":
			return g.endCell(e)
		case e.name == "row" && e.parent == "sheetData":
			return g.endRow(e)
		case e.name == "col" && e.isHidden("width"):
			for i := max(lastHidden+1, wholeIn(e.get("min"))); i <= min(maxColumns, wholeIn(e.get("max"))); i++ {
				g.hiddenColumns[i-1], lastHidden = true, i
			}
		case e.name == "mergeCell":
			corner, _, _ := strings.Cut(e.get("ref"), ":")
			number, column := placeOf(corner)
			g.looks[[2]int{number, column - 1}] |= merged
		}
		return nil
	})
	if err == nil && len(g.row) > 0 {
		err = errWorkbook
	}
	g.covers.finish(t.part)
	return g.grid, err
}

func (g *gridReader) endCell(e element) error {
	c := g.next
	g.next, c.column = cell{}, g.column+1
	if e.get("r") != "" {
		c.number, c.column = placeOf(strings.ToUpper(e.get("r")))
	}
	g.column = c.column
	if c.column == 0 || c.column > sheetColumns || !g.fill(&c, e) {
		return errWorkbook
	}
	g.bytes += max(len(c.shown), len(c.stored), len(c.code))
	if g.bytes > maxUnpacked {
		return errUnpacked
	} else if len(g.row) == sheetColumns {
		return errWorkbook
	} else if c.shown != "" || c.stored != "" {
		g.row = append(g.row, c)
	}
	return nil
}

var unpainted = new(paint)

// fill gives a cell its text and its look, and reports whether it could.
func (b *book) fill(c *cell, e element) (isSound bool) {
	s, _ := itemAt(b.styles, e.get("s"))
	kind, value := e.get("t"), Tidy(c.stored)
	c.stored, c.shown, c.look, isSound = value, value, s.look, true
	switch {
	case kind == "inlineStr" && c.inline != nil:
		c.stored = Tidy(unescaped(string(c.inline)))
		c.shown = c.stored
	case value == "":
		c.shown = Tidy(unescaped(string(c.inline)))
	case kind == "s":
		c.stored, isSound = itemAt(b.texts, value)
		c.shown, isSound = c.stored, isSound || b.isLenient
		c.coats = b.runs[wholeIn(strings.TrimPrefix(value, "+"))]
	case kind == "str":
		c.shown = Tidy(unescaped(value))
	case kind == "b":
		c.shown = strings.ToUpper(strconv.FormatBool(value == "1" || value == "true"))
	case kind == "d":
		c.shown = strings.Replace(midnight.ReplaceAllString(value, ""), "T", " ", 1)
	case kind == "" || kind == "n":
		c.shown = s.show(value, b.from1904)
		c.code, c.unit = s.code(c.shown), s.unit
	}
	isMasked := s.masksNumber
	if kind == "s" || kind == "str" || kind == "inlineStr" {
		c.look, isMasked = c.look&^date, s.masksText
	}
	own, _ := itemAt(b.paints, cmp.Or(e.get("s"), "0"))
	c.paint = cmp.Or(own, unpainted)
	if isMasked || b.conceals(*c.paint, c.coats...) {
		c.look |= masked
	}
	if c.formula == nil {
		return isSound
	} else if reference.MatchString(*c.formula) {
		c.look |= computed
	}
	// A writer that cannot calculate stores nothing, or 0. A formula that gives an empty text says that it is text.
	if (c.stored == "" && value == "" && (kind != "str" || b.uncalculated)) || (c.stored == "0" && b.uncalculated) {
		c.shown, c.look = Tidy("="+*c.formula), c.look|unread
	}
	return isSound
}

func (g *gridReader) endRow(e element) error {
	number, width := g.number+1, 0
	if e.get("r") != "" {
		number = wholeIn(e.get("r"))
	}
	for _, c := range g.row {
		width = max(width, c.column)
	}
	g.width, g.cells = max(g.width, width), g.cells+width
	if number <= g.number {
		return errWorkbook
	} else if number > maxCells || g.cells > maxCells || (width > 0 && number*g.width > maxCells) {
		return errTooManyCells
	}
	cells := g.row
	g.number, g.column, g.row = number, 0, g.row[:0]
	g.covers.heights.note(number-1, e, "ht", perPoint)
	if width == 0 {
		return nil
	}
	shown, stored, paints := make([]string, width), make([]string, width), make([]*paint, width)
	for _, c := range cells {
		if i := c.column - 1; shown[i] != "" || (c.number != 0 && c.number != number) {
			return errWorkbook
		} else if c.look != 0 {
			g.looks[[2]int{number, i}] = c.look
		}
		if c.code != "" {
			g.codes[[2]int{number, c.column - 1}] = c.code
		}
		if c.unit != "" {
			g.units[[2]int{number, c.column - 1}] = c.unit
		}
		shown[c.column-1], stored[c.column-1], paints[c.column-1] = c.shown, c.stored, c.paint
	}
	g.covers.addRow(number, paints)
	if slices.Equal(shown, stored) {
		stored = shown
	}
	if e.isHidden("ht") {
		g.hiddenRows[number] = true
	}
	g.shown, g.stored = appendTidy(g.shown, number, shown), appendTidy(g.stored, number, stored)
	return nil
}
