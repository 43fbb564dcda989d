package draw

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/strictjson"
)

// A Code names one draw of a series, a batch or a slip, and fixes its chain, its closing second and all of its plan.
// It shows a draw to be fair only to those who had it before that second.
type Code struct{ code registry.Code }

// ParseCode reads a code as a person may have typed it, and refuses one with a typing error.
func ParseCode(text string) (Code, error) {
	code, err := registry.ParseCode(text)
	if err != nil {
		return Code{}, err
	}
	return Code{code}, nil
}

// String returns the code as a ticket prints it, which begins with the closing second in UTC and the position.
func (c Code) String() string { return c.code.String() }

// MarshalText implements encoding.TextMarshaler.
func (c Code) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText takes a code only as [Code.String] writes it.
func (c *Code) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCode(string(text))
	if err == nil && c.String() != string(text) {
		return malformed("ticket code", "a file must have it as it was printed")
	}
	return err
}

// Closes returns the closing second, at which nobody can yet know the draw's value.
func (c Code) Closes() time.Time { return time.Unix(c.code.Closes, 0).UTC() }

// Part returns the draw's position in its series or batch, from 0. A postmarked ticket has a Number instead.
func (c Code) Part() int { return int(c.code.Part) }

// Postmarked reports a ticket that is not registered, and whose file holds the proof of its age. It has no ID.
func (c Code) Postmarked() bool { return c.code.OnSlip() }

// Number returns a postmarked ticket's number among all of its organiser's, from 0.
func (c Code) Number() uint64 { return c.code.Number }

// ID returns the ID under which the whole series or batch is looked up. It names no draw, so show users the code.
func (c Code) ID() beacon.DrawID { return beacon.DrawID(c.code.ID) }

// InBatch is false for a draw of a series or a slip.
func (c Code) InBatch() bool { return c.code.Leaf != [20]byte{} }

// CheckChain wraps [beacon.ErrWrongChain] unless the code names the chain with this hash.
func (c Code) CheckChain(chain beacon.Hash) error {
	if c.code.Chain != [4]byte(chain[:]) {
		return fmt.Errorf("%w: the ticket is for the chain whose hash begins with %x", beacon.ErrWrongChain, c.code.Chain)
	}
	return nil
}

// earliest returns the first round that is still secret at the closing second.
func (c Code) earliest(chain *beacon.Chain) uint64 {
	return chain.RoundAt(c.Closes().Add(Notice(chain)-time.Millisecond)) + 1
}

// A Ticket is the plan of one draw in a series, a batch or a slip. With a Result, and but for a series a Path, it is
// that draw's receipt. Those two are only the organiser's word until [Parts.Answer] has checked them.
type Ticket struct {
	Code Code `json:"ticket"`
	Rules
	Entrants  *Summary      `json:"entrants,omitempty"`
	Chain     beacon.Hash   `json:"chain"`
	Organiser beacon.Hash   `json:"organiser"`
	Salt      beacon.Hash   `json:"salt"`
	Series    *Series       `json:"series,omitempty"`
	Batch     *beacon.Hash  `json:"batch,omitempty"`     // the label of the batch's claim
	Slip      *Slip         `json:"slip,omitempty"`      // of a postmarked ticket
	Signature *Signature    `json:"signature,omitempty"` // by which the organiser owes the path
	Path      []beacon.Hash `json:"path,omitempty"`
	Result    *Result       `json:"result,omitempty"`
}

// A Signature shows that an organiser gave a ticket out. No result depends on it.
type Signature [ed25519.SignatureSize]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return spec.Hex(s[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	var b spec.Hex
	if b.UnmarshalText(text) != nil || len(b) != len(s) {
		return errors.New("a signature is 128 lower-case hexadecimal digits")
	}
	*s = Signature(b)
	return nil
}

// ParseTicket decodes a ticket or its receipt, and checks that its plan is the one that its code fixes.
func ParseTicket(data []byte) (*Ticket, error) {
	t := new(Ticket)
	if err := strictjson.Unmarshal(data, t); errors.Is(err, beacon.ErrInvalid) {
		return nil, err
	} else if err != nil {
		return nil, malformed("ticket", err)
	} else if t.Result != nil && t.Result.hasNull() {
		return nil, malformed("ticket", errNullDrum)
	}
	if _, err := t.check(); err != nil {
		return nil, err
	}
	return t, nil
}

// JSON returns the ticket's file, which is one line.
func (t *Ticket) JSON() []byte { return jsonLine(t) }

func jsonLine(v any) []byte {
	data, _ := json.Marshal(v) // only this package's own types come here
	return append(data, '\n')
}

// ErrClosed reports a ticket whose result its seller may know already.
var ErrClosed = errors.New("the ticket's closing second has passed")

// CheckOffer is for a buyer who is handed a ticket at a time, by its own clock. The beacon's newest round is no
// clock for this, since members who collude may know a round that is overdue. The buyer must still see that the
// Organiser, the rules and the entrants are those that it agreed to, and that a series is registered.
//
// A chain's hash cannot show a postmark to be true, so a postmarked ticket needs [Parts.CheckOffer].
func (t *Ticket) CheckOffer(chain beacon.Hash, now time.Time) error {
	if t.Slip != nil {
		return invalid("ticket", errors.New("it is postmarked, so only a checker that has its chain can accept it"))
	}
	return t.checkOffer(chain, now)
}

func (t *Ticket) checkOffer(chain beacon.Hash, now time.Time) error {
	leaf, err := t.check()
	switch {
	case err != nil:
		return err
	case t.Chain != chain:
		return fmt.Errorf("%w: the ticket is for the chain %v", beacon.ErrWrongChain, t.Chain)
	case t.Batch != nil && !t.signs(leaf):
		return invalid("ticket", errors.New("its organiser has not signed it"))
	case t.Result != nil: // it would make the file invalid once the true one is known
		return invalid("ticket", errors.New("it states a result, which no open ticket can have"))
	}
	return t.Code.CheckOpen(now)
}

// CheckOpen wraps [ErrClosed] unless the closing second is after now.
func (c Code) CheckOpen(now time.Time) error {
	if !now.Before(c.Closes()) {
		return invalid("ticket", fmt.Errorf("%w: it was %s", ErrClosed, c.Closes().Format(beacon.TimeLayout)))
	}
	return nil
}

// CheckList is [Plan.CheckList] for a ticket.
func (t *Ticket) CheckList(list *List) error { return t.plan().CheckList(list) }

// Has reports whether the ticket has this plan.
func (t *Ticket) Has(rules Rules, list *List) bool {
	p := partPlan(rules, list.summaryOrNil(), t.Salt)
	return p.checkPart(nil) == nil && *p.claim() == *t.plan().claim()
}

func (l *List) summaryOrNil() *Summary {
	if l == nil {
		return nil
	}
	return new(l.summary)
}

func (t *Ticket) signs(leaf beacon.Hash) bool {
	return t.Signature != nil && spec.PrimeOrder(t.Organiser[:]) && ed25519.Verify(t.Organiser[:], leaf[:], t.Signature[:])
}

// partPlan lends a part the rules and the encoding of a registered plan.
func partPlan(rules Rules, entrants *Summary, salt beacon.Hash) *Plan {
	return &Plan{Version: version, Rules: rules, Entrants: entrants,
		Registration: &Registration{Salt: salt, Closes: "1970-01-01T00:00:00.000Z"}}
}

func (t *Ticket) plan() *Plan { return partPlan(t.Rules, t.Entrants, t.Salt) }

var errExtended = errors.New("a ticket has one result, so its sample can have no extensions")

// checkPart is for a plan from partPlan. The list is only for naming a line, and may be nil.
func (p *Plan) checkPart(list *List) error {
	if len(p.Extensions) > 0 {
		return errExtended
	} else if p.laterOptions() != nil {
		return errors.New("a ticket cannot have strata or a lotto's rules; register that draw by itself")
	} else if list == nil {
		return p.check()
	}
	return p.checkWith(list)
}

// partLeaf binds a plan to its place, so that no leaf can count at another position or in another batch.
func partLeaf(chain beacon.Hash, c Code, p *Plan) beacon.Hash {
	return curve.Hash("part", chain[:], c.code.Place(), p.partBytes())
}

// partBytes encodes all of a plan from partPlan.
func (p *Plan) partBytes() []byte {
	const labelOffset = 40
	return p.claim().Bytes()[labelOffset:]
}

var errOtherPlan = errors.New("its plan is not the one that its code fixes")

// check sees that the ticket's fields give its code. It returns the leaf of a ticket in a batch.
func (t *Ticket) check() (leaf beacon.Hash, _ error) {
	p := t.plan()
	if (t.Series == nil) == (t.Batch == nil && t.Slip == nil) || (t.Batch != nil && t.Slip != nil) {
		return leaf, invalid("ticket", errors.New("it must be of either a series, a batch or a slip"))
	} else if err := cmp.Or(p.checkPart(nil), t.checkSeries()); err != nil {
		return leaf, invalid("ticket", err)
	} else if t.Slip != nil {
		return leaf, t.checkOnSlip()
	}
	want := registry.Code{Closes: t.Code.code.Closes, Part: t.Code.code.Part}
	want.Chain, want.ID = [4]byte(t.Chain[:]), t.terms().ID(spec.Hash(t.Chain))
	if t.Batch != nil {
		leaf = partLeaf(t.Chain, t.Code, p)
	}
	want.Leaf = [20]byte(leaf[:])
	if want != t.Code.code || (t.Series != nil && !t.Series.has(t.Code)) {
		return leaf, invalid("ticket", errOtherPlan)
	}
	return leaf, nil
}

// The numbers of a claim with parts begin with one of these, which follow those of the methods.
const (
	seriesMethod = 7
	batchMethod  = 8
)

// terms returns as much of the claim as its ID fixes, which for a series is all of it.
func (t *Ticket) terms() *registry.Claim {
	c := &registry.Claim{Organiser: t.Organiser, Minute: minuteOf(t.Code.ID().Closes())}
	if t.Batch != nil {
		c.Label, c.Numbers[0] = *t.Batch, batchMethod
		return c
	}
	c.Label = t.plan().claim().Label
	c.Numbers, _ = t.Series.numbers(t.Rules)
	return c
}

func minuteOf(t time.Time) uint32 { return uint32(t.Unix() / 60) }

// openMinute returns an ID that has only its minute, whose window holds the blocks that are made from now on.
func openMinute(chain *beacon.Chain, now time.Time) (id registry.ID) {
	next := now.Add(chain.Lookahead() - Notice(chain))
	minute := next.Truncate(time.Minute)
	if next.Sub(minute) > registry.Window/2*time.Duration(chain.RoundsPerBlock())*chain.Period() {
		minute = minute.Add(time.Minute) // blocks are so short that half of that window is over
	}
	binary.BigEndian.PutUint32(id[:], minuteOf(minute))
	return id
}
