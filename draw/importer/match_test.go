package importer

import (
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

// passes reports whether a checker with these answers is told that the file is that of a draw from the other.
func passes(file, drawn string, given Answers) bool {
	plan := planOf(must(Import(Source{"a.csv", []byte(drawn)}, given.With(Answers{Rest: "drop"}), draw.Rules{})), draw.Rules{})
	found, _ := Match(Source{"a.csv", []byte(file)}, given, plan)
	return found != nil && found.IsBoundBy(plan)
}

const drawn = "name,weight\nAmy Oka,2\nBen Silva,1\nCai Wei,2\nDee Levi,1\nEd Novak,2\nFay Khan,1\nGil Rao,2\nHal Orr,1\n"

func TestAnEntrantWhoWasNotDrawnNeverPasses(t *testing.T) {
	for _, base := range []string{drawn, "Club draw\n" + drawn + "#N/A,0\nYhteensä,12\n"} {
		resaved := "sep=;\n\n" + strings.NewReplacer(",", " ;", "\n", ";\r\n").Replace(base)
		for _, given := range []Answers{{}, {Rest: "drop", Repeats: "once"}} {
			if !passes(base, base, given) || !passes(resaved, base, given) || !passes(drawn, base, given) {
				t.Errorf("%q does not pass for itself", base)
			}
			for _, row := range []string{"Zoe,2\n", "Zoe Kim,\n", "Zoe Kim,0\n", "amy oka,5\n", "Zoe Kim\n", "#N/A,2\n"} {
				if passes(base+row, base, given) || passes(row+base, base, given) {
					t.Errorf("%q passes with %q", base, row)
				}
			}
		}
	}
}

func TestAnEntrantWhoLooksLikeASumIsNotPassedOver(t *testing.T) {
	if passes(drawn+"Zoe Kim,500\n", drawn, Answers{}) || passes(drawn+"Zoe Kim,12\n", drawn+"Total,12\n", Answers{}) {
		t.Error("a file passes with an entrant who was not drawn")
	}
}

func TestAPlanBindsTheColumnsAndSheetsThatAreLeftOut(t *testing.T) {
	book := func(name string) string { return workbook("A", sheet("Name", "Ann", "Bo"), "B", sheet(name)) }
	table := func(name string) string { return "Name,Email\nT1,Ann\nT2," + name }
	for _, file := range []func(string) string{book, table} {
		if given := (Answers{Sheet: "A"}); !passes(file("Cy"), file("Cy"), given) || passes(file("Zoe"), file("Cy"), given) {
			t.Errorf("only %.40q must pass for itself", file("Cy"))
		}
	}
}

func withWhiteRow() string {
	const styles = `<fonts><font/><font><color rgb="FFFFFFFF"/></font></fonts><cellXfs><xf/><xf fontId="1"/></cellXfs>`
	return workbookWith(styles, "A", strings.Replace(sheet("Name", "Ann", "Bo", "Cy"), `"A3"`, `"A3" s="1"`, 1))
}

func TestAWorkbookThatLooksDifferentDoesNotPass(t *testing.T) {
	for change, file := range map[string]string{
		"a hidden row":      names(`r="3"`, `r="3" hidden="1"`),
		"a row in white":    withWhiteRow(),
		"a row of formulas": workbook("A", sheet("Name", "Ann", "Bo", "Cy")+`<row><c><f>"Zed"</f></c></row>`),
	} {
		if passes(file, names(), Answers{}) {
			t.Errorf("the plan's workbook passes with %s", change)
		}
	}
	if !passes(names(), names(), Answers{}) || !passes("Name\nAnn\nBo\nCy\n", names(), Answers{}) {
		t.Error("the plan's own workbook, or its list, does not pass")
	}
}

// Each file is also a sound list of teams, so no importer can tell that the row is a heading or a sum.
func TestARowThatLooksLikeAnEntrantIsShownAndCanBeLeftOut(t *testing.T) {
	for file, row := range map[string]Entry{"name\nMorning Shift\n" + seven: {2, "Morning Shift", 1}, drawn + "Nord Seite,5\n": {10, "Nord Seite", 5}} {
		r := must(Import(Source{"a.csv", []byte(file)}, Answers{}, draw.Rules{}))
		if !slices.Contains(r.Entrants, row) || !strings.Contains(string(r.File()), row.Name) {
			t.Errorf("%+v is not shown in %s", row, outcome(r))
		}
		r = must(Import(Source{"a.csv", []byte(file)}, Answers{Drop: []int{row.Row}}, draw.Rules{}))
		if strings.Contains(string(r.File()), row.Name) || r.LeftOut[1].Row != row.Row {
			t.Errorf("%+v is not left out of %s", row, outcome(r))
		}
	}
}

func TestAWorkbookThatWasSavedAgainIsNotCalledFalse(t *testing.T) {
	lotto := draw.Rules{Method: draw.Integers, Count: 2, Range: &draw.Range{Max: 9}}
	for rows, rules := range map[string]draw.Rules{
		sheet("Name", "Ann", "Bo", "Cy"):            {},
		sheet("T1,1,2", "T2,3,4", "T3,5,6", "T4,7"): lotto,
	} {
		own := must(Import(Source{"a.xlsx", []byte(workbook("A", rows))}, Answers{Drop: []int{4}}, rules))
		plan, again := planOf(own, rules), Source{"a.xlsx", []byte(workbook("A", rows+" "))}
		if found, _ := Match(again, Answers{}, plan); found == nil || found.IsBoundBy(plan) {
			t.Errorf("a workbook of %s must hold the list, and not pass", own.Description)
		}
		plan.Entrants.Source, plan.Entrants.Reading = own.cells, "" // as an earlier release has it
		other := Source{"a.xlsx", []byte(workbook("A", strings.NewReplacer("Cy", "Di", "T4", "T5").Replace(rows)))}
		if found, _ := Match(other, Answers{}, plan); found != nil {
			t.Errorf("a workbook of %s with other cells than its plan binds is not false", own.Description)
		}
	}
}
