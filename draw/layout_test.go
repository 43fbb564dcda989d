package draw

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
)

func (v *vectors) addSpreadsheets() {
	// The encoding and the separator of each are what a guess must find.
	add := func(name string, layout Layout, file string, line int, entrants ...entrant) {
		v.addListIn(name, layout, file, line, entrants...)
		v.Lists[len(v.Lists)-1].Guessed = &Layout{Format: layout.Format, Encoding: layout.Encoding, Separator: layout.Separator}
	}
	table := func(separator, weight string, names ...string) Layout {
		return Layout{Format: CSV, Separator: separator, NameColumns: names, WeightColumn: weight}
	}
	add("German Excel", Layout{Format: CSV, Encoding: Windows1252, Separator: ";", NameColumns: []string{"Vorname", "Nachname"}, WeightColumn: "lose"},
		"Nachname;Vorname;Lose;Stra\xdfe\r\nM\xfcller;Zo\xeb;2;\"Weg 1; hinten\x81\"\r\n;;;\r\nO\x92Neil;\x8aimon;5;A, B\r\nCher;;1;\r\n", 0,
		entrant{"Zoë Müller", 2}, entrant{"Šimon O’Neil", 5}, entrant{"Cher", 1})
	add("semicolons after a byte order mark", table(";", ""), "\ufeff\r\nname;weight\r\nLee, Zoë;3\r\n", 0, entrant{"Lee, Zoë", 3})
	add("tabs, with empty fields", table("\t", "", "Email"), "\tEmail\tweight\t\n\t \"a@b\" \t2\t\nx\tc@d\t1\ty\n", 0, entrant{"a@b", 2}, entrant{"c@d", 1})
	add("imported", Layout{Format: CSV, WeightColumn: "weight", Source: [32]byte{31: 1}}, "name,weight\nAnn,2\nBo,1\n", 0, entrant{"Ann", 2}, entrant{"Bo", 1})
	add("imported as stated", Layout{Format: CSV, WeightColumn: "weight", Source: [32]byte{31: 1},
		Reading: "separator=comma header=1 names=2 tickets=3 seed=none drop=4"}, "name,weight\nAnn,2\nBo,1\n", 0, entrant{"Ann", 2}, entrant{"Bo", 1})
	add("bars", table("|", ""), "name|town\nAnn|Oslo\n", 0, entrant{"Ann", 1})
	add("a comma in a title", table(";", "", "Last, first"), "Last, first;town\nLee, Ann;Oslo\n", 0, entrant{"Lee, Ann", 1})
	add("semicolons in a quoted title", table("", ""), "\"a;b;c\",name\n1,Ann\n", 0, entrant{"Ann", 1})
	add("other columns than name and weight", table("", "tickets", "id"), "name,weight,id,tickets\nAnn,60,a1,2\n", 0, entrant{"a1", 2})
	add("a chosen column is missing", table(";", "", "Email"), "\nname;weight\nAnn;1\n", 2)
	add("a chosen weight is missing", table("", "tickets"), "name,weight\nAnn,1\n", 1)
	add("a chosen title is there twice", table("", "", "id"), "id,ID\n1,2\n", 1)
	add("one column for name and weight", table("", "id", "id"), "id\n1\n", 1)
	add("one name column twice", table("", "", "id", "ID"), "id\n1\n", 1)
	add("two files with chosen columns joined", table("", "", "a", "b"), "a,b\n1,2\na,b\n", 3)
	add("joined names that repeat", table("", "", "a", "b"), "a,b\nAnn B,Lee\nAnn,B Lee\n", 3)
	add("a joined name that is empty", table("", "", "a", "b"), "a,b,c\n,,1\n", 2)
	add("a decimal comma", table(";", ""), "name;weight\nAnn;1,5\n", 2)
	add("UTF-8 with a damaged line", Layout{Format: Text}, "Zo\xeb\nZoë Lee\n", 1)
	add("a byte order mark before Windows-1252", Layout{Format: Text}, "\ufeffAnn\nZo\xeb\n", 2)
	windows := Layout{Format: Text, Encoding: Windows1252}
	add("a byte that Windows-1252 lacks", windows, "Ann\nB\x81o\n", 2)
	add("UTF-16 is not Windows-1252", windows, "\xfe\xff\x4e\x2d", 1)
	v.addListIn("a byte order mark is not Windows-1252", windows, "\ufeffAnn\n", 1)

	file, name := []byte("x"), "x"
	for c := 0x80; c <= 0xFF; c++ {
		if r := charmap.Windows1252.DecodeByte(byte(c)); printable([]byte(string(r))) == nil {
			file, name = append(file, byte(c)), name+string(r)
		}
	}
	add("all of Windows-1252", windows, string(file), 0, entrant{name, 1})
}

func TestAListMustBeReadAsItsPlanSays(t *testing.T) {
	read := func(layout Layout) *List { return must(ReadList(strings.NewReader("name\nAnn\n"), layout)) }
	p := must(commit(Rules{Method: Shuffle}, read(Layout{Format: CSV, Separator: ";"})))
	if err := p.CheckList(read(Layout{Format: CSV})); class(err) != "invalid" {
		t.Errorf("got %v", err)
	}
}
