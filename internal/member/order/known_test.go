package order

import (
	"os"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// agreeWithAll has a colluder repeat each vote to its sender, and tell every poll that it knows of nothing.
func (c *cluster) agreeWithAll(colluder int) {
	c.denyAll(colluder)
	deny := c.drop
	c.dropWhen(func(from, to int, m wire.Message) bool {
		if v, ok := m.(*wire.Vote); ok && c.members[from].service != nil {
			same := NewCommittee(c.Chain.Committee(0)).Sign(colluder, c.Keys[colluder].Consensus, v.Ballot)
			go c.members[from].service.Deliver(c.members[from].ctx, colluder, &same, 100)
		}
		return deny(from, to, m)
	})
}

// tryToFork has members 0 to 3 of six decide a height with the colluder 5, while 4 is down. Then 0 goes down, and 4 comes
// up. Of the other three, so many go back to their first records, and the rest have none. It reports a second decision.
func tryToFork(t *testing.T, oldDisks int) (forked bool) {
	scenario(t, 6, func(c *cluster) { // f = 1 and q = 5
		c.agreeWithAll(5)
		c.start(0, 1, 2, 3)
		first := c.decide(1, time.Minute)
		for _, m := range c.members[:4] {
			m.crash()
			m.wipe()
			os.Remove(m.record)
		}
		for _, m := range c.members[1:][:oldDisks] {
			chaintest.Must(0, signstate.Create(m.record))
		}
		c.locked(func() { clear(c.decided); clear(c.signed) }) // so that nothing but a fork fails the test
		c.await(1)
		c.start(1, 2, 3, 4)
		time.Sleep(10 * time.Second)
		c.enter(1)
		time.Sleep(10 * time.Minute)
		second := c.has(1)
		forked = second != "" && second != first
	})
	return forked
}

func TestAsManyOldDisksAsTheCommitteeAllowsForCannotFork(t *testing.T) {
	for oldDisks := 1; oldDisks <= spec.OldDisks(6); oldDisks++ {
		if tryToFork(t, oldDisks) {
			t.Errorf("with %d old disks, height 1 was decided twice", oldDisks)
		}
	}
}

// One old disk more is the bound that docs/SECURITY.md states. From their disks alone, members cannot do better and also
// go on after a restart of all with f dead. The failure also shows that the attack above is a real one.
func TestNoNumberOfOldDisksForksMembersThatHaveNoMirror(t *testing.T) {
	if known.Bug(t, "M1", `height 1 was decided twice`) {
		return
	}
	colluders, oldDisks := 1, spec.OldDisks(6)+1
	if colluders+oldDisks != 2*spec.Quorum(6)-6 {
		t.Fatalf("%d old disks beside a colluder are not the stated bound", oldDisks)
	}
	if tryToFork(t, oldDisks) {
		t.Errorf("with %d old disks, height 1 was decided twice", oldDisks)
	}
}

// The others know that it has begun to vote, but not what it has signed. The height cannot end without it.
func TestWithFDownAMemberThatHadVotedReturnsFromAnEmptyDisk(t *testing.T) {
	if known.Bug(t, "M3", `height 1 was not decided within`) {
		return
	}
	scenario(t, 6, func(c *cluster) {
		c.settle(0, 1, 2, 3, 4)
		c.loseBallotsOf(0)
		c.enter(1)
		time.Sleep(10 * time.Second)
		c.members[0].crash()
		c.dropWhen(nil)
		c.rebuild(0)
		c.decide(1, 10*time.Minute)
	})
}

// Member 0 helps to make no block, as if it were too slow for that. With the two colluders it is one fault too many.
func TestAMemberThatMakesNoBlockGetsARecordThoughColludersIgnoreItsPoll(t *testing.T) {
	if known.Bug(t, "KB18", `height 6 was not decided within`) {
		return
	}
	scenario(t, 7, func(c *cluster) {
		c.start(0, 1, 2, 3, 4, 5, 6)
		c.decide(1, time.Minute)
		c.dropWhen(func(from, _ int, m wire.Message) bool { _, answers := m.(*wire.PollReply); return answers && from >= 5 })
		c.rebuild(0)
		for height := uint64(2); height <= 5; height++ {
			c.await(height)
			time.Sleep(time.Minute)
			c.decide(height, time.Minute)
		}
		c.members[5].crash()
		c.members[6].crash()
		c.decide(6, 10*time.Minute)
	})
}

// No resume helps here, since package resume refuses height 1.
func TestAChainBeginsThoughOverAThirdHaveLostTheirRecords(t *testing.T) {
	if known.Bug(t, "KB18", `height 1 was not decided within`) {
		return
	}
	scenario(t, 4, func(c *cluster) {
		c.await(1)
		c.start(2, 3)
		c.rebuild(0, 1)
		time.Sleep(time.Minute)
		c.decide(1, 10*time.Minute)
	})
}

// The first three proposers are dead. The blocks take no time to make here, so the turns alone make the gap.
func TestAChainForDrawsHasARoundEvery5SecondsWithAThirdDead(t *testing.T) {
	if known.Bug(t, "KB19", `two rounds are [\d.]+s apart`) {
		return
	}
	scenario(t, 10, func(c *cluster) {
		draws := chaintest.Must(schedule.DeriveForDraws(c.Params, 10))
		c.Network = chaintest.New(1, 10, draws.Params)
		c.settle(3, 4, 5, 6, 7, 8, 9)
		firstSealedIsDue := time.Now().Add(draws.Lookahead() - draws.Span())
		c.enter(1)
		c.awaitAll(time.Minute, 3, 4, 5, 6, 7, 8, 9)
		if gap := draws.Period() + time.Since(firstSealedIsDue); gap > 5*time.Second {
			t.Errorf("two rounds are %v apart", gap)
		}
	})
}
