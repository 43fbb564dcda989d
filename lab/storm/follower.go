package storm

import (
	"fmt"
	"time"

	"tallyglass.example/tallyglass/internal/follow"
)

// A follower drives the real rules.
type follower struct {
	*User
	machine *follow.Machine
	conns   map[int]*Conn // by mirror
	alarm   follow.Millis // the soonest tick that is on the agenda
}

func startFollower(u *User) {
	config := follow.Config{Mirrors: len(u.mirrors), Period: follow.Millis(Period.Milliseconds()),
		Seed: u.random.Uint32(), Pinned: u.scenario.pinned}
	f := &follower{User: u, machine: follow.New(config), conns: map[int]*Conn{}, alarm: follow.Never}
	f.step(follow.Event{Kind: follow.Want, Round: u.next})
	if u.scenario.reads {
		f.After(warmUp-Period-f.now, f.keepReading)
	} else if u.scenario.pooled {
		r := &reader{f, make([]pool, len(u.mirrors))}
		f.After(f.Between(0, max(0, warmUp-5*Period-f.now)), r.keepReading)
	}
}

// step returns the machine's action that concerns a read, if there is one.
func (f *follower) step(event follow.Event) (answer follow.Action) {
	if event.Kind == follow.Round {
		f.Deliver(event.Round)
	} else if event.Kind == follow.Spoke {
		event.DueIn = follow.Millis(max(0, -f.Overdue(f.next)).Milliseconds())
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
		f.After(time.Duration(wake)*time.Millisecond-f.now, func() {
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
	f.After(f.Between(0, 2*time.Second*fullCrowd/fullReads), f.keepReading)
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
	f.After(took, func() {
		f.step(follow.Event{Kind: follow.ReadFailed, Mirror: mirror})
		f.read(append(tried, mirror))
	})
}

func (f *follower) perform(action follow.Action) {
	switch action.Kind {
	case follow.Dial:
		f.conns[action.Mirror] = f.Dial(action.Mirror, func(event follow.Event) {
			event.Mirror = action.Mirror
			f.step(event)
		})
	case follow.Ask:
		f.conns[action.Mirror].Ask(action.From, action.Count, action.Role, Period*5/4)
	case follow.Close:
		f.conns[action.Mirror].Close()
		delete(f.conns, action.Mirror)
	}
}
