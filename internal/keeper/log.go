package keeper

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A log holds the recent events that every stream gets. An entry never changes, and makes one record and one segment.
// So a stream's record number and sequence number both follow from the entry, and a repair sends the same bytes.
// A log does not change either. Its entries are counted from the keeper's start.
type log struct {
	first   uint64
	entries []entry
	bytes   uint32 // of the records of all entries that there have ever been
}

type entry struct {
	text       []byte // with its content type
	start, end uint32 // of its record, among the bytes of all
	added      time.Duration
	session    uint64 // in which the mirror sent it, or 0 for a repeat
	position   spec.StreamPosition
}

func (l *log) end() uint64 { return l.first + uint64(len(l.entries)) }

func (l *log) at(index uint64) *entry { return &l.entries[index-l.first] }

// with returns the log with another event, and without those that no stream may still lack.
func (l *log) with(event []byte, e entry) *log {
	e.text = append(slices.Clip(event), applicationData)
	e.start, e.end = l.bytes, l.bytes+uint32(len(event))+recordOverhead
	old := 0
	for old < len(l.entries) && e.added-l.entries[old].added > longestBehind {
		old++
	}
	return &log{l.first + uint64(old), append(slices.Clip(l.entries[old:]), e), e.end}
}

// after returns the index that follows a session's last entry at a position.
func (l *log) after(session uint64, at spec.StreamPosition) (index uint64, start uint32, found bool) {
	for i, e := range slices.Backward(l.entries) {
		if e.session == session && e.position == at {
			return l.first + uint64(i) + 1, e.end, true
		}
	}
	return 0, 0, false
}
