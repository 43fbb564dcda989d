package storm

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/follow"
)

// A follower drives the real rules.
type follower struct {
	*user
	machine *follow.Machine
	conns   map[int]*conn // by mirror
	alarm   follow.Millis // the soonest tick that is on the agenda
}

func startFollower(u *user) {
	config := follow.Config{Mirrors: len(u.mirrors), Period: follow.Millis(period.Milliseconds()),
		Seed: u.random.Uint32(), Pinned: u.scenario.pinned}
	f := &follower{user: u, machine: follow.New(config), conns: map[int]*conn{}, alarm: follow.Never}
	f.step(follow.Event{Kind: follow.Want, Round: u.next})
	if u.scenario.reads {
		f.after(warmUp-period-f.now, f.keepReading)
	} else if u.scenario.pooled {
		r := &reader{f, make([]pool, len(u.mirrors))}
		f.after(f.between(0, max(0, warmUp-5*period-f.now)), r.keepReading)
	}
}

// step returns the machine's action that concerns a read, if there is one.
func (f *follower) step(event follow.Event) (answer follow.Action) {
	if event.Kind == follow.Round {
		event.Late = f.overdue(event.Round) > time.Second
		f.deliver(event.Round)
	}
	actions, wake := f.machine.Step(follow.Millis(f.now.Milliseconds()), event)
	if f.number == f.Trace && event.Kind != follow.Read && event.Kind != follow.ReadDial {
		fmt.Printf("%9.3f %v %v\n", f.now.Seconds(), event, actions)
	}
	for _, action := range actions {
		if action.Kind == follow.ReadFrom || action.Kind == follow.ReadWait {
			answer = action
		}
		f.perform(action)
	}
	if wake < f.alarm {
		f.alarm = wake
		f.after(time.Duration(wake)*time.Millisecond-f.now, func() {
			if f.alarm == wake {
				f.alarm = follow.Never
				f.step(follow.Event{Kind: follow.Tick})
			}
		})
	}
	return answer
}

// keepReading reads at a client's part of the full load. The mirrors' cost for that is counted in freeCores,
// and the connections that reads need are not simulated.
func (f *follower) keepReading() {
	f.read(nil)
	f.after(f.between(0, 2*time.Second*fullCrowd/fullReads), f.keepReading)
}

func (f *follower) read(tried []int) {
	answer := f.step(follow.Event{Kind: follow.Read, Tried: tried})
	mirror := answer.Mirror
	if answer.Kind != follow.ReadFrom {
		f.result.FailedReads++
		return
	}
	took := 2 * f.trip
	if fault := f.mirrors[mirror].fault; fault == hung {
		took = hedge
	} else if fault != dead && fault != lying && fault != stingy {
		return
	}
	f.after(took, func() {
		f.step(follow.Event{Kind: follow.ReadFailed, Mirror: mirror})
		f.read(append(tried, mirror))
	})
}

func (f *follower) perform(action follow.Action) {
	switch action.Kind {
	case follow.Dial:
		f.conns[action.Mirror] = f.dial(action.Mirror, func(event follow.Event) {
			event.Mirror = action.Mirror
			f.step(event)
		})
	case follow.Ask:
		f.conns[action.Mirror].ask(request{action.From, action.Count, action.First, period * 5 / 4})
	case follow.Close:
		f.conns[action.Mirror].close()
		delete(f.conns, action.Mirror)
	}
}
