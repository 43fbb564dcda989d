package main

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

// octalNumber matches what pflag would read in base 8.
var octalNumber = regexp.MustCompile(`^[+-]?0[0-9_]`)

// A moment is a round's number, a day of UTC, or a time with its zone. Its zero value is none.
type moment struct {
	text        string
	round       uint64
	begins, end time.Time // its first and last millisecond, unless it is a number
}

// A timetable says when a chain's rounds are due.
type timetable interface {
	RoundAt(time.Time) uint64
	Due(round uint64) time.Time
}

func (m *moment) String() string { return m.text }
func (m *moment) Type() string   { return "moment" }

func (m *moment) Set(text string) (err error) {
	*m = moment{text: text}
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
	} else if octalNumber.MatchString(text) {
		return errors.New("write a number without zeros in front, or a day such as 2030-01-31")
	}
	m.round, err = strconv.ParseUint(text, 10, 64)
	if err != nil {
		return fmt.Errorf(`a round is a number from 1 up, not %q; a day such as 2030-01-31, `+
			`or a time such as "2030-01-31 19:00 Europe/Berlin", will do too`, text)
	}
	return nil
}

func (m *moment) isTime() bool { return strings.Contains(m.text, "-") }

// first returns the first round that is due at the moment or later, or 0 for no moment.
func (m *moment) first(chain timetable) uint64 {
	if !m.isTime() {
		return m.round
	}
	return chain.RoundAt(m.begins.Add(-time.Millisecond)) + 1
}

// last returns the last round that is due by the moment's end, or 0 for no moment.
func (m *moment) last(chain timetable) (uint64, error) {
	if !m.isTime() {
		return m.round, nil
	} else if round := chain.RoundAt(m.end); round > 0 {
		return round, nil
	}
	return 0, fmt.Errorf("%s is before the chain's first round, at %s", m.text, chain.Due(1).Format(spec.TimeLayout))
}

// times returns the moment's first and last millisecond, which are zero for no moment.
func (m *moment) times(chain timetable) (begins, end time.Time) {
	if m.round > 0 {
		return chain.Due(m.round), chain.Due(m.round)
	}
	return m.begins, m.end
}

// rangeFlags are --from and --to.
type rangeFlags struct{ from, to moment }

func (f *rangeFlags) addRangeFlags(cmd *cobra.Command, defaultFrom, defaultTo string) {
	cmd.Flags().Var(&f.from, "from", "`WHEN` to begin: a round, a day of UTC such as 2030-01-31, "+
		"or a time such as \"2030-01-31 19:00 Europe/Berlin\" (default: "+defaultFrom+")")
	cmd.Flags().Var(&f.to, "to", "`WHEN` to end, which is included (default: "+defaultTo+")")
}

// rounds gives 0 for an end that is left open.
func (f *rangeFlags) rounds(chain *spec.Chain) (first, last uint64, err error) {
	first = f.from.first(chain)
	last, err = f.to.last(chain)
	if (last > 0 && first > last) || f.from.text == "0" || max(first, last) > chain.LastRound() {
		err = errNoRounds(first, last)
	}
	return first, last, err
}

func errNoRounds(first, last uint64) error {
	return fmt.Errorf("there are no rounds from %d to %d; check --from and --to", first, last)
}
