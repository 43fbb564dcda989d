package fetch

import "time"

// serversWait is how long a member that could vote lets its other servers hold that up, once one has answered.
// They are not trusted, and all operators may have named the same one, so it must end.
const serversWait = 20 * time.Second

// Behind reports whether a member's servers have shown that a height is decided, or may yet. Until one of them
// has answered, it is true. Call it once the member hears its peers, since its network may be down until then.
//
// If a quorum's disks are all restored by accident, no member is left to tell them so. They would
// decide old heights again in less time than it takes to fetch the newest block from a mirror.
func (f *Fetcher) Behind(height uint64) bool {
	if len(f.Servers) == 0 {
		return false
	}
	heard := int(f.copied.Load()) // read first, so that the height includes what they have shown
	if heard == 0 || f.waitBegan.Load() == nil {
		f.waitBegan.Store(new(time.Now()))
	}
	known := f.knownHeight()
	// The newest height may need this member's vote after all, if only colluders hold its block.
	return height < known || (f.awaitsServers() && (height == known || heard < len(f.Servers)))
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
