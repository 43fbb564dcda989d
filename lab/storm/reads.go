package storm

import (
	"slices"
	"time"
)

// Reads are no part of the machine, so this is a rough model of where the drivers send them.

// dialEvery is how often a client's reads open a connection, after their first few.
const dialEvery = 4 * time.Second

// pick returns the mirror for a read that the tried ones have not answered, if any is left.
func (f *follower) pick(tried []int) (mirror int, ok bool) {
	at := slices.IndexFunc(f.order, func(mirror int) bool { return !slices.Contains(tried, mirror) })
	return f.order[max(0, at)], at >= 0
}

// demote puts a mirror that has failed a read last.
func (f *follower) demote(mirror int) {
	at := slices.Index(f.order, mirror)
	f.order = append(slices.Delete(f.order, at, at+1), mirror)
}

// keepReading reads at a client's part of the full load. The mirrors' cost for that is counted in freeCores,
// and the connections that reads need are not simulated.
func (f *follower) keepReading() {
	f.read(nil)
	f.After(f.Between(0, 2*time.Second*fullCrowd/fullReads), f.keepReading)
}

func (f *follower) read(tried []int) {
	mirror, ok := f.pick(tried)
	if !ok {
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
		f.demote(mirror)
		f.read(append(tried, mirror))
	})
}
