package fetch

import (
	"cmp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

const (
	// maxUrgent bounds the batches that are fetched in a hurry. The rest wait their turn, or go with the past.
	maxUrgent = 32
	// nearRounds is how far behind the newest round a member may be, and still open every round itself.
	nearRounds = 128

	// A repair that could not be read back is tried again after firstRetry, and then after ten times as long
	// each time. So a file that stays unreadable is fetched nine times in five years.
	firstRetry = 5 * time.Second
	lastRetry  = 100 * 365 * 24 * time.Hour
)

// opening are the parts that a member needs in order to open a round, the most needed first.
var opening = []history.Part{history.Seals, history.Commitments, history.Shares, history.Openings}

// A view is what a store holds at one moment.
type view struct {
	round, certified    uint64
	next                uint64 // the round that will be opened or copied next
	tipLost             bool   // the block at certified cannot be read
	full                bool   // only what is urgent may be stored
	missing, unreadable [history.Parts]spans
}

func viewOf(s *store.Store) view {
	head := s.Head()
	_, err := s.Tip()
	v := view{round: head.Round, certified: head.Certified, next: head.Round + 1}
	v.tipLost = err != nil && head.Certified > 0
	for _, part := range history.Tables {
		v.missing[part], v.unreadable[part] = s.Missing(part.Kind()), s.Unreadable(part.Kind())
	}
	return v
}

// wantedHeight is the lowest height whose block would be a gain.
func (v view) wantedHeight() uint64 {
	if v.tipLost {
		return v.certified
	}
	return v.certified + 1
}

// lacks reports whether every true answer to a question for a block, or some answer to another, would be a gain.
func (v view) lacks(want history.Want) bool {
	if want.Part == history.Blocks {
		return want.First >= v.wantedHeight()
	}
	return len(v.missing[want.Part].within(want.First, want.End)) > 0
}

// knownEnd is one past the newest record of a part that the store knows of.
func (v view) knownEnd(c *spec.Chain, part history.Part) uint64 {
	switch part {
	case history.Openings:
		return v.round + 1
	case history.Seals:
		return v.certified
	}
	return part.At(c, c.RoundsThrough(v.certified)+1)
}

// checkable returns the missing records of a part that could be checked now.
// All but seals are checked against a seal or the tip.
func (v view) checkable(c *spec.Chain, part history.Part) spans {
	if len(v.missing[part]) == 0 {
		return nil
	}
	if part == history.Seals {
		return v.checkableSeals(c)
	}
	unproved := v.missing[history.Seals].with(store.Span{First: v.wantedHeight(), End: v.certified + 1})
	for i, heights := range unproved {
		first, end := c.RoundsThrough(heights.First-1)+1, c.RoundsThrough(heights.End-1)+1
		unproved[i] = store.Span{First: part.At(c, first), End: part.At(c, end)}
	}
	return v.missing[part].without(unproved)
}

// checkableSeals returns the missing seals that prove themselves, and the newest of each hole among the others.
// A retired committee's seal is proved by the block after it.
func (v view) checkableSeals(c *spec.Chain) spans {
	missing := v.missing[history.Seals]
	checkable := slices.Clone(missing)
	for i, hole := range checkable {
		checkable[i].First = max(hole.First, min(history.FirstSelfProvingSeal(c), hole.End-1))
	}
	return checkable
}

// withLinked adds to some checkable records the missing ones that those will prove, if they come in the same answer.
func (v view) withLinked(c *spec.Chain, part history.Part, span store.Span) store.Span {
	if part == history.Seals && span.End <= history.FirstSelfProvingSeal(c) {
		holes := v.missing[part].within(0, span.End)
		span.First = holes[len(holes)-1].First
	}
	return span
}

// holdsFrom reports whether the store has a tip, and all of some parts from a round on.
func (v view) holdsFrom(c *spec.Chain, round uint64, parts []history.Part) bool {
	for _, part := range parts {
		if len(v.missing[part].within(part.At(c, round), history.Endless)) > 0 {
			return false
		}
	}
	return v.certified > 0 && !v.tipLost
}

// A retry spaces out the repairs of one part's unreadable records.
type retry struct {
	pause time.Duration
	at    time.Time
	due   spans // that are being tried again now
}

// heldBack returns those of the unreadable records that must wait.
func (r *retry) heldBack(unreadable spans, now time.Time) spans {
	switch {
	case len(unreadable) == 0:
		*r = retry{}
	case r.pause == 0:
		*r = retry{pause: firstRetry, at: now.Add(firstRetry)}
	case now.After(r.at):
		pause := 10 * min(r.pause, lastRetry/10)
		*r = retry{pause, now.Add(pause), unreadable}
	}
	return unreadable.without(r.due)
}

// observe works out what can be fetched, what is damage, and what is lost.
func (m *machine) observe(v view, now time.Time) {
	old := m.view
	m.view = v
	for _, part := range history.Tables {
		missing := v.missing[part]
		m.fetchable[part] = v.checkable(m.chain, part).without(m.unreadable[part].heldBack(v.unreadable[part], now))
		m.lost[part] = m.deniedByAll(part)
		// A hole where there was none is damage, and somebody may be asking for that record.
		// But there is no hurry for one that nobody has, or that our disk will not keep.
		found := missing.within(0, old.knownEnd(m.chain, part)).without(old.missing[part])
		m.damaged[part] = m.damaged[part].and(missing).with(found...).without(m.lost[part]).without(v.unreadable[part])
	}
}

// deniedByAll returns the missing records that every source has denied. It leaves out
// sources that are silent or lie, or one colluder could keep a loss from being named. But a member
// needs the word of a quorum, or the colluders could name one whenever the others' answers are late.
func (m *machine) deniedByAll(part history.Part) spans {
	denied, witnesses, needed := m.view.missing[part], 0, 1
	if m.member != nil {
		needed = max(1, m.chain.Newest().Quorum()-1)
	}
	for _, s := range m.linked {
		if len(s.denied[part])+len(s.passed[part]) > 0 { // forget what has been filled
			s.denied[part], s.passed[part] = s.denied[part].and(m.view.missing[part]), s.passed[part].and(m.view.missing[part])
		}
		if s.err == nil && len(denied) > 0 {
			denied = denied.and(s.denied[part])
			if m.member == nil || m.seated(s) {
				witnesses++
			}
		}
	}
	if witnesses < needed {
		return nil
	}
	return denied
}

// urgent returns what to fetch in a hurry, the most needed first.
func (m *machine) urgent() []history.Want {
	wants := []history.Want{{Part: history.Blocks, First: m.view.wantedHeight(), End: history.Endless}}
	add := func(part history.Part, numbers spans) {
		for _, span := range numbers {
			if linked := m.view.withLinked(m.chain, part, span); linked != span {
				span.First = span.End - min(linked.Len(), m.batch(part, span.End, history.PeerAnswer))
				wants = append(wants, history.Want{Part: part, First: span.First, End: span.End})
				continue
			}
			for first := span.First; first < span.End && len(wants) < maxUrgent; {
				// Batches end at fixed places, so that one stays the same while its neighbours fill.
				size := max(1, uint64(history.PeerAnswer/part.Size(m.chain, first)))
				size = min(size, cmp.Or(costly[part], size))
				end := min(span.End, (first/size+1)*size)
				wants = append(wants, history.Want{Part: part, First: first, End: end})
				first = end
			}
		}
	}
	// Agreement reads an opening up to a lookahead before the newest.
	plan, next := schedule.OfCommittee(m.chain.Newest()), m.view.next
	recent := next - min(next-1, uint64((plan.Lookahead()+2*plan.Span())/plan.Period()))
	// A member that has not yet been shown a new round knows no better than to start far back.
	last := next + 2*(uint64((plan.Lookahead()+plan.Span())/plan.Period())+nearRounds)
	var pressing [history.Parts]spans
	for _, part := range opening {
		from := next
		if part == history.Seals || part == history.Openings {
			from = recent
		}
		pressing[part] = m.fetchable[part].within(part.At(m.chain, from), part.At(m.chain, last)+1)
		add(part, pressing[part])
	}
	var damage []history.Want
	for _, part := range history.Tables {
		for _, span := range m.damaged[part].and(m.fetchable[part]).without(pressing[part]) {
			damage = append(damage, history.Want{Part: part, First: span.First, End: span.End})
		}
	}
	// The smallest holes come first, so that one bad record does not wait for a whole lost file.
	slices.SortStableFunc(damage, func(a, b history.Want) int { return cmp.Compare(a.Span().Len(), b.Span().Len()) })
	for _, hole := range damage {
		add(hole.Part, spans{hole.Span()})
	}
	return wants[:min(len(wants), maxUrgent)]
}
