package reveal

import (
	"container/heap"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	schedules = flag.Uint64("schedules", 2000, "how many seeded schedules to simulate")
	replay    = flag.Uint64("seed", 0, "simulate only this seed")
)

// A world is a chain with its epochs prepared for every member. It remembers
// the real mathematics' answers, which is what makes thousands of runs cheap.
type world struct {
	*chaintest.Network
	answers map[question]any
}

var worlds = sync.OnceValue(func() []*world {
	return []*world{newWorld(4, 1), newWorld(7, 3), newWorld(10, 2)}
})

func newWorld(n, rounds int) *world {
	return &world{Network: chaintest.New(1, n, spec.Params{RoundsPerEpoch: rounds, StartMS: 1e12}), answers: map[question]any{}}
}

type question struct {
	what      string
	number    uint64
	j, member int
	point     curve.G1
}

func remember[T any](w *world, key question, compute func() T) T {
	if _, ok := w.answers[key]; !ok {
		w.answers[key] = compute()
	}
	return w.answers[key].(T)
}

func (w *world) epoch(number uint64, member int) Epoch {
	return remember(w, question{what: "epoch", number: number, member: member}, func() Epoch {
		e, set := w.Epoch(number)
		return cached{chaintest.Must(Prepare(w.Chain.Committee(0), e, set, member, w.Keys[member].Decryption, 0)), w, number}
	})
}

func (w *world) opening(round uint64) spec.Opening {
	return remember(w, question{what: "opening", number: round}, func() spec.Opening { return w.Open(round).Proof.Opening })
}

func (w *world) proof(round uint64) *spec.Round {
	e, _ := w.Epoch(w.EpochOf(round))
	return w.Chain.Round(e, round, w.opening(round))
}

func (w *world) share(round uint64, member int) curve.G1 {
	epoch := w.EpochOf(round)
	return w.epoch(epoch, member).Own(int(round - w.FirstRound(epoch)))
}

type cached struct {
	Epoch
	w      *world
	number uint64
}

func (c cached) Opens(j int, secrets ...curve.G1) bool {
	for k, s := range secrets {
		if !remember(c.w, question{"opens", c.number, j + k, 0, s}, func() bool { return c.Epoch.Opens(j+k, s) }) {
			return false
		}
	}
	return true
}

func (c cached) Decrypts(j int, s pvss.Share) bool {
	return remember(c.w, question{"share", c.number, j, s.Member, s.S}, func() bool { return c.Epoch.Decrypts(j, s) })
}

func (c cached) Open(j int, rounds ...[]pvss.Share) (secrets []curve.G1, ok bool) {
	for k, shares := range rounds {
		s, ok := c.openOne(j+k, shares)
		if secrets = append(secrets, s); !ok {
			return nil, false
		}
	}
	return secrets, true
}

// openOne takes all sets of q right shares as alike, and all others as failing.
func (c cached) openOne(j int, shares []pvss.Share) (curve.G1, bool) {
	members := map[int]bool{}
	for _, s := range shares {
		if members[s.Member] = true; !c.Decrypts(j, s) {
			return curve.G1{}, false
		}
	}
	s := remember(c.w, question{what: "open", number: c.number, j: j, member: len(members)}, func() curve.G1 { s, _ := c.Epoch.Open(j, shares); return s[0] })
	return s, c.Opens(j, s)
}

// A sim runs machines over a fake clock and network.
type sim struct {
	*world
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	events  events
	members []*member

	sealed   uint64 // the newest sealed round
	loss     float64
	maxDelay time.Duration
	// lastArrival, if set, makes each link keep its messages in order, as a real one does.
	lastArrival map[[2]int]time.Time
	// distance, if set, is added to each message's delay.
	distance func(from, to int) time.Duration
	// tamper may change or drop (nil) what a colluder sends.
	tamper func(to int, m wire.Message) wire.Message
	// drop, if set, sees every message, and may lose it.
	drop func(from, to int, m wire.Message) bool
}

type member struct {
	*sim
	id         int
	machine    *Machine // nil while down
	paused     bool
	unread     []func() // what has come while it was paused
	colludes   bool
	hasReaders bool
	maskKey    *mask.Key
	heardOf    map[int]uint64 // by member: the newest round of which an opener got its share
	skew       time.Duration
	openedAt   []time.Time // by round − 1: its disk, with zeros for the rounds that it skipped
	releasedAt map[uint64]time.Time
	wakeUps    int
}

type event struct {
	at time.Time
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at.Before(e[j].at) }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any          { last := (*e)[len(*e)-1]; *e = (*e)[:len(*e)-1]; return last }

func newSim(t *testing.T, w *world, seed uint64) *sim {
	s := &sim{world: w, t: t, random: rand.New(rand.NewPCG(seed, 0)), now: w.Due(0), sealed: 1e6, maxDelay: 10 * time.Millisecond}
	for id := range w.Size() {
		s.members = append(s.members, &member{sim: s, id: id, releasedAt: map[uint64]time.Time{}})
		s.after(0, s.members[id].start)
	}
	return s
}

func (s *sim) after(d time.Duration, do func())   { heap.Push(&s.events, event{s.now.Add(d), do}) }
func (s *sim) upTo(d time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(d))) }

func (s *sim) runUntil(end time.Time) {
	for len(s.events) > 0 && s.events[0].at.Before(end) {
		e := heap.Pop(&s.events).(event)
		s.now = e.at
		e.do()
	}
	s.now = end
}

func (m *member) start() {
	m.machine = NewMachine(m.Chain.Committee(0), m.id, uint64(len(m.openedAt)), m, m.random)
	m.heardOf = map[int]uint64{}
	m.machine.onShareHeardOf = func(member int, round uint64) { m.heardOf[member] = round }
	m.step()
}

func (m *member) stop() { m.machine = nil }

// pause keeps a member's links up, and what is sent to it waits for resume.
func (m *member) pause() { m.paused = true }

func (m *member) resume() {
	m.paused = false
	for _, read := range m.unread {
		read()
	}
	m.unread = nil
	m.step()
}

func (m *member) step() {
	if m.machine == nil || m.paused {
		return
	}
	for e, ok := m.machine.Wants(); ok && m.FirstRound(e+1)-1 <= m.sealed; e, ok = m.machine.Wants() {
		m.machine.Add(m.epoch(e, m.id))
	}
	if m.hasReaders {
		m.machine.NoteReader()
	}
	m.machine.Sealed(m.sealed)
	m.machine.maskKey = m.maskKey
	opened, wake := m.machine.Advance(m.now.Add(m.skew))
	if check := m.machine.earlyCheck(m.now.Add(m.skew)); check != nil {
		m.machine.takeVerdict(check(func() {}))
		wake = m.now.Add(m.skew)
	}
	for len(opened) > 0 && len(m.openedAt)+len(opened) < int(m.machine.Next())-1 {
		m.openedAt = append(m.openedAt, time.Time{})
	}
	for _, opening := range opened {
		m.openedAt = append(m.openedAt, m.now)
		if round := uint64(len(m.openedAt)); opening != m.opening(round) {
			m.t.Fatalf("member %d opened a wrong value for round %d", m.id, round)
		}
	}
	if len(m.machine.shares) > window {
		m.t.Fatalf("member %d holds shares of %d rounds", m.id, len(m.machine.shares))
	}
	m.wakeUps++
	this := m.wakeUps
	m.after(max(time.Millisecond, min(wake.Sub(m.now.Add(m.skew)), maxSleep)), func() {
		if m.wakeUps == this {
			m.step()
		}
	})
}

func (m *member) Peers() (peers []int) {
	for _, other := range m.members {
		if other != m && other.machine != nil {
			peers = append(peers, other.id)
		}
	}
	return peers
}

func (m *member) Send(message wire.Message, to ...int) {
	if shares, ok := message.(*wire.RevealedShares); ok {
		for i := range len(shares.Points) / curve.WideG1Size {
			if r := shares.First + uint64(i); m.releasedAt[r].IsZero() {
				m.releasedAt[r] = m.now
			}
		}
	}
	for _, id := range to {
		sent := message
		if m.colludes {
			sent = m.tamper(id, message)
		}
		if sent != nil && m.drop != nil && m.drop(m.id, id, sent) {
			continue
		}
		if sent != nil && m.random.Float64() >= m.loss {
			m.after(m.transit(id), func() { m.members[id].receive(m.id, sent) })
		}
	}
}

func (m *member) transit(to int) time.Duration {
	d := m.upTo(m.maxDelay)
	if m.distance != nil {
		d += m.distance(m.id, to)
	}
	if m.lastArrival != nil {
		link := [2]int{m.id, to}
		d = max(d, m.lastArrival[link].Sub(m.now)+1)
		m.lastArrival[link] = m.now.Add(d)
	}
	return d
}

func (m *member) receive(from int, message wire.Message) {
	if m.machine == nil {
		return
	}
	if m.paused {
		m.unread = append(m.unread, func() { m.receive(from, message) })
		return
	}
	if want, ok := message.(*wire.WantRounds); ok {
		chaintest.Must(sendRounds(m, m, from, want.First))
	}
	m.machine.Receive(from, message)
	m.step()
}

func (m *member) Head() store.Head { return store.Head{Round: uint64(len(m.openedAt))} }

func (m *member) Openings(first, last uint64) (openings []spec.Opening, err error) {
	for round := first; round <= last; round++ {
		if round < 1 || m.openedAt[round-1].IsZero() {
			return nil, store.ErrMissing
		}
		openings = append(openings, m.opening(round))
	}
	return openings, nil
}

func (m *member) Round(round uint64) (*spec.Round, error) { return m.proof(round), nil }

// spoil returns a message with its first point replaced by another valid one.
func spoil(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.RevealedShares:
		wide := pvss.H.RawBytes()
		return &wire.RevealedShares{First: m.First, Points: slices.Concat(wide[:], m.Points[curve.WideG1Size:])}
	case *wire.Openings:
		return &wire.Openings{First: m.First, Points: curve.AppendG1(nil, pvss.H)}
	case *wire.Opened:
		return &wire.Opened{Round: m.Round, Opening: pvss.H.Bytes(), Heard: m.Heard}
	}
	return message
}

// TestSimulation draws faults from each seed: f colluders with fast clocks who
// lie, withhold and favour some members; then loss, delay, crashes and lost
// disks for everybody; then calm.
func TestSimulation(t *testing.T) {
	first, last := uint64(1), *schedules
	if *replay != 0 {
		first, last = *replay, *replay
	}
	seed := first
	defer func() {
		if t.Failed() {
			t.Logf("replay with: go test ./internal/member/reveal -run Simulation -seed %d", seed)
		}
	}()
	for ; seed <= last; seed++ {
		simulate(t, seed)
	}
}

func simulate(t *testing.T, seed uint64) {
	const stormy, rounds = 4, 10
	s := newSim(t, worlds()[seed%3], seed)
	s.loss, s.maxDelay = s.random.Float64()*0.6, time.Millisecond+s.upTo(3*time.Second)
	lying, withholding, favourite := s.random.Float64(), s.random.Float64(), s.random.IntN(s.Size())
	s.tamper = func(to int, m wire.Message) wire.Message {
		switch {
		case to == favourite:
			return m
		case s.random.Float64() < withholding:
			return nil
		case s.random.Float64() < lying:
			return spoil(m)
		}
		return m
	}
	for k, id := range s.random.Perm(s.Size()) {
		m := s.members[id]
		m.hasReaders = []bool{true, false, id%2 == 0}[seed/3%3]
		if m.colludes = k < spec.Faults(s.Size()); m.colludes {
			m.skew = s.upTo(4 * s.Period())
		} else if s.random.IntN(2) == 0 {
			crash := s.upTo(stormy * s.Period() / 2)
			s.after(crash, func() {
				if m.stop(); s.random.IntN(2) == 0 {
					m.openedAt = m.openedAt[:s.random.IntN(len(m.openedAt)+1)]
				}
			})
			s.after(crash+1+s.upTo(stormy*s.Period()/2), m.start)
		}
	}
	s.runUntil(s.Due(stormy))
	s.loss, s.maxDelay = 0, 50*time.Millisecond
	s.runUntil(s.Due(rounds).Add(time.Second))

	for _, m := range s.members {
		for i, at := range m.openedAt {
			if at.Before(s.Due(uint64(i + 1))) {
				t.Fatalf("member %d opened round %d before it was due", m.id, i+1)
			}
		}
		if m.colludes {
			continue
		}
		for r, at := range m.releasedAt {
			if at.Before(s.Due(r)) {
				t.Fatalf("member %d released round %d before it was due", m.id, r)
			}
		}
		if len(m.openedAt) != rounds || !m.machine.CaughtUp() {
			t.Fatalf("member %d has %d of %d rounds, long after the storm", m.id, len(m.openedAt), rounds)
		}
	}
}
