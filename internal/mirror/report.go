package mirror

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	reportTimeout = 2 * time.Second
	hedgeAfter    = 200 * time.Millisecond // so that even 120 silent upstreams are passed in time
)

// A keptReport is a member's status report, which a mirror fetches only when asked.
type keptReport struct {
	mu        sync.Mutex
	body      []byte
	fetchedAt time.Time
}

func (m *mirror) passOnStatus(ctx context.Context) []byte {
	r := &m.report
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.fetchedAt) < status.RelayFor {
		return r.body
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// A member that lags this mirror is cut off or catching up. Its view would
	// cry halt, so it is the last resort.
	var lagging atomic.Pointer[status.Report]
	fetch := func(ctx context.Context, s *upstream.Server) (*status.Report, error) {
		report, err := s.Status(ctx)
		switch {
		case err != nil:
			return nil, err
		case report.Chain != m.Hash || report.Relays >= status.MaxRelays:
			return nil, errors.New("the report is of another chain, or has come too far")
		case len(report.JSON()) > status.MaxSize:
			return nil, errors.New("the report is too long to pass on")
		case report.ViewOf == status.NoSeat:
			return nil, errors.New("the report is of a member that has no view")
		case report.Round < m.store.Head().Round && report.Late():
			lagging.Store(&report)
			return nil, errors.New("the report is of a member that lags")
		}
		return &report, nil
	}
	// Nothing can prove a report, so the operator's own member is always asked first, however often it has failed.
	report, _, err := upstream.First(ctx, m.Upstreams, 0, hedgeAfter, fetch, nil)
	if err != nil {
		report = lagging.Load()
	}
	r.body, r.fetchedAt = nil, time.Now()
	if report != nil {
		report.Relays++
		report.Raise(m.agreement.verdict()) // an upstream's word must not outweigh what this mirror sees
		r.body = report.JSON()
	}
	return r.body
}
