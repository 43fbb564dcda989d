package importer

// This file finds how a workbook's cells look, which the library tells only if it holds a whole sheet in memory.

import (
	"archive/zip"
	"encoding/xml"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// A look is a set of these.
type look uint8

const (
	bold look = 1 << iota
	merged
	computed // from other cells
	date
)

// looks are by a cell's row from 1, and its column from 0.
type looks map[[2]int]look

func (l looks) add(cell string, more look) {
	if more == 0 {
		return
	} else if column, number, err := excelize.CellNameToCoordinates(cell); err == nil {
		l[[2]int{number, column - 1}] |= more
	}
}

// setOff finds the rows whose cell in one of these columns looks as fewer than half do.
func (l looks) setOff(rows []row, columns []int) (found []row) {
	if len(l) == 0 {
		return nil
	}
	for _, column := range columns {
		marked := filter(rows, func(w row) bool { return l[[2]int{w.number, column}] != 0 })
		for _, mark := range []look{bold, merged, computed} {
			if few := filter(marked, func(w row) bool { return l.has(w, column, mark) }); 2*len(few) < len(rows) {
				found = append(found, few...)
			}
		}
	}
	return found
}

func (l looks) has(w row, column int, mark look) bool { return l[[2]int{w.number, column}]&mark != 0 }

// readPart leaves v as it is if there is no such part.
func readPart(archive *zip.Reader, name string, v any) {
	data, _ := fs.ReadFile(archive, name)
	_ = xml.Unmarshal(data, v)
}

var (
	literal   = regexp.MustCompile(`"[^"]*"|\[[^\]]*\]|\\.`)
	reference = regexp.MustCompile(`^$|[A-Z]\$?\d|:`) // a formula that is shared with another cell is empty
)

// stylesIn returns the look of each style, by its number.
func stylesIn(archive *zip.Reader) map[string]look {
	type format struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
		Font uint   `xml:"fontId,attr"`
	}
	var styles struct {
		Formats []format `xml:"numFmts>numFmt"`
		Cells   []format `xml:"cellXfs>xf"`
		Fonts   []struct {
			Bold *struct {
				Value string `xml:"val,attr"`
			} `xml:"b"`
		} `xml:"fonts>font"`
	}
	readPart(archive, "xl/styles.xml", &styles)
	found, isDate := map[string]look{}, map[int]bool{}
	for _, f := range styles.Formats {
		isDate[f.ID] = strings.ContainsAny(literal.ReplaceAllString(f.Code, ""), "dyDY")
	}
	for i, style := range styles.Cells {
		if isDate[style.ID] || (14 <= style.ID && style.ID <= 22) {
			found[strconv.Itoa(i)] |= date
		}
		if style.Font >= uint(len(styles.Fonts)) {
			continue
		} else if b := styles.Fonts[style.Font].Bold; b != nil && b.Value != "0" && b.Value != "false" {
			found[strconv.Itoa(i)] |= bold
		}
	}
	return found
}

// partOf returns the name of the part that holds a sheet.
func partOf(archive *zip.Reader, sheet string) string {
	var book struct {
		Sheets []struct {
			Name string `xml:"name,attr"`
			ID   string `xml:"id,attr"`
		} `xml:"sheets>sheet"`
		Parts []struct {
			ID     string `xml:"Id,attr"`
			Target string `xml:"Target,attr"`
		} `xml:"Relationship"`
	}
	readPart(archive, "xl/workbook.xml", &book)
	readPart(archive, "xl/_rels/workbook.xml.rels", &book)
	var id, target string
	for _, s := range book.Sheets {
		if s.Name == sheet {
			id = s.ID
		}
	}
	for _, part := range book.Parts {
		if part.ID == id {
			target = part.Target
		}
	}
	return "xl/" + strings.TrimPrefix(target, "/xl/")
}

// looksIn returns the looks of each sheet's part, or nil if any part is damaged. That check is needed since the library
// looks at no checksum, and takes a fault in a sheet for the sheet's end.
func looksIn(archive *zip.Reader) map[string]looks {
	found, styles := map[string]looks{}, stylesIn(archive)
	for _, part := range archive.File {
		if path.Ext(part.Name) != ".xml" {
			continue
		}
		text, err := part.Open()
		if err != nil {
			return nil
		} else if strings.Contains(part.Name, "worksheets/") {
			found[part.Name], err = looksOfSheet(text, styles)
		} else {
			_, err = io.Copy(io.Discard, text)
		}
		text.Close()
		if err != nil {
			return nil
		}
	}
	return found
}

func attribute(tag xml.StartElement, name string) string {
	if i := slices.IndexFunc(tag.Attr, func(a xml.Attr) bool { return a.Name.Local == name }); i >= 0 {
		return tag.Attr[i].Value
	}
	return ""
}

func looksOfSheet(text io.Reader, styles map[string]look) (looks, error) {
	found, tags, cell := looks{}, xml.NewDecoder(text), ""
	for {
		token, err := tags.Token()
		switch tag, _ := token.(xml.StartElement); tag.Name.Local {
		case "c":
			cell = attribute(tag, "r")
			found.add(cell, styles[attribute(tag, "s")])
		case "f":
			var formula string
			err = tags.DecodeElement(&formula, &tag)
			if reference.MatchString(formula) {
				found.add(cell, computed)
			}
		case "mergeCell":
			corner, _, _ := strings.Cut(attribute(tag, "ref"), ":")
			found.add(corner, merged)
		}
		if err == io.EOF {
			return found, nil
		} else if err != nil {
			return nil, err
		}
	}
}
