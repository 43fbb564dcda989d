package hearing

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

var (
	abc        = []string{"a", "b", "c"}
	one, other = spec.Hash{1}, spec.Hash{2}
)

func at(d time.Duration) Now { return Now{Listened: d, Wall: time.Unix(1000, 0).Add(d)} }

// begun returns a machine that is holding a hearing for a claim.
func begun(role Role, fact Fact) (*Machine, Claim) {
	m := New(role)
	c := Claim{Hearing: m.Next(), Fact: fact, Naming: []spec.Hash{one}}
	m.Begin(at(0), abc)
	return m, c
}

func want(t *testing.T, m *Machine, c Claim, now time.Duration, outcome Outcome) {
	t.Helper()
	if v := m.Judge(c, at(now)); v.Outcome != outcome {
		t.Errorf("at %v the verdict is %+v, and not outcome %d", now, v, outcome)
	}
}

func TestALateVerifierWaitsForAllAndNeedsAMajority(t *testing.T) {
	m, c := begun(Role{}, Fact{})
	m.Answer(1, "a", one)
	want(t, m, c, Wait-1, Waiting)
	want(t, m, c, time.Hour, Unconfirmed)
	m.Answer(1, "b", one)
	want(t, m, c, Wait-1, Waiting)
	want(t, m, c, Wait, Take)
	m.Answer(1, "c", spec.Hash{})
	want(t, m, c, 0, Unconfirmed)
	m.Answer(1, "c", other)
	want(t, m, c, 0, Take)
}

func TestAHearingThatIsUnderWayDoesNotCountForALaterAnswer(t *testing.T) {
	m, c := begun(Role{}, Fact{})
	c.Hearing = m.Next()
	want(t, m, c, 0, Waiting)
	if _, ok := m.Begin(at(0), abc); ok {
		t.Error("two are under way")
	}
	for _, source := range abc {
		m.Answer(1, source, one)
	}
	want(t, m, c, 0, Ask)
	m.Begin(at(0), abc)
	want(t, m, c, Wait, Unconfirmed)
}

func TestAHearingCoversOlderSealsForItsSpanAndNoneBeforeItBegan(t *testing.T) {
	m, _ := begun(Role{}, Fact{})
	for now, hearing := range map[time.Duration]uint64{-1: 2, 0: 1, time.Minute: 1, time.Minute + 1: 2} {
		if got := m.Covering(at(now), time.Minute); got != hearing {
			t.Errorf("at %v it is hearing %d", now, got)
		}
	}
}

func TestWhoCanDoWithoutAMajority(t *testing.T) {
	m, c := begun(Role{Pinned: []string{"b"}}, Fact{})
	m.Answer(1, "b", one)
	want(t, m, c, Wait, Take)

	m, c = begun(Role{}, Fact{})
	m.OnTimeUntil(at(time.Minute).Wall)
	want(t, m, c, Wait, Take)
	want(t, m, c, time.Minute, Unconfirmed)

	m, c = begun(Role{}, Fact{})
	c.Hurried = true
	want(t, m, c, Patience-1, Waiting)
	want(t, m, c, Patience, Take)
}

func TestOneMachineHasOneSayAndTheVerifierNone(t *testing.T) {
	m, c := begun(Role{K: 2}, Fact{})
	for source, machine := range map[string]string{"a": "x", "b": "x", "c": Itself} {
		m.Locate(source, machine)
		m.Answer(1, source, one)
	}
	want(t, m, c, 0, Unconfirmed)
}

func TestRivals(t *testing.T) {
	for kind, outcomes := range map[Kind][2]Outcome{
		Successor: {Conflict, Take}, Sealed: {Conflict, Take}, FirstHeader: {Take, Take},
	} {
		for i, role := range []Role{{}, {TakesSides: true}} {
			fact := Fact{Topic{kind, 0}, one}
			m, c := begun(role, fact)
			m.Prove("a", fact)
			m.Answer(1, "b", one)
			want(t, m, c, Wait, Take)
			m.Prove("c", Fact{fact.Topic, other})
			if m.Judge(c, at(Wait)).Outcome == Take {
				t.Error("a source that holds neither side has chosen one")
			}
			m.Prove("b", fact)
			want(t, m, c, Wait, outcomes[i])
		}
	}
}

func TestOneProvedHandoverOutweighsAllWhoDenyIt(t *testing.T) {
	m, c := begun(Role{}, Fact{})
	m.Answer(1, "a", one)
	m.Answer(1, "b", one)
	m.Prove("c", Fact{Topic{Successor, 0}, other})
	want(t, m, c, Wait, Outdated)
}
