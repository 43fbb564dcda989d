package chaos

import (
	"time"

	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// regions is the widest network that the beacon is meant for, and a lossy one.
var regions = harness.Weather{Delay: 150 * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: 0.01}

var networkScenarios = []Scenario{
	{Name: "partition", Summary: "f members are cut off in the middle of a block", Setup: (*Run).Wire, Play: func(r *Run) {
		height := r.MidBlock()
		r.Partition(r.Victims)
		r.Wait(30 * time.Second)
		r.ExpectBlock(height, r.Others())
		r.Heal()
		r.ExpectServing(r.Victims, RejoinPaused)
		r.ExpectVoting(r.Victims)
	}},
	{Name: "split", Summary: "no side has a quorum: one short of it, then halves", Setup: (*Run).Wire, Play: func(r *Run) {
		for _, size := range []int{r.F + 1, r.Members / 2}[:r.repeats(2)] {
			height := r.MidBlock()
			r.Lapse()
			r.Partition(r.Pick(size, r.All()))
			r.ExpectHalt(40 * time.Second)
			r.ExpectRecovery(r.Sealed(), r.Heal)
			r.ExpectBlock(height, r.All())
		}
	}},
	{Name: "one-way", Summary: "of f members, half hear but are not heard, and half the reverse", Setup: (*Run).Wire, Play: func(r *Run) {
		mute, deaf := r.Victims[:r.F/2], r.Victims[r.F/2:]
		height := r.MidBlock()
		r.Block(mute, r.All())
		r.Block(r.All(), deaf)
		r.Wait(20 * time.Second)
		r.ExpectBlock(height, r.Others())
		r.Heal()
		r.ExpectServing(r.Victims, RejoinPaused)
	}},
	{Name: "regions", Summary: "links take up to 200 ms and lose 1%, and f members crash", Setup: (*Run).Wire, Play: func(r *Run) {
		r.SetWeather(regions)
		r.Wait(5 * r.Period())
		r.AnyMoment()
		r.Kill(r.Victims)
		r.ExpectBlock(r.NextHeight(), r.Others())
		r.Restart(r.Victims)
		r.ExpectServing(r.Victims, RejoinEmpty)
	}},
	{Name: "flap", Summary: "f members' links go down one by one, come up in another order, and are reset", Setup: (*Run).Wire, Play: func(r *Run) {
		height := r.NextHeight()
		r.Wait(time.Until(r.votesDue(height)) - 15*time.Second)
		step := 4 * time.Second / time.Duration(r.F)
		for end := time.Now().Add(40 * time.Second); time.Now().Before(end); {
			for _, k := range r.Rand.Perm(r.F) {
				r.Partition(r.Victims[k : k+1])
				r.Wait(r.Between(0, step))
			}
			for _, k := range r.Rand.Perm(r.F) {
				r.Reconnect(r.Victims[k : k+1])
				r.Wait(r.Between(0, step))
			}
			r.Reset(r.Pick(1+r.Rand.IntN(r.F), r.Victims))
		}
		r.ExpectServing(r.Victims, RejoinPaused)
		r.ExpectBlock(height, r.All())
	}},
	{Name: "reset-all", Summary: "every connection breaks at once, in the middle of a block", Setup: (*Run).Wire, Play: func(r *Run) {
		for range r.repeats(3) {
			sealed, height := r.Sealed(), r.MidBlock()
			r.Lapse()
			r.ExpectRecovery(sealed, func() { r.Reset(r.All()) })
			r.ExpectBlock(height, r.All())
		}
	}},
}

var clockScenarios = []Scenario{
	{Name: "fast-clocks", Summary: "the attacker runs f members' clocks ahead, by a round and then by an hour", Setup: func(r *Run) {
		r.Build(r.All())
		r.Corrupt(r.Victims, "")
	}, Play: func(r *Run) {
		r.ExpectSecrecy(func() {
			r.AnyMoment()
			r.Skew(r.Victims, r.Period()*9/10)
			r.Wait(5 * r.Period())
			r.Skew(r.Victims, time.Hour)
			r.ExpectBlock(r.NextHeight(), r.Others())
		})
	}},
	{Name: "wrong-clocks", Summary: "f clocks jump by up to an hour either way, and are then put right", Setup: func(r *Run) {
		r.Build(r.Victims)
	}, Play: func(r *Run) {
		jumps := []time.Duration{-time.Hour, time.Hour, -10 * time.Second, 10 * time.Second, -r.Period() / 2}
		for _, shift := range r.Rand.Perm(len(jumps))[:3] {
			r.AnyMoment()
			for k, jump := range jumps {
				r.Skew(r.Victims.Part((k+shift)%len(jumps), len(jumps)), jump)
			}
			r.Wait(3 * r.Period())
		}
		r.ExpectBlock(r.NextHeight(), r.Others())
		r.Skew(r.Victims, 0)
		r.ExpectServing(r.Victims, RejoinPaused)
		r.ExpectVoting(r.Victims)
	}},
	{Name: "slow-clocks", Summary: "f members are down, and a few of the bare quorum have clocks a second slow", Setup: func(r *Run) {
		r.Build(r.Others())
	}, Play: func(r *Run) {
		r.Skew(r.Pick(max(1, r.F/4), r.Others()), -time.Second)
		r.AnyMoment()
		r.Kill(r.Victims)
		r.ExpectSecrecy(func() { r.ExpectBlock(r.NextHeight(), r.Others()) })
	}},
}
