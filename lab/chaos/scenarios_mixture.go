package chaos

import (
	"time"

	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// An ailment is a fault and its cure, which leaves a member's record whole.
type ailment struct{ inflict, cure func(*Run, Members) }

var ailments = []ailment{
	{(*Run).Kill, (*Run).Restart},
	{(*Run).Pause, (*Run).Resume},
	{(*Run).Partition, (*Run).Reconnect},
	{func(r *Run, m Members) { r.Block(m, r.All()) }, (*Run).Reconnect},
	{func(r *Run, m Members) { r.Block(r.All(), m) }, (*Run).Reconnect},
	{func(r *Run, m Members) { r.Skew(m, r.Between(-time.Minute, time.Minute)) }, func(r *Run, m Members) { r.Skew(m, 0) }},
	{(*Run).Kill, spoiled((*Run).Wipe)},
	{(*Run).Kill, spoiled((*Run).Truncate)},
	{(*Run).Kill, spoiled((*Run).Garble)},
}

func spoiled(spoil func(*Run, Members, Part)) func(*Run, Members) {
	return func(r *Run, m Members) {
		spoil(r, m, DataOnly)
		r.Restart(m)
	}
}

var mixture = Scenario{Name: "mixture", Summary: "waves of random faults, each on f new victims, in changing weather", Setup: (*Run).Wire, Play: func(r *Run) {
	for end := time.Now().Add(max(90*time.Second, 2*r.Span())); time.Now().Before(end); {
		r.Victims = r.Pick(r.F, r.All())
		r.SetWeather(harness.Weather{Delay: r.Between(0, regions.Delay), Jitter: r.Between(0, regions.Jitter), Loss: r.Rand.Float64() * regions.Loss})
		parts := 1 + r.Rand.IntN(min(r.F, 4))
		var chosen []ailment
		for part := range parts {
			if time.Until(r.Start(r.NextHeight())) < 10*time.Second && r.Rand.IntN(2) == 0 {
				r.MidBlock()
			} else {
				r.AnyMoment()
			}
			chosen = append(chosen, ailments[r.Rand.IntN(len(ailments))])
			chosen[part].inflict(r, r.Victims.Part(part, parts))
		}
		for _, part := range r.Rand.Perm(parts) {
			r.Wait(r.Between(0, 8*time.Second))
			chosen[part].cure(r, r.Victims.Part(part, parts))
		}
		r.ExpectServing(r.Victims, RejoinEmpty)
		// A member is faulty until it is back in touch with all the others.
		r.ExpectLinked(r.Victims)
	}
	r.ExpectBlock(r.NextHeight()-1, r.All())
}}
