package api

import (
	"fmt"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// This file keeps a server from taking back what it has served.
//
// While a server runs, its store only grows. But at a start its folder may be old or empty, and no folder can show
// that it is not. Nor can the word of others: all who answer may lie, or have lost as much. Only the clock
// bounds what an earlier run can have served. So whatever could have existed at the start is never denied.

// start returns when the server started, by the clock as it is now. The time since then is the monotonic
// clock's, so a clock that was fast or slow at the start counts only until it has been set right.
func (s *server) start() time.Time {
	started, now := s.started.Load(), s.Now()
	if now.Before(*started) { // only a Now that does not keep the monotonic time can go back
		s.started.CompareAndSwap(started, new(now))
		return now
	}
	return now.Add(-now.Sub(*started))
}

// mayHaveServed reports whether an earlier run could have served a round that lies beyond the store's head.
func (s *server) mayHaveServed(round uint64) bool {
	return !s.Retired && !s.Chain.Due(round).After(s.start())
}

// knowsLatest reports whether the server may call its newest round the latest.
func (s *server) knowsLatest() bool { return !s.mayHaveServed(s.Store.Head().Round+1) && s.CaughtUp() }

// begunAtStart reports whether a block could have been certified before the server started. Blocks are
// agreed minutes before their rounds, so an old folder can be on time with the rounds and still lack one.
func (s *server) begunAtStart(height uint64) bool {
	return !s.Retired && !schedule.OfCommittee(s.Chain.CommitteeOfHeight(height)).Start(height).After(s.start())
}

// knowsLineage reports whether the server has every handover that it could have served in an earlier run.
// A block is stored only after its handover, but the head can move on without the block.
func (s *server) knowsLineage() bool {
	unseen := s.Store.Head().Certified
	if s.Store.HasTip() {
		unseen++
	}
	return s.CaughtUp() && !s.begunAtStart(unseen) && !s.LineageUnsure
}

// mayHaveServedBlock reports whether an earlier run could have served a block that the store lacks.
// A handover that the server has lost may have made the lookahead as long as any can be.
func (s *server) mayHaveServedBlock(height uint64) bool {
	if !s.knowsLineage() {
		height -= min(height-1, spec.LookaheadLimit)
	}
	return s.begunAtStart(height)
}

// An arrival is when the server first saw that it held a round.
type arrival struct {
	round uint64
	at    time.Time
}

func (s *server) noteArrival(head uint64) {
	if last := s.arrival.Load(); head > 0 && (last == nil || head > last.round) {
		s.arrival.Store(&arrival{head, s.Now()})
	}
}

// isDue reports whether a round is due, even if the clock is slow. The newest round was due when it arrived,
// so each later one is due within so many periods of that.
func (s *server) isDue(round uint64) bool {
	due, now, last := s.Chain.Due(round), s.Now(), s.arrival.Load()
	return !due.After(now) || (last != nil && due.Sub(s.Chain.Due(last.round)) <= now.Sub(last.at))
}

// roundNotYet returns nil if the store holds a round, and otherwise says what the server knows of it.
func (s *server) roundNotYet(number uint64) error {
	if number <= s.Store.Head().Round {
		return nil
	} else if !s.CaughtUp() || s.mayHaveServed(number) {
		return errCatchingUp
	}
	due := s.Chain.Due(number)
	// A halt looks just like being cut off, or hearing only liars. So a round that is due is never denied.
	if (s.isDue(number) && !s.Retired) || (s.Proved != nil && number <= s.Proved()) {
		detail := fmt.Sprintf("round %d is due, and has not reached this server", number)
		p := httpd.Later(http.StatusServiceUnavailable, detail)
		p.More = map[string]any{"overdue": true}
		return p
	}
	return s.notYet(fmt.Sprintf("round %d does not exist yet; it is due at %s", number, due.Format(spec.TimeLayout)), due)
}

func (s *server) notYet(detail string, expected time.Time) error {
	return &httpd.Problem{Status: http.StatusNotFound, Detail: detail, Retry: max(time.Second, expected.Sub(s.Now()))}
}
