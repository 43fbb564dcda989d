package order

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var storms = flag.Uint64("storms", 20, "how many seeded storms to run")

func TestCometBFTGivesTurnsInTheSchedulesOrder(t *testing.T) {
	net := chaintest.New(1, 10, spec.Params{})
	c := NewCommittee(net.Chain.Committee(0))
	for seed := range byte(12) {
		order := schedule.Of(net.Chain).Order([]byte{seed})
		first := c.inOrder(order)
		stepped := first
		for turn := range int32(35) {
			want := c.validator(order.Proposer(uint32(turn))).Address
			skipped := first
			if turn > 0 {
				stepped, skipped = stepped.CopyIncrementProposerPriority(1), first.CopyIncrementProposerPriority(turn)
			}
			if !bytes.Equal(stepped.GetProposer().Address, want) || !bytes.Equal(skipped.GetProposer().Address, want) {
				t.Fatalf("seed %d, turn %d has another proposer", seed, turn)
			}
		}
	}
}

func TestAHealthyHeightTakesOneTurnAndNoRepairs(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		// Otherwise a decision can overtake its proposal, and a member then precommits nothing.
		c.trip = 25 * time.Millisecond
		c.await(1)
		c.start(0, 1, 2, 3, 4, 5, 6)
		time.Sleep(time.Second)
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			if _, isQuorum := m.(*wire.Quorum); isQuorum && carries(m, signstate.Precommit) {
				t.Error("a ticket or a commit was sent")
			}
			_, asks := m.(*wire.Progress)
			return asks
		})
		for height := uint64(1); height <= 4; height++ {
			want := fmt.Sprintf("height %d by ", height)
			if got := c.decide(height, time.Second/2); !strings.HasPrefix(got, want) || c.votesBy(1, height) > 2 {
				t.Errorf("decided %q after %d votes", got, c.votesBy(1, height))
			}
		}
	})
}

func TestDeadProposersCostNoMoreThanTheirTurns(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.start(2, 3, 4, 5, 6)
		s := schedule.Of(c.Chain)
		if got := c.decide(1, s.WorstTurn(0)+s.WorstTurn(1)); !strings.HasPrefix(got, "height 1 by 2,") {
			t.Errorf("decided %q", got)
		}
	})
}

func TestOneWayTripsOfASecondDecideInTheFirstHonestTurn(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.trip = time.Second
		c.start(2, 3, 4, 5, 6)
		if got := c.decide(1, time.Minute); !strings.HasPrefix(got, "height 1 by 2,") {
			t.Errorf("decided %q", got)
		}
	})
}

func TestNobodyVotesWithoutAValidValue(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		for _, m := range c.members[1:] {
			m.makesNone = true
			m.start()
		}
		time.Sleep(time.Second) // for them to enter the height
		invalid := []byte("height 2 by a colluder")
		head := c.forge(0, signstate.Propose, NewCommittee(c.Chain.Committee(0)).BlockID(1, invalid))
		c.tell(0, &wire.Value{Height: 1, Value: invalid}, 1, 2, 3)
		c.tell(0, &wire.Proposal{Head: head, Value: invalid}, 1, 2, 3)
		if time.Sleep(time.Minute); c.votesBy(1, 1) > 0 {
			t.Error("a member voted")
		}
	})
}

func TestNothingIsDecidedBelowQuorum(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.start(0, 1, 2, 3)
		if time.Sleep(time.Minute); c.has(1) != "" {
			t.Fatal("four of seven decided")
		}
		c.start(4)
		c.decide(1, 5*time.Second)
	})
}

// Exactly a quorum is alive, so the member that loses its folder must vote again.
func TestAMemberThatKeptOnlyItsRecordFinishesTheHeight(t *testing.T) {
	for _, step := range []signstate.Step{signstate.Prevote, signstate.Precommit} {
		for victim := 1; victim <= 3; victim++ {
			scenario(t, 4, func(c *cluster) {
				c.dropWhen(func(_, _ int, m wire.Message) bool {
					v, ok := m.(*wire.Vote)
					return carries(m, step) && (!ok || v.Turn == 1)
				})
				c.start(1, 2, 3) // turn 0 fails, and turn 1 stalls at the step
				time.Sleep(10 * time.Second)
				c.members[victim].crash()
				c.members[victim].wipe()
				c.dropWhen(nil)
				c.start(victim)
				c.decide(1, 20*time.Second)
			})
		}
	}
}

// Member 0 alone learns that its block was decided. The others are locked on
// it, and all forget everything but their records.
func TestALockSurvivesTheLossOfTheLog(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(_, to int, m wire.Message) bool { return to != 0 && carries(m, signstate.Precommit) })
		c.start(0, 1, 2, 3)
		c.decide(1, 2*time.Second)
		for _, m := range c.members {
			m.crash()
		}
		// Without the precommits and the polka, they could go on to decide another block.
		for _, m := range c.members[1:] {
			m.wipe()
			r := chaintest.Must(signstate.Load(m.record))
			nothing := NewCommittee(c.Chain.Committee(0)).Sign(m.id, c.Keys[m.id].Consensus, wire.Ballot{Position: signstate.Position{Height: 1, Turn: 1, Step: signstate.Precommit}})
			r.Last, r.Vote, r.Polka = nothing.Position, wire.Encode(&nothing), nil
			if err := r.Save(m.record); err != nil {
				t.Fatal(err)
			}
		}
		c.dropWhen(func(_, _ int, m wire.Message) bool { v, ok := m.(*wire.Vote); return ok && v.Turn == 0 })
		c.start(1, 2, 3)
		time.Sleep(time.Minute)
		if c.votesBy(1, 1) < 6 {
			t.Error("the others never got to later turns, so nothing was tested")
		}
	})
}

// A storm loses messages, cuts members off and restarts them, one of them with
// an empty folder. Afterwards exactly a quorum must decide. The seed fixes the
// faults; the order of goroutines is the runtime's.
func TestStorms(t *testing.T) {
	for seed := range *storms {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				c.start(0, 1, 2, 3)
				for range 25 {
					loss, cut, step := random.Float64(), random.IntN(4), signstate.Step(1+random.IntN(3))
					c.dropWhen(func(from, _ int, m wire.Message) bool {
						_, proposal := m.(*wire.Proposal)
						return from == cut || (carries(m, step) || proposal) && c.random.Float64() < loss+0.3
					})
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
					if m := c.members[random.IntN(4)]; random.IntN(2) == 0 {
						if m.crash(); m.id == 0 {
							m.wipe()
						}
						m.start()
					}
					if height := c.members[0].height; c.has(height) != "" {
						c.enter(height + 1)
					}
				}
				c.members[0].crash()
				c.dropWhen(nil)
				c.decide(c.members[0].height, 30*time.Second)
			})
		})
	}
}

func TestTheServiceEndsWhenItsEngineDies(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.dropWhen(func(from, _ int, m wire.Message) bool {
			if _, votes := m.(*wire.Vote); votes && from == 1 {
				panic("out of order") // the engine sends its own votes
			}
			return false
		})
		c.start(0, 1, 2) // who cannot decide before member 1 has voted
		time.Sleep(2 * time.Second)
		if err := c.members[1].halt(); err == nil || !strings.Contains(err.Error(), "out of order") {
			t.Errorf("the service ended with %v", err)
		}
		c.start(3)
		c.decide(1, 2*time.Second)
	})
}

// Were the folder removed by anybody else, a write to it could fail, and end the process.
func TestTheServiceRemovesAFolderOnceItHasLeftThatHeight(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.start(0, 1, 2, 3)
		c.decide(1, 2*time.Second)
		c.decide(2, 2*time.Second)
		if got := chaintest.Must(c.members[0].service.Heights.Heights()); !slices.Equal(got, []uint64{2}) {
			t.Errorf("there are folders for %v", got)
		}
	})
}
