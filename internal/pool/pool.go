// Package pool holds the claims that wait for a block, and looks IDs up in the blocks that a store holds.
// A member offers its pool's claims to the maker of each block, and a mirror hands its own on to members.
//
// A pool is only memory, and promises nothing. An organiser sends its claim again until
// it has a stamp, so a claim that is lost here costs time and nothing else.
package pool

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

const (
	// Capacity is how many claims a pool holds, which is eight full blocks of them.
	Capacity = 8 * registry.MaxClaims
	// Notice is by how many blocks a claim may be early. It allows for a sender that knows of
	// a newer block than this server does. With more, claims for next year could fill the pool.
	Notice = 2
)

// The reasons for which [Pool.Add] refuses a claim that is properly signed.
var (
	ErrEarly = errors.New("no block can hold this claim yet; send it again nearer its closing time")
	ErrLate  = errors.New("the last block that could have held this claim has passed")
	ErrTaken = errors.New("a block holds a claim for this ID already; look the ID up")
	ErrFull  = errors.New("too many claims are waiting at this server; try again, or ask another")
)

// A Pool is safe for concurrent use.
type Pool struct {
	chain  *spec.Chain
	blocks *blocks
	listed []spec.Hash

	mu      sync.Mutex
	lines   []*line // the one whose turn is next comes first
	waiting map[registry.ID]*line
	settled uint64        // the height through which registered claims have been removed
	lacked  bool          // the store did not have that height's claims yet
	added   chan struct{} // closed and replaced when a claim is added
}

// A line is the claims of one sender, oldest first. Lines take turns, so a flood delays mostly itself.
type line struct {
	sender
	claims []*entry
}

// A sender is an organiser whom the operator has listed, or else the network from which a claim came.
// Other organisers cannot be told apart by their keys, because a key costs nothing to make.
type sender struct {
	listed    bool
	organiser spec.Hash
	network   netip.Prefix
}

type entry struct {
	registry.Signed
	id         registry.ID
	unsearched uint64 // the first block of its window that has not been seen to lack its ID
}

// taken reports whether a block up to a height holds a claim for the entry's ID. It passes over a block
// that the store lacks, and tries that one again at the next call.
func (e *entry) taken(tree func(height uint64) *registry.Tree, through uint64) bool {
	for height := e.unsearched; height <= through; height++ {
		if t := tree(height); t != nil && t.Holds(e.id) {
			return true
		} else if t != nil && height == e.unsearched {
			e.unsearched++
		}
	}
	return false
}

// New returns an empty pool, in which the listed organisers are served before all others.
func New(chain *spec.Chain, history *store.Store, listed []spec.Hash) *Pool {
	return &Pool{
		chain: chain, blocks: newBlocks(chain, history), listed: listed,
		waiting: map[registry.ID]*line{}, added: make(chan struct{}),
	}
}

// Add checks a claim that came from a network, and keeps it until a block holds a claim for its ID.
// If one for that ID is waiting already, that one stays, and Add succeeds.
func (p *Pool) Add(claim registry.Signed, from netip.Prefix) error {
	if err := claim.Check(p.chain.Hash()); err != nil {
		return err
	}
	id, next := claim.ID(p.chain.Hash()), p.NextHeight()
	e := &entry{claim, id, id.FirstHeight(p.chain.Params)}
	switch {
	case e.unsearched > next+Notice:
		return ErrEarly
	case id.LastHeight(p.chain.Params) < next:
		return ErrLate
	// Anybody who has seen a claim can send it again, and would otherwise use up its organiser's turns.
	case e.taken(p.blocks.readOnce(), next-1):
		return ErrTaken
	}
	who := sender{network: from}
	if slices.Contains(p.listed, claim.Organiser) {
		who = sender{listed: true, organiser: claim.Organiser}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(next - 1)
	return p.insert(e, who)
}

func (p *Pool) insert(e *entry, who sender) error {
	own := &line{sender: who}
	if i := slices.IndexFunc(p.lines, func(l *line) bool { return l.sender == who }); i >= 0 {
		own = p.lines[i]
	}
	if other := p.waiting[e.id]; other != nil {
		// A claim moves if that brings it forward. Whoever saw it first could otherwise keep it behind a flood.
		place := slices.IndexFunc(other.claims, func(waiting *entry) bool { return waiting.id == e.id })
		if place <= len(own.claims) {
			return nil
		}
		e = other.claims[place]
		p.remove(other, place)
	} else if len(p.waiting) == Capacity && !p.makeRoom(own) {
		return ErrFull
	}
	if own.empty() {
		p.lines = append(p.lines, own)
	}
	own.claims, p.waiting[e.id] = append(own.claims, e), own
	close(p.added)
	p.added = make(chan struct{})
	return nil
}

// makeRoom drops the newest claim of the line with the least right to it, if own has a better right.
func (p *Pool) makeRoom(own *line) bool {
	victim := p.lines[0]
	for _, l := range p.lines {
		if (victim.listed && !l.listed) || (victim.listed == l.listed && len(l.claims) >= len(victim.claims)) {
			victim = l
		}
	}
	if (victim.listed && !own.listed) || (victim.listed == own.listed && len(victim.claims) <= len(own.claims)+1) {
		return false
	}
	p.remove(victim, len(victim.claims)-1)
	return true
}

func (p *Pool) remove(l *line, place int) {
	delete(p.waiting, l.claims[place].id)
	l.claims = slices.Concat(l.claims[:place], l.claims[place+1:]) // or each line could keep the room of its longest day
	p.lines = slices.DeleteFunc(p.lines, (*line).empty)
}

func (l *line) empty() bool { return len(l.claims) == 0 }

// settle removes the claims whose IDs the blocks through a height have taken, or whose time they have
// used up. A line that loses one has had its turn, and goes to the back. Blocks that the store lacks are
// looked for again at each new height, and the newest at each call. A mirror learns of a block before it has
// its claims, and would otherwise spend the next block on handing those on again.
func (p *Pool) settle(through uint64) {
	tree := p.blocks.readOnce()
	if through < p.settled || (through == p.settled && (!p.lacked || tree(through) == nil)) {
		return
	}
	var served []*line
	p.lines = slices.DeleteFunc(p.lines, func(l *line) bool {
		before := len(l.claims)
		l.claims = slices.DeleteFunc(l.claims, func(e *entry) bool {
			over := e.id.LastHeight(p.chain.Params) <= through || e.taken(tree, through)
			if over {
				delete(p.waiting, e.id)
			}
			return over
		})
		if len(l.claims) < before && !l.empty() {
			l.claims, served = slices.Clone(l.claims), append(served, l)
		}
		return len(l.claims) < before
	})
	p.lines, p.settled = append(p.lines, served...), through
	p.lacked = tree(through) == nil
}

// NextHeight returns the height of the first block that the store does not know to be decided.
func (p *Pool) NextHeight() uint64 { return p.blocks.decided() + 1 }

// Offer returns up to most claims that the block at a height may hold, with the most deserving first:
// those of the listed organisers, in turn, and then those of each network, in turn.
func (p *Pool) Offer(height uint64, most int) []registry.Signed {
	return p.offer(height, most, func([][]*entry, int) {})
}

// MixedOffer is [Pool.Offer] for a member. Members who share mirrors have equal pools, and would all offer the same
// few claims, which leaves most of a block empty. So when there is a choice, each makes its own.
func (p *Pool) MixedOffer(height uint64, most int) []registry.Signed {
	return p.offer(height, most, mix)
}

// mix leaves the first line and each line's first claim where they are, so that every wait stays bounded.
func mix(lines [][]*entry, places int) {
	mixAfterFirst(lines, places)
	for i := range lines {
		lines[i] = slices.Clone(lines[i])
		mixAfterFirst(lines[i], places/len(lines))
	}
}

// mixAfterFirst shuffles as many items as one block could hold, if they do not all have a place.
func mixAfterFirst[T any](items []T, places int) {
	if len(items) > places {
		rest := items[1:min(len(items), registry.MaxClaims)]
		rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	}
}

func (p *Pool) offer(height uint64, most int, arrange func(lines [][]*entry, places int)) (offer []registry.Signed) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(p.blocks.decided())
	for _, listed := range []bool{true, false} {
		var rests [][]*entry
		for _, l := range p.lines {
			if l.listed == listed {
				rests = append(rests, l.claims)
			}
		}
		arrange(rests, most-len(offer))
		for ; len(rests) > 0 && len(offer) < most; rests = rests[1:] {
			timely := func(e *entry) bool { return e.id.Timely(p.chain.Params, height) }
			if i := slices.IndexFunc(rests[0], timely); i >= 0 {
				offer, rests = append(offer, rests[0][i].Signed), append(rests, rests[0][i+1:])
			}
		}
	}
	return offer
}

// Len returns how many claims are waiting, and a channel that is closed when another is added.
func (p *Pool) Len() (waiting int, added <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(p.blocks.decided())
	return len(p.waiting), p.added
}

// Stamp searches the store's sealed blocks for an ID. Its errors are those of the store.
func (p *Pool) Stamp(id registry.ID, sealed uint64) (*registry.Stamp, error) {
	return registry.Search(p.chain.Params, id, sealed, p.blocks)
}

// Recent reports whether a look-up of an ID reads only blocks that the pool keeps in memory.
func (p *Pool) Recent(id registry.ID) bool { return p.blocks.recent(id.FirstHeight(p.chain.Params)) }

// Pending reports whether an ID's window outlasts the sealed blocks, and those from a height on lack its claim.
// It reads only blocks that the pool keeps in memory, and passes over any that the store lacks.
func (p *Pool) Pending(id registry.ID, from, sealed uint64) bool {
	e := entry{id: id, unsearched: max(from, id.FirstHeight(p.chain.Params))}
	return id.LastHeight(p.chain.Params) > sealed && !e.taken(p.blocks.readOnce(), sealed)
}
