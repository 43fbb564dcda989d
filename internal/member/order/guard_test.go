package order

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

const mirrorAnswers, mirrorIsDead = true, false

func newTestGuard(mirror bool) *Guard {
	return &Guard{
		Missing:   func(bool) string { return map[bool]string{mirrorIsDead: "its mirror"}[mirror] },
		Certified: func() uint64 { return 0 },
		HandsOver: func(uint64) bool { return false },
	}
}

// restartGuarded stops members, and then starts them together with the guard.
func (c *cluster) restartGuarded(mirror bool, ids ...int) {
	for _, id := range ids {
		c.members[id].crash()
		c.members[id].guard = newTestGuard(mirror)
	}
	c.start(ids...)
}

// No proof is to be had from three of seven, and the height is under way. So only their leave can free the rest.
func TestAfterARestartOfAllThoseWhoseMirrorsAnswerFreeTheRest(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.start(0, 1, 2, 3, 4, 5, 6)
		c.decide(1, time.Minute)
		for _, m := range c.members {
			m.crash()
		}
		c.enter(2)
		c.restartGuarded(mirrorIsDead, 2, 3, 4, 5, 6)
		c.restartGuarded(mirrorAnswers, 0, 1)
		time.Sleep(time.Hour)
		if c.wantVoting(false, 2, 3, 4, 5, 6); c.has(2) != "" {
			t.Fatal("f members have freed the rest")
		}
		c.restartGuarded(mirrorAnswers, 2)
		c.decide(2, time.Minute)
	})
}

// With f dead, three restart in the midst of a height, and just f + 1 are left to answer.
func TestMembersThatStayedUpFreeThoseThatRestart(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		c.restartGuarded(mirrorAnswers, 0, 1, 2, 3, 4)
		c.decide(1, time.Minute)
		c.dropWhen(func(_, _ int, m wire.Message) bool { return carries(m, signstate.Prevote) })
		c.enter(2)
		time.Sleep(time.Second)
		c.restartGuarded(mirrorIsDead, 0, 1, 2)
		c.dropWhen(nil)
		c.decide(2, time.Minute)
	})
}

// Member 0 has entered height 5, and the test plays two peers, which is f + 1. One of them always speaks for it.
func TestWhichAnswersGiveLeave(t *testing.T) {
	sound := wire.PollReply{HasRecord: true, Noted: 4, Leave: 2}
	handsOver := func(g *Guard) { g.HandsOver = func(height uint64) bool { return height == 5 } }
	for name, test := range map[string]struct {
		answer wire.PollReply
		setUp  func(*Guard)
		spoil  func(*wire.PollReply)
		leave  bool
	}{
		"it has noted this height":             {answer: wire.PollReply{HasRecord: true, Noted: 5, Leave: 5}, leave: true},
		"it has noted the next":                {answer: wire.PollReply{HasRecord: true, Noted: 6, Leave: 2}},
		"its record is old, and its leave new": {answer: wire.PollReply{HasRecord: true, Noted: 1, Leave: 6}},
		"it tells of no leave":                 {answer: wire.PollReply{HasRecord: true, Noted: 4}},
		"it has a proof instead":               {answer: wire.PollReply{HasRecord: true, Noted: 5, Proved: true}, leave: true},
		"it has no record":                     {answer: wire.PollReply{Leave: 2}},
		"it answers another poll":              {answer: sound, spoil: func(w *wire.PollReply) { w.Nonce[0]++ }},
		"a later block is proved":              {answer: sound, setUp: func(g *Guard) { g.Certified = func() uint64 { return 6 } }},
		"only this block is proved": {
			answer: sound, setUp: func(g *Guard) { g.Certified = func() uint64 { return 5 } }, leave: true,
		},
		"a handover that it has not noted": {answer: sound, setUp: handsOver, leave: true},
		"a handover that it has noted":     {answer: wire.PollReply{HasRecord: true, Noted: 5, Leave: 2}, setUp: handsOver},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				m := c.members[0]
				m.guard, c.linked = newTestGuard(mirrorIsDead), []int{1, 2}
				if test.setUp != nil {
					test.setUp(m.guard)
				}
				c.dropWhen(func(_, to int, message wire.Message) bool {
					if question, ok := message.(*wire.Poll); ok {
						c.reply(to, &wire.PollReply{Nonce: question.Nonce}, 0) // so that it has heard q − 1
						w := map[int]wire.PollReply{1: sound, 2: test.answer}[to]
						if w.Nonce = question.Nonce; test.spoil != nil && to == 2 {
							test.spoil(&w)
						}
						w.Signature = [64]byte(ed25519.Sign(c.Keys[to].Consensus, PollReplyDigest(m.committee(), 0, &w)))
						c.reply(to, &w, 0)
					}
					return false
				})
				c.await(5)
				c.start(0)
				if time.Sleep(time.Hour); m.guard.Waits() == test.leave {
					t.Errorf("it has leave: %v", !test.leave)
				}
			})
		})
	}
}

// Member 0 was restored, and its mirror has brought it to height 9, though its record still notes nothing. Member 3
// was cut off at height 1. If both spoke for that, members 1 and 2 would decide it again with member 3.
func TestARestoredMemberThatHasCaughtUpSpeaksForNoOldHeight(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.await(1)
		c.members[0].height = 9
		c.restartGuarded(mirrorAnswers, 0, 3)
		c.restartGuarded(mirrorIsDead, 1, 2)
		time.Sleep(time.Hour)
		if c.members[0].guard.Waits() || !c.members[1].guard.Waits() || !c.members[2].guard.Waits() {
			t.Error("only the members whose mirrors answer must have leave")
		}
	})
}

// A member that cannot vote still deals, so a block can prove its record before any peer has spoken for its height.
func TestAMemberGoesOnPollingForLeaveOnceItsRecordIsProved(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.await(1)
		c.restartGuarded(mirrorIsDead, 0, 1, 2, 3)
		m := c.members[0]
		time.Sleep(time.Minute)
		if m.service.Fresh(); !m.guard.Waits() {
			t.Fatal("it has leave from peers that wait too")
		}
		if time.Sleep(time.Minute); !m.service.Proved() {
			t.Fatal("its record is not proved, so nothing is tested")
		}
		c.restartGuarded(mirrorAnswers, 1, 2)
		time.Sleep(10 * time.Second)
		c.wantVoting(true, 0)
	})
}

// forksBeforeAProof has member 3 cut off at height 1. The others were restored to it, and the mirror of member 0 with
// them. Those two are f + 1. The sound mirrors of members 1 and 2 take so long to prove a later block.
func forksBeforeAProof(t *testing.T, takes time.Duration) (forked bool) {
	scenario(t, 4, func(c *cluster) {
		var proved atomic.Uint64
		c.dropWhen(func(int, int, wire.Message) bool { return true })
		c.restartGuarded(mirrorAnswers, 0, 3)
		for _, m := range c.members[1:3] {
			m.guard = newTestGuard(mirrorIsDead)
			m.guard.Certified = proved.Load
		}
		c.start(1, 2)
		time.Sleep(time.Minute) // the wait must not begin while the network is down
		c.dropWhen(nil)
		time.Sleep(takes)
		proved.Store(9)
		time.Sleep(time.Minute)
		if c.members[0].guard.Waits() || c.members[3].guard.Waits() {
			t.Fatal("fewer than f + 1 have leave, so nothing is tested")
		}
		forked = c.has(1) != ""
	})
	return forked
}

func TestAFewPeersGiveNoLeaveBeforeTheMirrorsHaveHadTheirChance(t *testing.T) {
	if forksBeforeAProof(t, 19*time.Second) {
		t.Error("height 1 was decided again")
	}
}

// Members 1 and 2 see just what they would after a power cut that their mirrors did not survive.
func TestOneMisledMemberBesideStaleOnesFreesNobodyWhoseMirrorIsDown(t *testing.T) {
	if known.Bug(t, "M1", "height 1 was decided again") {
		return
	}
	if forksBeforeAProof(t, time.Minute) {
		t.Error("height 1 was decided again")
	}
}

// A quorum could decide the height by itself, so waiting for a mirror would prevent nothing.
func TestAQuorumOfPeersGivesLeaveAtOnce(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.await(1)
		c.restartGuarded(mirrorAnswers, 0, 1, 2, 3, 4)
		time.Sleep(time.Minute)
		c.restartGuarded(mirrorIsDead, 5, 6)
		time.Sleep(time.Second)
		c.wantVoting(true, 5, 6)
	})
}
