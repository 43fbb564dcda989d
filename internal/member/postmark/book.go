// Package postmark signs slips whose rounds are still secret, and sponsors them by gathering a quorum's signatures.
//
// [Book] holds a signer's rules and [Sponsor] a sponsor's. Neither touches a disk, a socket or a clock, and [Service]
// runs both against real ones. Nothing is saved: a member that forgets changes no ticket's result.
package postmark

import (
	"maps"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
)

const (
	// keptFor is how long a key's numbers are remembered after its last slip.
	keptFor = 24 * time.Hour
	// sweepEvery is how often keys are looked through for those to forget.
	sweepEvery = 10 * time.Minute
	// lateBy is how far a member's rounds may lag its clock. A member that is further behind signs nothing.
	lateBy = 4 * time.Second
)

// A Quota counts what one sponsor has brought, or may bring. The unlisted are those that it has not called listed.
type Quota struct{ All, Unlisted int }

// Quotas returns how many slips a sponsor may bring for one round, and how many keys it may have a signer remember.
// Each of a small committee may bring more, so that together they carry as much as 120 members do.
func Quotas(members int) (perRound, keys Quota) {
	unlisted := max(4, slips.Unlisted/members)
	return Quota{4 * unlisted, unlisted}, Quota{256 * unlisted, 192 * unlisted}
}

func (q *Quota) hasRoom(most Quota, listed bool) bool {
	return q.All < most.All && (listed || q.Unlisted < most.Unlisted)
}

func (q *Quota) add(count int, listed bool) {
	q.All += count
	if !listed {
		q.Unlisted += count
	}
}

// A Standing is what a member knows of the rounds, at some moment after a slip has reached it.
type Standing struct {
	Now      time.Time
	Spent    uint64 // the newest round that is open, or whose share it has let go in any form; it never falls
	Sealed   uint64 // the newest sealed round, up to which the committees are sure
	CaughtUp bool
}

// A Signature is one member's on a slip.
type Signature = [curve.G1Size]byte

// A Book is what one member has signed, through all its committees. It is not safe for concurrent use.
type Book struct {
	chain   *spec.Chain
	pages   map[uint64]*page // by round, until that is spent
	keys    map[[32]byte]key
	brought map[string]*Quota // keys, by their sponsor's name, which no renewal changes
	spent   uint64
	sweptAt uint64
}

type page struct {
	signed  map[[32]byte]entry // by organiser
	brought map[string]*Quota  // slips
}

type entry struct {
	spec.Slip
	signature Signature
}

// A key is what is kept of an organiser beside the pages.
type key struct {
	next    uint64 // the number after all those of its spent rounds
	round   uint64 // of its newest slip
	sponsor *Quota
	listed  bool
}

// NewBook returns the book of a member that has just started.
func NewBook(chain *spec.Chain) *Book {
	return &Book{chain: chain, pages: map[uint64]*page{}, keys: map[[32]byte]key{}, brought: map[string]*Quota{}}
}

// Sign signs a slip that a sponsor has brought, or says why not. seat is in the committee of the slip's round.
// A slip that passes the cheap checks counts against its sponsor, even if it is forged or was signed before.
func (b *Book) Sign(seat *roster.Seat, at Standing, sponsor int, listed bool, slip spec.SignedSlip) (Signature, error) {
	b.turnPages(at.Spent)
	if err := b.checkSecret(slip.Round, at); err != nil {
		return Signature{}, err
	} else if !b.rises(slip.Slip) {
		return Signature{}, slips.ErrUsed
	}
	if b.pages[slip.Round] == nil {
		b.pages[slip.Round] = &page{map[[32]byte]entry{}, map[string]*Quota{}}
	}
	p, name := b.pages[slip.Round], seat.Members[sponsor].Name
	mostSlips, mostKeys := Quotas(seat.Size())
	slipsOf, keysOf := quotaOf(p.brought, name), quotaOf(b.brought, name)
	k, known := b.keys[slip.Organiser]
	// No key makes way for another, or an organiser could have its own forgotten.
	if !slipsOf.hasRoom(mostSlips, listed) || (!known && !keysOf.hasRoom(mostKeys, listed)) {
		return Signature{}, slips.ErrFull
	}
	slipsOf.add(1, listed)
	if e, ok := p.signed[slip.Organiser]; ok {
		return e.signature, nil
	} else if err := slip.Check(b.chain.Hash()); err != nil {
		return Signature{}, err
	}
	if !known {
		k.sponsor, k.listed = keysOf, listed
		keysOf.add(1, listed)
	}
	k.round = max(k.round, slip.Round)
	point := seat.Keys.Certificate.Sign(spec.PostmarkTag, seat.PostmarkMessage(slip.Slip))
	b.keys[slip.Organiser], p.signed[slip.Organiser] = k, entry{slip.Slip, point.Bytes()}
	return point.Bytes(), nil
}

func quotaOf(bySponsor map[string]*Quota, name string) *Quota {
	if bySponsor[name] == nil {
		bySponsor[name] = new(Quota)
	}
	return bySponsor[name]
}

// checkSecret is the whole rule for when a member may sign. What it has let go covers a clock that is set back,
// and the clock covers a restart, after which it no longer knows what it has let go.
func (b *Book) checkSecret(round uint64, at Standing) error {
	if round <= b.spent {
		return slips.ErrLate
	} else if err := slips.CheckTime(b.chain.Params, round, at.Now); err != nil {
		return err
	} else if !at.CaughtUp || round > at.Sealed || round > b.spent+MostPages(b.chain.Params) {
		return slips.ErrUnready
	}
	return nil
}

// MostPages returns for how many rounds a book holds slips.
func MostPages(p spec.Params) uint64 {
	return uint64((slips.Horizon(p) + max(lateBy, p.Period())) / p.Period())
}

// rises is the whole rule of numbers: a key has one slip for a round, and a later round has later numbers.
func (b *Book) rises(s spec.Slip) bool {
	for _, p := range b.pages {
		e, ok := p.signed[s.Organiser]
		before, after := e.Round < s.Round && e.End() <= s.First, e.Round > s.Round && e.First >= s.End()
		if ok && e.Slip != s && !before && !after {
			return false
		}
	}
	return s.First >= b.keys[s.Organiser].next
}

// turnPages keeps only the numbers of spent rounds, and in time forgets those.
func (b *Book) turnPages(spent uint64) {
	if spent <= b.spent {
		return
	}
	b.spent = spent
	for round, p := range b.pages {
		if round > spent {
			continue
		}
		for organiser, e := range p.signed {
			k := b.keys[organiser]
			k.next = max(k.next, e.End())
			b.keys[organiser] = k
		}
		delete(b.pages, round)
	}
	if spent < b.sweptAt+uint64(sweepEvery/b.chain.Period()) {
		return
	}
	b.sweptAt = spent
	maps.DeleteFunc(b.keys, func(_ [32]byte, k key) bool {
		over := k.round+uint64(keptFor/b.chain.Period()) < spent
		if over {
			k.sponsor.add(-1, k.listed)
		}
		return over
	})
}
