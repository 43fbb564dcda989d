package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// isMajority reports whether so many upstreams are over half of the list.
func (m *mirror) isMajority(count int) bool { return 2*count > len(m.Upstreams) }

// newHearings calls pinObjects whenever the pinned upstream contradicts the store.
func (m *mirror) newHearings(sources []*source, pinObjects func()) *fetch.Hearings {
	witnesses := fetch.Witnesses(m.Chain, m.Upstreams)
	var role hearing.Role
	if m.Pinned != "" {
		role.Pinned = []string{m.Pinned}
	}
	return fetch.NewHearings(fetch.Verifier{
		Chain: m.Chain, Keeper: m.store, Witnesses: func() []fetch.Witness { return witnesses }, Log: m.Log, Now: m.Now,
		Role: role,
		OnTimeUntil: func() time.Time {
			return m.Chain.Due(m.Chain.RoundsThrough(m.store.Head().Sealed)).Add(fetch.NoLeakFor)
		},
		Objected: func(url string, conflict error, machine *hearing.Machine) error {
			u := sources[slices.IndexFunc(sources, func(u *source) bool { return u.URL == url })]
			m.metrics.failures.WithLabelValues(url, "invalid").Inc()
			u.objects.Do(func() {
				m.Log.Error("an upstream has another lineage, so a quorum of old keys has been misused; tell the other operators",
					"upstream", url, "error", conflict)
			})
			if url == m.Pinned {
				pinObjects()
			}
			if objectors := machine.Objectors(); m.isMajority(len(objectors)) || m.marks.isOwedASay(url) {
				return m.marks.noteContradiction(append(objectors, url))
			}
			return nil
		},
	})
}

// appealTime is how long the other upstreams have to stand by a store that the pinned one contradicts.
const appealTime = 5 * time.Second

// appeal fails unless over half of the upstreams have the store's lineage. It is for when the pinned one has another.
func (m *mirror) appeal(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, appealTime)
	defer cancel()
	var agreeing atomic.Int64
	var all sync.WaitGroup
	for _, w := range fetch.Witnesses(m.Chain, m.Upstreams) {
		all.Go(func() {
			if m.hasOurLineage(asking, w) {
				agreeing.Add(1)
			}
		})
	}
	all.Wait()
	if m.isMajority(int(agreeing.Load())) || ctx.Err() != nil {
		return nil
	}
	return m.marks.noteContradiction([]string{m.Pinned})
}

// hasOurLineage asks an upstream until it has shown which lineage it has.
func (m *mirror) hasOurLineage(ctx context.Context, w fetch.Witness) bool {
	admit := func(handovers []*spec.Handover) error { return m.fetcher.Hearings.Admit(ctx, w.Name, handovers) }
	for {
		word, err := w.Ask(ctx, nil, admit)
		if err == nil && word.Committee == m.Chain.Newest().ID() {
			return true
		} else if errors.Is(err, spec.ErrConflict) || !delay.Sleep(ctx, probeEvery) {
			return false
		}
	}
}
