package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

const readingsPath = "../../docs/vectors/readings.json"

// verdictOn returns "bound", "unbound", "false" or "unknown".
func verdictOn(source Source, plan *draw.Plan) string {
	switch found, _, err := Find(source, Answers{}, plan); {
	case errors.Is(err, ErrCannotTell):
		return "unknown"
	case err != nil:
		return "false"
	case !found.IsBoundBy(plan):
		return "unbound"
	}
	return "bound"
}

func wideTable(rows int) string {
	text := "Id,Buyer,Town,Street,Phone,Shop,Note,Email\n"
	for i := range rows {
		text += fmt.Sprintf("k%d,Buyer %[1]d,Ely,High Street,p%[1]d,North,some words,b%[1]d@example.org\n", i)
	}
	return text
}

func TestEachPlanAndFileHasItsVerdict(t *testing.T) {
	var lines [][]byte
	// Each want is the verdict with the plan's statement, and then for the same plan as an earlier release made it.
	add := func(name, file string, answers Answers, game draw.Rules, given map[string]string) {
		plan := planOf(must(Import(Source{name, []byte(file)}, answers, game)), game)
		type item struct {
			Base64   []byte `json:"base64"`
			Stated   string `json:"stated"`
			Unstated string `json:"unstated"`
		}
		var items []item
		unstated := draw.Plan{Rules: game, Entrants: new(*plan.Entrants)}
		unstated.Entrants.Reading = ""
		for other, want := range given {
			source := Source{name, []byte(other)}
			got := item{source.Data, verdictOn(source, plan), verdictOn(source, &unstated)}
			if got.Stated+" "+got.Unstated != want {
				t.Errorf("%s as %.200q: got %s %s, want %s", name, other, got.Stated, got.Unstated, want)
			}
			items = append(items, got)
		}
		slices.SortFunc(items, func(a, b item) int { return bytes.Compare(a.Base64, b.Base64) })
		lines = append(lines, must(json.Marshal(map[string]any{
			"name": name, "base64": []byte(file), "answers": answers, "game": game, "entrants": plan.Entrants, "given": items,
		})))
	}
	with := func(file string, changes ...string) string { return strings.NewReplacer(changes...).Replace(file) }

	file := "First,Middle,Last\nAnn,B,Lee\nBob,C,Ray\nCy,D,Day\n"
	add("three name columns.csv", file, Answers{Header: new(1), Names: []string{"First", "Middle", "Last"}}, draw.Rules{},
		map[string]string{
			file: "bound unknown", with(file, ",", ";", "\n", "\r\n"): "bound unknown", with(file, "Ray", "Roy"): "false false",
			with(file, "Middle", "Other"): "unbound false", "name,weight\nAnn B Lee,1\nBob C Roy,1\nCy D Day,1\n": "false false",
		})
	file = "First name,Middle name,Last name\nAnn,B,Lee\nBob,C,Ray\nCy,D,Day\n"
	add("only known titles.csv", file, Answers{Names: []string{"3", "1", "2"}}, draw.Rules{}, map[string]string{
		file: "bound unknown", with(file, "Ray", "Roy"): "false unknown", file + "Di,E,Fox\n": "false false",
	})
	file = "Name,Tickets\nAnn Lee,2\nStaff Member,1\nBob Ray,3\nCy Day,1\n"
	add("a dropped row.csv", file, Answers{Tickets: "2", Drop: []int{3}}, draw.Rules{}, map[string]string{
		file: "bound unknown", with(file, "Staff Member", "Zoe Kim"): "unbound false", with(file, "Ray,3", "Ray,4"): "false false",
		with(file, "Ann Lee,2\n", "Ann Lee,2\n\n"): "unknown unknown", file + "Zoe Kim,1\n": "false false",
	})
	file = "Team,Seed\nLions,2\nTigers,1\nBears,\nWolves,\n"
	add("seeds.csv", file, Answers{Seed: "Seed", Rest: "keep"}, draw.Rules{Method: draw.Bracket}, map[string]string{
		file: "bound bound", with(file, "Lions,2", "Lions,"): "bound bound", with(file, "Tigers,1", "Tigers,3"): "false false",
	})
	file = "Ann Lee\nBob Ray\nCy Day\n"
	add("names.txt", file, Answers{}, draw.Rules{}, map[string]string{
		file: "bound bound", with(file, "Ray", "Roy"): "false false", with(file, "Ray", "R\xe9y"): "unknown unknown",
	})
	file = "Name\n\xf1\xce\xc1 Lee\nBob Ray\nCy Day\n"
	add("an encoding that is not offered.csv", file, Answers{Encoding: "KOI8-R"}, draw.Rules{}, map[string]string{
		file: "bound unknown", with(file, "\xf1\xce\xc1", "Яна"): "bound bound", with(file, "Ray", "Roy"): "false unknown",
	})
	book := func(name, tail string) string {
		return workbook("Ward 7", sheet("Di"), "Empty", "", "Ward 9", sheet("Name", "Ann", "Staff", name, "Cy")+tail)
	}
	add("a second sheet.xlsx", book("Bo", ""), Answers{Sheet: "Ward 9", Drop: []int{3}}, draw.Rules{}, map[string]string{
		book("Bo", ""): "bound unknown", book("Bo", " "): "unbound unknown", book("Zed", ""): "false unknown",
	})
	rows := func(names ...string) string { return sheet(append([]string{"Name"}, names...)...) }
	file = workbook("A", rows("Ann", "Bo", "Cy"))
	add("one sheet.xlsx", file, Answers{}, draw.Rules{}, map[string]string{
		file: "bound bound", file[:len(file)/2]: "false false",
		workbook("A", rows("Ann", "Zed", "Cy")): "false false", workbook("A", rows("Ann", "Cy")): "false false",
	})
	file = workbook("A", rows("Ann", "Bo", "Cy", "Di", "Ed", "Fay", "Gil", "Hal", "Ivy"))
	add("one sheet with a dropped row.xlsx", file, Answers{Drop: []int{6}}, draw.Rules{}, map[string]string{
		file: "bound unknown", workbook("A", rows("Ann", "Bo", "Cy", "Di", "Ed", "Fay", "Gil", "Hal", "Ivy")+" "): "unbound unknown",
	})
	file = "Name\nAnn Lee x2\nBob Ray x3\nCy Day\n"
	add("tickets in the names.csv", file, Answers{Tickets: InName}, draw.Rules{}, map[string]string{
		file: "bound false", "\n" + file: "bound false", with(file, "x3", "x4"): "false false", // no earlier release read these
	})
	file = "Zoë Lee\nBob Ray\nCy Day\n"
	add("UTF-8 that was read as Windows-1252.txt", file, Answers{Encoding: "windows-1252"}, draw.Rules{},
		map[string]string{file: "bound bound", with(file, "Ray", "Roy"): "false false"})
	for _, encoding := range []string{"macintosh", "windows-1251", "gbk"} {
		add("UTF-8 that was read as "+encoding+".txt", file, Answers{Encoding: encoding}, draw.Rules{},
			map[string]string{file: "bound unknown", with(file, "Ray", "Roy"): "false false"})
	}
	file = "Name,Town\nZoë Lee,Ely\nStaff Member,Ayr\nCy Day,Rye\n"
	add("the same with a dropped row.csv", file, Answers{Encoding: "windows-1252", Names: []string{"1"}, Drop: []int{3}},
		draw.Rules{}, map[string]string{file: "bound unknown"})
	file = "Name\n" + seven + "Zoë Lee\nStaff Member\nHal Orr\nIda Ng\nJo Poe\nKit Roe\nLu Sim\nMo Tan\n"
	add("a rare encoding with a dropped row.txt", file, Answers{Encoding: "macintosh", Drop: []int{10}},
		draw.Rules{}, map[string]string{file: "bound unknown", with(file, "Orr", "Ott"): "false false"})
	file = "Club draw\nTeam,Town\nLions,Ely\nBYE,Ayr\nBears,Rye\nWolves,Ware\n"
	add("a title and a bye that count.csv", file, Answers{Names: []string{"1"}, Keep: []int{1, 4}},
		draw.Rules{Method: draw.Bracket}, map[string]string{file: "bound unknown"})
	file = "T1 4\nT2 5\nT3 6\n"
	add("a bet left out.txt", file, Answers{Drop: []int{2}}, draw.Rules{Method: draw.Integers, Count: 1, Range: &draw.Range{Max: 9}},
		map[string]string{file: "bound unknown", with(file, "T2 5", "T2 6"): "unbound false", file + "T4 7\n": "false false"})
	file = "Name,Tickets\n" + strings.Repeat("#N/A,1\n", 400) + "Ann,2\nBo,7\n"
	add("more rows left out than a plan has room for.csv", file, Answers{Tickets: "2", Rest: "drop"}, draw.Rules{},
		map[string]string{file: "bound bound"})

	vectors := slices.Concat([]byte("[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]\n"))
	if *update {
		must(0, os.WriteFile(readingsPath, vectors, 0o644))
	} else if !bytes.Equal(vectors, must(os.ReadFile(readingsPath))) {
		t.Error("the vectors are out of date; run the tests with -update")
	}
}

// statedAlone returns what one import gives, with no search, by the answers that a plan states.
func statedAlone(source Source, plan *draw.Plan) *Result {
	s := &search{source: source, plan: plan, says: parseStatement(plan.Entrants.Reading), tries: 1}
	if s.says != nil && s.says.sheet > 0 {
		s.tries++ // the first finds the sheets' names
	}
	if !s.fromStatement() {
		return nil
	}
	return s.result
}

func TestALargeFileIsReadAsItsPlanStates(t *testing.T) {
	source := Source{"a.csv", []byte(wideTable(5000))}
	plan := planOf(must(Import(source, Answers{Names: []string{"Email"}, Tickets: None, Rest: "keep"}, draw.Rules{})), draw.Rules{})
	if want := "separator=comma header=1 names=8 tickets=none seed=none"; plan.Entrants.Reading != want {
		t.Errorf("the plan states %q", plan.Entrants.Reading)
	} else if statedAlone(source, plan) == nil || verdictOn(source, plan) != "bound" {
		t.Error("the file is not read as its plan states")
	}
}

func TestWrongAnswersDoNotMakeATrueFileFalse(t *testing.T) {
	source := Source{"a.csv", []byte("name,weight\nAnn Lee,2\nBob Ray,3\nCy Day,1\n")}
	plan := planOf(must(Import(source, Answers{}, draw.Rules{})), draw.Rules{})
	plan.Entrants.Reading = ""
	for _, wrong := range []Answers{{Header: new(2)}, {Drop: []int{3}}, {Drop: []int{9}}, {Encoding: "utf-16le"}} {
		if _, _, err := Find(source, wrong, plan); err != nil {
			t.Errorf("%+v: %v", wrong, err)
		}
	}
}

func TestACrookedStatementHidesNoRow(t *testing.T) {
	source := Source{"a.csv", []byte(drawn)}
	plan := planOf(must(Import(source, Answers{Drop: []int{4}}, draw.Rules{})), draw.Rules{})
	found, _, err := Find(source, Answers{}, plan)
	if err != nil || !slices.Contains(found.LeftOut, LeftOut{4, "Cai Wei | 2", "dropped", "the organiser left it out"}) {
		t.Fatalf("the row is not shown: %v, %v", found, err)
	}
	honest := *plan.Entrants
	for _, lie := range []string{"", "separator=comma header=1 names=1 tickets=2 seed=none", "sheet=9 drop=99", "later=1"} {
		if plan.Entrants.Reading = lie; verdictOn(source, plan) != "unknown" {
			t.Errorf("with %q the file is %s", lie, verdictOn(source, plan))
		}
	}
	plan.Entrants.Reading, plan.Entrants.Source = honest.Reading, [32]byte{}
	if got := verdictOn(source, plan); got != "unbound" {
		t.Errorf("with no source, a file with a dropped row is %s", got)
	}
}

// Whatever a plan states, a file passes only with the plan's own list.
func FuzzStatement(f *testing.F) {
	source := Source{"a.csv", []byte("Club,draw\n" + drawn)}
	plan := planOf(must(Import(source, Answers{Drop: []int{1, 4}}, draw.Rules{})), draw.Rules{})
	for _, text := range []string{plan.Entrants.Reading, "sheet=2 drop=many", "encoding=big5 separator=tab decimal=point"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		plan.Entrants.Reading = text
		if found := statedAlone(source, plan); found != nil && len(found.Entrants)+len(found.LeftOut) != 10 {
			t.Errorf("%q gives %s", text, outcome(found))
		}
	})
}
