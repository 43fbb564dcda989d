package draw

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Method is a kind of draw.
type Method string

// The methods, and the [Rules] that each takes.
const (
	Winners  Method = "winners"  // Count, and perhaps Alternates
	Sample   Method = "sample"   // Count or Strata, and perhaps Extensions and Replacement
	Shuffle  Method = "shuffle"  // none
	Bracket  Method = "bracket"  // perhaps Seeds
	Integers Method = "integers" // Count and Range
	Drums    Method = "drums"    // Drums, and perhaps a Lotto
)

// drawsEntrants is false for the methods that give numbers. Their list, if they have one, is of bets.
func (m Method) drawsEntrants() bool { return m != Integers && m != Drums }

const (
	version       = 1
	maxIntegers   = 1_000_000
	maxRepeating  = 1_000_000 // the longest sample with replacement
	maxExtensions = 16
	maxDrums      = 16
)

// Rules say what is drawn.
type Rules struct {
	Title      string `json:"title"`
	Method     Method `json:"method"`
	Count      uint64 `json:"count,omitempty"`
	Alternates uint64 `json:"alternates,omitempty"`
	Seeds      uint64 `json:"seeds,omitempty"` // the first so many on the list keep their rank
	Range      *Range `json:"range,omitempty"`
	Drums      []Drum `json:"drums,omitempty"`
	Lotto      Lotto  `json:"lotto,omitzero"`

	// Strata are in place of a sample's Count.
	Strata []Stratum `json:"strata,omitempty"`

	// Replacement lets a sample have an entrant more than once.
	Replacement bool `json:"replacement,omitempty"`

	// Extensions are the only numbers of entrants that may be added to a sample,
	// in rising order. Each counts from the plan's own size.
	Extensions []uint64 `json:"extensions,omitempty"`
}

// A Range is the integers from Min to Max, both included.
type Range struct {
	Min      int64 `json:"min"`
	Max      int64 `json:"max"`
	Distinct bool  `json:"distinct"` // none is drawn twice
}

func (r Range) span() uint64 { return uint64(r.Max-r.Min) + 1 }

// A Drum gives Count integers from its range, whatever the other drums give.
type Drum struct {
	Count uint64 `json:"count"`
	Range
}

// A Summary binds a list without showing it.
type Summary struct {
	Layout
	Count  uint64      `json:"count"`
	Weight uint64      `json:"weight"` // of all entrants together
	Root   beacon.Hash `json:"root"`
}

// A Plan leaves nothing open but its round's value. It has either a Registration, or a Round and its Due time.
type Plan struct {
	Version uint64 `json:"version"`
	Rules
	Entrants     *Summary      `json:"entrants,omitempty"` // or a registered lotto's bets
	Chain        beacon.Hash   `json:"chain"`
	Registration *Registration `json:"registration,omitempty"`
	Round        uint64        `json:"round,omitempty"`
	Due          string        `json:"due,omitempty"` // in beacon.TimeLayout
}

// ErrTooSoon reports a round that somebody might know before the plan is fixed.
var ErrTooSoon = errors.New("the round is not far enough in the future")

// Notice returns the least time from a commitment to its round. Members may
// open a round one period early, and the organiser's clock may be slow.
func Notice(chain *beacon.Chain) time.Duration { return 2*chain.Period() + 5*time.Second }

// Commit makes the plan of a draw that is not registered, on a round that is due
// at least [Notice] after now. The list is nil for [Integers] and [Drums].
func Commit(chain *beacon.Chain, round uint64, now time.Time, rules Rules, list *List) (*Plan, error) {
	if round > chain.LastRound() {
		return nil, fmt.Errorf("the chain's last round is %d", chain.LastRound())
	}
	due := chain.Due(round)
	p := &Plan{Version: version, Rules: rules, Chain: chain.Hash(), Round: round, Due: due.Format(beacon.TimeLayout)}
	if due.Sub(now) < Notice(chain) {
		return nil, fmt.Errorf("%w: round %d is due at %s, and a plan needs at least %v of notice",
			ErrTooSoon, round, p.Due, Notice(chain))
	}
	if list != nil {
		p.Entrants = new(list.summary)
	}
	if err := p.checkWith(list); err != nil {
		return nil, err
	}
	return p, nil
}

// checkWith checks a new plan, and names the line of its list that is to blame, if one is.
func (p *Plan) checkWith(list *List) error {
	err := p.check()
	switch {
	case errors.Is(err, errWeighted):
		return &LineError{list.weightedAt, err}
	case errors.Is(err, errTooFew):
		return &LineError{list.Line(list.Len() - 1), err}
	case err == nil && list != nil:
		_, err = p.Populations(list)
	}
	return err
}

// ParsePlan decodes a plan, and checks that it is one that can be run.
func ParsePlan(data []byte) (*Plan, error) {
	p := new(Plan)
	if err := parse("plan", data, p); err != nil {
		return nil, err
	}
	if err := p.check(); err != nil {
		return nil, invalid("plan", err)
	}
	return p, nil
}

// JSON returns the plan's file.
func (p *Plan) JSON() []byte { return render(p) }

// ID returns a registered plan's ID, and zero for any other plan.
func (p *Plan) ID() beacon.DrawID {
	if p.Registration == nil {
		return beacon.DrawID{}
	}
	return beacon.DrawID(p.claim().ID(spec.Hash(p.Chain)))
}

// Hash returns what seeds the draw, together with its round's value. The organiser of a plan
// that is not registered publishes it before that round is due.
func (p *Plan) Hash() beacon.Hash {
	if p.Registration != nil {
		return beacon.Hash(p.claim().Hash(spec.Hash(p.Chain)))
	}
	var entrants Summary
	if p.Entrants != nil {
		entrants = *p.Entrants
	}
	var span Range
	if p.Range != nil {
		span = *p.Range
	}
	extensions := u64(uint64(len(p.Extensions)))
	for _, extra := range p.Extensions {
		extensions = append(extensions, u64(extra)...)
	}
	return curve.Hash("plan", u64(p.Version), str(p.Title), p.Chain[:], u64(p.Round), str(p.Due), str(string(p.Method)),
		u64(p.Count), u64(p.Alternates), u64(p.Seeds), extensions,
		str(string(entrants.Format)), u64(entrants.Count), u64(entrants.Weight), entrants.Root[:],
		span.bytes(), entrants.options(), p.options())
}

// options encodes the fields that count towards a hash only if a layout has them.
func (l Layout) options() (b []byte) {
	option := func(key, value string) {
		if value != "" {
			b = appendString(appendString(b, key), value)
		}
	}
	option("encoding", l.Encoding)
	option("separator", l.Separator)
	for _, title := range l.NameColumns {
		option("name_column", title)
	}
	option("weight_column", l.WeightColumn)
	if l.Source != (beacon.Hash{}) {
		option("source", string(l.Source[:]))
	}
	option("reading", l.Reading)
	return b
}

// options encodes the fields that count towards a hash only if the rules have them.
func (p *Plan) options() (b []byte) {
	if p.Replacement {
		b = appendString(b, "replacement")
	}
	for _, drum := range p.Drums {
		b = slices.Concat(b, str("drum"), u64(drum.Count), drum.bytes())
	}
	return append(b, p.laterOptions()...)
}

func (r Range) bytes() []byte {
	return append(slices.Concat(u64(uint64(r.Min)), u64(uint64(r.Max))), byte(bit(r.Distinct)))
}

func u64(x uint64) []byte { return binary.BigEndian.AppendUint64(nil, x) }
func str(s string) []byte { return appendString(nil, s) }
