package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/status"
)

const (
	// haltAfter is how long a sound network may go without a new block.
	haltAfter = 2 * time.Minute
	// recoverWithin is how long members have, after the faults, to be well again.
	recoverWithin = 10 * time.Minute
	// Operators look at the status this often, and doubt the members' claims after this long without a block.
	lookEvery  = 10 * time.Second
	doubtAfter = 40 * time.Second
)

// mend brings every member back, with its disk as it is, on a sound network.
func (s *simulation) mend() {
	s.tell("mended")
	s.weather, s.mendedAt = s.calm, time.Now()
	for _, m := range s.machines {
		if m.side != 0 {
			m.side, m.joinedAt = 0, time.Now()
		}
		m.paused, m.deafTo = false, nil
		m.skew.Store(0)
	}
	s.releaseHeld()
	s.startAll()
}

// endFaults leaves only the colluders, which either go on as they were or fall silent for good.
func (s *simulation) endFaults() {
	s.mend()
	if s.chance(0.5) {
		s.stopColluders()
	}
	s.scrub()
}

func (s *simulation) stopColluders() {
	for _, m := range s.machines {
		if m.tactics != nil && m.process != nil {
			s.note("colluder leaves", m)
			s.stop(m)
		}
	}
}

// pollsNeedColluders reports whether too few honest members have records for another to rebuild its
// own. More than f are then still faulty, and colluders can keep it so by voting and ignoring polls.
func (s *simulation) pollsNeedColluders() bool {
	return s.script != covered && len(s.honest)-len(s.withoutRecords()) <= 2*s.faults()
}

func (s *simulation) withoutRecords() []*machine {
	hasRecord := func(m *machine) bool { return m.process.services.Condition().HasRecord }
	return slices.DeleteFunc(slices.Clone(s.honest), hasRecord)
}

// scrub stands in for the stores' own, which may rest for minutes.
func (s *simulation) scrub() {
	for _, m := range s.running() {
		if p := m.process; p != nil { // or it has just left
			s.unlocked(func() { must(p.services.Store().Scrub(context.Background())) })
		}
	}
}

// callOperators lets operators act in the midst of the faults, so that resumed records meet faults too.
func (s *simulation) callOperators() {
	s.mend()
	s.runFor(lookEvery)
	s.followGuide(false)
}

// followGuide does what docs/RUNBOOK.md says about lost signing records, and nothing
// else. Operators go by a member's status, or if they doubt it, by what they tell each other.
func (s *simulation) followGuide(ignoreClaims bool) {
	if s.script == covered || !s.lostRecords {
		return
	}
	var report *status.Report
	viewer := oneOf(s.random, s.honest...).process
	s.unlocked(func() { report = viewer.services.Report() })
	var height uint64
	for _, m := range s.honest {
		height = max(height, m.process.services.Condition().Certified+1)
	}
	candidates := s.withoutRecords()
	needed := s.Quorum() - (len(s.honest) - len(candidates))
	if !ignoreClaims {
		a := report.Agreement
		if a.Resume == nil || a.Height != height {
			return
		}
		if a.Resume.Needed > needed && s.colluders == 0 {
			s.complain(badAdvice, "%d resumes would do, but %v says:\n%s", needed, viewer, report.Table())
		}
		needed = a.Resume.Needed
	}
	candidates = slices.DeleteFunc(candidates, func(m *machine) bool { return !s.mayResume(m, height) })
	for _, m := range someOf(s.random, max(0, needed), candidates) {
		s.note("resume", m, "at height", height)
		must(signstate.Resume(s.recordAt(m, height), height))
		s.resumed.add(height, m.member)
	}
}

// mayResume makes the checks that "tallyglass resume" makes of its own member.
func (s *simulation) mayResume(m *machine, height uint64) bool {
	_, err := signstate.Load(s.recordAt(m, height))
	begun, _ := heightdir.Dir(m.path(heightsFolder)).Heights()
	workedOnLater := len(begun) > 0 && slices.Max(begun) > height
	return signstate.Lost(err) && !workedOnLater && m.process.services.Condition().Certified+1 == height
}

// awaitHeight runs until an honest member holds a height.
func (s *simulation) awaitHeight(height uint64) {
	s.await(func() bool { return s.certified >= height })
}

// awaitRecovery demands a block that was begun after the faults, and that every honest member is well.
func (s *simulation) awaitRecovery() {
	fresh := max(s.noted, s.certified) + 1
	s.await(func() bool { return s.certified >= fresh && !s.troubled() })
}

func (s *simulation) troubled() bool {
	return slices.ContainsFunc(s.honest, func(m *machine) bool { return s.trouble(m) != "" })
}

// await runs a mended network, with its operators, until something holds.
func (s *simulation) await(done func() bool) {
	began := time.Now()
	for !s.runUntil(lookEvery, done) {
		stalled := min(time.Since(s.certifiedAt), time.Since(began))
		switch {
		case stalled >= haltAfter && s.script == covered:
			s.fail(halt, "no block after height %d for %v: %s", s.certified, haltAfter, s.describe())
		case stalled >= haltAfter:
			s.fail(stuck, "no block after height %d for %v: %s", s.certified, haltAfter, s.describe())
		case time.Since(began) >= recoverWithin:
			s.fail(unrecovered, "after %v: %s", recoverWithin, s.describe())
		default:
			if stalled < doubtAfter && time.Since(began) >= 2*doubtAfter && s.pollsNeedColluders() {
				s.stopColluders()
			}
			s.followGuide(s.colluders > 0 && stalled >= doubtAfter)
		}
	}
}

// trouble says what keeps a member from being well, if anything.
func (s *simulation) trouble(m *machine) string {
	services := m.process.services
	switch c := services.Condition(); {
	case !c.Votes || s.votedAt[m.member].Before(s.mendedAt):
		return "does not vote"
	case c.Certified < s.certified || !c.Ready:
		return "lacks the newest block"
	case c.MissingRounds > 0:
		return "has holes"
	case services.Store().Head().Round < s.RoundAt(time.Now().Add(-time.Second)):
		return "is behind the schedule"
	}
	return ""
}

func (s *simulation) describe() string {
	var lines []string
	for _, m := range s.honest {
		services := m.process.services
		r, _ := signstate.Load(s.recordAt(m, s.certified+1))
		lines = append(lines, fmt.Sprintf("\n\t%v %s: round %d, %+v, last vote %v, noted %d, abstains through %d",
			m, s.trouble(m), services.Store().Head().Round, services.Condition(), r.Last, r.Noted, r.Abstain))
	}
	return strings.Join(lines, "")
}
