package importer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

func soundBets(n int) []string {
	return each(upTo(n), func(i int) string { return fmt.Sprintf("T%09d 11 22 33 44 %d", i, 45+i%20) })
}

func gameOf(count uint64) draw.Rules {
	return draw.Rules{Method: draw.Drums, Drums: []draw.Drum{{Count: count, Range: draw.Range{Min: 1, Max: 69, Distinct: true}}}}
}

func TestBetsThatAreReadAsTheyAreHaveTheDoubtsOfAnImport(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	for _, c := range []struct {
		drawn uint64
		size  int
	}{{5, 20}, {5, betsAtOnce}, {5, 2*betsAtOnce + 1}, {20, 20}, {20, betsAtOnce + 1}} {
		lines := soundBets(c.size)
		for i, slip := range []string{"", "t000000005 1 2 3 4 %d", "X%d 70 80 90 1 2", "Y%d 1 1 2 3 4", "=Z%d 1 2 3 4 5", "W%d 1 2 3 4 x"} {
			for k := range 3 {
				lines = slices.Insert(lines, random.IntN(len(lines)), strings.Replace(slip, "%d", fmt.Sprint(10+3*i+k), 1))
			}
		}
		file, game := []byte(strings.Join(append(lines, "Total 17"), "\n")), gameOf(c.drawn)
		list := must(draw.ReadList(bytes.NewReader(file), draw.Layout{Format: draw.Text}))
		for _, answers := range []Answers{{}, {Rest: "keep"}, {Keep: []int{len(lines) + 1}}} {
			want := must(Import(Source{"a.txt", file}, answers, game)).Doubts
			if got := CheckBets(list, answers, game); len(want) < 3 || !reflect.DeepEqual(got, want) {
				t.Errorf("%+v, %+v:\n got %v\nwant %v", c, answers, got, want)
			}
		}
	}
}

func TestBetsOnAnotherGameGiveOnlyTheFirstDoubts(t *testing.T) {
	doubts := CheckBets(must(draw.Names{Names: soundBets(3 * betsAtOnce)}.List()), Answers{}, gameOf(6))
	if len(doubts) != MostDoubts || doubts[MostDoubts-1].Rows[0] != MostDoubts {
		t.Errorf("it gives %d doubts", len(doubts))
	}
}

func BenchmarkCheckingAMillionBets(b *testing.B) {
	list := must(draw.Names{Names: soundBets(1_000_000)}.List())
	for b.Loop() {
		if doubts := CheckBets(list, Answers{}, gameOf(5)); len(doubts) > 0 {
			b.Fatal(doubts[0])
		}
	}
}
