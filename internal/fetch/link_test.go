package fetch

import (
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A link is the bottleneck that all answers share. At a rate of zero it has no limit.
type link struct {
	rate     float64 // bytes a second
	shared   bool    // all answers move at once, as on TCP connections of their own; otherwise they queue
	each     float64 // if not zero, the most bytes a second that one source can send
	moving   []*transfer
	received int
}

type transfer struct {
	*request
	left   float64
	arrive func()
}

const linkTick = 2 * time.Millisecond

// carry brings an answer of some bytes, which begins to arrive after a delay.
func (s *sim) carry(delay time.Duration, r *request, bytes int, arrive func()) {
	s.after(delay, func() {
		s.link.received += bytes
		if s.link.rate == 0 {
			arrive()
			return
		}
		s.link.moving = append(s.link.moving, &transfer{r, float64(bytes), arrive})
		if len(s.link.moving) == 1 {
			s.after(linkTick, s.move)
		}
	})
}

func (s *sim) move() {
	l := &s.link
	var arrived []*transfer
	for budget := l.rate * linkTick.Seconds(); budget > 1e-3 && len(l.moving) > 0; {
		served := l.moving[:1]
		if l.shared {
			served = l.moving
		}
		each := budget / float64(len(served))
		if l.each > 0 {
			served = oneEach(served)
			each, budget = min(budget/float64(len(served)), l.each*linkTick.Seconds()), 0
		}
		for _, t := range served {
			budget, t.left = budget-min(each, t.left), t.left-min(each, t.left)
			if t.left == 0 {
				arrived = append(arrived, t)
			}
		}
		l.moving = slices.DeleteFunc(l.moving, func(t *transfer) bool { return t.left == 0 })
	}
	if len(l.moving) > 0 {
		s.after(linkTick, s.move)
	}
	for _, t := range arrived {
		t.arrive()
	}
}

// oneEach returns each source's oldest answer.
func oneEach(all []*transfer) []*transfer {
	seen := map[*source]bool{}
	return slices.DeleteFunc(slices.Clone(all), func(t *transfer) bool {
		again := seen[t.to]
		seen[t.to] = true
		return again
	})
}

// fromServers has the machine fetch as a mirror does, from so many servers and no peers.
func (s *sim) fromServers(count int) {
	s.machine = newMachine(Config{Chain: s.chain, Servers: slices.Repeat([]*upstream.Server{{}}, count), Cores: 1}, s.send)
}

// lack takes so many bytes out of a full store: shares mostly, and the rest of their blocks. It returns the exact number.
func (s *sim) lack(bytes int) (lacked int) {
	s.fill()
	blocks := uint64(bytes / history.Shares.Size(s.chain, 0) / s.chain.EpochsPerBlock)
	for _, part := range opening {
		hole := store.Span{First: part.At(s.chain, 1), End: part.At(s.chain, s.chain.RoundsThrough(blocks)+1)}
		s.disk.missing[part] = spans{hole}
		lacked += int(hole.Len()) * part.Size(s.chain, 1)
	}
	return lacked
}

func TestAnyLinkIsFilledAndLittleIsFetchedTwice(t *testing.T) {
	const far = 300 * time.Millisecond
	for _, servers := range []int{0, 1, 3} {
		for _, mbit := range []float64{1, 2, 10, 100, 1000} {
			for i, trip := range []time.Duration{time.Millisecond, far, far} {
				s := newSim(t, 1, 50_000_000)
				s.trip, s.link = trip, link{rate: mbit * 1e6 / 8, shared: i == 2}
				s.speed = int(s.link.rate)
				s.machine = newMachine(Config{Chain: s.chain, Member: s, Cores: 1}, s.send)
				seconds, least := 30.0, 0.7
				if servers > 0 {
					s.fromServers(servers)
				} else if mbit == 1000 && !s.link.shared {
					continue // each of these takes seconds, and the shared link is the harder case
				} else if mbit == 1000 {
					// All peers together queue only 32 MiB for one member. If their answers then move in
					// step, the link stands idle for a round trip after each wave.
					least = 0.6
				}
				lacked := s.lack(int(s.link.rate * seconds))
				used := float64(lacked) / s.link.rate / s.until("the past", time.Hour, s.whole).Seconds()
				fetched := float64(s.link.received) / float64(lacked)
				report := t.Logf
				if used < least || fetched > 1.2 {
					report = t.Errorf
				}
				report("%d servers, %4v Mbit/s, %5v, shared %5v: it used %.0f%% of the link, and fetched %.2f times what it lacked",
					servers, mbit, trip, s.link.shared, 100*used, fetched)
			}
		}
	}
}

// A connection that has been idle carries little in its first round trips. An answer from far away then takes
// long although our own link is nearly idle, and that must not make the common window shrink.
func TestManySlowPeersFillAFastLink(t *testing.T) {
	s := newSim(t, 1, 50_000_000)
	s.trip, s.link = 300*time.Millisecond, link{rate: 100e6 / 8, shared: true, each: (40 << 10) / 0.3}
	lacked := s.lack(750e6)
	used := float64(lacked) / s.link.rate / s.until("the past", time.Hour, s.whole).Seconds()
	fetched := float64(s.link.received) / float64(lacked)
	if t.Logf("it used %.0f%% of the link, and fetched %.2f times what it lacked", 100*used, fetched); used < 0.7 || fetched > 1.2 {
		t.Fail()
	}
}

// A busy server turns some requests away. Those holes must not stay until all the years before them are fetched.
func TestWhatFailedOnceIsSoonAskedForAgain(t *testing.T) {
	s := newSim(t, 1, 50_000_000)
	s.link.rate = 100e6 / 8
	var failed history.Want
	s.machine = newMachine(Config{Chain: s.chain, Servers: []*upstream.Server{{}}, Cores: 1}, func(r *request) {
		if failed.End > 0 {
			s.send(r)
			return
		}
		failed = r.want
		s.after(s.trip, func() { s.receive(r, nil, &upstream.Refusal{Status: 503}, s.now) })
	})
	s.fill()
	s.disk.missing[history.Shares] = spans{{End: 1_000_000}}
	s.until("the hole", 5*time.Second, func() bool { return failed.End > 0 && !s.disk.lacks(failed) })
}

// The member believes in 100 Mbit/s, and has had that for a while.
func TestALinkThatSuddenlySlowsDoesNotFillWithCopies(t *testing.T) {
	for _, servers := range []int{0, 1, 3} {
		for _, shared := range []bool{false, true} {
			s := newSim(t, 1, 50_000_000)
			s.link = link{rate: 100e6 / 8, shared: shared}
			if servers > 0 {
				s.fromServers(servers)
			}
			lacked := s.lack(150e6)
			s.wait(8 * time.Second)
			s.link.rate /= 100
			s.until("the past", 20*time.Minute, s.whole)
			if fetched := float64(s.link.received) / float64(lacked); fetched > 1.2 {
				t.Errorf("from %d servers, shared %v: it fetched %.2f times what it lacked", servers, shared, fetched)
			}
		}
	}
}

// All of this is urgent, and takes half a minute to arrive.
func TestAMemberThatReturnsOverASlowLinkAsksForEachRecordOnce(t *testing.T) {
	s := newSim(t, 1, 300)
	s.link, s.speed = link{rate: 1e6 / 8, shared: true}, 1e6/8
	s.machine = newMachine(Config{Chain: s.chain, Member: s, Cores: 1}, s.send)
	s.until("the newest block", 3*time.Second, func() bool { return s.disk.certified == s.height })
	s.until("the rest", time.Minute, s.whole)
	if lacked := int(s.height) * history.Blocks.Size(s.chain, 2); s.link.received > lacked {
		t.Errorf("it fetched %d bytes, and lacked under %d", s.link.received, lacked)
	}
}

func TestAFileThatStaysUnreadableCostsAtMostTenTimesItsSize(t *testing.T) {
	s := newSim(t, 1, 1_000_000)
	s.fill()
	s.wait(time.Second)
	file := spans{{First: 0, End: 100}}
	size := int(file[0].Len()) * history.Shares.Size(s.chain, 0)
	s.disk.missing[history.Shares] = file
	s.until("the first repair", time.Minute, s.whole)
	s.disk.missing[history.Shares], s.disk.unreadable[history.Shares] = file, file
	for began, pause := s.now, time.Second; s.now.Sub(began) < 5*365*24*time.Hour; pause += pause / 2 {
		s.wait(2 * time.Second)
		s.now = s.now.Add(pause) // while nothing is on its way
		for i := range s.events {
			s.events[i].at = s.events[i].at.Add(pause)
		}
	}
	if s.link.received > 10*size || s.link.received < 5*size {
		t.Errorf("in five years it was fetched %.1f times", float64(s.link.received)/float64(size))
	}
	s.disk.missing[history.Shares] = file.with(store.Span{First: 500, End: 501})
	s.until("the repair of another record", time.Second, func() bool { return slices.Equal(s.disk.missing[history.Shares], file) })
}

// They would otherwise keep the loss from being named, and so block every upgrade.
func TestARecordThatNobodyHasIsNamedWhateverColludersDo(t *testing.T) {
	for _, c := range []conduct{silent, lying, refusing} {
		s := newSim(t, 1, 100_000)
		s.fill()
		lost := spans{{First: 7, End: 8}}
		s.collude(c)
		for member := range s.others {
			s.others[member].lacks[history.Shares] = lost
		}
		s.wait(time.Second)
		s.disk.missing[history.Shares] = lost
		s.until("naming it", 15*time.Second, func() bool { return slices.Equal(s.lost[history.Shares], lost) })
	}
}
