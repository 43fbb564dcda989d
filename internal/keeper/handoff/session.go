package handoff

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// patience is how long a keeper may take over anything, before its session ends.
	patience = 2 * time.Second
	// mostOffers are open at once. They are all the streams that a keeper which has stalled can cost.
	mostOffers = 64
)

// A Session is a mirror's connection to its keeper. It is safe for concurrent use.
type Session struct {
	Welcome
	conn  *net.UnixConn
	ended chan struct{}
	turns chan struct{} // holds a token for each open offer

	mu     sync.Mutex
	lastID uint64
	open   map[uint64]chan bool // whether each offer was refused
}

// Dial begins a session, which the caller must close.
func Dial(ctx context.Context, path string, hello Hello) (*Session, error) {
	conn, err := new(net.Dialer).DialContext(ctx, Network, path)
	if err != nil {
		return nil, err
	}
	s := &Session{conn: conn.(*net.UnixConn), ended: make(chan struct{}), open: map[uint64]chan bool{}}
	s.turns = make(chan struct{}, mostOffers)
	defer time.AfterFunc(patience, s.Close).Stop()
	hello.Version = Version
	err = s.send(&hello, nil)
	if err == nil {
		err = s.receive(make([]byte, MaxMessage), &s.Welcome)
	}
	if err == nil && s.Version != Version {
		err = fmt.Errorf("the keeper speaks version %d, and this mirror %d; restart the older", s.Version, Version)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	go s.takeAnswers()
	return s, nil
}

// Close ends the session. The keeper keeps its streams for the next.
func (s *Session) Close() { s.conn.Close() }

// Ended is closed once the session is over, for whatever reason.
func (s *Session) Ended() <-chan struct{} { return s.ended }

// Append sends an entry. After an error the session is over.
func (s *Session) Append(e Entry) error {
	defer time.AfterFunc(patience, s.Close).Stop()
	return s.send(&e, nil)
}

// Offer passes a stream's socket to the keeper, if its turn comes by some time.
// Unless it was refused, its key must never be used again.
func (s *Session) Offer(socket int, o Offer, by time.Time) (refused bool) {
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
	case <-time.After(time.Until(by)):
		return true
	}
	answer := make(chan bool, 1)
	o.ID = s.expect(answer)
	if o.ID == 0 {
		return true
	}
	defer time.AfterFunc(patience, s.Close).Stop()
	if s.send(&o, rights(socket)) != nil { // a message goes whole, or not at all
		return true
	}
	return <-answer
}

// expect returns the ID for another offer, or 0 if the session is over.
func (s *Session) expect(answer chan bool) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		return 0
	}
	s.lastID++
	s.open[s.lastID] = answer
	return s.lastID
}

func (s *Session) takeAnswers() {
	defer close(s.ended)
	var a Answer
	for buffer := make([]byte, MaxMessage); s.receive(buffer, &a) == nil; {
		s.mu.Lock()
		if answer := s.open[a.ID]; answer != nil {
			answer <- a.Refused
			delete(s.open, a.ID)
		}
		s.mu.Unlock()
	}
	s.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, answer := range s.open {
		answer <- false
	}
	s.open = nil
}

func (s *Session) send(m Message, rights []byte) error {
	_, _, err := s.conn.WriteMsgUnix(Encode(m), rights, nil)
	if err != nil {
		s.Close()
	}
	return err
}

func (s *Session) receive(buffer []byte, m Message) error {
	n, err := s.conn.Read(buffer)
	if err == nil {
		_, err = Decode(buffer[:n], m)
	}
	return err
}
