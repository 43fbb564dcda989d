package reveal

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/mask"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

const (
	maxUnwritten = 4096                   // rounds that may wait for the disk
	maxSleep     = 500 * time.Millisecond // so that a clock that jumps is noticed
	// confirmWithin is how long it takes, after a round is a period late, to ask everybody for it and hear back.
	confirmWithin = 3 * time.Second
)

// Config is what a Service needs.
type Config struct {
	Chain  *spec.Chain
	Roster *roster.Roster
	Store  *store.Store
	Net    wire.Network // of peers, whose numbers the service takes and gives throughout
	Now    func() time.Time
	// FarPeers, if set, counts the linked peers that are at other sites.
	FarPeers func() int
	// Seed picks which peers are asked first.
	Seed uint64
	// OnWrongShare is told of a peer that sent a wrong share or opening.
	OnWrongShare func(peer int)
	// OnShareHeardOf is told of each share that this member did not ask for, and that an opener says it got.
	OnShareHeardOf func(peer int, round uint64)
	Notes          *phases.Notes // optional
	// MaskKey, if set, returns the key for a committee's early shares, or nil if none are to be sent or used.
	MaskKey func(committee uint64) *mask.Key
}

// A Service runs a Machine. Preparing epochs, writing rounds, answering from history
// and reopening lost rounds each have their own goroutine, so releasing waits for none.
type Service struct {
	Config
	// Unmasked counts the rounds that were opened with early shares.
	Unmasked atomic.Uint64

	messages, requests *inbox.Inbox
	opened             chan openedRound
	next               atomic.Uint64
	lastOpened         atomic.Uint64 // the newest round that was opened here, and not skipped
	left               atomic.Uint64 // the newest round whose share has left, plain or early
	caughtUpAt         atomic.Int64  // the newest round when last caught up, or -1
	corroborated       bool          // a machine has been [Machine.Corroborated], or follow has heard as much
	lost               *lostRounds
	// levelAt is when the store last got a new round, or the others last confirmed that there is none.
	levelAt    atomic.Pointer[time.Time]
	hurryUntil atomic.Pointer[time.Time] // see [Service.Hurry]

	active     atomic.Bool
	readerSeen atomic.Bool   // since the last round was opened
	reader     chan struct{} // tells step of that
}

type openedRound struct {
	number  uint64
	opening spec.Opening
}

// New returns a service that does nothing until it is run.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, messages: inbox.New(account.Shares), requests: inbox.New(account.Rest),
		opened: make(chan openedRound, maxUnwritten), reader: make(chan struct{}, 1),
	}
	s.lost = newLostRounds(s)
	s.next.Store(cfg.Store.Head().Round + 1)
	s.caughtUpAt.Store(-1)
	s.levelAt.Store(new(time.Time))
	s.hurryFor(hurryAtStart)
	return s
}

// Deliver queues a peer's message of the given size. It blocks a peer that is over budget.
func (s *Service) Deliver(ctx context.Context, from int, m wire.Message, size int) {
	switch m := m.(type) {
	case *wire.WantRounds:
		s.requests.Offer(ctx, from, m, size) // a slow disk must not hold up the shares behind it
	case *wire.RevealedShares:
		s.Notes.Shares(from, m.First, wellFormed(m.Points))
		s.lost.receive(from, m)
	}
	s.messages.Put(ctx, from, m, size)
}

// NoteReader is [Machine.NoteReader]. It is cheap, and never blocks.
func (s *Service) NoteReader() {
	if s.readerSeen.Load() {
		return
	}
	s.readerSeen.Store(true)
	delay.Wake(s.reader)
}

// Active is [Machine.Active].
func (s *Service) Active() bool { return s.active.Load() }

// Next is [Machine.Next]. Some honest member has opened every round before it.
func (s *Service) Next() uint64 { return s.next.Load() }

// Spent returns the newest round that is open, or whose share this member has let go in any form since it started.
func (s *Service) Spent() uint64 { return max(s.Next()-1, s.left.Load()) }

// Linked tells of a new link, whose peer has missed any shares that left without it. They are sent as if
// it had asked, which after a restart of all saves waiting for its question. It also stops counting as quiet.
func (s *Service) Linked(ctx context.Context, peer int) {
	s.messages.Offer(ctx, peer, &wire.WantRounds{}, 0)
}

// CaughtUp reports whether the store holds the newest round there is, as far as this member can tell.
// Once the next round is overdue, that takes recent proof that it is a halt. A member that is cut off, paused,
// short of a block or waiting for its disk would otherwise tell readers that published rounds do not exist.
func (s *Service) CaughtUp() bool {
	level, head := s.caughtUpAt.Load(), s.Store.Head().Round
	if level < 0 || head < uint64(level) {
		return false
	}
	patience := s.Chain.Period() + confirmWithin
	return s.Now().Before(s.Chain.Due(head+1).Add(patience)) || time.Since(*s.levelAt.Load()) < patience
}

// noteLevel records that the store was level with the beacon just now.
func (s *Service) noteLevel() { s.levelAt.Store(new(time.Now())) }

// Run returns nil when ctx ends, or the error of a disk that has failed.
func (s *Service) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.step(ctx, g) })
	for _, task := range []func(context.Context) error{s.write, s.answer, s.lost.reopen, s.lost.answerAskers} {
		g.Go(func() error { return task(ctx) })
	}
	return g.Wait()
}

// seatOf returns this member's seat in the committee that opens a round, or nil.
func (s *Service) seatOf(round uint64) *roster.Seat {
	return s.Roster.SeatIn(s.Chain.CommitteeOfRound(round))
}

// step goes through the rounds in order, one committee at a time. So no share of a committee's
// rounds leaves before this member is done with those of the committee before.
func (s *Service) step(ctx context.Context, g *errgroup.Group) error {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	var preparing preparation
	for ctx.Err() == nil {
		if seat := s.seatOf(s.Next()); seat != nil {
			s.takePart(ctx, g, seat, s.newMachine(seat, random), &preparing)
		} else {
			s.follow(ctx, random)
		}
		if preparing.ready == nil {
			preparing.result = nil // its keys may have been missing, so it begins again
		}
	}
	return nil
}

func (s *Service) newMachine(seat *roster.Seat, random *rand.Rand) *Machine {
	m := NewMachine(seat.Committee, seat.Self, s.Next()-1, seat.Network(s.Net), random)
	m.caughtUp = s.caughtUpAt.Load() >= 0
	m.onLeaving = func(round uint64) { s.left.Store(max(round, s.left.Load())) }
	m.onWrongShare = func(member int) { s.OnWrongShare(seat.Peer(member)) }
	m.onShareHeardOf = func(member int, round uint64) { s.OnShareHeardOf(seat.Peer(member), round) }
	return m
}

// takePart runs a machine until its committee has no more rounds. It is the only goroutine that touches it.
func (s *Service) takePart(ctx context.Context, g *errgroup.Group, seat *roster.Seat, m *Machine, p *preparation) {
	receive := func(from int, message wire.Message) error {
		if member, ok := seat.Member(from); ok {
			m.Receive(member, message)
		}
		return nil
	}
	timer, newest := time.NewTimer(0), seat.Committee
	var asking delay.Pacer
	var noted progress
	var verdicts chan verdict // of the check of early shares that is under way
	for m.Next() <= schedule.LastRound(seat.Committee) {
		epoch, room := m.Wants()
		if room && (p.result == nil || p.number != epoch) {
			*p = s.startPreparing(ctx, g, *p, epoch)
		}
		if p.ready != nil && p.number == epoch && s.Chain.CommitteeAt(epoch).Number == seat.Number {
			m.Add(p.ready)
			p.result, p.ready = nil, nil
			timer.Reset(0)
		}
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-s.reader:
			m.NoteReader()
		case ticket := <-s.messages.C:
			noted.inputAt = s.Now()
			_ = s.messages.Drain(ticket, receive) // receive never fails
		case v := <-verdicts:
			m.takeVerdict(v)
			verdicts = nil
		case e := <-p.result:
			if e != nil && s.Chain.CommitteeAt(p.number).Number == seat.Number {
				m.Add(e)
				p.result = nil
			} else {
				m.Missing()
				p.ready = e
			}
		}
		if s.FarPeers != nil {
			m.NoteFarPeers(s.FarPeers())
		}
		if c := s.Chain.Newest(); c != newest {
			newest = c
			m.PaceFor(schedule.OfCommittee(c))
		}
		s.tellOfStore(m, schedule.LastRound(seat.Committee))
		if s.MaskKey != nil {
			m.maskKey = s.MaskKey(seat.Number)
		}
		opened, wake := s.advance(m, &noted)
		s.publish(ctx, m, opened)
		now := s.Now()
		if verdicts == nil {
			verdicts = s.startCheck(ctx, g, m)
		}
		// Nobody speaks unasked before a round is due. But it may only seem so early, to an old disk and a slow clock.
		if !s.corroborated && s.overdue() < 0 && asking.Ready(now, maxSleep/2) {
			s.Net.Send(&wire.WantRounds{First: m.Next()}, s.Net.Peers()...)
		}
		sleep := min(wake.Sub(now), offpeak.UntilBeat(s.Chain.Params, now, maxSleep))
		timer.Reset(sleep)
		if sleep == s.Chain.Due(m.Next()).Sub(now) {
			sharpen(sleep)
		}
	}
}

// startCheck checks early shares on a goroutine of its own, or returns nil if there are none to check. A check that is
// not over in time stands still around the due time, and then goes on: a liar who was never found could lie for ever.
func (s *Service) startCheck(ctx context.Context, g *errgroup.Group, m *Machine) chan verdict {
	check := m.earlyCheck(s.Now())
	if check == nil {
		return nil
	}
	_, _, stop := m.earlyTimes()
	result := make(chan verdict, 1)
	g.Go(func() error {
		v := check(func() {
			if now := s.Now(); !now.Before(stop) {
				delay.Sleep(ctx, offpeak.Delay(s.Chain.Params, now))
			}
		})
		if v.masked != nil {
			s.Notes.MasksReady(v.round)
		}
		result <- v
		return nil
	})
	return result
}

// tellOfStore tells a machine how far the chain has come. last is its committee's last round.
func (s *Service) tellOfStore(m *Machine, last uint64) {
	head := s.Store.Head()
	m.SkipTo(head.Round + 1) // if the store is being restored from a mirror
	m.Sealed(s.Chain.RoundsThrough(head.Sealed))
	if last-m.Next() < 3 {
		m.NoteReader() // nobody announces a committee's last round to the quiet members
	}
	if s.Chain.RoundsThrough(head.Certified) <= last {
		return
	}
	// The others keep a committee's links only for a while, so one that is over may never answer.
	if opened := schedule.Opened(s.Chain, head.Certified); opened >= last {
		m.SkipTo(opened + 1)
	}
}

// publish lets the other goroutines see what the machine has done.
func (s *Service) publish(ctx context.Context, m *Machine, opened []spec.Opening) {
	s.active.Store(m.Active())
	s.corroborated = s.corroborated || m.Corroborated()
	s.noteCaughtUp(m.CaughtUp() && s.corroborated, m.Next()-1)
	s.queueForDisk(ctx, m.Next(), opened)
	if m.HaltConfirmed() && s.Store.Head().Round+1 == m.Next() {
		s.noteLevel()
	}
}

func (s *Service) noteCaughtUp(caughtUp bool, newest uint64) {
	if !caughtUp {
		s.caughtUpAt.Store(-1)
	} else if s.caughtUpAt.Load() < 0 {
		s.caughtUpAt.Store(int64(newest))
	}
}

// queueForDisk moves on to a round, given the openings that end just before it.
func (s *Service) queueForDisk(ctx context.Context, next uint64, opened []spec.Opening) {
	if len(opened) > 0 {
		s.lastOpened.Store(next - 1)
		s.readerSeen.Store(false)
	}
	if len(opened) >= roundsPerCheck {
		s.hurryFor(hurryAfterBatch)
	}
	s.next.Store(next)
	first := next - uint64(len(opened))
	for i, opening := range opened {
		select {
		case s.opened <- openedRound{first + uint64(i), opening}:
		case <-ctx.Done():
			return
		}
	}
}

// write stores opened rounds. Only then can the API see them.
func (s *Service) write(ctx context.Context) error {
	var waiting []openedRound
	for {
		if len(waiting) == 0 {
			select {
			case round := <-s.opened:
				waiting = append(waiting, round)
			case <-ctx.Done():
				return nil
			}
		}
		for len(s.opened) > 0 && len(waiting) < maxUnwritten {
			waiting = append(waiting, <-s.opened)
		}
		first := waiting[0].number // a skip ahead ends the run
		var run []spec.Opening
		for len(waiting) > 0 && waiting[0].number == first+uint64(len(run)) {
			run, waiting = append(run, waiting[0].opening), waiting[1:]
		}
		if err := s.Store.PutOpenings(first, run...); err != nil {
			return fmt.Errorf("storing a round: %w", err)
		}
		s.noteLevel()
	}
}
