package draw

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/curve"
)

// A Receipt is a result with all that is needed to check it, but for the list.
type Receipt struct {
	Plan   *Plan
	Extra  uint64 // how far a sample was extended
	Result Result
	Round  *beacon.Round
	Chain  *beacon.Chain
}

// ErrNeedList reports that the plan has entrants, and none were given.
var ErrNeedList = errors.New("this draw needs its list of entrants")

// CheckList reports whether list is the one that the plan binds.
func (p *Plan) CheckList(list *List) error {
	switch {
	case p.Entrants == nil && list == nil:
		return nil
	case list == nil:
		return ErrNeedList
	case p.Entrants == nil:
		return invalid("list", errors.New("the plan has no entrants"))
	case list.summary.Count != p.Entrants.Count:
		return invalid("list", fmt.Errorf("it has %d entrants, and the plan's has %d", list.Len(), p.Entrants.Count))
	case list.summary != *p.Entrants:
		return invalid("list", errors.New("a name, a weight or the order differs from the plan's list"))
	}
	return nil
}

// CheckChain reports whether the plan is for this chain, and names its round's true time.
func (p *Plan) CheckChain(chain *beacon.Chain) error {
	if p.Chain != chain.Hash() {
		return invalid("plan", fmt.Errorf("it is for the chain %v", p.Chain))
	}
	if due := chain.Due(p.Round).Format(beacon.TimeLayout); p.Due != due {
		return invalid("plan", fmt.Errorf("round %d is due at %s, not at %s", p.Round, due, p.Due))
	}
	return nil
}

// CheckExtra reports whether the draw can be extended by so many entrants.
func (p *Plan) CheckExtra(extra uint64) error {
	switch {
	case extra == 0:
		return nil
	case p.Method != Sample:
		return errors.New("only a sample can be extended")
	case extra > p.Entrants.Count-p.Count:
		return fmt.Errorf("the list has only %d entrants, of which the plan draws %d", p.Entrants.Count, p.Count)
	}
	return nil
}

// Run draws. It checks the round's proof, and that the chain, round and list
// are the plan's. A sample gets extra entrants at its end; otherwise extra is 0.
func (p *Plan) Run(chain *beacon.Chain, round *beacon.Round, list *List, extra uint64) (*Receipt, error) {
	if err := p.check(); err != nil {
		return nil, invalid("plan", err)
	}
	if err := p.CheckChain(chain); err != nil {
		return nil, err
	}
	round, err := chain.VerifyRound(round.JSON())
	if err != nil {
		return nil, err
	}
	if round.Number != p.Round {
		return nil, invalid("round", fmt.Errorf("it is round %d, and the plan names %d", round.Number, p.Round))
	}
	if err := p.CheckExtra(extra); err != nil {
		return nil, invalid("extension", err)
	}
	if err := p.CheckList(list); err != nil {
		return nil, err
	}
	return &Receipt{p, extra, p.result(newChooser(p.seed(round)), list, extra), round, chain}, nil
}

func (p *Plan) seed(round *beacon.Round) beacon.Hash {
	hash := p.Hash()
	return curve.Hash("draw", hash[:], round.Randomness[:])
}

type receiptJSON struct {
	PlanHash beacon.Hash     `json:"plan_hash"`
	Plan     Plan            `json:"plan"`
	Extra    uint64          `json:"extra,omitempty"`
	Result   Result          `json:"result"`
	Round    json.RawMessage `json:"round"`
	Info     json.RawMessage `json:"info"`
}

// Verify checks a receipt's file against the chain hash that the caller trusts,
// and repeats the draw. entrants is called for the list if the plan has one,
// and its error is returned as it is. The caller must still compare the plan's
// hash with the one that was published before the round.
func Verify(data []byte, chain beacon.Hash, entrants func(Format) (*List, error)) (*Receipt, error) {
	var doc receiptJSON
	if err := parse("receipt", data, &doc); err != nil {
		return nil, err
	}
	r, err := doc.repeat(chain, entrants)
	if err != nil {
		return nil, err
	}
	if err := doc.Result.compare(r.Result); err != nil {
		return nil, invalid("result", err)
	}
	return r, nil
}

// repeat checks all of a receipt but its result, and draws again.
func (doc *receiptJSON) repeat(trusted beacon.Hash, entrants func(Format) (*List, error)) (*Receipt, error) {
	p := &doc.Plan
	if err := p.check(); err != nil {
		return nil, invalid("plan", err)
	}
	if p.Hash() != doc.PlanHash {
		return nil, invalid("plan", errors.New("it does not have the hash that the receipt states"))
	}
	chain, err := beacon.ParseInfo(doc.Info)
	if err != nil {
		return nil, err
	}
	if chain.Hash() != trusted {
		return nil, invalid("receipt", fmt.Errorf("it is from the chain %v, not the one that you trust", chain.Hash()))
	}
	round, err := chain.VerifyRound(doc.Round)
	if err != nil {
		return nil, err
	}
	var list *List
	if p.Entrants != nil && entrants != nil {
		if list, err = entrants(p.Entrants.Format); err != nil {
			return nil, err
		}
	}
	return p.Run(chain, round, list, doc.Extra)
}

func (r Result) compare(drawn Result) error {
	return cmp.Or(
		differ("winners", r.Winners, drawn.Winners), differ("alternates", r.Alternates, drawn.Alternates),
		differ("sample", r.Sample, drawn.Sample), differ("order", r.Order, drawn.Order),
		differ("bracket", r.Bracket, drawn.Bracket), differ("integers", r.Integers, drawn.Integers),
	)
}

func differ[T comparable](field string, stated, drawn []T) error {
	if slices.Equal(stated, drawn) {
		return nil
	}
	for i := range min(len(stated), len(drawn)) {
		if stated[i] != drawn[i] {
			return fmt.Errorf("number %d of the %s is %q, not %.100q", i+1, field, fmt.Sprint(drawn[i]), fmt.Sprint(stated[i]))
		}
	}
	return fmt.Errorf("there are %d in the %s, not %d", len(drawn), field, len(stated))
}
