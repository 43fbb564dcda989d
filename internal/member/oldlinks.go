package member

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Stolen keys do not open a connection that is already up, so a thief must make new links. A link is old once a hearing
// that began after it was made has shown its keys to be in office. It then leads to the true holder of those keys.

type oldLinks struct {
	linkedAt   sync.Map    // by peer
	noted      atomic.Bool // since the start
	asked      atomic.Uint64
	awaited    sync.Map      // by question, where its answer is to go
	unanswered sync.Map      // by peer, its one question that waits
	arrived    chan struct{} // signals a new one
}

// A question is one that was sent over a link.
type question struct {
	peer   int
	number uint64
}

// noteOldLinks is called once a hearing has confirmed the newest committee without the clock's help.
// Otherwise thieves could vouch for their own links at a frozen machine, and then need no more hearings.
func (s *Services) noteOldLinks(began time.Time) {
	s.oldLinks.noted.Store(true)
	seat := s.roster.SeatIn(s.Chain.Newest())
	for member := 0; seat != nil && member < seat.Size(); member++ {
		if at := s.transport.LinkedAt(seat.Peer(member)); member != seat.Self && !at.IsZero() && at.Before(began) {
			s.oldLinks.linkedAt.Store(seat.Peer(member), at)
		}
	}
}

func (s *Services) hasOldLink(peer int) bool {
	at, noted := s.oldLinks.linkedAt.Load(peer)
	return noted && at.(time.Time).Equal(s.transport.LinkedAt(peer))
}

// hasOldQuorum reports whether this member and those on its old links are a quorum of the newest committee.
func (s *Services) hasOldQuorum() bool {
	seat, count := s.roster.SeatIn(s.Chain.Newest()), 0
	for member := 0; seat != nil && member < seat.Size(); member++ {
		if member == seat.Self || s.hasOldLink(seat.Peer(member)) {
			count++
		}
	}
	return seat != nil && count >= seat.Quorum()
}

// mayTakeAgreed returns what an agreement asks before it stores a block. The block needs no hearing
// if more than f peers have signed it over old links, since one of those is honest.
// Otherwise the hearings go on in the background until they confirm it, and the agreement asks again.
func (s *Services) mayTakeAgreed(ctx context.Context, seat *roster.Seat) func(first spec.Epoch, signers []int) bool {
	var waiting spec.Header
	var confirmed chan struct{}
	stop := func() {}
	return func(first spec.Epoch, signers []int) bool {
		isNew := func(member int) bool { return !s.hasOldLink(seat.Peer(member)) }
		if len(slices.DeleteFunc(slices.Clone(signers), isNew)) > seat.Faults() {
			return true
		}
		if waiting != first.Header {
			stop()
			var hearings context.Context
			hearings, stop = context.WithCancel(ctx)
			waiting, confirmed = first.Header, make(chan struct{})
			s.agreed.Store(&first)
			go s.confirmAgreed(hearings, first, confirmed)
			select {
			case <-confirmed:
			case <-time.After(hearing.Patience):
			case <-ctx.Done():
			}
		}
		select {
		case <-confirmed:
			return true
		default:
			return false
		}
	}
}

func (s *Services) confirmAgreed(ctx context.Context, first spec.Epoch, confirmed chan struct{}) {
	for height := s.Chain.HeightOf(first.Header.Epoch); s.store.Head().Certified <= height; {
		began := time.Now()
		firm, err := s.hearings.Hear(ctx, &first)
		if firm && first.Header.Committee == s.Chain.Newest().ID() {
			s.noteOldLinks(began)
		}
		if err == nil {
			close(confirmed)
		}
		if !errors.Is(err, fetch.ErrUnconfirmed) || !delay.Sleep(ctx, hearing.Wait) {
			return
		}
	}
}

// unlistedPeers returns, by name, the peers of some seats that the list of peers lacks. Those have dialled this member.
func (s *Services) unlistedPeers(seats []*roster.Seat, passes func(peer int) bool) map[string]int {
	peers, listed := map[string]int{}, sync.OnceValue(s.contacts) // in health none passes, and this runs every second
	for _, seat := range seats {
		for member, m := range seat.Members {
			if member != seat.Self && passes(seat.Peer(member)) && !slices.Contains(listed(), m.Name) {
				peers[m.Name] = seat.Peer(member)
			}
		}
	}
	return peers
}

// hasUnlistedNewLink reports whether a hearing would give the member another witness.
func (s *Services) hasUnlistedNewLink() bool {
	seat := s.roster.SeatIn(s.Chain.Newest())
	isNew := func(peer int) bool { return !s.transport.LinkedAt(peer).IsZero() && !s.hasOldLink(peer) }
	return seat != nil && len(s.unlistedPeers([]*roster.Seat{seat}, isNew)) > 0
}

// leadsToHolder reports whether a peer's link leads to the true holder of its keys. A restart ends all old links,
// and only the clock can then show that. So a member relies on its clock for those peers that its list lacks.
func (s *Services) leadsToHolder(peer int) bool {
	if s.hasOldLink(peer) {
		return true
	}
	seat := s.roster.SeatIn(s.Chain.Newest())
	if seat == nil || s.transport.LinkedAt(peer).IsZero() || s.keysMayHaveLeaked() {
		return false
	}
	_, seated := seat.Member(peer)
	return seated
}

// witnessesOnLinks keep a member going whose list names only leavers by now.
func (s *Services) witnessesOnLinks() (all []fetch.Witness) {
	for name, peer := range s.unlistedPeers(s.liveSeats(s.store.Head()), s.leadsToHolder) {
		at, isOld := s.transport.LinkedAt(peer), s.hasOldLink(peer)
		ask := func(ctx context.Context, heights []uint64, _ func([]*spec.Handover) error) (fetch.Word, error) {
			return s.askOverLink(ctx, peer, at, heights)
		}
		all = append(all, fetch.Witness{Name: name, Ask: ask, OnClock: !isOld})
	}
	return all
}

// askOverLink takes an answer only over the link that was made at a time.
func (s *Services) askOverLink(ctx context.Context, peer int, at time.Time, heights []uint64) (fetch.Word, error) {
	if !s.leadsToHolder(peer) { // it may be another link by now
		return fetch.Word{}, errNoWord
	}
	want, answer := wantWord(heights), make(chan *wire.Word, 1)
	want.Number = s.oldLinks.asked.Add(1)
	s.oldLinks.awaited.Store(question{peer, want.Number}, answer)
	defer s.oldLinks.awaited.Delete(question{peer, want.Number})
	s.out.Send(want, peer)
	select {
	case word := <-answer:
		if at.Equal(s.transport.LinkedAt(peer)) { // so the same link has carried it
			return parseWord(want, word)
		}
	case <-time.After(mesh.CallTimeout):
	case <-ctx.Done():
	}
	return fetch.Word{}, errNoWord
}

// toHearings never makes the sender wait.
func toHearings(s *Services) Receiver {
	return func(_ context.Context, from int, message wire.Message, _ int) {
		switch m := message.(type) {
		case *wire.Word:
			if answer, awaited := s.oldLinks.awaited.LoadAndDelete(question{from, m.Number}); awaited {
				answer.(chan *wire.Word) <- m
			}
		case *wire.WantWord:
			if _, busy := s.oldLinks.unanswered.LoadOrStore(from, m); !busy {
				delay.Wake(s.oldLinks.arrived)
			}
		}
	}
}

// answerOverLinks gives this member's word to the peers whose lists lack it, until ctx ends.
func (s *Services) answerOverLinks(ctx context.Context) {
	for ctx.Err() == nil {
		for peer, want := range s.oldLinks.unanswered.Range {
			s.oldLinks.unanswered.Delete(peer)
			s.out.Send(s.giveWord(want.(*wire.WantWord)), peer.(int))
		}
		delay.Until(ctx, s.oldLinks.arrived)
	}
}
