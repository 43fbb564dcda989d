package beacon_test

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestTheLookaheadFollowsAMotion(t *testing.T) {
	n := chaintest.New(5, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	motion := n.Move(nil, nil)
	motion.LookaheadMS = 800_000
	n.Change(2, spec.Changes{Motion: n.Approve(motion)})
	chain := n.Reader()
	chaintest.Must(0, chain.VerifyLineage(n.LineageJSON(1, true)))
	if got := chain.Lookahead(); got != 800*time.Second {
		t.Errorf("the lookahead is 800 s, and the chain says %v", got)
	}
}
