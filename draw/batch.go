package draw

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// MaxBatch is the most draws that a batch can have.
const MaxBatch = 1 << 20

// ErrBatchFull reports a batch that has [MaxBatch] draws, or has been cut.
var ErrBatchFull = errors.New("the batch takes no more draws")

// A Batch is draws that one claim registers, each with its own plan and closing second.
// Package ticket fills, keeps and registers batches by itself. A Batch is safe for concurrent use.
type Batch struct {
	organiser *Organiser
	head      batchHead
	shared    Ticket // what all of its tickets have in common

	mu     sync.RWMutex
	parts  []part
	leaves []beacon.Hash
	tree   registry.PartTree[beacon.Hash] // nil until the batch is cut
}

// batchHead is the first line of a batch's file, and each other line is a part.
type batchHead struct {
	Version   uint64      `json:"version"`
	Chain     beacon.Hash `json:"chain"`
	Organiser beacon.Hash `json:"organiser"`
	Minute    uint32      `json:"minute"`
	Secret    beacon.Hash `json:"secret"` // gives the salts, which keep a path from showing others' plans
}

type part struct {
	Closes int64 `json:"closes"`
	Rules
	Entrants *Summary `json:"entrants,omitempty"`
	Order    string   `json:"order,omitempty"`
	Check    uint32   `json:"check"` // the start of the leaf, so that a damaged plan is never registered
}

// NewBatch starts a batch that is to be registered soon after now. Its ID is random, so that no
// restart, and no other program with the same key, can give a position out a second time.
func (o *Organiser) NewBatch(chain *beacon.Chain, now time.Time) *Batch {
	head := batchHead{version, chain.Hash(), o.Key(), minuteOf(openMinute(chain, now).Closes()), beacon.Hash{}}
	rand.Read(head.Secret[:])
	return o.batchOf(head)
}

func (o *Organiser) batchOf(head batchHead) *Batch {
	t := Ticket{Chain: head.Chain, Organiser: head.Organiser, Batch: new(beacon.Hash(curve.Hash("batch", head.Secret[:])))}
	binary.BigEndian.PutUint32(t.Code.code.ID[:], head.Minute)
	t.Code.code = registry.Code{Chain: [4]byte(t.Chain[:]), ID: t.terms().ID(spec.Hash(t.Chain))}
	return &Batch{organiser: o, head: head, shared: t}
}

// ID returns the ID of the batch's claim.
func (b *Batch) ID() beacon.DrawID { return b.shared.Code.ID() }

// Len returns how many draws the batch has.
func (b *Batch) Len() int {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return len(b.parts)
}

// Add gives a plan the next position, and returns that. The list is as for [Organiser.Plan].
func (b *Batch) Add(rules Rules, list *List, closes time.Time) (int, error) {
	return b.AddOrder("", rules, list, closes)
}

// AddOrder is [Batch.Add], and keeps the seller's name for the sale. No ticket shows that.
func (b *Batch) AddOrder(order string, rules Rules, list *List, closes time.Time) (int, error) {
	p := part{Closes: closes.Unix(), Rules: rules.clone(), Entrants: list.summaryOrNil(), Order: order}
	if closes.Nanosecond() != 0 || p.Closes < 0 || closes.UTC().Year() > 9999 {
		return 0, errors.New("a ticket closes at a whole second of the years 1970 to 9999")
	}
	return b.add(p, list)
}

func (r Rules) clone() Rules {
	r.Drums = slices.Clone(r.Drums)
	if r.Range != nil {
		r.Range = new(*r.Range)
	}
	return r
}

func (b *Batch) add(p part, list *List) (int, error) {
	if err := partPlan(p.Rules, p.Entrants, beacon.Hash{}).checkPart(list); err != nil {
		return 0, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	position := len(b.parts)
	if b.tree != nil || position == MaxBatch {
		return 0, ErrBatchFull
	}
	t := b.ticketOf(position, p)
	if err := t.Code.code.CheckWindow(); err != nil {
		return 0, err
	}
	leaf := partLeaf(t.Chain, t.Code, t.plan())
	p.Check = binary.BigEndian.Uint32(leaf[:])
	b.parts, b.leaves = append(b.parts, p), append(b.leaves, leaf)
	return position, nil
}

// ticketOf leaves the leaf out of the code.
func (b *Batch) ticketOf(position int, p part) Ticket {
	t := b.shared
	t.Code.code.Closes, t.Code.code.Part = p.Closes, uint32(position)
	t.Rules, t.Entrants, t.Salt = p.Rules, p.Entrants, curve.Hash("part-salt", b.head.Secret[:], u64(uint64(position)))
	return t
}

// at returns a ticket that shares no plan with the batch, and its leaf.
func (b *Batch) at(position int) (*Ticket, beacon.Hash) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	t, leaf := b.ticketOf(position, b.parts[position]), b.leaves[position]
	t.Code.code.Leaf, t.Rules, t.Batch = [20]byte(leaf[:]), t.Rules.clone(), new(*t.Batch)
	if t.Entrants != nil {
		t.Entrants = new(*t.Entrants)
	}
	return &t, leaf
}

// Has reports whether the draw at a position has this plan.
func (b *Batch) Has(position int, rules Rules, list *List) bool {
	if position < 0 || position >= b.Len() {
		return false
	}
	t, leaf := b.at(position)
	return leaf != beacon.Hash{} && t.Has(rules, list)
}

// Order returns what [Batch.AddOrder] was given for a position.
func (b *Batch) Order(position int) string {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.parts[position].Order
}

// Ticket returns the signed ticket at a position below [Batch.Len]. Save the batch before you give one out.
func (b *Batch) Ticket(position int) *Ticket {
	t, leaf := b.at(position)
	t.Signature = (*Signature)(ed25519.Sign(b.organiser.key, leaf[:]))
	return t
}

// Proved returns the ticket at a position with its path, in place of a signature. The batch must have been cut.
func (b *Batch) Proved(position int) *Ticket {
	t, _ := b.at(position)
	t.Path = b.tree.Path(uint32(position))
	return t
}

// Cut ends the batch, and returns its signed claim for the client's Register. Every call gives the same claim.
// Save the batch first: no ticket can get its path unless all the plans are at hand.
func (b *Batch) Cut() ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.parts) == 0 {
		return nil, errors.New("the batch has no draws")
	} else if b.tree == nil {
		b.tree = registry.NewPartTree(b.leaves)
	}
	claim := b.shared.terms()
	claim.Root, claim.Count = b.tree.Root(), uint32(len(b.parts))
	signed := claim.Sign(spec.Hash(b.head.Chain), b.organiser.key)
	return signed.Bytes(), nil
}

// First returns a batch with the same ID and only the first draws, of which there must be so many.
func (b *Batch) First(count int) *Batch {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if count == len(b.parts) {
		return b
	}
	first := b.organiser.batchOf(b.head)
	first.parts, first.leaves = b.parts[:count:count], b.leaves[:count:count]
	return first
}

// FilledFrom returns a batch in which each lost draw is that of another copy, if the other has it.
// Both must be from [Organiser.ReadBatch], and have one ID.
func (b *Batch) FilledFrom(other *Batch) *Batch {
	filled := b.organiser.batchOf(b.head)
	filled.parts, filled.leaves = slices.Clone(b.parts), slices.Clone(b.leaves)
	for i := range min(b.Len(), other.Len()) {
		if filled.leaves[i] == (beacon.Hash{}) {
			filled.parts[i], filled.leaves[i] = other.parts[i], other.leaves[i]
		}
	}
	return filled
}

// Registered returns the draws that the claim in a stamp holds, cut. It is nil if the batch lacks any of them.
func (b *Batch) Registered(stamp *beacon.Stamp) *Batch {
	signed, err := registry.ParseSigned(slices.Concat(stamp.Claim, make([]byte, len(Signature{}))))
	if err != nil || !isBatch(&signed[0].Claim) || int(signed[0].Count) > b.Len() {
		return nil
	}
	first := b.First(int(signed[0].Count))
	if claim, _ := first.Cut(); !bytes.HasPrefix(claim, stamp.Claim) {
		return nil
	}
	return first
}
