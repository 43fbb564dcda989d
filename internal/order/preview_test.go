package order

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/wire"
)

// ahead has the members enter a height whose preview is a second away, and returns it.
func (c *cluster) ahead() uint64 {
	s := schedule.Of(c.Chain)
	height := s.HeightOf(s.EpochOf(s.RoundAt(time.Now().Add(s.Lookahead() + 2*s.Span()))))
	time.Sleep(time.Until(s.Preview(height)) - time.Second)
	c.enter(height)
	return height
}

func TestTheFirstBlockIsCheckedBeforeAnybodyVotes(t *testing.T) {
	scenario(t, 13, func(c *cluster) {
		s, height := schedule.Of(c.Chain), c.ahead()
		checked := map[int]time.Time{}
		for _, m := range c.members {
			m.check = func([]byte) error {
				c.locked(func() {
					if checked[m.id].IsZero() {
						checked[m.id] = time.Now()
					}
				})
				return nil
			}
			m.start()
		}
		c.dropWhen(func(from, _ int, m wire.Message) bool {
			_, votes := m.(*wire.Vote)
			if _, proposes := m.(*wire.Proposal); votes && time.Now().Before(s.Start(height)) || proposes && time.Now().Before(s.Preview(height)) {
				t.Errorf("member %d sent a %T too early", from, m)
			}
			return false
		})
		c.decide(height, time.Until(s.Start(height))+time.Second)
		c.locked(func() {
			early := 0
			for _, at := range checked {
				if at.Before(s.Start(height)) {
					early++
				}
			}
			if early < len(c.members)/2 {
				t.Errorf("only %d members checked ahead", early)
			}
		})
	})
}

// Exactly a quorum is up, and two of it forget the preview: the proposer, which may not sign again, and another.
func TestRestartsAfterThePreviewDoNotWasteTheFirstTurn(t *testing.T) {
	scenario(t, 13, func(c *cluster) {
		s, height := schedule.Of(c.Chain), c.ahead()
		for turn := range c.Quorum() {
			c.start(s.Proposer(height, turn))
		}
		time.Sleep(time.Until(s.Start(height)) - 100*time.Millisecond)
		first, other := c.members[s.Proposer(height, 0)], c.members[s.Proposer(height, 1)]
		first.crash()
		other.crash()
		other.wipe()
		c.start(first.id, other.id)
		if got := c.decide(height, time.Minute); !strings.HasSuffix(got, fmt.Sprintf(" by %d, start 1", first.id)) {
			t.Errorf("%q was decided", got)
		}
	})
}

func TestALostPreviewIsSentAgain(t *testing.T) {
	scenario(t, 13, func(c *cluster) {
		s, height := schedule.Of(c.Chain), c.ahead()
		fetched := 0
		c.dropWhen(func(_, _ int, m wire.Message) bool {
			if _, ok := m.(*wire.Block); ok && time.Now().Before(s.Start(height)) {
				fetched++
			}
			return time.Since(s.Preview(height)).Abs() < 100*time.Millisecond
		})
		for turn := range c.Quorum() {
			c.start(s.Proposer(height, turn))
		}
		c.decide(height, time.Until(s.Start(height))+time.Second)
		c.locked(func() {
			if fetched == 0 {
				t.Error("nobody fetched the block before the start")
			}
		})
	})
}

// The cluster fails the test if the proposer signs a second block.
func TestAPreviewExposesAnOldRecord(t *testing.T) {
	scenario(t, 13, func(c *cluster) {
		s, height := schedule.Of(c.Chain), c.ahead()
		first := c.members[s.Proposer(height, 0)]
		old := chaintest.Must(os.ReadFile(first.record))
		for _, m := range c.members {
			m.start()
		}
		time.Sleep(time.Until(s.Preview(height)) + 200*time.Millisecond)
		first.crash()
		if err := os.WriteFile(first.record, old, 0o600); err != nil {
			t.Fatal(err)
		}
		first.start()
		c.decide(height, time.Minute)
	})
}
