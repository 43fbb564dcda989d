package fetch

import (
	"cmp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
)

const (
	// A request for the past takes this part of the common window, so that answers come steadily.
	piecesPerWindow = 16
	minPiece        = 16 << 10 // bytes
	// costlyPerCore requests for a costly part are open at once, which keeps a core busy through a long
	// round trip. The parts after it get the rest of the link.
	costlyPerCore = 8
)

// A load is what is being fetched at one moment.
type load struct {
	wanted            [history.Parts]spans // that nobody is being asked for
	open              [history.Parts]int   // requests for the past
	count             int                  // of all those
	inFlight, unsaved int                  // bytes
}

func (l *load) add(r *request) {
	if !r.urgent {
		l.open[r.want.Part]++
		l.count++
	}
	if r.state == saving {
		l.unsaved += r.bytes
	} else if !r.urgent || !r.to.doubted(r.want.Part) { // or false claims of a height could fill the window
		l.inFlight += r.bytes
	}
}

// fetchPast fills the window with requests for the newest records that nobody is being asked for.
func (m *machine) fetchPast(now time.Time) {
	if m.view.full || !slices.ContainsFunc(m.fetchable[:], notEmpty) {
		return
	}
	l := new(load)
	var taken [history.Parts]spans
	for _, s := range m.linked {
		for _, r := range s.requests {
			if r.open() {
				l.add(r)
				taken[r.want.Part] = append(taken[r.want.Part], r.want.Span())
			}
		}
	}
	hasRoom := func() bool { return l.inFlight < m.window.size && l.unsaved < m.window.most/2 }
	if !hasRoom() {
		return
	}
	for _, t := range m.tasks {
		if len(t.asked) == 0 { // it only waits for a source to be free
			taken[t.want.Part] = append(taken[t.want.Part], t.want.Span())
		}
	}
	for _, part := range history.Tables {
		l.wanted[part] = m.fetchable[part].without(spans{}.with(taken[part]...))
	}
	turns := m.withRoom(false, now)
	slices.SortStableFunc(turns, func(a, b *source) int {
		// Only a source that is known to answer can show that our link is sound. Each hung one would add to our patience.
		if m.stalled && a.answers() != b.answers() {
			if a.answers() {
				return -1
			}
			return 1
		}
		return cmp.Compare(max(0, a.paidAt.Sub(now)), max(0, b.paidAt.Sub(now)))
	})
	for ; len(turns) > 0 && hasRoom(); turns = turns[1:] {
		s := turns[0]
		want, ok := m.nextOfSweep(s, l, now)
		if !ok {
			continue
		}
		r := m.ask(s, want, false, now)
		l.add(r)
		l.wanted[want.Part], r.among = l.wanted[want.Part].without(spans{want.Span()}), l.count
		if s.hasRoom(false, now) {
			turns = append(turns, s)
		}
	}
}

// nextOfSweep returns the first of the wanted records that a source has not denied in its sweep.
func (m *machine) nextOfSweep(s *source, l *load, now time.Time) (history.Want, bool) {
	bytes := min(max(m.window.size/piecesPerWindow, minPiece), s.limits.answer, s.window.size)
	for _, part := range history.Tables {
		if len(l.wanted[part]) == 0 || (costly[part] > 0 && l.open[part] >= costlyPerCore*m.cores) {
			continue
		}
		if now.After(s.sweepAfter[part]) && len(m.fetchable[part].without(s.passed[part])) == 0 {
			s.passed[part] = nil
		}
		if left := l.wanted[part].without(s.passed[part]); len(left) > 0 {
			span := m.view.withLinked(m.chain, part, left[len(left)-1])
			count := min(span.Len(), m.batch(part, span.End, bytes))
			// A false answer is refused whole, so a damaged tile would keep its neighbours out in every sweep.
			if s.server != nil && s.server.IsArchive() && len(s.denied[part].within(span.End-1, span.End)) > 0 {
				count = min(count, m.fromTileStart(part, span.End))
			}
			return history.Want{Part: part, First: span.End - count, End: span.End}, true
		}
	}
	return history.Want{}, false
}

// fromTileStart counts the records of one tile, from its first up to the one before end.
func (m *machine) fromTileStart(part history.Part, end uint64) uint64 {
	first, next := part.At(m.chain, 1), part.At(m.chain, uint64(m.chain.RoundsPerTile())+1)
	return (end-1-first)%(next-first) + 1
}

// charge counts time spent waiting for the past. Asking whoever has cost the least gives
// each source an equal part of that time, so colluders get a third of it however slowly they answer.
func (m *machine) charge(r *request, waited time.Duration, now time.Time) {
	if r.urgent {
		return
	}
	s := r.to
	if s.paidAt.Before(now) {
		s.paidAt = now
	}
	s.paidAt = s.paidAt.Add(waited * time.Duration(len(m.linked)) / time.Duration(r.among))
}
