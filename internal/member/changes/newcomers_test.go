package changes

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestANewcomerCountsOnlyWhileItAnswersCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := chaintest.New(1, 7, spec.Params{})
		w := newWorld(net.AtGenesis())
		var running atomic.Bool
		w.Call = func(_ context.Context, name string, _ wire.Message) (wire.Message, error) {
			if name != "zoe" || !running.Load() {
				return nil, errors.New("nobody listens")
			}
			return &wire.Lineage{}, nil
		}
		w.take(&wire.Request{Changes: spec.Changes{Motion: net.Move(nil, []string{"yves", "zoe"})}.Bytes()})
		go w.Run(t.Context())
		for _, runs := range []bool{false, true, false} {
			running.Store(runs)
			if time.Sleep(answerLasts + tick); w.Answers("zoe") != runs || w.Answers("yves") {
				t.Errorf("zoe's running is %v, and she counts: %v; yves never ran, and counts: %v",
					runs, w.Answers("zoe"), w.Answers("yves"))
			}
		}
	})
}
