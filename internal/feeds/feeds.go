// Package feeds holds the rules by which a client waits for rounds at mirrors that it does not trust.
//
// A client keeps one feed from every mirror in its list, and takes each round from whichever gives it soonest. A feed
// is an event stream or a lease on datagrams. Mirrors that hold rounds back look just like a late beacon, so no rule
// tries to tell them apart, and when any number of them fail, nothing has to be decided or dialled at that moment. The
// client shuffles its list once. Each place gives a rank, by which the mirror orders its sending.
//
// A [Machine] has no clock, socket or goroutine. Its caller, the driver, tells it what happened and does what it
// answers. The driver's clock should stand still while its process is paused or short of cores. The machine uses only
// small integers and lists, so that it can be ported line by line, and docs/vectors/clients/feeds.json holds a port to
// the same behaviour. A port that sends no datagrams leaves out leases.go. journal/feeds.md tells how the rules came
// about.
package feeds

import "slices"

// Millis is a duration in milliseconds, or a time on a clock that never goes back.
type Millis int64

// Never is the time to wake a machine that waits for nothing. JavaScript can hold it exactly.
const Never Millis = 1<<53 - 1

const (
	lastRank    = 255
	leadsToRise = 3

	// grace is how much later than expected a round or a repeat may come.
	grace Millis = 500
	// Many clients have the same trouble at once, so each picks a moment within spread.
	spread Millis = 100
)

// Config is what a [Machine] is made from.
type Config struct {
	Mirrors int    `json:"mirrors"` // they are numbered from 0
	Period  Millis `json:"period"`  // of the beacon
	Seed    uint32 `json:"seed"`    // each client needs its own, or a crowd would move as one
	Pinned  bool   `json:"pinned"`  // the user trusts mirror 0, so it has rank 0
}

// A feed is all that the client knows of one mirror.
type feed struct {
	mirror, place int
	stream        *stream // or nil
	slack         Millis  // is added to short limits, since a slow handshake may mean a slow link
	redial
	lease
}

// A Machine is one client's state. It is not safe for concurrent use.
type Machine struct {
	config  Config
	random  uint32
	now     Millis
	actions []Action

	feeds  []*feed // by mirror
	ranked []*feed

	wanted    bool
	newest    uint64 // the caller has the rounds up to this one
	newestAt  Millis // or Never, if no feed has given one of those
	dueAt     Millis // when the next round should come, or Never
	starvedAt Millis // and when it is overdue
	polling   bool   // whether new streams ask for one event at a time
	leader    *feed  // whose stream gave the last new round,
	leads     int    // and how many in a row

	dialling
	leasing
}

// New returns a machine that follows nothing until it gets a [Want]. The config needs a mirror and a period.
func New(config Config) *Machine {
	m := &Machine{config: config, random: config.Seed}
	// The order is random, so that clients which were given one list spread over all of it.
	for mirror := range config.Mirrors {
		f, least := &feed{mirror: mirror, redial: redial{dialLimit: slowDial, quickest: Never}}, 0
		if config.Pinned && mirror > 0 {
			least = 1
		}
		m.feeds = append(m.feeds, f)
		m.ranked = slices.Insert(m.ranked, least+int(m.below(Millis(mirror+1-least))), f)
	}
	m.numberPlaces()
	return m
}

func (m *Machine) numberPlaces() {
	for place, f := range m.ranked {
		f.place = place
	}
}

// noteLead follows a new round. A stream that keeps bringing those takes the first place after any pinned one,
// so a mirror that dawdles, or has too many clients, loses its rank.
func (m *Machine) noteLead(f *feed) {
	if f != m.leader {
		m.leader, m.leads = f, 0
	}
	m.leads++
	if m.leads == leadsToRise && !m.isPinned(f) {
		first := m.count(m.isPinned)
		m.ranked = slices.Insert(slices.Delete(m.ranked, f.place, f.place+1), first, f)
		m.numberPlaces()
	}
}

// Ranked returns the mirrors in the order of their places.
func (m *Machine) Ranked() (mirrors []int) {
	for _, f := range m.ranked {
		mirrors = append(mirrors, f.mirror)
	}
	return mirrors
}

// SetPeriod is for a client that learns the period from its first read. It must come before the first [Want].
func (m *Machine) SetPeriod(period Millis) { m.config.Period = period }

// Step takes an event, and returns what to do, in order, and when to send a [Tick] if nothing else happens.
// Once a connection has failed or the machine has closed it, the driver must report nothing more of it.
func (m *Machine) Step(now Millis, event Event) (actions []Action, wake Millis) {
	m.now, m.actions = now, nil
	switch f := m.feeds[event.Mirror]; event.Kind {
	case Want:
		m.want(event.Round)
	case Spare:
		f.joinAt = -Never
	case Fetched:
		m.takeFetched(f, event.Round)
	case Connected, Spoke, Round, Repeat, Failed:
		if f.stream != nil {
			m.hearStream(f, event)
		}
	}
	if !m.wanted {
		return m.actions, Never
	}
	wake = m.stepLeases(event)
	m.endOutage()
	m.dropSilent()
	wake = min(wake, m.dialAllDue())
	for _, f := range m.ranked {
		if f.stream != nil {
			wake = min(wake, f.stream.deadline, m.renewalTime(f))
		}
	}
	return m.actions, wake
}

// want starts following from a round, or stops if that is 0. Streams cannot jump, so they are closed.
func (m *Machine) want(round uint64) {
	if m.wanted && round == m.newest+1 {
		return
	}
	for _, f := range m.ranked {
		if f.stream != nil {
			m.close(f, false)
		}
		f.lease = lease{}
	}
	m.wanted = round > 0
	if m.wanted {
		m.newest, m.newestAt, m.dueAt, m.turnAt = round-1, Never, Never, m.now
		m.starvedAt = m.now + m.config.Period + grace + m.below(spread)
		m.putOffJoining()
	}
}

// advance notes that the caller has the rounds up to one. A late round does not put the next off, or mirrors could fall
// ever further behind, a little at a time. The small addition allows for a clock that runs fast.
func (m *Machine) advance(round uint64) {
	if round > m.newest {
		skipped := Millis(round-m.newest-1) * m.config.Period
		m.newest, m.newestAt = round, m.now
		m.dueAt = min(m.dueAt, m.now-skipped) + skipped + m.config.Period + m.config.Period/2000 + 1
		m.starvedAt = max(m.dueAt, m.now) + grace + m.below(spread)
		for _, f := range m.ranked {
			f.spared = f.stream == nil && !f.relied
		}
	}
}

// silence is how long a feed may say nothing. Its mirror repeats itself after a period and an eighth, or 15 s.
func (m *Machine) silence() Millis { return min(m.config.Period*9/8, 15_000) + grace }

// works reports whether a feed has given a round or a repeat, and has not been lost since.
func (f *feed) works() bool { return f.leased || (f.stream != nil && f.stream.works) }

// rank is a feed's place, less the feeds before it that are lost or behind, and the dials that it has overtaken. A full
// mirror closes its last ranks, so a client whose first mirrors have failed or are slow to sign would otherwise keep no
// good one. Where places are short, the oldest streams come first, or a client would hold two places of rank 0 whenever
// it regained a mirror.
func (m *Machine) rank(f *feed) int {
	before := func(other *feed) bool {
		overtaken := other.stream != nil && other.stream.isDialling() && other.dialledAt < f.dialledAt
		return other.place < f.place && !overtaken
	}
	if f.stream != nil && m.isCramped() {
		before = func(other *feed) bool {
			tie := other.dialledAt == f.dialledAt && other.place < f.place
			return other.hasSpoken() && (other.dialledAt < f.dialledAt || tie)
		}
	}
	return min(lastRank, m.count(func(other *feed) bool { return before(other) && other.holdsRank() }))
}

// isCramped reports whether the client lacks a feed from a mirror that seemed full.
func (m *Machine) isCramped() bool {
	return m.count(func(f *feed) bool { return f.full && !f.works() }) > 0
}

// holdsRank is true of a mirror that has yet to be joined, so the order of joining changes no rank.
func (f *feed) holdsRank() bool {
	if f.stream != nil && f.stream.works {
		return f.stream.level
	}
	return f.hasSpoken() || f.pause == 0
}

func (m *Machine) count(counts func(*feed) bool) (n int) {
	for _, f := range m.ranked {
		if counts(f) {
			n++
		}
	}
	return n
}

func (m *Machine) do(action Action) { m.actions = append(m.actions, action) }

// about returns a random duration from half of d to one and a half times d.
func (m *Machine) about(d Millis) Millis { return d/2 + m.below(d) }

// below returns a random number from 0 to limit-1. The generator is a counter, mixed as MurmurHash3 ends.
func (m *Machine) below(limit Millis) Millis {
	m.random += 0x9e3779b9
	x := m.random
	x = (x ^ x>>16) * 0x85ebca6b
	x = (x ^ x>>13) * 0xc2b2ae35
	return Millis(x^x>>16) % limit
}
