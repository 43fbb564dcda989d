package order

import (
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
)

// startSlow starts members whose check of any block takes so long.
func (c *cluster) startSlow(members []*member, takes time.Duration) {
	for _, m := range members {
		check := m.check
		m.check = func(block []byte) error { time.Sleep(takes); return check(block) }
		m.start()
	}
}

// Each of f proposers in a row has everybody check a block that turns out invalid.
func TestSlowChecksDoNotMultiplyByTheFaultyProposers(t *testing.T) {
	scenario(t, 25, func(c *cluster) {
		s := schedule.Of(c.Chain)
		slow := 4 * s.WorstTurn(0)
		for _, m := range c.members[:8] {
			m.invalid = true
		}
		c.startSlow(c.members, slow)
		// In full are waited for: the first turn's check, the last one given up, and the honest block's.
		c.decide(1, s.WorstHeight()+s.Overtime()+3*slow)
	})
}

func TestASlowCheckDrawsOnTheOvertime(t *testing.T) {
	scenario(t, 13, func(c *cluster) {
		s := schedule.Of(c.Chain)
		c.startSlow(c.members[1:], s.Overtime())
		if got := c.decide(1, time.Minute); !strings.HasPrefix(got, "height 1 by 1,") {
			t.Errorf("the first honest turn failed, and %q was decided", got)
		}
	})
}

func TestHoweverSlowTheChecksAHeightIsDecided(t *testing.T) {
	for first := range 2 { // with the first proposer, and without
		scenario(t, 13, func(c *cluster) {
			c.startSlow(c.members[first:], 50*time.Second)
			c.decide(1, time.Duration(1+first)*time.Minute)
		})
	}
}
