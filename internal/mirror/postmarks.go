package mirror

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	// sponsorPatience is how long a sponsor has before another is asked too. With less, slow sponsors are made slower.
	sponsorPatience = 700 * time.Millisecond
	mostSponsors    = 5 // for one slip
	// Each strike halves an upstream's chance of being asked. None is ruled out, so each can clear its name.
	mostStrikes = 7
	// An upstream begins with some, so that a mirror meets its silent ones one by one, and not all in its first rounds.
	firstStrikes = 3
	// mostAtOnce bounds the listed slips at one upstream, and the others. Each takes a connection, and a
	// flood must leave room there for the mirror's own requests for rounds.
	mostAtOnce = 48
)

// sponsoring is what a mirror knows of an upstream as a sponsor.
type sponsoring struct {
	strikes *atomic.Int32
	places  map[bool]*semaphore.Weighted // by whether a slip is listed
}

func newSponsoring() sponsoring {
	s := sponsoring{new(atomic.Int32), map[bool]*semaphore.Weighted{
		true: semaphore.NewWeighted(mostAtOnce), false: semaphore.NewWeighted(mostAtOnce),
	}}
	s.strikes.Store(firstStrikes)
	return s
}

func (m *mirror) openDesk(ctx context.Context, all []*source) {
	ask := func(slip spec.SignedSlip, listed bool) (spec.Postmark, error) {
		return m.askSponsors(ctx, all, slip, listed)
	}
	m.desk = slips.NewDesk(m.Chain.Params, m.Organisers, m.Now, ask)
	if m.Registry != nil {
		m.Registry.MustRegister(m.desk.Collectors()...)
	}
}

// sponsorsFor returns the live upstreams to ask, in order. The first of all is meant to be the operator's
// own member, which lists the same organisers. Those go there first, and others second while it serves them.
//
// If it is pinned, all go there first, or second after a silence. The rest are then mostly mirrors, and if each
// of those began with another, a slip would wander among them and take the room of all their members.
func (m *mirror) sponsorsFor(all []*source, listed bool) []*source {
	order, lots := slices.Clone(m.live(all)), map[*source]float64{}
	for _, u := range order {
		lots[u] = rand.ExpFloat64() * float64(int(1)<<u.strikes.Load())
	}
	slices.SortFunc(order, func(a, b *source) int { return cmp.Compare(lots[a], lots[b]) })
	place, pinned, serves := 1, all[0].URL == m.Pinned, all[0].strikes.Load() < mostStrikes
	if listed || (pinned && serves) {
		place = 0
	}
	if own := slices.Index(order, all[0]); own > place && (listed || pinned || serves) {
		order = slices.Insert(slices.Delete(order, own, own+1), place, all[0])
	}
	return order[:min(len(order), mostSponsors)]
}

// An asking is one upstream's try at a postmark.
type asking struct {
	*source
	began, ended time.Time
	err          error
}

// askSponsors is the source of the mirror's desk.
func (m *mirror) askSponsors(
	ctx context.Context, all []*source, slip spec.SignedSlip, listed bool,
) (spec.Postmark, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(slips.Patience, func() { cancel(nil) }).Stop()
	var mu sync.Mutex
	var servers []*upstream.Server
	askings := map[*upstream.Server]*asking{}
	for _, u := range m.sponsorsFor(all, listed) {
		servers, askings[u.Server] = append(servers, u.Server), &asking{source: u}
	}
	note := func(change func()) { mu.Lock(); defer mu.Unlock(); change() }
	postmark, winner, err := upstream.First(ctx, servers, 0, sponsorPatience,
		func(asked context.Context, s *upstream.Server) (spec.Postmark, error) {
			note(func() { askings[s].began = time.Now() })
			places := askings[s].places[listed]
			if err := places.Acquire(asked, 1); err != nil {
				return nil, err
			}
			defer places.Release(1)
			postmark, err := s.Postmark(asked, m.Chain, slip)
			if saysUsed(err) && s.URL == m.Pinned {
				cancel(slips.ErrUsed) // no other is believed by itself
			} else if asked.Err() == nil {
				note(func() { askings[s].ended, askings[s].err = time.Now(), err })
			}
			return postmark, err
		}, func(s *upstream.Server, postmark spec.Postmark) error {
			delay.Sleep(ctx, offpeak.Delay(m.Chain.Params, m.Now()))
			err := m.Chain.CheckPostmark(slip.Slip, postmark)
			if err != nil {
				askings[s].strikes.Store(mostStrikes)
				m.noteFailure(askings[s].source, "invalid", err, true)
			}
			return err
		})
	mu.Lock()
	defer mu.Unlock()
	failures, allFailed := errors.AsType[upstream.Failures](err)
	allSayUsed := allFailed && !slices.ContainsFunc(failures, func(err error) bool { return !saysUsed(err) })
	if allSayUsed || (err != nil && context.Cause(ctx) == slips.ErrUsed) {
		return nil, slips.ErrUsed
	} else if err != nil {
		return nil, slips.ErrNoQuorum
	}
	// Only a slip that could be postmarked shows a sponsor's fault. An organiser can make one that fails everywhere.
	for _, s := range servers[:winner] {
		askings[s].strike()
	}
	askings[servers[winner]].strikes.Store(0)
	return postmark, nil
}

func saysUsed(err error) bool {
	refusal, refused := errors.AsType[*upstream.Refusal](err)
	return refused && refusal.Status == http.StatusConflict
}

// strike costs a prompt refusal little, and never as much as silence, since an honest sponsor may be full.
func (a *asking) strike() {
	if a.ended.IsZero() || a.ended.Sub(a.began) > sponsorPatience/2 {
		a.strikes.Store(mostStrikes)
	} else if a.err != nil {
		a.strikes.Store(min(mostStrikes-1, a.strikes.Load()+1))
	}
}
