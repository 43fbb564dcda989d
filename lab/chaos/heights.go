package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// A split deals the victims out as the first makers and the first proposers of a height.
type split func(victims Members) (makers, proposers Members)

func asMakers(m Members) (_, _ Members)    { return m, nil }
func asProposers(m Members) (_, _ Members) { return nil, m }

// asBoth is the slowest split: one maker wastes the longest wave, and each of the others a turn.
func asBoth(m Members) (_, _ Members) { return m[:1], m[1:] }

// alternating gives them every second turn.
func alternating(m Members) (_, proposers Members) {
	for _, i := range m {
		proposers = append(proposers, i, harness.Anybody)
	}
	return nil, proposers
}

// putFirst rigs the order for the victims, with one split after another from the
// first full height on. It is for Setup, and has the lab build every member.
func (r *Run) putFirst(splits ...split) { r.rig(uint64(len(splits)), 1, splits) }

// keepFirst is putFirst for an attack that wastes every turn. If the worst height far outlasts
// a block, no beacon could bear one at every height, and so two blocks' time is left between them.
func (r *Run) keepFirst(splits ...split) {
	apart := uint64(1)
	if r.WorstHeight() > r.Span()*5/4 {
		apart = 2 + uint64((r.WorstHeight()+r.Span()-1)/r.Span())
	}
	r.rig(apart*uint64(len(splits)), apart, splits)
}

func (r *Run) rig(every, apart uint64, splits []split) {
	r.Build(r.All())
	first := r.Victims
	if run := harness.InARow(r.Schedule); r.F > run {
		first = first[:min(run, len(first))]
	}
	for k, split := range splits {
		rigging := harness.Rigging{Height: r.firstFullHeight() + uint64(k)*apart, Every: every}
		rigging.Makers, rigging.Proposers = split(first)
		r.conditions.Riggings = append(r.conditions.Riggings, rigging)
	}
}

// votesDue returns when the votes on a height begin, if its first maker is sound.
func (r *Run) votesDue(height uint64) time.Time {
	return r.Start(height).Add((r.Spread() + r.Period()).Truncate(r.Period()) + r.Period()/4)
}

// The moments within a height are found on members' disks. A member writes there before it
// speaks, and a look costs so little that the few milliseconds of a vote are not missed.

func (r *Run) heights(i int) heightdir.Dir { return heightdir.Beside(r.Net.Members[i].Keys) }

func (r *Run) holds(i int, height uint64, prefix string) bool {
	files, _ := r.heights(i).All(height, prefix) // its disk may have been made to fail
	return len(files) > 0
}

// votesCast returns 2 if a member has precommitted at the height, 1 if it has only prevoted, and else 0.
// A prevote is not saved in the record, but the engine writes its log out just before its first vote.
func (r *Run) votesCast(i int, height uint64) int {
	held, _ := signstate.Load(keyfolder.RecordPath(r.Net.Members[i].Keys)) // without one, it has cast none
	log, err := os.Stat(filepath.Join(string(r.heights(i)), fmt.Sprint(height), heightdir.LogName))
	switch {
	case held.Last.Height == height && held.Last.Step == signstate.Precommit:
		return 2
	case held.Last.Height == height && err == nil && log.Size() > 0:
		return 1
	}
	return 0
}

// lastDecision returns the height and the turn of the newest decision that a member knows.
func (r *Run) lastDecision(i int) signstate.Position {
	data, _ := os.ReadFile(filepath.Join(string(r.heights(i)), "commit"))
	m, _ := wire.Parse(data)
	if commit, ok := m.(*wire.Quorum); ok && len(commit.Votes) > 0 {
		return commit.Votes[0].Position
	}
	return signstate.Position{}
}

// noteTurn notes in which turn a height was decided, if that is a member's newest decision.
func (r *Run) noteTurn(i int, height uint64) {
	if _, noted := r.turns[height]; noted {
		return
	}
	if decision := r.lastDecision(i); decision.Height == height {
		r.turns[height] = int(decision.Turn)
		r.Logf("height %d was decided in turn %d", height, decision.Turn)
	}
}

// awaitMoment waits until a height has come so far, and reports whether a member has yet to decide it.
func (r *Run) awaitMoment(watched int, height uint64, reached func() bool) (open bool) {
	r.Wait(time.Until(r.Start(height)))
	deadline := time.Now().Add(2 * r.WorstHeight()) // the height before may still be open
	for r.lastDecision(watched).Height < height {
		if reached() {
			return true
		}
		if time.Now().After(deadline) {
			r.Fatalf("height %d did not come in time", height)
		}
		r.Wait(500 * time.Microsecond)
	}
	return false
}

// strike aims at one height after another until the moment is not missed, as it can be on a busy machine.
func (r *Run) strike(aim func(watched int) (height uint64, moment string)) uint64 {
	const tries = 6
	for range tries {
		watched := r.Pick(1, r.fit().Without(r.Victims))[0]
		height, moment := aim(watched)
		if moment != "" {
			r.Logf("height %d is undecided at member %d, which %s", height, watched, moment)
			return height
		}
		r.Logf("missed the middle of height %d", height)
	}
	r.Fatalf("the middle of %d blocks in a row was missed", tries)
	return 0
}

// MidBlock waits for a moment at which members are voting on the next height, and returns that
// height. With [Config.AtMake] it waits for the block's journey instead.
func (r *Run) MidBlock() uint64 {
	if r.config.AtMake {
		return r.MidMake(nil)
	}
	return r.strike(func(watched int) (uint64, string) {
		height, votes := r.NextHeight(), r.Rand.IntN(3)
		linger := r.Between(0, r.busy()+r.conditions.Delay)
		var since time.Time
		// It lingers after the chosen vote, but not beyond the last.
		open := r.awaitMoment(watched, height, func() bool {
			cast := r.votesCast(watched, height)
			if since.IsZero() && cast >= votes && r.holds(watched, height, "value-") {
				since = time.Now()
			}
			return cast == 2 || !since.IsZero() && time.Since(since) >= linger
		})
		if !open {
			return height, ""
		}
		return height, fmt.Sprintf("has a value and has cast %d votes", r.votesCast(watched, height))
	})
}

// MidMake waits for a moment at which the next height's block is being sent, or one time in three
// vouched for, and returns that height. To name its maker, the lab must have built every member.
func (r *Run) MidMake(maker Members) uint64 {
	return r.strike(func(watched int) (uint64, string) {
		height := r.NextHeight()
		if maker != nil {
			if time.Until(r.Start(height)) < time.Second { // all must learn of the rigging first
				height++
			}
			r.conditions.Riggings = append(r.conditions.Riggings, harness.Rigging{Height: height, Makers: maker})
			r.apply()
		}
		// The maker sends to members in random order, and writes its roll once it has their tokens.
		waiting, count := r.fit(), 1+r.Rand.IntN(len(r.fit()))
		if r.Rand.IntN(3) == 0 {
			count = len(waiting)
		}
		rest := len(waiting) - count
		open := r.awaitMoment(watched, height, func() bool {
			waiting = slices.DeleteFunc(waiting, func(i int) bool { return r.holds(i, height, "block-") })
			return len(waiting) <= rest
		})
		r.Wait(r.Between(0, 2*r.conditions.Delay+5*time.Millisecond))
		if !open || r.holds(watched, height, "value-") {
			return height, ""
		}
		return height, fmt.Sprintf("has no value yet; %d members have checked the block", count)
	})
}
