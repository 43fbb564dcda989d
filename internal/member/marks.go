package member

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// This file keeps those outcomes of hearings that must outlast a restart.

// A mark is an empty file that says how far the stored lineage can be trusted.
type mark string

const (
	contradicted mark = "contradicted" // it has proved to be false
	unconfirmed  mark = "unconfirmed"  // an earlier release has taken it on the word of too few
)

// pathsOf has a place beside each copy of the lineage, since either copy fills the other if that is emptied.
func (s *Services) pathsOf(m mark) []string {
	return []string{filepath.Join(s.Dir, string(m)), filepath.Join(s.pending("blocks"), string(m))}
}

// mayHaveMark takes a mark that cannot be looked up for one that is there.
func (s *Services) mayHaveMark(m mark) bool {
	return slices.ContainsFunc(s.pathsOf(m), func(path string) bool {
		marked, err := durable.Exists(path)
		return marked || err != nil
	})
}

func (s *Services) markContradicted() (err error) {
	for _, path := range s.pathsOf(contradicted) {
		err = errors.Join(err, durable.Replace(path, nil, 0o644))
	}
	return err
}

// IsMarkedAsForged reports whether a data folder holds the mark of a history that its member's peers have contradicted.
func IsMarkedAsForged(dir string) (bool, error) {
	return durable.Exists(filepath.Join(dir, string(contradicted)))
}

// checkNotContradicted keeps a member from serving a forged history again after a restart.
func (s *Services) checkNotContradicted() error {
	for _, path := range s.pathsOf(contradicted) {
		if marked, err := durable.Exists(path); err != nil {
			return err
		} else if marked {
			return s.contradiction()
		}
	}
	return nil
}

func (s *Services) contradiction() error {
	return fmt.Errorf("%w: more members than can collude prove another history than this one holds, so retired keys "+
		"have forged it; tell the other operators, empty both %s and %s, and start again",
		spec.ErrConflict, s.Dir, s.pending("blocks"))
}

// witnessedPath holds the ID of the newest committee that more peers have named, or passed, than can collude.
// It lies beside the keys, since those peers may have left by the time that the data folder is lost.
func (s *Services) witnessedPath() string { return filepath.Join(s.keyFolder.dir, "witnessed") }

// witnessed returns that committee. If its file is lost or unreadable, only the genesis is known to be true.
func (s *Services) witnessed() *spec.Committee {
	noted, _ := durable.Read(s.witnessedPath())
	id := strings.TrimSpace(string(noted))
	for _, c := range slices.Backward(s.Chain.Committees()) {
		if c.ID().String() == id {
			return c
		}
	}
	return s.Chain.Committee(0)
}

// awaitsWitnesses reports whether some keys have lost their seat by a handover that too few peers are known to hold.
// A peer that is behind confirms a handover, which is enough to follow it, but not for erasing.
func (s *Services) awaitsWitnesses(set keys.Set) bool {
	retired := s.lastCommitteeOf(set)
	return retired != nil && retired != s.Chain.Newest() && s.witnessed().Number <= retired.Number
}

// noteWitnesses goes by the peers' last words. Erasing cannot be undone, so it never rests on the clock.
func (s *Services) noteWitnesses() {
	committees, since := s.Chain.Committees(), map[spec.Hash]bool{}
	var witnessed *spec.Committee
	var undisputed bool
	s.hearings.View(func(m *hearing.Machine) {
		undisputed = len(m.Objectors()) == 0
		suffice, isStranger := s.beyondCollusion(m), strangersTo(committees)
		for i := len(committees) - 1; i >= 0 && witnessed == nil; i-- {
			since[committees[i].ID()] = true
			naming := s.hearings.Firm(m.Naming(func(id spec.Hash) bool { return since[id] }))
			if suffice(slices.DeleteFunc(naming, isStranger)) {
				witnessed = committees[i]
			}
		}
	})
	if witnessed == s.Chain.Newest() && undisputed {
		for _, path := range s.pathsOf(unconfirmed) {
			_ = os.Remove(path) // if it stays, the member only asks again
		}
	}
	frees := func(set keys.Set) bool {
		return s.awaitsWitnesses(set) && s.lastCommitteeOf(set).Number < witnessed.Number
	}
	noted := s.witnessed()
	if witnessed == nil || witnessed.Number <= noted.Number {
		return
	}
	if !slices.ContainsFunc(s.roster.Sets(), frees) && s.juryOf(witnessed).faults == s.juryOf(noted).faults {
		return
	}
	_, err := durable.Read(s.witnessedPath())
	if err == nil {
		err = durable.Replace(s.witnessedPath(), []byte(witnessed.ID().String()), 0o644)
	}
	if err != nil {
		s.Log.Warn("a witnessed handover cannot be noted, so old node keys are kept", "error", err)
	}
}
