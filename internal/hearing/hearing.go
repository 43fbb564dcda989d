// Package hearing holds the rules by which a verifier keeps thieves of retired keys from fooling it.
//
// Retired keys still make valid signatures, so a certificate alone cannot show that a block or a handover is true.
// Before a client, mirror, member or command takes one, it holds a hearing. It asks all its sources, and waits until
// each has answered, or for [Wait]. A [Machine] is the table of what each source has proved and of when it was asked.
// It reads no clock and opens no socket. Its driver sends the requests, and checks every certificate before it
// reports a [Fact].
package hearing

import (
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// Wait is how long a hearing waits for a source. A dead one cannot be told from a slow one.
	Wait = 750 * time.Millisecond
	// Patience is how long a [Claim.Hurried] claim waits for confirmations.
	Patience = 2500 * time.Millisecond
)

// Itself is where a source is located that leads back to the verifier. It has no say.
const Itself = "itself"

// A Role is what sets one kind of verifier apart.
type Role struct {
	// K is how many machines must confirm what a late verifier takes. Zero means over half of the sources.
	K int
	// Pinned sources are trusted, so that one of them counts for K, unless another source has proved a rival.
	Pinned []string
	// TakesSides is for a member. In a conflict it follows the side that K confirm, where others stop.
	TakesSides bool
	// Weigh, if set, returns for how many machines some sources count. It is given a way to tell how many there are.
	Weigh func(sources []string, machines func([]string) int) int
}

// Now is a moment by a verifier's two clocks.
type Now struct {
	// Listened times the waits. It should stand still while the process does, or a pause would use up a source's time.
	Listened time.Duration
	// Wall must go on through a pause, since committees retire meanwhile.
	Wall time.Time
}

// A Kind is a sort of [Topic].
type Kind uint8

const (
	// Successor is the ID of the committee that follows the one with the topic's number.
	Successor Kind = iota + 1
	// Sealed is the hash of the last header of the block at the topic's height, as a seal shows it.
	Sealed
	// FirstHeader is the hash of the first header of the block at the topic's height. It fixes the seal before, byte for
	// byte. A resume can replace an unsealed block, so two of these are rivals, but no conflict.
	FirstHeader
)

// A Topic is a question that the true chain answers in one way.
type Topic struct {
	Kind   Kind
	Number uint64
}

// A Fact is an answer for which a source has shown a valid certificate.
type Fact struct {
	Topic
	Value spec.Hash
}

// A row is what is known of one source.
type row struct {
	machine string // that answers for it, if that is known
	ended   uint64 // the newest hearing whose request to it has ended
	named   uint64 // the newest in which it has named a committee
	newest  spec.Hash
	objects bool
	proved  map[Topic]spec.Hash
}

// A Machine is one verifier's state. It is not safe for concurrent use.
type Machine struct {
	Role
	sources []string // of the newest hearing
	rows    map[string]*row

	begun       uint64         // hearings are numbered from 1
	began       map[uint64]Now // of the newest, and of all others that began within Patience of it
	onTimeUntil time.Time
}

// New returns the machine of a verifier that has just started, and so is late.
func New(role Role) *Machine {
	return &Machine{Role: role, rows: map[string]*row{}, began: map[uint64]Now{}}
}

// Next returns the number of the first hearing that can count for what has just arrived. No clock enters into that,
// since a machine that was frozen while its committee retired may wake with its clocks where they were.
func (m *Machine) Next() uint64 { return m.begun + 1 }

// Covering is [Machine.Next] for a seal that is older than one which the newest hearing was held for.
// That hearing serves if it began within a span, which is one block's time.
func (m *Machine) Covering(now Now, span time.Duration) uint64 {
	if age := now.Wall.Sub(m.began[m.begun].Wall); m.begun > 0 && age >= 0 && age <= span {
		return m.begun
	}
	return m.Next()
}

// Begin opens a hearing, unless one is still under way, and returns its number. The driver then asks
// each source for its newest committee and for the facts that are needed, and ends each request with [Machine.Answer].
func (m *Machine) Begin(now Now, sources []string) (hearing uint64, ok bool) {
	if !m.isOver(m.begun, now) {
		return 0, false
	}
	maps.DeleteFunc(m.began, func(_ uint64, began Now) bool { return now.Listened-began.Listened >= Patience })
	m.sources = slices.Compact(slices.Sorted(slices.Values(sources)))
	maps.DeleteFunc(m.rows, func(source string, _ *row) bool { return !slices.Contains(m.sources, source) })
	for _, source := range m.sources {
		m.row(source)
	}
	m.begun++
	m.began[m.begun] = now
	return m.begun, true
}

func (m *Machine) row(source string) *row {
	if m.rows[source] == nil {
		m.rows[source] = &row{proved: map[Topic]spec.Hash{}}
	}
	return m.rows[source]
}

// Answer ends a hearing's request to a source, however late. newest is the committee that the
// source has named as its newest, or zero if it has failed. Report its facts first.
// A source that has failed has not been heard, and may be asked again in the same hearing.
func (m *Machine) Answer(hearing uint64, source string, newest spec.Hash) {
	r := m.row(source)
	r.ended = max(r.ended, hearing)
	if newest != (spec.Hash{}) && hearing >= r.named {
		r.named, r.newest = hearing, newest
	}
}

// Prove notes facts that a source has shown, in a hearing or not. They do not age.
func (m *Machine) Prove(source string, facts ...Fact) {
	for _, fact := range facts {
		m.row(source).proved[fact.Topic] = fact.Value
	}
}

// Forget drops the facts that are no longer needed. Do so for a [Successor] once its handover is held.
// The first headers then go too. They were checked against a shorter lineage, and one that the handover refutes
// must not stay a rival.
func (m *Machine) Forget(done func(Topic) bool) {
	var handedOver bool
	for _, r := range m.rows {
		for topic := range r.proved {
			handedOver = handedOver || (topic.Kind == Successor && done(topic))
		}
	}
	for _, r := range m.rows {
		maps.DeleteFunc(r.proved, func(topic Topic, _ spec.Hash) bool {
			return done(topic) || (handedOver && topic.Kind == FirstHeader)
		})
	}
}

// Object notes whether a source's newest word proves something that contradicts what the verifier holds.
func (m *Machine) Object(source string, objects bool) { m.row(source).objects = objects }

// Locate notes which machine has answered for a source, such as an address or [Itself]. One machine has one say.
func (m *Machine) Locate(source, machine string) { m.row(source).machine = machine }

// OnTimeUntil notes when the sealed rounds that the verifier has taken will run out. Until then the committee that
// signs what follows them is in office, so one source suffices. Call it only after a [Take], and never for a member.
func (m *Machine) OnTimeUntil(wall time.Time) { m.onTimeUntil = wall }

// IsLate reports whether the verifier needs K confirmations.
func (m *Machine) IsLate(now Now) bool { return !now.Wall.Before(m.onTimeUntil) }

// isOver reports whether a hearing that has begun has given every source its time.
func (m *Machine) isOver(hearing uint64, now Now) bool {
	return hearing < m.begun || m.pending(hearing) == 0 || m.left(hearing, Wait, now) == 0
}

// pending counts the sources that have yet to end a request of a hearing, or of a later one.
func (m *Machine) pending(hearing uint64) int {
	return len(m.those(func(r *row) bool { return r.ended < hearing }))
}

// left returns what remains of some time since a hearing began.
func (m *Machine) left(hearing uint64, of time.Duration, now Now) time.Duration {
	began, recent := m.began[hearing]
	if !recent {
		return 0
	}
	return max(0, began.Listened+of-now.Listened)
}

// those returns the sources whose rows pass a test, in order.
func (m *Machine) those(passes func(*row) bool) (sources []string) {
	for _, source := range m.sources {
		if passes(m.rows[source]) {
			sources = append(sources, source)
		}
	}
	return sources
}
