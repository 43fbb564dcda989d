package mirror

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/keeper/handoff"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// parking is a mirror's side of its keeper. It reads one of the mirror's own streams, and makes the keeper's log of
// that, so parked streams get just what the others do.
type parking struct {
	api.Config
	path    string
	door    *door
	session atomic.Pointer[handoff.Session]     // nil unless the log is being fed
	fed     atomic.Pointer[spec.StreamPosition] // how far
}

// park has a server offer its streams to a keeper, until ctx ends. It returns a function that ends it too, and waits.
func park(ctx context.Context, path string, c *api.Config) (stop func()) {
	p := &parking{Config: *c, path: path, door: &door{make(chan net.Conn), make(chan struct{}), sync.Once{}}}
	c.Park, c.Reserved = p.offer, p.door
	ctx, cancel := context.WithCancel(ctx)
	var feeding sync.WaitGroup
	feeding.Go(func() { p.run(ctx) })
	return func() { cancel(); feeding.Wait() }
}

// offer waits for the client and the keeper only while no event is expected.
func (p *parking) offer(conn *httpd.Conn, rank uint8, at spec.StreamPosition) (taken bool) {
	s, wait := p.session.Load(), p.Chain.Period()/4
	if until := p.Chain.Due(at.Round + 1).Sub(p.Now()); until > -p.Chain.Period() {
		wait = min(wait, until)
	}
	if s == nil || wait <= 0 {
		return false
	}
	by := time.Now().Add(wait)
	return !conn.HandOver(by, func(socket int, keys handoff.Keys) bool {
		for p.isAhead(at) && time.Until(by) > 0 { // of the log, which the same broadcast is about to reach
			time.Sleep(time.Millisecond)
		}
		return s.Offer(socket, handoff.Offer{At: at, Rank: rank, Keys: keys}, by)
	})
}

func (p *parking) isAhead(at spec.StreamPosition) bool {
	fed := p.fed.Load()
	return fed == nil || fed.Round < at.Round || fed.Piece.Before(at.Piece)
}

func (p *parking) run(ctx context.Context) {
	reminder := rate.Sometimes{Interval: remindEvery}
	for delay.Sleep(ctx, 20*time.Millisecond) {
		if !p.KeepsUp() {
			continue
		} else if err := p.feed(ctx); ctx.Err() == nil {
			reminder.Do(func() { p.Log.Warn("new streams stay in the kernel, for want of the keeper", "error", err) })
			delay.Sleep(ctx, p.Chain.Period()/4)
		}
	}
}

// feed holds one session.
func (p *parking) feed(ctx context.Context) error {
	s, err := handoff.Dial(ctx, p.path, handoff.Hello{Chain: p.Chain.Hash(), Silence: api.RepeatAfter(p.Chain.Period())})
	if err != nil {
		return err
	}
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	conn := p.door.dial()
	go func() { <-s.Ended(); conn.Close() }()
	target := "/v1/stream?seals=true"
	if s.Mark.Round > 0 {
		target += fmt.Sprint("&from=", s.Mark.Round+1)
	}
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: keeper\r\n\r\n", target)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	} else if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("this mirror answers %s with %s", target, answer.Status)
	}
	p.session.Store(s)
	defer p.session.Store(nil)
	f := feeder{mark: s.Mark, add: s.Append}
	var event []byte
	for lines := bufio.NewReader(answer.Body); err == nil; {
		var line []byte
		line, err = lines.ReadSlice('\n')
		event = append(event, line...)
		if len(line) == 1 && err == nil {
			event, err = nil, f.take(event)
			p.fed.Store(new(f.mark))
		}
	}
	return err
}

// A feeder turns a stream's events into entries. It leaves out what the log had from an earlier session.
type feeder struct {
	mark spec.StreamPosition
	add  func(handoff.Entry) error

	// These are for the seal that the log has only a part of.
	held   []handoff.Entry
	pieces spec.Hash
}

func (f *feeder) take(event []byte) error {
	field := func(name string) []byte {
		_, rest, _ := bytes.Cut(event, []byte(name+": "))
		value, _, _ := bytes.Cut(rest, []byte("\n"))
		return value
	}
	switch string(field("event")) {
	case spec.SealEvent:
		piece, err := spec.ParseSealPiece(field("data"))
		if err != nil {
			return err
		}
		return f.takePiece(piece, event)
	case spec.HeadEvent:
		_, committee, _ := bytes.Cut(field("data"), []byte(" "))
		if err := f.mark.Committee.UnmarshalText(committee); err != nil {
			return err
		}
	default:
		c, err := spec.ParseCopy(field("id"), field("data"))
		if err != nil || c.Number <= f.mark.Round { // a sign of life, which the keeper gives by itself
			return f.add(handoff.Entry{Mark: f.mark})
		}
		f.mark.Round = c.Number
	}
	return f.add(handoff.Entry{Mark: f.mark, Event: event})
}

// takePiece sends a seal again from its start if the log has a part of it with other bytes.
func (f *feeder) takePiece(piece spec.SealPiece, event []byte) error {
	if piece.Height < f.mark.Piece.Height {
		return nil
	} else if piece.Index == 0 {
		f.held, f.pieces = nil, spec.Hash{}
	}
	f.pieces = spec.HashPieces(f.pieces, event)
	if piece.Next().Index == 0 {
		f.pieces = spec.Hash{}
	}
	e := handoff.Entry{Mark: f.mark, Event: event}
	e.Mark.Piece, e.Mark.Pieces = piece.Next(), f.pieces
	f.held = append(f.held, e)
	if e.Mark.Piece.Before(f.mark.Piece) {
		return nil
	} else if e.Mark == f.mark {
		f.held = nil
	}
	for _, e := range f.held {
		f.mark.Piece, f.mark.Pieces = e.Mark.Piece, e.Mark.Pieces
		if err := f.add(handoff.Entry{Mark: f.mark, Event: e.Event}); err != nil {
			return err
		}
	}
	f.held = nil
	return nil
}

// A door is a listener that only this process can reach.
type door struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (d *door) dial() net.Conn {
	near, far := net.Pipe()
	select {
	case d.conns <- far:
	case <-d.closed:
		far.Close()
	}
	return near
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

func (d *door) Close() error {
	d.once.Do(func() { close(d.closed) })
	return nil
}

func (d *door) Addr() net.Addr { return &net.UnixAddr{Name: "the keeper's door"} }
