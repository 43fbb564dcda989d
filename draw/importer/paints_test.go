package importer

import (
	"archive/zip"
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// withParts adds some parts to a workbook, each as its name and its text.
func withParts(book string, parts ...string) string {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for _, part := range must(zip.NewReader(strings.NewReader(book), int64(len(book)))).File {
		must(0, archive.Copy(part))
	}
	for i := 0; i < len(parts); i += 2 {
		fmt.Fprint(must(archive.CreateHeader(&zip.FileHeader{Name: parts[i]})), parts[i+1])
	}
	archive.Close()
	return file.String()
}

const white, allThree = `<color rgb="FFFFFFFF"/>`, "Ann 1, Bo 1, Cy 1 | header 1"

func solid(colour string) string {
	return `<patternFill patternType="solid"><fgColor ` + colour + `/><bgColor indexed="64"/></patternFill>`
}

// painted gives Bo, on row 3, a font and a fill.
func painted(font, fill, more string) string {
	styles := `<fonts><font><sz val="11"/></font><font>` + font + `</font></fonts><fills><fill/><fill>` + fill +
		`</fill></fills><cellXfs><xf/><xf fontId="1" fillId="1"/></cellXfs>` + more
	return workbookWith(styles, "A", strings.Replace(sheet("Name", "Ann", "Bo", "Cy"), `"A3"`, `"A3" s="1"`, 1))
}

func addPaints(add adder) {
	const theme = `<theme><dk1><sysClr val="windowText" lastClr="000000"/></dk1><accent1><srgbClr val="FEFEFE"/></accent1></theme>`
	unseen := map[string]string{
		"nearly white":                    painted(`<color rgb="FFF8F8F0"/>`, "", ""),
		"in the theme's white":            painted(`<color theme="0"/>`, "", ""),
		"in a pale colour of the theme":   withParts(painted(`<color theme="4"/>`, "", ""), "xl/theme/theme1.xml", theme),
		"tinted to white":                 painted(`<color theme="1" tint="0.95"/>`, "", ""),
		"in the palette's white":          painted(`<color indexed="9"/>`, "", ""),
		"in the white of its own palette": painted(`<color indexed="0"/>`, "", `<indexedColors><rgbColor rgb="00FFFFFF"/></indexedColors>`),
		"blacked out":                     painted("", solid(`theme="1"`), ""),
		"red on red":                      painted(`<color indexed="2"/>`, solid(`rgb="FFFF0000"`), ""),
		"white on a fill with no pattern": painted(white, `<patternFill><fgColor theme="1"/></patternFill>`, ""),
		"hatched":                         painted("", `<patternFill patternType="darkTrellis"/>`, ""),
		"struck out":                      painted("<strike/>", "", ""),
		"tiny":                            painted(`<sz val="1"/>`, "", ""),
		"partly white":                    names("<t>Bo</t>", "<r><t>B</t></r><r><rPr>"+white+"</rPr><t>o</t></r>"),
		"white in a shared text": withParts(workbook("A", sheet("Name", "Ann", "$0", "Cy")),
			"xl/sharedStrings.xml", "<sst><si><r><rPr>"+white+"</rPr><t>Bo</t></r></si></sst>"),
		"white by its format": workbookWith(`<numFmts><numFmt numFmtId="164" formatCode="[White]@"/></numFmts><cellXfs><xf/>`+
			`<xf numFmtId="164"/></cellXfs>`, "A", strings.Replace(sheet("Name", "Ann", "Bo", "Cy"), `"A3"`, `"A3" s="1"`, 1)),
	}
	for _, name := range slices.Sorted(maps.Keys(unseen)) {
		add("a name that is "+name+".xlsx", unseen[name], "? hidden 3")
	}
	add("a name in white that counts.xlsx", painted(white, "", ""), allThree+" | hidden row 3", Answers{Rest: "keep"})
	add("a name in white on blue.xlsx", painted(white, solid(`rgb="FF4472C4"`), ""), allThree)
	add("a name in red on yellow.xlsx", painted(`<color indexed="10"/><strike val="0"/>`, solid(`indexed="13"`), ""), allThree)
	add("a heading in italics.xlsx", painted("<i/>", "", ""), "? odd 3")
	add("a heading in large letters.xlsx", painted(`<sz val="14"/>`, "", ""), "? odd 3")
	addCovers(add)
}

func addCovers(add adder) {
	three := sheet("Name", "Ann", "Bo", "Cy") + "</sheetData>"
	ruled := func(cells, format, rule string) string {
		return workbookWith("<dxfs><dxf>"+format+"</dxf></dxfs>", "A",
			three+`<conditionalFormatting sqref="`+cells+`"><cfRule dxfId="0">`+rule+`</cfRule></conditionalFormatting>`)
	}
	const inWhite, onRed = "<font>" + white + "</font>", `<fill><patternFill><bgColor rgb="FFC00000"/></patternFill></fill>`
	add("a rule that whitens.xlsx", ruled("C1 A3:B4", inWhite, ""), "? hidden 3, hidden 4")
	add("a rule that whitens another column.xlsx", ruled("B1:B1048576", inWhite, ""), allThree)
	add("a rule that highlights.xlsx", ruled("A1:A1048576", inWhite+onRed, ""), allThree)
	add("a rule that blanks.xlsx", ruled("A3", `<numFmt numFmtId="164" formatCode=";;;"/>`, ""), "? hidden 3")
	add("a rule that shows only an icon.xlsx", ruled("A3", "", `<iconSet showValue="0"/>`), "? hidden 3")
	add("a scale that ends in black.xlsx", ruled("A3", "", `<colorScale>`+white+`<color theme="1"/></colorScale>`), "? hidden 3")
	add("a rule in an extension.xlsx", workbook("A", three+"<conditionalFormatting><cfRule><dxf>"+inWhite+
		"</dxf></cfRule><sqref>A3</sqref></conditionalFormatting>"), "? hidden 3")

	pictured := func(rows, kind, place string) string {
		return withParts(workbook("A", rows+`<drawing id="d"/>`), "xl/drawings/d.xml", "<wsDr><"+kind+">"+place+"</"+kind+"></wsDr>",
			"xl/worksheets/_rels/sheet1.xml.rels", `<Relationships><Relationship Id="d" Target="../drawings/d.xml"/></Relationships>`)
	}
	at := func(end string, column, row, down int) string {
		return fmt.Sprintf("<%s><col>%d</col><colOff>0</colOff><row>%d</row><rowOff>%d</rowOff></%[1]s>", end, column, row, down)
	}
	logo := at("from", 0, 0, 0) + `<ext cx="500000" cy="500000"/>`
	add("a picture over a name.xlsx", pictured(three, "twoCellAnchor", at("from", 0, 1, 180000)+at("to", 1, 3, 9000)), "? hidden 3")
	add("a picture beside the names.xlsx", pictured(three, "twoCellAnchor", at("from", 1, 0, 0)+at("to", 5, 9, 0)), allThree)
	add("a picture at a fixed place.xlsx", pictured(three, "absoluteAnchor", `<pos x="0" y="381000"/><ext cx="9" cy="190500"/>`), "? hidden 3")
	add("a logo over two names.xlsx", pictured(three, "oneCellAnchor", logo), "? hidden 2, hidden 3")
	add("a logo in a tall row.xlsx", pictured(strings.Replace(three, `r="1"`, `r="1" ht="40"`, 1), "oneCellAnchor", logo), allThree)
}
