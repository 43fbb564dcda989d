package member

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// An opening that every store has lost can be computed again only by a quorum of its own committee, over that
// committee's links. A backlog passes any count of rounds in seconds, so no count alone may end such a seat.

// handOnFor is how many rounds a leaver stays after it last lacked an opening. It may be the first to have opened
// that round again. If it left at once, the rest would have neither its opening nor a quorum of shares.
const handOnFor = reveal.Pipeline

// seatsToLink returns the live seats, and those that lost rounds need, oldest first. A member that stays in
// the beacon drops such a seat as soon as it has the openings, since it can give them over its newer links.
func (s *Services) seatsToLink(head store.Head) []*roster.Seat {
	lacking := s.seatsLackingRounds(head)
	if len(lacking) > 0 && s.roster.SeatIn(s.Chain.Newest()) == nil {
		s.beginToHandOn(head, lacking)
	}
	if !s.handsOn(head) && s.handsOnIn != nil {
		s.handsOnIn = nil
		_ = os.Remove(s.handOnPath()) // if it stays, the next start only stays longer
	}
	return unionOfSeats(s.liveSeats(head), lacking, s.handsOnIn)
}

// handOnPath holds the numbers of the committees in which a leaver hands rounds on.
func (s *Services) handOnPath() string { return filepath.Join(s.keyFolder.dir, "handing-on") }

// beginToHandOn counts the rounds of [handOnFor] from now, and notes the seats for the next start.
func (s *Services) beginToHandOn(head store.Head, seats []*roster.Seat) {
	s.handsOnUntil.Store(max(head.Round, s.Chain.RoundAt(s.Now())) + handOnFor)
	seats = unionOfSeats(s.handsOnIn, seats)
	if slices.Equal(seats, s.handsOnIn) {
		return
	}
	s.handsOnIn = seats
	var numbers []byte
	for _, seat := range seats {
		numbers = fmt.Appendln(numbers, seat.Number)
	}
	if err := durable.Replace(s.handOnPath(), numbers, 0o644); err != nil {
		s.Log.Warn("a leaver cannot note that it has rounds to hand on; do not restart it", "error", err)
	}
}

// resumeHandingOn counts those rounds from the start, since nobody could fetch from the leaver while it was down.
func (s *Services) resumeHandingOn(head store.Head) error {
	noted, err := durable.Read(s.handOnPath()) // most members have none
	var seats []*roster.Seat
	for word := range strings.FieldsSeq(string(noted)) {
		if number, err := strconv.ParseUint(word, 10, 64); err == nil && number <= s.Chain.Newest().Number {
			if seat := s.roster.SeatIn(s.Chain.Committee(number)); seat != nil {
				seats = append(seats, seat)
			}
		}
	}
	if len(seats) > 0 {
		s.beginToHandOn(head, seats)
	}
	return err
}

// handsOn reports whether a leaver must still offer the openings that it has lacked.
func (s *Services) handsOn(head store.Head) bool { return head.Round < s.handsOnUntil.Load() }

// seatsLackingRounds returns the seats in which this member holds the shares of a published round, but not its opening.
// It leaves out rounds without shares, or a member on an empty disk would link with all the keys that ever retired.
func (s *Services) seatsLackingRounds(head store.Head) (seats []*roster.Seat) {
	holes := s.store.Missing(store.Openings)
	if opened := schedule.Opened(s.Chain, head.Certified); opened > head.Round {
		holes = append(holes, store.Span{First: head.Round + 1, End: opened + 1})
	}
	dealt := s.store.Held(store.Shares)
	for i, epochs := range dealt {
		dealt[i] = store.Span{First: s.Chain.FirstRound(epochs.First), End: s.Chain.FirstRound(epochs.End)}
	}
	for _, hole := range store.Intersect(holes, dealt) {
		first, last := s.Chain.CommitteeOfRound(hole.First), s.Chain.CommitteeOfRound(hole.End-1)
		for number := first.Number; number <= last.Number; number++ {
			if seat := s.roster.SeatIn(s.Chain.Committee(number)); seat != nil {
				seats = append(seats, seat)
			}
		}
	}
	return seats
}

func unionOfSeats(lists ...[]*roster.Seat) []*roster.Seat {
	seats := slices.Concat(lists...)
	slices.SortFunc(seats, func(a, b *roster.Seat) int { return cmp.Compare(a.Number, b.Number) })
	return slices.Compact(seats)
}
