// Package roster keeps track of a member's seats, and of who is who in each committee.
//
// Two kinds of number are in use. A member's number is its place in one committee, and changes
// as others join and leave. A peer's number stands for a pair of link keys, one of them our own,
// and never changes while the process runs. Links carry messages between peers. A [Seat] turns
// one kind of number into the other, so that the rules of one committee need know of no other.
//
// In the genesis, the two numbers are the same.
package roster

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Roster is safe for concurrent use.
type Roster struct {
	mu      sync.Mutex
	sets    []keys.Set
	seats   map[uint64]*Seat // by committee; nil where this member has none
	numbers map[pair]int
}

type pair struct{ own, other [ed25519.PublicKeySize]byte }

// New returns the roster of a member that holds these keys.
func New(sets ...keys.Set) *Roster {
	return &Roster{sets: sets, seats: map[uint64]*Seat{}, numbers: map[pair]int{}}
}

// Sets returns the keys that the member holds.
func (r *Roster) Sets() []keys.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.sets)
}

// Add takes up new keys.
func (r *Roster) Add(set keys.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sets = append(r.sets, set)
	maps.DeleteFunc(r.seats, func(_ uint64, s *Seat) bool { return s == nil })
}

// Remove forgets keys, and the seats that they held.
func (r *Roster) Remove(set keys.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sets = slices.DeleteFunc(r.sets, func(other keys.Set) bool { return other == set })
	maps.DeleteFunc(r.seats, func(_ uint64, s *Seat) bool { return s != nil && s.Keys == set })
}

// SeatIn returns this member's seat in a committee, or nil if it holds no keys of that one.
func (r *Roster) SeatIn(c *spec.Committee) *Seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	seat, known := r.seats[c.Number]
	if known {
		return seat
	}
	for _, set := range r.sets {
		if self, ok := set.SeatIn(c); ok {
			seat = r.newSeat(c, self, set)
			break
		}
	}
	r.seats[c.Number] = seat
	return seat
}

// HasSeatIn reports whether [Roster.SeatIn] would return a seat. It keeps nothing, so it suits a walk of the lineage.
func (r *Roster) HasSeatIn(c *spec.Committee) bool {
	return slices.ContainsFunc(r.Sets(), func(set keys.Set) bool { _, ok := set.SeatIn(c); return ok })
}

// LastSeat returns this member's seat in the newest of a chain's committees in which it has one, or nil.
func (r *Roster) LastSeat(chain *spec.Chain) *Seat {
	for _, c := range slices.Backward(chain.Committees()) {
		if seat := r.SeatIn(c); seat != nil {
			return seat
		}
	}
	return nil
}

func (r *Roster) newSeat(c *spec.Committee, self int, set keys.Set) *Seat {
	s := &Seat{Committee: c, Self: self, Keys: set, members: map[int]int{}}
	for member, m := range c.Members {
		ends := pair{[ed25519.PublicKeySize]byte(c.Members[self].LinkKey), [ed25519.PublicKeySize]byte(m.LinkKey)}
		if _, known := r.numbers[ends]; !known {
			r.numbers[ends] = len(r.numbers)
		}
		s.peers, s.members[r.numbers[ends]] = append(s.peers, r.numbers[ends]), member
	}
	return s
}

// A Seat is this member's place in one committee. It never changes.
type Seat struct {
	*spec.Committee
	Self int
	Keys keys.Set

	peers   []int       // by member
	members map[int]int // by peer
}

// Name returns this member's name.
func (s *Seat) Name() string { return s.Members[s.Self].Name }

// Peer returns the peer that a member is.
func (s *Seat) Peer(member int) int { return s.peers[member] }

// Member returns the member that a peer is, if its keys are in this committee.
func (s *Seat) Member(peer int) (member int, ok bool) {
	member, ok = s.members[peer]
	return member, ok
}

// Links returns the links that the seats need, by peer.
func Links(seats []*Seat) map[int]mesh.Peer {
	links := map[int]mesh.Peer{}
	for _, s := range seats {
		for member, m := range s.Members {
			// Either end may dial. Only one may know a newcomer's address. And a member that has restarted
			// takes every caller for a stranger, so a flood could keep out all who dial it.
			since := max(s.KeysSince(member), s.KeysSince(s.Self))
			either := member != s.Self
			links[s.Peer(member)] = mesh.Peer{
				Name: m.Name, Key: ed25519.PublicKey(m.LinkKey), Own: s.Keys.Link, Since: since,
				Dials: either, Accepts: either,
			}
		}
	}
	return links
}

// Network returns the committee's part of a network of peers, in which the numbers are those of its members.
func (s *Seat) Network(peers wire.Network) wire.Network { return network{s, peers} }

type network struct {
	seat  *Seat
	peers wire.Network
}

func (n network) Send(m wire.Message, members ...int) {
	to := make([]int, len(members))
	for i, member := range members {
		to[i] = n.seat.Peer(member)
	}
	n.peers.Send(m, to...)
}

func (n network) Peers() []int {
	peers := n.peers.Peers()
	members := peers[:0]
	for _, peer := range peers {
		if member, ok := n.seat.Member(peer); ok {
			members = append(members, member)
		}
	}
	return members
}
