package draw

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// What a stamp can say of an ID, other than that a plan is registered for it.
var (
	// ErrPending reports that no plan is registered yet. That may change.
	ErrPending = errors.New("the draw is not registered yet")
	// ErrVoid reports an ID that will never have a result.
	ErrVoid = errors.New("the draw is void")
)

// A Claim is the part of a plan that the chain holds. It is enough to work out the
// numbers or positions that are drawn, whether or not the organiser publishes them.
type Claim struct {
	Plan      beacon.Hash // the plan's hash, by which a [Proof] or a [HiddenList] is checked
	Organiser beacon.Hash
	Rules     Rules  // with no title and no prizes, since the chain holds no text
	Count     uint64 // of the entrants or bets, or 0 if the plan binds no list
	Weight    uint64
	// Stratified reports a sample with strata. Only its plan has those, and the Rules have their sum as Count.
	Stratified bool
}

// ReadStamp returns the claim that a verified stamp proves, or else [ErrPending], [ErrVoid] or [ErrParts].
func ReadStamp(chain *beacon.Chain, stamp *beacon.Stamp) (*Claim, error) {
	switch {
	case !stamp.Final:
		return nil, ErrPending
	case stamp.Claim == nil:
		return nil, fmt.Errorf("%w: no plan was registered in time", ErrVoid)
	case stamp.Round > chain.LastRound():
		return nil, fmt.Errorf("%w: its round is after the chain's last", ErrVoid)
	}
	return ParseClaim(chain.Hash(), stamp.Claim)
}

// ParseClaim decodes a claim. It wraps [ErrVoid] if no valid plan could have these bytes.
// It looks at nothing else, or an organiser who had seen the value could choose to void its draw.
func ParseClaim(chain beacon.Hash, data []byte) (*Claim, error) {
	if len(data) != registry.ClaimSize {
		return nil, malformed("claim", "wrong length")
	}
	c := claimIn(data)
	if hasParts(c) {
		return nil, ErrParts
	}
	p := &Plan{Rules: decodeNumbers(c.Numbers[:]), Registration: new(Registration)}
	if c.Count != 0 || c.Weight != 0 || c.Root != [32]byte{} || c.Layout != [32]byte{} {
		p.Entrants = &Summary{Layout: Layout{Format: Text}, Count: uint64(c.Count), Weight: c.Weight}
	}
	numbers, err := p.numbers()
	if err == nil && numbers != c.Numbers {
		err = errors.New("its numbers are not in their one encoding")
	}
	if err == nil {
		err = p.checkRules()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: its claim is senseless: %v", ErrVoid, err)
	}
	claim := &Claim{Plan: beacon.Hash(c.Hash(spec.Hash(chain))), Organiser: c.Organiser, Rules: p.Rules,
		Count: uint64(c.Count), Weight: c.Weight}
	claim.readTraits(traitsOf(c.Label))
	return claim, nil
}

// claimIn decodes the start of a claim's bytes, which may be signed.
func claimIn(data []byte) *registry.Claim {
	whole := make([]byte, registry.SignedSize)
	copy(whole, data)
	signed, _ := registry.ParseSigned(whole) // of the right length
	return &signed[0].Claim
}

// claim returns the claim of a registered plan that has been checked.
func (p *Plan) claim() *registry.Claim {
	r := p.Registration
	minute, _ := r.minute()
	numbers, _ := p.numbers()
	c := &registry.Claim{Organiser: r.Organiser, Minute: minute, Wait: uint32(r.Wait), Numbers: numbers, Label: p.label()}
	if e := p.Entrants; e != nil {
		c.Root, c.Count, c.Weight = e.Root, uint32(e.Count), e.Weight+bit(len(p.Strata) > 0)
		c.Layout = curve.Hash("draw-layout", str(string(e.Format)), e.options())
	}
	return c
}

// methods are in the order of their numbers in a claim, which count from 1.
var methods = []Method{Winners, Sample, Shuffle, Bracket, Integers, Drums}

var errTooManyNumbers = fmt.Errorf("a registered plan has %d bytes for its method's numbers, and these need more; "+
	"use fewer drums or extensions", registry.NumbersSize)

// numbers encodes the rules, but for the title.
func (r Rules) numbers() (numbers [registry.NumbersSize]byte, _ error) {
	b := []byte{byte(slices.Index(methods, r.Method) + 1)}
	put := func(fields ...uint64) {
		for _, field := range fields {
			b = binary.AppendUvarint(b, field)
		}
	}
	putDrum := func(d Drum) { put(d.Count, zigzag(d.Min), zigzag(d.Max), bit(d.Distinct)) }
	switch r.Method {
	case Winners:
		put(r.Count, r.Alternates)
	case Sample:
		put(r.Size(), bit(r.isBounded()), uint64(len(r.Extensions)))
		put(r.Extensions...)
	case Bracket:
		put(r.Seeds)
	case Drums:
		put(uint64(len(r.Drums)))
	}
	for _, drum := range r.drums() {
		putDrum(drum)
	}
	if copy(numbers[:], b) < len(b) {
		return numbers, errTooManyNumbers
	}
	return numbers, nil
}

// drums returns the drums of a draw that gives numbers. A draw of integers has one.
// The first one's count includes its bonus balls.
func (r Rules) drums() []Drum {
	if r.Range != nil {
		return []Drum{{r.Count, *r.Range}}
	} else if r.Lotto.Bonus > 0 && len(r.Drums) > 0 {
		return append([]Drum{{r.Drums[0].Count + r.Lotto.Bonus, r.Drums[0].Range}}, r.Drums[1:]...)
	}
	return r.Drums
}

// decodeNumbers reads any bytes as some rules. They are the true ones only if they encode to those bytes again.
func decodeNumbers(b []byte) (r Rules) {
	if method := int(b[0]) - 1; method >= 0 && method < len(methods) {
		r.Method = methods[method]
	}
	b = b[1:]
	next := func() uint64 {
		field, size := binary.Uvarint(b)
		b = b[max(0, size):]
		return field
	}
	nextDrum := func() Drum { return Drum{next(), Range{unzigzag(next()), unzigzag(next()), next() != 0}} }
	switch r.Method {
	case Winners:
		r.Count, r.Alternates = next(), next()
	case Sample:
		r.Count, r.Replacement = next(), next() != 0
		for range min(next(), maxExtensions) {
			r.Extensions = append(r.Extensions, next())
		}
	case Bracket:
		r.Seeds = next()
	case Integers:
		drum := nextDrum()
		r.Count, r.Range = drum.Count, &drum.Range
	case Drums:
		for range min(next(), maxDrums) {
			r.Drums = append(r.Drums, nextDrum())
		}
	}
	return r
}

func zigzag(x int64) uint64   { return uint64(x<<1 ^ x>>63) }
func unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
