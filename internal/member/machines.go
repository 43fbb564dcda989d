package member

import (
	"slices"
	"sync"
)

// itself stands for this member among the addresses of [machines], at whichever address it has called itself.
const itself = "this member"

// machines notes who answered the last call to each name. A list of peers may still
// name a leaver whose server another member has taken over, and that one must not have two says.
type machines struct {
	byName sync.Map // the address that was reached, or [itself]
}

func (m *machines) note(name, machine string) { m.byName.Store(name, machine) }

// of returns what stands for the machine behind a name. Until that is known, it is the name.
func (m *machines) of(name string) string {
	if machine, known := m.byName.Load(name); known {
		return machine.(string)
	}
	return name
}

// count returns how many machines stand behind some names. Give it one side of a question at a time,
// so that a colluder cannot take a peer's say away by pointing its own name at that peer.
func (m *machines) count(names []string) int {
	distinct := map[string]bool{}
	for _, name := range names {
		distinct[m.of(name)] = true
	}
	return len(distinct)
}

// includeItself reports whether one of some names leads to this member.
func (m *machines) includeItself(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return m.of(name) == itself })
}
