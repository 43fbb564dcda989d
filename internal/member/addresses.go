package member

import (
	"context"
	"slices"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/dial"
)

// openAddresses builds the service that fills the member's book of addresses, if it has one.
func (m *member) openAddresses() error {
	if m.Book == nil {
		return nil
	}
	m.addresses = addresses.New(addresses.Config{
		Chain: m.Chain, Roster: m.roster, Book: m.Book, Address: m.Address, Net: m.out, LinkedAt: m.LinkedAt,
		CallAt: m.callAt, InOffice: m.inOffice, Now: m.Now, Log: m.Log,
	})
	return m.Book.Load()
}

func toAddresses(s *Services) Receiver {
	if s.addresses == nil {
		return discard
	}
	return s.addresses.Deliver
}

func (m *member) callAt(ctx context.Context, address string, message wire.Message) (wire.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, mesh.CallTimeout)
	defer cancel()
	conn, err := new(dial.Dialler).Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	answer, err := m.mesh.Call(ctx, conn, wire.Encode(message))
	if err != nil {
		return nil, err
	}
	return wire.Parse(answer)
}

// inOffice holds a hearing, and returns the newest committee if more machines name it there than can collude.
// All later hearings rest on the addresses that this admits. So it never relies on the clock, or on an earlier word.
func (s *Services) inOffice(ctx context.Context) (confirmed *spec.Committee) {
	var first uint64
	s.hearings.View(func(m *hearing.Machine) { first = m.Next() })
	if s.hearings.Hold(ctx) != nil { // holdHearings returns a failure
		return nil
	}
	newest := s.Chain.Newest()
	s.hearings.View(func(m *hearing.Machine) {
		if s.beyondCollusion(m)(s.hearings.Firm(m.NamingSince(first, newest.ID()))) {
			confirmed = newest
		}
	})
	return confirmed
}

// contacts returns the names of those who can be called.
func (s *Services) contacts() []string {
	if s.Book == nil {
		return s.listed()
	}
	return slices.Concat(s.listed(), s.Book.Unlisted())
}

func (s *Services) sourceOf(name string) string {
	if s.Book == nil {
		return name
	}
	return s.Book.Source(name)
}

func (s *Services) weigh(sources []string, machines func([]string) int) int {
	if s.Book == nil {
		return machines(sources)
	}
	return s.Book.Weigh(sources, s.Chain.Newest(), machines)
}

// learnedBeyondLineage returns the learned names that no known committee has, as when the lineage was lost. Only those
// tell of growth. The others may just have replaced listed ones, and counting both would ask for more than there are.
func (s *Services) learnedBeyondLineage() []string {
	if s.Book == nil {
		return nil
	}
	names := s.Book.Unlisted()
	for _, c := range slices.Backward(s.Chain.Committees()) {
		names = slices.DeleteFunc(names, func(name string) bool { _, seated := c.Find(name); return seated })
	}
	return names
}
