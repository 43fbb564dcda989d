package reveal

import (
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// age makes the chain so many rounds old, all held by the given members. Call it before the sim runs.
func (s *sim) age(rounds uint64, holders ...*member) {
	s.now = s.Due(rounds).Add(time.Second)
	for i := range s.events {
		s.events[i].at = s.now
	}
	for _, m := range holders {
		m.openedAt = slices.Repeat([]time.Time{s.now}, int(rounds))
	}
}

// It must complete the quorum however messages are reordered. The skip is sure only if the newest round
// arrives before the openings, as it was sent.
func TestAnEmptyMemberSkipsAheadAndCompletesTheQuorum(t *testing.T) {
	const age = 3 * Pipeline
	for run := range uint64(8) {
		s, inOrder := newSim(t, worlds()[1], run/2), run%2 == 0
		if inOrder {
			s.lastArrival = map[[2]int]time.Time{}
		}
		s.age(age, s.members[:4]...)
		s.runUntil(s.now.Add(time.Millisecond))
		s.members[5].stop()
		s.members[6].stop()
		s.justAfter(age + 1)
		s.wantRounds(0, age+1)
		s.wantRounds(4, age+1)
		first := slices.IndexFunc(s.members[4].openedAt[Pipeline:], func(at time.Time) bool { return !at.IsZero() })
		if inOrder && first != Pipeline-1 {
			t.Errorf("with seed %d it went on from round %d", run/2, Pipeline+first+1)
		}
	}
}

// Colluders have opened the last round of the pipeline privately. The oldest
// unopened one needs the share of a member that they then show that round to.
func TestSkippingLeavesOutNoUnopenedRound(t *testing.T) {
	const opened = 2 * Pipeline
	s := seven(t)
	s.age(opened, s.members[:4]...)
	s.now = s.Due(opened + Pipeline)
	s.members[4].start()
	s.members[4].receive(5, &wire.Newest{Round: s.proof(opened + Pipeline).Bytes()})
	if next := s.members[4].machine.Next(); next > opened+1 || next < opened-1 {
		t.Fatalf("it goes on from round %d, and round %d is the first unopened", next, opened+1)
	}
	if s.members[4].machine.CaughtUp() || len(s.members[4].openedAt) > 0 {
		t.Error("it serves a round whose predecessors are not out")
	}
}

func TestAFalseNewestRoundMovesNothingAndIsItsSendersLast(t *testing.T) {
	s := seven(t)
	m := NewMachine(s.Chain.Committee(0), 0, 0, s.members[0], s.random)
	round := s.proof(2 * Pipeline)
	round.Proof.Opening = s.opening(1)
	m.Receive(1, &wire.Newest{Round: round.Bytes()})
	m.Receive(1, &wire.Newest{Round: s.proof(2 * Pipeline).Bytes()})
	if m.Next() != 1 {
		t.Errorf("it skipped to round %d", m.Next())
	}
}

// noMore counts the answers that say so.
type noMore struct{ said *int }

func (noMore) Peers() []int { return nil }

func (n noMore) Send(message wire.Message, _ ...int) {
	if openings, ok := message.(*wire.Openings); ok && len(openings.Points) == 0 {
		*n.said++
	}
}

func TestWhoSaysThatThereAreNoMoreRounds(t *testing.T) {
	s := seven(t)
	for name, c := range map[string]struct {
		holds, due, asked uint64
		says              bool
	}{
		"on time":                    {5, 5, 6, true},
		"on time, but holding it":    {5, 5, 5, false},
		"behind the asker":           {2, 9, 6, false},
		"empty, like the asker":      {0, 9, 1, false},
		"stopped at the asker's own": {5, 9, 6, true},
	} {
		said := 0
		m := NewMachine(s.Chain.Committee(0), 0, c.holds, noMore{&said}, s.random)
		m.Advance(s.Due(c.due))
		m.Receive(1, &wire.WantRounds{First: c.asked})
		if (said > 0) != c.says {
			t.Errorf("a member that is %s said so %d times", name, said)
		}
	}
}

func TestAnEarlyShareIsStoppedAtTheSend(t *testing.T) {
	s, net := seven(t), recorder{map[int][]*wire.RevealedShares{}}
	m := NewMachine(s.Chain.Committee(0), 0, 0, net, s.random)
	m.Add(s.epoch(0, 0))
	m.Sealed(100)
	m.releaseNext() // as a mistake in the pacing might
	defer func() {
		if recover() == nil || len(net.shares) > 0 {
			t.Error("the share left")
		}
	}()
	m.Advance(s.Due(1).Add(-time.Millisecond))
}
