package draw

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// ErrParts reports an ID that is not of one draw. It is not void: each of its draws has a [Code].
var ErrParts = errors.New("the ID is of a series or a batch, so look up a ticket's code")

func hasParts(c *registry.Claim) bool { return isBatch(c) || readSeries(c) != nil }

// A Status is what has become of a ticket.
type Status string

// Only Drawn is a result. No status is a reason to draw again, or an organiser could choose among results.
const (
	Pending    Status = "pending"    // no block so far has its claim
	Registered Status = "registered" // its series or batch is registered, and its round has not been seen
	Postmarked Status = "postmarked" // its postmark is true, and its round has not been seen
	Drawn      Status = "drawn"
	Withheld   Status = "withheld" // its organiser did not register it, or has not shown its path
	Void       Status = "void"     // its series was registered only after the block of its round
)

// An Answer is all that is proved about a ticket.
type Answer struct {
	Code   Code      `json:"ticket"`
	Status Status    `json:"status"`
	Why    string    `json:"why,omitempty"` // it is withheld or void
	Closes time.Time `json:"closes"`
	// Postmarked reports a ticket that rests on its postmark. It is not registered: no server holds its batch.
	Postmarked bool `json:"postmarked,omitempty"`
	// AsOf is how far a pending answer reaches. If that is past, the servers are behind or lying.
	AsOf      time.Time   `json:"as_of,omitzero"`
	Organiser beacon.Hash `json:"organiser,omitzero"`
	Round     uint64      `json:"round,omitempty"`
	Due       time.Time   `json:"due,omitzero"`
	// Rules are known from the ticket, or from a series' claim, which holds no title.
	Rules    *Rules   `json:"rules,omitempty"`
	Entrants *Summary `json:"entrants,omitempty"`
	// Proved reports that the claim or the slip is shown to hold this draw, so that nothing is left to withhold.
	Proved bool `json:"proved"`
	// Signed reports that a withheld ticket has its organiser's signature, which shows who is to blame.
	Signed bool `json:"signed,omitempty"`
	// Forged says what is false in the ticket's file, if its signature or its path is. That changes no status.
	Forged string `json:"-"`
	// Result is there if the ticket is drawn.
	Result *Result `json:"result,omitempty"`
	// Owed is the only result that a withheld ticket can have. So hiding a path hides nothing from its holder.
	// It must not be shown as a fair draw, since a ticket with no path may have been made after the round.
	Owed *Result `json:"owed,omitempty"`
}

// Parts is what a verified stamp says of a series or a batch, or a verified postmark of a slip. It answers for any
// number of their tickets with no further check of the beacon's signatures, and is safe for concurrent use.
type Parts struct {
	chain  *beacon.Chain
	stamp  *beacon.Stamp // nil for a slip
	slip   *postmarkedSlip
	claim  *registry.Claim // nil if the stamp has none
	hash   spec.Hash
	series *Ticket // the rules and the timetable, if the claim is of a series
}

// ReadParts checks the stamp for the ID of a [Code].
func ReadParts(chain *beacon.Chain, stamp *beacon.Stamp) (*Parts, error) {
	return verifyParts(chain, stamp.ID, stamp.Bytes()) // the caller's may be for another chain
}

func verifyParts(chain *beacon.Chain, id beacon.DrawID, data []byte) (*Parts, error) {
	stamp, err := chain.VerifyStamp(id, data)
	if err != nil {
		return nil, err
	}
	p := &Parts{chain: chain, stamp: stamp}
	if stamp.Claim != nil {
		signed, _ := registry.ParseSigned(slices.Concat(stamp.Claim, make([]byte, len(Signature{}))))
		p.claim = &signed[0].Claim
		p.hash, p.series = p.claim.Hash(spec.Hash(chain.Hash())), readSeries(p.claim)
	}
	return p, nil
}

// isBatch reports whether some batch could have the claim.
func isBatch(c *registry.Claim) bool {
	return c.Count >= 1 && c.Count <= MaxBatch && *c == registry.Claim{Organiser: c.Organiser, Minute: c.Minute,
		Label: c.Label, Numbers: [registry.NumbersSize]byte{batchMethod}, Root: c.Root, Count: c.Count}
}

// A Query is what the holder of a ticket knows.
type Query struct {
	// Code must be the one that the user had before its closing second, and never one from a receipt:
	// an organiser can give one plan many positions, and show the receipt that it likes.
	Code Code
	// Ticket is the ticket or its receipt. A draw of a series needs neither, and a postmarked one must have one.
	Ticket *Ticket
	// List is needed for the result of a draw among entrants.
	List *List
}

// RoundOf returns the number of a ticket's round, or 0 if the stamp gives it none.
func (p *Parts) RoundOf(c Code) uint64 {
	if a, err := p.place(c); err == nil && p.covers(c) {
		return a.Round
	}
	return 0
}

func (p *Parts) covers(c Code) bool {
	if p.slip != nil {
		return c.code.Slip == p.hash
	}
	return !c.Postmarked() && c.ID() == p.stamp.ID
}

// Answer says what has become of a ticket. The round is the verified one of [Parts.RoundOf], or nil before it comes.
// An error is a fault in the arguments, and says nothing of the draw.
func (p *Parts) Answer(q Query, round *beacon.Round) (*Answer, error) {
	leaf, err := p.checkQuery(q)
	if err != nil {
		return nil, err
	}
	a, err := p.place(q.Code)
	if err != nil {
		return nil, err
	}
	t := q.Ticket
	if t != nil {
		a.Organiser = t.Organiser
	} else if !q.Code.InBatch() {
		t = p.series
	}
	if t != nil {
		a.Rules, a.Entrants = new(t.Rules.clone()), t.Entrants
	}
	if a.Status == Registered && t != nil {
		a.Proved = t.Series != nil || registry.HoldsPart(p.claim.Root, p.claim.Count, q.Code.code.Part, leaf, t.Path)
	}
	if a.Round != 0 && round != nil {
		if err := p.draw(a, t, q.List, round); err != nil {
			return nil, err
		}
	}
	a.Signed = a.Status == Withheld && t != nil && t.Batch != nil && t.signs(leaf)
	if t != nil && t.Signature != nil && !t.signs(leaf) {
		a.Forged = "its signature is not its organiser's"
	} else if t != nil && len(t.Path) > 0 && a.Round != 0 && !a.Proved {
		a.Forged = "its path does not lead to the batch that was registered"
	}
	return a, nil
}

func (p *Parts) checkQuery(q Query) (leaf beacon.Hash, _ error) {
	t := q.Ticket
	switch err := q.Code.CheckChain(p.chain.Hash()); {
	case err != nil:
		return leaf, err
	case t != nil && t.Code != q.Code:
		return leaf, invalid("ticket", fmt.Errorf("the file is of another ticket, %v", t.Code))
	case !p.covers(q.Code):
		return leaf, invalid("proof", errors.New("it is not of the ticket's series, batch or slip"))
	case t == nil && p.slip != nil:
		return leaf, ErrNeedTicket
	case t == nil && q.List != nil:
		return leaf, invalid("list", errors.New("only the ticket's file can show which list it binds"))
	case t == nil:
		return leaf, nil
	case t.Chain != p.chain.Hash():
		return leaf, fmt.Errorf("%w: the ticket is for the chain %v", beacon.ErrWrongChain, t.Chain)
	}
	leaf, err := t.check()
	if err == nil && p.slip != nil {
		err = p.checkPostmark(t)
	}
	if err == nil && q.List != nil {
		err = t.plan().CheckList(q.List)
	}
	return leaf, err
}

// place gives the answer that follows from the code and the stamp alone.
func (p *Parts) place(c Code) (*Answer, error) {
	if p.slip != nil {
		return p.placeOnSlip(c)
	}
	a := &Answer{Code: c, Closes: c.Closes(), Status: Withheld}
	if p.claim != nil {
		a.Organiser = p.claim.Organiser
	}
	// A batch that is late gets a later round, which was as secret when its claim was fixed. The rounds of a
	// series cannot move, or several of its draws would have one round.
	switch round := max(c.earliest(p.chain), p.stamp.Round); {
	case !p.stamp.Final:
		a.Status, a.AsOf = Pending, p.chain.Due(p.stamp.Through)
	case p.claim == nil:
		a.Why = "its organiser did not register it in time"
	case p.series != nil && !p.series.Series.has(c):
		return nil, invalid("ticket", errors.New("its series has no draw with that position and closing second"))
	case p.series == nil && (!isBatch(p.claim) || !c.InBatch() || c.code.Part >= p.claim.Count):
		a.Why = "its organiser registered a claim that leaves it out"
	case round > p.chain.LastRound():
		a.Why = "its organiser gave it a round that will never come"
	case p.series != nil && round > c.earliest(p.chain):
		a.Status, a.Why = Void, "its series was registered too late for it"
	default:
		a.Status, a.Round, a.Due = Registered, round, p.chain.Due(round)
	}
	return a, nil
}

// draw completes the answer for a ticket whose round has come.
func (p *Parts) draw(a *Answer, t *Ticket, list *List, round *beacon.Round) error {
	if round.Chain() != p.chain.Hash() || round.Number != a.Round {
		return invalid("round", fmt.Errorf("it is not round %d of the ticket's chain", a.Round))
	}
	var result *Result
	if t != nil {
		plan := t.plan()
		if err := plan.CheckList(list); err != nil {
			return err
		}
		part := curve.Hash("part-seed", p.hash[:], u64(uint64(a.Code.Part())))
		if p.slip != nil {
			part = curve.Hash("slip-seed", p.hash[:], u64(a.Code.Number()-p.slip.First))
		}
		result = new(plan.result(newChooser(seed(part, round.Randomness)), list, 0))
	}
	if t != nil && t.Result != nil {
		if err := t.Result.compare(*result); err != nil {
			return invalid("result", err)
		}
	}
	if a.Proved {
		a.Status, a.Result = Drawn, result
	} else {
		a.Status, a.Owed = Withheld, result
		a.Why = "its round is out, and its organiser owes the receipt that shows it in the batch"
	}
	return nil
}
