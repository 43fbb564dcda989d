package chaos

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
	"tallyglass.example/tallyglass/lab/check/history"
)

var drawScenarios = []Scenario{
	{
		Name: "draws", Mirrors: 3, Changing: true, Spreads: true,
		Summary: "with no fault, plans are confirmed within two blocks, across a handover too, and one of 200 rivals counts",
		Setup: func(r *Run) {
			r.changes.spare = r.Newcomers(r.swapped())
			r.FeedMirrors(r.changes.spare[:1])
		},
		Play: registerInPeace,
	},
	{
		Name: "draws-handover", Mirrors: 3, Changing: true,
		Summary: "f members press second plans for every ID, before a handover and after it",
		Setup: func(r *Run) {
			r.changes.spare = r.Newcomers(r.swapped())
			r.Corrupt(r.Victims, "second-claims")
			r.FeedMirrors(r.changes.spare[:1])
		},
		Play: func(r *Run) { registerThrough(r, handOver) },
	},
	{
		Name: "draws-silent", Mirrors: 3,
		Summary: "no block passes a plan over while f members stand still, and then while they are dead",
		Setup: func(r *Run) {
			lowest(r)
			for _, p := range r.Net.Mirrors {
				p.KeepUpstreams(r.F + 1) // so that the first is left with one
			}
		},
		Play: func(r *Run) {
			fallSilent(r, r.Pause)
			r.Resume(r.Victims)
			fallSilent(r, r.Kill)
		},
	},
	{
		Name: "draws-censors", Mirrors: 3, Spreads: true,
		Summary: "f members drop, censor, forge and crowd out plans while strangers flood the mirrors; all listed plans are confirmed",
		Setup:   riggedForCensors, Play: registerPastCensors,
	},
	{
		Name: "draws-crashes", Mirrors: 3,
		Summary: "f members press second plans for every ID, while all lose power, and then halt",
		Setup: func(r *Run) {
			r.Corrupt(r.Victims, "second-claims")
			r.Mount(r.All())
			r.mountMirrors()
		},
		Play: func(r *Run) { registerThrough(r, cutAllPower, haltAwhile) },
	},
	{
		Name: "draws-wipes", Mirrors: 3,
		Summary: "the same, while all others and the mirrors lose their disks in turn, and then all are restored from the mirrors",
		Setup:   func(r *Run) { r.Corrupt(r.Victims, "second-claims") },
		Play:    func(r *Run) { registerThrough(r, wipeInWaves, restoreAll) },
	},
	crookedTickets,
}

const (
	rivalPlans = 200
	// censoredSkips allows for two blocks in three that colluders make, and for a plan that is handed only to colluders
	// six times running. That has a chance of about 2 in a million at 120 members, and none at 7.
	censoredSkips = 8
	// floodConnections send the mirrors bad requests and look-ups.
	floodConnections = 30
)

func registerInPeace(r *Run) {
	r.ExpectRegistering(0)
	contested := r.plans.Rivals(r.reading, rivalPlans)
	newcomers := r.changes.spare
	r.Begin(newcomers)
	leavers := r.Pick(len(newcomers), r.sound().Without(r.everybody()[:r.F+1]))
	requests := append(r.Renew(r.Pick(1, r.near(r.sound().Without(leavers)))), r.Move(spec.Motion{}, leavers, newcomers))
	r.ExpectInForce(requests, 1)
	r.ExpectLastCommittee()
	r.expectAllConfirmed()
	r.expectOneResult(contested)
}

// fallSilent lets one block skip a plan that is sent as the victims fall silent, since both members that
// hold it may be among them. After four periods a mirror has seen who is left, and no block may.
func fallSilent(r *Run, fault func(Members)) {
	atOnce := history.Claim{Duty: history.Registers, From: time.Now(), Skips: 1}
	r.plans.Rivals(r.reading, 2)
	fault(r.Victims)
	r.Wait(4 * r.Period())
	r.expectPlansFor(2, 0)
	atOnce.To = time.Now()
	r.history.AddClaim(atOnce)
}

// riggedForCensors has a colluder make one block with no honest plan in it. The next is made by one that forges, with
// others behind it, and only the third by an honest member.
func riggedForCensors(r *Run) {
	r.Build(r.All())
	r.Corrupt(r.Victims, "draw-censors")
	forgers, censors := r.near(r.Victims.Part(0, 2)), r.near(r.Victims.Part(1, 2)) // whose deeds the script can see
	if len(forgers) == 0 || len(censors) == 0 {
		r.Fatalf("too few of the colluders are on this host; give it more members, or use at least 7")
	}
	for k, makers := range []Members{censors[:1], slices.Concat(forgers[:1], censors[:min(3, len(censors))]), r.Others()[:1]} {
		rigging := harness.Rigging{Height: r.firstFullHeight() + uint64(k), Every: 3, Makers: makers}
		r.conditions.Riggings = append(r.conditions.Riggings, rigging)
	}
}

func registerPastCensors(r *Run) {
	var urls []string
	for _, p := range r.Net.Mirrors {
		urls = append(urls, p.URL)
	}
	var flooding sync.WaitGroup
	var flood *organisers.Flood
	ctx, stop := context.WithCancel(r.reading)
	defer stop()
	flooding.Go(func() { flood = organisers.RunFlood(ctx, r.Net.Chain, urls, floodConnections) })
	r.Wait(time.Until(r.Due(byzantine.Onset)))
	contested := r.plans.Rivals(r.reading, rivalPlans)
	r.expectPlansFor(6, censoredSkips)
	r.expectAllConfirmed()
	stop()
	flooding.Wait()
	flood.Count(r.ctx)
	r.Notef("the flood: %v", flood)
	r.expectOneResult(contested)
	r.expectDeeds(r.Victims, "Offer", byzantine.DroppedClaim, byzantine.CensoredBlock, byzantine.ForgedBlock, byzantine.SecondClaim)
}

// registerThrough has plans confirmed before each fault, so that there are some to lose, and owed at once after it.
func registerThrough(r *Run, faults ...func(*Run)) {
	contested := r.plans.Rivals(r.reading, rivalPlans)
	r.expectPlansFor(2, 0)
	for _, fault := range faults {
		fault(r)
		r.expectPlansFor(1, 0)
	}
	r.expectAllConfirmed()
	r.expectOneResult(contested)
	r.expectDeeds(r.Victims, byzantine.SecondClaim)
}

// cutAllPower takes the mirrors too. One of them and one member must then each find every plan alone.
func cutAllPower(r *Run) {
	sealed := r.Sealed()
	r.MidBlock()
	r.Lapse()
	confirmed, member, mirror := r.history.Registered(), r.Pick(1, r.Others()), r.Net.Mirrors[0]
	r.expectShown(confirmed, r.Net.Members[member[0]], mirror)
	r.must(r.Volume().Fail())
	r.Logf("cut the power")
	r.Kill(r.All())
	r.restartMirrors(func() { r.must(r.Volume().Remount()) })
	r.awaitPlans(history.Reader.LookUpAlone, confirmed, mirror)
	r.ExpectRecovery(sealed, func() {
		r.Restart(member)
		r.awaitPlans(history.Reader.LookUpAlone, confirmed, r.Net.Members[member[0]])
		r.Restart(r.All().Without(member))
	})
}

// haltAwhile lasts until the rounds of the blocks that could not be made are overdue. Plans that are sent
// meanwhile have closed long before their blocks, and those must still decide them blindly.
func haltAwhile(r *Run) {
	r.AnyMoment()
	r.Lapse()
	stopped := r.Pick(r.F+1, r.Others())
	r.Pause(stopped)
	r.ExpectHalt(r.Span())
	r.ExpectRecovery(r.Sealed(), func() { r.Resume(stopped) })
}

// handOver is no fault, so plans stay owed throughout. The newcomers must show those from before their time.
func handOver(r *Run) {
	confirmed, newcomers := r.history.Registered(), r.changes.spare
	r.Begin(newcomers)
	leavers := r.Pick(len(newcomers), r.Others().Without(newcomers))
	r.ExpectInForce([]request{r.Move(spec.Motion{}, leavers, newcomers)}, 2)
	r.ExpectLastCommittee()
	for _, i := range newcomers {
		r.expectShown(confirmed, r.Net.Members[i])
	}
}

func wipeInWaves(r *Run) {
	for wave := range slices.Chunk(r.Others(), r.F) {
		confirmed := r.history.Registered()
		lose(DataOnly)(r, wave, 0)
		r.ExpectServing(wave, RejoinEmpty)
		for _, i := range wave {
			r.expectShown(confirmed, r.Net.Members[i])
		}
	}
	confirmed := r.history.Registered()
	r.Lapse()
	r.restartMirrors(func() {
		for _, p := range r.Net.Mirrors {
			r.must(os.RemoveAll(p.Dir))
		}
	})
	r.expectShown(confirmed, r.Net.Mirrors...)
	r.AnyMoment()
	r.calm = time.Now()
}

func restoreAll(r *Run) {
	r.awaitCopiedBlock()
	loseEverywhere(r, DataOnly, func() { r.Restore(r.All()) })
}

// expectShown waits until each server shows a plan for each ID.
func (r *Run) expectShown(ids []string, servers ...*devnet.Process) {
	r.awaitPlans(history.Reader.LookUp, ids, servers...)
}

type lookUp func(r history.Reader, ctx context.Context, id string) (registered bool)

func (r *Run) awaitPlans(finds lookUp, ids []string, servers ...*devnet.Process) {
	deadline := time.Now().Add(RejoinEmpty)
	for _, p := range servers {
		for _, id := range ids {
			r.await("the plan of "+id+" at "+p.Name, deadline, func() bool { return finds(r.reader(p), r.ctx, id) })
		}
	}
}

// expectOneResult has an entrant look a draw up at each mirror, with the shipped command. It may have yet to be drawn.
func (r *Run) expectOneResult(id string) {
	r.expectShown([]string{id}, r.Net.Mirrors...)
	var plans []string
	for _, p := range r.Net.Mirrors {
		said, err := r.operate("draw", "find", "--url", p.URL, "--chain", r.Net.Chain.Hash().String(), id)
		r.must(err)
		plans = append(plans, regexp.MustCompile(`(?m)^plan +\w+$`).FindString(said))
	}
	if plans = slices.Compact(plans); len(plans) > 1 || plans[0] == "" {
		r.Fatalf("the mirrors do not name one plan for %s: %q", id, plans)
	}
	r.Notef("of %d rivals for %s, every mirror names the plan %s", rivalPlans, id, strings.Fields(plans[0])[1])
}
