package draw

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// MaxSeries is the most draws that a series can have.
const MaxSeries = registry.MaxParts

// maxSpan keeps all of a series within 136 years of its claim's minute.
const maxSpan = 1<<32 - 1

// A Series is the timetable of draws that have the same rules, such as a year of keno.
// Draw i closes First + i·Step seconds after the minute of the claim's ID.
type Series struct {
	Parts uint64 `json:"parts"`
	First uint64 `json:"first"`
	Step  uint64 `json:"step"`
}

// SeriesTerms are what an organiser chooses for a series.
type SeriesTerms struct {
	Rules               // of [Integers] or [Drums]
	Name  string        // tells apart series that are otherwise alike, and may be empty
	First time.Time     // the whole second at which the first draw closes
	Every time.Duration // whole seconds
	Parts int
}

// Series returns the first ticket of a series that is to be registered now. [Ticket.At] gives the others, and
// [Organiser.SignSeries] the claim. Keep the ticket, since a call in another minute makes another series.
func (o *Organiser) Series(chain *beacon.Chain, terms SeriesTerms, now time.Time) (*Ticket, error) {
	t := &Ticket{Rules: terms.Rules, Chain: chain.Hash(), Organiser: o.Key()}
	id := openMinute(chain, now)
	if soonest := SoonestSeries(chain, now); terms.First.Before(soonest) {
		return nil, fmt.Errorf("%w: a series that is registered now can first close at %s",
			ErrTooSoon, soonest.Format(beacon.TimeLayout))
	} else if terms.First.Nanosecond() != 0 || terms.Every%time.Second != 0 {
		return nil, errors.New("the draws of a series close at whole seconds")
	}
	t.Salt = curve.Hash("series-salt", o.key.Seed(), t.Chain[:], id[:4], str(terms.Name))
	t.Series = &Series{uint64(terms.Parts), uint64(terms.First.Unix() - id.Closes().Unix()),
		uint64(terms.Every / time.Second)}
	t.Code.code = registry.Code{Chain: [4]byte(t.Chain[:]), ID: id}
	if err := cmp.Or(t.checkSeries(), t.plan().checkPart(nil)); err != nil {
		return nil, err
	}
	t.Code.code.ID = t.terms().ID(spec.Hash(t.Chain))
	return t.At(0)
}

// SoonestSeries returns the first closing second of a series that leaves its claim three blocks to be registered in.
func SoonestSeries(chain *beacon.Chain, now time.Time) time.Time {
	from := max(now.Add(chain.Lookahead()).Unix()+1, openMinute(chain, now).Closes().Unix())
	return time.Unix(from, 0).Add(3 * time.Duration(chain.RoundsPerBlock()) * chain.Period()).Truncate(time.Second).UTC()
}

// SignSeries returns the signed claim of a ticket's series, for the client's Register.
func (o *Organiser) SignSeries(t *Ticket) ([]byte, error) {
	if _, err := t.check(); err != nil {
		return nil, err
	} else if t.Series == nil || t.Organiser != o.Key() {
		return nil, errors.New("the ticket is not of a series of this organiser")
	}
	signed := t.terms().Sign(spec.Hash(t.Chain), o.key)
	return signed.Bytes(), nil
}

// At returns the ticket at another position of the same series.
func (t *Ticket) At(part int) (*Ticket, error) {
	if t.Series == nil {
		return nil, errors.New("the ticket is not of a series")
	} else if part < 0 || uint64(part) >= t.Series.Parts {
		return nil, fmt.Errorf("the series has the draws 0 to %d, and not %d", t.Series.Parts-1, part)
	}
	other := *t
	other.Code.code.Part, other.Result = uint32(part), nil
	other.Code.code.Closes = t.Series.closes(other.Code)
	return &other, nil
}

// Next returns the first ticket of the same series that closes after a time.
func (t *Ticket) Next(after time.Time) (*Ticket, error) {
	first, err := t.At(0)
	if err != nil || after.Before(first.Code.Closes()) {
		return first, err
	}
	return t.At(int((after.Unix()-first.Code.code.Closes)/int64(t.Series.Step)) + 1)
}

func (s *Series) closes(c Code) int64 {
	return c.ID().Closes().Unix() + int64(s.First+uint64(c.code.Part)*s.Step)
}

// has reports whether a code has a position of the series, with that position's true closing second.
func (s *Series) has(c Code) bool {
	return !c.InBatch() && uint64(c.code.Part) < s.Parts && c.code.Closes == s.closes(c)
}

func (t *Ticket) checkSeries() error {
	s := t.Series
	switch {
	case s == nil:
		return nil
	case t.Method.drawsEntrants() || t.Entrants != nil || len(t.Path) > 0:
		return errors.New("a series draws integers or drums, and has no list and no path")
	case s.Parts < 1 || s.Parts > MaxSeries:
		return fmt.Errorf("a series has 1 to %d draws", MaxSeries)
	case s.Step < 1 || max(s.Step, s.First) > maxSpan || s.First+(s.Parts-1)*s.Step > maxSpan:
		return errors.New("the draws of a series are at least a second apart, and end within 136 years")
	}
	_, err := s.numbers(t.Rules)
	return err
}

// numbers puts the timetable before the numbers of the rules. Zeros at their end need no room.
func (s *Series) numbers(rules Rules) (numbers [registry.NumbersSize]byte, _ error) {
	inner, err := rules.numbers()
	b := []byte{seriesMethod}
	for _, field := range []uint64{s.Parts, s.First, s.Step} {
		b = binary.AppendUvarint(b, field)
	}
	b = append(b, bytes.TrimRight(inner[:], "\x00")...)
	if copy(numbers[:], b) < len(b) {
		return numbers, errTooManyNumbers
	}
	return numbers, err
}

// readSeries returns the timetable and the rules of a claim, or nil if no series has that claim.
func readSeries(c *registry.Claim) *Ticket {
	rest := append(c.Numbers[1:len(c.Numbers):len(c.Numbers)], make([]byte, registry.NumbersSize)...)
	next := func() uint64 {
		field, size := binary.Uvarint(rest)
		rest = rest[max(0, size):]
		return field
	}
	t := &Ticket{Series: &Series{next(), next(), next()}}
	t.Rules = decodeNumbers(rest)
	numbers, _ := t.Series.numbers(t.Rules)
	sensible := registry.Claim{Organiser: c.Organiser, Minute: c.Minute, Label: c.Label, Numbers: numbers}
	if *c != sensible || t.checkSeries() != nil || t.plan().check() != nil {
		return nil
	}
	return t
}
