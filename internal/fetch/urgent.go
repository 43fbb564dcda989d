package fetch

import (
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
)

const (
	// hedgeAfter, and the time that the answers need on our link, pass before an urgent request goes to more sources.
	hedgeAfter = 400 * time.Millisecond
	maxHedge   = 8           // how many more at once
	minRetry   = time.Second // before a source is asked for the same urgent batch again
	maxRetry   = 30 * time.Second
)

// A task is an urgent batch.
type task struct {
	want  history.Want
	began time.Time
	asked map[*source]*request // the last one
}

// A taskKey leaves out a batch's first record, which moves as rounds open.
type taskKey struct {
	part history.Part
	end  uint64
}

// fetchUrgent asks for all that is urgent, whatever the window says.
func (m *machine) fetchUrgent(now time.Time) {
	tasks := map[taskKey]*task{}
	for _, want := range m.urgent() {
		key := taskKey{want.Part, want.End}
		t := m.tasks[key]
		if t == nil {
			t = &task{began: now, asked: map[*source]*request{}}
		}
		t.want, tasks[key] = want, t
		for _, s := range m.nextToAsk(t, now) {
			t.asked[s] = m.ask(s, want, true, now)
		}
	}
	m.tasks = tasks

	// The answers share our link, so each may take as long as all together.
	var sent []*request
	bytes := 0
	for _, s := range m.linked {
		for _, r := range s.requests {
			if r.urgent && r.state == waiting && r.patience == 0 {
				sent = append(sent, r)
			}
			if r.urgent && r.state == waiting && (r.patience == 0 || !s.doubted(r.want.Part)) {
				bytes += r.bytes
			}
		}
	}
	for _, r := range sent {
		wait := hedgeAfter
		if r.want.Part == history.Blocks { // copies of a large one would crowd each other out at a busy member
			wait = max(wait, m.grace()/2)
		}
		r.patience = wait + m.window.timeFor(bytes+bytes/2, m.assumed)
	}
}

// nextToAsk returns whom to ask for an urgent batch now. Each time that those asked have refused or
// are late, it returns twice as many, so f faulty sources cost a few waits and not f.
func (m *machine) nextToAsk(t *task, now time.Time) []*source {
	part := t.want.Part
	// The longer that nobody has had it, the less likely it is that anybody will.
	retry := func(s *source) time.Duration {
		age := now.Sub(t.began)
		if part == history.Blocks {
			age = min(age, now.Sub(s.claimedAt))
		}
		return min(max(minRetry, age/4), maxRetry)
	}
	failed, pending := 0, false
	for r := range maps.Values(t.asked) {
		// A request to a doubted source holds up none to a better one. Colluders who claim
		// a false height could otherwise keep one open at all times.
		if r.open() && !r.to.doubted(part) {
			return nil
		}
		pending = pending || r.open()
		if r.state == late || (!r.open() && now.Sub(r.sentAt) < retry(r.to)) {
			failed++
		}
	}
	var trusted, doubted []*source
	for _, s := range m.withRoom(true, now) {
		r := t.asked[s]
		switch {
		case r != nil && (r.open() || r.state == late):
		case r != nil && now.Sub(r.sentAt) < retry(s) && !s.claimedAt.After(r.sentAt):
		case part == history.Blocks && (!m.offersBlock(s) || m.inGrace(s, now)):
		case !s.doubted(part):
			trusted = append(trusted, s)
		case !pending:
			doubted = append(doubted, s)
		}
	}
	candidates := slices.Concat(trusted, doubted)
	return candidates[:min(len(candidates), failed+1, maxHedge)]
}
