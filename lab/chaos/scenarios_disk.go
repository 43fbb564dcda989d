package chaos

import "time"

var diskScenarios = []Scenario{
	damage("wipe", "f members come back with empty disks", DataOnly, (*Run).Wipe),
	damage("wipe-record", "the same, and without their signing records", WithRecord, (*Run).Wipe),
	damage("rollback", "f members come back with old disks", DataOnly, (*Run).Rollback),
	damage("rollback-record", "the same, and with old signing records", WithRecord, (*Run).Rollback),
	damage("truncate", "f members come back with files cut short", DataOnly, (*Run).Truncate),
	damage("truncate-record", "the same, their signing records too", WithRecord, (*Run).Truncate),
	damage("corrupt", "f members come back with bits flipped in their files", DataOnly, (*Run).Garble),
	damage("corrupt-record", "the same, in their signing records too", WithRecord, (*Run).Garble),

	{Name: "stalled-wipe", Summary: "all crash in the middle of a block, and a bare quorum returns with f empty disks among it", Setup: (*Run).Wire, Play: func(r *Run) {
		// On slow links a height is open for long, so the wiped have to vote in it a second time.
		r.SetWeather(regions)
		for range r.repeats(4) {
			sealed, height := r.Sealed(), r.MidBlock()
			r.Lapse()
			r.Kill(r.All())
			r.Wipe(r.Victims, DataOnly)
			absent := r.Pick(r.F, r.Others())
			r.Restart(r.All().Without(absent))
			r.ExpectServing(r.Victims, RejoinEmpty)
			r.ExpectBlock(height, r.All().Without(absent))
			r.ExpectRecovery(sealed, func() { r.Restart(absent) })
			r.ExpectServing(absent, RejoinEmpty)
			r.ExpectBlock(r.NextHeight()-1, r.All())
		}
	}},
	{Name: "stalled-amnesia", Summary: "all crash in the middle of a block, and f return with neither disks nor records", Setup: (*Run).Wire, Play: func(r *Run) {
		r.SetWeather(regions)
		sealed, height := r.Sealed(), r.MidBlock()
		r.Lapse()
		r.Kill(r.All())
		r.Wipe(r.Victims, WithRecord)
		r.ExpectRecovery(sealed, func() { r.Restart(r.All()) })
		r.ExpectServing(r.Victims, RejoinEmpty)
		r.ExpectBlock(height, r.All())
		r.ExpectVoting(r.Victims)
	}},
	{Name: "wipe-all", Summary: "every data folder is lost, and the chain goes on from pending/ alone", Setup: func(r *Run) {
		r.RiskOldDisks(r.All())
	}, Play: func(r *Run) {
		r.awaitRound(40) // so that there is a past to open again
		restartAll(r, func() {
			r.Kill(r.All())
			r.Wipe(r.All(), DataFolder)
		})
		// Only now may a mirror help, with the rounds that were opened before.
		one := r.Victims[:1]
		r.Kill(one)
		p := r.Net.Members[one[0]]
		p.Argv = append(p.Argv, "--restore-from", r.Net.Mirrors[0].URL)
		r.Restart(one)
		r.ExpectServing(one, RejoinEmpty)
	}},
	{Name: "full-disk", Summary: "f members' disks fill up, and are freed after a block", Setup: mountVictims, Play: func(r *Run) {
		r.MayDie(r.Victims, true)
		height := r.NextHeight()
		r.Wait(time.Until(r.votesDue(height)) - r.Between(0, 10*time.Second))
		r.Logf("fill the disks of %v", r.Victims)
		for range 4 {
			r.must(r.Volume().Fill())
			r.Wait(5 * time.Second)
			r.Supervise(r.Victims)
		}
		r.ExpectBlock(height, r.Others())
		r.must(r.Volume().Free())
		r.Wait(time.Second)
		r.Supervise(r.Victims)
		r.MayDie(r.Victims, false)
		r.ExpectServing(r.Victims, RejoinEmpty)
		r.ExpectVoting(r.Victims)
	}},
	{Name: "slow-disk", Summary: "f members' writes hang for seconds at a time, then for 30 s", Setup: mountVictims, Play: func(r *Run) {
		height := r.NextHeight()
		r.Wait(time.Until(r.votesDue(height)) - 10*time.Second)
		for _, hang := range []time.Duration{1, 3, 2, 5, 1, 4, 30} {
			r.Wait(r.Between(0, 200*time.Millisecond))
			r.must(r.Volume().Freeze())
			r.Logf("writes of %v hang for %d s", r.Victims, hang)
			r.Wait(hang * time.Second)
			r.must(r.Volume().Thaw())
		}
		r.ExpectServing(r.Victims, RejoinPaused)
		r.ExpectBlock(height, r.All())
	}},
	slowSyncs("slow-syncs", "each sync takes 0.5 s, at every member", func(r *Run) {
		r.SlowSyncs(r.All(), time.Second/2)
	}),
	slowSyncs("slow-third", "each sync takes a thirtieth of a block's time, at f + 1 members", func(r *Run) {
		r.SlowSyncs(r.Pick(r.F+1, r.All()), r.Span()/30)
	}),
	slowSyncs("slow-last", "the same at one member, while f others are dead", func(r *Run) {
		r.Kill(r.Victims)
		r.SlowSyncs(r.Pick(1, r.Others()), r.Span()/30)
	}),
	{Name: "failing-disk", Summary: "f members' disks give errors under them, and are back after a reboot", Setup: mountVictims, Play: func(r *Run) {
		r.MayDie(r.Victims, true)
		height := r.MidBlock()
		r.must(r.Volume().Fail())
		r.Logf("the disks of %v fail", r.Victims)
		r.Wait(5 * r.Period())
		r.ExpectBlock(height, r.Others())
		r.Kill(r.Victims)
		r.must(r.Volume().Remount())
		r.MayDie(r.Victims, false)
		r.Restart(r.Victims)
		r.ExpectServing(r.Victims, RejoinEmpty)
		r.ExpectVoting(r.Victims)
	}},
	{Name: "power-cut", Summary: "every member loses power at once, and all that it had not synced", Setup: func(r *Run) {
		r.Mount(r.All())
	}, Play: func(r *Run) {
		restartAll(r, func() {
			r.must(r.Volume().Fail())
			r.Logf("cut the power")
			r.Kill(r.All())
			r.must(r.Volume().Remount())
			// Each alone, with nobody to fetch from: a member must have kept all that it served.
			r.ExpectKept(r.Pick(min(r.Members, 8), r.All()))
		})
	}},
}

func mountVictims(r *Run) { r.Mount(r.Victims) }

// damage crashes the victims in the middle of a block, spoils their disks, and
// restarts them at once, while the height that they voted in may still be open.
func damage(name, summary string, part Part, spoil func(*Run, Members, Part)) Scenario {
	return Scenario{Name: name, Summary: summary, Play: func(r *Run) {
		r.AnyMoment()
		r.Kill(r.Victims)
		r.Backup(r.Victims, part)
		r.Restart(r.Victims)
		r.ExpectServing(r.Victims, RejoinEmpty)
		if r.repeats(2) > 1 {
			r.ExpectBlock(r.NextHeight()+1, r.All())
		}
		height := r.MidBlock()
		r.Kill(r.Victims)
		spoil(r, r.Victims, part)
		r.Restart(r.Victims)
		r.ExpectServing(r.Victims, RejoinEmpty)
		r.ExpectBlock(height, r.All())
		r.ExpectVoting(r.Victims)
	}}
}
