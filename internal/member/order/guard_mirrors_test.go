package order

import (
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// startBesideASilentMirror starts four members, of which only the first has guests. Those answer, but a mirror that is
// no guest does not. The network is down for an hour.
func (c *cluster) startBesideASilentMirror(certified *atomic.Uint64) *Guard {
	c.dropWhen(func(int, int, wire.Message) bool { return true })
	c.restartGuarded(mirrorIsDead, 1, 2, 3)
	g := newTestGuard(mirrorAnswers)
	g.Missing = func(waited bool) string { return map[bool]string{false: "its other mirror"}[waited] }
	g.Certified, c.members[0].guard = certified.Load, g
	c.start(0)
	time.Sleep(time.Hour)
	return g
}

// A restored machine may be up long before its network is. Its peers and its mirrors then become reachable together.
func TestTheMirrorsChanceBeginsWhenTheMemberHearsItsPeers(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		g := c.startBesideASilentMirror(new(atomic.Uint64))
		if g.HeldUp() != "" {
			t.Error("it is said to wait for its mirror before it has heard its peers")
		}
		c.dropWhen(nil)
		if time.Sleep(mirrorsWait - time.Second); g.HeldUp() == "" {
			t.Error("the wait was spent while nobody could be reached")
		}
		if time.Sleep(5 * time.Second); g.Waits() {
			t.Error("a dead mirror that is no guest still holds it up")
		}
	})
}

func TestAProofOutweighsTheGuests(t *testing.T) {
	for certified, waits := range map[uint64]bool{1: false, 2: true} {
		scenario(t, 4, func(c *cluster) {
			var proved atomic.Uint64
			proved.Store(certified)
			g := c.startBesideASilentMirror(&proved)
			c.dropWhen(nil)
			if time.Sleep(time.Minute); g.Waits() != waits {
				t.Errorf("height %d is certified, and it waits at height 1: %v", certified, !waits)
			}
		})
	}
}

func TestANewcomerWaitsForADeadMirrorBeforeItsFirstHeight(t *testing.T) {
	scenario(t, 4, func(c *cluster) {
		g := c.startBesideASilentMirror(new(atomic.Uint64))
		g.HearsPeers()
		time.Sleep(mirrorsWait)
		c.dropWhen(nil)
		if time.Sleep(5 * time.Second); g.Waits() {
			t.Error("it waits a second time")
		}
	})
}
