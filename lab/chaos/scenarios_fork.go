package chaos

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

var forkScenarios = []Scenario{
	{
		Name:    "amnesia-fork",
		Summary: "f colluders, f that were cut off and a few rebuilt from their keys try an old height again",
		Setup:   unaided(corruptLowest), Play: func(r *Run) { tryToFork(r, WithRecord) },
	},
	{
		Name:    "wiped-fork",
		Summary: "the same, but the few have kept their signing records",
		Setup:   unaided(corruptLowest), Play: func(r *Run) { tryToFork(r, DataOnly) },
	},
}

func corruptLowest(r *Run) {
	lowest(r)
	r.Wire()
	r.Build(r.All())
	r.Corrupt(r.Victims, "nothing-noted")
}

// tryToFork lets the colluders help to decide some heights, and then go back to a copy of their
// disks. They then vote again, and tell every poll that they have noted nothing.
// So the rebuilt members hear from exactly 2f others that the old height is untouched, which is one too few.
func tryToFork(r *Run, lost Part) {
	all, q := r.All(), r.Net.Chain.Quorum()
	colluders, cutOff, rebuilt, witnesses := all[:r.F], all[r.F:2*r.F], all[2*r.F:q], all[q:]

	contested := r.NextHeight() + 1
	// The second side must wait for a maker. Once it has a block, those cut off note
	// the height, and a poll that reaches them only then would be refused too easily.
	r.conditions.Riggings = append(r.conditions.Riggings, harness.Rigging{Height: contested, Makers: witnesses})
	r.apply()
	r.ExpectBlock(contested-1, all)
	r.Lapse() // the colluders count as faulty, and so do those cut off
	r.Partition(cutOff)
	r.Pause(colluders)
	r.Backup(colluders, WithRecord)
	r.Resume(colluders)

	// The first side publishes a round of the contested height, and stops between two heights.
	round, last := r.FirstRound(r.FirstEpoch(contested)), contested
	for ; r.history.Newest() < round; last++ {
		r.ExpectBlock(last, all.Without(cutOff))
	}
	last--
	r.Kill(slices.Concat(colluders, rebuilt))
	r.Rollback(colluders, WithRecord)
	r.forgeRecords(colluders)
	r.Wipe(rebuilt, lost)
	r.Partition(witnesses)
	r.Join(all[:q])
	r.Restart(slices.Concat(colluders, rebuilt))

	r.awaitEach("the chain up to the contested height", all[:q], time.Now().Add(RejoinEmpty),
		func(_ int, m map[string]float64) bool { return m[certified] >= float64(contested-1) })
	r.awaitEach("the colluders' right to vote", colluders, time.Now().Add(RejoinEmpty),
		func(_ int, m map[string]float64) bool { return m[voting] == 1 })
	r.Wait(30*time.Second + r.Lookahead()/2)
	r.expectNoSecondVote(rebuilt, last)
	if r.votesCast(cutOff[0], contested) == 0 {
		r.Fatalf("the attack was too weak to show anything: the second side never voted on height %d", contested)
	}

	// The honest members must then go on without the colluders.
	r.Kill(colluders)
	r.ExpectRecovery(0, r.Heal)
	r.ExpectServing(r.Honest(), RejoinEmpty)
	r.ExpectBlock(r.NextHeight(), r.Honest())
}

// forgeRecords lets colluders vote at any height. They run the honest program, which would not do so on an old disk.
func (r *Run) forgeRecords(colluders Members) {
	for _, i := range colluders {
		if err := (signstate.Record{Resumed: 1 << 62}).Save(keyfolder.RecordPath(r.Net.Members[i].Keys)); err != nil {
			r.Fatalf("%v", err)
		}
	}
}

// expectNoSecondVote fails if members that had voted up to a height have voted since their
// restart, or would if the colluders showed them more of the true chain.
func (r *Run) expectNoSecondVote(m Members, voted uint64) {
	for _, i := range m {
		p := r.Net.Members[i]
		held, err := signstate.Load(keyfolder.RecordPath(p.Keys))
		willing := !signstate.Lost(err) && max(held.Abstain, held.Last.Height) < voted
		says := r.metrics(i, votesSigned, voting) // without a record, it could vote from memory
		if willing || says[voting] > 0 || says[votesSigned] > 0 {
			r.Fatalf("%s had voted up to height %d, and votes again from %d", p.Name, voted, held.Abstain+1)
		}
	}
}
