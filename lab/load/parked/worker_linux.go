package parked

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/lab/load"
)

// firstAddress is 10.0.1.0. Each client has the next, so 256 share a network.
const firstAddress = 10<<24 | 1<<8

// An order is the first that a worker is told.
type order struct {
	Identity     string
	RoundZero    time.Time
	Period       time.Duration
	First, Count int // of its clients' indices
	Real         int // those from this index on will be phantoms, unless it is 0
	Dialling     int
}

// A question asks about some rounds, and changes what the worker does from then on.
type question struct {
	From, To uint64
	Churn    float64       // visitors a second
	Patience time.Duration // after which a client gives a silent stream up; 0 for never
}

type report struct {
	Lags            load.Histogram // of the copies that have come
	Current         int            // clients that have the round To
	Broken          int            // streams that have ended after their first round, since the start
	Visits, Refused int
	Wrong           []string
	Texts           map[Name]string
}

type worker struct {
	order
	config   *tls.Config
	book     Book
	clients  []client
	dialling chan struct{}

	mu     sync.Mutex
	lags   map[uint64]*load.Histogram
	totals report
}

type client struct {
	conn    atomic.Pointer[net.TCPConn]
	heardAt atomic.Int64
	round   atomic.Uint64
}

// Work is one process of the crowd. It ends with its input.
func Work(in io.Reader, out io.Writer) (err error) {
	debug.SetGCPercent(30) // or a million clients would not fit in 64 GiB
	questions, reports := gob.NewDecoder(in), gob.NewEncoder(out)
	w := &worker{lags: map[uint64]*load.Histogram{}}
	if err := questions.Decode(&w.order); err != nil {
		return err
	} else if w.config, err = Trusting(w.Identity); err != nil {
		return err
	}
	w.clients, w.dialling = make([]client, w.Count), make(chan struct{}, w.Dialling)
	for i := range w.clients {
		go w.stay(i)
	}
	stop := func() {}
	for {
		var q question
		if err := questions.Decode(&q); err != nil {
			stop()
			return nil
		}
		stop()
		ctx, cancel := context.WithCancel(context.Background())
		stop = cancel
		go w.churn(ctx, q.Churn)
		if err := reports.Encode(w.answer(q)); err != nil {
			cancel()
			return err
		}
	}
}

func (w *worker) answer(q question) *report {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := w.totals
	r.Texts = w.book.Texts()
	for round := q.From; round <= q.To; round++ {
		if lags := w.lags[round]; lags != nil {
			r.Lags.Merge(lags)
		}
	}
	for i := range w.clients {
		c := &w.clients[i]
		if c.round.Load() >= q.To {
			r.Current++
		}
		if conn := c.conn.Load(); conn != nil && q.Patience > 0 && time.Since(time.Unix(0, c.heardAt.Load())) > q.Patience {
			conn.Close()
		}
	}
	return &r
}

func (w *worker) count(change func(*report)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.totals)
}

// connect shakes hands on a goroutine of its own, so that the caller's stack stays small.
func (w *worker) connect(index int) (raw *net.TCPConn, secure *tls.Conn, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		from := &net.TCPAddr{IP: binary.BigEndian.AppendUint32(nil, uint32(firstAddress+index)), Port: 1024 + rand.IntN(60000)}
		var conn net.Conn
		conn, err = (&net.Dialer{LocalAddr: from, KeepAlive: -1, Timeout: 10 * time.Second}).Dial("tcp", Server4+":443")
		if err != nil {
			return
		}
		raw, secure = conn.(*net.TCPConn), tls.Client(conn, w.config)
		_ = raw.SetDeadline(time.Now().Add(20 * time.Second)) // until the first round
		if err = secure.Handshake(); err != nil {
			raw.Close()
		}
	}()
	<-done
	return raw, secure, err
}

// IsWrong reports whether a stream has ended because of what it brought.
func IsWrong(err error) bool {
	return errors.Is(err, ErrWrong) || (err != nil && strings.Contains(err.Error(), "tls:"))
}

func (w *worker) noteEnd(err error) {
	if IsWrong(err) {
		w.count(func(r *report) { r.Wrong = append(r.Wrong[:min(len(r.Wrong), 4)], err.Error()) })
	}
}

// stay is a client that comes back, for the round after its last.
func (w *worker) stay(i int) {
	c, isReal := &w.clients[i], w.Real == 0 || w.First+i < w.Real
	for r := (Reader{Book: &w.book}); ; time.Sleep(time.Second/2 + rand.N(time.Second)) {
		w.dialling <- struct{}{}
		raw, secure, err := w.connect(w.First + i)
		began := false
		r.OnEvent = func(round uint64, isNew bool) {
			now := time.Now()
			c.heardAt.Store(now.UnixNano())
			if round > 0 && !began {
				began = true
				_ = raw.SetDeadline(time.Time{})
				c.conn.Store(raw)
				<-w.dialling
			}
			c.round.Store(r.Round)
			if round > 0 && isNew && isReal {
				w.noteLag(round, now)
			}
		}
		if err == nil {
			err = r.Follow(secure, 0)
			c.conn.Store(nil)
			raw.Close()
		}
		w.noteEnd(err)
		if began {
			w.count(func(r *report) { r.Broken++ })
		} else {
			<-w.dialling
		}
	}
}

func (w *worker) noteLag(round uint64, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lags[round] == nil {
		w.lags[round] = new(load.Histogram)
	}
	w.lags[round].Add(now.Sub(w.RoundZero.Add(time.Duration(round) * w.Period)))
}

// churn sends visitors, from addresses beyond those of all who stay.
func (w *worker) churn(ctx context.Context, perSecond float64) {
	for pace := rate.NewLimiter(rate.Limit(perSecond), 2); perSecond > 0 && pace.Wait(ctx) == nil; {
		go func() {
			r := Reader{Book: &w.book, OnEvent: func(uint64, bool) {}}
			raw, secure, err := w.connect(1<<23 + rand.IntN(1<<22))
			if err == nil {
				_ = raw.SetReadDeadline(time.Now().Add(visit))
				err = r.Follow(secure, 0)
				secure.Close()
			}
			w.noteEnd(err)
			w.count(func(totals *report) {
				totals.Visits++
				if r.Round == 0 {
					totals.Refused++
				}
			})
		}()
	}
}
