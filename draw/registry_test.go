package draw

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// registryVectors is the file registry.json, which docs/DRAWS.md describes.
type registryVectors struct {
	Chain     beacon.Hash        `json:"chain"`
	Info      string             `json:"info"`
	Lineage   []string           `json:"lineage"`
	Organiser string             `json:"organiser"`
	IDs       []idVector         `json:"ids"`
	Plans     []registeredVector `json:"plans"`
	BadPlans  []planVector       `json:"bad_plans"`
	Claims    []claimVector      `json:"claims"`
	Stamps    []stampVector      `json:"stamps"`
	Receipts  []documentVector   `json:"receipts"`
	Proofs    []documentVector   `json:"proofs"`
}

type idVector struct {
	Name        string   `json:"name"`
	Text        string   `json:"text"`
	Error       bool     `json:"error,omitempty"`
	Bytes       spec.Hex `json:"bytes,omitempty"`
	Canonical   string   `json:"canonical,omitempty"`
	Closes      string   `json:"closes,omitempty"`
	Earliest    uint64   `json:"earliest,omitempty"`
	FirstHeight uint64   `json:"first_height,omitempty"`
}

type registeredVector struct {
	Name     string      `json:"name"`
	Plan     string      `json:"plan"`
	Claim    spec.Hex    `json:"claim"`
	PlanHash beacon.Hash `json:"plan_hash"`
	ID       string      `json:"id"`
	Signed   spec.Hex    `json:"signed"`
}

type claimVector struct {
	Name       string      `json:"name"`
	Claim      spec.Hex    `json:"claim"`
	Senseless  bool        `json:"senseless,omitempty"`
	Randomness beacon.Hash `json:"randomness,omitzero"`
	Most       int         `json:"most,omitempty"`
	Outcome    *Outcome    `json:"outcome,omitempty"`
}

type stampVector struct {
	Name      string      `json:"name"`
	ID        string      `json:"id"`
	Stamp     spec.Hex    `json:"stamp"`
	Handovers int         `json:"handovers"`
	Error     string      `json:"error,omitempty"`
	Status    string      `json:"status,omitempty"`
	Height    uint64      `json:"height,omitempty"`
	Round     uint64      `json:"round,omitempty"`
	PlanHash  beacon.Hash `json:"plan_hash,omitzero"`
}

type documentVector struct {
	Name     string      `json:"name"`
	Verdict  string      `json:"verdict"`
	ID       string      `json:"id,omitempty"`
	PlanHash beacon.Hash `json:"plan_hash,omitzero"`
	List     string      `json:"list,omitempty"`
	Hidden   string      `json:"hidden,omitempty"`
	Receipt  string      `json:"receipt,omitempty"`
	Proof    string      `json:"proof,omitempty"`
}

func (v documentVector) trust(chain beacon.Hash) Trust {
	trust := Trust{Chain: chain, Plan: v.PlanHash}
	if v.ID != "" {
		trust.Draw = must(beacon.ParseDrawID(v.ID))
	}
	return trust
}

func verdictOf(err error) string {
	switch {
	case err == nil:
		return "valid"
	case errors.As(err, new(*UnprovenError)):
		return "unproven"
	case errors.Is(err, beacon.ErrUnknownCommittee):
		return "unknown committee"
	}
	return class(err)
}

func TestRegistryVectorsAreCurrent(t *testing.T) {
	const path = "../docs/vectors/registry.json"
	want := render(theRegistry().registryVectors)
	if *update {
		must(0, os.WriteFile(path, want, 0o644))
	}
	if !bytes.Equal(must(os.ReadFile(path)), want) {
		t.Error("the code no longer gives the published vectors; old receipts may have stopped verifying")
	}
}

func TestIDsAndPlansOfTheVectors(t *testing.T) {
	f := theRegistry()
	for _, v := range f.IDs {
		if id, err := beacon.ParseDrawID(v.Text); (err != nil) != v.Error || (err == nil && !bytes.Equal(id[:], v.Bytes)) {
			t.Errorf("%s: got %v and %v", v.Name, id, err)
		}
	}
	for _, v := range f.Plans {
		p := must(ParsePlan([]byte(v.Plan)))
		claim := must(ParseClaim(f.Chain, v.Claim))
		claim.Rules.Title, claim.Rules.Lotto.Prizes = p.Title, p.Lotto.Prizes
		if claim.Stratified && claim.Rules.Count == p.Size() && claim.Weight == p.Entrants.Weight {
			claim.Rules.Count, claim.Rules.Strata = 0, p.Strata
		}
		if p.Hash() != v.PlanHash || claim.Plan != v.PlanHash || !reflect.DeepEqual(claim.Rules, p.Rules) {
			t.Errorf("%s: the claim says %+v", v.Name, claim)
		}
		terms := Terms{p.Rules, v.Name, f.closes, f.closes.Add(time.Hour)}
		if id := must(f.organiser.ID(f.chain, terms)); id.String() != v.ID {
			t.Errorf("%s: without its list, its ID is %v", v.Name, id)
		}
	}
	for _, v := range f.BadPlans {
		if _, err := ParsePlan([]byte(v.Plan)); verdictOf(err) != v.Error {
			t.Errorf("%s: got %v, want %s", v.Name, err, v.Error)
		}
	}
	for _, v := range f.Claims {
		if _, err := ParseClaim(f.Chain, v.Claim); errors.Is(err, ErrVoid) != v.Senseless {
			t.Errorf("%s: got %v", v.Name, err)
		}
	}
}

func TestStampsOfTheVectors(t *testing.T) {
	f := theRegistry()
	for _, v := range f.Stamps {
		chain := f.net.Reader()
		must(0, chain.VerifyLineage(must(json.Marshal(map[string]any{"handovers": f.Lineage[:v.Handovers], "total": 0}))))
		stamp, err := chain.VerifyStamp(must(beacon.ParseDrawID(v.ID)), v.Stamp)
		if verdictOf(err) != cmp.Or(v.Error, "valid") {
			t.Errorf("%s: got %v, want %s", v.Name, err, v.Error)
		}
		if err != nil {
			continue
		}
		got := stampVector{Name: v.Name, ID: v.ID, Stamp: stamp.Bytes(), Handovers: v.Handovers, Status: "void",
			Height: stamp.Through / chain.RoundsPerBlock()}
		if claim, err := ReadStamp(chain, stamp); err == nil {
			got.Status, got.Round, got.PlanHash = "registered", stamp.Round, claim.Plan
		} else if errors.Is(err, ErrPending) {
			got.Status = "pending"
		}
		if !reflect.DeepEqual(got, v) {
			t.Errorf("%s: got %s at height %d, with round %d", v.Name, got.Status, got.Height, got.Round)
		}
	}
}

func TestReceiptsAndProofsOfTheVectors(t *testing.T) {
	f := theRegistry()
	for _, v := range slices.Concat(f.Receipts, f.Proofs) {
		var err error
		switch trust := v.trust(f.Chain); {
		case v.Proof != "":
			_, err = VerifyProof([]byte(v.Proof), trust)
		case v.Hidden != "":
			_, err = VerifyHidden([]byte(v.Receipt), trust, []byte(v.Hidden))
		case v.List == "":
			_, err = verifyBothWays(t, v.Receipt, trust, nil)
		default:
			_, err = verifyBothWays(t, v.Receipt, trust, func(l Layout) (*List, error) { return ReadList(strings.NewReader(v.List), l) })
		}
		if verdictOf(err) != v.Verdict {
			t.Errorf("%s: got %v, want %s", v.Name, err, v.Verdict)
		}
		t.Logf("%s: %v", v.Name, err)
	}
}

// A look-up and a receipt work the result out in different ways, and must never disagree.
func TestAnOutcomeIsTheStartOfTheResult(t *testing.T) {
	f, list := theRegistry(), numbered(70)
	for _, rules := range []Rules{
		{Method: Winners, Count: 60, Alternates: 10}, {Method: Sample, Count: 66}, {Method: Shuffle},
		{Method: Sample, Count: 90, Replacement: true}, {Method: Bracket, Seeds: 3},
		{Method: Drums, Drums: []Drum{{5, Range{1, 69, true}}, {70, Range{-3, 3, false}}}},
	} {
		p := f.plan("", rules, 0, list)
		r, claim := p.result(newChooser(seed(p.Hash(), f.Chain)), list, 0), must(ParseClaim(f.Chain, p.claim().Bytes()))
		whole := claim.Outcome(f.Chain, 90)
		names := list.names(whole.Positions)
		if rules.Method == Bracket { // the ranks that add up to 127 meet
			names = append(list.names([]uint64{0, 1, 2}), names...)
			for _, match := range r.Bracket {
				if a, b := slices.Index(names, match[0]), slices.Index(names, match[1]); (b >= 0 && a+b != 127) || (b < 0 && a > 57) {
					t.Errorf("the match %q is between the ranks %d and %d", match, a, b)
				}
			}
		} else if whole.More || !slices.Equal(names, slices.Concat(r.Winners, r.Alternates, r.Sample, r.Order)) ||
			!reflect.DeepEqual(whole.Numbers, r.Drums) {
			t.Errorf("%s: the look-up gives %v, and the receipt %v", rules.Method, whole, r)
		}
		start := claim.Outcome(f.Chain, 7)
		if !start.More || !slices.Equal(start.Positions, whole.Positions[:min(7, len(whole.Positions))]) ||
			!slices.Equal(slices.Concat(start.Numbers...), slices.Concat(whole.Numbers...)[:7-len(start.Positions)]) {
			t.Errorf("%s: the first seven are %v", rules.Method, start)
		}
	}
}

func TestARoundAfterTheChainsLastMakesADrawVoid(t *testing.T) {
	f := theRegistry()
	stamp := &beacon.Stamp{Final: true, Claim: f.lotto.claim().Bytes(), Round: f.chain.LastRound() + 1}
	if _, err := ReadStamp(f.chain, stamp); !errors.Is(err, ErrVoid) {
		t.Errorf("got %v", err)
	}
}

func TestTheSoonestClosingTimeLeavesTimeToPublish(t *testing.T) {
	f := theRegistry() // its lookahead is a minute
	for after, minutes := range map[time.Duration]time.Duration{0: 1, time.Second: 1, 45 * time.Second: 2, 59 * time.Second: 2} {
		if got := Soonest(f.chain, f.closes.Add(after)); !got.Equal(f.closes.Add(minutes * time.Minute)) {
			t.Errorf("%v after a whole minute, got %v", after, got)
		}
	}
}

// A sensible claim must have only one encoding, and must not make a look-up fail, whatever its numbers.
func FuzzClaim(f *testing.F) {
	var v registryVectors
	must(0, json.Unmarshal(must(os.ReadFile("../docs/vectors/registry.json")), &v))
	for _, c := range v.Claims {
		f.Add([]byte(c.Claim))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		claim, err := ParseClaim(v.Chain, data)
		if err != nil {
			return
		}
		claim.Rules.Replacement = claim.Rules.Replacement || claim.Stratified // whose own is in the label
		if numbers := must(claim.Rules.numbers()); !bytes.Equal(numbers[:], data[72:][:registry.NumbersSize]) {
			t.Errorf("%+v has a second encoding", claim.Rules)
		}
		if o := claim.Outcome(v.Chain, 100); len(o.Positions)+len(slices.Concat(o.Numbers...)) > 100 {
			t.Errorf("got %v", o)
		}
	})
}
