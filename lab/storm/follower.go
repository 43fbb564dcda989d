package storm

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/feeds"
	"tallyglass.example/tallyglass/internal/hearing"
)

// A follower drives the real rules.
type follower struct {
	*User
	machine *feeds.Machine
	conns   []*Conn         // by mirror
	leases  []lease         // likewise
	ahead   map[uint64]bool // rounds that it holds, but cannot pass on yet
	alarm   feeds.Millis    // the soonest tick that is on the agenda

	order   []int // of the mirrors, for reads
	unheard int   // mirrors that its first hearing waits for
}

func startFollower(u *User) {
	config := feeds.Config{Mirrors: len(u.mirrors), Period: feeds.Millis(u.period().Milliseconds()),
		Seed: u.random.Uint32(), Pinned: u.scenario.pinned}
	f := &follower{User: u, machine: feeds.New(config), conns: make([]*Conn, len(u.mirrors)), ahead: map[uint64]bool{},
		alarm: feeds.Never}
	f.order = f.machine.Ranked()
	for i, m := range u.mirrors {
		f.leases = append(f.leases, lease{user: u, mirror: m, hear: func(kind feeds.EventKind, from, to uint64) {
			f.take(i, kind, from, to)
		}})
	}
	f.step(feeds.Event{Kind: feeds.Want, Round: u.next})
	if u.scenario.late {
		f.holdHearing()
	}
	if u.scenario.reads {
		f.After(warmUp-Period-f.now, f.keepReading)
	} else if u.scenario.pooled {
		r := &reader{follower: f, pools: make([]pool, len(u.mirrors))}
		f.After(f.Between(0, max(0, warmUp-5*Period-f.now)), r.keepReading)
	}
}

// holdHearing is for a client that is late. It must ask every mirror before it passes a round on, so it dials them all.
// A stream's head stands for the answer.
func (f *follower) holdHearing() {
	f.unheard = len(f.mirrors)
	for mirror := range f.mirrors {
		f.step(feeds.Event{Kind: feeds.Spare, Mirror: mirror})
	}
	f.After(hearing.Wait, f.judgeHearing)
	f.After(hearing.Patience, f.judgeHearing)
}

func (f *follower) judgeHearing() {
	if age := f.now - f.since; age >= hearing.Patience || (age >= hearing.Wait && 2*f.unheard < len(f.mirrors)) {
		f.unheard = 0
	}
	f.hold(0, 0)
}

// hold keeps some rounds, and passes on those that are next.
func (f *follower) hold(from, to uint64) {
	for round := max(from, f.next); round <= to; round++ {
		f.ahead[round] = true
	}
	for f.unheard == 0 && f.ahead[f.next] {
		delete(f.ahead, f.next)
		f.Deliver(f.next)
	}
}

// take is for rounds that come beside the streams.
func (f *follower) take(mirror int, kind feeds.EventKind, from, to uint64) {
	next := f.next
	f.hold(from, to)
	if f.next > next && (kind == feeds.Fetched || f.next > to+1) {
		f.step(feeds.Event{Kind: feeds.Fetched, Mirror: mirror, Round: f.next - 1})
	}
	if kind != feeds.Fetched {
		f.step(feeds.Event{Kind: kind, Mirror: mirror, Round: to})
	}
}

// fetch reads a round on a connection of its own.
func (f *follower) fetch(mirror int, round uint64) {
	var c *Conn
	c = f.Dial(mirror, func(event feeds.Event) {
		if event.Kind == feeds.Connected {
			c.Ask(round, 1, 0, 0)
		} else if event.Kind != feeds.Spoke {
			c.Close()
			f.take(mirror, feeds.Fetched, event.Round, event.Round)
		}
	})
}

func (f *follower) step(event feeds.Event) {
	if event.Kind == feeds.Round {
		f.hold(event.Round, event.Round)
	} else if event.Kind == feeds.Spoke && f.unheard > 0 {
		f.unheard--
		f.judgeHearing()
	}
	actions, wake := f.machine.Step(feeds.Millis(f.now.Milliseconds()), event)
	if f.number == f.Trace {
		fmt.Printf("%9.3f %v %v\n", f.now.Seconds(), event, actions)
	}
	for _, action := range actions {
		f.perform(action)
	}
	if wake < f.alarm {
		f.alarm = wake
		f.After(time.Duration(wake)*time.Millisecond-f.now, func() {
			if f.alarm == wake {
				f.alarm = feeds.Never
				f.step(feeds.Event{Kind: feeds.Tick})
			}
		})
	}
}

func (f *follower) perform(action feeds.Action) {
	switch action.Kind {
	case feeds.Dial:
		f.conns[action.Mirror] = f.Dial(action.Mirror, func(event feeds.Event) {
			event.Mirror, event.Leases = action.Mirror, f.Leases
			f.step(event)
		})
	case feeds.Ask:
		f.conns[action.Mirror].Ask(action.From, action.Count, action.Rank, f.repeatAfter())
	case feeds.Close:
		f.conns[action.Mirror].Close()
	case feeds.Lease:
		f.leases[action.Mirror].hold(action.Rank, term)
	case feeds.Fetch:
		if action.Leased {
			f.leases[action.Mirror].fetch(action.From, action.Count)
		} else {
			f.fetch(action.Mirror, action.From)
		}
	}
}
