package monitor

import (
	"testing"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAMemberWithoutRoundsDoesNotReportOnCommitteesThatAreOver(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1, LookaheadMS: 4000, BlocksPerTerm: 1})
	for height := uint64(1); height <= 12; height++ {
		net.Change(height, spec.Changes{Renewals: net.Renew(height, 3)})
	}
	mon := &Monitor{Config: Config{Chain: net.Chain, Roster: roster.New(keys.Set{Private: net.Keys[0]})}}
	// Block 12 was begun when round 10 was open, and committee k opens round k + 1.
	if seats := mon.seats(0); len(seats) != 3 || seats[0].Number != 10 {
		t.Errorf("it reports on %d committees, from number %d", len(seats), seats[0].Number)
	}
}
