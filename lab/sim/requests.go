package sim

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	maxRequests = 7 // in one schedule
	maxMembers  = 7
	// passedOver is how many blocks may leave a request out, on a sound network, although they
	// have room for it. Under a third of the makers collude, so chance exceeds it once in 40 million.
	passedOver = 16
)

// operators are what the members' operators have asked for.
type operators struct {
	seats    map[string]*machine // as they will be, once every request is in force
	requests []request
	motions  uint64
	leavers  int                  // honest ones
	retired  []ed25519.PrivateKey // operator keys, which have a say until their renewal is in force
}

// A request is a renewal or a motion that has been handed in.
type request struct {
	what    string
	names   []string // of the seats that it changes
	file    []byte
	holder  *machine
	spare   int // honest members that may fail in the committee that it leads to
	inForce func(*spec.Committee) bool
}

// waiting returns the requests that are not in force.
func (s *simulation) waiting() []request {
	return where(s.requests, func(r request) bool {
		return !slices.ContainsFunc(s.lineage.Committees()[:s.deciding.Number+1], r.inForce)
	})
}

// planned returns the holders of the seats.
func (s *simulation) planned() (holders []*machine) {
	for _, name := range slices.Sorted(maps.Keys(s.seats)) {
		holders = append(holders, s.seats[name])
	}
	return holders
}

// settled returns those of them that no request is waiting to change.
func (s *simulation) settled() []*machine {
	waiting := s.waiting()
	return where(s.planned(), func(m *machine) bool {
		return !slices.ContainsFunc(waiting, func(r request) bool { return slices.Contains(r.names, m.seat) })
	})
}

func isHonest(m *machine) bool { return m.tactics == nil }
func colludes(m *machine) bool { return m.tactics != nil }

// maybeRequest hands in some requests, and always does the first time. It reports whether any are waiting.
func (s *simulation) maybeRequest() bool {
	if !s.changing {
		return false
	}
	if len(s.requests) == 0 && s.chance(0.4) {
		for _, m := range s.honest {
			s.planRenewal(m)
		}
	}
	if len(s.requests) == 0 || s.chance(0.5) {
		for range oneOf(s.random, 1, 1, 2, 4) {
			s.requestAnything()
		}
	}
	return len(s.waiting()) > 0
}

func (s *simulation) requestAnything() {
	for before := len(s.requests); len(s.requests) == before && before < maxRequests; {
		var some []*machine
		if settled := s.settled(); len(settled) > 0 {
			some = someOf(s.random, 2, settled)
			if thieves := where(settled, colludes); len(thieves) > 0 && s.chance(0.2) {
				some = thieves[:1]
			}
		}
		switch kind := s.random.IntN(10); {
		case len(some) == 0 || kind == 0:
			s.moveTiming()
		case kind <= 3:
			s.renew(some[0])
		case kind == 4:
			s.reclaim(some[0])
		case kind == 5:
			s.move("take back", spec.Motion{}, some[:1], some[0].seat)
		case kind == 6:
			s.move("remove", spec.Motion{}, some[:1+s.random.IntN(len(some))])
		case kind == 7:
			s.move("add", spec.Motion{}, nil, s.newNames(1+s.random.IntN(2))...)
		default:
			s.move("replace", spec.Motion{}, some[:1], s.newNames(1)...)
		}
	}
}

// newNames sort before or after the others, so that the members' numbers shift.
func (s *simulation) newNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(oneOf(s.random, "a", "z"), len(s.machines)+i))
	}
	slices.Sort(names)
	return names
}

func (s *simulation) newSeed() (seed keys.Seed) {
	chaintest.Must(chaintest.Random(s.random.Uint64()).Read(seed[:]))
	return seed
}

func (s *simulation) seatOf(m *machine) spec.Member {
	k := m.newest
	return k.Seat(s.Hash(), m.seat, spec.KeyVersion{Level: k.level}, m.operator, chaintest.Random(1))
}

func (m *machine) level() uint8 { return m.newest.level }

// renew puts new keys beside a machine's others, and sometimes changes the operator key too.
func (s *simulation) renew(m *machine) {
	if m.level() == spec.MaxLevel {
		return
	}
	m.newest = s.addKeys(m, m.level()+1)
	s.handInRenewal("renewal", m)
}

// planRenewal hands in a renewal for the next term, which no schedule reaches. Its keys and their record must last.
func (s *simulation) planRenewal(m *machine) {
	member := s.addKeys(m, 0).Seat(s.Hash(), m.seat, spec.KeyVersion{Term: 1}, m.operator, chaintest.Random(1))
	r := spec.Renewal{Chain: s.Hash(), Member: member}
	r.Sign(m.operator)
	s.note("renewal for the next term", m)
	s.putRequest(m, r.JSON())
}

func (s *simulation) addKeys(m *machine, level uint8) *keySet {
	k := &keySet{level: level, folder: filepath.Join(keyfolder.RenewedPath(keysFolder), fmt.Sprint(len(m.keys)))}
	chaintest.Must(keyfolder.Keygen(m.path(k.folder), m.seat, "localhost:1"))
	k.Private = chaintest.Must(keyfolder.LoadKeys(m.path(k.folder)))
	m.keys = append(slices.Clone(m.keys), k)
	if colludes(m) {
		forgeRecord(m, k)
	}
	return k
}

// reclaim renews a seat from a new machine. The old one goes on, as a thief's if it colludes.
func (s *simulation) reclaim(old *machine) {
	if old.level() == spec.MaxLevel {
		return
	}
	m := s.addMachine(old.seat, s.newSeed(), nil)
	m.operator, m.keys[0].level = old.operator, old.level()+1
	s.unseat(old)
	s.seats[m.seat] = m
	if colludes(old) {
		s.handInRenewal("renewal against a thief", m)
	} else {
		s.handInRenewal("renewal on a new machine", m)
	}
	s.start(m)
}

func (s *simulation) unseat(m *machine) {
	delete(s.seats, m.seat)
	s.retired = append(s.retired, m.operator)
	if isHonest(m) {
		s.leavers++
	}
}

func (s *simulation) handInRenewal(what string, m *machine) {
	signer := m.operator
	if s.chance(0.2) && len(s.waiting()) == 0 { // a motion that is waiting would lose its approval
		s.retired, m.operator = append(s.retired, signer), keys.DeriveOperator(s.newSeed())
	}
	r := spec.Renewal{Chain: s.Hash(), Member: s.seatOf(m)}
	r.Sign(signer)
	k := m.newest
	inForce := func(c *spec.Committee) bool { return m.keysIn(c) == k }
	s.handIn(m, r.JSON(), request{what: what, names: []string{m.seat}, inForce: inForce})
}

func (s *simulation) moveTiming() {
	span := s.span().Milliseconds()
	motion := spec.Motion{LookaheadMS: oneOf(s.random, 0, 2*span, 3*span, 4*span)}
	if motion.LookaheadMS == 0 || s.chance(0.5) {
		motion.TimeoutMS = oneOf(s.random, s.TimeoutMS*2/3, s.TimeoutMS*3/2)
	}
	s.move("timing", motion, nil)
}

// move hands in a motion, unless it would be invalid or leave the colluders more than f seats.
// A newcomer may take a colluder's place as a colluder.
func (s *simulation) move(what string, motion spec.Motion, leavers []*machine, newcomers ...string) {
	stayers := where(s.planned(), func(m *machine) bool { return !slices.Contains(leavers, m) })
	n, ousted := len(stayers)+len(newcomers), len(where(leavers, colludes))
	colluders := len(where(stayers, colludes)) + s.thievesStillSeated()
	if n < spec.MinMembers || n > maxMembers || len(stayers) < spec.Quorum(n) || colluders > spec.Faults(n) {
		return
	}
	voters := slices.Clone(s.retired)
	for _, m := range leavers {
		motion.Remove = append(motion.Remove, m.seat)
		if !slices.Contains(newcomers, m.seat) { // or its operator key is lost
			voters = append(voters, m.operator)
		}
		s.unseat(m)
	}
	slices.Sort(motion.Remove)
	var added []*machine
	for _, name := range newcomers {
		var t *tactics
		if ousted > 0 && colluders < spec.Faults(n) && s.chance(0.5) {
			t, ousted, colluders = newTactics(s.random), ousted-1, colluders+1
			t.twins = true
		}
		m := s.addMachine(name, s.newSeed(), t)
		m.operator, s.seats[name] = keys.DeriveOperator(s.newSeed()), m
		s.addTwin(m)
		added, motion.Add = append(added, m), append(motion.Add, s.seatOf(m))
	}
	s.motions++
	motion.Chain, motion.Number, motion.LastRound = s.Hash(), s.motions, s.LastRound()
	for _, m := range s.planned() {
		voters = append(voters, m.operator)
	}
	for _, key := range voters {
		motion.Approve(key)
	}
	inForce := func(c *spec.Committee) bool { return c.Motions >= motion.Number }
	r := request{what: "motion: " + what, names: slices.Concat(motion.Remove, newcomers), inForce: inForce}
	s.handIn(oneOf(s.random, where(stayers, isHonest)...), motion.JSON(), r)
	for _, m := range added {
		s.start(m)
	}
}

// thievesStillSeated counts those whom a renewal is to put out, since a motion may overtake it.
func (s *simulation) thievesStillSeated() int {
	return len(where(s.waiting(), func(r request) bool { return r.what == "renewal against a thief" }))
}

func (s *simulation) handIn(m *machine, file []byte, r request) {
	r.file, r.holder = file, m
	r.spare = spec.Faults(len(s.seats)) - len(where(s.planned(), colludes)) - s.thievesStillSeated()
	s.requests = append(s.requests, r)
	s.note(r.what, r.names, "at", m)
	s.putRequest(m, file)
}

func (s *simulation) putRequest(m *machine, file []byte) {
	folder := m.path(keyfolder.RequestsPath(keysFolder))
	must(os.MkdirAll(folder, 0o700))
	files := chaintest.Must(os.ReadDir(folder))
	must(os.WriteFile(filepath.Join(folder, fmt.Sprint(len(files), ".json")), file, 0o600))
}

// handInAgain finds another member for each motion whose own has left while it waited for an earlier one.
func (s *simulation) handInAgain() {
	for i, r := range s.requests {
		if r.holder.process == nil && r.holder.left() && !slices.ContainsFunc(s.lineage.Committees(), r.inForce) {
			s.requests[i].holder = oneOf(s.random, where(s.planned(), isHonest)...)
			s.putRequest(s.requests[i].holder, r.file)
		}
	}
}

// awaitHandover runs until the first member holds a new handover.
func (s *simulation) awaitHandover() bool {
	known := s.lineage.Newest()
	return s.runUntil(3*s.span()+2*time.Second, func() bool { return s.lineage.Newest() != known })
}

// awaitRequests demands that every honest request comes into force, and that the last committee is well.
func (s *simulation) awaitRequests() {
	if !s.changing {
		return
	}
	waiting := func() []request { return where(s.waiting(), func(r request) bool { return isHonest(r.holder) }) }
	last := s.certified + 2*uint64(len(s.waiting())) + passedOver
	s.await(func() bool {
		s.handInAgain()
		return len(waiting()) == 0 || s.certified >= last
	})
	for _, r := range waiting() {
		s.fail(blocked, "%s %v is not in force at height %d", r.what, r.names, s.certified)
	}
	if s.certified < s.HeightOf(s.deciding.Since) {
		s.awaitRecovery()
	}
	s.await(func() bool { return s.opened(s.deciding.Previous()) })
	if s.troubled() {
		s.awaitRecovery()
	}
}
