package fetch

import (
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// withLargeBlocks has blocks of 6 MB.
var withLargeBlocks = sync.OnceValue(func() *spec.Chain {
	return chaintest.New(1, 120, spec.Params{RoundsPerEpoch: 30, EpochsPerBlock: 30}).Chain
})

func TestABusyMemberIsNotBuriedInCopiesOfALargeBlock(t *testing.T) {
	s, asked := newSim(t, 1, 1000), 0
	s.machine = newMachine(Config{Chain: withLargeBlocks(), Member: s}, func(*request) { asked++ })
	s.fill()
	s.disk.certified--
	if s.wait(10 * time.Second); asked == 0 || asked > 3 {
		t.Errorf("it asked for %d copies in the 10 s that the first took", asked)
	}
}

func TestAMemberGetsTimeToFinishABlockByItself(t *testing.T) {
	small, big := large(), withLargeBlocks()
	for _, c := range []struct {
		name      string
		chain     *spec.Chain
		certified uint64
		ready     bool
		age       time.Duration
		waits     bool
	}{
		{"the first block", small, 0, false, claimGrace / 2, true},
		{"a member that returns", small, 5, false, 0, false},
		{"a small block", small, 5, true, claimGrace, false},
		{"a large block", big, 5, true, 10 * time.Second, true},
		{"a large block that was missed", big, 5, true, 20 * time.Second, false},
	} {
		m, now := newMachine(Config{Chain: c.chain}, nil), time.Unix(1e9, 0)
		m.view.certified, m.ready = c.certified, c.ready
		m.receiveHeight(1, c.certified+1, false, now)
		if waits := m.inGrace(m.peer(1), now.Add(c.age)); waits != c.waits {
			t.Errorf("%s: waiting is %v after %v", c.name, waits, c.age)
		}
	}
}
