package importer

// This file reads the parts of a workbook that its sheets refer to.

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"path"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
)

const maxPacked, maxUnpacked = 32 << 20, 256 << 20

// maxDepth is far more than any writer nests its tags.
const maxDepth = 100

var (
	errWorkbook = errors.New(`this is no sound .xlsx workbook; save it as one, or as "CSV UTF-8"`)
	errUnpacked = errors.New("the workbook is larger than 256 MiB once it is unpacked; save the list as CSV")
)

// parts are those that have yet to be read, by their names in lower case.
type parts map[string]*zip.File

// unzip goes by the sizes that the archive states. Package zip reads no more than those.
func unzip(data []byte) (parts, error) {
	if len(data) > maxPacked {
		return nil, errors.New("the workbook is larger than 32 MiB; save the list as CSV")
	}
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, errWorkbook
	}
	all, left := parts{}, uint64(maxUnpacked)
	for _, part := range archive.File {
		if part.UncompressedSize64 > left {
			return nil, errUnpacked
		}
		left -= part.UncompressedSize64
		all[strings.ToLower(strings.ReplaceAll(part.Name, `\`, "/"))] = part
	}
	return all, nil
}

// An element has the text that follows its last child.
type element struct {
	name, parent string
	attributes   []xml.Attr
	text         string
}

func (e element) get(name string) string {
	for _, a := range e.attributes {
		if a.Name.Local == name && a.Name.Space != "xmlns" {
			return a.Value
		}
	}
	return ""
}

func (e element) is(name string) bool { return e.get(name) == "1" || e.get(name) == "true" }

// walk visits each element of a part at its end. No part is read twice, which bounds the work.
func (p parts) walk(name string, visit func(element) error) error {
	part := p[name]
	delete(p, name)
	if part == nil {
		return errWorkbook
	}
	file, err := part.Open()
	if err != nil {
		return errWorkbook
	}
	defer file.Close()
	var text []byte
	for tags, open := xml.NewDecoder(file), []element{{}}; len(open) <= maxDepth; {
		token, err := tags.Token()
		if err == io.EOF {
			return nil
		} else if err != nil {
			break
		}
		switch last := len(open) - 1; token := token.(type) {
		case xml.StartElement:
			open = append(open, element{name: token.Name.Local, parent: open[last].name, attributes: token.Attr})
			text = text[:0]
		case xml.CharData:
			text = append(text, token...)
		case xml.EndElement:
			open[last].text = string(text)
			if err := visit(open[last]); err != nil {
				return err
			}
			open, text = open[:last], text[:0]
		}
	}
	return errWorkbook
}

// A relation leads to another part.
type relation struct{ kind, part string }

// relationsOf returns a part's relations, both by their IDs and by their kinds.
func (p parts) relationsOf(name string) (byID map[string]relation, byKind map[string]string, err error) {
	folder, file := path.Split(name)
	byID, byKind = map[string]relation{}, map[string]string{}
	return byID, byKind, p.walk(folder+"_rels/"+file+".rels", func(e element) error {
		target, isAbsolute := strings.CutPrefix(strings.ToLower(e.get("Target")), "/")
		if !isAbsolute {
			target = path.Join(folder, target)
		}
		kind := path.Base(e.get("Type"))
		byID[e.get("Id")], byKind[kind] = relation{kind, target}, target
		return nil
	})
}

// A tab names a sheet.
type tab struct {
	name, part string
	isHidden   bool
}

// A book is what a workbook's sheets share.
type book struct {
	parts
	palette
	tabs                []tab
	texts               []string        // tidy
	runs                map[int][]paint // the coats of some texts
	styles              []style
	paints              []*paint // one for each style
	conditional         []paint
	from1904            bool // its dates count from that year
	uncalculated        bool // its writer left the formulas to whoever opens it
	isLenient           bool // a shared text that is missing is empty, as by the former rules
	cells, bytes, steps int  // of the sheets so far
}

func openBook(data []byte) (*book, error) {
	all, err := unzip(data)
	if err != nil {
		return nil, err
	}
	_, top, _ := all.relationsOf("") // without them, the workbook is in its usual place
	main := cmp.Or(top["officeDocument"], "xl/workbook.xml")
	byID, byKind, err := all.relationsOf(main)
	if err != nil {
		return nil, err
	}
	b := &book{parts: all, runs: map[int][]paint{}}
	err = all.walk(main, func(e element) error {
		switch to := byID[e.get("id")]; {
		case e.name == "workbookPr" && e.is("date1904"):
			b.from1904 = true
		case e.name == "calcPr":
			b.uncalculated = e.is("fullCalcOnLoad")
		case e.name == "sheet" && e.get("id") != "" && to.kind != "chartsheet":
			b.tabs = append(b.tabs, tab{e.get("name"), to.part, cmp.Or(e.get("state"), "visible") != "visible"})
		}
		return nil
	})
	b.readTheme(cmp.Or(byKind["theme"], "xl/theme/theme1.xml"))
	return b, cmp.Or(err, b.readTexts(cmp.Or(byKind["sharedStrings"], "xl/sharedstrings.xml")),
		b.readStyles(cmp.Or(byKind["styles"], "xl/styles.xml")))
}

var escapes = regexp.MustCompile(`(_x[0-9A-Fa-f]{4}_)+`)

// unescaped undoes the way in which a workbook writes the characters that XML cannot hold.
func unescaped(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return escapes.ReplaceAllStringFunc(text, func(run string) string {
		var units []uint16
		for ; run != ""; run = run[len("_x0000_"):] {
			unit, _ := strconv.ParseUint(run[2:6], 16, 16) // the pattern has checked it
			units = append(units, uint16(unit))
		}
		return string(utf16.Decode(units))
	})
}

// isText leaves out the hints at how a name is spoken.
func (e element) isText() bool { return e.name == "t" && e.parent != "rPh" }

func (b *book) readTexts(part string) error {
	if b.parts[part] == nil {
		return nil
	}
	var text []byte
	var run painter
	return b.walk(part, func(e element) error {
		run.take(e)
		if e.isText() {
			text = append(text, e.text...)
			if coats := run.withRun(b.runs[len(b.texts)], e.text); coats != nil {
				b.runs[len(b.texts)] = coats
			}
		} else if e.name == "si" {
			b.texts, text = append(b.texts, Tidy(unescaped(string(text)))), text[:0]
		}
		if len(b.texts) > maxCells {
			return errTooManyCells
		}
		return nil
	})
}

// maxStyles is well above the 65,490 that Excel allows.
const maxStyles = 1 << 18

func (b *book) readStyles(part string) error {
	if b.parts[part] == nil {
		return nil
	}
	var fonts []look
	var font look
	var usualSize int64
	var inks, grounds []paint
	var next painter
	formats := map[string]style{}
	defer b.judgePaints() // the palette comes last
	return b.walk(part, func(e element) error {
		next.take(e)
		switch e.parent + " " + e.name {
		case "numFmts numFmt":
			formats[e.get("numFmtId")] = styleOf(e.get("formatCode"))
		case "font b", "font i":
			if e.isOn() {
				font |= map[string]look{"b": bold, "i": italic}[e.name]
			}
		case "font sz":
			if size := measure(e.get("val"), 10); len(fonts) == 0 {
				usualSize = size
			} else if usualSize > 0 && 4*size >= 5*usualSize {
				font |= large
			}
		case "fonts font":
			fonts, font, inks = append(fonts, font), 0, append(inks, next.end(false))
		case "fills fill":
			grounds = append(grounds, next.end(false))
		case "dxfs dxf":
			b.conditional = append(b.conditional, next.end(true))
		case "indexedColors rgbColor":
			b.indexed = append(b.indexed, e.get("rgb"))
		case "cellXfs xf":
			s, isOwn := formats[e.get("numFmtId")]
			if !isOwn && builtInDate.MatchString(e.get("numFmtId")) {
				s.look = date
			} else if !isOwn {
				s.masksNumber = builtInMask.MatchString(e.get("numFmtId"))
			}
			weight, _ := itemAt(fonts, e.get("fontId"))
			s.look |= weight
			ink, _ := itemAt(inks, cmp.Or(e.get("fontId"), "0"))
			fill, _ := itemAt(grounds, e.get("fillId"))
			b.styles, b.paints = append(b.styles, s), append(b.paints, &paint{ink.ink, fill.ground, ink.hides || fill.hides})
		}
		if max(len(b.styles)+len(formats), len(inks), len(grounds), len(b.conditional), len(b.indexed)) > maxStyles {
			return errWorkbook
		}
		return nil
	})
}

func (b *book) judgePaints() {
	for i, p := range b.paints {
		p.hides = b.conceals(*p, paint{}) || b.conceals(*p, b.styles[i].coats...)
	}
}

func itemAt[T any](items []T, place string) (item T, found bool) {
	if i, err := strconv.Atoi(strings.TrimSpace(place)); err == nil && 0 <= i && i < len(items) {
		return items[i], true
	}
	return item, false
}
