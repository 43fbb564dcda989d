// Package addresses lets members learn from each other where they are, so that nobody edits a file when one joins or
// moves. A member signs a record of its address with its link key, and gives it to its peers.
//
// Hearings trust addresses, since those are what a thief of retired keys lacks. So a signature is not enough.
// A record is only an offer until its owner has answered at that address, and a hearing that
// began afterwards has shown its key to be in office. Then it is adopted, and kept in a [Book].
//
//	service.go  passes records between peers
//	adopt.go    decides which of them to use
//	edits.go    tells an operator's ruling from an old copy of the peers file
package addresses

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Messages may be lost, so once in this many ticks a peer is greeted again, and asked for those without a link.
const repeatEvery = 10

// Config is what a Service needs.
type Config struct {
	Chain  *spec.Chain
	Roster *roster.Roster
	Book   *Book
	// Address is where the others reach this member. If it is empty, the member speaks up only against a false record.
	Address  string
	Net      wire.Network // of peers
	LinkedAt func(peer int) time.Time
	// CallAt sends a message to whoever listens at an address, and returns the answer.
	CallAt func(ctx context.Context, address string, m wire.Message) (wire.Message, error)
	// InOffice holds a new hearing. It returns the committee that this shows to be the newest, or nil.
	InOffice func(context.Context) *spec.Committee
	Now      func() time.Time
	Log      *slog.Logger
}

// A Service is safe for concurrent use.
type Service struct {
	Config
	messages *inbox.Inbox
	own      atomic.Pointer[wire.Address]
	recorded atomic.Bool // a peer holds a record that this seat's keys, or earlier ones, have signed

	mu     sync.Mutex
	offers map[string]*offer // by name, the newest record of each seat's present key

	greeted map[int]time.Time // by peer, when the link came up over which it was greeted; only for tell
	adopter
}

// An offer is replaced when its record is.
type offer struct {
	record *wire.Address
	probes *rate.Limiter // belongs to the key, so that a new record earns no new probe

	// These are the adopter's. They spread the probes out, since a firewall may be opened some time after a move.
	pause   delay.Backoff
	probeAt time.Time
	trial   trial
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	return &Service{Config: cfg, messages: inbox.New(account.Rest), offers: map[string]*offer{}, adopter: newAdopter()}
}

// Deliver queues a peer's message. It blocks a peer that is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	s.messages.Put(ctx, from, m, size)
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	atEachTick := func(work func(ticks int)) {
		for ticks := 1; delay.Sleep(ctx, offpeak.UntilBeat(s.Chain.Params, s.Now(), offpeak.Beat)); ticks++ {
			work(ticks)
		}
	}
	running.Go(func() { atEachTick(func(ticks int) { s.tell(ticks%repeatEvery == 0) }) })
	running.Go(func() { atEachTick(func(int) { s.adopt(ctx) }) })
	_ = s.messages.Serve(ctx, s.receive) // which never fails
}

func (s *Service) receive(from int, message wire.Message) error {
	switch m := message.(type) {
	case *wire.Address:
		s.noteIfOwn(m)
		s.note(*m)
	case *wire.WantAddress:
		s.passOn(string(m.Name), from)
	}
	return nil
}

// passOn sends only what has been adopted, so a record that leads to a stranger goes no further.
func (s *Service) passOn(name string, peer int) {
	if e, held := s.Book.all()[name]; held {
		s.Net.Send(e.record, peer)
	}
}

func (s *Service) noteIfOwn(r *wire.Address) {
	seat := s.Roster.SeatIn(s.Chain.Newest())
	if seat == nil || seat.Name() != string(r.Name) || s.recorded.Load() {
		return
	}
	committees := s.Chain.Committees()
	i := slices.IndexFunc(committees, func(c *spec.Committee) bool { return isSeated(c, r) })
	s.recorded.Store(i >= 0 && isValid(committees[i], r))
}

func (s *Service) note(r wire.Address) {
	name := string(r.Name)
	s.mu.Lock()
	defer s.mu.Unlock()
	next := &offer{
		record: &r, probes: rate.NewLimiter(rate.Every(probeEvery), probesAtFirst),
		pause: delay.Backoff{Min: offpeak.Beat, Max: probeEvery},
	}
	outdates := func(held *wire.Address) bool { return held != nil && held.Key == r.Key && held.Serial >= r.Serial }
	if old := s.offers[name]; old != nil && outdates(old.record) {
		return
	} else if old != nil && old.record.Key == r.Key {
		next.probes = old.probes
	}
	adopted := s.Book.all()[name].record // which is an offer again after a restart, since the peers file may have changed
	if r.Nonce == [32]byte{} && (agree(adopted, &r) || !outdates(adopted)) && isValid(s.Chain.Newest(), &r) {
		r.Name, r.Address = bytes.Clone(r.Name), bytes.Clone(r.Address) // which lie in the link's buffer
		s.offers[name] = next
	}
}

// tell greets each peer that has a new link. A greeting has this member's record, and the one that it holds of
// the peer, which thus learns if somebody else has signed for it.
func (s *Service) tell(repeats bool) {
	seat := s.Roster.SeatIn(s.Chain.Newest())
	if seat == nil {
		return
	}
	if s.signOwn(seat) {
		s.greeted = nil
	}
	linked, greeted := seat.Network(s.Net).Peers(), map[int]time.Time{}
	if repeats && len(linked) > 0 {
		peer := seat.Peer(linked[rand.IntN(len(linked))])
		delete(s.greeted, peer)
		s.askForUnlinked(seat, peer)
	}
	for _, member := range linked {
		peer := seat.Peer(member)
		greeted[peer] = s.LinkedAt(peer)
		if greeted[peer].Equal(s.greeted[peer]) {
			continue
		}
		if own := s.own.Load(); own != nil {
			s.Net.Send(own, peer)
		}
		s.passOn(seat.Members[member].Name, peer)
	}
	s.greeted = greeted
}

// askForUnlinked is how two members find each other if both have joined or moved.
func (s *Service) askForUnlinked(seat *roster.Seat, peer int) {
	for member, m := range seat.Members {
		if member != seat.Self && s.LinkedAt(seat.Peer(member)).IsZero() {
			s.Net.Send(&wire.WantAddress{Name: []byte(m.Name)}, peer)
		}
	}
}

// signOwn makes a new record if there is none for the seat's key, or if another outranks it, and reports that.
func (s *Service) signOwn(seat *roster.Seat) bool {
	s.mu.Lock()
	rival := s.offers[seat.Name()]
	delete(s.offers, seat.Name())
	s.mu.Unlock()
	own := s.own.Load()
	next := wire.Address{Name: []byte(seat.Name()), Address: []byte(s.Address), Serial: uint64(s.Now().UnixMilli())}
	if s.Address == "" && s.recorded.Load() {
		next.Address = []byte(s.Book.listed(seat.Name()))
	}
	isSigned := own != nil && isSeated(seat.Committee, own)
	isOutranked := rival != nil && isSeated(seat.Committee, rival.record) &&
		!bytes.Equal(rival.record.Address, next.Address) && (!isSigned || rival.record.Serial >= own.Serial)
	if len(next.Address) == 0 || (isSigned && !isOutranked) {
		return false
	}
	if isOutranked {
		next.Serial = max(next.Serial, rival.record.Serial+1)
	}
	if isOutranked && isSigned {
		s.Log.Warn("this member's keys have signed for another address; unless it has just moved from there, "+
			"they are stolen or run twice", "address", string(rival.record.Address))
	}
	s.own.Store(sign(s.Chain.Hash(), next, seat.Keys.Link))
	// No serial outranks the highest. Greeting all would only bring that back, at every tick until the keys are renewed.
	return !isOutranked || next.Serial > rival.record.Serial
}

// Answer shows a caller that this member runs here, and which address it claims now. It returns nil if it claims none.
func (s *Service) Answer(want *wire.WantAddress) wire.Message {
	own, seat := s.own.Load(), s.Roster.SeatIn(s.Chain.Newest())
	if own == nil || seat == nil || !bytes.Equal(own.Name, want.Name) {
		return nil
	}
	proof := *own
	proof.Nonce = want.Nonce
	return sign(s.Chain.Hash(), proof, seat.Keys.Link)
}
