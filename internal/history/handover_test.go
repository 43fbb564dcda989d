package history

import (
	"errors"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// changingStore holds six blocks of a chain whose committee goes from 7 members to 9, and then to 6.
func changingStore(t *testing.T) (*chaintest.Network, *Checker) {
	net := chaintest.Changing(1, spec.Params{EpochsPerBlock: 2})
	return net, emptyStore(t, net.AtGenesis()).fill(t, net, 6, 0)
}

func TestOneAnswerMayHoldRecordsOfSeveralSizes(t *testing.T) {
	_, k := changingStore(t)
	for _, part := range []Part{Seals, Commitments, Shares} {
		a := k.read(part, 1, 99)
		records, _ := a.Split(k.Chain)
		mixed := slices.ContainsFunc(records, func(r []byte) bool { return len(r) != len(records[0]) })
		if _, err := k.Check(a); err != nil || a.First != 1 || !mixed {
			t.Errorf("%s: %d records from %d gave %v", part, len(records), a.First, err)
		}
	}
}

// The member would leave the height, and with it the only place that says who the next committee is.
func TestABlockIsNotTakenWithoutItsHandover(t *testing.T) {
	net, full := changingStore(t)
	for height := uint64(1); height <= 6; height++ {
		a, k := full.read(Blocks, height, height+1), &Checker{Chain: net.AtGenesis(), Store: full.Store}
		for _, handover := range net.Handovers(1) {
			if net.HeightOf(handover.Header.Epoch) > height {
				break
			}
			if _, err := k.Check(a); !errors.Is(err, spec.ErrUnknownCommittee) || a.Reaches(k.Chain) == nil {
				t.Errorf("height %d, knowing committee %d: got %v", height, k.Chain.Newest().Number, err)
			}
			chaintest.Must(0, k.Chain.Extend(handover))
		}
		if _, err := k.Check(a); err != nil || a.Reaches(k.Chain) != nil {
			t.Errorf("height %d, with its lineage: got %v", height, err)
		}
	}
}
