package importer

import (
	"testing"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// passes reports whether a checker with these answers is told that the file is that of a draw among the others.
func passes(file, drawn string, given Answers) bool {
	plan := planOf(must(Import(Source{"a.csv", []byte(drawn)}, Answers{}, draw.Rules{})), draw.Rules{})
	found, _ := Match(Source{"a.csv", []byte(file)}, given, plan)
	return found != nil && found.Unagreed(given) == nil
}

const drawn = "name,weight\nAmy Oka,2\nBen Silva,1\nCai Wei,2\nDee Levi,1\nEd Novak,2\nFay Khan,1\nGil Rao,2\nHal Orr,1\n"

func TestAnEntrantWhoWasNotDrawnNeedsTheCheckersWord(t *testing.T) {
	for file, given := range map[string]Answers{
		drawn + "Zoe,2\n":     {Drop: []int{10}},
		drawn + "Zoe Kim,\n":  {Rest: "drop"},
		drawn + "amy oka,5\n": {Repeats: "once"},
		"Zoe Kim,2\n" + drawn: {Drop: []int{1}},
	} {
		if passes(file, drawn, Answers{}) || !passes(file, drawn, given) {
			t.Errorf("%q must pass only with %+v", file, given)
		}
	}
	if !passes("Club draw\n"+drawn+"#N/A,0\nYhteensä,12\n", drawn, Answers{}) {
		t.Error("a file with a title and a total does not pass")
	}
}

func TestAnEntrantWhoLooksLikeASumIsNotPassedOver(t *testing.T) {
	if known.Bug(t, "LM2", "was not drawn") {
		return
	}
	if passes(drawn+"Zoe Kim,500\n", drawn, Answers{}) {
		t.Error("a file passes with an entrant who was not drawn")
	}
}

func TestARowThatLooksLikeAnEntrantIsAskedAbout(t *testing.T) {
	if known.Bug(t, "LM1", "with no question") {
		return
	}
	for _, file := range []string{"name\nMorning Shift\n" + seven, drawn + "Nord Seite,5\n"} {
		if r := must(Import(Source{"a.csv", []byte(file)}, Answers{}, draw.Rules{})); len(r.Doubts) == 0 {
			t.Errorf("with no question, %s", outcome(r))
		}
	}
}
