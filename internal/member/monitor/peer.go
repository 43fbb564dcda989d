package monitor

import (
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/version"
)

const (
	heartbeatEvery = 30 * time.Second
	fetchingEvery  = 5 * time.Second // while the count of missing rounds changes
	// An offset is right to within half the round trip, so slow ones are not used.
	maxRoundTrip = 2 * time.Second
	maxVersion   = 40

	// While rounds are late, a member that has sent nothing for askAfter is asked for
	// a heartbeat at every tick. It is silent once it has been asked more than maxAsks times.
	askAfter = 2 * time.Second
	maxAsks  = 4
	// A member may send shares while its agreement hangs on its disk. So its word lapses after this many ticks.
	wordTicks = int(2 * heartbeatEvery / tick)
	// A share may take this many ticks longer to arrive than our own took to leave.
	shareTicks = 2
)

// A peer is what has been heard from one member. What it owes is counted in ticks,
// since those do not pass while this process is paused.
type peer struct {
	mu                            sync.Mutex
	heardAt, shareAt, liedAt      time.Time
	share                         uint64    // the round of its last
	currentShare                  uint64    // the newest round that it sent a current share of
	ticksWithoutShare, unanswered int       // ticks for which it has owed a share, and an answer
	failedAt                      time.Time // by the wall clock; zero while it is OK

	// A restart ends a link. So what came on an earlier link may be of an earlier process.
	condition wire.Condition
	saidOn    time.Time // the link that condition came on
	ticksOld  int       // of that condition
	toldOn    time.Time // the link that our last heartbeat left on
	upToDate  bool      // it has held the newest block on this link, and kept up since

	version        string
	offsetMS       *int64
	sent, received uint64 // its last heartbeat, by its clock and by ours
	asks           bool   // it wants a heartbeat soon
	remeasure      bool   // its last heartbeat gave no offset, so we want another
}

func newPeer(since time.Time) *peer {
	now := time.Now()
	return &peer{heardAt: now, shareAt: now, failedAt: since}
}

func (p *peer) said() wire.Condition {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.condition
}

func (p *peer) lastShare() (round uint64, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.share, p.shareAt
}

func (p *peer) describeSelf(condition wire.Condition, newest uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.upToDate = p.upToDate || condition.Certified >= newest
	p.condition, p.version, p.offsetMS = condition, version.String(), new(int64)
}

// saidOnLink reports whether the peer's condition came on that link.
func (p *peer) saidOnLink(link time.Time) bool { return !link.IsZero() && link.Equal(p.saidOn) }

// Said returns what a peer has said of itself on its present link, if anything.
func (mon *Monitor) Said(number int) (_ wire.Condition, heard bool) {
	p, link := mon.peer(number), mon.LinkedAt(number)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.saidOnLink(link) {
		return wire.Condition{}, false
	}
	return p.condition, true
}

// Sent notes a message that this member has sent.
func (mon *Monitor) Sent(message wire.Message) {
	if _, ok := message.(*wire.RevealedShares); ok {
		mon.observe(mon.self, -1, message)
	}
}

// NoteWrongShare notes that a member sent a wrong share.
func (mon *Monitor) NoteWrongShare(member int) {
	p := mon.peer(member)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.liedAt = time.Now()
}

// Observe notes a message from a member. It is on the path of every share, and never waits.
func (mon *Monitor) Observe(from int, message wire.Message) {
	mon.observe(mon.peer(from), from, message)
}

func (mon *Monitor) observe(p *peer, from int, message wire.Message) {
	now := time.Now()
	p.mu.Lock()
	p.heardAt, p.unanswered = now, 0
	switch m := message.(type) {
	case *wire.RevealedShares:
		count := uint64(len(m.Points) / curve.WideG1Size)
		if count > 0 {
			mon.takeShares(p, m.First, m.First+count-1)
		}
	case *wire.Heartbeat:
		link, newest := mon.LinkedAt(from), max(mon.Head().Certified, mon.height.Load())
		keptUp := p.upToDate && p.saidOnLink(link) && m.Condition.Certified >= p.condition.Certified
		p.upToDate = keptUp || m.Condition.Certified >= newest
		p.saidOn, p.ticksOld = link, 0
		p.takeHeartbeat(m, uint64(mon.Now().UnixMicro()))
	}
	p.mu.Unlock()
}

// NoteShare notes a share that went to an opener, and not to this member.
func (mon *Monitor) NoteShare(member int, round uint64) {
	p := mon.peer(member)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heardAt, p.unanswered = time.Now(), 0
	mon.takeShares(p, round, round)
}

// takeShares needs the peer's lock, and its heardAt to be now.
func (mon *Monitor) takeShares(p *peer, first, last uint64) {
	p.share = last
	if p == mon.self || mon.current(first, last) {
		p.shareAt, p.currentShare, p.ticksWithoutShare = p.heardAt, last, 0
	}
}

// current reports whether shares of these rounds could be helping to open one.
// Those of a member that is catching up are not.
func (mon *Monitor) current(first, last uint64) bool {
	head, slack := mon.Head().Round, 1+uint64(2*time.Second/mon.Chain.Period())
	return last+slack > head && first <= max(head, mon.Chain.RoundAt(mon.Now()))+slack
}

// takeHeartbeat measures the clocks as NTP's symmetric mode does: a heartbeat echoes the
// last one that went the other way, so no message needs an answer.
func (p *peer) takeHeartbeat(m *wire.Heartbeat, now uint64) {
	p.sent, p.received, p.asks, p.condition = m.Sent, now, p.asks || m.Asks, m.Condition
	p.version = string(m.Version)
	if len(p.version) > maxVersion || status.Unprintable(p.version) {
		p.version = "?"
	}
	if m.EchoSent == 0 {
		return
	}
	out, back := int64(m.EchoReceived-m.EchoSent), int64(now-m.Sent)
	// Half a minute of drift can make a short trip slightly negative. A clock
	// that was stepped, or a process that was paused, spoils the sample.
	if trip := out + back; trip < -20_000 || trip > maxRoundTrip.Microseconds() {
		p.remeasure = true
		return
	}
	p.offsetMS = new((out - back) / 2 / 1000)
}

// countMissedShares adds a tick for each member that has not sent a share which this one has.
// One that has sent its share of the round that we wait for owes nothing, however
// long ago that was.
func (mon *Monitor) countMissedShares() {
	own, sentAt := mon.self.lastShare()
	owed := min(own, mon.round+1)
	if own <= mon.round && time.Since(sentAt) > mon.maxShareGap {
		owed = 0 // nothing is sealed, so nobody has a share to send
	}
	seat := mon.Roster.SeatIn(mon.Chain.CommitteeOfRound(max(owed, 1)))
	for number, entry := range mon.peers.Range {
		p, owes := entry.(*peer), false
		if seat != nil {
			_, owes = seat.Member(number.(int))
		}
		p.mu.Lock()
		if owes && p.currentShare < owed {
			p.ticksWithoutShare++
		} else {
			p.ticksWithoutShare = 0
		}
		p.mu.Unlock()
	}
}

// sendHeartbeats tells every member of this one now and then, and at once when that is news.
func (mon *Monitor) sendHeartbeats(linked []int) {
	condition := mon.Condition()
	all := mon.isNews(condition)
	if all {
		mon.told, mon.heartbeatAt = condition, time.Now()
	}
	// In a halt, live members have nothing to say to each other unless they are asked.
	late := mon.overdue() > tick
	own := []byte(version.String())
	for _, i := range linked {
		p, link := mon.peer(i), mon.LinkedAt(i)
		p.mu.Lock()
		p.ticksOld++
		doubted := late && time.Since(p.heardAt) > askAfter
		if doubted {
			p.unanswered++
		}
		isNew := !link.Equal(p.toldOn)
		m := wire.Heartbeat{
			EchoSent: p.sent, EchoReceived: p.received, Condition: condition, Version: own,
			Asks: isNew || doubted || p.remeasure || !p.saidOnLink(link) || !p.upToDate,
		}
		due := all || p.asks || m.Asks
		p.toldOn, p.asks, p.remeasure = link, false, false
		p.mu.Unlock()
		if due {
			m.Sent = uint64(mon.Now().UnixMicro())
			mon.Net.Send(new(m), i)
		}
	}
}

func (mon *Monitor) isNews(now wire.Condition) bool {
	told, every := mon.told, heartbeatEvery
	if now.MissingRounds > 0 && told.MissingRounds > 0 && now.MissingRounds != told.MissingRounds {
		told.MissingRounds, every = now.MissingRounds, fetchingEvery
	}
	if now.SyncMS > 0 && told.SyncMS > 0 {
		told.SyncMS = now.SyncMS
	}
	return now != told || time.Since(mon.heartbeatAt) >= every
}
