package draw

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/beacon"
)

type hiddenVector struct {
	Name      string `json:"name"`
	Base      string `json:"base"`
	Receipt   string `json:"receipt,omitempty"`
	File      string `json:"file"`
	OnlyDrawn bool   `json:"only_drawn,omitempty"`
	Error     string `json:"error,omitempty"`
	BadAlone  bool   `json:"bad_alone,omitempty"`
}

func (v *vectors) open(base string) (*Receipt, *List) {
	b := v.receipt(base)
	r := must(Verify([]byte(b.Receipt), Trust{Chain: v.Chain, Plan: b.PlanHash}, v.list(b.List)))
	return r, must(v.list(b.List)(r.Plan.Entrants.Layout))
}

func (v *vectors) addHiddenLists() {
	for _, base := range []string{"winners", "weighted winners", "heaviest", "extended sample", "weighted sample with replacement", "from a spreadsheet"} {
		r, l := v.open(base)
		v.Hidden = append(v.Hidden, hiddenVector{Name: base, Base: base, File: string(must(r.Plan.Hide(l)).JSON())})
	}
	r, l := v.open("winners")
	v.Hidden = append(v.Hidden, hiddenVector{Name: "only the drawn", Base: "winners", File: string(must(r.Hide(l)).JSON()), OnlyDrawn: true})

	cheat := func(name, base string, badAlone bool, change func(*Receipt, *HiddenList)) {
		r, l := v.open(base)
		h := must(r.Plan.Hide(l))
		change(r, h)
		c := hiddenVector{Name: name, Base: base, File: string(h.JSON()), Error: "invalid", BadAlone: badAlone}
		if file(r) != v.receipt(base).Receipt {
			c.Receipt = file(r)
		}
		v.Hidden = append(v.Hidden, c)
	}
	cheat("a ticket moved", "weighted winners", true, func(_ *Receipt, h *HiddenList) { h.Entries[0].Weight++; h.Entries[1].Weight-- })
	cheat("entries swapped", "winners", true, func(_ *Receipt, h *HiddenList) { h.Entries[0], h.Entries[1] = h.Entries[1], h.Entries[0] })
	cheat("an entry dropped", "winners", true, func(_ *Receipt, h *HiddenList) { h.Entries = h.Entries[1:] })
	cheat("no entries", "winners", true, func(_ *Receipt, h *HiddenList) { h.Entries = []HiddenEntry{} })
	cheat("of another plan", "winners", true, func(_ *Receipt, h *HiddenList) { h.Plan.Title += "!" })
	cheat("a winner's salt withheld", "winners", false, func(r *Receipt, h *HiddenList) { h.Entries[must(h.Find(r.Result.Winners[2]))].Salt = nil })
	cheat("a stranger wins", "winners", false, func(r *Receipt, _ *HiddenList) { r.Result.Winners[1] = "Mallory" })
	cheat("alternates swapped", "weighted winners", false, func(r *Receipt, _ *HiddenList) { slices.Reverse(r.Result.Alternates) })
	cheat("a winner left out", "winners", false, func(r *Receipt, _ *HiddenList) { r.Result.Winners = r.Result.Winners[:2] })
	cheat("a winner added", "winners", false, func(r *Receipt, _ *HiddenList) { r.Result.Winners = append(r.Result.Winners, "Ann") })
	cheat("alternates added", "winners", false, func(r *Receipt, _ *HiddenList) { r.Result.Alternates = []string{"Ann"} })

	// These organisers committed to what no list can hold, so the root and the hash are right.
	forge := func(name string, badAlone bool, total uint64, entrants ...entrant) {
		cheat(name, "heaviest", badAlone, func(r *Receipt, h *HiddenList) {
			var leaves []beacon.Hash
			for i, e := range entrants {
				h.Entries[i].Weight, h.Entries[i].Hash = e.Weight, hideName(*h.Entries[i].Salt, e.Name)
				leaves = append(leaves, leaf(h.Entries[i].Hash, e.Weight))
			}
			r.Plan.Entrants.Root = fold(leaves)
			r.Plan.Entrants.Weight = total
			if badAlone {
				return
			}
			for i, position := range r.Plan.result(newChooser(seed(r.Plan.Hash(), r.Round.Randomness)), h.numbered(), 0).Winners {
				r.Result.Winners[i] = entrants[position[0]-'0'].Name
			}
		})
	}
	ann, bo := entrant{"Ann", 1}, entrant{"Bo", 2}
	forge("more tickets than the plan says", true, 4, ann, bo, entrant{"Cy", 2})
	forge("fewer tickets than the plan says", true, 5, ann, bo, entrant{"Cy", 1})
	forge("an entry with no tickets", true, 3, ann, bo, entrant{"Cy", 0})
	forge("a name that wins twice", false, 4, ann, bo, ann)
	forge("a winner's twin", false, 4, ann, bo, entrant{"\u0410nn", 1})
	forge("an invisible character in a winner", false, 4, ann, bo, entrant{"Ann\u200b", 1})
}

func TestHiddenListVectors(t *testing.T) {
	v := loadVectors(t)
	for _, c := range v.Hidden {
		receipt := []byte(cmp.Or(c.Receipt, v.receipt(c.Base).Receipt))
		var doc receiptJSON
		must(0, parse("receipt", receipt, &doc))
		trust := Trust{Chain: v.Chain, Plan: doc.PlanHash}
		h, err := VerifyHiddenList([]byte(c.File), trust)
		if (err != nil) != c.BadAlone {
			t.Errorf("%s, alone: got %v", c.Name, err)
		}
		r, err := VerifyHidden(receipt, trust, []byte(c.File))
		if c.Error != "" || err != nil {
			if class(err) != c.Error {
				t.Errorf("%s: got %v, want %q", c.Name, err, c.Error)
			}
			continue
		}
		want, l := v.open(c.Base)
		if file(r) != file(want) {
			t.Errorf("%s: the result is %+v", c.Name, r.Result)
		}
		if _, err := VerifyHidden(receipt, Trust{Chain: v.Chain}, []byte(c.File)); !errors.As(err, new(*UnprovenError)) {
			t.Errorf("%s, with no published hash: got %v", c.Name, err)
		}
		for i := range l.Len() {
			canBeFound := !c.OnlyDrawn || slices.Contains(r.Result.Winners, l.Name(i))
			if position, err := h.Find(l.Name(i)); (err == nil && position == i) != canBeFound || errors.Is(err, ErrNotListed) {
				t.Errorf("%s: %s is at %d, %v", c.Name, l.Name(i), position, err)
			}
			if strings.Contains(c.File, `"`+l.Name(i)+`"`) {
				t.Errorf("%s: the file names %s", c.Name, l.Name(i))
			}
		}
		if _, err := h.Find("Mallory"); !errors.Is(err, ErrNotFound) {
			t.Errorf("%s: a stranger gets %v", c.Name, err)
		}
	}
}

// The root fixes no salt, so a file in which the winner's has been changed is still valid.
func TestAHiddenListNeverCallsANameAbsent(t *testing.T) {
	list := must(ReadList(strings.NewReader("Ann\nBo\nCy\n"), Layout{Format: Text}))
	plan := must(commit(Rules{Method: Winners, Count: 1}, list))
	hidden := must(plan.Hide(list))
	hidden.Entries[1].Salt[0] ^= 1
	changed := must(VerifyHiddenList(hidden.JSON(), Trust{Chain: plan.Chain, Plan: plan.Hash()}))
	if _, err := changed.Find("Bo"); err == nil || errors.Is(err, ErrNotListed) {
		t.Errorf("an entrant whose salt was changed gets %v", err)
	}
}
