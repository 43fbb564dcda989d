package importer

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

type classVector struct {
	Drums []draw.Drum
	Drawn [][]int64
	Bets  map[string]string
}

func classVectors() (games []classVector) {
	must(0, json.Unmarshal(must(os.ReadFile("../../docs/vectors/classes.json")), &games))
	return games
}

func TestEachBetGetsItsClass(t *testing.T) {
	for _, game := range classVectors() {
		lotto := NewLotto(draw.Rules{Drums: game.Drums})
		for bet, want := range game.Bets {
			class, err := lotto.ClassOf(bet, draw.Result{Drums: game.Drawn})
			if class.String() != want || (err == nil) != (want != "") || lotto.HasClass(want) != (want != "") {
				t.Errorf("%q is of the class %q, not %q: %v", bet, want, class, err)
			}
		}
		if wrong := filter(strings.Fields("4 03 2+2 1+1+1 3/2 1/11 -1 six"), lotto.HasClass); wrong != nil {
			t.Errorf("%v has the classes %q", game.Drums, wrong)
		}
	}
}

func TestABetIsFoundOnlyByItsWholeTicket(t *testing.T) {
	bets := []string{"A-10 1 2", `"A-1",3,4`, "a-1: 5 6", "1 7 8"}
	list := must(draw.ReadList(strings.NewReader(strings.Join(bets, "\n")), draw.Layout{Format: draw.Text}))
	for ticket, want := range map[string][]string{" a-1 ": bets[1:3], "1": bets[3:], "A": nil} {
		if got := FindTicket(list, ticket); !slices.Equal(got, want) {
			t.Errorf("%q finds %q", ticket, got)
		}
	}
}

// Whatever an import keeps has no bet twice, and each is of one of the game's classes, or of none.
func FuzzBets(f *testing.F) {
	games := classVectors()
	for i, game := range games {
		for bet := range game.Bets {
			f.Add(uint(i), bet+"\n"+strings.ToLower(bet)+"\n"+strings.ReplaceAll(bet, " ", "\u3000")+"\n"+strings.ToLower(bet))
		}
	}
	f.Fuzz(func(t *testing.T, choice uint, file string) {
		game := games[choice%uint(len(games))]
		rules, source := draw.Rules{Method: draw.Drums, Drums: game.Drums}, Source{Data: []byte(file)}
		r, err := Import(source, Answers{Rest: "keep"}, rules)
		if err == nil && count(r.Doubts, Doubt.IsOfRow) == len(r.Doubts) {
			r, err = Import(source, Answers{Rest: "keep", Drop: each(r.Doubts, func(d Doubt) int { return d.Rows[0] })}, rules)
		}
		if err != nil || len(r.Doubts) > 0 {
			return
		} else if _, err := r.List(); err != nil && strings.Contains(err.Error(), "on line") {
			t.Fatal(err)
		}
		lotto := NewLotto(rules)
		for _, bet := range r.Entrants {
			if class, err := lotto.ClassOf(bet.Name, draw.Result{Drums: game.Drawn}); (err == nil) != lotto.HasClass(class.String()) {
				t.Errorf("%q is of the class %q: %v", bet.Name, class, err)
			}
		}
	})
}
