package order

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var cutSeeds = flag.Uint64("power-cuts", 6, "how many schedules of power cuts to play")

// cutPower stops a member, and undoes what it has saved in stopping.
func (m *member) cutPower() {
	synctest.Wait()
	record := chaintest.Must(os.ReadFile(m.record))
	m.crash()
	chaintest.Must(0, os.WriteFile(m.record, record, 0o600))
}

// isOnDisk reports whether the sender's file holds all that a message depends on.
func (m *member) isOnDisk(to int, message wire.Message) bool {
	r, _ := signstate.Load(m.record) // one that was discarded covers nothing
	leases := func(v wire.Vote) bool {
		lock, locked := recorded(r.Lock)
		leased := r.Last.Height == v.Height && v.Turn <= r.Leased
		return int(v.Member) != m.id || leased && (!locks(v.Ballot) || locked && lock.Turn >= v.Turn)
	}
	switch w := message.(type) {
	case *wire.Intent:
		return r.Last.Height == w.Height && r.Mark == w.Mark
	case *wire.Witnessed:
		held := r.IntentOf(to, signstate.Mark{})
		return held.Signature != [64]byte{} && held.Mark.Number >= w.Mark.Number
	case *wire.Proposal:
		return leases(w.Head)
	case *wire.Vote:
		return leases(*w)
	}
	return true
}

// All three members are needed. Their disks are slow, and turns fail, so that leases run ahead and locks wait.
// The cluster looks out for second ballots and decisions.
func TestPowerCutsAmidSlowWritesCostNoRecordAndNoHeight(t *testing.T) {
	seeds := *cutSeeds
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { scenario(t, 4, func(c *cluster) { c.cutPowerAtRandom(seed) }) })
	}
}

func (c *cluster) cutPowerAtRandom(seed uint64) {
	random, up := rand.New(rand.NewPCG(seed, 2)), c.members[:3]
	for _, m := range up {
		takes := time.Duration(random.IntN(4000)) * time.Millisecond
		m.beforeWrite = func() { time.Sleep(takes) }
	}
	c.settle(0, 1, 2)
	for _, m := range up { // as their vouches would have
		chaintest.Must(0, m.service.Note(1))
	}
	// One in three proposals is lost, and member 0 hears too few prevotes to lock, until the cuts end.
	cutting := true
	c.dropWhen(func(from, to int, w wire.Message) bool {
		if !c.members[from].isOnDisk(to, w) {
			c.t.Errorf("member %d sent a %T that its disk does not cover", from, w)
		}
		if p, ok := w.(*wire.Proposal); ok {
			return cutting && uint64(p.Head.Turn)%3 == seed%3
		}
		return cutting && to == 0 && carries(w, signstate.Prevote) && (from == 1 || is[*wire.Quorum](w))
	})
	c.enter(1)
	for range 6 {
		time.Sleep(time.Duration(random.IntN(40_000)) * time.Millisecond)
		for _, i := range random.Perm(len(up))[:1+random.IntN(len(up))] {
			if up[i].cutPower(); random.IntN(2) == 0 {
				up[i].wipe()
			}
			up[i].start()
		}
	}
	c.locked(func() { cutting = false })
	c.awaitAll(10*time.Minute, 0, 1, 2)
	for _, m := range up {
		if r, err := signstate.Load(m.record); err != nil || r.Abstain > 0 {
			c.t.Errorf("member %d has given its record up: %v", m.id, err)
		}
	}
}

// An earlier release takes a record for stale if it lacks any ballot, and an operator may go back to that release.
func TestAMemberThatIsStoppedSavesItsLastBallot(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		m := c.onlyPrevoteOf(1)
		m.crash()
		if r := chaintest.Must(signstate.Load(m.record)); r.Last.Step != signstate.Prevote {
			t.Errorf("its record is at %+v", r.Last)
		}
	})
}

func TestOnlyALeasedBallotThatIsNoLockLeavesARecordStanding(t *testing.T) {
	block := wire.BlockID{Hash: [32]byte{1}, Name: [32]byte{1}}
	at := func(height uint64, turn uint32, step signstate.Step) signstate.Position {
		return signstate.Position{Height: height, Turn: turn, Step: step}
	}
	for ballot, stands := range map[wire.Ballot]bool{
		{Position: at(1, 2, signstate.Prevote), Block: block}:   true,
		{Position: at(1, 2, signstate.Precommit)}:               true,
		{Position: at(1, 2, signstate.Precommit), Block: block}: false,
		{Position: at(1, 3, signstate.Prevote)}:                 false,
		{Position: at(2, 0, signstate.Prevote)}:                 false,
	} {
		scenario(t, 4, func(c *cluster) {
			m := c.members[1]
			chaintest.Must(0, signstate.Record{Last: at(1, 0, 0), Noted: 1, Leased: 2}.Save(m.record))
			c.settle(1)
			vote := NewCommittee(c.Chain.Committee(0)).Sign(1, c.Keys[1].Consensus, ballot)
			c.tell(0, &wire.PollReply{Yours: []wire.Vote{vote}}, 1)
			if time.Sleep(time.Second); m.service.HasRecord() != stands {
				t.Errorf("shown %+v, having a record is %v", ballot, !stands)
			}
		})
	}
}
