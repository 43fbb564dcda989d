package fetch

import "tallyglass.example/tallyglass/internal/store"

// spans is a set of record numbers: spans in order, none empty and no two touching.
type spans []store.Span

func (s spans) with(more ...store.Span) spans { return store.Union(s, more) }

func (s spans) without(other spans) spans { return store.Minus(s, other) }

func (s spans) and(other spans) spans { return store.Intersect(s, other) }

func (s spans) within(first, end uint64) spans { return spans{{First: first, End: end}}.and(s) }

func notEmpty(s spans) bool { return len(s) > 0 }
