package reveal

import (
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/parts"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

const ms = time.Millisecond

// maskKeys are those of seven's members.
var maskKeys = sync.OnceValue(func() (keys []*mask.Key) {
	w := worlds()[1]
	c := parts.Committee(w.Chain.Committee(0))
	part := c.Deal(0, w.Keys[0].Dealing, w.Keys[0].MaskStream(c.ID))
	for i, k := range w.Keys {
		ledger := c.NewLedger(i, k.Certificate)
		ledger.Add(0, part, nil)
		keys = append(keys, ledger.Key())
	}
	return keys
})

// nearAndFar has t = 3. Members 0 to 2 are close together, and anything else takes 80 ms. All have readers.
func nearAndFar(t *testing.T) *sim {
	s := seven(t)
	s.maxDelay = ms
	s.distance = func(from, to int) time.Duration {
		if max(from, to) > 2 {
			return 80 * ms
		}
		return 0
	}
	for i, m := range s.members {
		m.hasReaders, m.maskKey = true, maskKeys()[i]
	}
	return s
}

func (s *sim) wantLag(id int, round uint64, least, most time.Duration) {
	s.t.Helper()
	s.justAfter(round)
	s.wantRounds(id, int(round))
	if lag := s.members[id].openedAt[round-1].Sub(s.Due(round)); lag < least || lag > most {
		s.t.Errorf("member %d opened round %d after %v, want %v to %v", id, round, lag, least, most)
	}
}

func TestTheNearestTPlainSharesOpenARound(t *testing.T) {
	s := nearAndFar(t)
	s.wantLag(0, 4, 0, 3*ms) // of the second epoch
	s.members[5].stop()
	s.members[6].stop()
	s.wantLag(0, 5, 0, 3*ms)
	s.members[4].maskKey = nil // as in an older release
	s.wantLag(0, 6, 80*ms, 83*ms)
}

func TestAnEarlyShareLeavesOnlyInTheHeadStartOfTheOldestSealedRound(t *testing.T) {
	s := nearAndFar(t)
	s.sealed = 3
	for _, m := range s.members[3:] { // a majority, whose plain shares pull the others' forward
		m.skew = 100 * ms
	}
	sent := map[uint64]int{}
	s.drop = func(from, to int, m wire.Message) bool {
		if early, ok := m.(*wire.EarlyShare); ok && from == 0 && to == 1 {
			sent[early.Round]++
			if ahead := s.Due(early.Round).Sub(s.now); ahead != 200*ms {
				t.Errorf("the early share of round %d left %v ahead", early.Round, ahead)
			}
		}
		return false
	}
	s.justAfter(6)
	s.sealed = 1e6
	s.justAfter(7)
	if len(sent) != 4 || sent[1]*sent[2]*sent[3]*sent[7] != 1 {
		t.Errorf("early shares by round: %v, want one each of 1, 2, 3 and 7", sent)
	}
}

// That is the price: f colluders and t − f fast clocks. They gain as much as the clocks are fast.
func TestColludersLearnARoundEarlyOnlyWithAFastClock(t *testing.T) {
	for _, fast := range []time.Duration{0, 50 * ms} {
		s := nearAndFar(t)
		s.distance, s.members[2].skew = nil, fast
		s.members[0].skew, s.members[1].skew = 90*ms, time.Second
		s.wantLag(0, 2, -fast, -fast+3*ms)
	}
}

func TestLiarsCostOneRoundsHeadStartAtMost(t *testing.T) {
	for _, liesEarly := range []bool{true, false} {
		s := nearAndFar(t)
		s.justAfter(1)
		s.distance = func(from, to int) time.Duration { return []time.Duration{5, 5, 5, 80, 80, 0, 0}[from] * ms }
		s.members[5].colludes, s.members[6].colludes = true, true
		s.tamper = func(_ int, m wire.Message) wire.Message {
			if early, ok := m.(*wire.EarlyShare); ok && liesEarly {
				return &wire.EarlyShare{Round: early.Round, Key: early.Key, Point: pvss.H.RawBytes()}
			} else if liesEarly {
				return m
			}
			return spoil(m)
		}
		s.wantLag(0, 2, 5*ms, 8*ms)
		if liars := s.members[0].machine.liarUntil; liars[5] == 0 || liars[6] == 0 || liars[1] != 0 {
			t.Errorf("the liars are %v", liars)
		}
		s.wantLag(0, 3, 5*ms, 8*ms)
	}
}

func TestOnlyTheRoundWhoseEarlySharesHaveLeftOpensInAHalt(t *testing.T) {
	for ahead, want := range map[time.Duration]int{199 * ms: 2, 201 * ms: 1} {
		s := nearAndFar(t)
		s.runUntil(s.Due(2).Add(-ahead))
		for _, m := range s.members[4:] {
			m.stop()
		}
		s.justAfter(6)
		s.wantRounds(0, want)
	}
}

func TestEarlySharesAreDroppedASecondAfterTheDueTime(t *testing.T) {
	for pause, want := range map[time.Duration]int{900 * ms: 2, 1100 * ms: 1} {
		s := nearAndFar(t)
		s.runUntil(s.Due(2).Add(-50 * ms))
		for _, m := range s.members[3:] {
			m.stop()
		}
		s.members[2].pause()
		s.runUntil(s.Due(2).Add(pause))
		s.members[2].resume()
		s.justAfter(4)
		s.wantRounds(0, want)
	}
}

func TestFarMembersDoNotSeemSilentToAnOpenerThatIsEarly(t *testing.T) {
	s := nearAndFar(t)
	announced := 0
	s.drop = func(from, _ int, m wire.Message) bool {
		if o, ok := m.(*wire.Opened); ok && from <= 2 && o.Heard != nil {
			announced++
			if after := s.now.Sub(s.Due(o.Round)); after < 280*ms || after > 283*ms || s.members[from].machine.lastOpened.hurried {
				t.Errorf("member %d announced round %d after %v, or took others for silent", from, o.Round, after)
			}
		}
		return false
	}
	if s.justAfter(6); announced == 0 {
		t.Error("no near member was an opener")
	}
}

func TestAQuietMemberIsSentNoEarlyShares(t *testing.T) {
	s := nearAndFar(t)
	s.members[6].hasReaders = false
	s.justAfter(4)
	s.drop = func(_, to int, m wire.Message) bool {
		if _, early := m.(*wire.EarlyShare); early && to == 6 {
			t.Fatal("it was sent one")
		}
		return false
	}
	s.members[5].stop()
	s.members[4].stop()
	s.wantLag(0, 5, 0, 3*ms) // so its own has come
}
