package store

import (
	"slices"
	"syscall"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Openings share sectors, so a write must bring its neighbours along. A sector that gave an error may be sound again
// later, and hold their last copy. So it is replaced only by one that is known to hold as much, or a spare is used.

// unseen are the slots that each file did not give when it was read.
type unseen map[string]spans

func (u unseen) add(path string, slots Span) { u[path] = u[path].union(spansOf(slots)) }

// written says where some slots went.
type written struct {
	path  string
	slots Span
}

// safePlaces returns the places in which a run blanks no slot that is unseen. If there is none, the server must wait.
func (t *table) safePlaces(r run, hidden unseen) ([]string, error) {
	places := slices.DeleteFunc(t.places(r.First), func(path string) bool {
		if len(hidden[path]) == 0 {
			return false
		}
		atRisk := hidden[path].within(Span{1, r.End}).minus(r.sound())
		if path == t.lastWrite.path { // the run has all of that, from the redo file
			atRisk = atRisk.minus(spansOf(t.lastWrite.slots))
		}
		return len(atRisk) > 0
	})
	if len(places) == 0 {
		return nil, durable.Judge(t.path(r.First), syscall.EIO)
	}
	return places, nil
}
