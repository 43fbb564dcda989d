package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/spec"
)

// OctalNumber matches what pflag would read in base 8.
var OctalNumber = regexp.MustCompile(`^[+-]?0[0-9_]`)

// A Moment is a round's number, a day of UTC, or a time with its zone. Its zero value is none.
type Moment struct {
	Text        string
	Round       uint64
	begins, end time.Time // its first and last millisecond, unless it is a number
}

// A timetable says when a chain's rounds are due.
type timetable interface {
	RoundAt(time.Time) uint64
	Due(round uint64) time.Time
}

func (m *Moment) String() string { return m.Text }
func (m *Moment) Type() string   { return "moment" }

func (m *Moment) Set(text string) (err error) {
	*m = Moment{Text: text}
	if strings.Contains(text, ":") {
		m.begins, err = draw.ParseTime(text)
		if exact, notExact := time.Parse(spec.TimeLayout, text); notExact == nil { // as due times are printed
			m.begins, err = exact, nil
		}
		m.end = m.begins
		return err
	} else if day, err := time.Parse(time.DateOnly, text); err == nil {
		m.begins, m.end = day, day.Add(24*time.Hour-time.Millisecond)
		return nil
	} else if OctalNumber.MatchString(text) {
		return errors.New("write a number without zeros in front, or a day such as 2030-01-31")
	}
	m.Round, err = strconv.ParseUint(text, 10, 64)
	if err != nil {
		return fmt.Errorf(`a round is a number from 1 up, not %q; a day such as 2030-01-31, `+
			`or a time such as "2030-01-31 19:00 Europe/Berlin", will do too`, text)
	}
	return nil
}

func (m *Moment) IsTime() bool { return strings.Contains(m.Text, "-") }

// First returns the first round that is due at the moment or later, or 0 for no moment.
func (m *Moment) First(chain timetable) uint64 {
	if !m.IsTime() {
		return m.Round
	}
	return chain.RoundAt(m.begins.Add(-time.Millisecond)) + 1
}

// Last returns the last round that is due by the moment's end, or 0 for no moment.
func (m *Moment) Last(chain timetable) (uint64, error) {
	if !m.IsTime() {
		return m.Round, nil
	} else if round := chain.RoundAt(m.end); round > 0 {
		return round, nil
	}
	return 0, fmt.Errorf("%s is before the chain's first round, at %s", m.Text, chain.Due(1).Format(spec.TimeLayout))
}

// Times returns the moment's first and last millisecond, which are zero for no moment.
func (m *Moment) Times(chain timetable) (begins, end time.Time) {
	if m.Round > 0 {
		return chain.Due(m.Round), chain.Due(m.Round)
	}
	return m.begins, m.end
}

// RangeFlags are --from and --to.
type RangeFlags struct{ From, To Moment }

func (f *RangeFlags) AddRangeFlags(cmd *cobra.Command, defaultFrom, defaultTo string) {
	cmd.Flags().Var(&f.From, "from", "`WHEN` to begin: a round, a day of UTC such as 2030-01-31, "+
		"or a time such as \"2030-01-31 19:00 Europe/Berlin\" (default: "+defaultFrom+")")
	cmd.Flags().Var(&f.To, "to", "`WHEN` to end, which is included (default: "+defaultTo+")")
}

// Rounds gives 0 for an end that is left open.
func (f *RangeFlags) Rounds(chain *spec.Chain) (first, last uint64, err error) {
	first = f.From.First(chain)
	last, err = f.To.Last(chain)
	if (last > 0 && first > last) || f.From.Text == "0" || max(first, last) > chain.LastRound() {
		err = ErrNoRounds(first, last)
	}
	return first, last, err
}

func ErrNoRounds(first, last uint64) error {
	return fmt.Errorf("there are no rounds from %d to %d; check --from and --to", first, last)
}
