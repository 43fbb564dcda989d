package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/version"
	"tallyglass.example/tallyglass/internal/wire"
)

const (
	pulseEvery = 30 * time.Second
	// An offset is right to within half the round trip, so slow ones are not used.
	maxRoundTrip = 2 * time.Second
	maxVersion   = 40
)

// A peer is what has been heard from one member.
type peer struct {
	pulses *rate.Limiter // slows a flood of them

	mu                       sync.Mutex
	heardAt, shareAt, liedAt time.Time
	share                    uint64    // the round of its last
	failedAt                 time.Time // by the wall clock; zero while it is OK

	version        string
	abstains       bool
	offsetMS       *int64
	sent, received uint64 // its last pulse, by its clock and by ours
	linked         bool   // at the last tick
	asks           bool   // it wants a pulse soon
	remeasure      bool   // its last pulse gave no offset, so we want another
}

func (p *peer) init(started time.Time) {
	p.pulses, p.heardAt, p.shareAt, p.failedAt = rate.NewLimiter(2, 8), time.Now(), time.Now(), started
}

func (p *peer) lastShare() (round uint64, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.share, p.shareAt
}

// Sent notes a message that this member has sent.
func (w *Watch) Sent(message wire.Message) {
	if _, ok := message.(*wire.Shares); ok {
		w.Observe(context.Background(), w.Self, message)
	}
}

// Caught notes that a member sent a wrong share.
func (w *Watch) Caught(member int) {
	p := &w.peers[member]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.liedAt = time.Now()
}

// Observe notes a message from a member. It is on the path of every share, and
// waits only for a sender that floods pulses.
func (w *Watch) Observe(ctx context.Context, from int, message wire.Message) {
	p, now := &w.peers[from], time.Now()
	p.mu.Lock()
	p.heardAt = now
	switch m := message.(type) {
	case *wire.Shares:
		if count := uint64(len(m.Points) / curve.WideG1Size); count > 0 {
			if p.share = m.First + count - 1; from == w.Self || w.current(m.First, p.share) {
				p.shareAt = now
			}
		}
	case *wire.Pulse:
		p.take(m, uint64(w.Now().UnixMicro()))
		defer p.pulses.Wait(ctx)
	}
	p.mu.Unlock()
}

// current reports whether shares of these rounds could be helping to open one.
// Those of a member that is catching up are not.
func (w *Watch) current(first, last uint64) bool {
	head, slack := w.Head().Round, 1+uint64(2*time.Second/w.Chain.Period())
	return last+slack > head && first <= max(head, w.Chain.RoundAt(w.Now()))+slack
}

// take measures the clocks as NTP's symmetric mode does: a pulse echoes the
// last one that went the other way, so no message needs an answer.
func (p *peer) take(m *wire.Pulse, now uint64) {
	p.sent, p.received, p.asks, p.abstains = m.Sent, now, p.asks || m.Asks, m.Abstains
	if p.version = string(m.Version); len(p.version) > maxVersion || unprintable(p.version) {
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

// pulse tells every member of this one now and then, and at once when that is news.
func (w *Watch) pulse(linked []int) {
	voting := w.Voting()
	all := voting != w.voting || time.Since(w.pulsedAt) >= pulseEvery
	if w.voting = voting; all {
		w.pulsedAt = time.Now()
	}
	own := []byte(version.String())
	for i := range w.peers {
		p := &w.peers[i]
		p.mu.Lock()
		was := p.linked
		p.linked = slices.Contains(linked, i)
		m := &wire.Pulse{EchoSent: p.sent, EchoReceived: p.received, Asks: p.remeasure || !was, Abstains: !voting, Version: own}
		due := p.linked && (all || p.asks || m.Asks)
		p.asks, p.remeasure = false, false
		p.mu.Unlock()
		if due {
			m.Sent = uint64(w.Now().UnixMicro())
			w.Net.Send(m, i)
		}
	}
}
