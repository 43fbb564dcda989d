package order

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/schedule"
)

// slowMember is one member's checker, without an engine: an engine holds a lock
// while it waits for a verdict, and a fake clock stands still for locks.
type slowMember struct {
	*height
	running, mostRunning int // checks; guarded by the cluster's lock
}

// slowly runs a test of one among 25 members, so f is 8, whose every check takes so long.
func slowly(t *testing.T, takes func(schedule.Schedule) time.Duration, run func(*testing.T, *slowMember)) {
	scenario(t, 25, func(c *cluster) {
		m, s := new(slowMember), New(Config{Chain: c.Chain, Dir: c.members[0].dir, Log: slog.New(slog.DiscardHandler)})
		m.height = chaintest.Must(s.enter(1, func([]byte) error {
			c.locked(func() { m.running++; m.mostRunning = max(m.mostRunning, m.running) })
			time.Sleep(takes(s.schedule))
			c.locked(func() { m.running-- })
			return nil
		}))
		run(c.t, m)
		c.locked(func() {
			if m.mostRunning > 1 {
				c.t.Errorf("%d checks ran at once", m.mostRunning)
			}
		})
	})
}

// turn has a new block come so long into a turn, and returns the verdict and the wait for it.
func (m *slowMember) turn(turn uint32, late time.Duration) (accepted bool, waited time.Duration) {
	block, began := fmt.Append(nil, "the block of turn ", turn), time.Now()
	time.Sleep(late)
	if err := m.shelf.put(m.shelf.identify(block).Name, block); err != nil {
		panic(err)
	}
	m.checker.expect(turn, began)
	return m.checker.accept(digest(block)), time.Since(began) - late
}

func TestSlowChecksDoNotMultiplyByTheFaultyProposers(t *testing.T) {
	slowly(t, func(s schedule.Schedule) time.Duration { return 2 * s.WorstTurn(0) }, func(t *testing.T, m *slowMember) {
		var total time.Duration
		for turn := uint32(1); turn < 8; turn++ {
			_, waited := m.turn(turn, 2*m.schedule.WorstTurn(0)/3)
			total += waited
		}
		if allowed := 7*m.schedule.CheckTime() + m.schedule.Overtime(); total != allowed {
			t.Errorf("seven late blocks were waited for %v, and not %v", total, allowed)
		}
	})
}

func TestAPromptBlockNeedsNoOvertime(t *testing.T) {
	slowly(t, func(s schedule.Schedule) time.Duration { return 2 * s.CheckTime() }, func(t *testing.T, m *slowMember) {
		m.checker.overtime = 0
		if accepted, _ := m.turn(1, 0); !accepted {
			t.Error("the unused part of the propose timeout was not given to the check")
		}
		if accepted, _ := m.turn(2, time.Minute); accepted {
			t.Error("a late block was given more than the check's own time")
		}
	})
}

func TestTheFirstTurnAndThoseAfterFWaitForAnyCheck(t *testing.T) {
	slowly(t, func(schedule.Schedule) time.Duration { return 50 * time.Second }, func(t *testing.T, m *slowMember) {
		for _, turn := range []uint32{0, 7, 8} {
			if accepted, _ := m.turn(turn, 0); accepted != (turn != 7) {
				t.Errorf("turn %d: accepted is %v", turn, accepted)
			}
		}
	})
}
