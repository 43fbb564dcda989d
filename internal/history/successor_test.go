package history

import (
	"errors"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The newest handover is at height 5. A chain that halts there has no later block, so a hearing must do for that one.
func TestARetiredCommitteesBlockNeedsAHearingAndNeverComesAfterALaterOne(t *testing.T) {
	net, full := changingStore(t)
	k := emptyStore(t, net.AtGenesis())
	chaintest.Must(0, k.Store.PutHandovers(net.Handovers(1)...))
	block := func(height uint64) *Answer { return full.read(Blocks, height, height+1) }
	for _, step := range []struct {
		answer  *Answer
		hearing bool
		want    error
	}{
		{block(5), true, nil}, {block(5), false, nil}, {block(6), true, nil},
		{block(3), true, ErrUnlinked}, {full.read(Seals, 1, 3), true, ErrUnlinked}, {full.read(Seals, 1, 5), false, nil},
	} {
		first, err := k.NeedsHearing(step.answer)
		if (first != nil) != step.hearing || !errors.Is(err, step.want) || !errors.Is(k.take(step.answer), step.want) {
			t.Errorf("%v needs a hearing: %v (error: %v)", step.answer.Want, first != nil, err)
		}
	}
}
