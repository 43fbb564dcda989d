package sim

import (
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// headStart is the limit that docs/PROTOCOL.md states. It is not taken from the product, so that a longer one fails.
func (s *simulation) headStart() time.Duration { return min(200*time.Millisecond, s.Period()/2) }

// couldOpen reports whether what honest members have sent lets anybody open a round, with the colluders'
// help. That takes q plain shares, or else q early ones under one key and 2q − n plain ones.
func (s *simulation) couldOpen(c *spec.Committee, round uint64) bool {
	plain, early := len(s.released[round])+s.colludersIn(c), 0
	for _, underKey := range s.releasedEarly {
		early = max(early, len(underKey[round])+s.colludersIn(c))
	}
	return plain >= c.Quorum() || (early >= c.Quorum() && plain >= 2*c.Quorum()-c.Size())
}

// checkEarlyShare allows an early share only in the head start by its sender's clock, whatever others have sent.
// Its round must be sealed, and must be the oldest that nobody could open.
func (s *simulation) checkEarlyShare(p *process, round uint64, key [32]byte) {
	s.checkSealed(p, round)
	if ahead := s.Due(round).Sub(p.now()); ahead <= 0 || ahead > s.headStart() {
		s.fail(earlyShare, "%v sent an early share of round %d %v before it was due", p, round, ahead)
	}
	if round > 1 && !s.couldOpen(s.lineage.CommitteeOfRound(round-1), round-1) {
		s.fail(earlyShare, "%v sent an early share of round %d before the one before could be opened", p, round)
	}
	if s.releasedEarly[key] == nil {
		s.releasedEarly[key] = memberSets{}
	}
	s.releasedEarly[key].add(round, p.member)
	s.result.Counts["early shares"]++
}

// checkOpened is told of a round when anybody first holds it. With the checks on each share that leaves,
// it shows that no round is known before it is due, if the honest members' clocks are right.
func (s *simulation) checkOpened(p *process, round uint64) {
	c := s.lineage.CommitteeOfRound(round)
	if !s.couldOpen(c, round) {
		s.fail(earlyShare, "%v holds round %d, of which too few shares have left", p, round)
	}
	if len(s.released[round])+s.colludersIn(c) < c.Quorum() {
		s.result.Counts["rounds known from fewer than q plain shares"]++
	}
}
