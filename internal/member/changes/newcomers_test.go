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
	"tallyglass.example/tallyglass/internal/testkit/known"
)

func TestANewcomerCountsOnlyWhileItAnswersCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := chaintest.New(1, 7, spec.Params{})
		w := newWorld(net.AtGenesis())
		w.Contacts = func() []string { return []string{"yves", "zoe"} }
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
			if time.Sleep(answerLasts + tick); w.SeemsToRun("zoe") != runs || w.SeemsToRun("yves") {
				t.Errorf("zoe's running is %v, and she counts: %v; yves never ran, and counts: %v",
					runs, w.SeemsToRun("zoe"), w.SeemsToRun("yves"))
			}
		}
	})
}

func TestANewcomerWithoutAnAddressDoesNotCountUnlessItRuns(t *testing.T) {
	if known.Bug(t, "C2", "counts though it has never run") {
		return
	}
	w := newWorld(chaintest.New(1, 7, spec.Params{}).AtGenesis())
	w.Contacts = func() []string { return nil }
	if w.SeemsToRun("zoe") {
		t.Error("a newcomer counts though it has never run")
	}
}
