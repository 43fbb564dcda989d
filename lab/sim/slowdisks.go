package sim

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// SlowDisks is added to a seed to give a schedule in which some honest members' syncs take up to 3 s.
const SlowDisks = 1024 << 32

// newSlowDisksPlan has the usual faults. They now also fall in the midst of a write.
func newSlowDisksPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: oneOf(r, needsSlow, needsSlow, wild, midHeight, twoQuorums, midVoteCopies), slowDisks: true}
	p.cast(r, oneOf(r, 4, 4, 4, 5, 7), oneOf(r, usualShapes...))
	return p
}

const needsSlow script = "needs slow" // every quorum needs a slow disk, and heights must be decided all the same

// slowDown makes some disks slow, until the faults end.
//
// A wait for a mutex stops the fake clock. So it spares what a member writes while it holds one: its store,
// its keys, and a record that it lacks or is just taking up.
func (s *simulation) slowDown() {
	slow, took := someOf(s.random, 1+s.random.IntN(len(s.honest)), s.honest), oneOf[time.Duration](s.random, 200, 500, 2000, 3000)
	s.note("slow disks", slow, took*time.Millisecond)
	s.slow = slow
	durable.BeforeSync = func(path string) {
		for _, m := range slow {
			if strings.HasPrefix(path, m.dir+"/") && !s.disksAreFast.Load() && holdsNoMutex() {
				time.Sleep(took * time.Millisecond)
			}
		}
	}
}

func holdsNoMutex() bool {
	stack := string(debug.Stack())
	return slices.ContainsFunc([]string{"(*signer).write(", "heightdir.Dir.Put", "heightdir.Dir.Path", ").putCommit("}, func(caller string) bool {
		return strings.Contains(stack, caller)
	})
}

// needsSlowFaults leaves a bare quorum, with a slow disk in it.
func (s *simulation) needsSlowFaults() {
	s.awaitHeight(1)
	others := where(s.honest, func(m *machine) bool { return m != s.slow[0] })
	s.strike(harm{name: "crash"}, someOf(s.random, s.spare(), others))
	for range 4 {
		next := s.certified + 1
		if !s.runUntil(s.span()+slowHeight, func() bool { return s.certified >= next }) {
			s.fail(halt, "height %d is not certified beside the slow disks of %v", next, s.slow)
		}
	}
}

// slowHeight is the time of 40 of the slowest syncs.
const slowHeight = 2 * time.Minute
