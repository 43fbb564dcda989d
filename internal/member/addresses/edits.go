package addresses

import (
	"context"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A changed line of the peers file overrules a learned address at once. But it may only come from an old copy of that
// file, so it is on trial until the seat has answered there. From then on no outage undoes it.

// trialLasts is how long a seat must answer at its learned address alone, for a trial to fail.
const trialLasts = 30 * time.Second

type trial struct {
	line         string
	pause        delay.Backoff
	callAt       time.Time
	failingSince time.Time
	passed       bool
	failed       bool
}

// isOnTrial reports whether an entry is overruled by a line at which its seat has never answered.
func (e entry) isOnTrial(line string) bool {
	return line != e.listed && line != e.answered && line != string(e.record.Address)
}

// forgetWithdrawnEdits sees that a line which the operator has taken back is on trial again if it returns.
func (s *Service) forgetWithdrawnEdits(entries map[string]entry) {
	for name, e := range entries {
		if e.answered != s.Book.listed(name) {
			e.answered = ""
			entries[name] = e
		}
	}
}

// tryEdits goes on with the trials of the lines that overrule some offers.
// It returns the offers whose lines have failed, and which are to be adopted again like any move.
func (s *Service) tryEdits(ctx context.Context, entries map[string]entry, overruled []*offer) (moves []*offer) {
	var calling sync.WaitGroup
	for _, o := range overruled {
		if line := s.Book.listed(string(o.record.Name)); line != o.trial.line {
			o.trial = trial{line: line, pause: delay.Backoff{Min: offpeak.Beat, Max: probeEvery}}
		}
		if !time.Now().Before(o.trial.callAt) {
			calling.Go(func() { s.tryEdit(ctx, o) })
		}
	}
	calling.Wait()
	for _, o := range overruled {
		if e := entries[string(o.record.Name)]; o.trial.passed {
			e.answered = o.trial.line
			entries[string(o.record.Name)] = e
		} else if o.trial.failed {
			moves = append(moves, o)
		}
	}
	return moves
}

// tryEdit calls the line last, so that a seat which starts between the two calls does not fail it.
func (s *Service) tryEdit(ctx context.Context, o *offer) {
	t := &o.trial
	runs := s.probe(ctx, o.record)
	t.passed, t.failed = s.claimAt(ctx, t.line, o.record.Name) != nil, false
	t.callAt = time.Now().Add(t.pause.Next())
	switch {
	case t.passed || !runs:
		t.failingSince = time.Time{}
	case t.failingSince.IsZero():
		t.failingSince, t.callAt = time.Now(), time.Now().Add(trialLasts)
	default:
		t.failed = true
		s.Log.Warn("a member answers at its learned address, and never has at the listed one; correct the peers file",
			"member", string(o.record.Name), "learned", string(o.record.Address), "listed", t.line)
	}
}
