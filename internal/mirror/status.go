package mirror

import (
	"context"
	"errors"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	probeEvery = 500 * time.Millisecond
	// Probing starts well before a round counts as late, so that "latest" does not
	// flicker to 503 when the whole beacon halts.
	probeAhead = 2 * time.Second
	confirmFor = 5 * time.Second
	// firstWordWait is how long after a start a silent upstream keeps the mirror from being level.
	firstWordWait = 2 * time.Second
	// maxRoundsInFlight is how many rounds may be on their way to a mirror that is keeping up
	// with a backlog.
	maxRoundsInFlight = 8
)

// caughtUp tells a halt of the beacon from a mirror that is behind or cut off. A liar can claim a halt, but not
// against a newer round that another has proved. Package api sees to it that no such word takes a round back.
func (m *mirror) caughtUp() bool {
	head := m.store.Head().Round
	return m.level() &&
		(api.OnTime(m.Chain, head, m.Now()) || (m.newsAge() < confirmFor && head+maxRoundsInFlight >= m.newest.Load()))
}

// keepsUp is caughtUp for a mirror that needs no news of a halt.
func (m *mirror) keepsUp() bool {
	return m.caughtUp() || (m.level() && m.store.Head().Round+maxRoundsInFlight >= m.newest.Load())
}

// level reports whether the mirror has, at some time since it started, held all that its upstreams had told of.
// Its own clock is not enough, since an old folder is on time by a slow one. Nor is the word of a few upstreams,
// which may all lie: it must have heard over half of them, or the pinned one.
func (m *mirror) level() bool {
	// untried and heard are read before newest, which those upstreams have raised by then.
	if !m.wasLevel.Load() && m.untried.Load() == 0 && m.heard.Load() && !m.fetcher.Hearings.Behind() &&
		m.store.Head().Round >= m.newest.Load() {
		m.wasLevel.Store(true)
	}
	return m.wasLevel.Load()
}

// newsAge is how long ago a member last said that there is no newer round, directly or through other mirrors.
func (m *mirror) newsAge() time.Duration {
	if confirmed := m.confirmed.Load(); confirmed != nil {
		return m.Now().Sub(*confirmed)
	}
	return confirmFor
}

// probe asks an upstream for its newest round at a start, and whenever ours is nearly late.
// It stores no round, so a disk that hangs cannot keep the mirror from knowing that it is behind.
func (m *mirror) probe(ctx context.Context, u *source) (err error) {
	if m.nearlyLate() || !m.level() {
		err = m.compare(ctx, u)
		u.tried()
	}
	if err == nil {
		delay.Sleep(ctx, probeEvery)
	}
	return err
}

func (m *mirror) nearlyLate() bool {
	return !api.OnTime(m.Chain, m.store.Head().Round, m.Now().Add(probeAhead))
}

// skipAhead copies an upstream's newest rounds, if the polls are far behind, or stuck at a hole in the upstream.
func (m *mirror) skipAhead(ctx context.Context, u *source) error {
	head := m.store.Head().Round
	stuck := u.stoodAt == head+1
	u.stoodAt = head + 1
	if m.nearlyLate() && (stuck || m.Chain.RoundAt(m.Now()) > head+openingsPerPoll) {
		if err := m.fetcher.CopyNewest(ctx, u.Server); err != nil {
			return err
		}
	}
	delay.Sleep(ctx, probeEvery)
	return nil
}

// compare notes whether an upstream can prove a newer round than ours, or agrees with us.
func (m *mirror) compare(ctx context.Context, u *source) error {
	var toldAt time.Time
	latest, err := fetch.Following(ctx, m.fetcher, u.Server, func() (*spec.Round, error) {
		askedAt := m.Now()
		latest, age, err := u.NewestHeld(ctx, m.Chain)
		toldAt = askedAt.Add(-age) // so news that goes round a ring of mirrors only gets older
		return latest, err
	})
	if refusal, ok := errors.AsType[*upstream.Refusal](err); ok && refusal.NotYet {
		m.noteTold(u) // the chain has no round yet
	}
	if err != nil {
		return err
	}
	if err := m.newest.raise(latest); err != nil {
		return err
	}
	m.noteTold(u)
	// One that is far behind us knows nothing of a halt.
	if head := m.store.Head().Round; latest.Number+maxRoundsInFlight >= head && head+maxRoundsInFlight >= latest.Number {
		for old := m.confirmed.Load(); (old == nil || old.Before(toldAt)) && !m.confirmed.CompareAndSwap(old, &toldAt); {
			old = m.confirmed.Load()
		}
	}
	return nil
}

// noteTold counts an upstream among those that have told their newest round.
func (m *mirror) noteTold(u *source) {
	if u.told.Swap(true) {
		return
	}
	told := m.told.Add(1)
	if m.isMajority(int(told)) || u.URL == m.Pinned {
		m.heard.Store(true)
	}
}
