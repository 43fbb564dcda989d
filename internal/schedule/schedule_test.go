package schedule_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func derive(n int, p spec.Params) schedule.Schedule {
	if p.PeriodMS == 0 {
		p.PeriodMS = 2000
	}
	return chaintest.Must(schedule.Derive(p, n))
}

// slowest is how long a height takes if so many faulty makers, and then so many faulty
// proposers, come first, and everything is as slow as it may be.
func slowest(s schedule.Schedule, makers, proposers int, late bool) time.Duration {
	total := s.WaveStart(schedule.WaveOf(makers)+1, late) + time.Duration(min(makers, 1))*s.Wave() + 30*s.Hop()
	for turn := range proposers + 1 {
		total += s.WorstTurn(turn)
	}
	return total
}

// chanceOfRunningDry is the chance, for one block, that it is sealed after its first round is due.
// A third of the members are faulty, and waste all that the order lets them. It follows the
// distribution of how late a height starts, in whole seconds, or in a few for over 300 members, until that has settled.
func chanceOfRunningDry(s schedule.Schedule) float64 {
	const longest = 900
	n, f := float64(s.Members), spec.Faults(s.Members)
	step := math.Ceil(n / 300)
	seconds := func(d time.Duration) int { return int(math.Ceil(d.Seconds() / step)) }
	allowed := func(d time.Duration) int { return int(math.Ceil(d.Seconds()) / step) } // no step adds to it
	var takes [2][longest + 1]float64                                                  // by whether the height starts late
	for run, chance := 0, 1.0; run <= f; run++ {
		honest := n - float64(f)
		ends := chance * honest / (n - float64(run)) * (honest - 1) / (n - float64(run) - 1)
		for makers := range run + 1 {
			takes[0][min(longest, seconds(slowest(s, makers, run-makers, false)))] += ends
			takes[1][min(longest, seconds(slowest(s, makers, run-makers, true)))] += ends
		}
		chance *= float64(f-run) / (n - float64(run))
	}
	delay, dry := [longest + 1]float64{1}, 0.0
	for range 20 {
		var next [longest + 1]float64
		dry = 0
		for start, p := range delay {
			late := min(1, start/seconds(3*s.Period()))
			for took := 0; p > 0x1p-200 && took <= longest; took++ {
				next[min(longest, max(0, start+took-allowed(s.Span())))] += p * takes[late][took]
				if start+took > allowed(s.Lookahead()-s.Span()) {
					dry += p * takes[late][took]
				}
			}
		}
		delay = next
	}
	return dry
}

func TestTheBufferAlmostNeverRunsDry(t *testing.T) {
	for _, n := range []int{4, 7, 10, 16, 22, 31, 40, 64, 120, 240} {
		s := derive(n, spec.Params{})
		chance := chanceOfRunningDry(s)
		t.Logf("%d members: blocks of %v, lookahead %v, worst height %v, dry with a chance of 2^%.0f",
			n, s.Span(), s.Lookahead(), s.WorstHeight().Round(time.Second), math.Log2(chance))
		if s.Shortfall() != nil || chance > 0x1p-50 {
			t.Errorf("%d members: the shortfall is %v", n, s.Shortfall())
		}
	}
}

func TestNoCommitteeOfUpTo512HasAShortfall(t *testing.T) {
	for n := spec.MinMembers; n <= 512; n++ {
		if err := derive(n, spec.Params{}).Shortfall(); err != nil {
			t.Errorf("%d members: %v", n, err)
		}
	}
}

func TestTheLookaheadAt120IsUnderElevenMinutesAndCoversAll39InARow(t *testing.T) {
	s := derive(120, spec.Params{})
	for makers := range 40 {
		if took := slowest(s, makers, 39-makers, false); s.Span()+took >= s.Lookahead() || s.Lookahead() > 11*time.Minute {
			t.Errorf("with %d faulty makers a height takes %v, and the lookahead is %v", makers, took, s.Lookahead())
		}
	}
}

func TestSmallerSettingsRunDryAndAreReported(t *testing.T) {
	for _, n := range []int{4, 16, 120} {
		derived := derive(n, spec.Params{})
		for name, s := range map[string]schedule.Schedule{
			"a short lookahead":   derive(n, spec.Params{LookaheadMS: (derived.Span() + derived.WorstHeight()/2).Milliseconds()}),
			"a fifth of the span": derive(n, spec.Params{EpochsPerBlock: derived.EpochsPerBlock, PeriodMS: 2000 / 5}),
		} {
			if chance := chanceOfRunningDry(s); chance < 0x1p-50 || s.Shortfall() == nil {
				t.Errorf("n = %d, %s: the chance is %v, and the shortfall is %v", n, name, chance, s.Shortfall())
			}
		}
	}
}

func TestAShortPeriodNeedsFewBlocksBeforeItsFirstRound(t *testing.T) {
	for _, n := range []int{4, 12, 40, 120, 240} {
		for _, period := range []int64{5, 20, 100, 500} {
			s := derive(n, spec.Params{PeriodMS: period})
			if blocks := s.Lookahead() / s.Span(); blocks < 2 || blocks > 10 {
				t.Errorf("%d members, %d ms: the lookahead is %d blocks", n, period, blocks)
			}
		}
	}
}

func TestTheOrderIsAFairShuffle(t *testing.T) {
	s, first := derive(7, spec.Params{}), make([]int, 7)
	for seed := range 7000 {
		order := s.Order([]byte{byte(seed), byte(seed >> 8)})
		if first[order[0]]++; !slices.Equal(slices.Sorted(slices.Values(order)), []int{0, 1, 2, 3, 4, 5, 6}) {
			t.Fatalf("%v is not every member once", order)
		}
	}
	if slices.Min(first) < 850 || slices.Max(first) > 1150 {
		t.Errorf("the members came first %v times", first)
	}
}

func TestEachWaveHasFourTimesTheMakers(t *testing.T) {
	for place, want := range map[int]int{0: 0, 1: 1, 3: 1, 4: 2, 15: 2, 16: 3, 63: 3, 64: 4} {
		if got := schedule.WaveOf(place); got != want {
			t.Errorf("place %d is in wave %d, want %d", place, got, want)
		}
	}
}

// Otherwise a height would wait for a round that only it, or a slow pace, can release.
func TestACueIsSealedAndOutsideTheReserveWhenItsHeightIsEntered(t *testing.T) {
	for _, lookahead := range []int64{0, 1, 14_000, 15_000, 20_000} {
		s := derive(7, spec.Params{LookaheadMS: lookahead})
		const height = 50
		if sealed := s.RoundsThrough(height - 2); uint64(s.Cue(height))+s.Reserve() > sealed {
			t.Errorf("lookahead %d: the cue is %d, with %d sealed and %d in reserve", lookahead, s.Cue(height), sealed, s.Reserve())
		}
		if !s.Start(height).Equal(s.Due(uint64(s.Cue(height)))) {
			t.Errorf("lookahead %d: the height does not start when its cue is due", lookahead)
		}
	}
}

func TestTheReserveOutlastsTheWorstHeight(t *testing.T) {
	for _, n := range []int{4, 7, 16, 40, 120, 240} {
		s := derive(n, spec.Params{})
		if reserve := time.Duration(s.Reserve()); reserve*s.Pace() < s.WorstHeight() || s.Pace() > 3*time.Second {
			t.Errorf("n = %d: %d rounds at one every %v do not cover %v", n, reserve, s.Pace(), s.WorstHeight())
		}
	}
}

func TestADerivedLookaheadLeavesDrawsTimeToBeRegistered(t *testing.T) {
	s := derive(4, spec.Params{PeriodMS: 10, EpochsPerBlock: 1})
	if blocks := s.Lookahead() / s.Span(); blocks != registry.Window/2-1 {
		t.Errorf("with very short blocks, the lookahead is %d of them", blocks)
	}
}

func TestDeriveKeepsWhatIsGivenAndRefusesNonsense(t *testing.T) {
	given := spec.Params{PeriodMS: 20, RoundsPerEpoch: 2, EpochsPerBlock: 9, LookaheadMS: 77, TimeoutMS: 55, BlocksPerTerm: 3, Form: spec.FormRaw}
	if got := derive(7, given).Params; got != given {
		t.Errorf("%+v became %+v", given, got)
	}
	for _, p := range []spec.Params{{}, {PeriodMS: 1, EpochsPerBlock: -1}, {PeriodMS: 1, EpochsPerBlock: 1000}, {PeriodMS: 1, RoundsPerEpoch: 43}, {PeriodMS: 1 << 34},
		{PeriodMS: 2000, LookaheadMS: 128 * 60_000}} {
		if _, err := schedule.Derive(p, 120); err == nil {
			t.Errorf("accepted %+v", p)
		}
	}
}

func TestAHeightIsUrgentOnlyOnceTheBufferIsHalfGone(t *testing.T) {
	s := derive(120, spec.Params{})
	const height = 9
	half := s.Start(height).Add((s.Lookahead() - s.Span()) / 2)
	for now, want := range map[time.Time]bool{half.Add(-time.Second): false, half.Add(time.Second): true} {
		if s.Urgent(height, s.RoundAt(now), now) != want {
			t.Errorf("%v after its start, urgent is not %v", now.Sub(s.Start(height)), want)
		}
	}
}

func TestABacklogAboveTheReserveComesBeforeAgreement(t *testing.T) {
	s := derive(120, spec.Params{})
	const height = 9
	sealed, now := s.RoundsThrough(height-2), s.Start(height).Add(time.Hour)
	if s.Urgent(height, sealed-s.Reserve()-1, now) || !s.Urgent(height, sealed-s.Reserve(), now) {
		t.Error("agreement must hurry exactly when only the reserve is left")
	}
}

func TestAHeightIsLateByRoundsOrByTheClock(t *testing.T) {
	s := derive(120, spec.Params{})
	const height = 9
	cue, start := uint64(s.Cue(height)), s.Start(height)
	if s.Late(height, cue+2, start.Add(5*time.Second)) {
		t.Error("it is late too soon")
	}
	if !s.Late(height, cue+3, start.Add(-time.Hour)) || !s.Late(height, cue, start.Add(6*time.Second)) {
		t.Error("it is not late")
	}
}

// The defaults are not all that operators choose, and genesis warns only of a shortfall.
func TestOtherSettingsRunDryNoSoonerUnlessTheyHaveAShortfall(t *testing.T) {
	covered := 0
	for _, n := range []int{4, 5, 6, 7, 8, 9, 10, 13, 16, 31, 40, 64, 119, 120, 121} {
		for _, rounds := range []int{1, max(1, n/4), spec.Quorum(n) - spec.Faults(n)} {
			for _, period := range []int64{20, 500, 2000, 60000} {
				s := derive(n, spec.Params{RoundsPerEpoch: rounds, PeriodMS: period})
				if err := s.Shortfall(); err != nil {
					if period >= 2000 && rounds >= n/4 {
						t.Errorf("n = %d, B = %d, %d ms: %v", n, rounds, period, err)
					}
					continue
				}
				covered++
				run := min(39, spec.Faults(n))
				for makers := range run + 1 {
					if slowest(s, makers, run-makers, false) > s.Lookahead()-s.Span() {
						t.Errorf("n = %d, %+v: a block is late with %d faulty makers", n, s.Params, makers)
					}
				}
				if period <= 2000 && chanceOfRunningDry(s) > 0x1p-50 {
					t.Errorf("n = %d, %+v: dry with a chance of 2^%.0f", n, s.Params, math.Log2(chanceOfRunningDry(s)))
				}
			}
		}
	}
	if covered < 120 {
		t.Errorf("only %d of 180 settings are covered", covered)
	}
}

// The end of a backlog is not paced, and so may come out of the reserve.
func TestWhatIsLeftOfTheReserveOnScheduleOutlastsTheWorstHeight(t *testing.T) {
	for _, n := range []int{120, 240} {
		s := derive(n, spec.Params{})
		if left := time.Duration(s.Reserve())*s.Period() - s.PaceAfter(); left < s.WorstHeight() {
			t.Errorf("n = %d: %v do not cover %v", n, left, s.WorstHeight())
		}
	}
}

func TestLargeCommitteesKeepThePromiseOnAnOrdinaryLink(t *testing.T) {
	for n, longest := range map[int]time.Duration{120: 390 * time.Second, 300: 10 * time.Minute, 500: 15 * time.Minute, 1000: 30 * time.Minute} {
		s := derive(n, spec.Params{})
		chance := chanceOfRunningDry(s)
		t.Logf("%d members: blocks of %v, waves of %v, lookahead %v, worst height %v, dry with a chance of 2^%.0f",
			n, s.Span(), s.Wave().Round(time.Second), s.Lookahead(), s.WorstHeight().Round(time.Second), math.Log2(chance))
		if s.Shortfall() != nil || s.Lookahead() > longest || chance > 0x1p-50 {
			t.Errorf("%d members: the shortfall is %v", n, s.Shortfall())
		}
	}
}

// These are the settings that format version 3 derived for 120 members.
var released = spec.Params{
	PeriodMS: 2000, RoundsPerEpoch: 30, EpochsPerBlock: 1, LookaheadMS: 574_000, TimeoutMS: 2000, Form: spec.FormMixed,
}

func TestAChainWithTheFormerDefaultsKeepsItsTiming(t *testing.T) {
	s := schedule.Schedule{Params: released, Members: 120}
	got := fmt.Sprint(s.Cue(20), s.Reserve(), s.Wave(), s.FirstWave(), s.WorstHeight(), s.PaceAfter(), s.Shortfall())
	if got != "284 171 6.239001s 22.4032s 4m16.872482s 1m4.2818795s <nil>" {
		t.Error(got)
	}
}

func TestAChainOfOneMinuteBlocksGrowsAsFarAsTheGuideSays(t *testing.T) {
	s := schedule.Schedule{Params: released, Members: 120}
	for next := s; next.Shortfall() == nil; next.LookaheadMS = next.NeededLookahead().Milliseconds() {
		s = next
		next.Members++
		next.TimeoutMS = derive(next.Members, spec.Params{}).TimeoutMS
	}
	if chance := chanceOfRunningDry(s); chance > 0x1p-50 {
		t.Errorf("%d members run dry with a chance of 2^%.0f", s.Members, math.Log2(chance))
	}
	want := fmt.Sprintf("can grow to %d members, with `--timeout %dms --lookahead %v`", s.Members, s.TimeoutMS, s.Lookahead())
	if !bytes.Contains(chaintest.Must(os.ReadFile("../../docs/OPERATING.md")), []byte(want)) {
		t.Errorf("the guide should say that it %s", want)
	}
}

// With one round in each, seven members made 20 epochs a second, and could not win back any delay.
func TestAShortPeriodGetsTheLongestEpochsThatTheMembersAllow(t *testing.T) {
	for _, c := range []struct{ n, periodMS, rounds int }{{7, 2000, 1}, {7, 50, 3}, {16, 50, 5}, {120, 50, 30}} {
		if got := derive(c.n, spec.Params{PeriodMS: int64(c.periodMS)}).RoundsPerEpoch; got != c.rounds {
			t.Errorf("%+v: an epoch has %d rounds", c, got)
		}
	}
}

func TestACommitteeBeyondWhatIsShownIsDoubted(t *testing.T) {
	for members, doubted := range map[int]bool{120: false, 300: false, 301: true, 1000: true} {
		s, err := schedule.Derive(spec.Params{PeriodMS: 2000}, members)
		if err != nil || (s.Doubt() != nil) != doubted {
			t.Errorf("%d members: %v, %v", members, err, s.Doubt())
		}
		s.LookaheadMS /= 2
		if s.Doubt() == nil || s.Doubt().Error() != s.Shortfall().Error() {
			t.Errorf("%d members with half the lookahead: %v", members, s.Doubt())
		}
	}
}
