package httpd

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const (
	hogsAddress, readersAddress = "192.0.2.1", "198.51.100.1"
	jobTime                     = 10 * time.Millisecond
)

func openFrom(t *testing.T, e *Endpoint, address string, answer func(*Conn) error) net.Conn {
	return open(t, e, func(c *Conn) error {
		c.from = netip.MustParseAddr(address)
		return answer(c)
	})
}

func headOf(c net.Conn) *http.Response {
	return chaintest.Must(http.ReadResponse(bufio.NewReader(c), nil))
}

// wantWithin reads a whole answer, which may take as long as some jobs do.
func wantWithin(t *testing.T, c net.Conn, want []byte, jobs time.Duration) {
	t.Helper()
	began := time.Now()
	answer := headOf(c)
	got, err := io.ReadAll(answer.Body)
	if took := time.Since(began); err != nil || !bytes.Equal(got, want) || took > jobs*jobTime {
		t.Errorf("status %d and %d bytes came after %v: %v", answer.StatusCode, len(got), took, err)
	}
}

// crowdQueue has one network begin so many ranges that their next pieces are 4 s of work.
func crowdQueue(t *testing.T, e *Endpoint, q *Queue) (source *reader, send func(*Conn) error) {
	const size = 5 * smallBody
	source = newReader(size)
	var over atomic.Bool
	render := func(b []byte, first, last uint64) ([]byte, error) {
		if !over.Load() {
			time.Sleep(jobTime)
		}
		return source.render(b, first, last)
	}
	send = func(c *Conn) error {
		return c.SendRange(q, RangeResponse{Last: size - 1, Length: size, MediaType: binaryType, Render: render}, CacheAsk)
	}
	var begun []*http.Response
	for range 400 {
		begun = append(begun, headOf(openFrom(t, e, hogsAddress, send)))
	}
	ended := make(chan error, len(begun))
	for _, answer := range begun {
		go func() {
			_, err := io.Copy(io.Discard, answer.Body)
			ended <- err
		}()
	}
	synctest.Wait()
	t.Cleanup(func() {
		over.Store(true)
		for range begun {
			if err := <-ended; err != nil {
				t.Fatalf("an answer that had begun was cut short: %v", err)
			}
		}
	})
	return source, send
}

func TestEachPieceOfARangeHasItsNetworksTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, q := smallEndpoint(0)
		source, send := crowdQueue(t, e, q)
		wantWithin(t, openFrom(t, e, readersAddress, send), source.want, 3*5)
		wantWithin(t, openFrom(t, e, "192.0.2.2", send), source.want, 3*5) // the hog's neighbour
	})
}

// The hog either asks for the document first, or has stalled on it and needs it again.
func TestNobodyWaitsForADocumentInAHogsTurn(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const size = 3 * smallBody
			e, q := smallEndpoint(size)
			source := newReader(size)
			send := func(number uint64) func(*Conn) error {
				render := func() (*Document, error) { return NewDocument(source.want, binaryType), nil }
				return func(c *Conn) error { return c.SendShared(q, SharedBody{Number: number, Render: render}, CacheAsk) }
			}
			var hog net.Conn
			if stalled {
				hog = openFrom(t, e, hogsAddress, send(1))
				headOf(hog)
				headOf(openFrom(t, e, hogsAddress, send(2))) // for which the first is dropped
			}
			crowdQueue(t, e, q)
			if !stalled {
				hog = openFrom(t, e, hogsAddress, send(1))
			}
			go io.Copy(io.Discard, hog)
			synctest.Wait()
			wantWithin(t, openFrom(t, e, readersAddress, send(1)), source.want, 2)
		})
	}
}

func TestACrowdForOneDocumentOutnumbersThePlacesOfABusyQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, _ := smallEndpoint(smallBody)
		q, source := NewQueue(1, 4), newReader(9)
		body := SharedBody{Render: func() (*Document, error) {
			body, err := source.render(nil, 0, 8)
			return NewDocument(body, binaryType), err
		}}
		go q.Run(connFrom(hogsAddress), func() error { time.Sleep(jobTime); return nil })
		synctest.Wait()
		var crowd []net.Conn
		for network := range 50 {
			send := func(c *Conn) error { return c.SendShared(q, body, CacheAsk) }
			crowd = append(crowd, openFrom(t, e, inNetwork(network).from.String(), send))
		}
		for _, c := range crowd {
			wantWithin(t, c, source.want, 1)
		}
		if renders := source.renders.Load(); renders != 1 || q.workers.free != 1 || len(q.workers.lines) > 0 {
			t.Errorf("%d renderings left %d workers free", renders, q.workers.free)
		}
	})
}

func TestOnlyOneReaderPaysForASearchThatManyShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const price = 256
		e, _ := smallEndpoint(smallBody)
		q, want := NewSlowQueue(16, price), []byte("found")
		body := SharedBody{Render: func() (*Document, error) {
			time.Sleep(jobTime)
			return NewDocument(want, binaryType), nil
		}}
		go q.Run(connFrom(readersAddress), func() error { time.Sleep(jobTime); return nil })
		synctest.Wait()
		before := *q.turns.debtOf(connFrom(hogsAddress))
		var readers []net.Conn
		for range 10 {
			readers = append(readers, openFrom(t, e, hogsAddress, func(c *Conn) error { return c.SendShared(q, body, CacheAsk) }))
		}
		for _, c := range readers {
			wantWithin(t, c, want, 2)
		}
		if debt := *q.turns.debtOf(connFrom(hogsAddress)) - before; debt != price {
			t.Errorf("their network owes %d", debt)
		}
	})
}
