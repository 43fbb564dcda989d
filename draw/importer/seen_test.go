package importer

import (
	"fmt"
	"html"
	"os"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// many returns a line for each of so many people, whose name takes the place of %s.
func many(n int, line string) (text string) {
	for i := range n {
		text += fmt.Sprintf(line+"\n", fmt.Sprintf("%c%c %co", 'A'+i%26, 'a'+i/26%26, 'K'+i/676))
	}
	return text
}

func addEnds(add adder) {
	report := "Spring Raffle 2027\nMember Name\n" + seven + "Total: 7\n"
	add("a header under a title that was taken for it.csv", report, "? end 2, sum 10", Answers{Header: new(1)})
	add("a header under a title.txt", report, "? odd 1, end 2, sum 10")
	add("a header under a title, as said.csv", report, allSeven+" | title 1, header 2, sum 10", Answers{Header: new(2), Rest: "drop"})
	add("a pasted header", "Guest Name\n"+seven, "? end 1")
	add("teams that are all called so.txt", "Team Red\nTeam Blue\nTeam Gold\n", "Team Red 1, Team Blue 1, Team Gold 1")
	add("a footer that begins as a total.txt", seven+"Hugo Smith-Jones\nTotale Partecipanti\n", "? end 9")
	italian := "Lotteria 2027\nNome\n" + seven
	add("a report's last row.csv", italian+"Fine Elenco\n", "? title 1, end 10")
	add("a report's last row is not dropped with the rest.csv", italian, "? end 9", Answers{Rest: "drop"})
	add("a report's last row, kept.csv", italian, allSeven+" | title 1, header 2", Answers{Rest: "drop", Keep: []int{9}})
	towns := "Participants;Spring Raffle\nKerhon Jäsen;Kaupunki\n" + many(12, "%s;Köln")
	add("a title of two cells.csv", towns, "? header 1, end 2")
	add("words above figures.csv", "Entrants;Spring\nKerhon Jäsen;Posti\n"+many(4, "%s;a@b.org"), "? end 2")
	add("a first entrant is not dropped with the rest.csv", "Name,Email\nZoe Kim,none\n"+many(4, "%s,a@b.org"), "? end 2", Answers{Rest: "drop"})
	add("both ends left out.txt", "Kerhon Jäsen\n"+seven+"Fine Elenco\n", allSeven+" | dropped 1, dropped 9", Answers{Drop: []int{1, 9}})
	add("eight plain entrants.csv", weights(2, 1, 5, 1, 1, 3, 1, 1), "A 2, B 1, C 5, D 1, E 1, F 3, G 1, H 1 | header 1")
}

func addRivals(add adder) {
	add("tickets after row 1,000.csv", "Name,Tickets\n"+many(1001, "%s,1")+"Zoe Kim,3\n", "? tickets")
	add("tickets after line 100.txt", many(101, "%s")+"Zoe Kim, 3\n", "? separator 102, odd 102")
	add("halves of a name.csv", "Nome;Cognome\nAnn;Lee\nBo;Wu\nAnn;Rao\n", "? names")
	add("employees and teams.csv", "Employee Name,Team\nAnn Lee,Ops\nBo Wu,Ops\n", "? names")
	add("teams and captains.csv", "Team,Name\nAjax,Ann Lee\nPorto,Bo Wu\n", "? names", draw.Rules{Method: draw.Bracket})
	add("people of one team, under an unknown title.csv", "Työntekijä,Team\nAnn Lee,Ops\nBo Wu,Ops\n", "? names")
	add("two people of one name.csv", "Name,Email\nAnn Lee,a@b.org\nAnn Lee,c@d.org\n", "? names")
	add("a name beside an address.csv", "Guest Name;Email\nAnn Lee;a@b.org\nBo Wu;c@d.org\n", "? names")
	add("a weight beside tickets.csv", "Name,Weight,Arpoja\nAnn,61,1\nBo,74,3\n", "? tickets")
	add("a weight with its unit.csv", "Name,Weight\nAnn,61 kg\nBo,74 kg\n", "? tickets")
	units := "Name,Acquisto\nAnn,1 biglietto\nBo,3 biglietti\n"
	add("tickets with a unit.csv", units, "? tickets")
	add("tickets with a unit, as said.csv", units, annAndBo+" | header 1", Answers{Tickets: "2"})
	add("tickets with two units.csv", units+"Cy,2 blocchi\n", "? weight 4", Answers{Tickets: "2"})
}

// names returns a workbook of three, with some changes to its sheet.
func names(changes ...string) string {
	return workbook("A", strings.NewReplacer(changes...).Replace(sheet("Name", "Ann", "Bo", "Cy")))
}

func addUnseen(add adder) {
	const bo, three = ` t="inlineStr"><is><t>Bo</t></is>`, "Ann 1, Bo 1, Cy 1 | header 1"
	add("a formula with no value.xlsx", names(bo, `><f>PROPER("bo")</f><v/>`), "? formula 3")
	add("a formula with no value cannot be kept.xlsx", names(bo, `><f>PROPER("bo")</f>`), "? formula 3", Answers{Rest: "keep"})
	add("a formula that gives nothing.xlsx", names(bo, ` t="str"><f>""</f><v></v>`), "Ann 1, Cy 1 | header 1")
	add("a shared string that is missing.xlsx", names(bo, ` t="s"><v>2</v>`), "! no sound .xlsx")
	add("a name in CDATA.xlsx", names("Bo", "<![CDATA[B & O]]>"), "Ann 1, B & O 1, Cy 1 | header 1")
	add("a letter as a reference.xlsx", names("Bo", "&#134071;田_x000D_"), "Ann 1, 𠮷田 1, Cy 1 | header 1")
	add("cells that have no place.xlsx", names(` r="A3"`, "", ` r="3"`, ""), three)
	add("an empty cell far away.xlsx", names(`<c r="A4"`, `<c r="XFD4" s="1"></c><c r="A4"`), three)
	add("two cells in one place.xlsx", names(bo, bo+`</c><c r="A3"`+bo), "! no sound .xlsx")
	add("two rows in one place.xlsx", names(`3"`, `2"`), "! no sound .xlsx")
	add("a hidden row that is the first.xlsx", workbook("A", strings.SplitAfterN(sheet("", "", "~Ann", "Bo"), "</row>", 3)[2]),
		"? hidden 3", Answers{Header: new(0)})
	add("a row with no height.xlsx", names(`r="3"`, `r='3' ht='0'`), "? hidden 3")
	add("a hidden row that counts.xlsx", names(`r="3"`, `r="3" hidden="true"`), three+" | hidden row 3", Answers{Rest: "keep"})
	column := workbook("A", sheet("Name,Weight", "Ann,1", "Bo,3")+`</sheetData><cols><col min="2" max="2" hidden="1"/></cols>`)
	add("a hidden column.xlsx", column, "? tickets")
	add("a hidden column that counts.xlsx", column, annAndBo+" | header 1 | hidden column 2", Answers{Tickets: "2"})
	add("ditto marks around a short row.csv", "name,weight,town\nAnn,1,Oslo\nBo,2,\"\nCy,1\n\nDi,\"\nEd,1,Lima\n", "? cells 3")
	add("ditto marks after no tickets.csv", "name,weight,town\nAnn,1,Oslo\nBo,0,\"\nCy,1,\"\n", "? cells 3")
	add("an address of two lines.csv", "name,address,weight\nAnn,\"1 Road\nTown, NY\",1\nBo,,3\n", annAndBo+" | header 1")
	add("bytes that an encoding lacks.csv", "name,note\nAnn,\x81\x8d\n", "Ann 1 | header 1", Answers{Encoding: "windows-1252"})
	add("a bad bet, left out.txt", "Ticket\nT1 4\nT2 66\nT3 5\n", "T1 4 1, T3 5 1 | header 1, bet 3", oneOfNine, Answers{Rest: "drop"})
}

var oneOfNine = draw.Rules{Method: draw.Drums, Drums: []draw.Drum{{Count: 1, Range: draw.Range{Min: 1, Max: 9}}}}

func addShown(add adder) {
	styled := func(style string, rows ...string) string {
		return workbook("A", strings.ReplaceAll(sheet(rows...), `s="0"`, `s="`+style+`"`))
	}
	spelt := func(number string, rows ...string) string {
		return workbook("A", strings.ReplaceAll(sheet(rows...), "<v>3<", "<v>"+number+"<"))
	}
	add("an East Asian date for tickets.xlsx", styled("5", "Name,Weight", "Ann,46024"), "? weight 2")
	add("a time for tickets.xlsx", styled("8", "Name,Weight", "Ann,2"), "? weight 2")
	add("days.xlsx", styled("2", "Name", "46024", "46025.5"), "2026-01-02 1, 2026-01-03 12:00:00 1 | header 1")
	add("a date among teams.xlsx", styled("2", "Name", "Ajax", "46024", "Porto"), "? odd 3")
	add("codes.xlsx", styled("6", "Ticket", "7", "1234"), "A-007 1, A-1234 1 | header 1")
	add("codes in two parts.xlsx", styled("7", "Ticket", "7", "12345"), "00-07 1, 123-45 1 | header 1")
	add("tickets that are shown with a unit.xlsx", styled("4", "Name,Weight", "Ann,1", "Bo,3"), annAndBo+" | header 1", Answers{Tickets: "2"})
	add("tickets that are shown as a code.xlsx", styled("6", "Name,Lose", "Ann,1", "Bo,3"), "? tickets")
	add("weights that are shown as a code.xlsx", styled("6", "Name,Weight", "Ann,1", "Bo,3"), annAndBo+" | header 1")
	add("tickets that are shown with more digits.xlsx", styled("10", "Name,Weight", "Ann,3"), "? hidden 2")
	add("tickets that are not shown.xlsx", styled("9", "Name,Weight", "Ann,3"), "Ann 3 | header 1 | hidden row 2", Answers{Rest: "keep"})
	add("a name that is shown as another.xlsx", names(`"A3"`, `"A3" s="9"`), "? hidden 3")
	addFormats(add)
	addPaints(add)
	add("tickets that were computed.xlsx", spelt("2.9999999999999996", "Name,Weight", "Ann,1", "Bo,3"), annAndBo+" | header 1")
	add("a number as Java spells it.xlsx", spelt("1.234568E7", "Ticket", "3"), "12345680 1 | header 1")
	add("a bet as Java spells it.xlsx", spelt("3.0", "T1,3"), "T1 3 1", oneOfNine)
}

// addFormats has a row for each format, which is that of its name in column A, or of its tickets in column B.
func addFormats(add adder) {
	addEach := func(name, column string, isHidden bool, formats ...string) {
		rows := strings.Split("Name,Weight\n"+many(len(formats), "%s,5000"), "\n")
		cells, codes, styles := sheet(rows[:1+len(formats)]...), "", "<xf/>"
		var entrants, hidden []string
		for i, format := range formats {
			id, isBuiltIn := strings.CutPrefix(format, "number ")
			if !isBuiltIn {
				id = fmt.Sprint(164 + i)
				codes += fmt.Sprintf(`<numFmt numFmtId="%s" formatCode="%s"/>`, id, html.EscapeString(format))
			}
			styles += fmt.Sprintf(`<xf numFmtId="%s"/>`, id)
			cell := fmt.Sprintf(`"%s%d"`, column, i+2)
			cells = strings.Replace(strings.Replace(cells, cell+` s="0"`, cell, 1), cell, fmt.Sprintf(`%s s="%d"`, cell, i+1), 1)
			entrants, hidden = append(entrants, strings.Replace(rows[i+1], ",", " ", 1)), append(hidden, fmt.Sprint(" | hidden row ", i+2))
		}
		want := strings.Join(entrants, ", ") + " | header 1"
		if isHidden {
			want += strings.Join(hidden, "")
		}
		add(name, workbookWith("<numFmts>"+codes+"</numFmts><cellXfs>"+styles+"</cellXfs>", "A", cells), want, Answers{Rest: "keep"})
	}
	const accounts = `_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)`
	addEach("formats that disguise tickets.xlsx", "B", true, `0,`, `#,##0,`, `#,,`, `0,.0`, `0.0,`, `0"."000`, `"."0`, `"0."0`,
		`[<100]0;"5"`, `[<100]0;[<1000]0;`, `[<100]0;d`, `#,##0"00"`, `#,##09`, `#,##0"００"`, `"."#,##0`, `0*0`, `[$9-409]0`,
		`GeneralGeneral`, `0;0;"5"`, `0.0E+0`, `0%`, "number 9")
	addEach("words that may scale tickets.xlsx", "B", true, `0" thousand"`, `#,##0" Tsd"`, `0万`, `0[$k-409]`, `General`)
	addEach("a word for some numbers.xlsx", "B", true, `[=5]0" thousand";0`)
	addEach("a unit and its plural.xlsx", "B", false, `[=1]0" entry";0" entries"`, `#,##0" entries"`)
	addEach("a German plural.xlsx", "B", false, `[=1]0" Los";0" Lose"`, `#,##0" Lose"`)
	addEach("words that begin alike.xlsx", "B", true, `#,##0" mille"`, `#,##0" millions"`)
	addEach("formats that show tickets.xlsx", "B", false, `General`, `#,##0`, `0.00`, `#,##0" sold"`, `#\ ##0`, `"No."0`, `@`,
		`[=1]0" ticket";0" tickets"`, `#,##0.00\ [$€-407];[Red]\-#,##0.00\ [$€-407]`, `"Fr. "#,##0`, `0;;`, accounts, "number 3")
	addEach("formats that disguise a name.xlsx", "A", true, `"Not "@`, `@" Jr"`, `@@`, `0;"Not "@`, `0;0;0;@\2`)
	addEach("formats that show a name.xlsx", "A", false, `@`, `m/d/yy;@`, `" "@`, `0,`, accounts)
}

// addWriters has one table as three programs save it. Its last row is of formulas, which only LibreOffice calculates.
// The workbook of openpyxl has ISO dates, and a chart on a tab of its own.
func addWriters(add adder) {
	const three = "𠮷田 花子 1, Lund & Sons 2, A-007 7"
	for _, name := range []string{"openpyxl.xlsx", "xlsxwriter.xlsx"} {
		file := string(must(os.ReadFile("testdata/" + name)))
		add(name, file, "? formula 5")
		add("settled "+name, file, three+" | header 1, formula 5", Answers{Rest: "drop"})
	}
	add("libreoffice.xlsx", string(must(os.ReadFile("testdata/libreoffice.xlsx"))), three+", Dee Poe 3 | header 1")
}
