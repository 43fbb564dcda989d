package mirror

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

const (
	longPollTime = 10 * time.Second // of each long poll

	compareLineageEvery = 10 * time.Minute

	// Every upstream is asked for these at once, so they are few. A mirror that is
	// further behind skips ahead, and asks one upstream for the rest.
	openingsPerPoll = api.FewOpenings

	// sealLead is how many rounds before its first a seal is stored at the latest.
	sealLead = 2

	// maxPause is the longest pause between two tries of an upstream that has not lied.
	maxPause = time.Second
)

// A source is an upstream, with what the operator was last told about it.
type source struct {
	*upstream.Server
	sponsoring
	warned  atomic.Int64   // Unix time
	gave    atomic.Uint64  // the last true round that it has given, first or not
	told    atomic.Bool    // it has told its newest round since the start
	tried   func()         // takes it out of the mirror's count of untried upstreams
	objects rate.Sometimes // logs that it contradicts the store
	stoodAt uint64         // the round that the mirror was waiting for when it last thought of skipping ahead
}

// follow repeats one kind of fetch from one upstream. It shares nothing with the
// other upstreams but the append, so however it behaves it cannot delay them.
func (m *mirror) follow(ctx context.Context, u *source, fetch func(context.Context, *source) error) error {
	afterFailure := delay.Backoff{Min: upstream.MinPause, Max: maxPause}
	afterLie := delay.Backoff{Min: upstream.MinPause, Max: upstream.MaxLiarPause}
	worked := time.Now()
	for ctx.Err() == nil {
		began, backoff := time.Now(), &afterFailure
		err := fetch(ctx, u)
		refusal, refused := errors.AsType[*upstream.Refusal](err)
		switch {
		case err == nil || ctx.Err() != nil:
			afterFailure.Reset()
			afterLie.Reset()
			worked = time.Now()
			continue
		case errors.As(err, new(history.StoreError)):
			return err
		// A server holds a poll in a halt too, but then refuses it, since it cannot know that the round does not exist.
		case refused && (refusal.NotYet || time.Since(began) >= longPollTime):
			worked = time.Now()
		case errors.Is(err, history.ErrUnproved): // a later block or hearing may prove it
			worked = time.Now()
		case history.IsLie(err) || errors.As(err, new(*tls.CertificateVerificationError)):
			backoff = &afterLie
			m.noteFailure(u, "invalid", err, true)
		default:
			m.noteFailure(u, "unavailable", err, time.Since(worked) > 2*longPollTime)
		}
		// A long poll that has run its time is repeated at once. One that says "not yet" sooner is paced like any
		// failure, or an upstream could have the mirror spin, and make a handshake each time.
		delay.Sleep(ctx, backoff.Next()-time.Since(began))
	}
	return nil
}

// noteFailure counts a failure, and logs a notable one at most once a minute.
func (m *mirror) noteFailure(u *source, kind string, err error, notable bool) {
	m.metrics.failures.WithLabelValues(u.URL, kind).Inc()
	now := time.Now().Unix()
	if last := u.warned.Load(); notable && now-last >= 60 && u.warned.CompareAndSwap(last, now) {
		m.Log.Warn("an upstream is "+kind, "upstream", u.URL, "error", err)
	}
}

// once runs a job, or joins one that is under way for the very same bytes.
func (m *mirror) once(from uint64, records [][]byte, job func() error) error {
	h := sha256.New()
	h.Write(binary.BigEndian.AppendUint64(nil, from))
	for _, r := range records {
		h.Write(r)
	}
	_, err, _ := m.checks.Do(string(h.Sum(nil)), func() (any, error) { return nil, job() })
	return err
}

// after drops the openings that the store has gained since they were asked for.
// from is the round of the first, and head the store's newest.
func after(head, from uint64, openings []spec.Opening) (uint64, []spec.Opening) {
	return head + 1, openings[min(head+1-from, uint64(len(openings))):]
}

// compareLineage makes sure of an upstream's lineage, although no answer has called for it. So a
// mirror hears of a retirement that another upstream hides, and its operator of a conflict.
func (m *mirror) compareLineage(ctx context.Context, u *source) error {
	if err := m.fetcher.CopyLineage(ctx, u.Server); err != nil {
		return err
	}
	if err := m.marks.noteAgreement(u.URL); err != nil {
		return history.Stored(err)
	}
	delay.Sleep(ctx, compareLineageEvery)
	return nil
}

// nextSeal returns the first height whose seal the coming rounds lack. A newer block may have left a hole before it.
func (m *mirror) nextSeal() uint64 {
	head := m.store.Head()
	coming := []store.Span{{First: m.Chain.HeightOf(m.Chain.EpochOf(head.Round + 1)), End: head.Sealed + 1}}
	if holes := store.Intersect(coming, m.store.Missing(store.Seals)); len(holes) > 0 {
		return holes[0].First
	}
	return head.Sealed + 1
}

func (m *mirror) fetchSeal(ctx context.Context, u *source) error {
	height := m.nextSeal()
	seal, err := m.fetcher.Seal(ctx, u.Server, height, longPollTime)
	if err != nil {
		return err
	}
	// A seal sets off checks, a block's download and several syncs, and mostly has minutes to spare.
	if m.Chain.RoundAt(m.Now())+1 < m.Chain.RoundsThrough(height-1) {
		delay.Sleep(ctx, offpeak.Delay(m.Chain.Params, m.Now()))
	}
	if m.nextSeal() != height {
		return nil
	}
	return m.once(height, [][]byte{seal.Bytes()}, func() error { return m.putSeal(ctx, height, seal) })
}

// putSeal checks a seal, and returns once the store holds it.
//
// A seal names the block after it, and the chain can go on only with that block. So the seal is
// left to arrive together with that block, unless its rounds are about to be needed. If every
// member then loses everything, a mirror still holds a state from which they can go on.
func (m *mirror) putSeal(ctx context.Context, height uint64, seal *spec.Seal) error {
	put, err := m.fetcher.CheckSeal(ctx, height, seal)
	if err != nil {
		return err
	}
	m.fetcher.Expect(height + 1)
	for {
		head := m.store.Head()
		if head.Sealed >= height || head.Round+sealLead > m.Chain.RoundsThrough(height-1) {
			return put()
		}
		if !delay.Until(ctx, head.Changed) {
			return ctx.Err()
		}
	}
}

func (m *mirror) fetchOpenings(ctx context.Context, u *source) error {
	head := m.store.Head()
	from := head.Round + 1
	next := []store.Span{{First: from, End: from + openingsPerPoll}}
	sealed := store.Intersect(next, api.SealedRounds(m.Chain, m.store))
	if len(sealed) == 0 || sealed[0].First != from {
		delay.Until(ctx, head.Changed)
		return nil
	}
	server := u.Server
	if !m.choice.has(u) {
		server = server.AsSecond()
	}
	openings, err := server.Openings(ctx, m.Chain, from, sealed[0].Len(), longPollTime)
	if err != nil {
		return err
	}
	return m.takeOpenings(ctx, u, from, openings)
}

// takeOpenings stores what is new in an upstream's answer, and gives the upstream credit if all of it is true.
func (m *mirror) takeOpenings(ctx context.Context, u *source, from uint64, openings []spec.Opening) error {
	if err := m.putOpenings(ctx, u, from, openings); err != nil {
		return err
	}
	m.choice.noteRound(ctx, u, from+uint64(len(openings))-1)
	return nil
}

func (m *mirror) putOpenings(ctx context.Context, u *source, from uint64, openings []spec.Opening) error {
	head := m.store.Head().Round
	for round := from; round <= head && round-from < uint64(len(openings)); round++ {
		if held, err := m.store.Opening(round); err == nil && held != openings[round-from] {
			return fmt.Errorf("%w opening: it is not round %d's", spec.ErrInvalid, round)
		}
	}
	from, openings = after(head, from, openings)
	if len(openings) == 0 {
		return nil
	}
	records := make([][]byte, len(openings))
	for i := range openings {
		records[i] = openings[i][:]
	}
	return m.once(from, records, func() error {
		arrived := m.notes.Moment()
		if err := m.checkOpenings(ctx, from, openings); err != nil {
			return err
		}
		m.notes.Checked(from, from+uint64(len(openings))-1, arrived, u.URL)
		m.openingsMu.Lock()
		defer m.openingsMu.Unlock()
		if from, openings := after(m.store.Head().Round, from, openings); len(openings) > 0 {
			m.metrics.firsts.WithLabelValues(u.URL).Add(float64(len(openings)))
			return history.Stored(m.store.PutOpenings(from, openings...))
		}
		return nil
	})
}
