package agree

import (
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/wire"
)

// Member 0 has long claimed to be ahead, and never answers. That must not have
// used up member 3's eagerness by the time that honest members really are ahead.
func TestALiarDoesNotSlowCatchingUp(t *testing.T) {
	for seed := range uint64(6) {
		s := newSim(t, four(), seed)
		s.last = 1
		s.finish()
		s.tamper = func(wire.Message) wire.Message { return nil }
		behind := s.members[3]
		behind.wipe()
		behind.survive(behind.machine.Receive(0, &wire.Status{Certified: 100}))
		for range 100 + seed {
			s.now = s.now.Add(tick)
			behind.survive(behind.machine.Advance(s.now))
		}
		s.flying = nil
		behind.survive(behind.machine.Receive(1, &wire.Status{Certified: 1}))
		began := s.now
		if s.finish(); s.now.Sub(began) > time.Second {
			t.Errorf("seed %d: catching up took %v", seed, s.now.Sub(began))
		}
	}
}
