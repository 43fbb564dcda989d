package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The page is held to the same cases, by web/test/lists.test.js. A case has its file as text, or as bytes
// with one character for each, and perhaps what the organiser has chosen of the layout.
func TestAListIsReadRightlyOrRefusedOrAskedAbout(t *testing.T) {
	var cases []struct {
		Name, Text, Bytes, Outcome string
		Chosen                     draw.Layout
	}
	if err := json.Unmarshal(chaintest.Must(os.ReadFile("testdata/lists.json")), &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		file := []byte(c.Text)
		for _, r := range c.Bytes {
			file = append(file, byte(r))
		}
		f := listFlags{
			path: filepath.Join(t.TempDir(), c.Name), format: string(c.Chosen.Format), encoding: c.Chosen.Encoding,
			nameColumns: c.Chosen.NameColumns, weightColumn: c.Chosen.WeightColumn,
		}
		if err := os.WriteFile(f.path, file, 0o644); err != nil {
			t.Fatal(err)
		}
		given := map[string]bool{
			"format": f.format != "", "encoding": f.encoding != "",
			"name-column": f.nameColumns != nil, "weight-column": f.weightColumn != "",
		}
		if got := outcomeOfReading(f.read(func(flag string) bool { return given[flag] })); got != c.Outcome {
			t.Errorf("%s, with %+v: got %q, want %q", c.Name, c.Chosen, got, c.Outcome)
		}
	}
}

func outcomeOfReading(list *draw.List, doubts []doubt, err error) string {
	if err != nil {
		return "refused"
	} else if len(doubts) == 0 {
		return fmt.Sprintf("%d entrants, %d tickets, from %s to %s",
			list.Len(), ticketsIn(list), list.Name(0), list.Name(list.Len()-1))
	}
	outcome := "asks:"
	for _, d := range doubts {
		outcome += " " + d.kind
	}
	return outcome
}
