package monitor

import (
	"bytes"
	"cmp"
	"slices"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
)

// working returns the committees that have rounds after the given one, oldest first. It leaves
// out those that the lineage shows to be over, since a member with an empty disk may be thousands behind.
func (mon *Monitor) working(round uint64) []*spec.Committee {
	first := mon.Chain.CommitteeOfRound(max(round, schedule.Opened(mon.Chain, 0)) + 1)
	return mon.Chain.Committees()[first.Number:]
}

// seats returns this member's seats in the working committees, oldest first.
func (mon *Monitor) seats(round uint64) (seats []*roster.Seat) {
	for _, c := range mon.working(round) {
		if seat := mon.Roster.SeatIn(c); seat != nil {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (mon *Monitor) peerIn(seat *roster.Seat, member int) *peer {
	if member == seat.Self {
		return mon.self
	}
	return mon.peer(seat.Peer(member))
}

// describeCommittees leaves the members of the last seat's committee in the report.
func (mon *Monitor) describeCommittees(r *status.Report, seats []*roster.Seat, linked []int) {
	linked = slices.Clone(linked)
	slices.Sort(linked)
	for i, seat := range seats {
		r.ViewOf, r.Quorum, r.Members = seat.Name(), seat.Quorum(), make([]status.Member, 0, seat.Size())
		for member := range seat.Members {
			_, reachable := slices.BinarySearch(linked, seat.Peer(member))
			r.Members = append(r.Members, mon.describeMember(seat, member, reachable || member == seat.Self))
		}
		c := status.Committee{
			Number: seat.Number, FirstRound: seat.FirstRound(seat.Since), Size: seat.Size(), Quorum: seat.Quorum(),
			Missing: r.Names(func(m status.Member) bool { return !m.TakesPart() }),
		}
		c.Margin = c.Size - len(c.Missing) - c.Quorum
		if seat.Number < mon.Chain.Newest().Number {
			c.LastRound = schedule.LastRound(seat.Committee)
		}
		if i == 0 || c.Margin < r.Margin {
			r.Margin = c.Margin
		}
		r.Committees = append(r.Committees, c)
	}
	for _, c := range mon.working(r.Round) {
		if !slices.ContainsFunc(seats, func(seat *roster.Seat) bool { return seat.Number == c.Number }) {
			r.Unseen = append(r.Unseen, c.Number)
		}
	}
}

// Standing returns nil for a member that has a seat in the newest committee.
func (mon *Monitor) Standing() *status.Standing {
	seat := mon.Roster.LastSeat(mon.Chain)
	if seat == nil {
		return mon.standingOfUnusedKeys()
	}
	return StandingOf(seat.Committee, seat.Name())
}

// standingOfUnusedKeys is for a member none of whose keys has had a seat. Keys that were made for a renewal
// name their seat, and can get it only by that renewal. They are all that is left when the seat has gone
// to a thief and the old keys are erased, and that must not look like the wait of a newcomer.
func (mon *Monitor) standingOfUnusedKeys() *status.Standing {
	waiting, sets := &status.Standing{Kind: status.AwaitingSeat}, mon.Roster.Sets()
	newcomers := func(set keys.Set) bool { return set.Name == "" }
	if len(sets) == 0 || slices.ContainsFunc(sets, newcomers) || mon.Renewing() {
		return waiting
	}
	if mon.Head().Round == 0 {
		return waiting // it is a new machine, whose keys may have got the seat at a handover that it has yet to learn of
	}
	name := sets[0].Name
	for _, c := range slices.Backward(mon.Chain.Committees()) {
		if _, seated := c.Find(name); seated {
			return cmp.Or(StandingOf(c, name), &status.Standing{Kind: status.KeysReplaced, Name: name})
		}
	}
	return waiting // it has yet to learn of the handover at which the seat was added
}

// StandingOf is [Monitor.Standing] for keys whose last seat was in a given committee.
func StandingOf(last *spec.Committee, name string) *status.Standing {
	newest := last.Chain().Newest()
	if last.Number == newest.Number {
		return nil
	}
	standing := &status.Standing{Kind: status.Left, Name: name, LastRound: schedule.LastRound(last)}
	if _, seated := newest.Find(name); seated {
		standing.Kind = status.KeysReplaced
	}
	return standing
}

// OperatorKeyReplaced reports whether a seat has another operator key than when it got its node keys. That is how
// a thief of both kinds of key would take it, since the member then goes on working as if nothing had happened.
func OperatorKeyReplaced(c *spec.Committee, member int) bool {
	first := c.Chain().CommitteeAt(c.KeysSince(member))
	before, _ := first.Find(c.Members[member].Name) // the keys got the seat there
	return !bytes.Equal(first.Members[before].OperatorKey, c.Members[member].OperatorKey)
}

// stranded reports whether a member has lost both its seat and its links, as when it is started from an old backup.
// It lacks rounds because nobody talks to it any more, and must not take that for a halt.
func (mon *Monitor) stranded(standing *status.Standing, linked []int) bool {
	over := standing != nil && mon.Chain.RoundAt(mon.Now()) > standing.LastRound
	return over && len(linked) <= mon.Chain.Newest().Faults()
}

// describeUnseated is for a member that has no view of the beacon. It judges nothing, and so lists nobody.
func (mon *Monitor) describeUnseated(r *status.Report) {
	r.ViewOf, r.State, r.Members = status.NoSeat, r.Standing.Kind, []status.Member{}
	r.Agreement = status.Agreement{State: status.Running, Height: mon.Head().Certified + 1}
}
