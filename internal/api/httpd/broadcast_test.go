package httpd

import (
	"io"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The seconds are written to although the gate is held open, and one that does not read holds up no other.
func TestSecondWaitersStopNeitherReadsNorEachOther(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(...func(*testServer)) *testServer) {
		s := start(func(s *testServer) {
			s.broadcaster.SecondsWithin = 10 * time.Millisecond
			s.newHandler = func(c *Conn) Handler {
				return func() *Problem {
					c.WaitSecond(1, 0, time.Hour, func(bool) *Problem { return nil })
					return nil
				}
			}
		})
		s.dial().ask("/")
		s.awaitWaiters(1)
		reader := s.dial().ask("/")
		s.awaitWaiters(2)
		item := make([]byte, 8<<20) // more than a socket holds
		io.ReadFull(chaintest.Random(1), item)
		s.broadcaster.writing.RLock()
		defer s.broadcaster.writing.RUnlock()
		go s.broadcast(1, item)
		reader.want(string(item))
	})
}
