package draw

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Receipt is a result with all that is needed to check it, but for the list.
type Receipt struct {
	Plan   *Plan
	Extra  uint64 // how far a sample was extended
	Result Result
	Round  *beacon.Round
	Chain  *beacon.Chain
	Stamp  *beacon.Stamp // nil if the plan is not registered
	// Announcement is what [FindAnnouncement] gives, and is set after [Plan.Run].
	Announcement *beacon.Stamp
}

// ErrNeedList reports that the plan has entrants, and none were given.
var ErrNeedList = errors.New("this draw needs its list of entrants")

// ErrUnboundList reports that a list was given for a plan that binds none.
var ErrUnboundList = errors.New("the plan has no entrants")

// ErrRival reports that another plan was registered first for the same ID, and is the draw.
var ErrRival = errors.New("another plan is registered for this ID")

// CheckList fails unless list is the one that the plan binds. A file of bets may be
// left out, since the numbers can be drawn without it.
func (p *Plan) CheckList(list *List) error {
	switch {
	case !p.Method.drawsEntrants() && list == nil:
		return nil
	case list == nil:
		return ErrNeedList
	case p.Entrants == nil:
		return invalid("list", ErrUnboundList)
	case list.summary.Count != p.Entrants.Count:
		return invalid("list", fmt.Errorf("it has %d entrants, and the plan's has %d", list.Len(), p.Entrants.Count))
	case !list.summary.Layout.equal(p.Entrants.Layout):
		return invalid("list", errors.New("it was not read in the way that the plan says"))
	case list.summary.Weight != p.Entrants.Weight || list.summary.Root != p.Entrants.Root:
		return invalid("list", errors.New("a name, a weight, another column or the order differs from the plan's list"))
	}
	if _, err := p.Populations(list); err != nil {
		return invalid("list", err)
	}
	return nil
}

// CheckChain fails unless the plan is for this chain, and names its round's true time if it names a round.
func (p *Plan) CheckChain(chain *beacon.Chain) error {
	if p.Chain != chain.Hash() {
		return invalid("plan", fmt.Errorf("it is for the chain %v", p.Chain))
	}
	if due := chain.Due(p.Round).Format(beacon.TimeLayout); p.Registration == nil && p.Due != due {
		return invalid("plan", fmt.Errorf("round %d is due at %s, not at %s", p.Round, due, p.Due))
	}
	return nil
}

// RoundOf returns the number of the plan's round. A registered plan needs the stamp for its ID, and
// any other takes nil. If the stamp is not this plan's, the error is [ErrPending], [ErrVoid] or [ErrRival].
func (p *Plan) RoundOf(chain *beacon.Chain, stamp *beacon.Stamp) (uint64, error) {
	switch err := p.CheckChain(chain); {
	case err != nil:
		return 0, err
	case p.Registration == nil && stamp == nil:
		return p.Round, nil
	case p.Registration == nil || stamp == nil:
		return 0, errStampOrNone
	}
	stamp, err := chain.VerifyStamp(p.ID(), stamp.Bytes()) // the caller's may be for another ID or chain
	if err != nil {
		return 0, err
	}
	if _, err := ReadStamp(chain, stamp); err != nil {
		return 0, invalid("plan", err)
	} else if !bytes.Equal(stamp.Claim, p.claim().Bytes()) {
		return 0, invalid("plan", ErrRival)
	}
	return stamp.Round, nil
}

var errStampOrNone = invalid("receipt", errors.New("a registered plan needs a stamp, and no other can have one"))

// CheckExtra fails unless the plan lets the draw be extended by so many entrants.
func (p *Plan) CheckExtra(extra uint64) error {
	switch {
	case extra == 0 || slices.Contains(p.Extensions, extra):
		return nil
	case p.Method != Sample:
		return errors.New("only a sample can be extended")
	case len(p.Extensions) == 0:
		return errors.New("the plan allows no extension, and one that is chosen after the round could be rigged")
	}
	return fmt.Errorf("the plan lets the sample be extended only by %s, not by %d", p.DescribeExtensions(), extra)
}

// DescribeExtensions returns the extensions in words, such as "10 or 30".
func (r Rules) DescribeExtensions() string {
	var numbers []string
	for _, extra := range r.Extensions {
		numbers = append(numbers, strconv.FormatUint(extra, 10))
	}
	return strings.Join(numbers, " or ")
}

// Run draws. It checks the round's proof, and that the chain, stamp, round and list are the
// plan's. The stamp is nil unless the plan is registered. extra is 0, or one of the extensions of a sample.
func (p *Plan) Run(
	chain *beacon.Chain, stamp *beacon.Stamp, round *beacon.Round, list *List, extra uint64,
) (*Receipt, error) {
	if err := p.check(); err != nil {
		return nil, invalid("plan", err)
	}
	number, err := p.RoundOf(chain, stamp)
	if err != nil {
		return nil, err
	}
	round, err = chain.VerifyRound(round.JSON())
	if err != nil {
		return nil, err
	}
	if round.Number != number {
		return nil, invalid("round", fmt.Errorf("it is round %d, and the plan's is %d", round.Number, number))
	}
	if err := p.CheckExtra(extra); err != nil {
		return nil, invalid("extension", err)
	}
	if err := p.CheckList(list); err != nil {
		return nil, err
	}
	result := p.result(newChooser(seed(p.Hash(), round.Randomness)), list, extra)
	return &Receipt{p, extra, result, round, chain, stamp, nil}, nil
}

func seed(plan, randomness beacon.Hash) beacon.Hash {
	return curve.Hash("draw", plan[:], randomness[:])
}

type receiptJSON struct {
	PlanHash beacon.Hash     `json:"plan_hash"`
	Plan     Plan            `json:"plan"`
	Extra    uint64          `json:"extra,omitempty"`
	Result   Result          `json:"result"`
	Round    json.RawMessage `json:"round"`
	Info     json.RawMessage `json:"info"`
	Lineage  []string        `json:"lineage,omitempty"`
	Stamp    spec.Hex        `json:"stamp,omitempty"`

	Announcement spec.Hex `json:"announcement,omitempty"`
}

// Trust is what a checker knows from somewhere other than the document.
type Trust struct {
	Chain beacon.Hash   // from the beacon's operators
	Draw  beacon.DrawID // as it was announced before its closing time; zero if it is not known
	// Plan is the plan's hash, as it was published before the round, or from the [Claim] that
	// the chain holds for the ID. It is zero if it is not known.
	Plan beacon.Hash
}

// checkPlan fails if the plan is not what the checker knows it to be.
func (t Trust) checkPlan(what string, p *Plan) error {
	switch knowsDraw := t.Draw != (beacon.DrawID{}); {
	case knowsDraw && p.Registration == nil:
		return invalid(what, errors.New("its plan is not registered, so it is not of the draw with that ID"))
	case knowsDraw && p.ID() != t.Draw:
		return invalid(what, errors.New("it is of another draw than the one with that ID"))
	case t.Plan != (beacon.Hash{}) && p.Hash() != t.Plan:
		return invalid(what, fmt.Errorf("it is of the plan %v, not of the one that counts", p.Hash()))
	}
	return nil
}

// checkPlanAndChain is for a document with no stamp. An ID is not enough for one, because an ID does not
// fix the list: an organiser could show each entrant a plan of their own, all with the same ID.
func (t Trust) checkPlanAndChain(what string, p *Plan) error {
	if t.Plan == (beacon.Hash{}) {
		return invalid(what, errors.New("it can be checked only by its plan's hash, which a look-up of the ID gives"))
	}
	if p.Chain != t.Chain {
		return invalid(what, fmt.Errorf("its plan is for the chain %v, not the one that you trust", p.Chain))
	}
	return t.checkPlan(what, p)
}

// An UnprovenError reports a receipt that has no fault, but is not shown to be of the draw that was announced.
// Without a stamp, its plan may have been made after the round. With one, its organiser may have
// registered many plans, under other IDs.
type UnprovenError struct {
	Claimed *Receipt // it must not be shown as a fair draw
}

func (e *UnprovenError) Error() string {
	if e.Claimed.Stamp != nil {
		return "the draw is not shown to be the one that was announced: its plan is the only one for its ID, " +
			"but an organiser can register many IDs and show the one that it likes"
	}
	return "the draw is not shown to be fair: its result follows from its plan, " +
		"but a plan that is made after the round can give any result"
}

// judge gives the verdict on a receipt whose result follows from its plan.
func (t Trust) judge(r *Receipt) (*Receipt, error) {
	if t == (Trust{Chain: t.Chain}) {
		return nil, &UnprovenError{r}
	}
	if err := t.checkPlan("receipt", r.Plan); err != nil {
		return nil, err
	}
	return r, nil
}

// Verify checks a receipt's file against what the caller trusts, and repeats
// the draw. entrants is called for the list, and its error is returned as it is. It returns nil
// if the caller has none, which will do for a draw of numbers. A list is refused if the plan binds
// none, since bets that no plan binds could have been written after the draw. Without the announced ID
// or the plan's published hash, the best that a receipt can get is an [*UnprovenError].
func Verify(data []byte, trust Trust, entrants func(Layout) (*List, error)) (*Receipt, error) {
	var doc receiptJSON
	if err := parse("receipt", data, &doc); err != nil {
		return nil, err
	}
	r, err := doc.repeat(trust.Chain, entrants)
	if err != nil {
		return nil, err
	}
	if err := doc.Result.compare(r.Result); err != nil {
		return nil, invalid("result", err)
	}
	return trust.judge(r)
}

// repeat checks all of a receipt but its result, and draws again.
func (doc *receiptJSON) repeat(trusted beacon.Hash, entrants func(Layout) (*List, error)) (*Receipt, error) {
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
	round, stamp, err := doc.verifyByLineage(chain)
	if err != nil {
		return nil, err
	}
	var list *List
	if entrants != nil {
		list, err = entrants(p.layout())
		if p.Entrants == nil && errors.As(err, new(*LineError)) {
			return nil, invalid("list", ErrUnboundList) // mending that line would not help
		} else if err != nil {
			return nil, err
		}
	}
	r, err := p.Run(chain, stamp, round, list, doc.Extra)
	if err == nil && doc.Announcement != nil {
		err = r.takeAnnouncement(doc.Announcement)
	}
	return r, err
}

// layout says how to read a list that is offered for the plan, even if that binds none.
func (p *Plan) layout() Layout {
	if p.Entrants == nil {
		return Layout{Format: Text}
	}
	return p.Entrants.Layout
}

func (r Result) compare(drawn Result) error {
	return cmp.Or(
		differ("winners", r.Winners, drawn.Winners), differ("alternates", r.Alternates, drawn.Alternates),
		differ("sample", r.Sample, drawn.Sample), differ("order", r.Order, drawn.Order),
		differ("bracket", r.Bracket, drawn.Bracket), differ("integers", r.Integers, drawn.Integers),
		differ("drums", spelled(r.Drums), spelled(drawn.Drums)), differ("bonus balls", r.Bonus, drawn.Bonus),
	)
}

func spelled(drums [][]int64) (texts []string) {
	for _, numbers := range drums {
		texts = append(texts, fmt.Sprint(numbers))
	}
	return texts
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
