package client

import (
	"slices"
	"sync"
	"time"
)

// overloadedAfter is how many reads in a row a server must fail, to be spared most retries.
const overloadedAfter = 16

// standings is what a client's reads have shown of its servers.
type standings struct {
	mu      sync.Mutex
	order   []int    // in which reads go to them
	streaks []streak // by server

	// How long all servers take, of late. Asking a second one would then only double the load.
	slowness  time.Duration
	slowUntil time.Time
}

// A streak is a server's failures to give rounds, since its last answer.
type streak struct {
	count    int
	earliest uint64 // of those rounds
	lastAt   time.Time
}

func (s *standings) inOrder() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.order)
}

// move needs the lock.
func (s *standings) move(server, to int) {
	from := slices.Index(s.order, server)
	s.order = slices.Insert(slices.Delete(s.order, from, from+1), to, server)
}

// noteWin gives a server the next reads.
func (s *standings) noteWin(server int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.move(server, 0)
	s.streaks[server] = streak{}
}

// noteFailure puts a server last. The round is 0 if it was asked for something else.
func (s *standings) noteFailure(server int, round uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.move(server, len(s.order)-1)
	if old := s.streaks[server]; round > 0 && old.count > 0 {
		s.streaks[server] = streak{old.count + 1, min(old.earliest, round), time.Now()}
	} else if round > 0 {
		s.streaks[server] = streak{1, round, time.Now()}
	}
}

// isOverloaded reports whether a server would probably refuse a round, and has just been tried. If all servers are, a
// crowd's retries would multiply their load. In a halt they may refuse the present, which says nothing of the past.
func (s *standings) isOverloaded(server int, round uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	failed := s.streaks[server]
	return failed.count >= overloadedAfter && round >= failed.earliest && time.Since(failed.lastAt) < jointEvery
}

// notePace takes when the winner of a read was asked, and when any second server was. So one server can lower the
// slowness, but only two can raise it. Those may be liars, so it does not last.
func (s *standings) notePace(winner, second time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !second.IsZero() {
		s.slowness, s.slowUntil = time.Since(second), time.Now().Add(idleLimit)
	}
	s.slowness = min(s.slowness, time.Since(winner))
}

// patience returns how long servers may be silent before more are asked.
func (s *standings) patience() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slowness <= hedge || time.Now().After(s.slowUntil) {
		return hedge
	}
	return 2 * s.slowness
}
