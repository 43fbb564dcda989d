package reveal

import (
	"testing"
	"testing/synctest"
	"time"
)

// A mirror's standby has no reader. Its lag is the mirror's in the round in which the chosen upstreams freeze.
func TestAMemberFarFromTheOthersNeedsNoOpener(t *testing.T) {
	const round = 6
	for _, c := range []struct {
		far    int
		active bool
	}{{0, false}, {3, false}, {4, true}} { // f is 3
		s := ten(t)
		standby := s.quietIn(round-1, round)
		standby.machine.NoteFarPeers(c.far)
		standby.step()
		s.betweenRounds(round - 1)
		s.members[0].pause()
		s.betweenRounds(round)
		if lag := standby.openedAt[round-1].Sub(s.Due(round)); (lag <= s.maxDelay) != c.active {
			t.Errorf("with %d far peers, the round took %v, where a trip takes up to %v", c.far, lag, s.maxDelay)
		}
	}
}

func TestAServiceIsActiveForAsLongAsItsPeersAreFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		const last = troubleRounds + 4
		near := c.Due(last)
		c.hosts[0].farPeers = func() int {
			if time.Now().Before(near) {
				return 2
			}
			return 1
		}
		c.startAll()
		c.justAfter(last)
		if far, other := c.hosts[0].service.Active(), c.hosts[1].service.Active(); !far || other {
			t.Errorf("the far member is active: %v, and another: %v", far, other)
		}
		if c.justAfter(last + troubleRounds + 2); c.hosts[0].service.Active() {
			t.Error("it stays active")
		}
	})
}
