package chaos

import "time"

const slowSync = "tallyglass_member_slow_sync_seconds"

// SlowSyncs makes every sync of some members take longer. The lab must have built them.
func (r *Run) SlowSyncs(m Members, by time.Duration) {
	r.conditions.SlowSyncs = map[int]time.Duration{}
	for _, i := range m {
		r.conditions.SlowSyncs[i] = by
	}
	r.apply()
	r.Logf("each sync of %v takes %v", m, by)
}

// slowSyncs makes a scenario in which every quorum needs a slow disk, for longer than the sealed rounds last.
func slowSyncs(name, summary string, slowDown func(*Run)) Scenario {
	return Scenario{Name: name, Summary: summary, Setup: func(r *Run) { r.Build(r.All()) }, Play: func(r *Run) {
		slowDown(r)
		first := r.NextHeight()
		var times []time.Duration
		for height := first; r.Start(height).Sub(r.Start(first)) < r.Lookahead(); height++ {
			r.ExpectBlock(height, r.fit())
			times = append(times, time.Since(r.Start(height)).Round(time.Second))
		}
		r.Notef("from its cue until all held it, each block took %v", times)
		var all time.Duration
		for _, took := range r.conditions.SlowSyncs {
			all += took
		}
		if said := r.metrics(r.fit()[0], slowSync)[slowSync]; said < all.Seconds()-0.001 {
			r.Fatalf("the slow syncs in a member's status add up to %v s, and not to %v", said, all)
		}
	}}
}
