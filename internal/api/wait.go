package api

import (
	"context"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/store"
)

// The forms in which a new round is broadcast.
const (
	formJSON = iota
	formBinary
	formImmutableJSON
	formImmutableBinary
	formEvent // and after it the event's other framings
	formCopy  = formEvent + len(httpd.Piece{})
)

func formOf(binary bool, caching string) int {
	switch {
	case caching == httpd.CacheForever && binary:
		return formImmutableBinary
	case caching == httpd.CacheForever:
		return formImmutableJSON
	case binary:
		return formBinary
	}
	return formJSON
}

func (s *server) renderBroadcast(number uint64) ([][]byte, error) {
	r, err := s.fill(s.recent.slot(number), number)
	if err != nil {
		return nil, err
	}
	return slices.Concat([][]byte{
		formJSON:            r.json.Answer(httpd.CacheAsk),
		formBinary:          r.binary.Answer(httpd.CacheAsk),
		formImmutableJSON:   r.json.Answer(httpd.CacheForever),
		formImmutableBinary: r.binary.Answer(httpd.CacheForever),
	}, r.event[:], r.copy[:]), nil
}

// broadcastRounds sends each new round to those who wait for it, until ctx ends.
func (s *server) broadcastRounds(ctx context.Context) {
	// Pieces of seals follow the round paced. The round timed is the next that they will follow.
	paced := s.Store.Head().Round
	timed := paced
	var midway <-chan time.Time
	for {
		head := s.Store.Head()
		if head.Round > timed {
			timed, midway = head.Round, time.After(s.untilPieces(head.Round))
		}
		s.Notes.Stored(head.Round)
		s.noteArrival(head.Round)
		s.broadcaster.Announce(newsOf(s.Chain.Newest().Number, s.releasePieces(head, paced).serial))
		readers := s.broadcaster.Advance(head.Round+1, s.renderBroadcast)
		s.Notes.Served(head.Round, readers)
		s.broadcaster.Expect(s.Chain.Due(head.Round + 1).Sub(s.Now()))
		select {
		case <-head.Changed:
		case <-midway:
			paced = timed
		case <-ctx.Done():
			return
		}
	}
}

// await reports whether the store's head became ready within a time, and before
// the client left.
func (s *server) await(req *request, wait time.Duration, ready func(store.Head) bool) bool {
	return req.conn.Await(wait, func() (bool, <-chan struct{}) {
		head := s.Store.Head()
		return ready(head), head.Changed
	})
}
