package httpd

import (
	"math"
	"net/netip"
	"slices"
)

// loans are the places of waiters that expect their item from at least two other servers first, by how many.
// Such a waiter has its place only while nobody else needs that.
type loans [queuedHello + 1]*fairSet[place]

const (
	firstLentRank = 2
	// queuedHello is the rank of a hello behind a crowd. Otherwise those would take the places of working
	// streams faster than the server can sign, and each client that lost one would add another hello.
	queuedHello = lastRank + 1
)

// A loan is a connection's entry in [loans], or zero.
type loan struct {
	set   *fairSet[place]
	entry place
}

func newLoans() *loans {
	l := new(loans)
	for rank := firstLentRank; rank <= queuedHello; rank++ {
		l[rank] = newFairSet[place](math.MaxInt, 0)
	}
	return l
}

// review follows each request. Only whoever has the connection may call it.
func (l *loans) review(c *Conn) {
	var set *fairSet[place]
	if c.waiter.then != nil && c.place.element != nil { // a visitor has no place
		set = l[c.waiter.others()]
	}
	c.borrowFrom(set)
}

// borrowFrom moves a connection's loan to a set, or ends it if that is nil.
func (c *Conn) borrowFrom(set *fairSet[place]) {
	if set == c.loan.set {
		return
	}
	c.loan.end()
	if set != nil {
		entry, _, _ := set.add(c.peer, c.place) // it has no limit
		c.loan = loan{set, entry}
	}
}

func (l *loan) end() {
	if l.set != nil {
		l.set.remove(l.entry)
		*l = loan{}
	}
}

// recall gives up a place of the last rank that has any within a prefix, as [fairSet.takeFromLargest] does.
func (l *loans) recall(within netip.Prefix) (place, bool) {
	for _, set := range slices.Backward(l[firstLentRank:]) {
		if p, ok := set.takeFromLargest(within); ok {
			return p, true
		}
	}
	return place{}, false
}
