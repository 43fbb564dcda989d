package importer

import (
	"fmt"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

func TestTicketsThatDifferOnlyInCaseAreNotMergedUnasked(t *testing.T) {
	game := draw.Rules{Method: draw.Drums, Drums: []draw.Drum{{Count: 2, Range: draw.Range{Min: 1, Max: 9, Distinct: true}}}}
	game.Lotto.Lines = true
	for _, between := range []int{0, betsAtOnce} {
		var file strings.Builder
		file.WriteString("B7 1 2\naX 1 2\naX 3 4\n")
		for i := range between {
			fmt.Fprintf(&file, "C%d 1 2\n", i)
		}
		file.WriteString("B7 3 4\nAx 5 6\n")
		for want, answers := range []Answers{{Keep: []int{between + 5}}, {}} {
			small := must(Import(Source{"a.txt", []byte(file.String())}, answers, game)).Doubts
			large := CheckBets(must(draw.Names{Names: strings.Split(strings.TrimSpace(file.String()), "\n")}.List()), answers, game)
			for _, doubts := range [][]Doubt{small, large} {
				if len(doubts) != want || strings.Count(fmt.Sprint(doubts), "written otherwise on row 2") != want {
					t.Errorf("with %d bets between and %v kept, the doubts are %v", between, answers.Keep, doubts)
				}
			}
		}
	}
}

func TestAStratumDoesNotTakeALongerNameUnasked(t *testing.T) {
	source := Source{"a.csv", []byte("County,Batch,Ballots\nNorth,1,120\nNorth East,1,85\nSouth West,1,400\n")}
	game := draw.Rules{Method: draw.Sample, Strata: []draw.Stratum{{Name: "North", Count: 2}, {Name: "South West", Count: 2}}}
	for want, keep := range [][]int{{3}, nil} {
		doubts := must(Import(source, Answers{Names: []string{"County", "Batch"}, Tickets: "Ballots", Keep: keep}, game)).Doubts
		if len(doubts) != want || strings.Count(fmt.Sprint(doubts), `in the stratum "North"`) != want {
			t.Errorf("with %v kept, the doubts are %v", keep, doubts)
		}
	}
}
