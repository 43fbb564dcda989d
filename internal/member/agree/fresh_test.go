package agree

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// Member 0 makes the block, and takes the dealings of 1 and 2. Member 3's come too late.
func TestOnlyABlockWithADealingOfThisProcessMakesTheNextHeightFresh(t *testing.T) {
	c := newCluster(t, four(), 1)
	restarted := false
	c.tamper = func(from, _ int, m wire.Message) wire.Message {
		if _, dealt := m.(*wire.Dealings); dealt && from == 3 {
			return nil
		}
		if _, block := m.(*wire.Candidate); block && !restarted {
			restarted = true
			c.members[2].restart() // its dealing is now an earlier process's
		}
		return m
	}
	c.finish(time.Minute)
	for id, want := range []uint64{2, 2, 0, 0} {
		if got := c.members[id].fresh; got != want {
			t.Errorf("member %d was told that height %d is fresh", id, got)
		}
	}
}
