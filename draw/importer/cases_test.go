package importer

import (
	"archive/zip"
	"bytes"
	"fmt"
	"strings"

	"golang.org/x/text/encoding/htmlindex"

	"tallyglass.example/tallyglass/draw"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encoded(label, text string) string {
	return must(must(htmlindex.Get(label)).NewEncoder().String(text))
}

// workbook takes each sheet's name and then its rows, as XML. It has two shared strings. Style 1 is bold, 2, 3 and 5 are dates,
// 4 has a unit, 6 and 7 are codes, 8 is a time, and 9 and 10 disguise a cell.
func workbook(sheets ...string) string {
	return workbookWith(`<numFmts><numFmt numFmtId="164" formatCode="dd\.mm"/><numFmt numFmtId="165" formatCode="[Red]0&quot; sold&quot;"/>`+
		`<numFmt numFmtId="166" formatCode="&quot;A-&quot;000"/><numFmt numFmtId="167" formatCode="00\-00"/>`+
		`<numFmt numFmtId="168" formatCode=";;;&quot;Zed&quot;"/><numFmt numFmtId="169" formatCode="0&quot;00&quot;"/></numFmts>`+
		`<fonts><font><b val="0"/></font><font><b/></font></fonts><cellXfs><xf/><xf fontId="1"/><xf numFmtId="14"/><xf numFmtId="164"/>`+
		`<xf numFmtId="165"/><xf numFmtId="56"/><xf numFmtId="166"/><xf numFmtId="167"/><xf numFmtId="46"/><xf numFmtId="168"/><xf numFmtId="169"/></cellXfs>`, sheets...)
}

func workbookWith(styles string, sheets ...string) string {
	const office = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
	const main = ` xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"`
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	add := func(name, text string) {
		fmt.Fprint(must(archive.CreateHeader(&zip.FileHeader{Name: name})), text)
	}
	relation := func(id any, kind, target string) string {
		return fmt.Sprintf(`<Relationship Id="r%v" Type="%s/%s" Target="%s"/>`, id, office, kind, target)
	}
	relations := func(name, text string) {
		add(name, `<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">`+text+`</Relationships>`)
	}
	names, parts := "", relation("s", "sharedStrings", "sharedStrings.xml")
	for i := 0; i < len(sheets); i += 2 {
		names += fmt.Sprintf(`<sheet name="%s" sheetId="%d" r:id="r%d"/>`, sheets[i], i+1, i)
		parts += relation(i, "worksheet", fmt.Sprintf("worksheets/sheet%d.xml", i+1))
		rows, after, _ := strings.Cut(sheets[i+1], "</sheetData>")
		add(fmt.Sprintf("xl/worksheets/sheet%d.xml", i+1), "<worksheet"+main+"><sheetData>"+rows+"</sheetData>"+after+"</worksheet>")
	}
	relations("_rels/.rels", relation(0, "officeDocument", "xl/workbook.xml"))
	relations("xl/_rels/workbook.xml.rels", parts)
	add("xl/workbook.xml", "<workbook"+main+` xmlns:r="`+office+`"><sheets>`+names+"</sheets></workbook>")
	add("xl/sharedStrings.xml", "<sst"+main+"><si><t>Zoë &amp; Co</t></si><si><r><t>Bo </t></r><r><t>Wu</t></r></si></sst>")
	add("xl/styles.xml", "<styleSheet"+main+">"+styles+"</styleSheet>")
	archive.Close()
	return file.String()
}

// sheet takes rows with commas between their cells. $0 is a shared string, and a row that begins with ~ is hidden.
func sheet(rows ...string) (xml string) {
	for i, cells := range rows {
		cells, isHidden := strings.CutPrefix(cells, "~")
		xml += fmt.Sprintf(`<row r="%d"%s>`, i+1, map[bool]string{true: ` hidden="1"`}[isHidden])
		for k, cell := range strings.Split(cells, ",") {
			xml += fmt.Sprintf(`<c r="%c%d"`, 'A'+k, i+1)
			switch {
			case cell == "":
				xml += "/>"
			case isNumber(cell):
				xml += ` s="0"><v>` + cell + "</v></c>"
			case cell[0] == '$':
				xml += ` t="s"><v>` + cell[1:] + "</v></c>"
			case cell[0] == '#':
				xml += ` t="e"><f>NA()</f><v>` + cell + "</v></c>"
			default:
				xml += ` t="inlineStr"><is><t>` + cell + "</t></is></c>"
			}
		}
		xml += "</row>"
	}
	return xml
}

// weights returns a table whose entrants are named by letters. A 0 is an empty row.
func weights(numbers ...int) string {
	text := "name,weight\n"
	for i, number := range numbers {
		if number > 0 {
			text += fmt.Sprintf("%c,%d", 'A'+i, number)
		}
		text += "\n"
	}
	return text
}

const (
	annAndBo = "Ann 1, Bo 3"
	seven    = "Amy Oka\nBen Silva\nCai Wei\nDee Levi\nEd Novak\nFay Khan\nGil Rao\n"
	allSeven = "Amy Oka 1, Ben Silva 1, Cai Wei 1, Dee Levi 1, Ed Novak 1, Fay Khan 1, Gil Rao 1"
)

// eachCase gives each file with its right result: the entrants and then the rows left out, or the doubts, or a part of
// the refusal.
func eachCase(add func(name, file, want string, choices ...any)) {
	addForms(add)
	addHeaders(add)
	addSections(add)
	addTickets(add)
	addAmounts(add)
	addSums(add)
	addNames(add)
	addGames(add)
	addWorkbooks(add)
	addEnds(add)
	addRivals(add)
	addUnseen(add)
	addShown(add)
	addWriters(add)
	addRoles(add)
	addGroups(add)
	addTyped(add)
	addGenerated(add)
}

type adder = func(name, file, want string, choices ...any)

func addForms(add adder) {
	for _, form := range [][2]string{
		{"commas", "name,weight\nAnn,1\nBo,3\n"}, {"semicolons", "Name;Weight\r\nAnn;1\r\nBo;3\r\n;\r\n"},
		{"tabs", "NAME\tWEIGHT\nAnn\t1\nBo\t3"}, {"bars", "name|weight\nAnn|1\nBo|3\n"},
		{"lone returns", "name,weight\rAnn,1\rBo,3\r"}, {"a byte order mark", "\ufeffname,weight\nAnn,1\nBo,3\n"},
		{"UTF-16", encoded("utf-16le", "\ufeffname\tweight\r\nAnn\t1\r\nBo\t3\r\n")},
		{"big-endian UTF-16", encoded("utf-16be", "\ufeffname,weight\nAnn,1\nBo,3\n")},
		{"padded quotes", "\"name\", \"weight\"\n\"Ann\" , \"1\" \n Bo\u00a0,3\n"},
		{"empty columns", ",name,,weight,\n,Ann,,1,\n\n,Bo,,3,\n"},
		{"line breaks in cells", "name,address,weight\nAnn,\"1 Road\nTown\",1\nBo,\"2 \"\"Way\"\"\r\n\r\nCity\",3\n"},
	} {
		add(form[0]+".csv", form[1], annAndBo+" | header 1")
	}
	add("a pasted table", "name,weight\nAnn,1\nBo,3\n", annAndBo+" | header 1")
	add("a named separator.csv", "sep=;\nname;weight\nAnn;1\nBo;3\n", annAndBo+" | title 1, header 2")
	add("rows count as in a spreadsheet.csv", "name,note\n\nAnn,\"a\nb\"\n\n#REF!,c\n", "? error 5")
	add("a quote in a name.csv", "name,weight\nAl \"Ace\" Wu,1\n\"Lee, Bo\",3\n", `Al "Ace" Wu 1, Lee, Bo 3 | header 1`)
	add("an open quote.csv", "name,weight\nAnn,1\n\"Bo,3\nCy,1\n", "! row 3: a quote")
	add("an open quote after one in a name.csv", "name,note\nAl \"Ace,\"x\nBo,y\n", "! row 2: a quote")
	add("text after a quote.csv", "name,weight\n\"Ace\" Wu,1\nBo,3\n\"Cy\",1\n", "! row 2: a quote")
	add("a comma in a name.csv", "name\nAnn\nLee, Bo\nCy\n", "? cells 3")
	western, japanese := encoded("windows-1252", "Ann\nZoë O’Hara\n"), encoded("shift_jis", "氏名\n山田花子\n")
	add("another encoding.txt", western, "? encoding 2")
	add("a named encoding.txt", western, "Ann 1, Zoë O’Hara 1", Answers{Encoding: "windows-1252"})
	add("Shift JIS.csv", japanese, "? encoding 1")
	add("Shift JIS, named.csv", japanese, "山田花子 1 | header 1", Answers{Encoding: "shift_jis"})
	add("an unknown encoding.txt", western, "! no encoding", Answers{Encoding: "ebcdic"})
	add("rich text.txt", "{\\rtf1\nAnn\\\n}", "! no plain text")
	add("an old workbook.xls", "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1\x00\x00", "! no plain text")
	add("nothing.txt", "\n \n", "! no entrants")
	add("only a header.csv", "name,weight\n", "! no entrants")
	add("surname first.txt", "Lee, Ann\nWu, Bo\n", "? separator 1")
	add("surname first, as lines.txt", "Lee, Ann\nWu, Bo\n", "Lee, Ann 1, Wu, Bo 1", Answers{Separator: None})
	add("tickets on some lines.txt", "Ann\nBo,3\nCy\nDi\n", "? separator 2")
}

func addHeaders(add adder) {
	add("names.txt", seven, allSeven)
	add("teams.txt", "Real Madrid\nAjax\nPorto\nCeltic\nMilan\nLyon\nSchalke04\n",
		"Real Madrid 1, Ajax 1, Porto 1, Celtic 1, Milan 1, Lyon 1, Schalke04 1")
	add("no header.csv", seven, "? header 1")
	add("no header, as said.csv", seven, allSeven, Answers{Header: new(0)})
	add("no header over two columns.csv", "Ann,Lee\nBo,Wu\n", "? header 1, names")
	add("two columns, joined.csv", "Ann,Lee\nBo,Wu\n", "Ann Lee 1, Bo Wu 1", Answers{Header: new(0), Names: []string{"1", "2"}})
	add("pasted cells", "Ann\t1\nBo\t3\n", "? header 1, tickets")
	add("an entrant named as a title.csv", "Ann,a@b.org\nBo,c@d.org\n", "? header 1", Answers{Names: []string{"Ann"}})
	add("unknown titles.csv", "Osallistuja;Arvat\nAnn;1\nBo;3\n", "? header 1, tickets")
	add("titles that are named.csv", "Osallistuja;Arvat\nAnn;1\nBo;3\n", annAndBo+" | header 1",
		Answers{Names: []string{"osallistuja"}, Tickets: "Arvat"})
	add("a title that is not there.csv", "name,weight\nAnn,1\n", "! 0 columns have the title", Answers{Tickets: "Lose"})
	add("a title above the header.csv", "Entrants,\n\nname,weight\nAnn,1\nBo,3\n", annAndBo+" | title 1, header 3")
	add("an entrant above the header.csv", "Cy,2\nname,weight\nAnn,1\nBo,3\n", "? title 1")
	add("a title above one column.csv", "Club draw\nName\nAnn\nBo\n", "? title 1, end 4")
	add("two files joined.csv", "name,weight\nAnn,1\nName,Weight\nBo,3\n", annAndBo+" | header 1, header 3")
	add("first and last names.csv", "First name,Last name,Town\nAnn,Lee,Oslo\n", "Ann Lee 1 | header 1")
	add("a name and a surname.csv", "Name,Surname\nAnn,Lee\nBo,Wu\n", "? names")
	add("a known title above names.txt", "Customer name\n"+seven, allSeven+" | header 1")
	for _, title := range []string{"Club draw 2031", "Osallistujat", "Who has entered:", "Summer fete", "Winter Raffle", "Summer Fair\n"} {
		add("the title "+strings.TrimSpace(title)+".txt", title+"\n"+seven, "? odd 1")
	}
	add("two lines of titles.txt", "Club draw 2031\nDrawn on 1 May\nAnn\nBo\nCy\n", "? odd 1, odd 2")
	add("a title in Chinese.txt", "春季抽奖活动参加者名单\n王芳\n李伟\n张小明\n刘洋\n", "? odd 1")
	add("a title above addresses.txt", "Adresse\na@b.org\nc@d.org\n", "? odd 1")
	for _, footer := range []string{"(7 rows)", "Yhteensä 7", "Exported yesterday", "-----"} {
		add("the footer "+footer+".txt", seven+footer, "? odd 8")
	}
	add("a footer under a table.csv", "name,town\nAnn,Oslo\nBo,Lima\nConfidential\n", "? odd 4")
	add("a count under a table.csv", "name,town\nAnn,Oslo\nBo,Lima\nCy,Pune\nAnzahl,3\n", "? odd 5")
}

func addSections(add adder) {
	const three, ten = "Hal Orr\nIda Ng\nJo Park\n", seven + "Hal Orr\nIda Ng\nJo Park\n"
	for _, pair := range [][2]string{{"Class A:", "Class B:"}, {"Table 1", "Table 2"}, {"STAFF", "OUR GUESTS"}} {
		add("the heading "+pair[0]+".txt", pair[0]+"\n"+seven+pair[1]+"\n"+three, "? odd 1, odd 9")
	}
	for _, line := range []string{"## Late Comers", "Page 1 of 2", "Seite 1/2", "0", "Late Comers:"} {
		add("in the middle, "+line+".txt", seven+line+"\n"+three, "? odd 8")
	}
	add("headings in a table.csv", "name,town\nYear One\nAnn,Oslo\nBo,Lima\nYear Two\nCy,Pune\nDi,Kobe\n", "? odd 2, odd 5")
	add("towns that are missing.csv", "name,town\nAnn,Oslo\nBo\nCy,Pune\nDi\nEd,Kobe\nFay,Lima\n",
		"Ann 1, Bo 1, Cy 1, Di 1, Ed 1, Fay 1 | header 1")
	add("two lines set apart.txt", "Oak School\nSpring Fair\n\n"+ten, "? odd 1, odd 2")
	add("a price set apart.csv", weights(2, 1, 2, 1, 2, 1, 2, 1, 0, 2), "? odd 11")
	add("an empty row between names.txt", strings.Replace(seven, "Dee", "\nDee", 1), allSeven)
	add("a title in Japanese.txt", "抽選会参加者一覧\n山田太郎\n佐藤花子\n鈴木一郎\n高橋健\n", "? odd 1")
	add("ditto marks.csv", "name,town\nAnn,Oslo\nBo,\"\nCy,\"\nDi,Lima\n", "? cells 3")
	add("stray quotes in one column.csv", "name\n\"Ann\nBo\nCy\"\nDi\n", "? cells 2")
	add("a comma and a line break in a cell.csv", "name,address\nAnn,\"1 Road,\nTown\"\n", "Ann 1 | header 1")
	add("capitals that change letters.txt", "Jörg Weiß\nİpek Işık\nJÖRG WEISS\nipek ışık\n", "? repeats 3 4")
	add("a Japanese name with no space.txt", "山田\u3000太郎\n佐藤 花子\n山田太郎\n", "? repeats 3")
}

func addAmounts(add adder) {
	for _, form := range []string{"$%d.00", "%d,50 €", "%d kr", "CHF %d", "%d tickets"} {
		sum := map[bool]int{true: 181, false: 180}[strings.Contains(form, ",50")] // three halves more
		add("amounts as "+form+".csv", fmt.Sprintf("Name;Paid\nAnn;"+form+"\nBo;"+form+"\nCy;"+form+"\nAll;"+form, 50, 20, 110, sum),
			"? "+map[bool]string{true: "tickets, "}[strings.HasPrefix(form, "%d ")]+"sum 5")
	}
	add("a balance.csv", "Name,Paid\nAnn,50\nBo,(20)\nCy,-5\nDi,40\nSaldo,65\n", "? sum 6", Answers{Tickets: None})
	add("tickets in the lines.txt", "Ann: 5\nBo: 2\nCy: 10\nAlle: 17\n", "? tickets, sum 4")
	add("numbered names.txt", "No 1\nNo 2\nNo 3\nNo 4\n", "No 1 1, No 2 1, No 3 1, No 4 1")
	add("a stale total.csv", weights(5, 2, 10, 1, 4, 20, 3, 1, 40), "? sum 10")
	add("a count at the top.csv", weights(10, 2, 2, 1, 20, 5, 2, 1, 1, 5, 2), "? sum 2")
}

func addTickets(add adder) {
	add("formatted tickets.csv", "name,weight\nAnn,2.00\nBo,\"1,200\"\nCy,1 000\nDi,３\nEd,\"12,34,567\"\nFay,2.5E+01\n",
		"Ann 2, Bo 1200, Cy 1000, Di 3, Ed 1234567, Fay 25 | header 1")
	add("continental tickets.csv", "name;weight\nAnn;120,00\nBo;1.200\nCy;1.234,0\n", "Ann 120, Bo 1200, Cy 1234 | header 1")
	add("a mark that may be either.csv", "name;weight\nAnn;2.000\nBo;1\n", "? decimal 2")
	add("a named decimal mark.csv", "name;weight\nAnn;2.000\nBo;1\n", "Ann 2, Bo 1 | header 1", Answers{Decimal: "."})
	odd := "name,weight\nAnn,1\nBo,0\nCy,\nDi,1.5\nEd,-1\nFay,#DIV/0!\nGil,9007199254740992\n"
	add("tickets that are no count.csv", odd, "? weight 4, weight 5, weight 6, weight 7, weight 8")
	add("such rows, answered.csv", odd, "Ann 1, Cy 1 | header 1, zero 3, weight 5, weight 6, weight 7, weight 8",
		Answers{Keep: []int{4, 5}, Rest: "drop"})
	add("a column of counts.csv", "Name,Ticket count\nAnn,1\nBo,3\n", "? tickets")
	add("a column of counts in Finnish.csv", "Name,Arpoja\nAnn,1\nBo,2\nCy,3\n", "? tickets")
	add("numbers that are no tickets.csv", "id,name,phone\n7,Ann,0401234\n8,Bo,0409999\n9,Cy,0405555\n",
		"Ann 1, Bo 1, Cy 1 | header 1")
	add("kilograms.csv", "Name,Weight\nAnn,61\nBo,74\n", "Ann 1, Bo 1 | header 1", Answers{Tickets: None})
	add("a row that is not there.csv", "name\nAnn\n", "! row 9 is empty", Answers{Drop: []int{9}})
}

func addSums(add adder) {
	for _, c := range []struct {
		name, rows string
		numbers    []int
	}{
		{"a total", "4", []int{2, 3, 5}},
		{"a total at the top", "2", []int{11, 1, 3, 2, 5}},
		{"a total sorted in", "4", []int{2, 1, 9, 1, 3, 2}},
		{"a total and the money", "8 9", []int{1, 2, 3, 1, 2, 3, 12, 60}},
		{"the money and a total", "6 7", []int{1, 2, 1, 3, 35, 7}},
		{"only the money", "7", []int{1, 2, 1, 3, 1, 20}},
		{"a total and an average", "6 7", []int{1, 2, 3, 2, 8, 2}},
		{"subtotals", "4 7", []int{70, 20, 90, 15, 75, 90}},
		{"subtotals above their groups", "2 5", []int{9, 4, 5, 7, 1, 2, 4}},
		{"small subtotals and a total", "4 7 8", []int{1, 1, 2, 1, 2, 3, 5}},
		{"a group of one", "5 7 10", []int{2, 1, 2, 5, 3, 3, 1, 3, 4}},
		{"subtotals of subtotals", "4 7 8 11 14 15 16", []int{5, 7, 12, 9, 8, 17, 29, 6, 5, 11, 7, 7, 14, 25, 54}},
		{"one subtotal after a gap", "8", []int{3, 9, 1, 0, 20, 25, 45, 2, 7}},
	} {
		add(c.name+".csv", weights(c.numbers...), "? sum "+strings.ReplaceAll(c.rows, " ", ", sum "))
	}
	for _, honest := range [][]int{{1, 1, 2}, {1, 2, 3}, {1, 2, 3, 1, 2, 3}, {1, 3, 1, 2, 1, 1}, {5, 5, 5, 5}, {2, 3, 5, 1, 5, 4}} {
		var want []string
		for i, weight := range honest {
			want = append(want, fmt.Sprintf("%c %d", 'A'+i, weight))
		}
		add(fmt.Sprint("honest ", honest, ".csv"), weights(honest...), strings.Join(want, ", ")+" | header 1")
	}
	total := "name,weight\nAnn,1\nBo,3\nΣύνολο,4\n"
	add("a total, left out.csv", total, annAndBo+" | header 1, dropped 4", Answers{Drop: []int{4}})
	add("a total, kept.csv", total, annAndBo+", Σύνολο 4 | header 1", Answers{Keep: []int{4}})
	add("a total with no name.csv", "name,weight\nAnn,1\nBo,3\n,4\n", "? name 4")
	add("a price among the totals.csv", "name,weight\nAnn,2\nBo,1\nCy,3\nSold,6\nPrice,2.50\nRaised,15\n", "? sum 5, weight 6, sum 7")
	add("a stale total.csv", "name,weight\nAnn,1\nSubtotal,2\nBo,3\n", "? sum 3")
	add("a total of another column.csv", "name;paid\nAnn;2,50\nBo;5,00\nCy;2,50\nKokku;10,00\n", "? sum 5", Answers{Tickets: None})
}

func addNames(add adder) {
	add("any script.txt", "مهر\u200cآرا\nDi ❤\ufe0f\nक्\u200dष\n山田\u3000花子\n", "مهر\u200cآرا 1, Di ❤\ufe0f 1, क्\u200dष 1, 山田\u3000花子 1")
	add("what cannot be seen.txt", "\u200eAnn\u00a0 Lee\u200b\nBo\u200c\n", "Ann Lee 1, Bo 1")
	add("a control character.txt", "Ann\nB\x07o\nCy\n", "? name 2")
	add("error cells.csv", "name\nAnn\n#N/A\n#WERT!\n#NOM?\n#1 fan\nNULL\nBo\n", "? error 3, error 4, error 5, error 7")
	add("formulas.txt", "Ann\n=1+1\n@bo\n+4\n-x\na;b\nCy\n", "Ann 1, =1+1 1, @bo 1, +4 1, -x 1, a;b 1, Cy 1")
	tickets, inCases := "name\nAnn\nBo\nBo\nBo\n", "Élan\nBo\nélan\nÉLAN\n"
	add("a row for each ticket.csv", tickets, "? repeats 4 5")
	add("rows as tickets.csv", tickets, annAndBo+" | header 1, repeat 4, repeat 5", Answers{Repeats: "add"})
	add("each name once.csv", tickets, "Ann 1, Bo 1 | header 1, repeat 4, repeat 5", Answers{Repeats: "once"})
	add("equal names are never apart.csv", tickets, "? repeats 4 5", Answers{Repeats: "apart"})
	add("a name in three cases.txt", inCases, "? repeats 3 4")
	add("cases held apart.txt", inCases, "Élan 1, Bo 1, élan 1, ÉLAN 1", Answers{Repeats: "apart"})
	add("cases in Greek and Russian.txt", "Νικος\nВера\nΝΙΚΟΣ\nвера\n", "? repeats 3 4")
	add("names that look alike.txt", "Ann\n\u0410nn\nZoë\nZoe\u0308\nAnn\u200b\n", "? repeats 2 4 5")
	add("an address in two cases.csv", "name,email\nAnn,a@b.org\nBo,c@d.org\nA. Lee,A@B.org\n", "? address 4")
}

func addGames(add adder) {
	bracket, seeded := draw.Rules{Method: draw.Bracket}, draw.Rules{Method: draw.Bracket, Seeds: 2}
	teams := "Team,Seed\nElks,\nOwls,2\nBYE,\nBats,3\nRams,1\n"
	add("seeds.csv", teams, "Rams 1, Owls 1, Bats 1, Elks 1 | header 1, bye 4", seeded)
	add("seeds that the draw lacks.csv", teams, "? seed", bracket)
	add("seeds under another title.csv", "Team,Setzplatz\nElks,2\nOwls,1\n", "? seed", seeded)
	add("too few seeds.csv", "Team,Seed\nElks,\nOwls,1\nBats,\n", "! only 1 rows have a seed", seeded)
	add("a tie of seeds.csv", "Team,Seed\nElks,2\nOwls,1\nBats,2\n", "! rows 2 and 4 have the same seed", seeded)
	add("byes.txt", "Elks\nBye\nOwls\n(bye 2)\n", "Elks 1, Owls 1 | bye 2, bye 4", bracket)
	add("a bye in a raffle.txt", "Elks\nBye\nOwls\n", "? odd 2")
	add("weights in a bracket.csv", "Name,Weight\nAnn,61\nBo,74\n", "Ann 1, Bo 1 | header 1", bracket)

	drum := func(count uint64, min, max int64, distinct bool) draw.Drum {
		return draw.Drum{Count: count, Range: draw.Range{Min: min, Max: max, Distinct: distinct}}
	}
	game := func(drums ...draw.Drum) draw.Rules { return draw.Rules{Method: draw.Drums, Drums: drums} }
	lotto := game(drum(3, 1, 9, true), drum(1, 1, 2, true))
	add("bets.txt", "T-1 1 2 3 + 1\nT-2,9,8,07,2\nT-3 4-5-6 1\n", "T-1 1 2 3 + 1 1, T-2,9,8,07,2 1, T-3 4-5-6 1 1", lotto)
	add("bad bets.txt", "Ticket Numbers\nT1 1 2 3 1\nt1 4 5 6 1\nT2 1 2 3\nT3 1 2 3 4 1\nT4 1 1 2 1\nT5 1 2 10 1\nT6 1 2 3 3\nT7 1 2 x 1\n=T 1 2 3 1\n",
		"? header 1, bet 3, bet 4, bet 5, bet 6, bet 7, bet 8, bet 9, name 10", lotto)
	add("a bet twice.txt", "T1 1 2 3 1\nT1 1 2 3 1\n", "? bet 2", lotto, Answers{Rest: "keep"})
	ofEighty := game(drum(20, 1, 80, true))
	add("a keno's stakes.csv", "Ticket,Stake,N1,N2\nK1,2,3,11\nK2,10,5,9\n", "? header 1, bet 2, bet 3", ofEighty)
	add("a keno's total.csv", "K1,3,11\nK2,5,9\nYhteensä,2\n", "? bet 3", ofEighty)
	add("a keno's dates.csv", "K1,9/1/27,3,11\n", "? bet 1", ofEighty)
	add("a keno's bet with no ticket.txt", "K1 3 11\n12 30\nK3 5 9\n", "? bet 2", ofEighty)
	const stakes = "Ticket,Stake,N1,N2\nK1,2,3,11\nK2,10,5,9\n"
	addKeno := func(name, text, want string, drop ...int) { add(name, text, want, ofEighty, Answers{Drop: drop}) }
	addKeno("stakes between tabs.tsv", strings.ReplaceAll(stakes, ",", "\t"), "? header 1, bet 2, bet 3")
	addKeno("stakes between spaces.txt", "Beleg Einsatz Zahl 1 Zahl 2\nK1 2 3 11\n", "? bet 1, bet 2")
	addKeno("stakes beside numbers.txt", "Ticket Stake Numbers\nK1 2 3 11\n", "? header 1, bet 2")
	addKeno("stakes after no title.csv", stakes[len("Ticket"):], "? header 1, bet 2, bet 3")
	addKeno("stakes below a date.csv", "2027-01-09 keno\n"+stakes, "? header 1, bet 2, bet 3, bet 4")
	addKeno("an empty ticket.xlsx", workbook("A", sheet("101,3,11", ",12,30", "103,5,9")), "? bet 2")
	addKeno("no ticket among long ones.txt", "100001 3 11\n12 30\n100003 5 9\n", "? bet 2")
	addKeno("a total among codes.txt", "7KQAZ 3\nAB3KD 5\nTOTAL 2\nX1 4\nX2 6\nSumme 2\n", "? bet 3, bet 6")
	addKeno("a keno's codes.txt", "7KQ 3\nXWM 5\nA93 12\n", "7KQ 3 1, XWM 5 1, A93 12 1")
	addKeno("a keno's ordinals.csv", "Ticket,1st,2nd,3rd\nK1,3,11,17\n", "K1,3,11,17 1 | dropped 1", 1)
	addKeno("a keno's title.txt", "Friday night keno\nK1 3 11\n", "K1 3 11 1 | dropped 1", 1)
	add("a sound keno.csv", "Ticket,N1,N2,N3\n1,3,11, 4\n2,5,,\n", "1,3,11, 4 1, 2,5,, 1 | header 1", ofEighty, Answers{Rest: "drop"})
	ofLotto := func(l draw.Lotto, drums ...draw.Drum) draw.Rules {
		return draw.Rules{Method: draw.Drums, Drums: drums, Lotto: l}
	}
	staked, ofNine := ofLotto(draw.Lotto{Stakes: true}, drum(20, 1, 80, true)), drum(2, 1, 9, true)
	system, withStars := ofLotto(draw.Lotto{System: 4}, ofNine), ofLotto(draw.Lotto{System: 4, Stakes: true}, ofNine, ofNine)
	add("a staked keno's dates.csv", "K1,9/1/27,3,11,x2\nK2,3,11 x2\n", "? bet 1", staked)
	add("a staked keno's lines.csv", "Ticket,Line,N1,N2,Stake\nK1,1,3,11,x2\n", "? header 1, bet 2", staked)
	add("a sound staked keno.csv", "Ticket,N1,N2,Stake\nK1,3,11,x2\n", "? header 1", staked)
	add("system bets and stakes.csv", "Ticket,N1,N2,Stake\nK1,3,4,2\nK2,3,4,\n", "? header 1, bet 2", system)
	add("system bets and lines.xlsx", workbook("A", sheet("Ticket,Line,N1,N2", "K1,1,3,4")), "? header 1, bet 2", system)
	add("system bets and dates.csv", "K1,9/1,3,4\nK2,3,4,5\nK3;3 4\n", "? bet 1", system)
	add("a system in the second drum.txt", "K1 1 2 + 3 4 5 x1\nK2 1 2 3 + 4 5 x1\n", "? bet 1", withStars)
	add("sound system bets.csv", "Ticket,N1,N2,N3,Star1,Star2,Stake\nK1,1,2,3,4,5,x1\n", "? header 1", withStars)
	add("keno.txt", "T1 80\nT2 1 2 3 4\nT3\n", "? bet 3", game(drum(20, 1, 80, true)))
	add("digits.txt", "T1 0 0 7\n", "T1 0 0 7 1", draw.Rules{Method: draw.Integers, Count: 3, Range: &draw.Range{Max: 9}})
	add("bets.xlsx", workbook("A", sheet("T1,1,2,3,1")), "T1 1 2 3 1 1", lotto)
}

func addWorkbooks(add adder) {
	list := sheet("Club draw", "", "Name,Weight,Town", "$0,1,Oslo", "$1,3.0,Lima")
	add("a workbook.xlsx", workbook("Empty", "", "List", list), "Zoë & Co 1, Bo Wu 3 | title 1, header 3")
	two := workbook("Notes", sheet("Name", "Cy"), "List", list)
	add("two sheets.xlsx", two, "? sheet")
	add("a named sheet.xlsx", two, "Cy 1 | header 1", Answers{Sheet: "Notes"})
	add("a sheet that is not there.xlsx", two, "! no sheet", Answers{Sheet: "Other"})
	add("errors and sums.xlsx", workbook("A", sheet("Name,Weight", "Ann,2", "#N/A,3", "Bo,1", "Wszystko,6")), "? error 3, sum 5")
	add("an error alone.xlsx", workbook("A", sheet("Name", "Ann", "#REF!", "Bo")), "? error 3")
	shifts := func(changes ...string) string {
		rows := sheet("Name,Weight", "Early Birds,1", "Ann Lee,2", "Bo Wu,7", "Cy Rao,1", "Nord Seite,3", "Di Orr,3", "Ed Poe,1")
		return workbook("Other", "", "A", strings.NewReplacer(changes...).Replace(rows+"</sheetData>"))
	}
	const all = "Early Birds 1, Ann Lee 2, Bo Wu 7, Cy Rao 1, Nord Seite 3, Di Orr 3, Ed Poe 1 | header 1"
	add("a bold heading.xlsx", shifts(`"A2"`, `"A2" s="1"`), "? odd 2")
	add("a merged heading.xlsx", shifts("</sheetData>", `</sheetData><mergeCells><mergeCell ref="A2:B2"/></mergeCells>`), "? odd 2")
	add("a sum of some rows.xlsx", shifts(`"B6" s="0">`, `"B6"><f>B3+B5</f>`, `"B4" s="0">`, `"B4"><f>2+5</f>`), "? odd 6")
	add("all bold and computed.xlsx", shifts(` t="in`, ` s="1" t="in`, "<v>", "<f>C1</f><v>"), all)
	add("dates for tickets.xlsx", shifts(`"B3" s="0"`, `"B3" s="2"`, `"B4" s="0"`, `"B4" s="3"`), "? weight 3, weight 4")
	hidden := workbook("Other", "", "A", sheet("Name", "Ann", "~Bo", "Cy"))
	add("a hidden row.xlsx", hidden, "? hidden 3")
	add("a hidden row, left out.xlsx", hidden, "Ann 1, Cy 1 | header 1, hidden 3", Answers{Rest: "drop"})
	add("a cell far away.xlsx", workbook("A", `<row r="999999"><c r="XFD999999"><v>1</v></c></row>`), "! 10,000,000 cells")
	add("half a workbook.xlsx", two[:len(two)/2], "! no sound .xlsx")
	add("a damaged letter.xlsx", strings.Replace(hidden, "Ann", "Amy", 1), "! no sound .xlsx")
	add("a fault in a sheet.xlsx", workbook("A", sheet("Name", "Ann")+"<<row/>"), "! no sound .xlsx")
	add("a row that is not closed.xlsx", workbook("A", sheet("Name", "Ann")+`<row r="3"><c r="A3">`), "! no sound .xlsx")
	var bomb bytes.Buffer
	archive := zip.NewWriter(&bomb)
	must(archive.CreateRaw(&zip.FileHeader{Name: "xl/a.xml", UncompressedSize64: maxUnpacked + 1}))
	archive.Close()
	add("too much once unpacked.xlsx", bomb.String(), "! 256 MiB")
}
