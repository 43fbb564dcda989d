package member

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// isKept reports whether some keys are spent, and must stay all the same.
func (s *Services) isKept(set keys.Set) bool { return s.isSpent(set) && s.awaitsWitnesses(set) }

// awaitsWitnesses reports whether some keys have lost their seat by a handover that may be forged. Witnesses are peers
// that show that very handover. They are needed since a list of peers names leavers and newcomers too, so that too few
// of it may ever answer to confirm the whole lineage.
func (s *Services) awaitsWitnesses(set keys.Set) bool {
	retired := s.lastCommitteeOf(set)
	if retired == nil || retired == s.Chain.Newest() || !s.mayBeInDoubt() {
		return false
	}
	noted, _ := os.ReadFile(s.witnessedPath()) // if it is lost, the member only asks again
	return !slices.ContainsFunc(s.Chain.Committees()[retired.Number+1:], func(c *spec.Committee) bool {
		return c.ID().String() == string(noted)
	})
}

// witnessedPath holds the ID of the newest committee whose handover was witnessed, which covers all before it.
// It lies beside the keys, since the witnesses may have left by the time that the data folder is lost.
func (s *Services) witnessedPath() string { return filepath.Join(s.keyFolder.dir, "witnessed") }

// lastCommitteeOf returns the newest committee in which some keys have a seat, or nil.
func (s *Services) lastCommitteeOf(set keys.Set) *spec.Committee {
	for _, c := range slices.Backward(s.Chain.Committees()) {
		if _, seated := set.SeatIn(c); seated {
			return c
		}
	}
	return nil
}

// callForWitnesses asks as soon as a handover is known, while its leavers still run, unless calls are under way.
func (s *Services) callForWitnesses(ctx context.Context, g *errgroup.Group) {
	for _, set := range s.roster.Sets() {
		if s.awaitsWitnesses(set) && s.seeksWitnesses.CompareAndSwap(false, true) {
			g.Go(func() error {
				defer s.seeksWitnesses.Store(false)
				s.hearWitnesses(ctx, s.lastCommitteeOf(set))
				return nil
			})
		}
	}
}

// hearWitnesses calls everybody until enough have shown a committee's handover, or the lineage is confirmed.
func (s *Services) hearWitnesses(ctx context.Context, retired *spec.Committee) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	names := s.contacts()
	needed := witnessesNeeded(s.Chain, len(names))
	var mu sync.Mutex
	var shownBy []string
	witnessed := false
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() {
			if !s.awaitWitness(ctx, name, retired) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			shownBy = append(shownBy, name)
			if s.machines.count(shownBy) >= needed {
				witnessed = true
				stop()
			}
		})
	}
	calls.Wait()
	if !witnessed {
		return
	}
	id := s.Chain.Committee(retired.Number + 1).ID()
	if err := durable.Replace(s.witnessedPath(), []byte(id.String()), 0o644); err != nil {
		s.Log.Warn("a witnessed handover cannot be noted, so old node keys are kept", "error", err)
	}
}

// witnessesNeeded is f + 1 besides the member itself, which its list names too. A forged committee can be as small as
// the thief likes, so f is that of the largest. And the true one may have grown since, which only the list can tell.
func witnessesNeeded(chain *spec.Chain, listed int) int {
	faults := spec.Faults(listed)
	for _, c := range chain.Committees() {
		faults = max(faults, c.Faults())
	}
	return faults + 2
}

// awaitWitness calls a peer until it shows the handover that this member holds. One that is behind shows nothing.
func (s *Services) awaitWitness(ctx context.Context, name string, retired *spec.Committee) bool {
	backoff := delay.Backoff{Min: time.Second, Max: 5 * time.Second}
	for s.mayBeInDoubt() {
		page, _ := s.callForHandovers(ctx, name, retired.Number)
		if len(page) > 0 && page[0].Header.Committee == retired.ID() && s.Chain.Knows(page[0]) {
			return true
		}
		if !delay.Sleep(ctx, backoff.Next()) {
			break
		}
	}
	return false
}
