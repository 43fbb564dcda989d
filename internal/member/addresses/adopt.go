package addresses

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

const (
	// An address that has not answered with its key may be a stranger's. These bound the probes for each key.
	probeEvery, probesAtFirst = 5 * time.Minute, 8
	// A hearing calls everybody, and colluders can move as often as they like. One hearing serves all who wait.
	hearEvery, hearingsAtFirst = time.Minute, 8
	// A record lapses this long after its key has lost its seat. By then a leaver has opened its last rounds, and a
	// member that has renewed has signed again. Otherwise the addresses of past thieves and colluders would add up.
	lapseAfter = 20 * time.Minute
	// The book's files are needed only at a start, so damage to them would otherwise wait unseen for one.
	mendEvery = time.Minute
)

// An adopter is the state of the goroutine that alone writes the book.
type adopter struct {
	proved    map[string]*wire.Address // by name, the offers whose owners have answered, and which wait for a hearing
	retiredAt map[*wire.Address]time.Time
	hearings  *rate.Limiter
	savedAt   time.Time
}

func newAdopter() adopter { return adopter{hearings: NewHearingBudget()} }

// NewHearingBudget returns the budget for one kind of hearing that a peer can bring about at will.
func NewHearingBudget() *rate.Limiter { return rate.NewLimiter(rate.Every(hearEvery), hearingsAtFirst) }

// adopt brings the book up to date with the offers, as far as the budgets allow.
func (s *Service) adopt(ctx context.Context) {
	entries := maps.Clone(s.Book.all())
	s.forgetWithdrawnEdits(entries)
	var moves, overruled []*offer
	for _, o := range s.othersOffers() {
		name, address := string(o.record.Name), string(o.record.Address)
		switch e, held := entries[name]; {
		case held && s.Book.Learned(name) == "" && s.Book.listed(name) == "": // its line was deleted, which rules nothing
			moves = append(moves, o)
		case agree(e.record, o.record) && e.isOnTrial(s.Book.listed(name)):
			overruled = append(overruled, o)
		case agree(e.record, o.record):
			o.trial = trial{}
		case held && string(e.record.Address) == address: // new keys, in the same place
			entries[name] = entry{o.record, e.listed, e.answered, e.span}
		case address == cmp.Or(s.Book.Learned(name), s.Book.listed(name)): // it changes nothing here, but can be passed on
			entries[name] = entry{record: o.record, listed: s.Book.listed(name)}
		default:
			moves = append(moves, o)
		}
	}
	s.probeAll(ctx, append(moves, s.tryEdits(ctx, entries, overruled)...))
	for name, r := range s.proved {
		// The operator's own word needs no hearing, and thieves may have moved too many seats for one.
		if listed := s.Book.listed(name); string(r.Address) == listed {
			entries[name] = entry{record: r, listed: listed}
			delete(s.proved, name)
		}
	}
	lapsed := s.lapsed(entries)
	if (len(s.proved)+len(lapsed) > 0 || s.Book.isDivided(entries, s.Chain.Newest())) && s.hearings.Allow() {
		s.settle(ctx, entries, lapsed)
	}
	if maps.Equal(entries, s.Book.all()) && (len(entries) == 0 || time.Since(s.savedAt) < mendEvery) {
		return
	}
	s.savedAt = time.Now()
	if err := s.Book.replace(entries); err != nil {
		s.Log.Warn("members' addresses cannot be saved, and must be learned again after a restart", "error", err)
	}
}

// othersOffers forgets those of keys that have retired, and leaves out those in this member's own name.
func (s *Service) othersOffers() []*offer {
	newest := s.Chain.Newest()
	seat := s.Roster.SeatIn(newest)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.offers, func(_ string, o *offer) bool { return !isSeated(newest, o.record) })
	return slices.DeleteFunc(slices.Collect(maps.Values(s.offers)), func(o *offer) bool {
		return seat != nil && seat.Name() == string(o.record.Name)
	})
}

func (s *Service) probeAll(ctx context.Context, moves []*offer) {
	answered := make([]bool, len(moves))
	var probing sync.WaitGroup
	for i, o := range moves {
		answered[i] = s.proved[string(o.record.Name)] == o.record
		if !answered[i] && !time.Now().Before(o.probeAt) && o.probes.Allow() {
			o.probeAt = time.Now().Add(o.pause.Next())
			probing.Go(func() { answered[i] = s.probe(ctx, o.record) })
		}
	}
	probing.Wait()
	s.proved = map[string]*wire.Address{}
	for i, o := range moves {
		if answered[i] {
			s.proved[string(o.record.Name)] = o.record
		}
	}
}

// probe reports whether a record's owner answers at its address, and still claims it. So an old record is
// of no use even to one who has got hold of the old address, and who passes calls on to the new one.
func (s *Service) probe(ctx context.Context, r *wire.Address) bool {
	return agree(s.claimAt(ctx, string(r.Address), r.Name), r)
}

// claimAt returns the record that a seat's key signs now when it is called at an address, or nil.
func (s *Service) claimAt(ctx context.Context, address string, name []byte) *wire.Address {
	want := &wire.WantAddress{Name: name}
	rand.Read(want.Nonce[:])                  // it never fails
	answer, _ := s.CallAt(ctx, address, want) // a failure is no answer
	proof, _ := answer.(*wire.Address)
	if proof == nil || !bytes.Equal(proof.Name, name) || proof.Nonce != want.Nonce || !isValid(s.Chain.Newest(), proof) {
		return nil
	}
	return proof
}

// lapsed returns the names whose keys have been out of office for long enough.
func (s *Service) lapsed(entries map[string]entry) (names []string) {
	newest, retiredAt := s.Chain.Newest(), map[*wire.Address]time.Time{}
	for name, e := range entries {
		if isSeated(newest, e.record) {
			continue
		}
		retiredAt[e.record] = cmp.Or(s.retiredAt[e.record], time.Now())
		if time.Since(retiredAt[e.record]) >= lapseAfter {
			names = append(names, name)
		}
	}
	s.retiredAt = retiredAt
	return names
}

// settle changes whom hearings will call, and so only if those whom they call now confirm the committee.
func (s *Service) settle(ctx context.Context, entries map[string]entry, lapsed []string) {
	inOffice := s.InOffice(ctx)
	if inOffice == nil {
		return
	}
	for _, name := range lapsed {
		if !isSeated(inOffice, entries[name].record) { // the hearing may have brought back a lineage that was lost
			delete(entries, name)
		}
	}
	extendSpans(entries, inOffice)
	for name, r := range s.proved {
		if isSeated(inOffice, r) {
			entries[name] = entry{record: r, listed: s.Book.listed(name), span: span{inOffice.Number, inOffice.Number}}
			s.Log.Info("learned a member's address", "member", name, "address", string(r.Address))
		}
	}
}
