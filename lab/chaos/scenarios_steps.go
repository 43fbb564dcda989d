package chaos

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/check/history"
)

// Each of these scenarios has one kind of fault strike at every step of a handover. Its
// victims are the f members whose keys change, since they have the most to lose.
func stepScenarios() []Scenario {
	return []Scenario{
		atEachStep("handover-power", "every member loses power", cutPower, func(r *Run) { r.Mount(r.everybody()) }),
		atEachStep("handover-split", "the network splits in two, and f stay cut off,", splitInTwo, anywhere),
		withCards(atEachStep("handover-wipe", "f members lose their disks", lose(DataOnly), anywhere)),
		withCards(atEachStep("handover-amnesia", "f members lose their disks and signing records", lose(WithRecord),
			anywhere)),
	}
}

// withCards makes newcomers' cards as "keygen --join" does, so that the others learn their addresses.
// An emptied member needs f + 1 peers that it can call, and by the last handover its list may have only f left.
func withCards(s Scenario) Scenario {
	setup := s.Setup
	s.Setup = func(r *Run) {
		r.changes.onCards = r.Net.Chain.Hash()
		setup(r)
	}
	return s
}

// A blow is a fault and its repair. sealed is what [Run.Sealed] gave a little before.
type blow func(r *Run, victims Members, sealed uint64)

// A step waits for a moment in one of the two heights that hold a change, and reports whether it was in time.
type step struct {
	name  string
	after uint64 // 0 for the height of the notice, and 1 for that of the handover
	wait  func(r *Run, watched int, height uint64) bool
}

var steps = []step{
	{"the requests are pending", 0, func(r *Run, watched int, height uint64) bool {
		r.Wait(r.Between(time.Second, 2*time.Second)) // members look for them once a second
		return !r.holds(watched, height, "block-")
	}},
	{"the notice is certified, and not carried out", 0, awaitCertified},
	{"the block is vouched for", 1, func(r *Run, watched int, height uint64) bool {
		open := r.awaitMoment(watched, height, func() bool { return r.holds(watched, height, "value-") })
		return open && r.holdsChanges(watched, height)
	}},
	{"the block is decided", 1, func(r *Run, watched int, height uint64) bool {
		r.awaitMoment(watched, height, func() bool { return false })
		return r.holdsChanges(watched, height) // the files go when it is certified
	}},
	{"the block is certified, and not sealed", 1, awaitCertified},
}

func awaitCertified(r *Run, watched int, height uint64) bool {
	r.awaitMoment(watched, height, func() bool { return r.holds(watched, height, "value-") })
	changes := r.holdsChanges(watched, height)
	for deadline := time.Now().Add(r.heightLimit()); r.holds(watched, height, "block-"); r.Wait(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("height %d did not come in time", height)
		}
	}
	return changes
}

// misses is how many moments may be missed in a run, as they can be on a busy machine.
const misses = 3

func atEachStep(name, summary string, strike blow, place func(*Run)) Scenario {
	return Scenario{Name: name, Summary: summary + " at each step of a handover", Changing: true, Setup: func(r *Run) {
		r.changes.spare = r.Newcomers((len(steps) + misses) * r.swapped())
		r.FeedMirrors(r.changes.spare[:r.swapped()])
		r.Wire()
		place(r)
	}, Play: func(r *Run) {
		r.SetWeather(regions) // so that each step lasts long enough to be hit
		missed := 0
		for _, s := range steps {
			for !r.strikeAt(s, strike) {
				if missed++; missed > misses {
					r.Fatalf("%d moments were missed", missed)
				}
			}
		}
		// The later steps come minutes after, so they are those of whichever handover reaches them next.
		r.strikeAround("the old committee opens its last round, and the new its first", 0, strike)
		r.strikeAround("old keys are erased", member.EraseAfter, strike)
		r.plans.end()
		r.ExpectLastCommittee()
		r.expectErasedBy(r.RoundAt(time.Now()))
	}}
}

// swapped is how many seats change hands in each of these handovers. The rest of f renew.
func (r *Run) swapped() int { return max(1, r.F/4) }

func (r *Run) holdsChanges(i int, height uint64) bool {
	blocks, _ := r.heights(i).All(height, "block-") // its disk may have been made to fail
	return slices.ContainsFunc(blocks, func(data []byte) bool {
		b, err := agree.ParseBlock(r.committee(), height, data)
		return err == nil && len(b.Changes) > 0
	})
}

// strikeAt makes a handover, and strikes at one step of it. If that is missed, the handover is left in peace.
func (r *Run) strikeAt(s step, strike blow) (hit bool) {
	joining := r.changes.spare[:r.swapped()]
	r.changes.spare = r.changes.spare[r.swapped():]
	r.Begin(joining)
	// The mirrors' upstreams stay, or the faults would leave them none.
	leaving := r.Pick(len(joining), r.sound().Without(r.everybody()[:r.F+1], r.feeding))
	renewing := r.Pick(r.F-len(joining), slices.DeleteFunc(r.sound().Without(leaving), func(i int) bool {
		return r.seatOf(i).Version.Level == spec.MaxLevel
	}))
	watched := r.Pick(1, r.sound().Without(leaving, renewing))[0]
	height := r.clearOfHeights()
	sealed := r.Sealed()
	requests := append(r.Renew(renewing), r.Move(spec.Motion{}, leaving, joining))
	victims := slices.Concat(renewing, joining)
	if s.after > 0 {
		r.ExpectBlock(height, Members{watched})
		height += s.after
	}
	if hit = s.wait(r, watched, height); hit {
		r.Logf("height %d, at member %d: %s", height, watched, s.name)
		strike(r, victims, sealed)
	} else {
		r.Logf("missed the moment at which %s", s.name)
	}
	r.ExpectInForce(requests, 1)
	r.expectBack(victims)
	return hit
}

// strikeAround strikes as the round falls due that lies so many after some committee's last.
func (r *Run) strikeAround(moment string, rounds uint64, strike blow) {
	for {
		for _, c := range r.Net.Chain.Committees()[1:] {
			round := c.FirstRound(c.Since) - 1 + rounds
			if time.Until(r.Due(round)) < 2*time.Second {
				continue
			}
			var victims Members
			for _, old := range r.changes.retired {
				if old.eraseAt == c.FirstRound(c.Since)-1+member.EraseAfter {
					victims = append(victims, old.machine)
				}
			}
			r.Wait(time.Until(r.Due(round)) - time.Second)
			sealed := r.Sealed()
			r.Wait(time.Until(r.Due(round)) + r.Between(0, max(r.Period(), time.Second)))
			r.Logf("round %d: %s", round, moment)
			victims = victims.Without(r.everybody().Without(r.All()))
			strike(r, victims, sealed)
			r.expectBack(victims.Without(r.everybody().Without(r.seated())))
			return
		}
		r.ExpectInForce(r.Renew(r.Pick(1, r.unrenewed())), 1) // every handover is past that moment
	}
}

func (r *Run) unrenewed() Members {
	return slices.DeleteFunc(r.sound(), func(i int) bool { return r.seatOf(i).Version.Level > 0 })
}

// expectBack waits until members count as sound again, which they do once they vote.
// Unless there are colluders, every block owes the organisers their plans as soon as those members serve.
func (r *Run) expectBack(m Members) {
	r.ExpectServing(m, RejoinEmpty)
	if len(r.Honest()) == len(r.All()) {
		r.ExpectRegistering(0)
	}
	r.ExpectVoting(m)
}

func cutPower(r *Run, _ Members, sealed uint64) {
	all := r.All()
	r.Lapse()
	r.must(r.Volume().Fail())
	r.Logf("cut the power")
	r.Kill(all)
	r.must(r.Volume().Remount())
	r.ExpectRecovery(sealed, func() { r.Restart(all) })
}

// splitInTwo leaves no side a quorum. Then all but the victims are joined, and go on without them.
func splitInTwo(r *Run, victims Members, sealed uint64) {
	r.Lapse()
	r.Partition(r.halfOfEachCommittee())
	from := time.Now().Add(r.conditions.Delay + r.conditions.Jitter + r.config.Network.LongestDelay())
	r.Wait(5 * time.Second)
	r.history.AddClaim(history.Claim{Duty: history.Halted, From: from, To: time.Now()})
	r.setLinks(victims, r.All(), 1)
	r.setLinks(r.All(), victims, 1)
	r.ExpectRecovery(sealed, func() { r.Join(r.All().Without(victims)) })
	r.Wait(min(r.Span(), 24*r.Period())) // a leaver must be back before its links are closed
	r.Heal()
}

// halfOfEachCommittee draws halves until neither has a quorum of any committee with rounds to open.
func (r *Run) halfOfEachCommittee() Members {
	for {
		side := r.Pick(len(r.All())/2, r.All())
		if !slices.ContainsFunc(r.Net.Chain.Committees(), func(c *spec.Committee) bool {
			outside := len(r.seatedIn(c).Without(side))
			return max(outside, c.Size()-outside) >= c.Quorum() && r.isLive(c)
		}) {
			return side
		}
	}
}

func (r *Run) isLive(c *spec.Committee) bool { return schedule.LastRound(c) >= r.history.Newest() }

func lose(part Part) blow {
	return func(r *Run, victims Members, _ uint64) {
		r.Kill(victims)
		r.Wipe(victims, part)
		r.Restart(victims)
	}
}
