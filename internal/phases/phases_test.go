package phases

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const ms = time.Millisecond

// A server has running notes, on a chain whose round 1 is due in 2 s.
type server struct {
	*Notes
	t      *testing.T
	mu     sync.Mutex
	log    bytes.Buffer
	others atomic.Pointer[map[int]string]
	jump   atomic.Int64 // of its clock
}

func run(t *testing.T, test func(*server)) {
	chain := chaintest.New(1, 4, spec.Params{PeriodMS: 2000, StartMS: 946684800000}).Chain // as the fake clock starts
	synctest.Test(t, func(t *testing.T) {
		s := &server{t: t}
		s.others.Store(&map[int]string{1: "ann", 2: "bob", 3: "cy"})
		s.start(chain, 0, time.Hour)
		test(s)
	})
}

func (s *server) start(chain *spec.Chain, newest uint64, ago time.Duration) {
	s.Notes = New(Config{
		Chain: chain, Newest: newest, Log: slog.New(slog.NewTextHandler(s, nil)),
		Now:    func() time.Time { return time.Now().Add(time.Duration(s.jump.Load())) },
		Others: func(uint64) map[int]string { return *s.others.Load() },
	})
	s.started = s.started.Add(-ago)
	go s.Run(s.t.Context())
}

func (s *server) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.Write(line)
}

func (s *server) at(round uint64, lag time.Duration) {
	time.Sleep(s.Chain.Due(round).Add(lag).Sub(s.Now()))
}

// open plays a round at an active member, with each phase's own time. The shares of some peers come as it arrives.
func (s *server) open(round uint64, took [count]time.Duration, peers ...int) {
	s.at(round, took[Released])
	s.Released(round, round, s.Now(), true)
	time.Sleep(took[Arrived])
	for _, peer := range peers {
		s.Shares(peer, round, 1)
	}
	arrived := s.Moment()
	time.Sleep(took[Checked])
	s.Checked(round, round, arrived, "")
	time.Sleep(took[Stored])
	s.Stored(round)
	time.Sleep(took[Served])
	s.Served(round, 7)
}

// lines waits until all is settled, and returns the log.
func (s *server) lines() []string {
	time.Sleep((patience + 2) * time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.FieldsFunc(s.log.String(), func(r rune) bool { return r == '\n' })
}

func (s *server) wantLines(want ...string) {
	s.t.Helper()
	lines := s.lines()
	if len(lines) != len(want) {
		s.t.Fatalf("the log has %q, and should have %q", lines, want)
	}
	for i, line := range lines {
		if !strings.HasSuffix(line, want[i]) {
			s.t.Errorf("%s\nshould end with %s", line, want[i])
		}
	}
}

func (s *server) scrape() string {
	r, page := prometheus.NewRegistry(), httptest.NewRecorder()
	r.MustRegister(s.Collectors()...)
	promhttp.HandlerFor(r, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest("GET", "/", nil))
	return page.Body.String()
}

func (s *server) wantMetrics(want ...string) {
	s.t.Helper()
	page := s.scrape()
	for _, series := range want {
		if !strings.Contains(page, "\ntallyglass_"+series+"\n") {
			s.t.Errorf("%s is not in\n%s", series, page)
		}
	}
}

var quick = [count]time.Duration{ms, 2 * ms, ms, 3 * ms, ms}

func TestALateRoundShowsThoughTheNextIsQuick(t *testing.T) {
	run(t, func(s *server) {
		s.others.Store(&map[int]string{1: "ann", 2: "bob", 3: "cy", 4: "di"})
		s.open(1, quick, 1, 2, 3, 4)
		s.at(2, 0)
		s.Shares(1, 2, 1)
		s.open(2, [count]time.Duration{Arrived: 1800 * ms}, 2, 1)
		s.open(3, quick, 1, 2, 3, 4)
		s.at(2, 6700*ms)
		s.Shares(3, 2, 1) // long after it has opened
		s.wantLines(`round=2 lag_ms=1800 phase=arrived phase_ms=1800 last="[bob cy]" missing=[di]`)
		s.wantMetrics(`round_lag_seconds_bucket{phase="served",le="1"} 2`, `round_lag_seconds_bucket{phase="served",le="2"} 3`,
			`round_lag_seconds_bucket{phase="released",le="0.005"} 3`, `late_rounds_total{phase="arrived"} 1`,
			`member_share_delay_seconds_bucket{member="ann",le="0.25"} 3`,
			`member_share_delay_seconds_bucket{member="cy",le="1"} 2`, `member_share_delay_seconds_count{member="cy"} 3`,
			`member_share_delay_seconds_bucket{member="bob",le="1"} 2`, `member_share_delay_seconds_count{member="di"} 2`,
			`member_shares_missed_total{member="di"} 1`, `member_shares_missed_total{member="cy"} 0`)
	})
}

func TestTheLineNamesThePhaseThatTookLongest(t *testing.T) {
	for phase, more := range map[Phase]string{Released: "", Checked: "", Stored: "", Served: " readers=7"} {
		run(t, func(s *server) {
			took := [count]time.Duration{100 * ms, 100 * ms, 100 * ms, 100 * ms, 100 * ms}
			s.open(1, took)
			took[phase] = 400 * ms
			s.open(2, took)
			s.wantLines(fmt.Sprintf("round=2 lag_ms=800 phase=%v phase_ms=400%s", phase, more))
			s.wantMetrics(fmt.Sprintf(`late_rounds_total{phase="%v"} 1`, phase))
		})
	}
}

func TestAMirrorNamesItsUpstreamUnlessItStoodStill(t *testing.T) {
	run(t, func(s *server) {
		give := func(round uint64) {
			s.Checked(round, round, s.Moment(), "http://up")
			s.Stored(round)
			s.Served(round, 0)
		}
		s.at(1, 1500*ms)
		give(1)
		s.at(2, 0)
		s.jump.Store(int64(1500 * ms)) // as it seems to a process that was paused
		give(2)
		s.wantLines("phase=arrived phase_ms=1500 last=[http://up]", "phase=arrived phase_ms=1500 stood_still_ms=1500")
	})
}

func TestOnlyAMemberThatWaitedForSharesCountsThem(t *testing.T) {
	run(t, func(s *server) {
		s.at(1, 0)
		s.Released(1, 1, s.Now(), false)
		s.open(1, quick)
		s.open(2, [count]time.Duration{Released: 1500 * ms})
		if s.lines(); strings.Contains(s.scrape(), "ann") {
			t.Errorf("a quiet or late member has blamed another:\n%s", s.scrape())
		}
	})
}

func TestAMemberThatHasLeftLeavesTheMetrics(t *testing.T) {
	run(t, func(s *server) {
		s.open(1, quick, 1, 2, 3)
		s.lines()
		s.wantMetrics(`member_shares_missed_total{member="cy"} 0`)
		s.others.Store(&map[int]string{1: "ann", 2: "bob", 9: "di"})
		s.open(8, quick, 1, 2, 9)
		s.lines()
		s.wantMetrics(`member_share_delay_seconds_count{member="di"} 1`)
		if strings.Contains(s.scrape(), `"cy"`) {
			t.Error("cy is still there")
		}
	})
}

func TestAHaltAndItsBacklogGetOneLine(t *testing.T) {
	run(t, func(s *server) {
		s.open(1, [count]time.Duration{Arrived: 10 * time.Minute}, 1, 2, 3)
		for round := uint64(2); round <= 320; round++ {
			s.open(round, quick)
		}
		s.open(321, [count]time.Duration{Stored: 1500 * ms})
		s.wantLines(`round=1 lag_ms=600000 phase=arrived phase_ms=600000 last="[ann bob cy]" missing=[]`,
			"round=321 lag_ms=1500 phase=stored phase_ms=1500 unlogged=300")
		s.wantMetrics(`round_lag_seconds_count{phase="served"} 321`, `late_rounds_total{phase="released"} 0`)
	})
}

func TestLastingLatenessGetsALineAMinute(t *testing.T) {
	for lag, want := range map[time.Duration]int{1500 * ms: logBurst + 60, 3 * time.Second: 60} {
		run(t, func(s *server) {
			for round := uint64(1); round <= 1800; round++ {
				s.at(round, lag)
				s.Stored(round)
				s.Served(round, 0)
			}
			if got := len(s.lines()); got < want-2 || got > want+1 {
				t.Errorf("an hour at a lag of %v gave %d lines, and should give about %d", lag, got, want)
			}
			s.wantMetrics(`late_rounds_total{phase="arrived"} 1800`)
		})
	}
}

func TestCatchingUpAfterAStartIsNotLateness(t *testing.T) {
	run(t, func(s *server) {
		s.at(5000, time.Second)
		s.start(s.Chain, 10, 0)
		s.Stored(5000)
		s.Served(5000, 0)
		s.open(5001, quick)
		s.wantLines()
		s.wantMetrics(`round_lag_seconds_count{phase="served"} 1`)
	})
}

// Whatever a peer says of other rounds, and however far the store skips, each served round keeps its own notes.
func TestNoShareDisplacesANote(t *testing.T) {
	run(t, func(s *server) {
		random, round := rand.New(rand.NewPCG(1, 2)), uint64(0)
		for range 2000 {
			if round++; random.IntN(100) == 0 {
				round += random.Uint64N(3 * Kept)
			}
			s.open(round, quick, 1)
			for _, first := range []uint64{0, round + Kept, round + random.Uint64N(4*Kept), math.MaxUint64 - random.Uint64N(70)} {
				s.Shares(2, first, random.IntN(65))
			}
			from := max(round, Kept/2) - Kept/2 + 1
			notes := s.Report(from).Rounds
			if len(notes) != int(round-from+1) || notes[len(notes)-1].Phases["served"].Lag != 8 {
				t.Fatalf("round %d has %d notes, of which the last is %v", round, len(notes), notes[len(notes)-1:])
			}
		}
	})
}

func TestTheOperatorsPortGivesTheNotes(t *testing.T) {
	run(t, func(s *server) {
		s.open(1, quick)
		s.open(2, quick)
		s.Released(3, 3, s.Now(), true)
		for query, want := range map[string]int{"": 2, "from=2": 1, "from=18446744073709551615": 0, "from=x": -1, "from=": -1} {
			answer := httptest.NewRecorder()
			s.ServeHTTP(answer, httptest.NewRequest("GET", Path+"?"+query, nil))
			var r Report
			if json.Unmarshal(answer.Body.Bytes(), &r); (answer.Code == http.StatusBadRequest) != (want < 0) || len(r.Rounds) != max(0, want) {
				t.Errorf("%q gives %d %s", query, answer.Code, answer.Body)
			}
		}
		note := s.Report(2).Rounds[0]
		for phase, want := range map[string]float64{"released": 1, "arrived": 3, "checked": 4, "stored": 7, "served": 8} {
			if note.Phases[phase].Lag != want || note.Readers != 7 || !note.Active {
				t.Errorf("%s should be at %v ms in %+v", phase, want, note)
			}
		}
	})
}

// BenchmarkARoundsNotes is all that an active member of 120 notes of one round.
func BenchmarkARoundsNotes(b *testing.B) {
	n := New(Config{Chain: chaintest.New(1, 4, spec.Params{PeriodMS: 2000, StartMS: 1}).Chain, Now: time.Now})
	for round := uint64(1); b.Loop(); round++ {
		n.Released(round, round, time.Now(), true)
		for peer := range 119 {
			n.Shares(peer, round, 1)
		}
		n.Checked(round, round, Moment{At: time.Now()}, "")
		n.Stored(round)
		n.Served(round, 0)
		n.settle(round)
	}
}

// A quiet member is sent shares only once it asks, so their times say nothing of their senders.
func TestAQuietMemberNamesNobody(t *testing.T) {
	run(t, func(s *server) {
		s.at(1, 0)
		s.Released(1, 1, s.Now(), false)
		s.open(1, [count]time.Duration{Released: 760 * ms}, 1)
		s.wantLines("phase=arrived phase_ms=760 quiet=true")
	})
}

// The first beat is at 750 ms, so it oversleeps by only a little of a pause that makes a round late.
func TestAShortPauseIsNotLaidToTheUpstream(t *testing.T) {
	for _, pause := range []time.Duration{800 * ms, 900 * ms, 990 * ms} {
		run(t, func(s *server) {
			s.at(1, 0)
			s.jump.Store(int64(pause - 750*ms))
			s.at(1, pause)
			s.Checked(1, 1, s.Moment(), "http://up")
			s.Stored(1)
			s.Served(1, 0)
			s.wantLines(fmt.Sprint("stood_still_ms=", (pause - 750*ms).Milliseconds()))
		})
	}
}

// On a busy machine, a beat is late now and then. That explains no wait that went on long after it.
func TestALateBeatHidesNoName(t *testing.T) {
	run(t, func(s *server) {
		s.at(1, 0)
		s.Released(1, 1, s.Now(), true)
		s.Shares(1, 1, 1)
		s.jump.Store(int64(60 * ms))
		s.open(1, [count]time.Duration{Released: 1500 * ms}, 2, 3)
		s.wantLines(`last="[bob cy]" missing=[]`)
		s.wantMetrics(`member_share_delay_seconds_count{member="cy"} 1`)
	})
}

func TestADiskThatHangsMakesNoShareMissing(t *testing.T) {
	run(t, func(s *server) {
		for round := uint64(1); round <= 200; round++ {
			s.at(round, 0)
			s.Released(round, round, s.Now(), true)
			s.Shares(1, round, 1)
			s.Checked(round, round, s.Moment(), "")
		}
		s.Stored(200)
		s.Served(200, 0)
		s.wantLines("round=1 lag_ms=398000 phase=stored phase_ms=398000")
		s.wantMetrics(`member_shares_missed_total{member="ann"} 0`)
	})
}

// A mirror that was cut off for an hour gets all those rounds at once, which is more than have notes.
func TestEveryRoundOfALongBacklogCountsAsLate(t *testing.T) {
	run(t, func(s *server) {
		s.at(1800, time.Second)
		s.Stored(1800)
		s.Served(1800, 0)
		s.lines()
		s.wantMetrics(`late_rounds_total{phase="arrived"} 1800`)
	})
}

// A faulty member's shares of later rounds make the notes shorter still.
func TestAQuickBacklogLeavesTheLineOfItsFirstRound(t *testing.T) {
	for _, rounds := range []uint64{400, 500, 1800} {
		run(t, func(s *server) {
			halt := time.Duration(rounds)*2*time.Second - time.Second
			s.open(1, [count]time.Duration{Arrived: halt}, 1, 2)
			for round := uint64(2); round <= rounds; round++ {
				s.open(round, [count]time.Duration{})
			}
			s.Shares(3, rounds+sharesAhead, 1)
			s.wantLines(fmt.Sprintf(`round=1 lag_ms=%d phase=arrived phase_ms=%[1]d last="[ann bob]" missing=[cy]`, halt.Milliseconds()))
			s.wantMetrics(fmt.Sprint(`late_rounds_total{phase="arrived"} `, rounds))
		})
	}
}

func TestAMemberThatIsStillLinkingUpBlamesNobody(t *testing.T) {
	run(t, func(s *server) {
		s.at(5, -150*ms)
		s.start(s.Chain, 4, 0)
		s.open(5, [count]time.Duration{Arrived: 900 * ms}, 1)
		for round := uint64(6); round <= 8; round++ {
			s.open(round, quick, 1, 2)
		}
		s.wantLines("round=5 lag_ms=900 phase=arrived phase_ms=900")
		s.wantMetrics(`member_shares_missed_total{member="bob"} 0`, `member_shares_missed_total{member="cy"} 1`)
	})
}
