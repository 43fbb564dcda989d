package fetch

import "time"

// serversWait is how long a member that starts lets its servers hold its first vote up.
// They are not trusted, and all operators may have named the same one, so it must end.
const serversWait = 20 * time.Second

// Behind reports whether a member's servers have shown that a height is decided, or may yet.
//
// If a quorum's disks are all restored by accident, no member is left to tell them so. They would
// decide old heights again in less time than it takes to fetch the newest block from a mirror.
func (f *Fetcher) Behind(height uint64) bool {
	if len(f.Servers) == 0 {
		return false
	}
	// The newest height may need this member's vote after all, if only colluders hold its block.
	known, waiting := f.knownHeight(), time.Since(f.began) < serversWait
	return height < known || (waiting && (height == known || int(f.copied.Load()) < len(f.Servers)))
}
