package fetch

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	schedules = flag.Uint64("schedules", 100, "how many seeded schedules to simulate")
	replay    = flag.Uint64("seed", 0, "simulate only this seed")
)

var large = sync.OnceValue(func() *spec.Chain { return chaintest.New(1, 120, spec.Params{}).Chain })

// zeros stands in for records: the machine looks only at their length.
var zeros = make([]byte, 8<<20)

// A sim runs the machine of member 0 among 119 scripted peers, on a fake clock.
type sim struct {
	*machine
	t      *testing.T
	random *rand.Rand
	now    time.Time
	events []event // in order of time

	height, round uint64 // the chain's newest
	disk          view
	others        []other // by member
	trip          time.Duration
	loss          float64
	requests      int
	saveTime      time.Duration // for any answer of the past, one after another
	savingUntil   time.Time
	oldKeys       int // peers up to this number are superseded
	speed         int // what the operator says of the link
	link          link
}

type event struct {
	at time.Time
	do func()
}

type other struct {
	conduct   conduct
	certified uint64 // what it claims
	lacks     [history.Parts]spans
}

type conduct int

const (
	honest   conduct = iota
	silent           // to requests, though it claims to have everything
	lying            // sends false records
	refusing         // says that it has nothing
	slow             // sends one true record, just before the asker would turn to others
	conducts
	dripping // sends one true record at once, from next door
)

func newSim(t *testing.T, seed, round uint64) *sim {
	if testing.Short() {
		t.Skip("it has one goroutine, so the race detector could find nothing")
	}
	c := large()
	s := &sim{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), round: round}
	s.trip = 50 * time.Millisecond
	s.height = c.HeightOf(c.EpochOf(round)) + 5
	s.speed = 100e6 / 8
	s.machine = newMachine(Config{Chain: c, Member: s, Seed: seed, Cores: 1}, s.send)
	s.others = slices.Repeat([]other{{certified: s.height}}, c.Size())
	s.disk.next = 1
	var tick func()
	tick = func() {
		s.step()
		s.after(busyTick, tick)
	}
	s.after(0, tick)
	return s
}

// fill gives member 0 the whole chain.
func (s *sim) fill() { s.disk = view{round: s.round, next: s.round + 1, certified: s.height} }

// skip does what reveal does on being shown the newest round.
func (s *sim) skip() {
	s.disk.next, s.disk.round = s.round+1, s.round
	s.disk.missing[history.Openings] = spans{{First: 1, End: s.round - 64}}
}

// collude draws f members, who claim a block that does not exist.
func (s *sim) collude(c conduct) {
	for _, i := range s.random.Perm(len(s.others) - 1)[:spec.Faults(len(s.others))] {
		s.others[i+1] = other{conduct: c, certified: s.height + 1000}
	}
}

func (s *sim) after(d time.Duration, do func()) {
	at := s.now.Add(d)
	i := len(s.events)
	for i > 0 && s.events[i-1].at.After(at) {
		i--
	}
	s.events = slices.Insert(s.events, i, event{at, do})
}

// until runs until something holds, and fails the test if that takes longer than limit.
func (s *sim) until(what string, limit time.Duration, done func() bool) time.Duration {
	s.t.Helper()
	for began := s.now; ; s.next() {
		if s.now.Sub(began) > limit {
			s.t.Fatalf("%s took more than %v", what, limit)
		}
		if done() {
			return s.now.Sub(began)
		}
	}
}

func (s *sim) wait(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.next()
	}
}

func (s *sim) next() {
	e := s.events[0]
	s.events, s.now = s.events[1:], e.at
	e.do()
}

func (s *sim) step() {
	s.advance(s.disk, s.now)
}

func (s *sim) whole() bool {
	return !slices.ContainsFunc(s.disk.missing[:], func(s spans) bool { return len(s) > 0 })
}

func (s *sim) Peers() (peers []int) {
	for member := 1; member < len(s.others); member++ {
		peers = append(peers, member)
	}
	return peers
}

func (s *sim) Next() uint64             { return s.disk.next }
func (s *sim) Ask(int, history.Want)    {}
func (s *sim) Verified(int, int)        {}
func (s *sim) Lied(int)                 {}
func (s *sim) Superseded(peer int) bool { return peer <= s.oldKeys }
func (s *sim) DiskIsFull() bool         { return s.disk.full }
func (s *sim) Speed() int               { return s.speed }
func (s *sim) Room() int                { return min(768<<10, (32<<20)/len(s.others)) }
func (s *sim) isReady() bool            { return s.ready }

func (s *sim) Tell(_ uint64, asks bool, to ...int) {
	for _, member := range to {
		if s.random.Float64() >= s.loss && asks {
			s.announce(member)
		}
	}
}

func (s *sim) send(r *request) {
	if s.random.Float64() >= s.loss {
		s.requests++
		s.answer(r)
	}
}

func (s *sim) announce(member int) {
	s.after(s.trip, func() { s.receiveHeight(member, s.others[member].certified, false, s.now) })
}

func (s *sim) answer(r *request) {
	want, o, delay := r.want, s.others[r.to.peer], s.trip
	most := uint64(max(1, r.to.limits.answer/want.Part.Size(s.chain, 2)))
	if want.Part == history.Blocks {
		most = 1
	}
	held := spans{{End: history.Endless}}.without(o.lacks[want.Part])
	if want.Part == history.Blocks && o.conduct != lying {
		held = held.within(1, min(o.certified, s.height)+1)
	}
	switch o.conduct {
	case silent:
		return
	case refusing:
		held = nil
	case slow:
		delay, most = hedgeAfter-time.Millisecond, 1
	case dripping:
		delay, most = 200*time.Microsecond, 1
	}
	reply := &history.Answer{Want: want}
	var run store.Span
	if wanted := held.within(want.First, want.End); len(wanted) > 0 {
		run = wanted[len(wanted)-1]
		run.First = run.End - min(most, run.Len())
		reply.First, reply.Records = run.First, zeros[:int(run.Len())*want.Part.Size(s.chain, run.First)]
	} else if older := held.within(0, want.End); len(older) > 0 {
		reply.First = older[len(older)-1].End
	}
	save := func() {
		err := spec.ErrInvalid
		if o.conduct != lying {
			err = nil
			s.store(want.Part, run)
		}
		s.saved(r, err, s.now)
		s.step()
	}
	s.carry(delay, r, len(reply.Records), func() {
		switch {
		case !s.receive(r, reply, nil, s.now):
			s.step()
		case !r.urgent && s.saveTime > 0:
			wait := max(0, s.savingUntil.Sub(s.now)) + s.saveTime
			s.savingUntil = s.now.Add(wait)
			s.after(wait, save)
		default:
			save()
		}
	})
}

func (s *sim) store(part history.Part, run store.Span) {
	d := &s.disk
	if part != history.Blocks {
		d.missing[part] = d.missing[part].without(spans{run}.without(d.unreadable[part]))
		return
	}
	if run.First > d.certified {
		skipped := store.Span{First: s.chain.FirstEpoch(d.certified + 1), End: s.chain.FirstEpoch(run.First)}
		d.missing[history.Seals] = d.missing[history.Seals].with(store.Span{First: max(1, d.certified), End: run.First - 1})
		d.missing[history.Commitments] = d.missing[history.Commitments].with(skipped)
		d.missing[history.Shares] = d.missing[history.Shares].with(skipped)
	}
	d.certified, d.tipLost = max(d.certified, run.First), false
}

// TestSimulation draws from each seed a chain's age, the colluders' conduct, and the
// network's delay and loss. A member with an empty store must be ready within seconds, and
// then, in the midst of fetching the past, repair damage and follow a height that it misses.
func TestSimulation(t *testing.T) {
	first, last := uint64(1), *schedules
	if *replay != 0 {
		first, last = *replay, *replay
	}
	seed := first
	var slowest [3]time.Duration
	defer func() {
		t.Logf("up to seed %d, the slowest return, repair and missed height took %v", seed, slowest)
	}()
	for ; seed <= last; seed++ {
		for i, took := range simulate(t, seed) {
			slowest[i] = max(slowest[i], took)
		}
	}
}

func simulate(t *testing.T, seed uint64) (took [3]time.Duration) {
	s := newSim(t, seed, 1000<<(seed%17))
	s.trip, s.loss = time.Duration(1+s.random.IntN(200))*time.Millisecond, s.random.Float64()/20
	s.link.rate = 100e6 / 8
	s.collude(silent + conduct(s.random.IntN(int(conducts-silent))))
	s.until("the newest block", 5*time.Second, func() bool { return s.disk.certified == s.height })
	s.skip()
	s.until("the unopened rounds", 10*time.Second, func() bool { return s.disk.holdsFrom(s.chain, s.disk.next, opening) })
	took[0] = s.now.Sub(time.Unix(1e9, 0))

	s.wait(time.Second)
	damaged := store.Span{First: s.round - 5, End: s.round - 4}
	s.disk.missing[history.Openings] = s.disk.missing[history.Openings].with(damaged)
	took[1] = s.until("the repair", 5*time.Second, func() bool {
		return len(s.disk.missing[history.Openings].within(damaged.First, damaged.End)) == 0
	})

	s.height++
	for member := 1; member < len(s.others); member++ {
		if s.others[member].conduct == honest {
			s.others[member].certified++
			s.announce(member)
		}
	}
	took[2] = s.until("the missed height", 3*time.Second, func() bool { return s.disk.certified == s.height })
	s.until("being ready", 30*time.Second, s.isReady)
	return took
}

// The link has no limit here. On one that honest peers can fill by themselves, no waste of turns would show.
func TestColludersSlowThePastByLessThanHalf(t *testing.T) {
	fetch := func(c conduct) time.Duration {
		s := newSim(t, 1, 30_000)
		if c != honest {
			s.collude(c)
		}
		s.until("the newest block", 5*time.Second, func() bool { return s.disk.certified == s.height })
		s.skip()
		return s.until("the past", time.Hour, s.whole)
	}
	alone := fetch(honest)
	for c := silent; c < conducts; c++ {
		took := fetch(c)
		t.Logf("conduct %d: %v, against %v", c, took, alone)
		if took > 2*alone {
			t.Errorf("with conduct %d the past took %v, and with none %v", c, took, alone)
		}
	}
}

func TestAFullDiskGetsWhatIsUrgentAndNoMore(t *testing.T) {
	s := newSim(t, 1, 30_000)
	s.disk.full = true
	s.until("the newest block", 5*time.Second, func() bool { return s.disk.certified == s.height })
	s.skip()
	s.until("the unopened rounds", 10*time.Second, func() bool { return s.disk.holdsFrom(s.chain, s.disk.next, opening) })
	if s.wait(10 * time.Minute); s.whole() {
		t.Error("the past was fetched")
	}
	s.disk.full = false
	s.until("the past", 10*time.Minute, s.whole)
}

// Every answer costs a check and a sync, however little it holds.
func TestQuickColludersDoNotFillTheDiskQueueWithTinyAnswers(t *testing.T) {
	fetch := func(c conduct) time.Duration {
		s := newSim(t, 1, 1_000_000)
		s.saveTime = 10 * time.Millisecond
		s.fill()
		s.disk.missing[history.Openings] = spans{{First: 1, End: 500_000}}
		if c != honest {
			s.collude(c)
		}
		return s.until("the past", time.Hour, s.whole)
	}
	alone, took := fetch(honest), fetch(dripping)
	t.Logf("%v, against %v", took, alone)
	if took > 3*alone {
		t.Errorf("with dripping colluders the past took %v, and with none %v", took, alone)
	}
}

func TestThePastComesNewestFirstAndFromWhoeverHasIt(t *testing.T) {
	s := newSim(t, 1, 300_000)
	s.fill()
	s.disk.missing[history.Openings] = spans{{First: 1, End: 200_000}}
	lost := spans{{First: 50_000, End: 150_000}}
	for member := range s.others {
		s.others[member].lacks[history.Openings] = lost
		if member != 77 {
			s.others[member].lacks[history.Openings] = lost.with(store.Span{First: 1, End: 1000})
		}
	}
	s.wait(500 * time.Millisecond)
	if missing := s.disk.missing[history.Openings]; missing[0].First != 1 || missing[len(missing)-1].End == 200_000 {
		t.Errorf("the past was not begun at its newest end: %v is missing", missing)
	}
	s.until("all that anybody has", 30*time.Second, func() bool {
		return slices.Equal(s.disk.missing[history.Openings], lost)
	})

	s.requests = 0
	s.wait(5 * time.Minute)
	if !slices.Equal(s.lost[history.Openings], lost) {
		t.Errorf("it calls %v lost", s.lost[history.Openings])
	}
	if s.requests > 5*300 {
		t.Errorf("rounds that nobody has cost %d requests in 300 s", s.requests)
	}
	s.others[5].lacks[history.Openings] = nil
	s.until("what one peer has got back", time.Minute, s.whole)
}

func TestDamageDoesNotWaitForThePast(t *testing.T) {
	s := newSim(t, 1, 5_000_000)
	s.fill()
	s.disk.missing[history.Openings] = spans{{First: 1, End: 4_000_000}}
	// Openings leave part of the window to shares, so newer shares must be in the way too.
	s.disk.missing[history.Shares] = spans{{First: 150_002, End: 160_000}}
	s.wait(time.Second)
	s.disk.missing[history.Shares] = s.disk.missing[history.Shares].with(store.Span{First: 150_000, End: 150_001})
	s.until("the repair", time.Second, func() bool { return len(s.disk.missing[history.Shares].within(150_000, 150_001)) == 0 })
}

func TestAHealthyMemberFetchesNothing(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	s.until("being ready", time.Second, s.isReady)
	s.height++
	for member := 1; member < len(s.others); member++ {
		s.others[member].certified++
		s.announce(member)
	}
	s.wait(claimGrace / 2)
	if !s.ready {
		t.Error("being a moment later than the others made it unready")
	}
	s.disk.certified++
	if s.wait(time.Minute); s.requests > 0 {
		t.Errorf("it sent %d requests", s.requests)
	}
}

// Member 1 has long claimed to be ahead, and never answers. That must not have
// used up the member's eagerness by the time that one honest member really is ahead.
func TestALiarDoesNotSlowCatchingUp(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	s.others[1] = other{conduct: silent, certified: history.Endless}
	s.wait(time.Minute)
	s.height++
	s.others[2].certified++
	s.announce(2)
	s.until("the missed height", time.Second, func() bool { return s.disk.certified == s.height })
}

// Colluders renew false claims all the time, so a request to some of them is always open, and on this link it is given seconds.
func TestNoSourceDelaysAnUrgentQuestionToAnother(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.assumed = 10e6 / 8
	s.fill()
	s.collude(silent)
	var renew func()
	renew = func() {
		for member, o := range s.others {
			if o.conduct == silent {
				s.others[member].certified++
				s.announce(member)
			}
		}
		s.after(time.Second, renew)
	}
	renew()
	s.wait(time.Minute)
	ahead := 1 + slices.IndexFunc(s.others[1:], func(o other) bool { return o.conduct == honest })
	for range 10 {
		s.wait(1300 * time.Millisecond)
		s.height++
		s.others[ahead].certified++
		s.announce(ahead)
		s.until("the missed height", time.Second, func() bool { return s.disk.certified == s.height })
	}
}

func TestReadyMeansHoldingTheNewestBlockThatAnybodyHas(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	s.loss = 1
	for member := 1; member < s.chain.Quorum()-1; member++ {
		s.announce(member)
	}
	if s.wait(time.Second); s.ready {
		t.Error("it is ready without having heard a quorum")
	}
	// All but one have the same old store as this member.
	s.height++
	s.others[100].certified++
	s.announce(100)
	if s.wait(time.Second); s.ready {
		t.Error("it is ready while one member offers a newer block")
	}
	s.loss = 0
	s.until("being ready", 30*time.Second, func() bool { return s.ready && s.disk.certified == s.height })

	s.loss = 1
	epoch := s.chain.EpochOf(s.disk.next)
	s.disk.missing[history.Shares] = spans{{First: epoch, End: epoch + 1}}
	if s.wait(time.Second); s.ready {
		t.Error("it is ready without the shares of an unopened round")
	}
}

// Member 1 keeps claiming the next height afresh, so as never to be asked to show that block.
func TestALiarThatKeepsChangingItsClaimDoesNotKeepAMemberUnready(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	s.others[1] = other{conduct: silent, certified: s.height + 1}
	var flap func()
	flap = func() {
		s.receiveHeight(1, 0, false, s.now)
		s.receiveHeight(1, s.height+1, false, s.now)
		s.after(claimGrace/2, flap)
	}
	flap()
	s.until("being ready", 30*time.Second, s.isReady)
}

// Half of the colluders have renewed, and so have two links each. Every honest member would show as behind.
func TestColludersWithOldAndNewKeysCountOnce(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	const oldKeys = 20
	s.oldKeys = oldKeys
	for peer := 1; peer <= oldKeys+s.chain.Newest().Faults(); peer++ {
		s.others[peer] = other{conduct: refusing, certified: s.height + 1000}
	}
	s.until("being ready", time.Minute, s.isReady)

	s.others = s.others[:oldKeys/2] // which ends the other links
	if s.wait(time.Second); s.peers[oldKeys] != nil || s.peers[oldKeys+1] == nil {
		t.Error("of the peers without links, it must forget just those whose keys were replaced")
	}
}
