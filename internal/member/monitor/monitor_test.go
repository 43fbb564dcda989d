package monitor

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The chain starts when synctest's clock does. 5 of its 7 open a round. Its blocks
// and its lookahead are as long as those of 120 members.
func chain() *spec.Chain { return network().Chain }

var network = sync.OnceValue(func() *chaintest.Network {
	p := spec.Params{StartMS: 946684800_000, PeriodMS: 2000, RoundsPerEpoch: 2, EpochsPerBlock: 15, TimeoutMS: 10_000, LookaheadMS: 300_000}
	return chaintest.New(1, 7, p)
})

// An actor is how a member behaves.
type actor struct {
	syncMS                           uint32
	dead, paused, mute, otherVersion bool
	abstains, recordless, unready    bool
	stale, missing                   uint64 // rounds by which its shares are behind; rounds of the past
	blocksBehind                     int
	born                             time.Time // its links are as old
	heldUp, outdated                 bool
	frozen                           chan struct{} // until it is closed
	skew                             time.Duration
}

// A stage runs a monitor for each member, and plays reveal's part for them.
type stage struct {
	t        *testing.T
	monitors []*Monitor
	log      bytes.Buffer // member 0's

	mu            sync.Mutex
	actors        [7]actor
	round, sealed uint64
	stuck         bool      // no block is agreed
	sharedRound   [7]uint64 // by member
	changed       chan struct{}
	heartbeats    int
}

func (s *stage) actor(i int) actor { s.mu.Lock(); defer s.mu.Unlock(); return s.actors[i] }

func (s *stage) set(a actor, members ...int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, i := range members {
		s.actors[i] = a
	}
}

func (s *stage) head() store.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return store.Head{Round: s.round, Sealed: s.sealed, Certified: s.sealed + 1, Changed: s.changed}
}

type seat struct {
	*stage
	self int
}

func (s seat) condition() wire.Condition {
	a := s.actor(s.self)
	stance := version.Stance{Oldest: 1, Newest: 2, Switch: version.Switch{Protocol: 2, From: 2}}
	if a.outdated {
		stance.Newest = 1
	}
	return wire.Condition{
		Stance:    stance,
		Certified: uint64(max(0, int(s.head().Sealed)+1-a.blocksBehind)), MissingRounds: a.missing,
		Ready: !a.unready, HasRecord: !a.recordless, Votes: !a.abstains && !a.recordless, SyncMS: a.syncMS,
	}
}

func (s seat) linkedAt(member int) time.Time {
	if !slices.Contains(s.linked(), member) {
		return time.Time{}
	}
	return slices.MaxFunc([]time.Time{chain().Due(0), s.actor(member).born, s.actor(s.self).born}, time.Time.Compare)
}

// Peers blocks while the member is frozen, and so stops its watch as a pause would.
func (s seat) Peers() []int {
	if thaw := s.actor(s.self).frozen; thaw != nil {
		<-thaw
	}
	return s.linked()
}

func (s seat) linked() []int {
	return slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6}, func(i int) bool { return i == s.self || s.actor(i).dead || s.actor(s.self).dead })
}

func (s seat) Send(m wire.Message, to ...int) {
	if a := s.actor(s.self); a.dead || a.paused {
		return
	}
	s.monitors[s.self].Sent(m)
	for _, i := range to {
		if _, ok := m.(*wire.Heartbeat); ok {
			s.mu.Lock()
			s.heartbeats++
			s.mu.Unlock()
		}
		time.AfterFunc(40*time.Millisecond, func() { s.monitors[i].Observe(s.self, m) })
	}
}

// agree certifies a block 15 s after it is begun, and seals the one before.
func (s *stage) agree() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.stuck && time.Until(chain().Due(chain().RoundsThrough(s.sealed+1)+1)) < 285*time.Second {
		s.sealed++
	}
}

func (s *stage) stick(stuck bool) { s.mu.Lock(); defer s.mu.Unlock(); s.stuck = stuck }

// reveal sends each share once, when its round is due. While a round is overdue, a member
// sends its share again each second, but only to one that asks, and here that is never member 0.
func (s *stage) reveal() {
	head, sharing := s.head(), 0
	if head.Round >= min(chain().RoundAt(time.Now()), chain().RoundsThrough(head.Sealed)) {
		return
	}
	for i := range s.monitors {
		a, from := s.actor(i), seat{s, i}
		if a.mute || a.dead || a.paused {
			continue
		}
		to := from.linked()
		if s.sharedRound[i] == head.Round+1 {
			to = slices.DeleteFunc(to, func(member int) bool { return member == 0 })
		}
		s.sharedRound[i] = head.Round + 1
		from.Send(&wire.RevealedShares{First: head.Round + 1 - a.stale, Points: make([]byte, curve.WideG1Size)}, to...)
		if a.stale == 0 {
			sharing++
		}
	}
	if sharing >= chain().Quorum() {
		s.mu.Lock()
		defer s.mu.Unlock()
		close(s.changed)
		s.round, s.changed = min(chain().RoundAt(time.Now()), chain().RoundsThrough(s.sealed)), make(chan struct{})
	}
}

func (s *stage) run(seconds int) *status.Report {
	for range seconds {
		time.Sleep(time.Second)
		synctest.Wait()
		s.agree()
		s.reveal()
	}
	synctest.Wait()
	return s.monitors[0].Report()
}

// play starts a healthy beacon, and runs it for 20 s.
func play(t *testing.T, scene func(*stage)) { playOn(t, chain(), scene) }

// playOn is for a copy of the chain that the scene extends.
func playOn(t *testing.T, c *spec.Chain, scene func(*stage)) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{t: t, changed: make(chan struct{})}
		s.agree()
		for i := range 7 {
			log := slog.New(slog.DiscardHandler)
			if i == 0 {
				log = slog.New(slog.NewTextHandler(&s.log, nil))
			}
			s.monitors = append(s.monitors, New(Config{
				Chain: c, Roster: roster.New(keys.Set{Private: network().Keys[i]}), Net: seat{s, i}, Head: s.head, Log: log,
				Condition: seat{s, i}.condition, LinkedAt: seat{s, i}.linkedAt, Evidence: func(string) []string { return nil },
				Requests: func() []status.Request { return nil }, Lost: func() string { return "" },
				KeepsKeys: func() bool { return false },
				Protocol:  func(string) *status.Protocol { return &status.Protocol{InForce: 2, From: 2} },
				HeldUp:    func() string { return map[bool]string{true: "It waits for a guest."}[s.actor(i).heldUp] },
				Now:       func() time.Time { return time.Now().Add(s.actor(i).skew) },
				Refused: func(member int) error {
					return map[bool]error{true: errors.New("it speaks wire version 9")}[member < 7 && s.actor(member).otherVersion]
				},
			}))
		}
		for _, w := range s.monitors {
			go w.Run(t.Context())
		}
		s.want(s.run(20), status.OnTime, 2)
		scene(s)
	})
}

func (s *stage) want(r *status.Report, state string, margin int) {
	s.t.Helper()
	if r.State != state || r.Margin != margin {
		s.t.Fatalf("want %s with a margin of %d, and got\n%s", state, margin, r.Table())
	}
}

func TestHealthIsQuietAndCheap(t *testing.T) {
	play(t, func(s *stage) {
		before := s.heartbeats
		for range 300 {
			s.want(s.run(1), status.OnTime, 2)
		}
		if each := (s.heartbeats - before) / (7 * 6); each < 10 || each > 11 || s.log.Len() > 0 {
			s.t.Errorf("in five minutes, %d heartbeats on each link and the log %q", each, &s.log)
		}
	})
}

func TestTheMarginFollowsEachFailureWithinEightSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		actor
		state string
	}{
		"killed":         {actor{dead: true}, status.Unreachable},
		"paused":         {actor{paused: true}, status.Silent},
		"withholding":    {actor{mute: true}, status.Silent},
		"catching up":    {actor{stale: 8}, status.Silent},
		"future shares":  {actor{stale: ^uint64(1000)}, status.Silent},
		"lost record":    {actor{recordless: true}, status.NoRecord},
		"not voting":     {actor{abstains: true}, status.Abstaining},
		"lost shares":    {actor{unready: true}, status.Behind},
		"lost the tip":   {actor{blocksBehind: 1}, status.Behind},
		"old release":    {actor{outdated: true}, status.Outdated},
		"newer protocol": {actor{dead: true, otherVersion: true}, status.Incompatible},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				failed := time.Now()
				s.set(c.actor, 3)
				s.want(s.run(8), status.OnTime, 1)
				if m := s.run(60).Members[3]; m.State != c.state || m.Since.Sub(failed).Abs() > 2*time.Second {
					s.t.Errorf("it failed at %v, and is %s since %v", failed, m.State, m.Since)
				}
				if log := s.log.String(); strings.Count(log, "\n") != 1 || !strings.Contains(log, chain().Members[3].Name) {
					s.t.Errorf("want one line that names it, and got %q", log)
				}
				s.set(actor{}, 3)
				s.want(s.run(4), status.OnTime, 2)
			})
		})
	}
}

func TestALiarDoesNotCount(t *testing.T) {
	play(t, func(s *stage) {
		s.monitors[0].NoteWrongShare(3)
		s.want(s.run(2), status.OnTime, 1)
	})
}

func TestAHaltSaysWhoAndSinceWhen(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{dead: true}, 1)
		s.set(actor{mute: true}, 2)
		s.want(s.run(10), status.OnTime, 0)
		s.set(actor{paused: true}, 6)
		due := chain().Due(s.head().Round + 1)
		s.want(s.run(8), status.Halted, -1)
		r, names := s.run(600), chain().Members
		s.want(r, status.Halted, -1)
		if !r.Halt.Since.Equal(due) || !slices.Equal(r.Halt.Missing, []string{names[1].Name, names[2].Name, names[6].Name}) {
			s.t.Errorf("the halt is from %v, and was explained as %+v", due, r.Halt)
		}
		if again, err := status.Parse(r.JSON()); err != nil || again.Table() != r.Table() {
			s.t.Errorf("the report did not survive JSON: %v", err)
		}
		s.set(actor{}, 6)
		s.want(s.run(3), status.OnTime, 0)
	})
}

func TestNobodyIsBlamedForSharesThatCannotBeSent(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		r := s.run(330)
		if s.want(r, status.Halted, 2); !strings.Contains(r.Halt.Why, "not sealed") {
			s.t.Error(r.Halt.Why)
		}
		s.set(actor{paused: true}, 4)
		s.want(s.run(8), status.Halted, 1)
	})
}

func TestAMemberThatIsBehindDoesNotCryHalt(t *testing.T) {
	play(t, func(s *stage) {
		for range 100 {
			time.Sleep(2 * time.Second)
			s.agree()
			for i := 1; i < 7; i++ {
				seat{s, i}.Send(&wire.RevealedShares{First: chain().RoundAt(time.Now()), Points: make([]byte, curve.WideG1Size)}, 0)
			}
		}
		s.want(s.monitors[0].Report(), status.CatchingUp, 2)
	})
}

// freeze stops member 0 for a minute in which it stores no round, and wakes it with no link.
func (s *stage) freeze() { s.pause(time.Minute, actor{dead: true}) }

func (s *stage) pause(d time.Duration, wakesAs actor) {
	thaw := make(chan struct{})
	s.set(actor{frozen: thaw}, 0)
	time.Sleep(d)
	s.agree()
	s.set(wakesAs, 0)
	close(thaw)
	synctest.Wait()
}

func TestAMemberThatWakesDoesNotCryHalt(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{dead: true}, 3) // long enough to be logged, but unseen
		s.run(2)
		s.freeze()
		for range 4 {
			s.want(s.monitors[0].Report(), status.CatchingUp, -4)
			time.Sleep(time.Second)
		}
		s.set(actor{}, 0, 3)
		if s.want(s.run(10), status.OnTime, 2); s.log.Len() > 0 {
			s.t.Errorf("it logged %q", &s.log)
		}
	})
}

// A newcomer has no round and no link when it gets its seat, however long it has waited for that.
func TestANewcomerDoesNotCryHalt(t *testing.T) {
	play(t, func(s *stage) {
		var log bytes.Buffer
		cfg := s.monitors[0].Config
		cfg.Roster, cfg.Log = roster.New(), slog.New(slog.NewTextHandler(&log, nil))
		cfg.Head = func() store.Head { return store.Head{} }
		s.set(actor{dead: true}, 0)
		newcomer := New(cfg)
		go newcomer.Run(s.t.Context())
		s.run(60)
		if table := newcomer.Report().Table(); !strings.Contains(table, status.AwaitingSeat) || strings.Contains(table, "MEMBER") ||
			strings.Count(log.String(), "\n") != 1 {
			t.Errorf("it logged %q, and says\n%s", &log, table)
		}
		log.Reset()
		cfg.Roster.Add(keys.Set{Private: network().Keys[0]})
		if s.run(4); newcomer.Report().State != status.CatchingUp || log.Len() > 0 {
			t.Errorf("it is %s, and logged %q", newcomer.Report().State, &log)
		}
		if s.run(4); newcomer.Report().State != status.Halted {
			t.Errorf("with no link after all, it is %s", newcomer.Report().State)
		}
	})
}

// The member is started from an old backup, long after it lost its seat. It learns the lineage, and gets no link.
func TestAMemberWithoutItsSeatIsToldWhyAndDoesNotCryHalt(t *testing.T) {
	for want, change := range map[string]func(*chaintest.Network) spec.Changes{
		status.KeysReplaced: func(n *chaintest.Network) spec.Changes { return spec.Changes{Renewals: n.Renew(2, 0)} },
		status.Left: func(n *chaintest.Network) spec.Changes {
			return spec.Changes{Motion: n.Move([]string{n.Members[0].Name}, nil)}
		},
	} {
		changed := chaintest.New(1, 7, chain().Params)
		changed.Change(2, change(changed))
		play(t, func(s *stage) {
			s.set(actor{dead: true}, 0)
			s.run(600)
			var log bytes.Buffer
			cfg := s.monitors[0].Config
			cfg.Chain, cfg.Log = changed.Chain, slog.New(slog.NewTextHandler(&log, nil))
			cfg.Roster, cfg.Head = roster.New(keys.Set{Private: changed.Keys[0]}), func() store.Head { return store.Head{} }
			old := New(cfg)
			go old.Run(s.t.Context())
			s.run(120)
			r, err := status.Parse(old.JSON())
			if err != nil || r.State != want || (r.Alarm() != nil) != (want == status.KeysReplaced) || r.Agreement.Alarming() {
				t.Errorf("%v:\n%s", err, r.Table())
			}
			if strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "after round") {
				t.Errorf("it logged %q", &log)
			}
		})
	}
}

func TestAMemberThatWakesIntoAHaltSaysSo(t *testing.T) {
	play(t, func(s *stage) {
		s.freeze()
		s.set(actor{}, 0)
		s.set(actor{dead: true}, 1, 2, 3)
		if s.want(s.run(6), status.Halted, -1); strings.Count(s.log.String(), "has halted") != 1 {
			s.t.Errorf("it logged %q", &s.log)
		}
	})
}

func TestAMemberThatIsPausedAgainAndAgain(t *testing.T) {
	play(t, func(s *stage) {
		for range 10 {
			s.freeze()
			time.Sleep(3 * time.Second)
			s.set(actor{born: time.Now()}, 0)
			s.run(2)
		}
		if strings.Contains(s.log.String(), "ERROR") {
			s.t.Fatalf("mere pauses were logged as %q", &s.log)
		}
		s.set(actor{dead: true}, 1, 2, 3)
		for range 4 {
			s.pause(4*time.Second, actor{})
			s.run(2)
		}
		s.want(s.monitors[0].Report(), status.Halted, -1)
	})
}

func TestNoLiveMemberIsCalledSilentInAHalt(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{dead: true}, 1, 2, 3)
		s.run(8)
		for range 300 {
			s.want(s.run(1), status.Halted, -1)
		}
	})
}

func TestNewsFromBeforeARestartCountsForNothing(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{born: time.Now(), paused: true}, 3) // back between two ticks, and yet to speak
		if m := s.monitors[0].Report().Members[3]; m.State != status.Starting || m.Says != nil {
			s.t.Errorf("at once, it is %+v", m)
		}
		s.set(actor{born: s.actor(3).born}, 3)
		s.want(s.run(2), status.OnTime, 2)
		s.set(actor{dead: true}, 3)
		s.want(s.monitors[0].Report(), status.OnTime, 1)
	})
}

func TestAMemberThatComesBackABlockShortGetsNoGrace(t *testing.T) {
	play(t, func(s *stage) {
		for sealed := s.head().Sealed; s.head().Sealed == sealed; {
			s.run(1)
		}
		s.run(1)
		s.set(actor{born: time.Now(), blocksBehind: 1}, 3)
		if m := s.run(2).Members[3]; m.State != status.Behind {
			s.t.Errorf("it is %+v", m)
		}
	})
}

func TestMembersThatFetchThePastCountButCannotBeReliedOnForIt(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{missing: 9}, 1, 2, 3)
		s.run(2)
		s.set(actor{missing: 7}, 1, 2, 3)
		r := s.run(7)
		s.want(r, status.OnTime, 2)
		if r.Members[1].State != status.Fetching || !strings.Contains(r.Table(), "it lacks 7 rounds") {
			s.t.Error(r.Table())
		}
		if r.CanSpare(1) != nil || r.CanSpare(2) == nil {
			s.t.Errorf("of 4 copies, losing one gives %v, and two %v", r.CanSpare(1), r.CanSpare(2))
		}
	})
}

func TestClocksAreComparedAcrossDelayAndSteps(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{skew: 700 * time.Millisecond}, 0)
		s.set(actor{skew: -time.Hour}, 5)
		r := s.run(35)
		own, _ := r.ClockErrorMS()
		if usual, slow := *r.Members[1].ClockOffsetMS, *r.Members[5].ClockOffsetMS; usual != -700 || slow != -3600_700 || own != 700 {
			s.t.Errorf("offsets of %d and %d ms, and an error of %d", usual, slow, own)
		}
		s.set(actor{dead: true}, 1, 2, 3, 4)
		if ms, known := s.run(2).ClockErrorMS(); known {
			s.t.Errorf("a minority of clocks gave an error of %d ms", ms)
		}
	})
}

func TestNobodyCanWriteToAnOperatorsTerminal(t *testing.T) {
	play(t, func(s *stage) {
		s.monitors[0].Observe(1, &wire.Heartbeat{Version: []byte("\x1b[2J")})
		r := *s.run(1)
		if _, err := status.Parse(r.JSON()); err != nil || r.Members[1].Version != "?" {
			s.t.Errorf("the version is %q, and the report gives %v", r.Members[1].Version, err)
		}
		r.Halt = &status.Halt{Why: "\x1b[2J"}
		if _, err := status.Parse(r.JSON()); !errors.Is(err, spec.ErrMalformed) {
			s.t.Errorf("a server's escape sequence gave %v", err)
		}
	})
}

func FuzzAnyReportCanBePrinted(f *testing.F) {
	f.Add(status.Report{ViewOf: "a", Halt: &status.Halt{}, Agreement: status.Agreement{State: status.Stopped, Resume: &status.Resume{}}, Members: []status.Member{{Evidence: []string{"x"}}}}.JSON())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := status.Parse(data); err == nil && status.Unprintable(strings.ReplaceAll(r.Table(), "\n", "")) {
			t.Errorf("%q", r.Table())
		}
	})
}

// The keys that had the seat are erased, and only those for the yearly renewal are left.
func TestKeysForARenewalDoNotHideWhatBecameOfTheSeat(t *testing.T) {
	stolen, removed := chaintest.New(1, 7, chain().Params), chaintest.New(1, 7, chain().Params)
	name := stolen.Members[0].Name
	stolen.Change(2, spec.Changes{Renewals: stolen.Renew(2, 0)})
	removed.Change(2, spec.Changes{Motion: removed.Move([]string{name}, nil)})
	for _, c := range []struct {
		chain    *spec.Chain
		seat     string
		renewing bool
		want     string
	}{
		{stolen.Chain, name, false, status.KeysReplaced},
		{stolen.Chain, name, true, status.AwaitingSeat},
		{stolen.Chain, "", false, status.AwaitingSeat},
		{stolen.Chain, "not-heard-of-yet", false, status.AwaitingSeat},
		{removed.Chain, name, false, status.Left},
	} {
		unused := keys.Derive(keys.Seed{})
		unused.Name = c.seat
		mon := &Monitor{Config: Config{
			Chain: c.chain, Roster: roster.New(keys.Set{Private: unused}), Renewing: func() bool { return c.renewing },
			Head: func() store.Head { return store.Head{Round: 1000} },
		}}
		if got := mon.Standing().Kind; got != c.want {
			t.Errorf("with keys for the seat %q, and renewing being %v, it is %q and not %q", c.seat, c.renewing, got, c.want)
		}
	}
}

func TestAMemberThatDiesWhileAReportIsMadeIsNotCalledStarting(t *testing.T) {
	play(t, func(s *stage) {
		mon := s.monitors[0]
		linked := mon.Net.Peers()
		s.set(actor{dead: true}, 3)
		mon.mu.Lock()
		defer mon.mu.Unlock()
		if r, _ := mon.report(linked); r.Members[3].State != status.Unreachable {
			t.Errorf("it is %s", r.Members[3].State)
		}
	})
}

// Member 0 has renewed on a new machine. For a lookahead, the rounds are opened by a committee that it is not in.
func TestAMemberThatCannotSeeEveryCommitteeAllowsNobodyToStop(t *testing.T) {
	changed := chaintest.New(1, 7, chain().Params)
	changed.Change(3, spec.Changes{Renewals: changed.Renew(3, 0)})
	play(t, func(s *stage) {
		cfg := s.monitors[0].Config
		cfg.Chain, cfg.Roster = changed.Chain, roster.New(keys.Set{Private: changed.KeysOf(changed.Newest())[0]})
		report := func() *status.Report {
			r := New(cfg).Report()
			r.Margin = 2 // which a new monitor would find once it had heard from everybody
			return r
		}
		r := report()
		if r.CanStop(1) == nil || r.CanSpare(1) == nil || !strings.Contains(r.Table(), "true margin may be lower") {
			t.Errorf("stopping a member gives %v, and it says\n%s", r.CanStop(1), r.Table())
		}
		s.run(200)
		if r = report(); r.CanStop(1) != nil {
			t.Errorf("after the last round of the old committee, it still says %v", r.CanStop(1))
		}
	})
}

func TestAMemberWhoseSeatIsTakenRaisesTheAlarmWhileItStillOpensRounds(t *testing.T) {
	changed := chaintest.New(1, 7, chain().Params)
	changed.Change(3, spec.Changes{Renewals: changed.Renew(3, 0)})
	play(t, func(s *stage) {
		cfg := s.monitors[0].Config
		cfg.Chain, cfg.Roster = changed.Chain, roster.New(keys.Set{Private: changed.Keys[0]})
		if r := New(cfg).Report(); r.ViewOf == status.NoSeat || r.Alarm() == nil {
			t.Errorf("the alarm is %v, and it says\n%s", r.Alarm(), r.Table())
		}
	})
}

// The keys are the seat's true ones, but the member has yet to be told of the handover that brought them in.
func TestRenewedKeysOnAnEmptyDiskAreNotCalledReplaced(t *testing.T) {
	restored := keys.Derive(keys.Seed{})
	restored.Name = chain().Members[0].Name
	mon := &Monitor{Config: Config{
		Chain: chain(), Roster: roster.New(keys.Set{Private: restored}), Renewing: func() bool { return false },
		Head: func() store.Head { return store.Head{} },
	}}
	if got := mon.Standing().Kind; got != status.AwaitingSeat {
		t.Errorf("it says %q", got)
	}
}

func TestAMemberSaysThatItWaitsForItsMirror(t *testing.T) {
	play(t, func(s *stage) {
		for _, heldUp := range []bool{false, true} {
			s.set(actor{abstains: true, heldUp: heldUp}, 0)
			if table := s.run(1).Table(); strings.Contains(table, "restore-from") != heldUp {
				s.t.Errorf("its waiting for a mirror is %v, and it says:\n%s", heldUp, table)
			}
		}
	})
}

func TestAMemberOfAChainThatStartsLateSaysThatItWaitsForItsMirrors(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{unready: true, heldUp: true, blocksBehind: math.MaxInt}, 0)
		if table := s.run(1).Table(); !strings.Contains(table, status.WaitsForLeave) {
			s.t.Errorf("it says:\n%s", table)
		}
	})
	stopped := status.Report{Agreement: status.Agreement{State: status.Stopped, Height: 1}}
	if advice := stopped.Advice(); !strings.Contains(advice[0], "restore-from") {
		t.Errorf("the others advise %q", advice)
	}
}

// Each resume is a risk, and one of a member that votes from memory helps only those that wait for its answer.
func TestAMemberThatVotesFromMemoryIsTheLastToBeResumed(t *testing.T) {
	sound, remembers := status.Claims{HasRecord: true, Votes: true}, status.Claims{Votes: true}
	for want, third := range map[string]status.Claims{"c": {}, "b": {HasRecord: true}} {
		r := &status.Report{Quorum: 3}
		for i, says := range []status.Claims{sound, remembers, third} {
			r.Members = append(r.Members, status.Member{Name: string(rune('a' + i)), State: status.OK, Reachable: true, Says: &says})
		}
		got := countVotes(r, status.Agreement{Height: 1}, true).Resume
		if got == nil || got.Needed != 1 || !slices.Equal(got.Candidates, []string{want}) {
			t.Errorf("only %s should resume, but the advice is %+v", want, got)
		}
	}
}
