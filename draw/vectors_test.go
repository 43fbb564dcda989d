package draw

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
)

var update = flag.Bool("update", false, "write the vectors again")

const vectorsPath = "../docs/vectors/draws.json"

// vectors is the file that section 11 of docs/DRAWS.md describes.
type vectors struct {
	Chain       beacon.Hash     `json:"chain"`
	Printable   string          `json:"printable"`
	Skeletons   beacon.Hash     `json:"skeletons"`
	Lists       []listVector    `json:"lists"`
	Streams     []streamVector  `json:"streams"`
	Receipts    []receiptVector `json:"receipts"`
	Proofs      []proofVector   `json:"proofs"`
	BadPlans    []planVector    `json:"bad_plans"`
	BadReceipts []edit          `json:"bad_receipts"`
	BadProofs   []edit          `json:"bad_proofs"`
	Hidden      []hiddenVector  `json:"hidden_lists"`
	Times       []timeVector    `json:"times"`
	Delays      []delayVector   `json:"delays"`
}

type listVector struct {
	Name string `json:"name"`
	Layout
	File        *string     `json:"file,omitempty"`
	FileHex     spec.Hex    `json:"file_hex,omitempty"`
	ErrorLine   int         `json:"error_line,omitempty"`
	Entrants    []entrant   `json:"entrants,omitempty"`
	Root        beacon.Hash `json:"root,omitzero"`
	TableLike   bool        `json:"table_like,omitempty"`
	Description string      `json:"description,omitempty"`
	Guessed     *Layout     `json:"guessed,omitempty"`
}

type entrant struct {
	Name   string `json:"name"`
	Weight uint64 `json:"weight"`
}

type streamVector struct {
	Seed   beacon.Hash `json:"seed"`
	Bounds []uint64    `json:"bounds"`
	Values []uint64    `json:"values"`
}

type receiptVector struct {
	Name     string      `json:"name"`
	List     string      `json:"list,omitempty"`
	PlanHash beacon.Hash `json:"plan_hash"`
	Seed     beacon.Hash `json:"seed"`
	Receipt  string      `json:"receipt"`
}

type proofVector struct {
	Name     string      `json:"name"`
	PlanHash beacon.Hash `json:"plan_hash"`
	Proof    string      `json:"proof"`
}

type planVector struct {
	Name  string `json:"name"`
	Error string `json:"error"`
	Plan  string `json:"plan"`
}

type edit struct {
	Name     string      `json:"name"`
	Error    string      `json:"error"`
	Base     string      `json:"base"`
	Old      string      `json:"old,omitempty"`
	New      string      `json:"new,omitempty"`
	List     string      `json:"list,omitempty"`
	Chain    beacon.Hash `json:"chain,omitzero"`
	PlanHash beacon.Hash `json:"plan_hash,omitzero"`
}

func (v listVector) open() io.Reader {
	if v.File != nil {
		return strings.NewReader(*v.File)
	}
	return bytes.NewReader(v.FileHex)
}

func (v listVector) read(layout Layout) (*List, error) { return ReadList(v.open(), layout) }

func (v *vectors) list(name string) func(Layout) (*List, error) {
	i := slices.IndexFunc(v.Lists, func(l listVector) bool { return l.Name == name })
	if i < 0 {
		return nil
	}
	return v.Lists[i].read
}

func (v *vectors) receipt(name string) receiptVector {
	return v.Receipts[slices.IndexFunc(v.Receipts, func(r receiptVector) bool { return r.Name == name })]
}

func (v *vectors) proof(name string) proofVector {
	return v.Proofs[slices.IndexFunc(v.Proofs, func(p proofVector) bool { return p.Name == name })]
}

func loadVectors(t testing.TB) *vectors {
	data, err := os.ReadFile(vectorsPath)
	v := new(vectors)
	if err := cmp.Or(err, json.Unmarshal(data, v)); err != nil {
		t.Fatal(err)
	}
	return v
}

func class(err error) string {
	switch {
	case errors.Is(err, beacon.ErrMalformed):
		return "malformed"
	case errors.Is(err, beacon.ErrInvalid):
		return "invalid"
	}
	return "neither"
}

func TestVectorsAreCurrent(t *testing.T) {
	want := render(makeVectors())
	if *update {
		if err := os.WriteFile(vectorsPath, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := os.ReadFile(vectorsPath); !bytes.Equal(got, want) {
		t.Error("the code no longer gives the published vectors; old receipts may have stopped verifying")
	}
}

func TestListVectors(t *testing.T) {
	for _, v := range loadVectors(t).Lists {
		l, err := v.read(v.Layout)
		if v.ErrorLine != 0 {
			if at, ok := errors.AsType[*LineError](err); !ok || at.Line != v.ErrorLine {
				t.Errorf("%s: got %v, want an error at line %d", v.Name, err, v.ErrorLine)
			}
			continue
		}
		if err != nil {
			t.Errorf("%s: %v", v.Name, err)
			continue
		}
		var got []entrant
		for i := range l.Len() {
			got = append(got, entrant{l.Name(i), l.Weight(i)})
		}
		if !slices.Equal(got, v.Entrants) || l.summary.Root != v.Root || l.LooksLikeTable() != v.TableLike {
			t.Errorf("%s: got %#v with root %v", v.Name, got, l.summary.Root)
		}
	}
}

func verifyBothWays(t *testing.T, file string, trust Trust, entrants func(Layout) (*List, error)) (*Receipt, error) {
	_, streamed := VerifyFile(strings.NewReader(file), int64(len(file)), trust, entrants)
	r, err := Verify([]byte(file), trust, entrants)
	if fmt.Sprint(err) != fmt.Sprint(streamed) {
		t.Errorf("Verify says %v, but VerifyFile says %v", err, streamed)
	}
	return r, err
}

func TestDocumentVectors(t *testing.T) {
	v := loadVectors(t)
	for _, r := range v.Receipts {
		if _, err := verifyBothWays(t, r.Receipt, Trust{Chain: v.Chain, Plan: r.PlanHash}, v.list(r.List)); err != nil {
			t.Errorf("receipt %q: %v", r.Name, err)
		}
		got, err := verifyBothWays(t, r.Receipt, Trust{Chain: v.Chain}, v.list(r.List))
		if got != nil || !errors.As(err, new(*UnprovenError)) {
			t.Errorf("receipt %q, with no published hash: got %v", r.Name, err)
		}
	}
	for _, p := range v.Proofs {
		if _, err := VerifyProof([]byte(p.Proof), Trust{Chain: v.Chain, Plan: p.PlanHash}); err != nil {
			t.Errorf("proof %q: %v", p.Name, err)
		}
	}
	refused := func(name, want string, err error) {
		if class(err) != want {
			t.Errorf("%s: got %v, want %s", name, err, want)
		}
	}
	for _, p := range v.BadPlans {
		_, err := ParsePlan([]byte(p.Plan))
		refused(p.Name, p.Error, err)
	}
	for _, e := range v.BadReceipts {
		base := v.receipt(e.Base)
		document, list := strings.Replace(base.Receipt, e.Old, e.New, 1), v.list(cmp.Or(e.List, base.List))
		_, err := verifyBothWays(t, document, Trust{Chain: cmp.Or(e.Chain, v.Chain), Plan: cmp.Or(e.PlanHash, base.PlanHash)}, list)
		refused(e.Name, e.Error, err)
		if e.PlanHash == (beacon.Hash{}) { // the fault is in the document, so it is found with no published hash too
			_, err = verifyBothWays(t, document, Trust{Chain: cmp.Or(e.Chain, v.Chain)}, list)
			refused(e.Name, e.Error, err)
		}
	}
	for _, e := range v.BadProofs {
		base := v.proof(e.Base)
		trust := Trust{Chain: cmp.Or(e.Chain, v.Chain), Plan: cmp.Or(e.PlanHash, base.PlanHash)}
		_, err := VerifyProof([]byte(strings.Replace(base.Proof, e.Old, e.New, 1)), trust)
		refused(e.Name, e.Error, err)
	}
}
