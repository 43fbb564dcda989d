// Package follow holds the rules by which a client waits for rounds at mirrors that it does not trust.
//
// A client keeps event streams from two mirrors, and takes each round from whichever gives it sooner. So when
// one mirror fails, nothing has to be decided or dialled at that moment. The rules here say which mirrors to
// listen to, when to give one up, and when a handshake may begin.
//
// A [Machine] has no clock, socket or goroutine. Its caller, the driver, tells it what happened and does what
// it answers. It uses only small integers and lists, so that it can be ported line by line, and
// docs/vectors/clients/follow.json holds a port to the same behaviour. journal/following.md shows what goes
// wrong without each rule.
package follow

import "slices"

// Millis is a duration in milliseconds, or a time on a clock that never goes back.
type Millis int64

// Never is the time to wake a machine that waits for nothing. JavaScript can hold it exactly.
const Never Millis = 1<<53 - 1

const (
	kept        = 2  // streams that a client keeps
	mostStreams = 3  // it has one more while it has none that works, or tries another mirror
	mostEvents  = 30 // in one stream
	bestScore   = 5  // so that a long good record does not excuse a first stream for long

	dialLimit Millis = 3000 // a mirror drops a hello that has waited this long
	muteLimit Millis = 1000 // from asking for a stream to its head
	lead      Millis = 60   // by which a first stream must usually be ahead

	dialGap     Millis = 500  // between handshakes, unless one has failed
	spread      Millis = 250  // all of a mirror's clients lose it at once, so each picks a moment within this time
	failedPause Millis = 2000 // a mirror that failed is left alone for about this long

	renewEvery  Millis = 600_000 // another mirror is tried this often in health,
	searchEvery Millis = 4000    // this often while rounds are late, until all have been tried,
	lateEvery   Millis = 60_000  // and this often if they are late all the same
)

// Config is what a [Machine] is made from.
type Config struct {
	Mirrors int    `json:"mirrors"` // they are numbered from 0
	Period  Millis `json:"period"`  // of the beacon
	Seed    uint32 `json:"seed"`    // each client needs its own, or a crowd would move as one
	Pinned  bool   `json:"pinned"`  // the user trusts mirror 0, so one stream is from there whenever it can be
}

// A stream is a connection to a mirror, and the requests for events that follow one another on it.
type stream struct {
	mirror   int
	deadline Millis // it is given up then, unless it has been heard from
	owedAt   Millis // or then, unless it has given a round that another stream has given
	have     uint64 // the last round that it gave, or the one before the first that it was asked for
	left     int    // events until its request ends
	dialling bool
	first    bool // the role that its present request named
	mute     bool // the head of its first answer is awaited
	works    bool // it has given a round or a heartbeat
	polls    bool // it asks for one event at a time, which gets through a proxy that buffers
}

// A Machine is one client's state. It is not safe for concurrent use.
type Machine struct {
	config  Config
	random  uint32
	now     Millis
	actions []Action

	queue   []int    // all mirrors, with the one that was dialled or failed longest ago in front
	rested  []Millis // by mirror, when it may be dialled again
	streams []*stream
	first   *stream // the one that names the first role in its next request, if any
	score   int     // rounds in which that one led, less those in which it did not
	polling bool    // whether new streams poll

	wanted   bool
	newest   uint64 // the caller has the rounds up to this one
	newestAt Millis
	dialAt   Millis // no handshake begins sooner
	renewAt  Millis // when to try another mirror, though two streams work
	rotateAt Millis // when to do so even if all rounds are on time
	searched int    // mirrors tried in that way since a round was last on time

	paidAt      Millis // see chargeHandshake
	retryCredit int    // see retryPrice
}

// New returns a machine that does nothing until it gets a [Want]. The config needs a mirror and a period.
func New(config Config) *Machine {
	m := &Machine{config: config, random: config.Seed, rested: make([]Millis, config.Mirrors)}
	m.retryCredit = m.mostCredit()
	// The order is random, so that clients which were given one list spread over all of it.
	for mirror := range config.Mirrors {
		m.queue = slices.Insert(m.queue, int(m.below(Millis(mirror+1))), mirror)
	}
	return m
}

// Step takes an event, and returns what to do, in order, and when to send a [Tick] if nothing else happens.
// Once a connection has failed or the machine has closed it, the driver must report nothing more of it.
func (m *Machine) Step(now Millis, event Event) (actions []Action, wake Millis) {
	m.now, m.actions = now, nil
	switch s := m.streamFrom(event.Mirror); {
	case event.Kind == Want:
		m.want(event.Round)
	case event.Kind == Read:
		m.read(event.Tried)
	case event.Kind == ReadFailed:
		m.rest(event.Mirror)
	case event.Kind == ReadDial:
		m.readDial()
	case s != nil:
		m.hear(s, event)
	}
	for _, s := range slices.Clone(m.streams) {
		if min(s.deadline, s.owedAt) <= now {
			m.polling = m.polling || s.mute
			m.drop(s)
		}
	}
	if mirror, at := m.nextDial(); at <= now {
		m.dial(mirror)
	}
	_, wake = m.nextDial()
	for _, s := range m.streams {
		wake = min(wake, s.deadline, s.owedAt)
	}
	return m.actions, wake
}

// want starts following from a round, or stops if that is 0. Streams cannot jump, so they are closed.
func (m *Machine) want(round uint64) {
	if m.wanted && round == m.newest+1 {
		return
	}
	for len(m.streams) > 0 {
		m.close(m.streams[0], false)
	}
	m.wanted = round > 0
	if m.wanted {
		m.newest, m.dialAt = round-1, m.now
		m.expectRound()
	}
}

func (m *Machine) hear(s *stream, event Event) {
	switch event.Kind {
	case Connected:
		s.dialling, s.have = false, m.newest
		m.ask(s)
	case Spoke:
		s.mute, s.deadline = false, m.now+m.silenceLimit()
	case Round:
		m.takeRound(s, event)
		m.noteProgress(s)
	case Heartbeat:
		if event.Early {
			m.expectRound()
		}
		m.noteProgress(s)
	case Failed:
		m.drop(s)
	}
}

func (m *Machine) takeRound(s *stream, event Event) {
	s.have, s.owedAt = event.Round, Never
	if s.have > m.newest {
		m.newest, m.newestAt = s.have, m.now
		if !event.Late {
			m.expectRound()
		}
	}
	// A heartbeat says that the beacon is late. That is no excuse for lacking a round which exists.
	for _, other := range m.streams {
		if !other.dialling && other.have < m.newest {
			other.owedAt = min(other.owedAt, m.now+m.behindLimit())
		}
	}
	if m.first == nil || s.first || s.have < m.newest {
		return
	}
	if m.now-m.newestAt >= lead {
		m.score = min(m.score+1, bestScore)
	} else {
		m.score--
	}
}

// noteProgress follows a round or a heartbeat that was in order.
func (m *Machine) noteProgress(s *stream) {
	s.works, s.mute, s.deadline = true, false, m.now+m.silenceLimit()
	s.left--
	if s.left == 0 {
		m.ask(s)
	}
	// The new stream was opened before the old one is closed, so that two work throughout.
	if m.working() > kept {
		m.close(m.streams[slices.IndexFunc(m.streams, m.isSpare)], false)
	}
}

func (m *Machine) isSpare(s *stream) bool {
	return s != m.first && !(m.config.Pinned && s.mirror == 0)
}

// ask sends a stream's next request. Only then can its role change. A first that does not usually lead is
// replaced before it steps down, since with two seconds the client would have every round late.
func (m *Machine) ask(s *stream) {
	if m.first == nil || (m.first != s && m.score < 0) {
		m.first, m.score = s, 0
	}
	s.first = m.first == s
	s.left, s.deadline = 1, m.now+m.silenceLimit()
	if !s.polls {
		// The lengths differ, so that a crowd does not ask again all at once.
		s.left = mostEvents - int(m.below(mostEvents/2))
	}
	if !s.polls && !s.works {
		s.mute, s.deadline = true, m.now+muteLimit
	}
	request := Action{Kind: Ask, Mirror: s.mirror, From: s.have + 1, Count: s.left, First: s.first}
	m.actions = append(m.actions, request)
}

// nextDial returns the mirror to dial next, and when, which is Never if no handshake is called for.
func (m *Machine) nextDial() (mirror int, at Millis) {
	working, earliest := m.working(), m.dialAt
	// While a stream works, there is one attempt at a time.
	if !m.wanted || len(m.streams) == mostStreams || (working > 0 && working < len(m.streams)) {
		return 0, Never
	}
	if working >= kept {
		earliest = max(earliest, m.renewAt)
	}
	at = Never
	for _, candidate := range m.queue {
		if ready := max(m.now, earliest, m.rested[candidate]); ready < at && m.streamFrom(candidate) == nil {
			mirror, at = candidate, ready
		}
	}
	if ready := max(m.now, m.dialAt, m.rested[0]); m.config.Pinned && ready <= at && m.streamFrom(0) == nil {
		return 0, ready
	}
	return mirror, at
}

func (m *Machine) dial(mirror int) {
	if m.working() >= kept && m.renewAt <= m.now {
		m.searched++
		m.renewAt = m.now + m.about(lateEvery)
		if m.searched < m.config.Mirrors {
			m.renewAt = m.now + m.about(searchEvery)
		}
		m.rotateAt, m.polling = m.now+m.about(renewEvery), false
	}
	m.sendToBack(mirror)
	s := &stream{mirror: mirror, deadline: m.now + dialLimit, owedAt: Never, dialling: true, polls: m.polling}
	m.streams = append(m.streams, s)
	m.dialAt = m.now + dialGap
	m.chargeHandshake()
	m.actions = append(m.actions, Action{Kind: Dial, Mirror: mirror})
}

// expectRound puts off the search for a better mirror, as each round does that is on time. Two mirrors that
// hold rounds back look just like a late beacon, and only a third can tell the two apart. The search begins
// after three periods at the soonest, so that a beacon which keeps its promise causes no handshake.
func (m *Machine) expectRound() {
	if m.rotateAt == 0 {
		m.rotateAt = m.now + m.about(renewEvery)
	}
	m.searched = 0
	m.renewAt = min(m.rotateAt, m.now+3*m.config.Period+m.below(2*searchEvery))
}

// rest leaves a mirror alone for a while. The pause binds no other, or one liar could stop all dialling.
func (m *Machine) rest(mirror int) {
	m.rested[mirror] = m.now + m.about(failedPause)
	m.sendToBack(mirror)
}

func (m *Machine) sendToBack(mirror int) {
	at := slices.Index(m.queue, mirror)
	m.queue = append(slices.Delete(m.queue, at, at+1), mirror)
}

// drop gives up a stream that failed.
func (m *Machine) drop(s *stream) {
	m.close(s, true)
	m.rest(s.mirror)
	m.dialAt = m.now + m.below(spread)
}

func (m *Machine) close(s *stream, failed bool) {
	at := slices.Index(m.streams, s)
	m.streams = slices.Delete(m.streams, at, at+1)
	if m.first == s {
		m.first = nil
	}
	m.actions = append(m.actions, Action{Kind: Close, Mirror: s.mirror, Failed: failed})
}

// silenceLimit is how long a stream may say nothing. Its heartbeat is due after a period and a quarter.
func (m *Machine) silenceLimit() Millis { return m.config.Period*5/4 + 500 }

// behindLimit is how long a stream may lack a round that another has given.
func (m *Machine) behindLimit() Millis { return m.config.Period/4 + 500 }

func (m *Machine) streamFrom(mirror int) *stream {
	for _, s := range m.streams {
		if s.mirror == mirror {
			return s
		}
	}
	return nil
}

func (m *Machine) working() (count int) {
	for _, s := range m.streams {
		if s.works {
			count++
		}
	}
	return count
}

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
