package draw

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func manifest(names []string, weights []uint64) *List { return must(Names{names, weights}.List()) }

func TestAManifestGivesTheSampleOfItsExpandedList(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 71))
	for trial := range 200 {
		var names, ballots []string
		var weights []uint64
		for batch := range 1 + random.IntN(9) {
			names, weights = append(names, fmt.Sprint("Box ", batch)), append(weights, 2+random.Uint64N(5))
			for ballot := range weights[batch] {
				ballots = append(ballots, fmt.Sprintf("Box %d #%d", batch, ballot+1))
			}
		}
		count := 1 + random.Uint64N(uint64(len(ballots)-1))
		rules := Rules{Method: Sample, Count: count, Replacement: trial%2 == 0, Extensions: []uint64{uint64(len(ballots)) - count}}
		drawn := func(list *List) []string {
			return must(commit(rules, list)).result(newChooser([32]byte{byte(trial)}), list, rules.Extensions[0]).Sample
		}
		want := drawn(manifest(ballots, nil))
		rules.Count, rules.Strata = 0, []Stratum{{"", count}}
		if got := drawn(manifest(names, weights)); !slices.Equal(got, want) {
			t.Fatalf("%+v gives %q, and not %q", rules, got, want)
		}
	}
}

func TestAnExtensionKeepsTheStartAndTheProportions(t *testing.T) {
	list := manifest([]string{"North 1", "Mail", "South 1", "North 2"}, []uint64{4e12, 3, 5e9, 1})
	plan := must(commit(Rules{Method: Sample, Strata: []Stratum{{"North", 6}, {"South", 3}, {"Mail", 2}},
		Extensions: []uint64{4, 10, 901}}, list))
	var before []string
	for i, want := range []string{"6 3 2", "9 4 2", "12 6 3", "606 303 3"} {
		sample := run(plan, list, append([]uint64{0}, plan.Extensions...)[i]).Result.Sample
		all := strings.Join(sample, "\n")
		got := fmt.Sprint(strings.Count(all, "North"), strings.Count(all, "South"), strings.Count(all, "Mail"))
		if got != want || !slices.Equal(sample[:len(before)], before) || len(slices.Compact(slices.Sorted(slices.Values(sample)))) != len(sample) {
			t.Errorf("the strata have %s, and should have %s: %.300q", got, want, all)
		}
		before = sample
	}
}

func TestAListThatDoesNotFitItsStrataIsRefused(t *testing.T) {
	list := manifest([]string{"North 1", "Northeast 1", "South"}, []uint64{5, 5, 2})
	for why, strata := range map[string][]Stratum{
		`line 3: "Northeast 1" does not begin`: {{"North", 1}, {"South", 1}},
		`"South", which has 2`:                 {{"North", 1}, {"Northeast", 1}, {"South", 3}},
		`"West", which has 0`:                  {{"North", 1}, {"Northeast", 1}, {"South", 1}, {"West", 1}},
	} {
		rules := Rules{Method: Sample, Strata: strata}
		_, made := commit(rules, list)
		crooked := &Plan{Rules: rules, Entrants: new(list.Summary())}
		if checked := crooked.CheckList(list); !strings.Contains(fmt.Sprint(made), why) || class(checked) != "invalid" {
			t.Errorf("it gives %v and %v, and should say %s", made, checked, why)
		}
	}
}

// A checker that knows no traits reads the same claim under any other label.
func TestACheckerThatKnowsNoTraitsGivesNoOtherResult(t *testing.T) {
	f := theRegistry()
	outcomes := func(p *Plan) (now, earlier Outcome) {
		claim := must(ParseClaim(f.Chain, p.claim().Bytes()))
		bare := p.claim()
		bare.Label = [32]byte{}
		blind := must(ParseClaim(f.Chain, bare.Bytes()))
		blind.Plan = claim.Plan
		return claim.Outcome([32]byte{1}, 99), blind.Outcome([32]byte{1}, 99)
	}
	if now, earlier := outcomes(f.plan("", bonusGame, 0, nil)); len(now.Bonus) != 1 || !slices.Equal(earlier.Numbers[0], append(now.Numbers[0], now.Bonus...)) {
		t.Errorf("%v became %v", now, earlier)
	}
	for _, weights := range [][]uint64{nil, {1, 9}} {
		list := manifest([]string{"A 1", "B 1"}, weights)
		rules := Rules{Method: Sample, Strata: []Stratum{{"B", list.Weight(1)}, {"A", 1}}}
		if now, earlier := outcomes(f.plan("", rules, 0, list)); now.Positions != nil || earlier.Positions != nil {
			t.Errorf("a claim alone gives %v, or %v", now, earlier)
		}
	}
}
