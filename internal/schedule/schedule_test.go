package schedule_test

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/chaintest"
	"tallyglass.example/tallyglass/internal/schedule"
)

func derive(n int, p beacon.Params) schedule.Schedule {
	if p.PeriodMS == 0 {
		p.PeriodMS = 2000
	}
	return chaintest.Must(schedule.Derive(p, n))
}

// A rotation names the proposer of each turn.
type rotation func(height uint64, turn int) int

// oneStep is CometBFT's own rotation, among equal members.
func oneStep(n int) rotation {
	return func(height uint64, turn int) int { return (int(height-1) + turn) % n }
}

// wasted is how many turns pass before an honest member's.
func (r rotation) wasted(height uint64, faulty []bool) (turns int) {
	for faulty[r(height, turns)] {
		turns++
	}
	return turns
}

func adjacent(n, first int) []bool {
	faulty := make([]bool, n)
	for k := range beacon.Faults(n) {
		faulty[(first+k)%n] = true
	}
	return faulty
}

// faultySets yields every set of f members for n up to 13. Beyond that it
// yields adjacent members at several places, and the same number split among
// the first turns of random heights, since a fault anywhere else costs nothing.
func faultySets(s schedule.Schedule) iter.Seq[[]bool] {
	n, f := s.Members, beacon.Faults(s.Members)
	return func(yield func([]bool) bool) {
		for mask := uint(0); n <= 13 && mask < 1<<n; mask++ {
			if bits.OnesCount(mask) != f {
				continue
			}
			faulty := make([]bool, n)
			for i := range faulty {
				faulty[i] = mask>>i&1 == 1
			}
			yield(faulty)
		}
		random := rand.New(rand.NewPCG(uint64(n), 0))
		for try := 0; n > 13 && try < 20; try++ {
			yield(adjacent(n, f+try))
			faulty, heights := make([]bool, n), 2+random.Uint64N(6)
			for range f {
				height := 2 + random.Uint64N(heights)
				faulty[s.Proposer(height, rotation(s.Proposer).wasted(height, faulty))] = true
			}
			yield(faulty)
		}
	}
}

// margin plays heights in which every turn is as slow as it can be and every
// faulty turn is wasted. It returns the least time by which a block is sealed
// before its first round is due. Below zero, the buffer ran dry.
func margin(s schedule.Schedule, r rotation, faulty []bool) time.Duration {
	least, now := s.Lookahead(), s.Start(1)
	for height := uint64(1); height <= uint64(3*s.Members); height++ { // three times round
		if start := s.Start(height); now.Before(start) {
			now = start
		}
		for turn := range r.wasted(height, faulty) + 1 {
			now = now.Add(s.WorstTurn(turn))
		}
		// The block is stored and its signatures cross. That seals the one before.
		if now = now.Add(s.WorstTurn(0) / 2); height > 1 {
			least = min(least, s.Due(s.FirstRound(s.FirstEpoch(height-1))).Sub(now))
		}
	}
	return least
}

func TestFaultyMembersWasteAtMostFTurnsInThreeHeights(t *testing.T) {
	for n := 4; n <= 130; n++ {
		s, worst := derive(n, beacon.Params{}), 0
		r := rotation(s.Proposer)
		for faulty := range faultySets(s) {
			for h := uint64(1); h <= uint64(n); h++ {
				worst = max(worst, r.wasted(h, faulty)+r.wasted(h+1, faulty)+r.wasted(h+2, faulty))
			}
		}
		if worst != beacon.Faults(n) {
			t.Errorf("n = %d: the worst three heights waste %d turns", n, worst)
		}
	}
}

func TestTheBufferNeverRunsDry(t *testing.T) {
	covered := 0
	for _, n := range []int{4, 5, 6, 7, 8, 9, 10, 13, 16, 31, 40, 64, 119, 120, 121} {
		for _, rounds := range []int{1, max(1, n/4), beacon.Quorum(n) - beacon.Faults(n)} {
			for _, period := range []int64{20, 500, 2000, 60000} {
				s := derive(n, beacon.Params{RoundsPerEpoch: rounds, PeriodMS: period})
				if err := s.Shortfall(); err != nil {
					if period >= 2000 && rounds >= n/4 {
						t.Errorf("n = %d, B = %d, %d ms: %v", n, rounds, period, err)
					}
					continue
				}
				covered++
				for faulty := range faultySets(s) {
					if m := margin(s, s.Proposer, faulty); m < 0 {
						t.Fatalf("n = %d, %+v: a block is %v late when the faulty are %v", n, s.Params, -m, faulty)
					}
				}
			}
		}
	}
	if covered < 120 {
		t.Errorf("only %d of 180 settings are covered", covered)
	}
}

func TestSmallerSettingsRunDryAndAreReported(t *testing.T) {
	for _, n := range []int{4, 16, 40, 120} {
		derived := derive(n, beacon.Params{})
		for name, s := range map[string]schedule.Schedule{
			"no slack in the lookahead": derive(n, beacon.Params{LookaheadMS: (derived.Span() + derived.WorstHeight()).Milliseconds()}),
			"a third of the span":       derive(n, beacon.Params{Cap: derived.Cap, PeriodMS: 2000 / 3}),
		} {
			if m := margin(s, s.Proposer, adjacent(n, beacon.Faults(n))); m >= 0 || s.Shortfall() == nil {
				t.Errorf("n = %d, %s: the margin is %v, and the shortfall is %v", n, name, m, s.Shortfall())
			}
		}
	}
}

func TestAdjacentColludersWouldStallTheOneStepRotation(t *testing.T) {
	s, faulty, failed := derive(120, beacon.Params{}), adjacent(120, 0), 0
	// The last of them proposes each time, so that they keep the lead for 39 heights.
	for height := uint64(1); height <= 39; height++ {
		failed += oneStep(120).wasted(height, faulty) - 1
	}
	if failed != 741 {
		t.Errorf("%d turns failed", failed)
	}
	theirs, ours := margin(s, oneStep(120), faulty), margin(s, s.Proposer, faulty)
	t.Logf("cap %d, lookahead %v, worst height %v; margin %v, or %v with one step", s.Cap, s.Lookahead(), s.WorstHeight(), ours, theirs)
	if theirs >= 0 || ours < 0 {
		t.Errorf("the margin is %v, and %v with one step", ours, theirs)
	}
}

func TestTheReserveOutlastsTheWorstHeight(t *testing.T) {
	for _, n := range []int{4, 7, 16, 40, 120} {
		s := derive(n, beacon.Params{})
		reserve := time.Duration(s.Reserve())
		if reserve*s.Pace() < s.WorstHeight() || s.Pace() >= 5*time.Second {
			t.Errorf("n = %d: %d rounds at one every %v do not cover %v", n, reserve, s.Pace(), s.WorstHeight())
		}
		// Otherwise a healthy beacon would always be below its reserve.
		if sealedAhead := s.Lookahead() - s.Span() - s.WorstTurn(0); reserve*s.Period() > sealedAhead {
			t.Errorf("n = %d: the reserve is more than the %v that is kept sealed", n, sealedAhead)
		}
	}
}

func TestDeriveKeepsWhatIsGivenAndRefusesNonsense(t *testing.T) {
	given := beacon.Params{PeriodMS: 20, RoundsPerEpoch: 2, Cap: 9, LookaheadMS: 77, TimeoutMS: 55, Form: beacon.FormRaw}
	if got := derive(7, given).Params; got != given {
		t.Errorf("%+v became %+v", given, got)
	}
	for _, p := range []beacon.Params{{}, {PeriodMS: 1, Cap: -1}, {PeriodMS: 1, Cap: 1000}, {PeriodMS: 1, RoundsPerEpoch: 43}, {PeriodMS: 1 << 34}} {
		if _, err := schedule.Derive(p, 120); err == nil {
			t.Errorf("accepted %+v", p)
		}
	}
}

func TestAHeightIsUrgentOnlyOnceTheBufferIsHalfGone(t *testing.T) {
	s := schedule.Schedule{Params: beacon.Params{StartMS: 1e12, PeriodMS: 2000, RoundsPerEpoch: 30, Cap: 1, LookaheadMS: 180_000}}
	for _, c := range []struct {
		height uint64
		now    time.Time
		want   bool
	}{
		{9, s.Start(9), false},
		{9, s.Due(s.RoundsThrough(7) + 1).Add(-61 * time.Second), false},
		{9, s.Due(s.RoundsThrough(7) + 1).Add(-59 * time.Second), true},
		{1, s.Due(1).Add(-time.Hour), false},
		{1, s.Due(1).Add(-time.Second), true},
	} {
		if got := s.Urgent(c.height, s.RoundAt(c.now), c.now); got != c.want {
			t.Errorf("height %d, %v after its start: %v", c.height, c.now.Sub(s.Start(c.height)), got)
		}
	}
}

func TestABacklogAboveTheReserveComesBeforeAgreement(t *testing.T) {
	s, _ := schedule.Derive(beacon.Params{PeriodMS: 2000}, 120)
	const height = 9
	sealed, now := s.RoundsThrough(height-2), s.Start(height).Add(time.Hour)
	if s.Urgent(height, sealed-s.Reserve()-1, now) || !s.Urgent(height, sealed-s.Reserve(), now) {
		t.Error("agreement must hurry exactly when only the reserve is left")
	}
}

func TestAHeightStartsBetweenRoundsAndNeverLate(t *testing.T) {
	for lookahead := int64(180_000); lookahead <= 182_000; lookahead += 250 {
		s := schedule.Schedule{Params: beacon.Params{StartMS: 1e12, PeriodMS: 2000, RoundsPerEpoch: 30, Cap: 1, LookaheadMS: lookahead}}
		start := s.Start(9)
		early := s.Due(s.RoundsThrough(8)+1).Sub(start) - s.Lookahead()
		if after := start.Sub(s.Due(s.RoundAt(start))); after != s.Period()/4 || early < 0 || early >= s.Period() {
			t.Errorf("with a lookahead of %d ms, a height starts %v after a round and %v early", lookahead, after, early)
		}
	}
}
