package reveal

import (
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// seven has f = 2, q = 5 and three rounds an epoch.
func seven(t *testing.T) *sim { return newSim(t, worlds()[1], 1) }

// sevenLinked is for a machine that is given shares by hand. Their senders are up, and so count as its peers.
func sevenLinked(t *testing.T) *sim {
	s := seven(t)
	s.justAfter(0)
	return s
}

func (s *sim) justAfter(round uint64) { s.runUntil(s.Due(round).Add(300 * time.Millisecond)) }

func (s *sim) wantRounds(id, want int) {
	s.t.Helper()
	if got := len(s.members[id].openedAt); got != want {
		s.t.Fatalf("member %d holds %d rounds, want %d", id, got, want)
	}
}

func TestHaltsBelowQuorumAndResumesWithoutAGap(t *testing.T) {
	s := seven(t)
	s.justAfter(1)
	s.members[5].stop()
	s.members[6].stop()
	s.justAfter(2)
	s.wantRounds(0, 2)
	s.members[4].stop()
	s.justAfter(8)
	s.wantRounds(0, 2)
	if !s.members[0].machine.CaughtUp() {
		t.Error("a halt must not look like being behind")
	}
	s.members[4].start()
	s.justAfter(9)
	s.wantRounds(0, 9)
	s.wantRounds(4, 9)
}

// exchangeInAHalt never has more than four members up after round 1, but exchanges one of them for another.
func exchangeInAHalt(t *testing.T, afterRound uint64) *sim {
	s := seven(t)
	s.justAfter(1)
	for _, m := range s.members[4:] {
		m.stop()
	}
	s.justAfter(afterRound)
	s.members[3].stop()
	s.members[4].start()
	s.justAfter(12)
	return s
}

func TestMembersThatTakeTurnsDoNotEndAHalt(t *testing.T) {
	s := exchangeInAHalt(t, 8)
	s.wantRounds(0, 1)
	s.wantRounds(4, 1)
	s.members[3].start()
	s.justAfter(13)
	s.wantRounds(0, 13)
}

func TestPausedMembersThatTakeTurnsDoNotEndAHalt(t *testing.T) {
	s := seven(t)
	s.justAfter(1)
	s.members[5].stop()
	s.members[6].stop()
	running, paused := s.members[3], s.members[4]
	paused.pause()
	for round := uint64(7); round < 22; round += 5 {
		s.justAfter(round)
		running.pause()
		s.runUntil(s.now.Add(3 * time.Second))
		paused.resume()
		running, paused = paused, running
	}
	s.justAfter(22)
	for id := range 5 {
		s.wantRounds(id, 1)
	}
	paused.resume()
	s.justAfter(23)
	for id := range 5 {
		s.wantRounds(id, 23)
	}
}

// In a large committee, members that hold each other's shares seldom speak in a halt.
func TestAMemberWhoseSharesAddUpInAHaltAsksEverybodyForASignOfLife(t *testing.T) {
	s := newSim(t, worlds()[2], 1)
	s.justAfter(0)
	m, asked := s.members[0].machine, map[int]bool{}
	s.members[0].pause()
	s.drop = func(from, to int, message wire.Message) bool {
		if _, ok := message.(*wire.WantRounds); ok && from == 0 {
			asked[to] = true
		}
		return true
	}
	for from := 1; from < s.Size(); from++ {
		m.Receive(from, &wire.RevealedShares{First: 1, Points: appendShare(nil, s.share(1, from))})
		m.Receive(from, &wire.Openings{First: 1})
	}
	if opened, _ := m.Advance(s.Due(5)); len(opened) > 0 || len(asked) != s.Size()-1 {
		t.Errorf("it opened %d rounds, and asked %d members", len(opened), len(asked))
	}
}

func TestMembersThatTakeTurnsOpenNoRoundAsAHaltBegins(t *testing.T) {
	if known.Bug(t, "K4", `member 0 holds 2 rounds, want 1`) {
		return
	}
	exchangeInAHalt(t, 2).wantRounds(0, 1)
}

func TestNothingLeavesBeforeTheSeal(t *testing.T) {
	s := seven(t)
	s.sealed = 3
	s.justAfter(6)
	s.wantRounds(0, 3)
	for _, m := range s.members {
		if !m.releasedAt[4].IsZero() {
			t.Fatalf("member %d released a share of an unsealed round", m.id)
		}
	}
}

func TestASlowClockDelaysNothing(t *testing.T) {
	s := seven(t)
	s.justAfter(0)
	s.members[5].stop()
	s.members[6].stop()
	s.members[4].skew = -1500 * time.Millisecond
	s.justAfter(1)
	s.wantRounds(0, 1)
}

func TestAMajorityOfFastClocksGainsOnePeriodAtMost(t *testing.T) {
	s := seven(t)
	for _, m := range s.members[:4] {
		m.skew = time.Hour
	}
	s.justAfter(3)
	s.wantRounds(0, 4)
}

func TestAVerySlowClockStillCatchesUp(t *testing.T) {
	s := seven(t)
	s.justAfter(0)
	s.members[6].skew = -time.Hour
	s.members[6].stop()
	s.justAfter(3)
	s.members[6].start()
	s.justAfter(5)
	s.wantRounds(6, 5)
}

func TestOverdueRoundsSpareTheReserve(t *testing.T) {
	s := seven(t)
	plan := schedule.Of(s.Chain)
	s.sealed = plan.Reserve() + 8
	s.now = s.Due(40)
	for i := range s.events {
		s.events[i].at = s.now
	}
	fast := int(s.sealed - plan.Reserve())
	s.runUntil(s.now.Add(time.Second))
	s.wantRounds(0, fast)
	s.runUntil(s.now.Add(2 * plan.Pace()))
	s.wantRounds(0, fast+2)
	s.sealed = 120
	s.runUntil(s.now.Add(time.Second))
	due := s.RoundAt(s.now.Add(-time.Millisecond))
	s.wantRounds(0, int(due)) // the whole backlog
	s.justAfter(due + 1)
	s.wantRounds(0, int(due)+1)
}

// Rounds that fall due during a halt are on time by the clock, and must spare the reserve all the same.
func TestAHaltDoesNotSpendTheReserve(t *testing.T) {
	s := seven(t)
	s.sealed = schedule.Of(s.Chain).Reserve() + 8
	s.justAfter(1)
	for _, m := range s.members[4:] {
		m.stop()
	}
	s.justAfter(s.sealed + 8)
	for _, m := range s.members[4:] {
		m.start()
	}
	s.runUntil(s.now.Add(1500 * time.Millisecond))
	s.wantRounds(0, int(s.sealed-schedule.Of(s.Chain).Reserve()))
}

// Two colluders give false shares while a third member is down, so every round seems to have a quorum.
func TestFalseSharesDoNotSpendTheReserveInAHalt(t *testing.T) {
	s := seven(t)
	reserve := schedule.Of(s.Chain).Reserve()
	s.sealed = reserve + 8
	s.justAfter(1)
	for _, m := range s.members[4:] {
		m.stop()
	}
	for round := uint64(2); round <= s.sealed+8; round++ {
		for _, m := range s.members[:4] {
			s.give(m.machine, round, 5, pvss.H)
			s.give(m.machine, round, 6, pvss.H)
		}
		s.justAfter(round)
	}
	if released := s.members[0].machine.released; released > s.sealed-reserve {
		t.Errorf("the halt spent %d of the reserve's %d rounds", released-(s.sealed-reserve), reserve)
	}
	s.members[4].start()
	s.runUntil(s.now.Add(1500 * time.Millisecond))
	if got := uint64(len(s.members[0].openedAt)); got < s.sealed-reserve || got > s.sealed-reserve+1 {
		t.Errorf("%d rounds opened at once, and the reserve begins after %d", got, s.sealed-reserve)
	}
}

// counting notes how often the slow path is taken.
type counting struct {
	Epoch
	singles *int
}

func (c counting) Decrypts(j int, s pvss.Share) bool { *c.singles++; return c.Epoch.Decrypts(j, s) }

// The real mathematics, uncached: a liar slows one round, and not a second.
func TestALiarIsFoundOnceAndRemembered(t *testing.T) {
	s := seven(t)
	m, singles := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), 0
	m.Add(counting{s.epoch(0, 0).(cached).Epoch, &singles})
	m.Sealed(100)
	share := func(round uint64, from int, p curve.G1) { s.give(m, round, from, p) }
	for round := uint64(1); round <= 2; round++ {
		singles = 0
		share(round, 1, pvss.H)
		for from := 2; from <= 5; from++ {
			share(round, from, s.share(round, from))
		}
		if opened, _ := m.Advance(s.Due(round)); len(opened) != 1 || opened[0] != s.opening(round) {
			t.Fatalf("round %d did not open", round)
		}
		if (singles > 0) != (round == 1) {
			t.Errorf("round %d checked %d single shares", round, singles)
		}
	}
	// It is no ban: when nobody else can complete the quorum, a right share counts.
	for from := 1; from <= 4; from++ {
		share(3, from, s.share(3, from))
	}
	m.Advance(s.Due(3))
	// But honest shares that are merely slow must not have it checked in every round.
	if m.Advance(s.Due(3).Add(2 * askInterval)); singles > 0 {
		t.Error("a known liar was heard while the others could still come")
	}
	if opened, _ := m.Advance(s.Due(3).Add(askAllAfter)); len(opened) != 1 {
		t.Error("a former liar's right share was not used")
	}
}

type countingOpenings struct {
	Epoch
	checks *int
}

func (c countingOpenings) Opens(j int, s ...curve.G1) bool {
	*c.checks++
	return c.Epoch.Opens(j, s...)
}

func TestAWrongOpeningIsItsSendersLast(t *testing.T) {
	s := seven(t)
	m, checks := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), 0
	m.Add(countingOpenings{s.epoch(0, 0), &checks})
	for range 10 {
		m.Receive(1, &wire.Openings{First: 1, Points: curve.AppendG1(nil, pvss.H)})
	}
	right := s.opening(1)
	m.Receive(2, &wire.Openings{First: 1, Points: right[:]})
	if opened, _ := m.Advance(s.Due(1)); checks != 2 || len(opened) != 1 {
		t.Errorf("%d openings were checked, and %d taken", checks, len(opened))
	}
}

func TestOneLiarAmongManyCostsOneSingleCheck(t *testing.T) {
	s := newSim(t, newWorld(13, 2), 1)
	m, singles := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), 0
	m.Add(counting{s.epoch(0, 0), &singles})
	m.Sealed(100)
	first := s.opening(1)
	m.Receive(1, &wire.Openings{First: 1, Points: first[:]})
	for from := 1; from <= s.Quorum(); from++ {
		share := s.share(2, from)
		if from == 3 {
			share = pvss.H
		}
		wide := share.RawBytes()
		m.Receive(from, &wire.RevealedShares{First: 2, Points: wide[:]})
	}
	if opened, _ := m.Advance(s.Due(2)); len(opened) != 2 || singles != 1 {
		t.Errorf("%d rounds opened, after %d single checks", len(opened), singles)
	}
}

func (s *sim) give(m *Machine, round uint64, from int, p curve.G1) {
	wide := p.RawBytes()
	m.Receive(from, &wire.RevealedShares{First: round, Points: wide[:]})
}

func TestAFormerLiarIsHeardAtOnceWhenRoundsArePaced(t *testing.T) {
	s := sevenLinked(t)
	m, late := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), s.Due(50)
	m.Add(s.epoch(0, 0))
	m.Sealed(3)
	s.give(m, 1, 1, pvss.H)
	for from := 2; from <= 5; from++ {
		s.give(m, 1, from, s.share(1, from))
	}
	m.Advance(late)
	for from := 1; from <= 4; from++ {
		s.give(m, 2, from, s.share(2, from))
	}
	if opened, _ := m.Advance(late.Add(m.schedule.Pace())); len(opened) != 1 || opened[0] != s.opening(2) {
		t.Error("the wait for other shares was added to the pace")
	}
}

func TestOneOfferOutweighsManyThatKnowNoMore(t *testing.T) {
	s := seven(t)
	m, first := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), s.opening(1)
	m.Receive(1, &wire.Openings{First: 1, Points: first[:]})
	for from := 2; from < s.Size(); from++ {
		m.Receive(from, &wire.Openings{First: 1})
	}
	m.Advance(s.Due(9))
	if m.Advance(s.Due(9).Add(settleAfter)); m.CaughtUp() {
		t.Error("a member that is offered a round says that it has them all")
	}
	m.Add(s.epoch(0, 0))
	if opened, _ := m.Advance(s.Due(9)); len(opened) != 1 {
		t.Error("the offer was not taken once it could be checked")
	}
}

func TestAFalseOfferHoldsOnlyUntilItCanBeChecked(t *testing.T) {
	s := seven(t)
	m := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random)
	m.Receive(1, &wire.Openings{First: 1, Points: curve.AppendG1(nil, pvss.H)})
	m.Add(s.epoch(0, 0))
	m.Sealed(100)
	for from := 2; from <= 4; from++ {
		m.Receive(from, &wire.Openings{First: 1})
	}
	m.Advance(s.Due(9))
	if m.Advance(s.Due(9).Add(settleAfter)); !m.CaughtUp() {
		t.Error("a liar made a halt look like being behind")
	}
}

// Most members have lost their stores. They open round 1 again, before one that has kept more has answered.
func TestAnEmptyMemberIsNotCaughtUpByOpeningAnOldRound(t *testing.T) {
	s := sevenLinked(t)
	m := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random)
	m.Add(s.epoch(0, 0))
	m.Sealed(100)
	for from := 1; from <= 5; from++ {
		s.give(m, 1, from, s.share(1, from))
	}
	if opened, _ := m.Advance(s.Due(9)); len(opened) != 1 || m.CaughtUp() {
		t.Errorf("it opened %d rounds, and being caught up is %v", len(opened), m.CaughtUp())
	}
	if m.Advance(s.Due(9).Add(settleAfter)); !m.CaughtUp() {
		t.Error("nobody has more, and it still waits")
	}
}

// An empty member's clock is a period fast, so it never seems on schedule. A colluder is the first to give it
// each new round. In a large committee, f + 1 say that they know no more only once everybody has been asked.
func TestAColluderThatGivesEachRoundFirstDoesNotKeepAMemberFromServing(t *testing.T) {
	s := seven(t)
	m, served := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), false
	m.Add(s.epoch(0, 0))
	m.Add(s.epoch(1, 0))
	m.Sealed(100)
	for round := uint64(1); round <= 5; round++ {
		opening, now := s.opening(round), s.Due(round+1)
		m.Receive(1, &wire.Openings{First: round, Points: opening[:]})
		m.Advance(now)
		for from := 2; from <= 4; from++ {
			m.Receive(from, &wire.Openings{First: round + 1})
		}
		for since := askAllAfter + askInterval/2; since < s.Period(); since += askInterval / 2 {
			m.Advance(now.Add(since))
			served = served || m.CaughtUp()
		}
	}
	if !served {
		t.Error("it has held the newest round for five periods, and has never said so")
	}
}

// An empty member opens round 1 with other empty members, is given two more, and opens round 4 with them.
func TestAnEmptyMemberThatWasFarBehindWaitsAnew(t *testing.T) {
	s := sevenLinked(t)
	m, now := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), s.Due(9)
	m.Add(s.epoch(0, 0))
	m.Add(s.epoch(1, 0))
	m.Sealed(1000)
	openTogether := func(round uint64, at time.Time) {
		for from := 1; from <= 5; from++ {
			s.give(m, round, from, s.share(round, from))
		}
		m.Advance(at)
	}
	openTogether(1, now)
	second, third := s.opening(2), s.opening(3)
	m.Receive(6, &wire.Openings{First: 2, Points: slices.Concat(second[:], third[:])})
	m.Advance(now.Add(settleAfter / 2))
	openTogether(4, now.Add(settleAfter))
	if m.Next() != 5 || m.CaughtUp() {
		t.Errorf("its next round is %d, and being caught up is %v", m.Next(), m.CaughtUp())
	}
}

func TestABacklogsSharesTravelTogether(t *testing.T) {
	const backlog = Pipeline + Pipeline/2
	s := seven(t)
	s.now = s.Due(backlog)
	for i := range s.events {
		s.events[i].at = s.now
	}
	messages := 0
	s.members[0].colludes = true
	s.tamper = func(to int, m wire.Message) wire.Message {
		if _, ok := m.(*wire.RevealedShares); ok && to == 1 {
			messages++
		}
		return m
	}
	s.runUntil(s.now.Add(time.Second))
	if s.wantRounds(0, backlog); messages > backlog/4 {
		t.Errorf("%d rounds took %d messages to each member", backlog, messages)
	}
}

// A recorder is a network on which members are linked, but no link counts as up yet.
type recorder struct {
	shares map[int][]*wire.RevealedShares
}

func (recorder) Peers() []int { return nil }

func (r recorder) Send(message wire.Message, to ...int) {
	if shares, ok := message.(*wire.RevealedShares); ok {
		for _, member := range to {
			r.shares[member] = append(r.shares[member], shares)
		}
	}
}

func TestAMemberThatStartsIntoABacklogSendsItInOneMessage(t *testing.T) {
	for name, c := range map[string]struct{ due, sealed, epochs, rounds uint64 }{
		"two epochs are due":     {5, 99, 2, 5},
		"one is due":             {3, 99, 1, 3},
		"more than will fit":     {90, 999, Pipeline/3 + 1, Pipeline},
		"the second, not sealed": {4, 3, 1, 1}, // and the rest are paced
	} {
		s, net := seven(t), recorder{map[int][]*wire.RevealedShares{}}
		m, now := NewMachine(s.Chain.Committee(0), 0, 0, net, s.random), s.Due(c.due)
		m.Sealed(c.sealed)
		for epoch := range c.epochs {
			if _, wake := m.Advance(now); len(net.shares) > 0 || !wake.After(now) {
				t.Errorf("%s: with %d epochs prepared it sent shares, or would not sleep", name, epoch)
			}
			m.Add(s.epoch(epoch, 0))
		}
		m.Advance(now)
		if got := net.shares[6]; len(got) != 1 || len(got[0].Points) != int(c.rounds)*curve.WideG1Size {
			t.Errorf("%s: got %d messages, want one of %d shares", name, len(got), c.rounds)
		}
	}
}

// In a halt, member 0 has shares from 1 and 2, of whom only 1 has said that it knows no newer round.
func TestAHaltedMemberAsksThoseWhoMayKnowBetter(t *testing.T) {
	s, asked := seven(t), map[int]int{}
	s.justAfter(0)
	s.members[0].colludes = true
	s.tamper = func(to int, m wire.Message) wire.Message {
		if _, ok := m.(*wire.WantRounds); ok {
			asked[to]++
		}
		return nil
	}
	m := s.members[0].machine
	s.give(m, 1, 1, s.share(1, 1))
	s.give(m, 1, 2, s.share(1, 2))
	m.Receive(1, &wire.Openings{First: 1})
	const sweeps = 20
	for i := range time.Duration(sweeps) {
		m.Advance(s.Due(9).Add(i * askAllAfter))
	}
	if asked[2] != sweeps || asked[3] != sweeps || asked[1] == 0 || asked[1] == sweeps {
		t.Errorf("in %d sweeps it asked %v", sweeps, asked)
	}
}

// The real mathematics, uncached: one wrong share among a backlog's.
func TestABacklogIsOpenedTogetherUnlessAShareIsWrong(t *testing.T) {
	s := sevenLinked(t)
	for _, liar := range []int{0, 1} { // 0 is the member itself, so then nobody lies
		m := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random)
		m.Add(s.epoch(0, 0).(cached).Epoch)
		m.Sealed(100)
		if liar != 0 {
			s.give(m, 3, liar, pvss.H)
		}
		for round := uint64(1); round <= 3; round++ {
			for from := 1; from < s.Size(); from++ {
				s.give(m, round, from, s.share(round, from))
			}
		}
		opened, _ := m.Advance(s.Due(3))
		if !slices.Equal(opened, []spec.Opening{s.opening(1), s.opening(2), s.opening(3)}) {
			t.Errorf("with liar %d, %d rounds were opened, or wrongly", liar, len(opened))
		}
	}
}

// The gap is counted from the first member to open a round, and this one may be the last.
func TestThePaceDoesNotAddTheTimeThatOpeningTook(t *testing.T) {
	s := sevenLinked(t)
	m, released := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), s.Due(50)
	m.Add(s.epoch(0, 0))
	m.Sealed(3)
	m.Advance(released)
	for from := 1; from <= 4; from++ {
		s.give(m, 1, from, s.share(1, from))
	}
	m.Advance(released.Add(1500 * time.Millisecond))
	if m.Advance(released.Add(m.schedule.Pace() - time.Millisecond)); m.released != 1 {
		t.Error("the next share left before a pace was up")
	}
	if m.Advance(released.Add(m.schedule.Pace())); m.released != 2 {
		t.Error("the next share waited for more than a pace")
	}
}

// On a busy machine a member can be seconds behind the first to clear a backlog, though it holds every share.
func TestThePaceDoesNotWaitForABacklogThatHasItsShares(t *testing.T) {
	const backlog = 3 * roundsPerCheck
	s := sevenLinked(t)
	m, late := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random), s.Due(500)
	for epoch := range s.EpochOf(backlog+1) + 1 {
		m.Add(s.epoch(epoch, 0))
	}
	m.Sealed(backlog + m.schedule.Reserve())
	m.blocked = true // no further epoch comes
	for round := uint64(1); round <= backlog; round++ {
		for from := 1; from <= 4; from++ {
			s.give(m, round, from, s.share(round, from))
		}
	}
	if m.Advance(late); m.released != backlog {
		t.Fatalf("it released through round %d, and the reserve begins after %d", m.released, backlog)
	}
	if m.Advance(late.Add(m.schedule.Pace())); m.Next() > backlog || m.released != backlog+1 {
		t.Errorf("a pace later it has opened %d rounds, and released %d", m.Next()-1, m.released)
	}
}

// Member 0 reaches only the two colluders, who say that the round which it lacks is not out.
func TestColludersAloneCannotConfirmAHalt(t *testing.T) {
	s := seven(t)
	s.justAfter(1)
	m := s.members[0].machine
	for member := 1; member <= 3; member++ {
		m.Receive(member, &wire.Openings{First: m.Next()})
		if confirmed := m.HaltConfirmed(); confirmed != (member == 3) {
			t.Errorf("on the word of %d others, confirmed = %v", member, confirmed)
		}
	}
}

// Member 0 has restarted with a slow clock. In its last run it may have opened round 3 with the same shares.
func TestSharesOfTheNextRoundDoNotShowThatItIsUnopened(t *testing.T) {
	s := sevenLinked(t)
	for round, want := range map[uint64]bool{2: true, 3: false} {
		m := NewMachine(s.Chain.Committee(0), 0, 2, s.members[0], s.random)
		for from := 1; from <= 3; from++ {
			s.give(m, round, from, s.share(round, from))
		}
		if m.Corroborated() != want {
			t.Errorf("after shares of round %d, Corroborated is %v", round, !want)
		}
	}
}

func TestMembersThatWaitForASealAskOnlyEnoughToConfirmTheHalt(t *testing.T) {
	s := newSim(t, newWorld(13, 2), 1)
	s.sealed = 2
	s.justAfter(8)
	asked := 0
	s.drop = func(from, _ int, message wire.Message) bool {
		if _, ok := message.(*wire.WantRounds); ok && from == 0 {
			asked++
		}
		return false
	}
	const cycles = 10 // in each it asks a few twice, and then those who are to confirm
	s.runUntil(s.now.Add(cycles * 3 * askInterval))
	if asked > cycles*(3+3+5) {
		t.Errorf("it asked %d questions", asked)
	}
	for _, m := range s.members[1:5] {
		m.pause()
	}
	for confirmedAt, end := s.now, s.now.Add(20*time.Second); s.now.Before(end); s.runUntil(s.now.Add(100 * time.Millisecond)) {
		if s.members[0].machine.HaltConfirmed() {
			confirmedAt = s.now
		} else if s.now.Sub(confirmedAt) > confirmWithin {
			t.Fatal("a few silent members have left the halt unconfirmed")
		}
	}
}

// The member is paused after those answers, and wakes while it is still preparing the round's epoch.
func TestAnswersFromBeforeARoundWasDueConfirmNoHalt(t *testing.T) {
	s := seven(t)
	s.justAfter(0)
	m := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random)
	m.Sealed(100)
	for member := 1; member < 7; member++ {
		m.Receive(member, &wire.Openings{First: 1})
	}
	m.Advance(s.Due(0))
	if m.Advance(s.Due(9)); m.HaltConfirmed() {
		t.Error("it takes the beacon to have halted")
	}
}
