package order

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/record"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/wire"
)

var storms = flag.Uint64("storms", 20, "how many seeded storms to run")

func TestCometBFTGivesTurnsInTheSchedulesOrder(t *testing.T) {
	net := chaintest.New(1, 10, beacon.Params{})
	c := NewCommittee(net.Chain)
	for height := uint64(1); height <= 12; height++ {
		first := c.state(height).Validators
		stepped := first
		for turn := range 35 {
			want := c.validator(schedule.Of(net.Chain).Proposer(height, turn)).Address
			skipped := first
			if turn > 0 {
				stepped, skipped = stepped.CopyIncrementProposerPriority(1), first.CopyIncrementProposerPriority(int32(turn))
			}
			if !bytes.Equal(stepped.GetProposer().Address, want) || !bytes.Equal(skipped.GetProposer().Address, want) {
				t.Fatalf("height %d, turn %d has another proposer", height, turn)
			}
		}
	}
}

func TestHeightsAreDecidedAndLeaveNothingBehind(t *testing.T) {
	scenario(t, 13, func(c *cluster) { // enough members for relays
		c.start(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
		for height := uint64(1); height <= 4; height++ {
			want := fmt.Sprintf("height %d by %d,", height, schedule.Of(c.Chain).Proposer(height, 0))
			if got := c.decide(height, 2*time.Second); !strings.HasPrefix(got, want) {
				t.Errorf("decided %q, want %q", got, want)
			}
		}
		if entries, _ := os.ReadDir(c.members[0].dir); len(entries) != 2 {
			t.Errorf("the folder holds %v, want the commit and one height", entries)
		}
	})
}

func TestDeadAndInvalidProposersCostNoMoreThanTheWorstHeight(t *testing.T) {
	scenario(t, 7, func(c *cluster) {
		c.members[1].invalid = true
		c.start(1, 2, 3, 4, 5)
		if got := c.decide(1, schedule.Of(c.Chain).WorstHeight()); !strings.HasPrefix(got, "height 1 by 2,") {
			t.Errorf("decided %q", got)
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
	for _, step := range []record.Step{record.Prevote, record.Precommit} {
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
		c.dropWhen(func(_, to int, m wire.Message) bool { return to != 0 && carries(m, record.Precommit) })
		c.start(0, 1, 2, 3)
		c.decide(1, 2*time.Second)
		for _, m := range c.members {
			m.crash()
		}
		// Without the precommits, they could go on to decide another block.
		for _, m := range c.members[1:] {
			m.wipe()
			r := chaintest.Must(record.Load(m.record))
			nothing := NewCommittee(c.Chain).Sign(m.id, c.Keys[m.id].Consensus, wire.Ballot{Position: record.Position{Height: 1, Turn: 1, Step: record.Precommit}})
			r.Last, r.Vote = nothing.Position, wire.Encode(&nothing)
			if err := r.Save(m.record); err != nil {
				t.Fatal(err)
			}
		}
		c.dropWhen(nil)
		c.start(1, 2, 3)
		time.Sleep(time.Minute)
		if c.votesBy(1, 1) < 6 {
			t.Error("the others never got to later turns, so nothing was tested")
		}
	})
}

// † If it gave in after a wait, colluders and a few wiped disks could seal two sets.
func TestWithoutARecordAMemberAbstainsHoweverLongItTakes(t *testing.T) {
	for name, lose := range map[string]func(path string, old []byte){
		"missing": func(path string, _ []byte) { os.Remove(path) },
		"damaged": func(path string, old []byte) { os.WriteFile(path, old[1:], 0o600) },
		"stale":   func(path string, old []byte) { os.WriteFile(path, old, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(c *cluster) {
				victim := c.members[0]
				c.start(0, 1, 2, 3)
				c.decide(1, 2*time.Second)
				old := chaintest.Must(os.ReadFile(victim.record))
				c.decide(2, 2*time.Second)
				victim.crash()
				victim.wipe()
				lose(victim.record, old)

				c.members[3].crash()
				c.enter(3)
				c.start(0)
				if time.Sleep(10 * time.Minute); c.has(3) != "" {
					t.Fatal("the member gave in")
				}
				c.start(3)
				for height := uint64(3); height <= 5; height++ {
					c.decide(height, 10*time.Second)
					if voted := c.votesBy(0, height) > 0; voted != (height == 5) {
						t.Errorf("at height %d, voted = %v", height, voted)
					}
				}
			})
		})
	}
}

func TestTheServiceEndsWhenItsEngineDies(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.members[1].check = func([]byte) error { panic("out of order") }
		c.start(0, 1, 2, 3)
		c.decide(1, 2*time.Second)
		if err := c.members[1].halt(); err == nil || !strings.Contains(err.Error(), "out of order") {
			t.Errorf("the service ended with %v", err)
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
					loss, cut, step := random.Float64(), random.IntN(4), record.Step(1+random.IntN(3))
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

func TestAMemberThatLacksTheNewestBlockDoesNotSayThatItVotes(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		c.start(0, 1, 2, 3)
		c.decide(1, time.Minute)
		m := c.members[3]
		m.crash()
		m.wipe()
		m.start()
		time.Sleep(time.Second)
		if m.service.Voting() {
			t.Error("it says so at a height that the others have decided")
		}
		c.enter(2)
		if time.Sleep(time.Second); !m.service.Voting() {
			t.Error("it does not say so once it has caught up")
		}
	})
}
