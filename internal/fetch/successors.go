package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

// Handovers that are valid, and not yet confirmed, are kept apart from the chain.
// They form a tree on its newest committee, since thieves may show lineages of their own.

// passerby stands for whoever gives a member a handover. It has no say.
const passerby = "a peer"

// A successor is a committee that is proved, but not held.
type successor struct {
	*spec.Committee
	hearing uint64 // the first to begin after it was shown
	shownBy string
}

func (s *successor) fact() hearing.Fact {
	return hearing.Fact{Topic: hearing.Topic{Kind: hearing.Successor, Number: s.Number - 1}, Value: s.ID()}
}

// Admit checks some consecutive handovers, and returns nil once they are confirmed and stored.
// source is the witness that has given them, or empty.
func (h *Hearings) Admit(ctx context.Context, source string, handovers []*spec.Handover) error {
	if source == "" || h.Needed != nil { // a member's links, unlike its calls, may lead to anybody
		source = passerby
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	refusal := h.show(source, handovers)
	isPending := func(handover *spec.Handover) bool { return h.successors[handover.Header.NextCommittee] != nil }
	if !slices.ContainsFunc(handovers, isPending) {
		return refusal
	}
	settled := func(*waiter, hearing.Now) (hearing.Verdict, error) {
		return hearing.Verdict{Outcome: hearing.Take}, refusal
	}
	return h.wait(ctx, &waiter{first: h.machine.Next()}, settled)
}

// Knows reports whether a committee is held or proved, and returns the furthest one that is.
func (h *Hearings) Knows(id spec.Hash) (known bool, furthest *spec.Committee) {
	h.mu.Lock()
	defer h.mu.Unlock()
	furthest = h.Chain.Newest()
	for _, s := range h.successors {
		if s.Number > furthest.Number {
			furthest = s.Committee
		}
	}
	return h.committee(id) != nil, furthest
}

// committee returns one that is held or proved, or nil. Like all that follows, it needs the lock.
func (h *Hearings) committee(id spec.Hash) *spec.Committee {
	if s := h.successors[id]; s != nil {
		return s.Committee
	}
	for _, c := range slices.Backward(h.Chain.Committees()) {
		if c.ID() == id {
			return c
		}
	}
	return nil
}

// show takes a source's handovers up to the first that fails. A known one costs no pairing, whoever shows it again.
//
// A member's peer gives its word in one call and its handovers in others, which somebody else may have answered.
// So it confirms only those that lead to the committee which it named, and [Hearings.ask] credits it with them.
func (h *Hearings) show(source string, handovers []*spec.Handover) error {
	if h.life.Err() != nil {
		return history.Stored(context.Cause(h.life))
	}
	h.prune()
	var last spec.Hash
	prover := source
	if h.Needed != nil {
		prover = passerby
	}
	defer func() { h.prove(prover, last) }()
	for _, handover := range handovers {
		id := handover.Header.NextCommittee
		if h.successors[id] == nil && !h.Chain.Knows(handover) {
			if err := h.add(source, handover); err != nil {
				return err
			}
		} else if known := h.committee(id); known.Detailed() && !handover.IsCopyOf(known.Handover()) {
			return fmt.Errorf("%w handover: it is not the one that its header names", spec.ErrInvalid)
		}
		last = id
	}
	return nil
}

func (h *Hearings) add(source string, handover *spec.Handover) error {
	signers := h.committee(handover.Header.Committee)
	if signers == nil {
		return fmt.Errorf("%w: a handover does not follow from the known lineage", spec.ErrUnknownCommittee)
	}
	next, err := signers.Follow(handover)
	if err != nil {
		return err
	}
	if err := next.CheckOrdered(); err != nil {
		return err
	}
	followsHeld := h.successors[signers.ID()] == nil
	refused := followsHeld && !h.Keeper.WouldTake(handover)
	if h.committee(next.ID()) != nil { // by another certified header, or since a moment ago
		return nil
	}
	if refused {
		return h.object(source, signers)
	}
	h.successors[next.ID()] = &successor{next, h.machine.Next(), source}
	h.behind.Store(true)
	return nil
}

// object notes that a source has proved a handover that contradicts what is held.
func (h *Hearings) object(source string, signers *spec.Committee) error {
	conflict := fmt.Errorf("%w: committee %d has also certified a handover that the held history lacks",
		spec.ErrConflict, signers.Number)
	h.machine.Object(source, true)
	if err := h.Objected(source, conflict, h.machine); err != nil {
		h.end(err)
	}
	return conflict
}

// prove credits a source with the successors that lead to a committee, and reports whether that one is known.
func (h *Hearings) prove(source string, id spec.Hash) bool {
	for s := h.successors[id]; s != nil; s = h.successors[s.Previous().ID()] {
		h.machine.Prove(source, s.fact())
	}
	return h.committee(id) != nil
}

// prune drops the successors that the chain has taken or passed by, as a member's own agreement may make it.
func (h *Hearings) prune() {
	if len(h.successors) == 0 {
		return
	}
	newest := h.Chain.Newest()
	all := slices.SortedFunc(maps.Values(h.successors), func(a, b *successor) int { return int(a.Number) - int(b.Number) })
	for _, s := range all {
		if before := s.Previous().ID(); before != newest.ID() && h.successors[before] == nil {
			delete(h.successors, s.ID())
		}
	}
	h.behind.Store(len(h.successors) > 0)
	h.machine.Forget(func(t hearing.Topic) bool {
		return t.Kind == hearing.Successor && (t.Number < newest.Number || len(h.successors) == 0)
	})
}

// takeHandovers stores the successors that are confirmed, together, since a store writes its whole lineage each time.
// It returns the verdict on the first that is left, or [hearing.Take] if none is.
func (h *Hearings) takeHandovers(now hearing.Now) (hearing.Verdict, error) {
	h.prune()
	following := map[spec.Hash][]*successor{}
	for _, s := range h.successors {
		following[s.Previous().ID()] = append(following[s.Previous().ID()], s)
	}
	var confirmed []*spec.Handover
	v := hearing.Verdict{Outcome: hearing.Take}
	for at := h.Chain.Newest().ID(); v.Outcome == hearing.Take && len(following[at]) > 0; {
		sides := following[at]
		for _, s := range sides {
			v = h.judgeHandover(s, len(sides) > 1, now)
			if v.Outcome == hearing.Conflict {
				return v, differentHistories(s, v.Rivals[0])
			} else if v.Outcome == hearing.Take {
				confirmed, at = append(confirmed, s.Handover()), s.ID()
			}
			if v.Outcome != hearing.Unconfirmed {
				break
			}
		}
	}
	if len(confirmed) == 0 {
		return v, nil
	}
	err := h.Keeper.PutHandovers(confirmed...)
	if errors.Is(err, spec.ErrConflict) { // a block has been stored since, so the sources that show them now object
		clear(h.successors)
		h.machine.Forget(func(t hearing.Topic) bool { return t.Kind == hearing.Successor })
		h.behind.Store(false)
		return hearing.Verdict{Outcome: hearing.Take}, nil
	}
	h.prune()
	return v, err
}

func (h *Hearings) judgeHandover(s *successor, contested bool, now hearing.Now) hearing.Verdict {
	c := hearing.Claim{Hearing: s.hearing, Fact: s.fact()}
	if h.OnTimeUntil == nil && !contested {
		c.Naming = []spec.Hash{s.Previous().ID()}
	}
	return h.judgeWith(s.Previous(), c, now)
}

func differentHistories(one *successor, other string) error {
	return fmt.Errorf("%s and %s prove different histories: %w: committee %d has certified two successors; neither was "+
		"stored, so ask the members' operators which is true, and leave out the sources that have the other",
		one.shownBy, other, spec.ErrConflict, one.Number-1)
}
