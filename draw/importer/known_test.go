package importer

import (
	"fmt"
	"testing"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

func TestAHeadingAmongTheNamesIsNotDrawnUnasked(t *testing.T) {
	if known.Bug(t, "LM1", "drawn unasked") {
		return
	}
	if r := must(Import(Source{"a.txt", []byte(seven + "Evening Shift\nHal Orr\nIda Ng\n")}, Answers{}, draw.Rules{})); r.File() != nil && len(r.Entrants) == 10 {
		t.Error("a heading is drawn unasked")
	}
}

func TestAPlanDoesNotConfirmAGuessAtAPrivateColumn(t *testing.T) {
	if known.Bug(t, "KB6", "confirms the guess") {
		return
	}
	hashOf := func() any {
		return must(Import(Source{"a.csv", []byte("Name,Member\nAnn Lee,yes\nBo Wu,no\n")}, Answers{}, draw.Rules{})).Layout.Source
	}
	if published, guessed := hashOf(), hashOf(); published == guessed {
		t.Error("the plan's source confirms the guess")
	}
}

func TestARowInWhiteIsNotDrawnUnasked(t *testing.T) {
	if r := must(Import(Source{"a.xlsx", []byte(withWhiteRow())}, Answers{}, draw.Rules{})); r.File() != nil {
		t.Error("a row that nobody can see is drawn unasked")
	}
}

func TestAFileThatAnEarlierPlanMisreadIsNotCalledFalse(t *testing.T) {
	source := Source{"a.txt", []byte("Zoë Lee\nBob Ray\nCy Day\n")}
	plan := planOf(must(Import(source, Answers{Encoding: "macintosh"}, draw.Rules{})), draw.Rules{})
	if plan.Entrants.Reading = ""; verdictOn(source, plan) == "false" {
		t.Error("the organiser's own file is called false")
	}
}

// In 200 kB, each rare encoding gets too few tries to come to these columns.
func TestALargeFileThatAnEarlierPlanMisreadIsNotCalledFalse(t *testing.T) {
	if known.Bug(t, "PH14", "is called false") {
		return
	}
	source := Source{"a.csv", []byte("First name,Last name\nZoë,Lee\n")}
	for i := range 2000 {
		source.Data = fmt.Appendf(source.Data, "Ann%047d,Ray%047[1]d\n", i)
	}
	answers := Answers{Encoding: "macintosh", Names: []string{"2", "1"}}
	plan := planOf(must(Import(source, answers, draw.Rules{})), draw.Rules{})
	if plan.Entrants.Reading = ""; verdictOn(source, plan) == "false" {
		t.Error("the organiser's own file is called false")
	}
}
