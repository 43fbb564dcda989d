package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

type lottoVector struct {
	draw.Rules
	Result draw.Result
	Bets   map[string][][]any
	Prizes [][]any
}

func lottoVectors() (games []lottoVector) {
	in := json.NewDecoder(bytes.NewReader(must(os.ReadFile("../../docs/vectors/lottos.json"))))
	in.UseNumber()
	must(0, in.Decode(&games))
	for i := range games {
		games[i].Method = draw.Drums
	}
	return games
}

func TestSystemBetsStakesAndBonusBallsWinWhatTheVectorsSay(t *testing.T) {
	for _, game := range lottoVectors() {
		lotto, bets := NewLotto(game.Rules), slices.Sorted(maps.Keys(game.Bets))
		var doubted []int
		for i, bet := range bets {
			wins, err := lotto.WinsOf(bet, game.Result)
			got := each(wins, func(w Win) []any { return []any{w.Class, w.Prize, w.Count, w.Stake} })
			if fmt.Sprint(got) != fmt.Sprint(game.Bets[bet]) {
				t.Errorf("%q wins %v, not %v: %v", bet, got, game.Bets[bet], err)
			} else if err != nil {
				doubted = append(doubted, i+1)
			}
		}
		list := must(draw.Names{Names: bets}.List())
		got := each(must(lotto.Tally(list, game.Result, Wanted{})).Prizes, func(p *Prize) []any { return []any{p.Name, p.Count, p.Stake} })
		if fmt.Sprint(got) != fmt.Sprint(game.Prizes) {
			t.Errorf("the prizes are %v, not %v", got, game.Prizes)
		}
		doubts := must(Import(Source{Data: []byte(strings.Join(append(bets, bets[0]), "\n"))}, Answers{}, game.Rules)).Doubts
		if rows := each(doubts, func(d Doubt) int { return d.Rows[0] }); !slices.Equal(rows, append(doubted, len(bets)+1)) {
			t.Errorf("the rows %v are in doubt, and not %v and the repeat", rows, doubted)
		} else if large := CheckBets(list, Answers{}, game.Rules); !reflect.DeepEqual(large, doubts[:len(doubted)]) {
			t.Errorf("a large file has other doubts: %v", large)
		}
	}
}

// randomBets are for the first game of the vectors. Tickets have three lines, and one bet in 16 is a system bet.
func randomBets(n int) []string {
	random, drum := rand.New(rand.NewPCG(6, 49)), upTo(49)
	return each(upTo(n), func(i int) string {
		bet := fmt.Appendf(nil, "T%08d", i/3)
		for k := range 6 + random.IntN(7)*(random.IntN(16)/15) {
			other := k + random.IntN(49-k)
			drum[k], drum[other] = drum[other], drum[k]
			bet = fmt.Append(bet, " ", drum[k]+1)
		}
		return string(fmt.Append(bet, " x", 1+random.IntN(5)))
	})
}

func TestATallyIsThatOfEveryCombinationAsABetOfItsOwn(t *testing.T) {
	game, bets := lottoVectors()[0], randomBets(betsAtOnce+99)
	want, winners := map[string]Sum{}, 0
	var walk func(numbers []string, size, right int, bonus string, stake uint64) (hasWon bool)
	walk = func(numbers []string, size, right int, bonus string, stake uint64) bool {
		if size == 6 {
			name := fmt.Sprint(right) + bonus
			want[name] = Sum{want[name].Count + 1, want[name].Stake + stake}
			return right >= 3 || name == "2+B"
		} else if size+len(numbers) < 6 {
			return false
		}
		without := walk(numbers[1:], size, right, bonus, stake)
		if numbers[0] == "7" {
			bonus = "+B"
		} else if strings.Contains(" 3 11 17 26 38 44 ", " "+numbers[0]+" ") {
			right++
		}
		return walk(numbers[1:], size+1, right, bonus, stake) || without
	}
	for _, bet := range bets {
		if words := strings.Fields(bet); walk(words[1:len(words)-1], 0, 0, "", uint64(bet[len(bet)-1]-'0')) {
			winners++
		}
	}
	got, listed := map[string]Sum{}, map[int]bool{}
	for _, tier := range must(NewLotto(game.Rules).Tally(must(draw.Names{Names: bets}.List()), game.Result, Wanted{})).Classes {
		got[tier.Name] = tier.Sum
		for _, bet := range tier.Listed {
			listed[bet.Position] = true
		}
	}
	if !maps.Equal(got, want) || len(listed) != winners {
		t.Errorf("it gives %v with %d winners, and not %v with %d", got, len(listed), want, winners)
	}
}

func indexed(bets []string) (*draw.Plan, *draw.List, []byte) {
	list := must(draw.Names{Names: bets}.List())
	var index bytes.Buffer
	must(IndexOf(list).WriteTo(&index))
	return &draw.Plan{Rules: lottoVectors()[0].Rules, Entrants: new(list.Summary())}, list, index.Bytes()
}

func TestAnIndexGivesTheProofsThatTheListDoes(t *testing.T) {
	plan, list, index := indexed(append(randomBets(8193), `"Zoë";1;2`, "zoë 3"))
	for _, ticket := range []string{"T00000000", "t00001365", "T00002730", " ZOË"} {
		want := each(FindTicket(list, ticket), func(bet string) *draw.Proof { return must(plan.Prove(list, bet)) })
		if got := must(ProveTicket(plan, bytes.NewReader(index), ticket)); len(got) < 2 || !reflect.DeepEqual(got, want) {
			t.Errorf("%q has %d proofs, which are not the list's %d", ticket, len(got), len(want))
		}
	}
	if _, err := ProveTicket(plan, bytes.NewReader(index), "T0000000"); !errors.Is(err, draw.ErrNotListed) {
		t.Error(err)
	}
}

func TestATicketOfManyLinesHasItsPagesReadOnce(t *testing.T) {
	plan, list, index := indexed(each(upTo(4200), func(i int) string { return fmt.Sprint("T", i%20/19, " ", i) }))
	file := &countedReader{Reader: bytes.NewReader(index)}
	proofs := must(ProveTicket(plan, file, "T1"))
	if file.bytes > len(index) {
		t.Errorf("it reads %d bytes of an index of %d", file.bytes, len(index))
	}
	if len(proofs) != 210 || !reflect.DeepEqual(proofs, must(ProveBets(plan, list, "t1"))) {
		t.Errorf("the index has %d proofs, which are not the list's", len(proofs))
	}
}

type countedReader struct {
	*bytes.Reader
	bytes int
}

func (r *countedReader) ReadAt(b []byte, at int64) (int, error) {
	n, err := r.Reader.ReadAt(b, at)
	r.bytes += n
	return n, err
}

func TestADamagedIndexNeverHidesABet(t *testing.T) {
	plan, _, index := indexed(randomBets(7))
	for at := range index[:len(index)-1] {
		flipped := slices.Clone(index)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, index[:at]} {
			if _, err := ProveTicket(plan, bytes.NewReader(damaged), "T00000001"); !errors.Is(err, draw.ErrIndex) {
				t.Fatalf("damage at byte %d gives %v", at, err)
			}
		}
	}
}

func FuzzSystemBets(f *testing.F) {
	games := lottoVectors()
	for i, game := range games {
		for bet := range game.Bets {
			f.Add(uint(i), bet)
		}
	}
	f.Fuzz(func(t *testing.T, choice uint, bet string) {
		game := games[choice%uint(len(games))]
		wins, err := NewLotto(game.Rules).WinsOf(bet, game.Result)
		var staked uint64
		for _, w := range wins {
			staked += w.Stake
			if !game.HasClass(w.Class.String()) || w.Count == 0 || staked > mostStaked {
				t.Errorf("%q wins %v", bet, wins)
			}
		}
		if (err == nil) != (len(wins) > 0) {
			t.Errorf("%q wins %v: %v", bet, wins, err)
		}
	})
}

func BenchmarkAMillionSystemBets(b *testing.B) {
	game, bets := lottoVectors()[0], randomBets(1_000_000)
	plan, list, index := indexed(bets)
	file := []byte(strings.Join(bets, "\n"))
	for name, work := range map[string]func(){
		"hashing":              func() { must(draw.ReadList(bytes.NewReader(file), draw.Layout{Format: draw.Text})) },
		"hashing and checking": func() { ReadBets(bytes.NewReader(file), draw.Layout{Format: draw.Text}, Answers{}, game.Rules) },
		"importing":            func() { must(Import(Source{Data: file}, Answers{}, game.Rules)) },
		"all classes":          func() { must(NewLotto(game.Rules).Tally(list, game.Result, Wanted{})) },
		"indexing":             func() { must(IndexOf(list).WriteTo(io.Discard)) },
		"one ticket's proofs":  func() { must(ProveTicket(plan, bytes.NewReader(index), "T00333332")) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
