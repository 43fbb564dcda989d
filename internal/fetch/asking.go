package fetch

import (
	"errors"
	"maps"
	"slices"

	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
)

// This file sends the requests of hearings.

// mostOpen is how many requests one source may leave unanswered. After that it fails each hearing at once.
const mostOpen = 4

// askSources sends the requests that a verdict calls for, unless they must wait for a hearing to end.
//
// Late answers count, so a hearing that lacks confirmations is not held anew. It only asks again those who have
// answered in vain. Asking all would add to the work of sources that are slow because they have too much.
func (h *Hearings) askSources(v hearing.Verdict, now hearing.Now) bool {
	witnesses, onClock := h.Witnesses(), map[string]bool{}
	for _, w := range witnesses {
		onClock[w.Name] = w.OnClock
	}
	if v.Outcome == hearing.Unconfirmed && h.awaited < h.machine.Next() && maps.Equal(onClock, h.onClock) {
		witnesses = slices.DeleteFunc(slices.Clone(witnesses), func(w Witness) bool {
			return h.open[w.Name] > 0 || slices.Contains(v.Confirming, w.Name)
		})
	} else if !h.begin(witnesses, now) {
		return false
	}
	h.onClock, h.resting = onClock, false
	number, wanted := h.machine.Next()-1, h.wantHeaders(now)
	for _, w := range witnesses {
		if h.open[w.Name] == mostOpen {
			h.machine.Answer(number, w.Name, spec.Hash{})
			continue
		}
		h.open[w.Name]++
		h.requests.Go(func() { h.ask(number, w, wanted) })
	}
	return true
}

// begin opens a hearing, unless one is under way.
func (h *Hearings) begin(witnesses []Witness, now hearing.Now) bool {
	names := []string{passerby}
	for _, w := range witnesses {
		names = append(names, w.Name)
	}
	if h.Needed == nil { // it would count towards the size of a majority
		names = names[1:]
	}
	number, ok := h.machine.Begin(now, names)
	if !ok {
		return false
	}
	h.machine.Locate(passerby, hearing.Itself)
	h.machine.Answer(number, passerby, spec.Hash{})
	for _, w := range witnesses {
		if w.Mute {
			h.machine.Locate(w.Name, hearing.Itself)
		}
	}
	return true
}

// wantHeaders returns the headers that sources must be asked for, by height, and forgets who holds any others.
func (h *Hearings) wantHeaders(now hearing.Now) map[uint64]spec.Header {
	wanted := map[uint64]spec.Header{}
	for w := range h.waiters {
		if h.needsHolders(w, now) {
			wanted[h.Chain.HeightOf(w.header.Epoch)] = *w.header
		}
	}
	h.machine.Forget(func(t hearing.Topic) bool {
		_, isWanted := wanted[t.Number]
		return t.Kind == hearing.FirstHeader && !isWanted
	})
	return wanted
}

// ask sends one hearing's request to one source.
func (h *Hearings) ask(number uint64, w Witness, wanted map[uint64]spec.Header) {
	charge := h.rereads.open(w.Name, h.Chain)
	show := func(handovers []*spec.Handover) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		if err := h.show(w.Name, handovers); err != nil {
			return err
		}
		return charge(handovers)
	}
	word, err := w.Ask(h.life, slices.Sorted(maps.Keys(wanted)), show)
	var facts []hearing.Fact
	for _, first := range word.Headers {
		fact := h.factOf(first.Header)
		header, asked := wanted[fact.Number]
		if asked && (first.Header == header || h.checkCertificate(first) == nil) {
			facts = append(facts, fact)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open[w.Name]--
	if err == nil && h.prove(w.Name, word.Committee) {
		h.machine.Object(w.Name, false)
	} else {
		word.Committee = spec.Hash{}
	}
	if !errors.Is(err, spec.ErrConflict) {
		h.machine.Prove(w.Name, facts...)
	}
	h.machine.Answer(number, w.Name, word.Committee)
	close(h.changed)
	h.changed = make(chan struct{})
}
