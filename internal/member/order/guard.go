package order

import (
	"sync/atomic"
	"time"
)

// mirrorsWait is how long the mirrors have to prove a later block, before the word of f + 1 peers, or of only some
// mirrors, is taken. It must end, since they may be dead.
const mirrorsWait = 20 * time.Second

// A Guard keeps a quorum that was restored by accident from deciding a sealed height again. A process gets *leave* to
// vote once others show that the height which it has entered was not sealed when it started. It forgets nothing
// while it runs, so the leave lasts through handovers, and all its services share one Guard. No function may block.
//
// Either its peers show that, or the operator's mirrors do. A block is sealed only once q members have noted the next
// height, so any f + 1 include one of those. But it may lie, or have been misled by its own mirrors, so this member's
// have their chance first. Only q peers give leave at once, since they could decide the height without it.
type Guard struct {
	// Missing says what the mirrors have yet to show, or nothing once they give leave. It is told whether they have had
	// their chance. It is nil if the operator has named none, and so does without the guard.
	Missing func(waited bool) string
	// Certified returns the newest height that anybody has proved to be certified.
	Certified func() uint64
	// HandsOver reports whether a height may be the last of its committee.
	HandsOver func(height uint64) bool

	leave atomic.Uint64             // the height at which the process got it, or zero
	heard atomic.Pointer[time.Time] // when it first heard its peers; until then its network may have been down
}

// Waits reports whether the process needs leave to vote, and has yet to get it.
func (g *Guard) Waits() bool { return g.Missing != nil && g.leave.Load() == 0 }

// HearsPeers begins the mirrors' chance. A newcomer calls it before it has a seat, to spare its first height that.
func (g *Guard) HearsPeers() { g.heard.CompareAndSwap(nil, new(time.Now())) }

func (g *Guard) hasWaited() bool { return time.Since(*g.heard.Load()) >= mirrorsWait }

// HeldUp says what a member that has heard its peers waits for from its mirrors, if anything.
func (g *Guard) HeldUp() string {
	if !g.Waits() || g.heard.Load() == nil {
		return ""
	}
	return g.Missing(g.hasWaited())
}

// passesGuard reports whether the member may vote, as far as its guard goes. Ask only once it hears its peers.
func (s *Service) passesGuard(height uint64) bool {
	g := s.Guard
	if !g.Waits() {
		return true
	}
	g.HearsPeers()
	missing, peers, needed := g.HeldUp(), s.peersFor(height), s.Committee.Quorum()
	if g.hasWaited() {
		needed = s.Committee.Faults() + 1
	}
	// A proof outweighs anybody's word. It is read last, so that it includes what the mirrors have shown.
	if byPeers := peers >= needed; (missing == "" || byPeers) && g.Certified() <= height {
		g.leave.Store(height)
		s.Log.Info("this member may vote, since nobody shows a newer block", "height", height, "by_peers", byPeers)
	} else if time.Since(s.poll.began) > askAgainAfter && s.poll.complained.Ready(time.Now(), pollLasts) {
		s.Log.Warn("in case its disk is old, this member waits for members that vote, or for its restore-from mirrors",
			"height", height, "members_that_show_no_newer_block", peers, "needed", needed, "mirrors", missing)
	}
	return !g.Waits()
}

// peersFor counts the peers that would know if a height had been sealed, and do not.
func (s *Service) peersFor(height uint64) (count int) {
	if s.Guard.HandsOver(height) { // other members note the next height, so these must show that this one had no value
		height--
	}
	for member, first := range s.poll.first {
		if first.speaksFor(height) || s.poll.proved[member].speaksFor(height) {
			count++
		}
	}
	return count
}

// speaksFor reports whether a peer has noted no later height, in any of its lives. An old record may lack notes up to
// the height of its leave. A peer that tells of no leave has no guard or an earlier release, and must have a proof.
func (a answer) speaksFor(height uint64) bool {
	return (a.leave != 0 || a.proved) && max(a.noted, a.leave) <= height
}
