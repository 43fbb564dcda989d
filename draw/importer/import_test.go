package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

var update = flag.Bool("update", false, "write the vectors again")

const vectorsPath = "../../docs/vectors/imports.json"

// A vector leaves out all wording, but for a part of a refusal.
type vector struct {
	Name    string      `json:"name"`
	Text    *string     `json:"text,omitempty"`
	Base64  []byte      `json:"base64,omitempty"`
	Answers Answers     `json:"answers,omitzero"`
	Game    *draw.Rules `json:"game,omitempty"`

	Error   string      `json:"error,omitempty"`
	Doubts  [][]any     `json:"doubts,omitempty"`
	LeftOut [][]any     `json:"left_out,omitempty"`
	Kept    [][]any     `json:"kept,omitempty"`
	Hidden  []string    `json:"hidden,omitempty"`
	Plain   string      `json:"plain,omitempty"`
	Root    string      `json:"root,omitempty"`
	Source  beacon.Hash `json:"source,omitzero"`
	Reading string      `json:"reading,omitempty"`
}

func outcome(r *Result) string {
	if len(r.Doubts) > 0 {
		return "? " + strings.Join(each(r.Doubts, func(d Doubt) string {
			return strings.TrimSpace(d.Kind + " " + strings.Trim(fmt.Sprint(d.Rows), "[]"))
		}), ", ")
	}
	entrants := each(r.Entrants, func(e Entry) string { return fmt.Sprint(e.Name, " ", e.Weight) })
	left := each(r.LeftOut, func(l LeftOut) string { return fmt.Sprint(l.Kind, " ", l.Row) })
	text := strings.TrimSuffix(strings.Join(entrants, ", ")+" | "+strings.Join(left, ", "), " | ")
	return strings.Join(append([]string{text}, r.Hidden...), " | hidden ")
}

// planOf returns a plan that binds the plain list.
func planOf(r *Result, game draw.Rules) *draw.Plan {
	summary := must(r.List()).Summary()
	return &draw.Plan{Rules: game, Entrants: &summary}
}

func TestEachFileGivesItsRightResult(t *testing.T) {
	var lines [][]byte
	eachCase(func(name, file, want string, choices ...any) {
		v, game := vector{Name: name, Text: &file}, draw.Rules{}
		if !utf8.ValidString(file) || strings.Contains(file, "\x00") {
			v.Text, v.Base64 = nil, []byte(file)
		}
		for _, choice := range choices {
			if answers, ok := choice.(Answers); ok {
				v.Answers = answers
			} else {
				game, v.Game = choice.(draw.Rules), &game
			}
		}
		defer func() { lines = append(lines, must(json.Marshal(v))) }()
		source := Source{name, []byte(file)}
		r, err := Import(source, v.Answers, game)
		if part, isRefused := strings.CutPrefix(want, "! "); isRefused || err != nil {
			v.Error = part
			if !isRefused || err == nil || !strings.Contains(err.Error(), part) {
				t.Errorf("%s: got the error %v, want %s", name, err, want)
			}
			return
		} else if outcome(r) != want {
			t.Errorf("%s:\n got %s\nwant %s", name, outcome(r), want)
		}
		v.Doubts = each(r.Doubts, func(d Doubt) []any {
			return []any{d.Kind, d.Rows, each(d.Options, func(o Option) Answers { return o.Answer })}
		})
		v.LeftOut, v.Plain = each(r.LeftOut, func(l LeftOut) []any { return []any{l.Kind, l.Row} }), string(r.File())
		if len(r.Doubts) == 0 {
			v.Kept, v.Hidden = each(r.Kept, func(l LeftOut) []any { return []any{l.Kind, l.Row} }), r.Hidden
			plan := planOf(r, game)
			v.Root, v.Source = plan.Entrants.Root.String(), plan.Entrants.Source
			if v.Reading = plan.Entrants.Reading; statedAlone(source, plan) == nil {
				t.Errorf("%s: it does not give its list by %q", name, v.Reading)
			}
			if found, _ := Match(source, Answers{}, plan); found == nil || !found.IsBoundBy(plan) {
				t.Errorf("%s: without its answers, it is not found to give its plan's list", name)
			}
		}
	})
	file := slices.Concat([]byte("[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]\n"))
	if *update {
		must(0, os.WriteFile(vectorsPath, file, 0o644))
	} else if !bytes.Equal(file, must(os.ReadFile(vectorsPath))) {
		t.Error("the vectors are out of date; run the tests with -update")
	}
}

func TestAChangedFileDoesNotMatch(t *testing.T) {
	bets := draw.Rules{Method: draw.Drums, Drums: []draw.Drum{{Count: 1, Range: draw.Range{Min: 1, Max: 9}}}}
	for _, c := range []struct {
		file    string
		game    draw.Rules
		changes []string
	}{
		{"Club draw\nname,weight\nAnn,1\nBo,3\n", draw.Rules{}, []string{"Ann,1", "Ann,2", "Ann", "Amy", "Bo,3", "Bo,3\nCy,2"}},
		{"T1 4\nT2 5\n", bets, []string{"T2 5", "T2 6", "T2 5", "T2 5\nT2 6"}},
	} {
		plan := planOf(must(Import(Source{"a.csv", []byte(c.file)}, Answers{}, c.game)), c.game)
		for change := range slices.Chunk(c.changes, 2) {
			changed := strings.Replace(c.file, change[0], change[1], 1)
			if found, _ := Match(Source{"a.csv", []byte(changed)}, Answers{}, plan); found != nil {
				t.Errorf("%q passes for %q", changed, c.file)
			}
		}
	}
}

func TestAFilePastALimitIsRefused(t *testing.T) {
	for _, data := range [][]byte{make([]byte, MaxBytes+1), bytes.Repeat([]byte(","), maxCells+1)} {
		if _, err := Import(Source{"a.csv", data}, Answers{}, draw.Rules{}); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%d bytes: %v", len(data), err)
		}
	}
}

// With -v, it prints the table of journal/importing-lists.md.
func TestSumsAreFoundAndHonestListsSeldomDoubted(t *testing.T) {
	random, lists := rand.New(rand.NewPCG(1, 2)), 2000
	never := func(int) bool { return false }
	for _, kind := range []struct {
		name   string
		ticket func() float64
	}{
		{"mostly 1", func() float64 { return 1 + math.Floor(random.ExpFloat64()*0.9) }},
		{"1 to 3", func() float64 { return float64(1 + random.IntN(3)) }},
		{"1 to 10", func() float64 { return float64(1 + random.IntN(10)) }},
		{"bundles", func() float64 { return []float64{1, 1, 2, 5, 5, 10, 20}[random.IntN(7)] }},
		{"invoices", func() float64 { return math.Ceil(math.Exp(9 + 1.5*random.NormFloat64())) }},
	} {
		line := "| " + kind.name
		for _, n := range []int{3, 5, 10, 30, 100} {
			var alarms, totals, subtotals float64
			for range lists {
				honest := each(upTo(n), func(int) float64 { return kind.ticket() })
				alarms += float64(min(1, len(findSums(honest, never, false))))
				if at := random.IntN(2) * n; !findSums(slices.Insert(slices.Clone(honest), at, total(honest)), never, false)[at] {
					totals++
				}
				var grouped []float64
				var sums []int
				for group := range slices.Chunk(honest, 2+random.IntN(n/2)) {
					grouped = append(append(grouped, group...), total(group))
					sums = append(sums, len(grouped)-1)
				}
				if found := findSums(grouped, never, false); count(sums, func(at int) bool { return found[at] }) < len(sums) {
					subtotals++
				}
			}
			percent := 100 / float64(lists)
			line += fmt.Sprintf(" | %.1f, %.1f, %.1f", alarms*percent, totals*percent, subtotals*percent)
			if n >= 30 && (alarms*percent > 3 || totals > 0 || subtotals*percent > 6) {
				t.Errorf("%s, %d rows: %v false alarms, %v totals and %v subtotals missed", kind.name, n, alarms, totals, subtotals)
			}
		}
		t.Log(line + " |")
	}
}

// Whatever the file, each row that has text is accounted for, and the plain list is one that a draw takes.
func FuzzImport(f *testing.F) {
	eachCase(func(name, file, _ string, _ ...any) {
		f.Add([]byte(file), strings.HasSuffix(name, ".csv"), uint8(len(name)))
	})
	f.Fuzz(func(t *testing.T, data []byte, isTable bool, choice uint8) {
		source, answers := Source{map[bool]string{true: "a.csv"}[isTable], data}, Answers{}
		r, err := Import(source, answers, draw.Rules{})
		for step := 0; err == nil && len(r.Doubts) > 0 && step < 20; step++ {
			options := r.Doubts[0].Options
			answers = answers.With(options[int(choice)%len(options)].Answer)
			r, err = Import(source, answers, draw.Rules{})
		}
		if err != nil || len(r.Doubts) > 0 {
			return
		}
		list, err := r.List()
		if err != nil || list.Len() != len(r.Entrants) {
			t.Fatal(err)
		}
		seen := each(r.LeftOut, func(l LeftOut) int { return l.Row })
		for i, e := range r.Entrants {
			seen = append(seen, e.Row)
			if list.Name(i) != e.Name || list.Weight(i) != e.Weight {
				t.Errorf("%+v became %q", e, list.Name(i))
			}
		}
		again := &reading{Answers: answers, Result: new(Result), joined: map[int]bool{}}
		if rows, _, _ := again.rowsIn(source); len(setOf(seen)) != len(seen) || len(seen) != len(rows)+len(again.LeftOut) {
			t.Errorf("the rows %v are accounted for, of %v", seen, rows)
		}
	})
}
