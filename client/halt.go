package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A heartbeat says that a round is late, but only as one request sees it. That may be stuck at a mirror that is well,
// as when a balancer has passed it to a machine that is behind. So the client checks by reading the round from the same
// mirror. It does so for reads, which must hear every server before they report a halt, and for its last stream.

const (
	// checkWait is how long a read waits for the streams in all. A check takes up to 2.5 s at a period of 2 s. With
	// little to spare, a crowd that was slow would dial every mirror, and so become slower.
	checkWait = 4 * time.Second
	// backlogGap is how far apart overdue rounds may come, for the streams to count as catching up.
	backlogGap = 2 * time.Second
	// readersEvents is the most that a client which reads asks of a further stream, so that its connection is soon free
	// when a halt begins. The machine dials the other two streams again.
	readersEvents = 3
)

// A check is a stream's next read of the round that it owes. In a halt, the stream of a client that reads asks for one
// event at a time, and makes the check between two requests. More connections would take a crowd's streams' places.
// One check answers all the reads that asked for it before it was sent, so none gets an answer older than itself.
type check struct {
	done  chan struct{} // is closed when the rest is set
	round uint64
	err   error // a mirror that lacks the round lacks all later ones
}

// isForChecksAlone reports whether a read need make no request of its own, since the streams seem to show a halt.
func (in *inquiry[T]) isForChecksAlone() bool {
	return in.streamed != nil && !in.isEarly() && in.hasFrequentHeartbeats() && in.feed.seemsHalted(in.round)
}

func (c *Client) hasFrequentHeartbeats() bool {
	return c.chain != nil && c.chain.Period()*5/4 <= stalled
}

// fetchUnlessLacked is [Client.fetchTogether], unless the server's stream finds that it lacks the round.
func (in *inquiry[T]) fetchUnlessLacked(ctx context.Context, server, path string, limit int64) ([]byte, error) {
	if !in.isEarly() && in.hasFrequentHeartbeats() {
		if in.feed.awaitCheck(in.settled, in.streamsOver, slices.Index(in.servers, server), in.round) {
			return nil, ErrOverdue
		}
		if _, ok := in.awaitBacklog(in.settled); ok { // the inquiry is about to see that too
			select {
			case <-in.settled:
			case <-in.streamsOver:
			}
		}
	}
	if isClosed(in.settled) {
		return nil, errSettled
	}
	return in.fetchTogether(ctx, server, path, limit)
}

// awaitCheck reports whether a server has said since this call that it lacks a round.
// It gives up as soon as any stream gives a new round, or the server's stream fails.
func (f *feed) awaitCheck(settled, over <-chan struct{}, server int, round uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.streams[server] == nil || f.faults[server] != nil || round < f.next || f.head >= f.next {
		return false
	} else if f.checks[server] == nil {
		f.checks[server] = &check{done: make(chan struct{})}
	}
	next, heard := f.checks[server], f.heard
	for f.streams[server] != nil && f.heard == heard && !isClosed(next.done) && !isClosed(over) && !isClosed(settled) {
		ended := f.streams[server].ended // the machine may dial it again
		f.mu.Unlock()
		select {
		case <-heard:
		case <-next.done:
		case <-over:
		case <-settled:
		case <-ended:
		}
		f.mu.Lock()
	}
	return f.head < round && isClosed(next.done) && isLack(next.err) && next.round <= round
}

// awaitBacklog waits while the streams bring the rounds that a halt has held up, since the answer will be among them.
// Until then servers would refuse it, and a whole crowd would dial them all just when it has the most to do.
func (in *inquiry[T]) awaitBacklog(stop <-chan struct{}) (value T, ok bool) {
	for in.streamed != nil && !isClosed(stop) && !isClosed(in.streamsOver) {
		heard := in.feed.nextText()
		value, ok = in.streamed()
		if ok || !in.feed.isCatchingUp(in.round) {
			return value, ok
		}
		quiet := newAlarm(time.Second)
		select {
		case <-heard:
		case <-quiet.rang:
		case <-stop:
		case <-in.streamsOver:
		}
		quiet.Stop()
	}
	return value, false
}

// isCatchingUp reports whether streams that had reached the present have
// just given a stale round, and will soon come to one that the client has not seen.
func (f *feed) isCatchingUp(round uint64) bool {
	current := f.client.oldestCurrent()
	f.mu.Lock()
	defer f.mu.Unlock()
	near := f.head < min(round, current) && round <= f.head+keptRounds
	return f.live && near && f.head > 0 && f.clock.now()-f.heardAt < backlogGap
}

// checkForReads makes the check that reads are waiting for, if there is one. The stream's connection must be free.
func (s *stream) checkForReads() {
	if wanted := s.feed.takeCheck(s); wanted != nil {
		wanted.err = s.readRound(s.ctx, wanted.round)
		close(wanted.done)
	}
}

// takeCheck returns nil if no check is wanted, or the machine has closed the stream.
func (f *feed) takeCheck(s *stream) *check {
	f.mu.Lock()
	defer f.mu.Unlock()
	wanted := f.checks[s.mirror]
	if wanted == nil || f.streams[s.mirror] != s {
		return nil
	}
	delete(f.checks, s.mirror)
	wanted.round = f.next
	return wanted
}

// readRound reads a round from the stream's own server, and leaves it in the feed.
func (s *stream) readRound(ctx context.Context, round uint64) error {
	body, err := s.fetch(ctx, s.server, fmt.Sprint("/v1/rounds/", round), maxRound)
	if err != nil {
		return err
	}
	return s.takeIn(ctx, round, body)
}

var errStuck = errors.New("its stream held back a round that could be read")

// loneWait is how long after a heartbeat a client with one server checks. Its whole crowd dials that server then, so
// it leaves only the last second of the promised five for that.
const loneWait = 1500 * time.Millisecond

// checkLast checks a round that the last stream calls late. No other stream could show that it is stuck, and
// the machine never gives the last one up on suspicion.
func (s *stream) checkLast(round uint64) {
	if len(s.servers) == 1 && !(delay.Sleep(s.ctx, loneWait) && s.feed.restsOn(s, round)) {
		return
	}
	err := s.readRound(purpose{}.attach(s.ctx), round) // on a connection for reads, since the stream's is in use
	// The round may have come out only just now, and be on its way in the stream too.
	if err == nil && delay.Sleep(s.ctx, hedge) && s.feed.restsOn(s, round) {
		s.cancel(unavailable(errStuck))
	}
}

// saysLack reports whether a stream's last event was a heartbeat that showed its
// server to be no further than the client, and that is short of a round. It needs the lock.
func (f *feed) saysLack(s *stream, round uint64) bool {
	return s != nil && s.lacks > 0 && s.lacks <= f.head+1 && f.head < round
}

// seemsToLack is saysLack for a server. That word may be seconds old, and is never an answer.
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
