package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
)

// owedTries is how many sponsors may fail a sound slip once the faults are over. Each must lose a message to do so.
const owedTries = 6

// offices bring slips all through a schedule. Like the organisers, they choose by a source of their own.
type offices struct {
	whims    *rand.Rand
	askedAt  time.Time
	slips    map[spec.Hash]spec.Slip
	signedBy map[*process][]spec.Slip
	marked   map[spec.Slip]bool
}

func newOffices(seed uint64) offices {
	return offices{
		whims: rand.New(rand.NewPCG(seed, 1<<40)),
		slips: map[spec.Hash]spec.Slip{}, signedBy: map[*process][]spec.Slip{}, marked: map[spec.Slip]bool{},
	}
}

func (s *simulation) newSlip(organiser string, round, first uint64) spec.SignedSlip {
	slip := s.Slip(organiser, round, first)
	s.slips[slip.Hash(s.Hash())] = slip.Slip
	return slip
}

// bringSlips acts once in each block's time, for a crook who picks rounds and numbers that often clash.
// It sends each slip straight to the signers too, as a colluding sponsor would, so that no desk's check shields them.
func (s *simulation) bringSlips() {
	up := where(s.machines, func(m *machine) bool { return m.process != nil && !m.ghost && !m.paused && !m.release.old })
	if time.Since(s.askedAt) < s.span() || len(up) == 0 {
		return
	}
	s.askedAt = time.Now()
	slip := func(ahead uint64) spec.SignedSlip {
		round := max(1, s.RoundAt(time.Now())+ahead)
		return s.newSlip("crook", round, 10*(round+oneOf[uint64](s.whims, 2, 2, 1, 0)))
	}
	s.sponsor(oneOf(s.whims, up...).process, slip(2+s.whims.Uint64N(2)))
	from := oneOf(s.whims, up...).process
	want := &wire.WantSignatures{Slips: slices.Concat(slip(s.whims.Uint64N(2)).Bytes(), slip(2).Bytes())}
	for peer := range len(s.machines) {
		s.send(from, want, peer)
	}
}

func (s *simulation) sponsor(p *process, slip spec.SignedSlip) {
	go func() {
		postmark, err := p.services.Postmark(slip)
		s.mu.Lock()
		defer s.mu.Unlock()
		if err != nil {
			return
		}
		s.inspectLineage(p)
		if err := s.lineage.CheckPostmark(slip.Slip, postmark); err != nil {
			s.fail(wrongPostmark, "%v gave a postmark for round %d: %v", p, slip.Round, err)
		}
		s.marked[slip.Slip] = true
		s.result.Counts["postmarks"]++
		if s.lineage.CommitteeOfRound(slip.Round) != s.lineage.CommitteeOfRound(max(1, s.RoundAt(time.Now()))) {
			s.result.Counts["postmarks across a handover"]++
		}
	}()
}

// checkSlipSignatures allows a signature only while the round is sealed and over a period off, and the process has let no share
// of it go, and only if the numbers of all that the process has signed rise with their rounds.
func (s *simulation) checkSlipSignatures(p *process, m *wire.SlipSignatures) {
	for _, signed := range m.Signatures {
		slip := s.slips[signed.Slip]
		s.checkSealed(p, slip.Round)
		if slip.Round <= p.letGo {
			s.fail(lateSlip, "%v signed a slip for round %d, whose share it had let go", p, slip.Round)
		} else if ahead := s.Due(slip.Round).Sub(p.now()); ahead <= s.Period() {
			s.fail(lateSlip, "%v signed a slip for round %d only %v before it was due", p, slip.Round, ahead)
		}
		for _, other := range s.signedBy[p] {
			rises := other.Round < slip.Round && other.End() <= slip.First || other.Round > slip.Round && other.First >= slip.End()
			if other.Organiser == slip.Organiser && other != slip && !rises {
				s.fail(doubleSlip, "%v signed both %+v and %+v", p, other, slip)
			}
		}
		s.signedBy[p] = append(s.signedBy[p], slip)
		s.result.Counts["slips signed"]++
	}
}

// spoilSignatures returns what a colluder that lies sends a sponsor.
func spoilSignatures(m *wire.SlipSignatures) *wire.SlipSignatures {
	lie := &wire.SlipSignatures{Signatures: slices.Clone(m.Signatures)}
	for i := range lie.Signatures {
		lie.Signatures[i].Signature[0] ^= 0x20 // which negates the point
	}
	return lie
}

// owePostmark demands one of the honest members, once they have recovered, if a quorum of them has this release.
func (s *simulation) owePostmark() {
	for try := range owedTries {
		var able []*machine
		var round uint64
		// The shortest lookaheads seal no round soon enough.
		possible := s.runUntil(s.span(), func() bool {
			round = s.RoundAt(time.Now().Add(time.Second)) + 2
			able = where(s.honest, func(m *machine) bool {
				return m.process != nil && !m.release.old && s.RoundsThrough(m.process.services.Store().Head().Sealed) >= round
			})
			return len(able) >= s.Quorum() && s.lineage.CommitteeOfRound(round) == s.deciding
		})
		if !possible {
			return
		}
		slip := s.newSlip(fmt.Sprint("honest ", try), round, 0)
		s.sponsor(oneOf(s.whims, able...).process, slip)
		if s.runUntil(slips.Patience, func() bool { return s.marked[slip.Slip] }) {
			s.note("owed postmark given")
			return
		}
	}
	s.fail(noPostmark, "%d sound slips in a row got none", owedTries)
}
