package importer

// This file finds the cells that a conditional format or a picture may hide. It works out no condition.

import (
	"cmp"
	"strings"
)

// These are in the unit of a drawing, of which a point has 12,700.
const perPoint, perLetter, usualHeight, usualWidth = 12_700, 66_675, 190_500, 609_600

// maxSteps bounds the rows and cells that are visited in one workbook. Beyond that, every cell counts as hidden.
const maxSteps = 4 * maxCells

// An area has the rows from 1, and the columns from 0, with both ends.
type area struct{ top, bottom, left, right int }

// covers gathers what lies over a sheet's cells.
type covers struct {
	*book
	looks           looks
	painted         [][]*paint // by the row from 1, and the column; nil for an empty cell
	heights, widths axis
	painter         painter
	coats           []paint // of the conditional format that is being read
	ranges, drawing string
}

// An axis has the sizes of the rows or of the columns, from 0.
type axis struct {
	usual int64
	sizes map[int]int64
	count int // of those that have text, or lie before one that has
}

func (c *covers) take(e element) {
	switch {
	case e.name == "sheetFormatPr":
		c.heights.usual = cmp.Or(measure(e.get("defaultRowHeight"), perPoint), usualHeight)
		c.widths.usual = cmp.Or(measure(e.get("defaultColWidth"), perLetter), usualWidth)
	case e.name == "col":
		for i := wholeIn(e.get("min")); i <= min(maxColumns, wholeIn(e.get("max"))) && c.step(); i++ {
			c.widths.note(i-1, e, "width", perLetter)
		}
	case e.name == "dxf":
		c.addCoat(c.painter.end(true))
	case e.name == "cfRule":
		if coat, found := itemAt(c.conditional, e.get("dxfId")); found {
			c.addCoat(coat)
		}
	case e.name == "color" && e.parent == "colorScale":
		c.addCoat(paint{ground: e.colour()})
	case e.parent == "cfRule" && e.get("showValue") != "":
		c.addCoat(paint{hides: !e.is("showValue")})
	case e.name == "sqref" && e.parent == "conditionalFormatting":
		c.ranges = e.text
	case e.name == "conditionalFormatting":
		for name := range strings.FieldsSeq(cmp.Or(e.get("sqref"), c.ranges)) {
			c.cover(areaOf(name), c.coats...)
		}
		c.coats, c.ranges = nil, ""
	case e.name == "drawing":
		c.drawing = e.get("id")
	default:
		c.painter.take(e)
	}
}

func (c *covers) addCoat(coat paint) {
	c.coats = append(c.coats, coat)
	if len(c.coats) > maxStyles {
		c.coats = []paint{{hides: true}}
	}
}

func (a *axis) note(index int, e element, size string, unit float64) {
	if e.is("hidden") {
		a.sizes[index] = 0
	} else if own := measure(e.get(size), unit); e.get(size) != "" && own != a.usual {
		a.sizes[index] = own
	}
}

func (c *covers) addRow(number int, paints []*paint) {
	c.painted = append(append(c.painted, make([][]*paint, number-len(c.painted))...), paints)
	c.heights.count, c.widths.count = number, max(c.widths.count, len(paints))
}

var wholeSheet = area{1, maxCells, 0, sheetColumns}

// areaOf reads a range such as B2:C7, and takes what is none for the whole sheet.
func areaOf(name string) area {
	from, to, _ := strings.Cut(strings.ReplaceAll(name, "$", ""), ":")
	top, left := placeOf(from)
	bottom, right := placeOf(cmp.Or(to, from))
	if min(top, left, bottom, right) == 0 {
		return wholeSheet
	}
	return area{min(top, bottom), max(top, bottom), min(left, right) - 1, max(left, right) - 1}
}

func (b *book) step() bool {
	b.steps++
	return b.steps <= maxSteps
}

func (c *covers) cover(a area, coats ...paint) {
	isHidden := map[*paint]bool{nil: false}
	for number := a.top; number <= min(a.bottom, c.heights.count) && c.step(); number++ {
		for i := a.left; i <= min(a.right, len(c.painted[number])-1) && c.step(); i++ {
			cell := c.painted[number][i]
			if _, isKnown := isHidden[cell]; !isKnown {
				isHidden[cell], c.steps = c.conceals(*cell, coats...), c.steps+stepsPerCoat*len(coats)
			}
			if isHidden[cell] {
				c.looks[[2]int{number, i}] |= masked
			}
		}
	}
}

const stepsPerCoat = 20

// A spot is a row or a column from 0, and a distance from its start.
type spot struct {
	index  int
	offset int64
}

// reach returns the row or the column that a spot lies in, with its size.
func (c *covers) reach(a axis, s spot) (_ spot, size int64) {
	for ; ; s.index, s.offset = s.index+1, s.offset-size {
		own, hasOwn := a.sizes[s.index]
		size = a.usual
		if hasOwn {
			size = own
		}
		if s.offset < size || s.index >= a.count || !c.step() {
			return s, size
		}
	}
}

// under returns the columns that a picture touches, and the rows whose middle it covers.
func (c *covers) under(from, to corner) area {
	rowsAbove := func(s spot) int {
		s, size := c.reach(c.heights, s)
		if 2*s.offset > size {
			return s.index + 1
		}
		return s.index
	}
	left, _ := c.reach(c.widths, from.column)
	right, _ := c.reach(c.widths, to.column)
	if right.offset <= 0 {
		right.index--
	}
	return area{rowsAbove(from.row) + 1, rowsAbove(to.row), left.index, right.index}
}

type corner struct{ row, column spot }

// coverWithPictures passes over a drawing that cannot be read, which no spreadsheet shows either.
func (c *covers) coverWithPictures(sheet string) {
	byID, _, _ := c.relationsOf(sheet)
	var at, from, to corner
	_ = c.walk(byID[c.drawing].part, func(e element) error {
		switch isOfAnchor := strings.HasSuffix(e.parent, "Anchor"); {
		case e.name == "row":
			at.row.index = wholeIn(strings.TrimSpace(e.text))
		case e.name == "col":
			at.column.index = wholeIn(strings.TrimSpace(e.text))
		case e.name == "rowOff":
			at.row.offset = measure(strings.TrimSpace(e.text), 1)
		case e.name == "colOff":
			at.column.offset = measure(strings.TrimSpace(e.text), 1)
		case isOfAnchor && e.name == "from":
			from = at
		case isOfAnchor && e.name == "to":
			to = at
		case isOfAnchor && e.name == "pos":
			from = corner{spot{0, measure(e.get("y"), 1)}, spot{0, measure(e.get("x"), 1)}}
		case isOfAnchor && e.name == "ext":
			to = from
			to.row.offset += measure(e.get("cy"), 1)
			to.column.offset += measure(e.get("cx"), 1)
		case strings.HasSuffix(e.name, "Anchor"):
			c.cover(c.under(from, to), paint{hides: true})
		}
		return nil
	})
}

// finish is for the end of a sheet.
func (c *covers) finish(sheet string) {
	if c.drawing != "" {
		c.coverWithPictures(sheet)
	}
	if c.steps <= maxSteps {
		return
	}
	for number, paints := range c.painted {
		for i, cell := range paints {
			if cell != nil {
				c.looks[[2]int{number, i}] |= masked
			}
		}
	}
}
