package httpd

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"tallyglass.example/tallyglass/internal/httpd/socket"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A reader has taken the head of an answer, and no more: its pipe holds nothing.
type reader struct {
	body    io.Reader
	want    []byte
	renders atomic.Int64
	broken  atomic.Bool // makes rendering fail
}

func newReader(size int) *reader {
	r := &reader{want: make([]byte, size)}
	rand.Read(r.want)
	return r
}

func (r *reader) ask(t *testing.T, e *Endpoint, answer func(*Conn) error) {
	r.body = chaintest.Must(http.ReadResponse(bufio.NewReader(open(t, e, answer)), nil)).Body
	synctest.Wait()
}

func open(t *testing.T, e *Endpoint, answer func(*Conn) error) net.Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go func() {
		c := e.newConn(far, nil)
		if err := answer(c); err != nil {
			c.refuse(err.(*Problem))
		} else if c.closing {
			far.Close()
		}
	}()
	return near
}

func (r *reader) render(b []byte, first, last uint64) ([]byte, error) {
	if r.renders.Add(1); r.broken.Load() {
		return nil, errors.New("the disk has failed")
	}
	return append(b, r.want[first:last+1]...), nil
}

// take reads on, and wants the next bytes.
func (r *reader) take(t *testing.T, from, to int) {
	t.Helper()
	got := make([]byte, to-from)
	if _, err := io.ReadFull(r.body, got); err != nil || !bytes.Equal(got, r.want[from:to]) {
		t.Fatalf("bytes %d to %d are wrong: %v", from, to, err)
	}
	synctest.Wait()
}

func (r *reader) wantCutShort(t *testing.T) {
	t.Helper()
	r.broken.Store(true)
	if _, err := io.ReadAll(r.body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("an answer that could not be finished ended with %v", err)
	}
}

const binaryType = "application/octet-stream"

func smallEndpoint(budget int) (*Endpoint, *Queue) {
	return NewEndpoint(Limits{LargeBytes: budget, WriteTimeout: 30 * time.Second}, NewMetrics(), NewBroadcaster(NewMetrics()), nil), NewQueue(1, 1024)
}

func TestARangeIsRenderedAsItIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 100*smallBody + 1
		e, q := smallEndpoint(0)
		slow, unlucky := newReader(size), newReader(size)
		for _, r := range []*reader{slow, unlucky} {
			response := RangeResponse{Last: size - 1, Length: size, MediaType: binaryType, Render: r.render}
			r.ask(t, e, func(c *Conn) error { return c.SendRange(q, response, CacheAsk) })
			if got := r.renders.Load(); got != 1 {
				t.Errorf("%d pieces were rendered for a reader that took none", got)
			}
		}
		slow.take(t, 0, size)
		unlucky.wantCutShort(t)
	})
}

func TestTheLongestStalledMakesWayAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 10*smallBody + 1
		e, q := smallEndpoint(3 * size)
		var bodies []weak.Pointer[byte]
		ask := func() *reader {
			r := newReader(size)
			r.ask(t, e, func(c *Conn) error {
				return c.SendShared(q, SharedBody{Number: uint64(len(bodies)), Render: func() (*Document, error) {
					body, err := r.render(nil, 0, size-1)
					if err == nil {
						bodies = append(bodies, weak.Make(&body[0]))
					}
					return NewDocument(body, binaryType), err
				}}, CacheAsk)
			})
			return r
		}
		slow, stalled, unlucky := ask(), ask(), ask()
		slow.take(t, 0, 2*smallBody)
		newcomers := []*reader{ask(), ask()}
		runtime.GC()
		for i, kept := range []bool{true, false, false, true, true} {
			if (bodies[i].Value() != nil) != kept {
				t.Errorf("body %d is in memory: want %v", i, kept)
			}
		}
		slow.take(t, 2*smallBody, size)
		for _, r := range append(newcomers, stalled) {
			r.take(t, 0, size)
		}
		unlucky.wantCutShort(t)
		if a, b := slow.renders.Load(), stalled.renders.Load(); a != 1 || b != 2 {
			t.Errorf("%d renderings for the slow reader, and %d for the stalled one", a, b)
		}
		if synctest.Wait(); e.bodies.active.used != 0 || len(e.bodies.entries) != 0 {
			t.Errorf("%d bytes of the budget are not back", e.bodies.active.used)
		}
	})
}

// There are more of them than a queue has places, and than the budget has room for copies.
func TestACrowdSharesOneRenderingAndNoneIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, crowd = 3 * smallBody, 1500
		e, q := smallEndpoint(size)
		source := newReader(size)
		body := SharedBody{Render: func() (*Document, error) {
			time.Sleep(time.Second)
			body, err := source.render(nil, 0, size-1)
			return NewDocument(body, binaryType), err
		}}
		var readers []net.Conn
		for range crowd {
			readers = append(readers, open(t, e, func(c *Conn) error { return c.SendShared(q, body, CacheAsk) }))
		}
		for _, c := range readers {
			got, err := io.ReadAll(chaintest.Must(http.ReadResponse(bufio.NewReader(c), nil)).Body)
			if err != nil || !bytes.Equal(got, source.want) {
				t.Fatalf("got %.80q: %v", got, err)
			}
		}
		if got := source.renders.Load(); got != 1 {
			t.Errorf("it was rendered %d times", got)
		}
	})
}

func TestBodiesThatNobodyReadsStayWithinTheirBudget(t *testing.T) {
	c, renders := newBodyCache(1000, 25), 0
	read := func(number uint64, size int) {
		e := c.open(bodyKey{number: number})
		if doc, r, _ := c.want(e); doc == nil {
			c.renderOnce(e, r, func() (*Document, error) {
				renders++
				return NewDocument(make([]byte, size), binaryType), nil
			})
		}
		c.close(e, true)
	}
	for number := range uint64(100) {
		read(1+number, 10)
		read(0, 10)
		read(1000+number, 26)
	}
	if renders != 201 || len(c.entries) != 2 || c.idle.used != 20 || c.active.used != 0 {
		t.Errorf("%d renderings left %d entries, with %d bytes", renders, len(c.entries), c.idle.used+c.active.used)
	}
}

// Over TCP most of a body goes straight from the cache, and only the rest in pieces.
func TestReadersThatTakeTurnsInTheCacheGetEveryByte(t *testing.T) {
	const size = 1 << 20
	e, q := smallEndpoint(size)
	l := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	socket.BoundBuffers(l)
	poller := chaintest.Must(socket.NewPoller(new(sync.Mutex)))
	defer poller.Close()
	var sending sync.WaitGroup
	defer sending.Wait()
	var readers []*reader
	for i := range uint64(4) {
		r, near := newReader(size), chaintest.Must(net.Dial("tcp", l.Addr().String()))
		defer near.Close()
		c := e.newConn(chaintest.Must(l.Accept()), nil)
		poller.Watch(c.socket)
		sending.Go(func() {
			defer c.socket.Close()
			render := func() (*Document, error) { return NewDocument(r.want, binaryType), nil }
			_ = c.SendShared(q, SharedBody{Number: i, Render: render}, CacheAsk)
		})
		r.body = chaintest.Must(http.ReadResponse(bufio.NewReader(near), nil)).Body
		readers = append(readers, r)
	}
	for _, r := range readers {
		if got, err := io.ReadAll(r.body); err != nil || !bytes.Equal(got, r.want) {
			t.Errorf("%d bytes are not the body: %v", len(got), err)
		}
	}
}

func TestANewReadersRefusalDoesNotCutAnOldOneShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 3 * smallBody
		e, q := smallEndpoint(size)
		old := newReader(size)
		send := func(number uint64) func(*Conn) error {
			render := func() (*Document, error) { return NewDocument(old.want, binaryType), nil }
			return func(c *Conn) error { return c.SendShared(q, SharedBody{Number: number, Render: render}, CacheAsk) }
		}
		old.ask(t, e, send(1))
		newReader(size).ask(t, e, send(2)) // for which the first is dropped
		go q.resume(connFrom("203.0.113.1"), nil, func() error { time.Sleep(2 * maxQueueWait); return nil })
		synctest.Wait()
		open(t, e, send(1))
		synctest.Wait()
		old.take(t, 0, size)
	})
}

// An organiser could otherwise bury a draw, by always having a look-up of its ID wait in a place that it then gives up.
func TestAHogsRefusalIsNotPassedOnToOtherReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, _ := smallEndpoint(smallBody)
		q, r := NewQueue(1, 4), newReader(9)
		render := func() (*Document, error) { return NewDocument(r.want, binaryType), nil }
		send := func(from string, number uint64) func(*Conn) error {
			return func(c *Conn) error {
				c.from = netip.MustParseAddr(from)
				return c.SendShared(q, SharedBody{Number: number, Render: render}, CacheAsk)
			}
		}
		go q.resume(connFrom("203.0.113.1"), nil, func() error { time.Sleep(maxQueueWait / 2); return nil })
		for number := range uint64(4) {
			synctest.Wait()
			open(t, e, send("192.0.2.1", number))
		}
		synctest.Wait()
		honest := open(t, e, send("198.51.100.1", 3))
		synctest.Wait()
		open(t, e, send("192.0.2.2", 4)) // which takes the hog's last place
		response := chaintest.Must(http.ReadResponse(bufio.NewReader(honest), nil))
		if body := chaintest.Must(io.ReadAll(response.Body)); !bytes.Equal(body, r.want) {
			t.Errorf("the honest reader got %s: %s", response.Status, body)
		}
	})
}
