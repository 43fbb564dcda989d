package addresses

import (
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/spec"
)

// Node keys are enough to move a seat, so a thief of f of them gets f learned addresses. Those are still in the book
// when the keys have been renewed and other seats are faulty, and a member that sleeps cannot know of that. So a
// hearing counts only the learned addresses for which one committee's keys have signed, and leaves f of them out.

// A span is the first and the last committee whose key for a seat was seen to stand by an address.
type span struct{ first, last uint64 }

const at = " at "

// Source returns what a hearing calls a member. A learned address is part of that, so that its words go when it does.
func (b *Book) Source(name string) string {
	if e := b.all()[name]; b.hasMoved(name, e) {
		return name + at + string(e.record.Address)
	}
	return name
}

// NameOf is the inverse of [Book.Source].
func NameOf(source string) string {
	name, _, _ := strings.Cut(source, at)
	return name
}

func (b *Book) hasMoved(name string, e entry) bool {
	return e.record != nil && string(e.record.Address) != e.listed && e.listed == b.listed(name)
}

// Weigh returns for how many machines some sources count, given the newest committee, and how many there are.
func (b *Book) Weigh(sources []string, newest *spec.Committee, machines func([]string) int) int {
	entries, learned := b.all(), map[string]span{}
	var listed []string
	var committees []uint64
	for _, source := range sources {
		if name, address, moved := strings.Cut(source, at); !moved {
			listed = append(listed, source)
		} else if e := entries[name]; e.record != nil && string(e.record.Address) == address {
			learned[source], committees = e.span, append(committees, e.first)
		}
	}
	weight := machines(listed)
	slices.Sort(committees)
	for _, committee := range slices.Compact(committees) {
		together := slices.Clone(listed)
		for source, s := range learned {
			if s.first <= committee && committee <= s.last {
				together = append(together, source)
			}
		}
		weight = max(weight, machines(together)-newest.Faults())
	}
	return weight
}

// isDivided reports whether an address could count together with the newest, and does not yet.
func (b *Book) isDivided(entries map[string]entry, newest *spec.Committee) bool {
	var latest uint64
	for _, e := range entries {
		latest = max(latest, e.first)
	}
	for name, e := range entries {
		if e.last < latest && b.hasMoved(name, e) && isSeated(newest, e.record) {
			return true
		}
	}
	return false
}

// extendSpans notes which addresses the committee in office stands by.
// A span begins anew if it would otherwise take in the beginning of another that it has missed.
func extendSpans(entries map[string]entry, inOffice *spec.Committee) {
	var previous uint64
	for _, e := range entries {
		if e.first < inOffice.Number {
			previous = max(previous, e.first)
		}
	}
	for name, e := range entries {
		if !isSeated(inOffice, e.record) || e.last >= inOffice.Number {
			continue
		}
		if e.last < previous {
			e.first = inOffice.Number
		}
		e.last = inOffice.Number
		entries[name] = e
	}
}
