package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// offering names a port for leases on its streams.
func offering(s server) server {
	return func(r *http.Request) (*http.Response, error) {
		response, err := s(r)
		if err == nil && isStream(r) {
			response.Header = http.Header{lease.PortHeader: {"7007"}}
		}
		return response, err
	}
}

// lessors stands for the UDP ports of all a client's mirrors.
type lessors struct {
	head    func() uint64
	change  func(*lease.Answer) (lost bool) // if set, it sees each datagram on its way
	started atomic.Int64                    // a restart forgets every lease and cookie
	asks    atomic.Int64
	deaf    atomic.Bool                    // asks are lost
	seal    func(height uint64) *spec.Seal // if set, it stands for the network's, and may be nil
	sockets sync.Map
}

// restart has every mirror stop in good order, and start again at once.
func (l *lessors) restart() {
	for key := range l.sockets.Range {
		s := key.(*socket)
		s.mu.Lock()
		if time.Now().Before(s.until) && s.leased.Cookie == s.cookie() {
			s.send(*lease.Farewell(s.leased.Token))
		}
		s.mu.Unlock()
	}
	l.started.Add(1)
}

func (l *lessors) option(t *testing.T) client.Option {
	return client.WithDatagrams(func(to netip.AddrPort) (net.Conn, error) {
		if to != netip.AddrPortFrom(mirrorsAddress, 7007) {
			t.Errorf("datagrams went to %v", to)
		}
		s := &socket{lessors: l, in: make(chan []byte, 100)}
		s.ctx, s.cancel = context.WithCancel(context.Background())
		l.sockets.Store(s, true)
		go s.sendCopies()
		return s, nil
	})
}

// A socket is a client's, with the mirror at its other end.
type socket struct {
	net.Conn
	*lessors
	in     chan []byte
	ctx    context.Context
	cancel func()

	mu     sync.Mutex
	leased lease.Ask
	until  time.Time
}

func (s *socket) Close() error                     { s.cancel(); return nil }
func (s *socket) SetWriteDeadline(time.Time) error { return nil }
func (s *socket) cookie() lease.Cookie             { return lease.Cookie(1 + s.started.Load()) }

func (s *socket) Read(b []byte) (int, error) {
	select {
	case datagram := <-s.in:
		return copy(b, datagram), nil
	case <-s.ctx.Done():
		return 0, net.ErrClosed
	}
}

func (s *socket) send(a lease.Answer) {
	if (s.change == nil || !s.change(&a)) && len(s.in) < cap(s.in)/2 {
		s.in <- a.Append(nil)
	}
}

func (s *socket) Write(b []byte) (int, error) {
	s.asks.Add(1)
	if s.deaf.Load() {
		return len(b), nil
	}
	ask := chaintest.Must(lease.ParseAsk(b))
	a := lease.Answer{Kind: lease.KindStatus, Token: ask.Token, Serial: ask.Serial, Number: ask.Number, Cookie: s.cookie(),
		Copy: copyIn(served(s.head())), Committee: network().Newest().ID(), UnixMilli: time.Now().UnixMilli()}
	switch {
	case ask.Cookie != s.cookie():
		a.Outcome = lease.Stale
	case ask.Kind == lease.WantLease:
		s.mu.Lock()
		s.leased, s.until = ask, time.Now().Add(time.Duration(ask.Seconds)*time.Second)
		s.mu.Unlock()
	case ask.Kind == lease.WantOpenings:
		for n := ask.Number; n < ask.Number+uint64(ask.Count) && n <= s.head(); n++ {
			opening := copyIn(served(n)).Opening
			a.Kind, a.Data = lease.KindOpenings, append(a.Data, opening[:]...)
		}
	case ask.Kind == lease.WantSeal:
		held := network().Seal(ask.Number)
		if s.seal != nil {
			held = s.seal(ask.Number)
		}
		if held == nil {
			break
		}
		seal := held.Bytes()
		a.Kind, a.SealSize = lease.KindPiece, uint32(len(seal))
		for a.Piece = ask.Piece; lease.PieceOf(seal, a.Piece) != nil; a.Piece++ {
			a.Data = lease.PieceOf(seal, a.Piece)
			s.send(a)
		}
		return len(b), nil
	}
	s.send(a)
	return len(b), nil
}

func (s *socket) sendCopies() {
	for last, at := s.head(), time.Now(); s.ctx.Err() == nil; time.Sleep(step) {
		if s.head() == last && time.Since(at) < period*9/8 {
			continue
		}
		last, at = s.head(), time.Now()
		s.mu.Lock()
		if at.Before(s.until) && s.leased.Cookie == s.cookie() {
			s.send(lease.Answer{Kind: lease.KindCopy, Token: s.leased.Token, Copy: copyIn(served(last))})
		}
		s.mu.Unlock()
	}
}

// onLeases returns a client that has had ten rounds from three mirrors, and what counts its requests from then on.
func onLeases(t *testing.T, l *lessors) (*client.Client, *atomic.Int64) {
	requests := new(atomic.Int64)
	c := startMirrors(t, 3, offering(func(r *http.Request) (*http.Response, error) {
		requests.Add(1)
		return upTo(l.head)(r)
	})).clientOf(reader(), l.option(t))
	advanceTo(1)
	watch(t, c, 2, 10, step)
	requests.Store(0)
	return c, requests
}

func TestAClientOnLeasesMakesNoRequest(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*lease.Answer) bool
		restart bool
		allowed time.Duration
	}{
		"in health":                {allowed: step},
		"when all mirrors restart": {restart: true, allowed: time.Second},
		"when every copy of a round is lost": {allowed: time.Second,
			change: func(a *lease.Answer) bool { return a.Kind == lease.KindCopy && a.Copy.Number == 15 }},
		"when a round is skipped": {allowed: period + step,
			change: func(a *lease.Answer) bool {
				if a.Copy.Number == 15 {
					a.Copy = copyIn(served(14))
				}
				return false
			}},
	} {
		bubble(t, name, func(t *testing.T) {
			l := &lessors{head: current, change: test.change}
			c, requests := onLeases(t, l)
			if test.restart {
				l.started.Add(1)
			}
			if watch(t, c, 11, 40, test.allowed); requests.Load() > 0 {
				t.Errorf("it made %d", requests.Load())
			}
		})
	}
}

// shortLookahead seals each block only once the one before has begun, so every seal is the newest at its first round.
func shortLookahead() *lessors {
	sealed := func() uint64 { return network().HeightOf(network().EpochOf(current())) + 1 }
	return &lessors{head: current,
		change: func(a *lease.Answer) bool {
			a.Sealed = sealed()
			return false
		},
		seal: func(height uint64) *spec.Seal {
			if height > sealed() {
				return nil
			}
			return network().Seal(height)
		}}
}

func TestAClientOnLeasesMakesNoRequestThoughTheLookaheadIsShort(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, requests := onLeases(t, shortLookahead())
		if watch(t, c, 11, 40, step); requests.Load() > 0 {
			t.Errorf("it made %d", requests.Load())
		}
	})
}

func TestAClientOnLeasesGivesNoReplacedSealThoughNoRoundIsLate(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		n, l := network(), shortLookahead()
		height, kept := n.HeightOf(n.EpochOf(30)), l.seal
		first := n.RoundsThrough(height-1) + 1
		l.seal = func(asked uint64) *spec.Seal {
			if asked == height && current() < first-1 && kept(asked) != nil {
				return n.OtherSeal(height)
			}
			return kept(asked)
		}
		c, _ := onLeases(t, l)
		for round := uint64(11); round <= n.RoundsThrough(height); round++ {
			if r := chaintest.Must(c.Wait(t.Context(), round)); !bytes.Equal(r.JSON(), served(round)) {
				t.Errorf("round %d has the replaced certificate", round)
			}
		}
	})
}

func TestDatagramsThatFailCostLittleTime(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*lease.Answer) bool
		allowed time.Duration
	}{
		"all are blocked":   {func(*lease.Answer) bool { return true }, step},
		"from some time on": {func(*lease.Answer) bool { return current() >= 15 }, promised - period},
		"the long ones are, and a round is skipped": {func(a *lease.Answer) bool {
			if a.Copy.Number == 15 {
				a.Copy = copyIn(served(14))
			}
			return a.Data != nil
		}, period + 2*time.Second},
		"the seals are forged": {func(a *lease.Answer) bool {
			a.Data = make([]byte, len(a.Data))
			return false
		}, step},
		"the copies are forged": {func(a *lease.Answer) bool {
			if current() >= 15 {
				a.Copy.Opening = copyIn(served(1)).Opening
			}
			return false
		}, promised - period},
	} {
		bubble(t, name, func(t *testing.T) {
			l := &lessors{head: current, change: test.change}
			c, _ := onLeases(t, l)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for number := uint64(11); number <= 30; number++ {
				r, err := c.Wait(ctx, number)
				if wantRound(t, number, r, err); time.Since(r.Due) > test.allowed {
					t.Errorf("round %d came %v late", number, time.Since(r.Due))
				}
			}
			if l.asks.Load() > 3*2*30 {
				t.Errorf("it sent %d datagrams", l.asks.Load())
			}
		})
	}
}

func TestAHaltOnLeasesCostsOneHearingAndItsRoundsComeAtOnce(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, requests := onLeases(t, &lessors{head: func() uint64 {
			if current() < 100 {
				return min(12, current())
			}
			return current()
		}})
		time.AfterFunc(time.Until(c.Due(99)), func() {
			if requests.Load() > 0 {
				t.Errorf("it made %d requests in the halt", requests.Load())
			}
		})
		if watch(t, c, 11, 100, time.Hour); time.Since(c.Due(100)) > time.Second {
			t.Errorf("they took %v", time.Since(c.Due(100)))
		}
		watch(t, c, 101, 110, step)
	})
}

func TestAStatusThatNamesAnUnknownCommitteeHasTheLineageRead(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, requests := onLeases(t, &lessors{head: current, change: func(a *lease.Answer) bool {
			a.Committee[0]++
			return false
		}})
		if watch(t, c, 11, 30, step); requests.Load() == 0 || requests.Load() > 3*5 {
			t.Errorf("it made %d requests in five blocks", requests.Load())
		}
	})
}

func TestNoDatagramGoesPastAProxyOrAnHTTPClient(t *testing.T) {
	none := client.WithDatagrams(func(to netip.AddrPort) (net.Conn, error) {
		t.Errorf("datagrams went to %v", to)
		return nil, net.ErrClosed
	})
	bubble(t, "WithHTTPClient", func(t *testing.T) { watch(t, newFleet(offering(honest)).client(none), 1, 5, step) })
	bubble(t, "a proxy", func(t *testing.T) {
		all := startMirrors(t, 1, offering(honest))
		watch(t, all.client(none, client.AdjustTransport(func(transport *http.Transport) {
			transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: "proxy.example.com"})
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				near, proxy := net.Pipe()
				go func() {
					defer proxy.Close()
					http.ReadRequest(bufio.NewReader(proxy))
					io.WriteString(proxy, "HTTP/1.1 200 OK\r\n\r\n")
					far := all[0].dial()
					defer far.Close()
					go io.Copy(proxy, far)
					io.Copy(far, proxy)
				}()
				return addressed{near}, nil
			}
		})), 1, 5, step)
	})
}

// The client has the seal of round 25 by datagram alone. A halt makes it late, and no mirror answers its hearing.
func TestADatagramConfirmsNothing(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		l := &lessors{head: func() uint64 {
			if current() < 40 {
				return min(24, current())
			}
			return 25
		}}
		c := startMirrors(t, 2, offering(func(r *http.Request) (*http.Response, error) {
			if current() > 10 {
				return respond(http.StatusServiceUnavailable, nil)
			}
			return honest(r)
		})).clientOf(reader(), l.option(t), anyOne)
		advanceTo(1)
		watch(t, c, 2, 24, step)
		ctx, cancel := context.WithDeadline(t.Context(), c.Due(45))
		defer cancel()
		if _, err := c.Wait(ctx, 25); !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestALoneMirrorConfirmsASealThatCameByDatagram(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startMirrors(t, 1, offering(honest)).clientOf(reader(), (&lessors{head: current}).option(t), anyOne)
		advanceTo(1)
		watch(t, c, 2, 30, step)
		advanceTo(45) // so it is no longer on time
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		r, err := c.Get(ctx, 33)
		wantRound(t, 33, r, err)
	})
}

func TestAGapThatDatagramsCannotMendIsReadAtOnce(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, _ := onLeases(t, &lessors{change: func(a *lease.Answer) bool { return a.Kind == lease.KindOpenings },
			head: func() uint64 {
				if current() < 20 {
					return min(10, current())
				}
				return current()
			}})
		watch(t, c, 11, 19, time.Minute)
		watch(t, c, 20, 20, period)
	})
}

// The mirrors get their rounds in pairs, and send a copy only of the second.
func TestLaterGapsWaitForNoDatagramsThatHaveFailedBefore(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, _ := onLeases(t, &lessors{change: func(a *lease.Answer) bool { return a.Kind == lease.KindOpenings },
			head: func() uint64 { return max(min(10, current()), current()/2*2) }})
		waited := 0
		for first := uint64(11); first < 50; first += 2 {
			if watch(t, c, first, first+1, promised); time.Since(c.Due(first+1)) > 2*step {
				waited++
			}
		}
		if waited > 6 { // each of the three mirrors may fail twice
			t.Errorf("%d of 20 gaps waited for datagrams", waited)
		}
	})
}

func TestMirrorsThatStopAndStartBetweenTwoRoundsDelayNoLease(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		l := &lessors{head: current}
		c, _ := onLeases(t, l)
		for first := uint64(11); first < 100; first += 5 {
			time.Sleep(period - 4*step)
			l.restart()
			watch(t, c, first, first+4, 250*time.Millisecond)
		}
	})
}

func TestADistantClientThatLosesItsDatagramsKeepsThePromise(t *testing.T) {
	loseDatagrams(t, 300*time.Millisecond)
}

func loseDatagrams(t *testing.T, roundTrip time.Duration) {
	for _, count := range []int{1, 3} {
		for _, lost := range []string{"all", "asks"} {
			bubble(t, fmt.Sprint(count, " mirrors, ", lost), func(t *testing.T) {
				l := &lessors{head: current}
				l.change = func(*lease.Answer) bool { return lost == "all" && l.deaf.Load() }
				all := startMirrors(t, count, offering(slow(roundTrip, upTo(current))))
				for _, m := range all {
					m.handshakeTime.Store(int64(roundTrip))
				}
				c := all.clientOf(reader(), l.option(t), atADistance(roundTrip))
				advanceTo(1)
				watch(t, c, 2, 20, time.Minute)
				l.deaf.Store(true)
				watch(t, c, 21, 50, promised-period)
			})
		}
	}
}

// The lease brings the newest rounds of the backlog too, and those are not late.
func TestAClientOnLeasesGivesNoReplacedSealAfterAHalt(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		n, l := network(), shortLookahead()
		height, kept := n.HeightOf(n.EpochOf(30)), l.seal
		first := n.RoundsThrough(height-1) + 1
		isResumed := func() bool { return current() >= first+2 }
		l.head = func() uint64 {
			if isResumed() {
				return current()
			}
			return min(current(), first-1)
		}
		l.seal = func(asked uint64) *spec.Seal {
			if asked > height && current() <= n.RoundsThrough(height) {
				return nil
			} else if asked == height && !isResumed() && kept(asked) != nil {
				return n.OtherSeal(height)
			}
			return kept(asked)
		}
		c, _ := onLeases(t, l)
		for r, err := range c.Watch(t.Context(), 11) {
			if err != nil {
				t.Fatal(err)
			} else if !bytes.Equal(r.JSON(), served(r.Number)) {
				t.Errorf("round %d has the replaced certificate", r.Number)
			}
			if r.Number == n.RoundsThrough(height) {
				return
			}
		}
	})
}
