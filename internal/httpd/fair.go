package httpd

import (
	"cmp"
	"container/heap"
	"container/list"
	"math/rand/v2"
	"net/netip"
	"sync"
)

// A fairSet shares a bounded number of places among networks. While there is
// room, anybody may take as many as they like, so a proxy that speaks for
// thousands needs no exception. Once it is full, a newcomer takes a place that was only lent,
// or else one from a network that holds very many, or an idle one, or at last one from the network that holds the most.
//
// Networks are compared from the widest down. Otherwise the holder of an IPv6
// /48 could pass for 65,536 clients.
type fairSet[T any] struct {
	limit      int
	perAddress int          // for one IPv4 address or IPv6 /64; 0 for no limit
	idle       func(T) bool // whether an item would hardly miss its place; it is called under mu
	// lent, if set, names a place in a network that goes before any other, and names none twice. It is called under mu.
	lent func(within netip.Prefix) (place, bool)

	mu       sync.Mutex
	root     network
	networks map[netip.Prefix]*network
	inVain   uint // searches in a row that found no idle place
}

// A network counts the places that are held from within one prefix.
type network struct {
	prefix netip.Prefix
	held   int
	parent *network
	index  int           // in parent.parts
	parts  byHeld        // the narrower networks within it
	places list.List     // only in the narrowest: of T, the oldest first
	next   *list.Element // of places, where the search for an idle one goes on
}

// A place is one item's hold on a [fairSet].
type place struct {
	network *network
	element *list.Element
	older   int // how many places its widest network held when it came
}

var (
	prefixes4 = []int{24, 32}
	prefixes6 = []int{32, 48, 64}
)

// prefixesOf returns the networks that hold an address, the widest first.
func prefixesOf(address netip.Addr) []netip.Prefix {
	address = address.Unmap()
	lengths := prefixes6
	if address.Is4() {
		lengths = prefixes4
	} else if !address.IsValid() { // it is not TCP
		address = netip.IPv6Unspecified()
	}
	prefixes := make([]netip.Prefix, len(lengths))
	for i, bits := range lengths {
		prefixes[i], _ = address.Prefix(bits) // the length is in range
	}
	return prefixes
}

func newFairSet[T any](limit, perAddress int) *fairSet[T] {
	never := func(T) bool { return false }
	return &fairSet[T]{limit: limit, perAddress: perAddress, idle: never, networks: map[netip.Prefix]*network{}}
}

// add gives an item a place, or fails with errPerAddress or errFull. If another
// item has had to give up its place, add returns it as evicted.
func (s *fairSet[T]) add(from netip.Addr, item T) (p place, evicted T, refused *Problem) {
	prefixes := prefixesOf(from)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.perAddress > 0 && s.heldBy(prefixes[len(prefixes)-1]) >= s.perAddress {
		return p, evicted, errPerAddress
	}
	if s.root.held >= s.limit {
		victim, ok := s.victim(prefixes)
		if !ok {
			return p, evicted, errFull
		}
		evicted = victim.element.Value.(T)
		s.free(victim)
	}
	n := &s.root
	for _, prefix := range prefixes {
		if s.networks[prefix] == nil {
			s.networks[prefix] = &network{prefix: prefix, parent: n}
			heap.Push(&n.parts, s.networks[prefix])
		}
		n = s.networks[prefix]
	}
	p = place{n, n.places.PushBack(item), s.heldBy(prefixes[0])}
	s.count(n, 1)
	return p, evicted, nil
}

func (s *fairSet[T]) heldBy(prefix netip.Prefix) int {
	if n := s.networks[prefix]; n != nil {
		return n.held
	}
	return 0
}

// victim returns the place that a newcomer may take. The loser must be left with
// as many as the newcomer then has, or the two would take turns for ever.
func (s *fairSet[T]) victim(newcomer []netip.Prefix) (p place, ok bool) {
	for s.lent != nil {
		lent, found := s.lent(s.hog())
		if !found {
			break
		} else if lent.element.Value != nil { // or it has been lost already
			return lent, true
		}
	}
	within := &s.root
	for _, prefix := range newcomer {
		if within == nil || len(within.parts) == 0 {
			break
		}
		largest := within.parts[0]
		if largest.held > s.heldBy(prefix)+1 {
			address := largest.largestAddress()
			p, ok = s.idlePlace(address, idleSearch)
			if !ok && largest.held <= s.ordinary() {
				p, ok = s.anyIdlePlace(newcomer)
			}
			if !ok {
				p = place{network: address, element: address.places.Back()}
			}
			return p, true
		}
		within = s.networks[prefix]
	}
	return s.anyIdlePlace(newcomer)
}

// ordinary is how many places a network may get, and keep in use, for as long as others have idle ones. An office's
// clients share an address, and would otherwise lose their only streams while everybody else kept two.
func (s *fairSet[T]) ordinary() int { return min(turnSize, s.limit/256) }

// hog returns the network that holds the most, if that is over a quarter of all places, and otherwise the zero prefix.
// While there is one, the others keep their lent places. Or one stranger could take every client's further stream.
func (s *fairSet[T]) hog() netip.Prefix {
	if len(s.root.parts) == 0 || s.root.parts[0].held <= s.limit/4 {
		return netip.Prefix{}
	}
	return s.root.parts[0].prefix
}

// largestAddress follows the parts that hold the most, down to the narrowest.
func (n *network) largestAddress() *network {
	for len(n.parts) > 0 {
		n = n.parts[0]
	}
	return n
}

// takeFromLargest removes the newest item of the network that holds the most. Older ones are thus left in peace,
// while those who keep coming back keep losing, and learn to stay away. It looks within a prefix, unless that is zero.
func (s *fairSet[T]) takeFromLargest(within netip.Prefix) (item T, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := &s.root
	if within.IsValid() {
		n = s.networks[within]
	}
	if n == nil || n.held == 0 {
		return item, false
	}
	n = n.largestAddress()
	item = n.places.Back().Value.(T)
	s.free(place{network: n, element: n.places.Back()})
	return item, true
}

// anyIdlePlace looks at the newcomer's own address, then in its network, and then in the others.
//
// A network that holds more than is ordinary spares those that hold fewer, give or take one client's connections.
// Otherwise a few hogs could close everybody's spare connection again and again, and each would cost a handshake.
//
// Each search in vain halves the next, so a server that has nothing to give refuses a crowd at little cost.
func (s *fairSet[T]) anyIdlePlace(newcomer []netip.Prefix) (p place, ok bool) {
	const margin = 4
	fewest, looks := s.heldBy(newcomer[0])-margin, max(leastSearch, idleSearch>>s.inVain)
	if s.heldBy(newcomer[0]) < s.ordinary() {
		fewest = 0
	}
	for _, within := range []*network{s.networks[newcomer[len(newcomer)-1]], s.networks[newcomer[0]], &s.root} {
		for looked := 0; within != nil && !ok && looked < min(looks, 4*within.held); {
			n := within
			for len(n.parts) > 0 && (n.parent != &s.root || n.held >= fewest) {
				n = n.parts[rand.IntN(len(n.parts))]
			}
			p, ok = s.idlePlace(n, looks) // of which there is none, unless n is an address
			looked += max(1, n.places.Len())
		}
	}
	s.inVain++
	if ok {
		s.inVain = 0
	}
	return p, ok
}

// These bound each search for an idle place.
const leastSearch, idleSearch = 3, 128

func (s *fairSet[T]) idlePlace(n *network, looks int) (p place, ok bool) {
	for range min(looks, n.places.Len()) {
		e := cmp.Or(n.next, n.places.Front())
		n.next = e.Next()
		if s.idle(e.Value.(T)) {
			return place{network: n, element: e}, true
		}
	}
	return p, false
}

// remove gives a place back, unless it has been taken away already.
func (s *fairSet[T]) remove(p place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.element.Value != nil {
		s.free(p)
	}
}

func (s *fairSet[T]) free(p place) {
	if p.network.next == p.element {
		p.network.next = p.element.Next()
	}
	p.network.places.Remove(p.element)
	p.element.Value = nil
	s.count(p.network, -1)
}

// count changes what a network and all around it hold, and forgets the empty ones.
func (s *fairSet[T]) count(n *network, change int) {
	for ; n.parent != nil; n = n.parent {
		n.held += change
		if n.held > 0 {
			heap.Fix(&n.parent.parts, n.index)
		} else {
			heap.Remove(&n.parent.parts, n.index)
			delete(s.networks, n.prefix)
		}
	}
	s.root.held += change
}

// items returns all that hold a place.
func (s *fairSet[T]) items() (items []T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.networks {
		for e := n.places.Front(); e != nil; e = e.Next() {
			items = append(items, e.Value.(T))
		}
	}
	return items
}

// byHeld is a heap with the network that holds the most on top.
type byHeld []*network

func (h byHeld) Len() int           { return len(h) }
func (h byHeld) Less(i, j int) bool { return h[i].held > h[j].held }

func (h byHeld) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byHeld) Push(n any) {
	n.(*network).index = len(*h)
	*h = append(*h, n.(*network))
}

func (h *byHeld) Pop() any {
	last := len(*h) - 1
	n := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return n
}
