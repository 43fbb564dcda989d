package feeds

// A lease has a mirror send each round in a datagram, for 45 s. A client starts on streams, and closes one only when
// its mirror's datagrams have been seen to arrive, so a network that blocks them costs no round.

const (
	proof = 3 // copies by datagram, after which a stream is closed

	// All leases are renewed together, within renewEvery. That keeps NATs open, and is a hearing.
	renewEvery Millis = 20_000
	// An ask, or a wave of fetches, is given answerTime. The pauses between further ones double.
	answerTime Millis = 250
	// A round is missed once it is this much later than the last one was.
	missedAfter Millis = 100

	// A silent lease gives way to a stream after so many asks in vain, if the client is starved, or else after
	// mostAsks.
	starvedAsks, mostAsks = 2, 7
	// A mirror whose stream works, but which has not answered mostAsks, is next asked after about this long.
	blockedPause Millis = 600_000

	mostFetched = 24 // rounds in one datagram
)

// leasing is the state of these rules.
type leasing struct {
	renewAt Millis
	waves   int    // of fetches, since one had a whole answer
	waveAt  Millis // when the next is due
	whole   uint64 // the last round of such an answer
	best    int    // the place of the mirror that gave it
}

// A lease is the part of a feed that concerns datagrams.
type lease struct {
	offered  bool   // the mirror has named a port
	relied   bool   // datagrams have replaced its stream, and no new one has connected
	leased   bool   // and they still come
	ended    bool   // the mirror has said that it stops, and has granted none since
	copies   int    // since its stream connected or its datagrams last failed to come
	shown    uint64 // the newest round that it has given
	silentAt Millis // it is asked then, unless a copy has come
	asks     int    // since it last granted one
	askedAt  Millis
	retryAt  Millis // of that ask
}

// stepLeases takes any event, sends the asks and fetches that are due, and returns the time of the next.
func (m *Machine) stepLeases(event Event) (wake Millis) {
	m.hearLease(m.feeds[event.Mirror], event)
	if m.count(func(f *feed) bool { return f.offered }) == 0 {
		return Never
	}
	renews := m.now >= m.renewAt
	if renews {
		m.renewAt = m.now + renewEvery - m.below(renewEvery/10)
	}
	wake = m.renewAt
	sound := m.count(m.isSound)
	for _, f := range m.ranked {
		if !f.offered {
			continue
		}
		if m.now >= f.silentAt {
			f.copies = 0
		}
		if m.now >= f.silentAt && f.leased {
			f.leased = false
			m.putOffJoining()
		}
		if m.now >= min(m.askTime(f, sound), m.regainTime(f)) || (renews && f.asks == 0) {
			m.askLease(f)
		}
		wake = min(wake, m.askTime(f, sound), m.regainTime(f))
	}
	return min(wake, m.fetchMissing())
}

func (m *Machine) hearLease(f *feed, event Event) {
	switch event.Kind {
	case Connected:
		f.lease = lease{}
	case Spoke:
		f.offered = event.Leases
	case Fetched:
		if m.waves > 0 && event.Round >= m.whole { // or a mirror could stay first by giving one round at a time
			m.best, m.waves = f.place, 0
		}
	case Ended:
		f.ended = true
	case Copy, Granted:
		if f.offered {
			m.takeDatagram(f, event)
		}
	}
}

func (m *Machine) takeDatagram(f *feed, event Event) {
	f.shown = max(f.shown, event.Round)
	if event.Round == m.newest+1 {
		m.advance(event.Round)
	}
	switch {
	case event.Kind == Copy:
		f.copies, f.silentAt = f.copies+1, m.now+m.silence()
		f.relied = f.relied || (f.copies >= proof && !event.Late && f.shown <= m.newest)
	case event.Kind == Granted && f.asks > 0:
		f.asks, f.ended = 0, false
		if m.now >= f.silentAt { // a mere renewal does not put off the next copy, and nor does a round that was asked for
			f.silentAt = m.now + m.silence()
			if m.now < m.dueAt {
				f.silentAt = min(f.silentAt, m.starvedAt+answerTime)
			}
		}
	default:
		return
	}
	f.leased = f.relied
	if f.leased && f.stream != nil {
		m.close(f, false)
	}
}

// askTime returns when a lease is asked for, given how many feeds are sound. A crowd that has lost all its leases needs
// only one answer each for its round, so later places wait: a little, or longer once it has come.
func (m *Machine) askTime(f *feed, sound int) Millis {
	at, place, soon := m.retryTime(f), Millis(f.place), max(f.silentAt-grace, m.starvedAt-answerTime)
	switch {
	case f.leased && sound <= kept && m.isSound(f) && f.askedAt < soon: // so few copies may well all be lost
		return min(at, soon)
	case f.leased || !f.relied:
		return at
	}
	return max(at, min(at+min(place, 8)*leastPause/2, m.starvedAt+min(place, 4)*answerTime))
}

// regainTime returns when a mirror that has ended its lease is asked without waiting for a silence. That is as soon as
// a round is missed, since all may have restarted in turn. Only one of them is down at a time, so two are enough.
func (m *Machine) regainTime(f *feed) Millis {
	if !f.ended || m.newestAt == Never {
		return Never
	}
	at := m.newestAt + m.config.Period + missedAfter + Millis(m.config.Seed)%(spread/2)
	if f.askedAt >= at || m.count(func(other *feed) bool { return other.ended && other.place < f.place }) >= kept {
		return Never
	}
	return at
}

func (m *Machine) isSound(f *feed) bool {
	return f.works() && f.holdsRank() && (!f.leased || f.shown+1 >= m.newest)
}

// retryTime returns when a lease may be tried again. That mends a lost copy, a restart and a NAT's rebinding alike.
func (m *Machine) retryTime(f *feed) Millis {
	switch {
	case f.asks == 0:
		return f.silentAt
	case !f.relied:
		return f.retryAt
	case f.askedAt < m.starvedAt:
		return min(f.retryAt, m.starvedAt)
	}
	return min(f.retryAt, f.askedAt+leastPause+f.slack)
}

func (m *Machine) askLease(f *feed) {
	pause := min(answerTime<<min(f.asks, mostAsks), mostPause)
	f.asks++
	f.ended = f.ended && f.asks < mostAsks // or mirrors that stay away would be the two
	if !f.relied && f.asks >= mostAsks {
		pause = blockedPause
	}
	f.askedAt, f.retryAt = m.now, m.now+pause+1+m.below(pause/2)+f.slack
	m.do(Action{Kind: Lease, Mirror: f.mirror, Rank: m.rank(f)})
}

// leaseGivesWayAt returns from when a mirror may be dialled. Each dial follows an ask that has had its time, so a crowd
// finds by datagrams that its mirrors are back, and makes no handshakes.
func (m *Machine) leaseGivesWayAt(f *feed) Millis {
	switch {
	case !f.relied:
		return 0
	case f.leased || f.asks < starvedAsks || f.dialledAt > f.askedAt:
		return Never
	case f.asks < mostAsks:
		return max(f.askedAt+answerTime+f.slack, m.starvedAt)
	}
	return f.askedAt + answerTime + f.slack
}

// fetchMissing reads the rounds that datagrams have skipped, and returns when to try again. It asks the mirrors that
// have given a later one, in waves of one, one, two and all. Whoever helped last goes first.
func (m *Machine) fetchMissing() Millis {
	var ahead []*feed
	var shown uint64
	for i := range m.ranked {
		if f := m.ranked[(m.best+i)%len(m.ranked)]; f.shown > m.newest {
			ahead, shown = append(ahead, f), max(shown, f.shown)
		}
	}
	if len(ahead) == 0 {
		m.waves = 0
		return Never
	}
	if m.waves > 0 && m.now < m.waveAt {
		return m.waveAt
	}
	m.whole = min(shown, m.newest+mostFetched)
	size := len(ahead)
	if m.waves < 3 {
		size = min(size, max(1, m.waves))
	}
	for i := range size {
		f := ahead[(m.waves+i)%len(ahead)]
		count := int(min(f.shown-m.newest, mostFetched))
		m.do(Action{Kind: Fetch, Mirror: f.mirror, From: m.newest + 1, Count: count, Leased: true})
	}
	m.waveAt = m.now + answerTime<<min(max(m.waves-2, 0), 3)
	m.waves++
	return m.waveAt
}
