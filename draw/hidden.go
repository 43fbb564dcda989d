package draw

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/beacon"
)

// maxHidden keeps a hidden list's file below 200 MB.
const maxHidden = 1_000_000

// A HiddenList is a plan's list with a hash in place of each name. It is one
// file of proofs for everybody: with it, entrants find their own entries, and
// anybody checks a receipt. It cannot show that the other entries are honest.
type HiddenList struct {
	Plan    Plan          `json:"plan"`
	Entries []HiddenEntry `json:"entries"`
}

// A HiddenEntry is one entrant of a [HiddenList].
type HiddenEntry struct {
	Weight uint64       `json:"weight"`
	Hash   beacon.Hash  `json:"hash"`           // of the salt and the name
	Salt   *beacon.Hash `json:"salt,omitempty"` // with it, anybody can test a guess at the name
}

func (e HiddenEntry) isNamed(name string) bool {
	return e.Salt != nil && hideName(*e.Salt, name) == e.Hash
}

// Hide returns the hidden list with every salt, so that whoever knows a name
// can look it up. It can be published before the round.
func (p *Plan) Hide(list *List) (*HiddenList, error) {
	return p.hide(list, func(string) bool { return true })
}

// Hide returns the hidden list with only the salts of those who were drawn, so
// that no other name can be looked up. Entrants then need a [Proof] each.
func (r *Receipt) Hide(list *List) (*HiddenList, error) {
	drawn := map[string]bool{}
	for _, name := range slices.Concat(r.Result.drawn()...) {
		drawn[name] = true
	}
	return r.Plan.hide(list, func(name string) bool { return drawn[name] })
}

func (r Result) drawn() [][]string { return [][]string{r.Winners, r.Alternates, r.Sample} }

func (p *Plan) hide(list *List, hasSalt func(name string) bool) (*HiddenList, error) {
	if err := p.checkHideable(); err != nil {
		return nil, err
	}
	if err := p.CheckList(list); err != nil {
		return nil, err
	}
	h := &HiddenList{*p, make([]HiddenEntry, list.Len())}
	for i := range h.Entries {
		salt := list.tree.salt(i)
		h.Entries[i] = HiddenEntry{Weight: list.Weight(i), Hash: hideName(salt, list.Name(i))}
		if hasSalt(list.Name(i)) {
			h.Entries[i].Salt = &salt
		}
	}
	return h, nil
}

func (p *Plan) checkHideable() error {
	if p.Method != Winners && p.Method != Sample {
		return errors.New("only a draw of winners or a sample can keep its list hidden")
	} else if len(p.Strata) > 0 {
		return errors.New("a sample with strata depends on the names, so it cannot keep its list hidden")
	}
	if p.Entrants.Count > maxHidden {
		return fmt.Errorf("a hidden list holds at most %d entrants", maxHidden)
	}
	return nil
}

// JSON returns the hidden list's file.
func (h *HiddenList) JSON() []byte {
	data, _ := json.Marshal(h) // its types cannot fail; with no indents, it is read back fastest
	return append(data, '\n')
}

// VerifyHiddenList decodes a hidden list, and checks that it is the list of the
// plan with the trusted hash (see [Trust]), on the trusted chain.
func VerifyHiddenList(data []byte, trust Trust) (*HiddenList, error) {
	h, err := parseHiddenList(data)
	if err != nil {
		return nil, err
	}
	if err := trust.checkPlanAndChain("hidden list", &h.Plan); err != nil {
		return nil, err
	}
	return h, nil
}

func parseHiddenList(data []byte) (*HiddenList, error) {
	h := new(HiddenList)
	if err := parse("hidden list", data, h); err != nil {
		return nil, err
	}
	if h.Entries == nil {
		return nil, malformed("hidden list", "its entries are null")
	}
	if err := h.Plan.check(); err != nil {
		return nil, invalid("plan", err)
	}
	if err := h.Plan.checkHideable(); err != nil {
		return nil, invalid("hidden list", err)
	}
	if !h.matches(h.Plan.Entrants) {
		return nil, invalid("hidden list", errors.New("an entry, a weight or the order differs from the plan's list"))
	}
	return h, nil
}

func (h *HiddenList) matches(list *Summary) bool {
	if uint64(len(h.Entries)) != list.Count {
		return false
	}
	leaves, left := make([]beacon.Hash, len(h.Entries)), list.Weight
	for i, e := range h.Entries {
		if e.Weight < 1 || e.Weight > left {
			return false
		}
		leaves[i], left = leaf(e.Hash, e.Weight), left-e.Weight
	}
	root := fold(leaves)
	return left == 0 && root == list.Root
}

// ErrNotFound reports that a hidden list does not find a name. That never shows the name to be absent:
// the plan fixes no salt, so whoever passes the file on can change one, or leave it out.
var ErrNotFound = errors.New("this file does not find the name, and cannot show whether it is on the list")

// Find returns the position of exactly this name, counted from 0, or else [ErrNotFound].
func (h *HiddenList) Find(name string) (int, error) {
	named := func(e HiddenEntry) bool { return e.isNamed(name) }
	position := slices.IndexFunc(h.Entries, named)
	if position < 0 {
		return 0, ErrNotFound
	} else if slices.ContainsFunc(h.Entries[position+1:], named) {
		return 0, invalid("hidden list", fmt.Errorf("%q is on it more than once", name))
	}
	return position, nil
}

// VerifyHidden is [Verify] with the file of a [HiddenList] in place of the list.
func VerifyHidden(receipt []byte, trust Trust, hiddenList []byte) (*Receipt, error) {
	var doc receiptJSON
	if err := parse("receipt", receipt, &doc); err != nil {
		return nil, err
	}
	h, err := parseHiddenList(hiddenList)
	if err != nil {
		return nil, err
	}
	if h.Plan.Hash() != doc.Plan.Hash() {
		return nil, invalid("hidden list", fmt.Errorf("it is of the plan %v, not of the receipt's", h.Plan.Hash()))
	}
	r, err := doc.repeat(trust.Chain, func(Layout) (*List, error) { return h.numbered(), nil })
	if err != nil {
		return nil, err
	}
	if err := h.fillInNames(r.Result, doc.Result); err != nil {
		return nil, invalid("result", err)
	}
	if err := doc.Result.compare(r.Result); err != nil {
		return nil, invalid("result", err)
	}
	return trust.judge(r)
}

// numbered returns a list with the same weights, in which each name is its own position.
func (h *HiddenList) numbered() *List {
	b := builder{List: new(List), weighted: true}
	for i, e := range h.Entries {
		b.add(i+1, strconv.AppendInt(nil, int64(i), 10), e.Weight)
	}
	b.closePage()
	b.summary = *h.Plan.Entrants
	return b.List
}

// fillInNames replaces each position that was drawn by the name that the
// receipt states for its place, if that is the name which the entry hides.
func (h *HiddenList) fillInNames(numbered, stated Result) error {
	positions := map[string]int{} // by skeleton
	for part, drawn := range numbered.drawn() {
		names := stated.drawn()[part]
		if len(names) != len(drawn) {
			return fmt.Errorf("it has %d names where the draw gives %d", len(names), len(drawn))
		}
		for i, name := range names {
			position, _ := strconv.Atoi(drawn[i]) // numbered wrote it
			if printable([]byte(name)) != nil || strings.TrimSpace(name) == "" || !h.Entries[position].isNamed(name) {
				return fmt.Errorf("entry %d was drawn, and is not shown to be %.100q; "+
					"either the receipt or the hidden list has been changed", position+1, name)
			}
			if earlier, seen := positions[Skeleton(name)]; seen && earlier != position {
				return fmt.Errorf("%q is on the list more than once", name)
			}
			drawn[i], positions[Skeleton(name)] = name, position
		}
	}
	return nil
}
