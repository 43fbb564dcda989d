package member

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
)

// errLeft ends a member that has erased the last of its keys.
var errLeft = errors.New("this member has left")

// eraseOldKeys erases the keys that no round can need any more.
func (s *Services) eraseOldKeys() error {
	standing := s.monitor.Standing() // which only the keys can tell
	erased, kept := false, false
	for _, set := range s.roster.Sets() {
		if !s.mayErase(set) {
			if s.isKept(set) {
				kept = true
				s.reportKept(set)
			}
			continue
		}
		erased = true
		folder := filepath.Dir(set.Record)
		if err := s.keyFolder.erase(set); err != nil {
			s.Log.Error("old node keys could not be erased; find them, and erase them by hand", "folder", folder, "error", err)
		} else {
			s.Log.Info("erased old node keys; destroy their backups too", "folder", folder)
		}
		s.roster.Remove(set)
	}
	s.keepsKeys.Store(kept)
	// Keys that were made for a renewal can never get a seat that is gone.
	useful := func(set keys.Set) bool {
		return set.Name == "" || !s.roundsOf(set).Empty() || standing.Kind != status.Left
	}
	if erased && standing != nil && !slices.ContainsFunc(s.roster.Sets(), useful) {
		err := s.keyFolder.unusable
		if err == nil && standing.Kind != status.Left {
			err = keyfolder.CheckMounted(s.keyFolder.dir)
		}
		if err != nil {
			return fmt.Errorf("this member's old keys are done with, and it may have new ones that it cannot read: %w", err)
		}
		s.Log.Info("this member has no use for any keys any more, and stops for good", "why", standing.Kind)
		return errLeft
	}
	return nil
}

// isKept reports whether some keys are spent, and must stay all the same.
func (s *Services) isKept(set keys.Set) bool { return s.isSpent(set) && s.awaitsWitnesses(set) }

// lastCommitteeOf returns the newest committee in which some keys have a seat, or nil.
func (s *Services) lastCommitteeOf(set keys.Set) *spec.Committee {
	for _, c := range slices.Backward(s.Chain.Committees()) {
		if _, seated := set.SeatIn(c); seated {
			return c
		}
	}
	return nil
}

// mayErase waits for the handover to be witnessed, since it may be forged, and erasing cannot be undone.
func (s *Services) mayErase(set keys.Set) bool { return s.isSpent(set) && !s.awaitsWitnesses(set) }

// reportKept says once a minute that spent keys wait, since only the operator can help if the peers have gone.
func (s *Services) reportKept(set keys.Set) {
	if time.Since(s.toldOfKept) < time.Minute {
		return
	}
	s.toldOfKept = time.Now()
	s.Log.Error("old node keys are kept until enough peers confirm the handover; bring the list of peers up to date, "+
		"or ask other operators whether these keys have retired, and if so write the committee's hash into the file",
		"folder", filepath.Dir(set.Record), "committee", s.Chain.Newest().ID(), "file", s.witnessedPath())
}

// isSpent reports whether no round can need some keys any more, if the lineage is true.
// It is false for keys that have never had a seat. They can forge nothing, and may yet get one.
func (s *Services) isSpent(set keys.Set) bool {
	if s.handsOn(s.store.Head()) {
		return false
	}
	if seat := s.roster.SeatIn(s.Chain.Newest()); seat != nil && seat.Keys == set {
		return false
	}
	head, c := s.store.Head(), s.lastCommitteeOf(set)
	if c == nil {
		return false
	}
	member, _ := set.SeatIn(c)
	first, last := c.FirstRound(c.KeysSince(member)), schedule.LastRound(c)
	if !schedule.Over(c, EraseAfter, head.Round, head.Certified) || head.Round < last+EraseAfter {
		return false
	}
	// An opening that every store has lost can be computed again only with these keys.
	return len(store.Intersect(s.store.Missing(store.Openings), []store.Span{{First: first, End: last + 1}})) == 0
}
