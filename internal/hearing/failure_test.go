package hearing

import (
	"fmt"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

func TestNoPinOverrulesAProvedRival(t *testing.T) {
	fact := Fact{Topic{FirstHeader, 9}, one}
	rival := Fact{fact.Topic, other}
	for name, c := range map[string]struct {
		proved  map[string]Fact
		outcome Outcome
	}{
		"the pin against one":           {map[string]Fact{"a": fact, "b": rival}, Unconfirmed},
		"the pin against a majority":    {map[string]Fact{"a": fact, "b": rival, "c": rival}, Unconfirmed},
		"a majority against the pin":    {map[string]Fact{"a": rival, "b": fact, "c": fact}, Unconfirmed},
		"a majority with the pin in it": {map[string]Fact{"a": fact, "b": fact, "c": rival}, Take},
	} {
		t.Run(name, func(t *testing.T) {
			m, claim := begun(Role{Pinned: []string{"a"}}, fact)
			for source, proved := range c.proved {
				m.Prove(source, proved)
			}
			want(t, m, claim, time.Hour, c.outcome)
		})
	}
}

// Thieves confirm a forgery. The other sources are honest, and what the guard learns of them fails in each way that it
// can. None of those gets the forgery taken sooner than silence would, and an answer at the last moment still counts.
func TestNoFailureShortensAHearing(t *testing.T) {
	const never = time.Hour
	forged := Fact{Topic{Sealed, 9}, one}
	failures := map[string]func(m *Machine, source string){
		"silence":       func(*Machine, string) {},
		"a refusal":     func(m *Machine, source string) { m.Answer(2, source, spec.Hash{}) },
		"an old answer": func(m *Machine, source string) { m.Answer(1, source, one) },
		"a refusal after an old answer": func(m *Machine, source string) {
			m.Answer(1, source, other)
			m.Answer(2, source, spec.Hash{})
		},
		"a proof of another block": func(m *Machine, source string) {
			m.Prove(source, Fact{Topic{Sealed, 8}, one})
			m.Answer(2, source, spec.Hash{})
		},
		"a refusal from a thief's address": func(m *Machine, source string) {
			m.Locate(source, "a")
			m.Answer(2, source, spec.Hash{})
		},
		"a refusal, and then another hearing": func(m *Machine, source string) {
			m.Answer(2, source, spec.Hash{})
			m.Begin(at(0), abc)
		},
	}
	for _, c := range []struct {
		role    Role
		thieves int
		hurried bool
		taken   time.Duration
	}{
		{Role{}, 1, true, Patience},
		{Role{}, 1, false, never},
		{Role{}, 2, true, Wait},
		{Role{}, 2, false, Wait},
		{Role{K: 3}, 2, false, never},
		{Role{Pinned: abc[:1]}, 1, false, Wait},
		{Role{K: 2, TakesSides: true}, 1, false, never},
	} {
		for name, fail := range failures {
			t.Run(fmt.Sprintf("%+v/%s", c, name), func(t *testing.T) {
				m := New(c.role)
				m.Begin(at(-time.Minute), abc)
				claim := Claim{Hearing: m.Next(), Fact: forged, Naming: []spec.Hash{one}, Hurried: c.hurried}
				m.Begin(at(0), abc)
				for _, thief := range abc[:c.thieves] {
					m.Prove(thief, forged)
					m.Answer(2, thief, one)
				}
				for _, honest := range abc[c.thieves:] {
					fail(m, honest)
				}
				for _, now := range []time.Duration{0, c.taken - 1} {
					if m.Judge(claim, at(now)).Outcome == Take {
						t.Errorf("the forgery is taken after %v", now)
					}
				}
				m.Prove("c", Fact{forged.Topic, other})
				for _, honest := range abc[c.thieves:] {
					m.Answer(2, honest, other)
				}
				if m.Judge(claim, at(never)).Outcome == Take {
					t.Error("the answer after the failure does not count")
				}
			})
		}
	}
}

func TestSourcesThatKeepFailingCostNoMoreThanSilentOnes(t *testing.T) {
	m, c := begun(Role{}, Fact{})
	c.Hurried = true
	m.Answer(1, "a", one)
	m.Answer(1, "b", spec.Hash{})
	m.Answer(1, "c", spec.Hash{})
	if v := m.Judge(c, at(Wait)); v.Outcome != Unconfirmed || v.Left != Patience-Wait || v.Pending != 2 {
		t.Errorf("the verdict is %+v", v)
	}
	want(t, m, c, Patience, Take)
	m.Answer(1, "b", one)
	want(t, m, c, Wait, Take)
}

func TestAHeaderFromBeforeAHandoverIsNoRivalAfterIt(t *testing.T) {
	fact := Fact{Topic{FirstHeader, 9}, one}
	m, c := begun(Role{Pinned: []string{"a"}}, fact)
	m.Prove("b", Fact{fact.Topic, other})
	m.Prove("a", Fact{Topic{Successor, 0}, one})
	m.Forget(func(t Topic) bool { return t.Kind == Successor })
	m.Prove("a", fact)
	want(t, m, c, Wait, Take)
}
