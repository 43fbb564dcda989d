package httpd

import (
	"bufio"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testStep = 55 * time.Millisecond

// A rushServer runs on a fake clock, and counts how often it gives its core away.
type rushServer struct {
	*testServer
	offers atomic.Int64
}

func newRushServer(t *testing.T, served func(rank int)) *rushServer {
	s, metrics := &rushServer{testServer: &testServer{t: t, hook: func(*Conn) {}}}, NewMetrics()
	limits := Limits{Connections: 10, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour}
	s.Endpoint = NewEndpoint(limits, metrics, NewBroadcaster(metrics), nil)
	ranked(time.Hour, served)(s.testServer)
	s.broadcaster.RankStep, s.broadcaster.giveWay = testStep, func() { s.offers.Add(1) }
	t.Cleanup(s.serving.Wait)
	return s
}

func (s *rushServer) dial() *testClient {
	near, far := net.Pipe()
	s.t.Cleanup(func() { near.Close() })
	c := s.newConn(far, nil)
	s.files <- struct{}{}
	s.admit(c)
	c.start()
	return &testClient{near, s.t, bufio.NewReader(near)}
}

func TestRequestsGiveWayOnlyWhileFirstCopiesAreOnTheirWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newRushServer(t, func(int) {})
		reader, first := s.dial(), s.dial().ask("/0")
		want := func(givesWay bool, when string) {
			t.Helper()
			for range 50 * giveWayEvery {
				reader.ask("/a").want("/a")
			}
			synctest.Wait()
			if offers := s.offers.Swap(0); (offers > 0) != givesWay {
				t.Errorf("%s, requests gave way %d times", when, offers)
			}
		}
		s.broadcaster.Expect(time.Second)
		want(false, "before the item is due")
		time.Sleep(time.Second)
		want(true, "once it is due")
		time.Sleep(rushSteps * testStep)
		want(false, "in a halt")
		s.broadcast(1, []byte("one"))
		first.want("one")
		want(true, "just after the first copies")
		time.Sleep(testStep)
		want(false, "a step after them")
	})
}

func TestARankGivesWayUnlessItIsTheSecondOrOverdue(t *testing.T) {
	for _, c := range []struct {
		rank     string
		behind   time.Duration
		givesWay bool
	}{{"1", 0, false}, {"2", 0, true}, {"7", overdueRank - 1, true}, {"7", overdueRank, false}} {
		synctest.Test(t, func(t *testing.T) {
			s := newRushServer(t, func(int) {})
			waiter := s.dial().ask("/" + c.rank)
			time.Sleep(time.Second)
			waves := s.broadcaster.takeWaves(2)
			waves[0].forms = [][]byte{NewDocument([]byte("one"), binaryType).Answer(CacheAsk)}
			go s.broadcaster.sendRanks(waves, clock()-testStep*time.Duration(waves[0].rank)-c.behind)
			waiter.want("one")
			if offers := s.offers.Load(); (offers > 0) != c.givesWay {
				t.Errorf("rank %s, %v behind its time, gave way %d times", c.rank, c.behind, offers)
			}
		})
	}
}

func TestRanksCountFromTheEndOfTheFirstCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newRushServer(t, func(int) {})
		first, later := s.dial().ask("/0"), map[time.Duration]*testClient{1: s.dial().ask("/1"), 7: s.dial().ask("/7")}
		synctest.Wait()
		began := clock()
		go s.broadcaster.Advance(2, func(uint64) ([][]byte, error) {
			time.Sleep(testStep) // which stands for a crowd in rank 0
			return [][]byte{NewDocument([]byte("one"), binaryType).Answer(CacheAsk)}, nil
		})
		first.want("one")
		firstsDone := clock()
		for _, rank := range []time.Duration{1, 7} {
			if later[rank].want("one"); clock()-firstsDone != rank*testStep {
				t.Errorf("rank %d came after %v, and rank 0 after %v", rank, clock()-began, firstsDone-began)
			}
		}
	})
}
