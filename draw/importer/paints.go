package importer

// This file tells whether a cell's text stands out from its ground.

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A colour is as a workbook names it. The zero value is that of whatever lies below.
type colour struct{ rgb, theme, indexed, tint string }

func (e element) colour() colour {
	get := func(name string) string { return fmt.Sprintf("%.32s", e.get(name)) } // it is read again for many cells
	return colour{get("rgb"), get("theme"), get("indexed"), get("tint")}
}

// A paint is that of a cell, or a coat over it: of a run of its text, or of a conditional format.
type paint struct {
	ink, ground colour
	hides       bool // whatever the colours, as a line through the text does
}

// A painter gathers a paint from the elements of a font, a fill or a conditional format.
type painter struct {
	paint
	back    colour
	pattern string
}

const (
	leastPoints   = 4
	leastContrast = 40 // of 255
	// maxCoats is far more colours than a name has, and bounds the work for each cell.
	maxCoats = 8
)

// measure reads a decimal number, and multiplies it by a unit. It returns 0 for what is none.
func measure(text string, unit float64) int64 {
	if len(text) > maxFormat || !storedNumber.MatchString(text) {
		return 0
	}
	value, _ := strconv.ParseFloat(text, 64) // one that is too large is cut down below
	return int64(max(-1e12, min(1e12, value*unit)))
}

func (e element) isOn() bool { return e.get("val") == "" || e.is("val") }

func (p *painter) take(e element) {
	switch isFont := e.parent == "font" || e.parent == "rPr"; {
	case isFont && e.name == "color":
		p.ink = e.colour()
	case isFont && e.name == "strike":
		p.hides = p.hides || e.isOn()
	case isFont && e.name == "sz":
		p.hides = p.hides || measure(e.get("val"), 1) < leastPoints
	case e.name == "fgColor":
		p.ground = e.colour()
	case e.name == "bgColor":
		p.back = e.colour()
	case e.name == "color" && e.parent == "stop":
		p.ground, p.pattern = e.colour(), "solid"
	case e.name == "patternFill":
		p.pattern = e.get("patternType")
	case e.name == "numFmt" && e.parent == "dxf":
		s := styleOf(e.get("formatCode"))
		p.hides = p.hides || s.masksNumber || s.masksText || s.around != nil || s.unit != "" || s.look == date
		if len(s.coats) > 0 {
			p.ink = s.coats[0].ink
		}
	}
}

// end returns the paint, and begins the next. The fill of a conditional format is its back colour, with no pattern.
func (p *painter) end(isConditional bool) paint {
	done, pattern := p.paint, cmp.Or(p.pattern, "none")
	if isConditional {
		done.ground, pattern = cmp.Or(p.back, p.ground), cmp.Or(p.pattern, "solid")
	}
	if pattern == "none" {
		done.ground = colour{}
	} else if pattern != "solid" {
		done.hides = true
	}
	*p = painter{}
	return done
}

// withRun adds the paint of a run of text that has ended to those of the runs before it.
func (p *painter) withRun(coats []paint, text string) []paint {
	coat := p.end(false)
	if coat == (paint{}) || Tidy(text) == "" || slices.Contains(coats, coat) {
		return coats
	} else if len(coats) == maxCoats {
		return []paint{{hides: true}}
	}
	return append(coats, coat)
}

var (
	colourNames = strings.Fields("[black] [white] [red] [green] [blue] [yellow] [magenta] [cyan]")
	colourToken = regexp.MustCompile(`^\[color ?(\d\d?)\]$`)
	// usualPalette has the colours from number 8 on. Those before it repeat its first eight.
	usualPalette = strings.Fields(`000000 FFFFFF FF0000 00FF00 0000FF FFFF00 FF00FF 00FFFF 800000 008000 000080 808000
		800080 008080 C0C0C0 808080 9999FF 993366 FFFFCC CCFFFF 660066 FF8080 0066CC CCCCFF 000080 FF00FF FFFF00 00FFFF
		800080 800000 008080 0000FF 00CCFF CCFFFF CCFFCC FFFF99 99CCFF FF99CC CC99FF FFCC99 3366FF 33CCCC 99CC00 FFCC00
		FF9900 FF6600 666699 969696 003366 339966 003300 333300 993300 993366 333399 333333`)
	themeNames = strings.Fields("lt1 dk1 lt2 dk2 accent1 accent2 accent3 accent4 accent5 accent6 hlink folHlink")
)

// coatsIn returns the colours that the tokens of a number's format name.
func coatsIn(tokens []string) (coats []paint) {
	for _, token := range each(tokens, strings.ToLower) {
		number := slices.Index(colourNames, token) + 1
		if found := colourToken.FindStringSubmatch(token); found != nil {
			number = wholeIn(found[1])
		}
		if number > 0 && len(coats) < maxCoats {
			coats = append(coats, paint{ink: colour{indexed: fmt.Sprint(number + 7)}})
		}
	}
	return coats
}

// A palette has the colours that a workbook names by a number.
type palette struct {
	indexed []string // if they are not the usual ones
	theme   map[string]string
}

// readTheme keeps black and white if the part is missing or damaged, as a spreadsheet does.
func (b *book) readTheme(part string) {
	b.theme = map[string]string{}
	_ = b.walk(part, func(e element) error {
		if slices.Contains(themeNames, e.parent) && b.theme[e.parent] == "" {
			b.theme[e.parent] = cmp.Or(e.get("lastClr"), e.get("val"))
		}
		return nil
	})
	b.theme["lt1"], b.theme["dk1"] = cmp.Or(b.theme["lt1"], "FFFFFF"), cmp.Or(b.theme["dk1"], "000000")
}

// light returns a colour's red, green and blue. All three are the usual value if it names none.
func (p palette) light(c colour, usual int64) [3]int64 {
	text := c.rgb
	if name, found := itemAt(themeNames, c.theme); found {
		text = p.theme[name]
	} else if own, found := itemAt(p.indexed, c.indexed); found {
		text = own
	} else if number := wholeIn(c.indexed); isDigits(c.indexed) && number < 8+len(usualPalette) {
		text = usualPalette[max(number%8, number-8)]
	}
	light, tint := [3]int64{usual, usual, usual}, max(-100, min(100, measure(c.tint, 100)))
	rgb, _ := hex.DecodeString(text[max(0, len(text)-6):])
	for i := range light {
		if len(rgb) == len(light) {
			light[i] = int64(rgb[i])
		}
		light[i] = (light[i]*(100-max(tint, -tint)) + 255*max(0, tint)) / 100
	}
	return light
}

// conceals reports whether a cell's text cannot be made out under one of some coats.
func (p palette) conceals(cell paint, coats ...paint) bool {
	return cell.hides || slices.ContainsFunc(coats, func(coat paint) bool {
		ink, ground := p.light(cmp.Or(coat.ink, cell.ink), 0), p.light(cmp.Or(coat.ground, cell.ground), 255)
		var contrast int64
		for i, percent := range [3]int64{30, 59, 11} { // as the eye weighs them
			contrast += percent * max(ink[i]-ground[i], ground[i]-ink[i])
		}
		return coat.hides || contrast < 100*leastContrast
	})
}
