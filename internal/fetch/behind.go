package fetch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/upstream"
)

// serversWait is how long a member that could vote lets its other servers hold that up, once one has answered.
// They are not trusted, and all operators may have named the same one, so it must end.
const serversWait = 20 * time.Second

// Behind reports whether a member's servers have shown that a height is decided, or may yet. It is true until one
// has answered that has followed the chain to its end, or all have caught up and not all are blank. Call it once the
// member hears its peers, since its network may be down until then.
//
// If a quorum's disks are all restored by accident, no member is left to tell them so. They would
// decide old heights again in less time than it takes to fetch the newest block from a mirror.
func (f *Fetcher) Behind(height uint64) bool {
	if len(f.Servers) == 0 {
		return false
	}
	heardAll := f.HearsPeers() // first, so that the height includes what they have shown
	known := f.KnownHeight()
	// The newest height may need this member's vote after all, if only colluders hold its block.
	return height < known || (f.awaitsServers() && (height == known || !heardAll))
}

// HearsPeers begins the wait for the other servers, or begins it again if none counts yet. It reports whether all
// have answered. A newcomer calls it before it has a seat, so that its first height need not wait.
func (f *Fetcher) HearsPeers() (heardAll bool) {
	counting := int(f.copied.Load())
	telling := counting + int(f.lagging.Load())
	blanks := int(f.blanks.Load())
	heardAll = telling+blanks >= len(f.Servers) && (telling > 0 || blanks == 0)
	if (counting == 0 && !heardAll) || f.waitBegan.Load() == nil {
		f.waitBegan.Store(new(time.Now()))
	}
	return heardAll
}

// A standing is what a server's word on where the chain ends is worth to a member.
type standing int

const (
	unheard standing = iota // it has failed, is catching up, or knows of more than it shows
	blank                   // it has followed nothing, and so may only echo restored members
	lagging                 // it counts only together with all the others
	level                   // it has followed the chain to its end
)

// promote counts a server under a better standing than it had. [Fetcher.HearsPeers] reads the counts from the best
// down, and so never counts a server twice.
func (f *Fetcher) promote(from, to standing) {
	counts := [...]*atomic.Int32{blank: &f.blanks, lagging: &f.lagging, level: &f.copied}
	if from != unheard {
		counts[from].Add(-1)
	}
	counts[to].Add(1)
}

// copyAndWeigh is [Fetcher.CopyNewest], and also returns the server's standing. A mirror that has only caught up may
// have done so from restored members, so it must have followed the newest block, or the one
// before: the last may have been on its way when all lost power. One that followed a later block has lost its store.
func (f *Fetcher) copyAndWeigh(ctx context.Context, s *upstream.Server) (standing, error) {
	if f.Member == nil {
		return level, f.CopyNewest(ctx, s)
	}
	// This comes first, so that the copy is of a server that has caught up.
	followed, failure := s.Followed(ctx, f.Chain)
	refusal, refused := errors.AsType[*upstream.Refusal](failure)
	holdsNone := refused && refusal.NotYet
	if err := f.CopyNewest(ctx, s); err != nil || (failure != nil && !refused) {
		return unheard, err
	}
	switch known := f.KnownHeight(); {
	case known < followed, refused && !holdsNone && known > 1: // before the first seal, none can catch up
		return unheard, nil
	case followed > api.FollowedUnknown && known <= followed+1, holdsNone && f.Hearings.Now().Before(f.Chain.Due(1)):
		return level, nil
	case followed == 0 && f.Store.Head().Round > 0: // on a chain that has yet to begin, there was nothing to follow
		return blank, nil
	}
	return lagging, nil
}

// HoldsUp reports whether the servers are why a member that has heard its peers does not vote yet.
func (f *Fetcher) HoldsUp() bool {
	return f.waitBegan.Load() != nil && f.Behind(f.Store.Head().Certified+1)
}

// awaitsServers reports whether a member's wait for its servers is under way, or still to come.
func (f *Fetcher) awaitsServers() bool {
	began := f.waitBegan.Load()
	return f.Member != nil && (began == nil || time.Since(*began) < serversWait)
}

// retryAfter shortens the pause before a server is tried again, if the member's first vote waits for it.
func (f *Fetcher) retryAfter(pause time.Duration) time.Duration {
	if f.awaitsServers() {
		return min(pause, maxPause)
	}
	return pause
}
