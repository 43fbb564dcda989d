package reveal

import (
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/spec"
)

// progress is what takePart remembers for the notes of each round's phases.
type progress struct {
	released uint64    // the newest round whose share was noted
	inputAt  time.Time // when the machine last took up messages, or its own share
}

// wellFormed counts the shares that a message begins with. The machine drops
// whatever is no point and waits on, so that must not pass for a share in time.
func wellFormed(points []byte) (count int) {
	for ; count < min(len(points)/curve.WideG1Size, Pipeline); count++ {
		if _, err := curve.ParseWideG1(points[count*curve.WideG1Size:][:curve.WideG1Size]); err != nil {
			break
		}
	}
	return count
}

// advance is [Machine.Advance], and notes what that has done once it is done.
func (s *Service) advance(m *Machine, p *progress) (opened []spec.Opening, wake time.Time) {
	now, active := s.Now(), m.Active()
	opened, wake = m.Advance(now)
	first := m.Next() - uint64(len(opened))
	if m.released > p.released {
		s.Notes.Released(max(first, p.released+1), m.released, now, active)
		p.released, p.inputAt = m.released, now
	}
	if len(opened) > 0 {
		s.Notes.Checked(first, m.Next()-1, phases.Moment{At: p.inputAt}, "")
	}
	if len(opened) > 0 && m.unmasked >= first {
		s.Notes.Unmasked(m.unmasked)
		s.Unmasked.Add(1)
	}
	return opened, wake
}
