package storm

import (
	"cmp"
	"slices"
	"time"
)

// A Scenario is a script of faults. Its times count from the end of the warm-up.
type Scenario struct {
	Name      string
	length    time.Duration
	metered   time.Duration // for so long the load counts, if not to the end
	listed    int           // mirrors, if not eight
	together  bool          // the crowd starts within 2 s, after the warm-up
	late      bool          // its clients hold a hearing before their first round
	period    time.Duration // if not the usual
	distance  time.Duration // is added to every round trip
	datagrams bool          // it means nothing without leases
	pinned    bool
	reads     bool // clients that run the real rules also read
	pooled    bool // they read in a more exact way, which needs connections and cores
	script    func(*world)
}

func (s Scenario) meteredFor() time.Duration { return cmp.Or(s.metered, s.length) }

func (s Scenario) mirrors() int { return cmp.Or(s.listed, 8) }

// Scenarios lists all that there are.
var Scenarios = []Scenario{
	{Name: "health", length: time.Minute, script: func(*world) {}},
	{Name: "one-dies", reads: true, length: time.Minute, script: strike(dead, 1)},
	{Name: "one-hangs", reads: true, length: time.Minute, script: strike(hung, 1)},
	{Name: "one-lies", reads: true, length: time.Minute, script: strike(lying, 1)},
	{Name: "one-refuses-reads", reads: true, length: time.Minute, script: strike(stingy, 1)},
	{Name: "one-withholds", length: time.Minute, script: strike(withholding, 1)},
	{Name: "one-dawdles", length: 4 * time.Minute, script: strike(dawdling, 1)},
	{Name: "two-hang", reads: true, length: time.Minute, script: strike(hung, 2)},
	{Name: "three-hang", length: time.Minute, script: strike(hung, 3)},
	{Name: "two-withhold", length: time.Minute, script: strike(withholding, 2)},
	{Name: "three-withhold", length: time.Minute, script: strike(withholding, 3)},
	{Name: "three-of-16-withhold", length: time.Minute, listed: 16, script: strike(withholding, 3)},
	{Name: "two-delay-slow-clocks", length: 40 * time.Minute, script: func(w *world) {
		strike(delaying, 2)(w)
		for _, u := range w.users {
			u.clockError = -10 * time.Second
		}
	}},
	{Name: "two-delay", length: 2 * time.Minute, script: strike(delaying, 2)},
	{Name: "two-creep", length: 2 * time.Minute, script: strike(creeping, 2)},
	{Name: "withholds-and-hangs", length: time.Minute, script: func(w *world) {
		w.mirrors[0].set(withholding)
		w.mirrors[1].set(hung)
	}},
	{Name: "one-after-another", length: time.Minute, script: func(w *world) {
		for i, f := range []fault{withholding, hung, dead} {
			w.After(time.Duration(i)*8*time.Second, func() { w.mirrors[i].set(f) })
		}
	}},
	{Name: "late-round", length: time.Minute, script: func(w *world) { w.delayRounds(1) }},
	{Name: "late-rounds", length: 90 * time.Second, script: func(w *world) { w.delayRounds(3) }},
	{Name: "late-rounds-and-death", length: 90 * time.Second, script: lateRoundsAndDeath},
	{Name: "too-few-places", length: 90 * time.Second, listed: 5, script: lateRoundsAndDeath},
	{Name: "halt", length: 2 * time.Minute, script: func(w *world) { w.lateBy[w.newest()+2] = time.Minute }},
	{Name: "halt-and-four-withhold", length: 2 * time.Minute, script: haltAndStrike(4)},
	{Name: "halt-and-39-withhold-pinned", length: 90 * time.Second, listed: 47, pinned: true, script: haltAndStrike(39)},
	{Name: "two-return-and-six-withhold", length: time.Minute, script: func(w *world) {
		for i, m := range w.mirrors {
			if i < 2 {
				m.failFor(dead, 10*time.Second)
			} else {
				w.After(40*time.Second, func() { m.set(withholding) })
			}
		}
	}},
	{Name: "crowd-starts", length: 90 * time.Second, together: true, script: func(*world) {}},
	{Name: "crowd-starts-at-five", length: 90 * time.Second, together: true, script: strike(dead, 3)},
	{Name: "rolling-restart", reads: true, length: 2 * time.Minute, script: func(w *world) {
		for i, m := range w.mirrors {
			w.After(time.Duration(i)*12*time.Second, func() { m.failFor(dead, 3*time.Second) })
		}
	}},
	{Name: "gradual-restart", reads: true, length: 2 * time.Minute, script: restartInTurn},
	{Name: "certificates-expire", length: 15 * time.Minute, script: func(w *world) {
		for _, m := range w.mirrors {
			m.failFor(expired, 10*time.Minute)
		}
		w.After(5*time.Minute, func() { w.mirrors[0].set(dead) })
	}},
	{Name: "very-late-round", length: time.Minute, script: func(w *world) { w.lateBy[w.newest()+2] = 3 * time.Second }},
	{Name: "stays-late", length: 2 * time.Minute, script: func(w *world) {
		for i := range uint64(30) {
			w.lateBy[w.newest()+2+i] = 1500 * time.Millisecond
		}
	}},
	{Name: "all-restart", length: time.Minute, script: func(w *world) {
		for _, m := range w.mirrors {
			m.failFor(dead, 3*time.Second)
		}
	}},
	{Name: "start-among-hung", length: time.Minute, together: true, script: strike(hung, 3)},
	{Name: "all-buffer", length: time.Minute, together: true, script: strike(buffering, 8)},
	{Name: "wrong-clocks", length: 2 * time.Minute, script: func(w *world) {
		w.skewClocks(1)
		w.After(20*time.Second, func() { w.mirrors[0].set(hung) })
	}},
	{Name: "hostile-39", length: 5 * time.Minute, listed: 47, script: hostile},
	{Name: "hostile-39-pinned", length: 2 * time.Minute, listed: 47, pinned: true, script: hostile},
	{Name: "pinned-dies", length: 3 * time.Minute, pinned: true, script: func(w *world) {
		w.mirrors[0].set(dead)
		w.After(time.Minute, func() { w.mirrors[1].set(dead) })
		w.After(2*time.Minute, func() { w.mirrors[2].set(hung) })
	}},
	{Name: "39-withhold", length: 2 * time.Minute, listed: 47, script: strike(withholding, 39)},
	{Name: "39-hang", length: 2 * time.Minute, listed: 47, script: strike(hung, 39)},
	{Name: "39-withhold-or-hang", length: 2 * time.Minute, listed: 47, script: func(w *world) {
		strike(withholding, 39)(w)
		strike(hung, 30)(w)
	}},
	{Name: "overload", pooled: true, length: 90 * time.Second, script: overload},
	{Name: "readers-lose-one", pooled: true, length: time.Minute, script: strike(dead, 1)},
	{Name: "readers-lose-two", pooled: true, length: time.Minute, script: strike(dead, 2)},
	{Name: "readers-restart", pooled: true, length: 2 * time.Minute, script: restartInTurn},
	{Name: "readers-start", pooled: true, together: true, length: time.Minute, script: func(*world) {}},
	{Name: "quarter-dies", reads: true, length: time.Minute, script: strike(dead, 2)},
	{Name: "seven-withhold", length: time.Minute, script: strike(withholding, 7)},
	{Name: "seven-creep", length: time.Minute, script: strike(creeping, 7)},
	{Name: "all-crash", length: 4 * time.Minute, script: crashAtEveryPhase},
	{Name: "long-halt", length: 11 * time.Minute, metered: 10 * time.Minute,
		script: func(w *world) { w.lateBy[w.newest()+2] = 10 * time.Minute }},
	{Name: "late-crowd-starts", length: 30 * time.Second, together: true, late: true, script: func(*world) {}},
	{Name: "only-mirror-crashes", length: 4 * time.Minute, listed: 1, script: crashAtEveryPhase},
	{Name: "39-of-40-withhold", length: 30 * time.Second, listed: 40, script: strike(withholding, 39)},
	{Name: "far-and-one-hangs", length: time.Minute, distance: time.Second, script: strike(hung, 1)},
	{Name: "far-crowd-starts", length: time.Minute, distance: time.Second, together: true, script: func(*world) {}},
	{Name: "quick-rounds-and-one-hangs", length: 30 * time.Second, period: 250 * time.Millisecond,
		script: strike(hung, 1)},
	{Name: "slow-rounds-and-one-hangs", length: 5 * time.Minute, period: 30 * time.Second, script: strike(hung, 1)},
	{Name: "datagrams-get-lost", datagrams: true, length: 2 * time.Minute, script: func(w *world) { w.loss = 0.2 }},
	{Name: "all-blocked", datagrams: true, length: time.Minute, script: block(1, healthy)},
	{Name: "some-blocked-and-seven-hang", datagrams: true, length: time.Minute, script: block(10, hung)},
	{Name: "some-blocked-and-39-withhold", datagrams: true, length: 30 * time.Second, listed: 40,
		script: block(10, withholding)},
	{Name: "all-rebind", datagrams: true, length: time.Minute, script: rebind(healthy)},
	{Name: "all-rebind-and-39-withhold", datagrams: true, length: 30 * time.Second, listed: 40,
		script: rebind(withholding)},
	{Name: "random", length: time.Hour, script: (*world).strikeAtRandom},
	{Name: "rough", length: time.Hour, listed: 10, script: (*world).strikeRoughly},
}

// Named returns the scenario of that name, which must exist.
func Named(name string) Scenario {
	return Scenarios[slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })]
}

// strike gives the same fault to some mirrors at once, and for good.
func strike(f fault, count int) func(*world) {
	return func(w *world) {
		for _, m := range w.mirrors[:count] {
			m.set(f)
		}
	}
}

// haltAndStrike halts the beacon for a minute. Halfway, the last mirrors begin to hold rounds back.
func haltAndStrike(count int) func(*world) {
	return func(w *world) {
		w.lateBy[w.newest()+2] = time.Minute
		for _, m := range w.mirrors[len(w.mirrors)-count:] {
			w.After(30*time.Second, func() { m.set(withholding) })
		}
	}
}

// crashAtEveryPhase kills all mirrors for a second. It does so eight times, each a little later after a round.
func crashAtEveryPhase(w *world) {
	for i := range time.Duration(8) {
		for _, m := range w.mirrors {
			w.After(i*(30*time.Second+Period/8), func() { m.failFor(dead, time.Second) })
		}
	}
}

// block stops the datagrams of one client in so many. All mirrors but one get a fault at that moment.
func block(every int, f fault) func(*world) {
	return func(w *world) {
		strike(f, len(w.mirrors)-1)(w)
		for _, u := range w.users {
			u.blocked = u.blocked || u.number%every == 0
		}
	}
}

// rebind gives every client a new port, and all mirrors but one a fault.
func rebind(f fault) func(*world) {
	return func(w *world) {
		strike(f, len(w.mirrors)-1)(w)
		for _, u := range w.users {
			u.port++
		}
	}
}

func lateRoundsAndDeath(w *world) {
	w.delayRounds(3)
	w.After(14*time.Second, func() { w.mirrors[0].set(dead) })
}

func restartInTurn(w *world) {
	for i, m := range w.mirrors {
		w.After(time.Duration(i)*12*time.Second, m.restart)
	}
}

// hostile has 39 mirrors, which have served well so far, turn all at once.
func hostile(w *world) {
	faults := []fault{withholding, delaying, hung, withholding, delaying, lying, dead}
	for i, m := range w.mirrors[8:] {
		m.set(faults[i%len(faults)])
	}
}

func (m *mirror) failFor(f fault, d time.Duration) {
	m.set(f)
	m.After(d, func() { m.set(healthy) })
}

// delayRounds makes every other round 2.5 s late, some number of times. The beacon's promise allows that.
func (w *world) delayRounds(count int) {
	for i := range uint64(count) {
		w.lateBy[w.newest()+2+2*i] = 2500 * time.Millisecond
	}
}

// skewClocks sets a share of the clients' clocks up to 10 s wrong, either way.
func (w *world) skewClocks(share float64) {
	for _, u := range w.users {
		u.clockError = 0
		if w.fate.Float64() < share {
			u.clockError = between(w.fate, -10*time.Second, 10*time.Second)
		}
	}
}

// strikeAtRandom adds a fault about every 10 s. At most two mirrors are faulty at a time, so that the rest
// can carry the crowd. At most one of them withholds or delays rounds. strikeRoughly has no such rule.
func (w *world) strikeAtRandom() {
	faulty, deceiving := 0, false
	for _, m := range w.mirrors {
		if m.fault != healthy {
			faulty++
		}
		deceiving = deceiving || m.fault == withholding || m.fault == delaying
	}
	m, f := w.mirrors[w.fate.IntN(len(w.mirrors))], dead+fault(w.fate.IntN(int(buffering)))
	switch choice := w.fate.IntN(10); {
	case choice == 0:
		w.skewClocks(0.1)
	case choice <= 2:
		w.delayRounds(1 + w.fate.IntN(4))
	case faulty < 2 && m.fault == healthy && !(deceiving && (f == withholding || f == delaying)):
		m.failFor(f, between(w.fate, 2*time.Second, 40*time.Second))
	}
	w.After(between(w.fate, 0, 20*time.Second), w.strikeAtRandom)
}

// strikeRoughly is strikeAtRandom for ten mirrors. Any three may be faulty at a time, in any way, and a late round
// is up to 2.5 s late.
func (w *world) strikeRoughly() {
	sound := slices.DeleteFunc(slices.Clone(w.mirrors), func(m *mirror) bool { return m.fault != healthy })
	m, f := sound[w.fate.IntN(len(sound))], dead+fault(w.fate.IntN(int(stopping)))
	switch choice := w.fate.IntN(10); {
	case choice == 0:
		w.skewClocks(0.1)
	case choice <= 2:
		w.lateBy[w.newest()+2] = between(w.fate, 0, 2500*time.Millisecond)
	case len(w.mirrors)-len(sound) == 3:
	case f == stopping:
		m.restart()
	default:
		m.failFor(f, between(w.fate, 2*time.Second, 40*time.Second))
	}
	w.After(between(w.fate, 0, 20*time.Second), w.strikeRoughly)
}
