package client

import (
	"context"
	"slices"
	"time"
)

// In a halt, every read of the present must hear every server. Requests for that would multiply a crowd's load, and
// their connections would take the places of its streams. But a server sends a heartbeat only while it has neither
// the stream's next round nor any later one, which is all that it would answer. So a read takes that for its answer.

// fetchUnlessLacked is [Client.fetchTogether], unless the server's stream says that it lacks the round.
func (in *inquiry[T]) fetchUnlessLacked(ctx context.Context, server, path string, limit int64) ([]byte, error) {
	worthAWait := in.round > 0 && !in.isEarly() && in.chain.Period()*5/4 <= stalled // or heartbeats are too far apart
	if worthAWait && in.feed.awaitLack(in.settled, slices.Index(in.servers, server), in.round) {
		return nil, ErrOverdue
	} else if isClosed(in.settled) {
		return nil, errSettled
	}
	return in.fetchTogether(ctx, server, path, limit)
}

// awaitLack reports whether a server has said since this call that it has no round which the client has not seen.
// It gives up as soon as the stream brings a round or ends.
// Heartbeats that may have been on their way at the call do not count.
func (f *feed) awaitLack(settled <-chan struct{}, server int, round uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.streams[server]
	if s == nil {
		return false
	}
	for freshAt := f.clock.now() + min(max(hedge, s.setUp/4), time.Second); f.saysLack(s, round) && !isClosed(settled); {
		if s.heard == nil {
			s.heard = make(chan struct{})
		}
		heard := s.heard
		f.mu.Unlock()
		select {
		case <-heard:
		case <-settled:
		}
		f.mu.Lock()
		if s.heardAt >= freshAt {
			return f.saysLack(s, round)
		}
	}
	return false
}

// saysLack reports whether a stream's last event showed that its server
// is no further than the client, and that is short of a round. It needs the lock.
func (f *feed) saysLack(s *stream, round uint64) bool {
	return s != nil && s.lacks > 0 && s.lacks <= f.head+1 && f.head < round
}

// seemsToLack is saysLack for a server. That word may be seconds old.
func (f *feed) seemsToLack(server int, round uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saysLack(f.streams[server], round)
}

// seemsHalted reports whether most servers seem to lack a round.
func (f *feed) seemsHalted(round uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	var lacking int
	for _, s := range f.streams {
		if f.saysLack(s, round) {
			lacking++
		}
	}
	return lacking > len(f.client.servers)/2
}

// moveOn ends what a stream's last event said, and wakes the reads that wait for its next. It needs the feed's lock.
func (s *stream) moveOn() {
	if s.heard != nil {
		close(s.heard)
	}
	s.lacks, s.heard, s.heardAt = 0, nil, s.feed.clock.now()
}
