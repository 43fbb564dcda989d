package fetch

import (
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/spec"
)

// These colluders leave requests unanswered, and answer them much later, when that does the most harm.

func (s *sim) colluders() []*source {
	return slices.DeleteFunc(slices.Clone(s.linked), func(p *source) bool { return s.others[p.peer].conduct == honest })
}

// requestsOf returns some sources' requests that match, the oldest first.
func requestsOf(sources []*source, match func(*request) bool) (found []*request) {
	for _, p := range sources {
		found = append(found, slices.DeleteFunc(slices.Clone(p.requests), func(r *request) bool { return !match(r) })...)
	}
	slices.SortStableFunc(found, func(a, b *request) int { return a.sentAt.Compare(b.sentAt) })
	return found
}

// answerNow gives one record for a request, and reports whether the member went on to check it.
func (s *sim) answerNow(r *request, number uint64, verdict error) (checked bool) {
	reply := &history.Answer{Want: r.want, First: number, Records: zeros[:r.want.Part.Size(s.chain, number)]}
	if checked = s.receive(r, reply, nil, s.now); checked {
		s.saved(r, verdict, s.now)
	}
	return checked
}

func (s *sim) every(d time.Duration, do func()) {
	do()
	s.after(d, func() { s.every(d, do) })
}

// grow has the members certify a block, this one among them.
func (s *sim) grow() {
	s.height++
	s.disk.certified++
	for member := range s.others {
		if s.others[member].conduct == honest {
			s.others[member].certified++
		}
	}
}

// Silent colluders soon hold every open request for seals. Just before the member would turn to others, one of
// them answers its oldest request. If that counted as the usual time of an answer, the member's patience would double.
func TestVeryLateAnswersDoNotMakeAMemberWaitForEver(t *testing.T) {
	fetch := func(answersLate bool) time.Duration {
		s := newSim(t, 1, 30_000_000)
		s.link.rate = 100e6 / 8
		s.fill()
		s.collude(silent)
		s.disk.missing[history.Seals] = spans{{First: 1, End: 100_000}}
		s.every(busyTick/2, func() {
			past := func(states ...state) func(*request) bool {
				return func(r *request) bool { return !r.urgent && slices.Contains(states, r.state) }
			}
			held, old := requestsOf(s.colluders(), past(waiting)), requestsOf(s.colluders(), past(late, lost))
			if answersLate && len(held) == costlyPerCore && len(old) > 0 && s.now.Sub(held[0].sentAt) > s.usual {
				s.answerNow(old[0], old[0].want.First, spec.ErrInvalid)
			}
		})
		return s.until("the past", time.Hour, s.whole)
	}
	if quiet, took := fetch(false), fetch(true); took > 2*quiet {
		t.Errorf("the past took %v, and %v if the colluders were only silent", took, quiet)
	}
}

// A mirror may have 39 hung upstreams and one that answers. Each late request must not add to its patience with the next.
func TestHungSourcesAreNotWaitedForOneAfterAnother(t *testing.T) {
	for _, part := range []history.Part{history.Openings, history.Shares} {
		for seed := range uint64(4) {
			s := newSim(t, seed, 1_000_000)
			s.others = s.others[:41]
			for member := range s.others[:40] {
				s.others[member].conduct = silent
			}
			s.fill()
			s.disk.missing[part] = spans{{First: 1, End: 300}}
			s.until("fetching 300 "+part.String(), 3*time.Minute, s.whole)
		}
	}
}

// One after another, the colluders claim a block that does not exist. Each has first made up for its
// last false claim, by answering an old request with a true block. Every honest member would show as behind.
func TestColludersThatTakeTurnsDoNotKeepAMemberUnready(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	s.collude(silent)
	s.every(time.Minute, s.grow)
	s.wait(time.Second)
	claim := func(p *source, height uint64) {
		s.others[p.peer].certified = height
		s.receiveHeight(p.peer, height, false, s.now)
	}
	turn := 0
	s.every(2*time.Second, func() {
		all := s.colluders()
		claim(all[turn%len(all)], 0)
		turn++
		next := all[turn%len(all)]
		for _, r := range requestsOf([]*source{next}, func(r *request) bool { return r.want.First <= s.height }) {
			s.answerNow(r, s.height, nil)
		}
		claim(next, history.Endless)
	})
	s.wait(30 * time.Second)
	unready := 0
	for range 600 {
		if s.wait(time.Second); !s.ready {
			unready++
		}
	}
	if unready > 0 {
		t.Errorf("it was unready for %d s of 600", unready)
	}
}

// A true answer is paid back, and is checked and written at nobody's cost. So requests must not be worth hoarding.
func TestColludersCannotHoardRequestsForABlock(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	s.collude(silent)
	s.every(time.Minute, s.grow)
	s.wait(30*time.Minute + time.Second)
	checked := 0
	for _, r := range requestsOf(s.colluders(), func(r *request) bool { return r.want.First <= s.height }) {
		if s.answerNow(r, s.height, nil) {
			checked++
		}
	}
	if checked > len(s.colluders()) {
		t.Errorf("the member took %d copies of a block that it holds", checked)
	}
}

// The honest members have the records, but their answers are late. A member that
// called its holes lost would count as complete, and operators would go on to stop the next one.
func TestColludersAloneCannotHaveARecordCalledLost(t *testing.T) {
	s := newSim(t, 1, 100_000)
	s.fill()
	s.collude(refusing)
	for member, o := range s.others {
		if o.conduct == honest {
			s.others[member].conduct = silent
		}
	}
	s.wait(time.Second)
	s.disk.missing[history.Shares] = spans{{First: 0, End: 3000}}
	for range 120 {
		if s.wait(time.Second); len(s.lost[history.Shares]) > 0 {
			t.Fatalf("after %v it calls %v lost", s.now.Sub(time.Unix(1e9, 0)), s.lost[history.Shares])
		}
	}
}

// Before a member has heard from anybody else, each colluder tells its height on three links.
func TestColludersWithOldKeysDoNotMakeAQuorum(t *testing.T) {
	s := newSim(t, 1, 1000)
	s.fill()
	faults := s.chain.Newest().Faults()
	s.loss, s.oldKeys = 1, 2*faults
	for peer := 1; peer <= 3*faults; peer++ {
		s.announce(peer)
	}
	if s.wait(time.Second); s.ready {
		t.Error("it is ready on the word of the colluders alone")
	}
}

// The colluders give each new block slowly, so that the member takes its own link for slow. When it
// later misses a height, it would wait long for each of them before it turned to another source.
func TestSlowCopiesOfBlocksDoNotDelayAMissedHeight(t *testing.T) {
	var slowest time.Duration
	for seed := range uint64(10) {
		s := newSim(t, seed, 1000)
		s.fill()
		s.collude(silent)
		for range 3 {
			s.wait(time.Minute)
			for _, p := range s.colluders() {
				if len(p.requests) > 0 {
					s.answerNow(p.requests[0], s.height+1, nil)
				}
			}
			s.grow()
		}
		s.wait(time.Second)
		s.grow()
		s.disk.certified--
		for member := 1; member < len(s.others); member++ {
			s.announce(member)
		}
		slowest = max(slowest, s.until("the missed height", time.Hour, func() bool { return s.disk.certified == s.height }))
	}
	if slowest > 3*time.Second {
		t.Errorf("a missed height took %v", slowest)
	}
}

// A member that has lost its lineage cuts true answers by the size of an older committee.
func TestOnlyAMemberWithATipCallsSharesOfAnotherLengthALie(t *testing.T) {
	for _, part := range []history.Part{history.Commitments, history.Shares} {
		for _, tipLost := range []bool{true, false} {
			s := newSim(t, 1, 1000)
			s.view.tipLost = tipLost
			r := s.ask(s.peer(1), history.Want{Part: part, First: 3, End: 4}, true, s.now)
			saves := s.receive(r, &history.Answer{Want: r.want, First: 3, Records: zeros[:part.Size(s.chain, 3)+48]}, nil, s.now)
			if saves || history.IsLie(r.to.err) == tipLost {
				t.Errorf("with tipLost %v, longer %s give %v", tipLost, part, r.to.err)
			}
		}
	}
}
