package hearing

import (
	"cmp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A Claim is a seal, block or handover whose certificate is valid, and that waits to be taken.
type Claim struct {
	// Hearing is the first that counts for it. See [Machine.Next].
	Hearing uint64
	// Fact is what it says. A source that has proved the same confirms it. It may be zero.
	Fact Fact
	// Naming are the committees by naming which as its newest a source confirms it too, unless it has a rival.
	// An honest source that is behind names a retired committee, so leave this empty where that must not count.
	Naming []spec.Hash
	// Newest is the number of the newest committee that the verifier holds.
	Newest uint64
	// Hurried is for a client that reads rounds. Once it has waited for [Patience], it does without K.
	Hurried bool
}

// An Outcome says what is to be done about a claim.
type Outcome uint8

const (
	// Ask says to begin a hearing.
	Ask Outcome = iota
	// Waiting says to judge again after the next answer, or after [Verdict.Left].
	Waiting
	// Take says that it may be taken.
	Take
	// Unconfirmed says to ask those again that have not confirmed it. Late answers count, as do those of later hearings.
	// If [Verdict.Left] is set, it waits only for sources that have failed, and for no longer. Otherwise it lacks K.
	Unconfirmed
	// Outdated says that a source has proved a handover that the verifier lacks. That must be settled first.
	Outdated
	// Conflict says that two sources have proved two histories, of which the verifier holds neither.
	Conflict
)

// A Verdict is the state of a claim.
type Verdict struct {
	Outcome Outcome
	Left    time.Duration // of the wait
	// Confirming are the sources that confirm the claim, and Rivals those that have proved something else in its place.
	Confirming, Rivals []string
	Pending            int // sources whose answers are still awaited
}

// Judge applies the rules to a claim. It changes nothing.
func (m *Machine) Judge(c Claim, now Now) Verdict {
	if c.Hearing > m.begun && m.isOver(m.begun, now) {
		return Verdict{Outcome: Ask}
	}
	if c.Hearing > m.begun || !m.isOver(c.Hearing, now) {
		return Verdict{Outcome: Waiting, Left: m.left(m.begun, Wait, now)}
	}
	v := Verdict{Pending: m.pending(c.Hearing), Rivals: m.those(func(r *row) bool {
		value, proved := r.proved[c.Fact.Topic]
		return proved && value != c.Fact.Value
	})}
	contested := len(v.Rivals) > 0
	v.Confirming = m.those(func(r *row) bool {
		value, proved := r.proved[c.Fact.Topic]
		names := !contested && r.named >= c.Hearing && slices.Contains(c.Naming, r.newest)
		return names || (proved && value == c.Fact.Value)
	})
	switch {
	case contested && c.Fact.Kind != FirstHeader && !m.TakesSides:
		v.Outcome = Conflict
	case c.Fact.Kind != Successor && m.hasHeardOfSuccessor(c.Newest):
		v.Outcome = Outdated
	case contested && m.areK(v.Confirming) && !m.Suffice(v.Rivals): // a pin can keep a side out, but not put one in
		v.Outcome = Take
	case contested:
		v.Outcome = Unconfirmed
	case !m.IsLate(now), m.TakesSides && m.Suffice(v.Confirming): // a member's K are more than can collude
		v.Outcome = Take
	case m.Suffice(v.Confirming):
		m.takeAfter(Wait, c, now, &v)
	case c.Hurried:
		m.takeAfter(Patience, c, now, &v)
	default:
		v.Outcome = Unconfirmed
	}
	return v
}

// takeAfter takes a claim once every source has been heard, or has had some time. One that has failed gets as long
// as one that is silent, or whoever could make honest sources fail for a moment would be rid of them.
func (m *Machine) takeAfter(limit time.Duration, c Claim, now Now, v *Verdict) {
	failed := len(m.those(func(r *row) bool {
		_, proved := r.proved[c.Fact.Topic]
		return r.ended >= c.Hearing && r.named < c.Hearing && !proved && r.machine != Itself
	}))
	switch left := m.left(c.Hearing, limit, now); {
	case left == 0 || failed+v.Pending == 0:
		v.Outcome = Take
	case failed == 0:
		v.Outcome, v.Left = Waiting, left
	default:
		v.Outcome, v.Left, v.Pending = Unconfirmed, left, v.Pending+failed
	}
}

func (m *Machine) hasHeardOfSuccessor(committee uint64) bool {
	return len(m.those(func(r *row) bool { _, proved := r.proved[Topic{Successor, committee}]; return proved })) > 0
}

// Needed returns K.
func (m *Machine) Needed() int { return cmp.Or(m.K, len(m.sources)/2+1) }

// Suffice reports whether some sources are K machines, or one of them is pinned.
func (m *Machine) Suffice(sources []string) bool {
	isPinned := func(source string) bool { return slices.Contains(m.Pinned, source) }
	return m.areK(sources) || slices.ContainsFunc(sources, isPinned)
}

func (m *Machine) areK(sources []string) bool { return m.Count(sources) >= m.Needed() }

// Count returns how many other machines stand behind some sources. Give it one side of a question at a time,
// so that a colluder cannot take a source's say away by pointing its own name at that source.
func (m *Machine) Count(sources []string) int {
	if m.Weigh != nil {
		return m.Weigh(sources, m.machines)
	}
	return m.machines(sources)
}

func (m *Machine) machines(sources []string) int {
	machines := map[string]bool{}
	for _, source := range sources {
		if r := m.rows[source]; r != nil && r.machine != Itself {
			machines[cmp.Or(r.machine, source)] = true
		}
	}
	return len(machines)
}

// Objectors returns the sources that contradict what the verifier holds. One stops a client. A server ends if they
// [Machine.Suffice], and otherwise raises an alarm, or any thief could end it.
func (m *Machine) Objectors() []string { return m.those(func(r *row) bool { return r.objects }) }

// NamingSince returns the sources that have named a committee as their newest, in a hearing or a later one.
func (m *Machine) NamingSince(hearing uint64, committee spec.Hash) []string {
	return m.those(func(r *row) bool { return r.named >= hearing && r.newest == committee })
}

// Naming returns the sources whose last word named a committee that passes a test.
func (m *Machine) Naming(passes func(committee spec.Hash) bool) []string {
	return m.those(func(r *row) bool { return r.named > 0 && passes(r.newest) })
}
