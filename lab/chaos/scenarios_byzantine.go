package chaos

import (
	"math"
	"regexp"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	memberchanges "tallyglass.example/tallyglass/internal/member/changes"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// Each is named after its attacker in package byzantine, which has f members.
var byzantineScenarios = []Scenario{
	plot("bad-dealings", "deal wrongly, late, to some only, or differently to each, and cut their own turns short",
		leading(asMakers, asProposers), twoBlocks, "Dealings", "Proposal"),
	plot("cancelling", "keep silent, but for one whose valid dealing is made to cancel the honest ones",
		knowingTheMaker, noRefusals, "Dealings"),
	plot("bad-shares", "withhold their shares, and one more each round starts to send wrong ones",
		anywhere, everyLiar, "RevealedShares"),
	plot("early-shares", "publish their shares eight rounds early, and ask for the others'",
		anywhere, everyLiar, "RevealedShares"),
	plot("bad-signatures", "sign headers wrongly, or rightly for one member only", anywhere, twoBlocks, "Signatures"),
	plot("bad-proposals", "send invalid, thin and stale blocks, and propose and vote for such values",
		leading(asMakers, asProposers), twoBlocks, "Candidate", "Proposal"),
	plot("different-blocks", "send members different blocks, and flood what follows",
		leading(asMakers, asBoth), twoBlocks, "Candidate", "Quorum"),
	plot("bad-pieces", "make pieces that do not agree, and withhold, spoil and forge those that they should relay",
		leading(asMakers, asMakers), blameOnlyThem, "MakersPiece", byzantine.GotRelayed, byzantine.ForgedPiece),
	plot("unsigned-tokens", "get onto honest makers' rolls, and never sign one",
		leading(asMakers, asProposers), twoBlocks, "Checked"),
	plot("changing-tokens", "give honest makers a new token faster than they write rolls",
		leading(asMakers, asProposers), twoBlocks, "Checked"),
	plot("wrong-vouches", "vouch at once, and wrongly", leading(asMakers, asProposers), twoBlocks, "Vouch"),
	plot("false-rolls", "ask for vouches on rolls with stale tokens or none, and on true ones without end",
		leading(asMakers, asMakers), twoBlocks, "Roll"),
	plot("wrong-blocks", "have a block decided that few hold, and give wrong ones to those who fetch it",
		unaided(leading(asMakers, asMakers)), until("Block"), "Block"),
	plot("hidden-voucher", "show a voucher to one member, just as an honest maker needs its vouch",
		leading(asMakers, asBoth), firstHonestTurn(twoBlocks), byzantine.HidVoucher),
	plot("double-votes", "vote every way at once, and forge votes and quorums", anywhere, twoBlocks, "Vote"),
	plot("split-brain", "give two sides two valid blocks, and lie to the side that is left behind",
		leading(asBoth, asBoth), twoBlocks, byzantine.ProposedTwoBlocks),
	plot("hidden-polka", "lock members on values that the next proposer has not heard of",
		leading(alternating, alternating), until(byzantine.ShowedPolka), byzantine.ShowedPolka),
	plot("hurried", "hold every second turn, and hurry just enough members into the honest one",
		leading(alternating, alternating), firstHonestTurn(twoBlocks), "Proposal", "Vote"),
	plot("just-in-time", "propose one after another, as slowly as can be, for two lookaheads",
		recurring(asProposers, asBoth), firstHonestTurn(twoLookaheads), "Proposal"),
	plot("worst-order", "come first, try to hide a voucher, propose slowly, hurry members and flood them, for two lookaheads",
		recurring(asBoth), byTheirMaker(firstHonestTurn(twoLookaheads), "Candidate", "WantHistory"), "Proposal"),
	plot("worst-flood", "do as in worst-order and in flood together",
		recurring(asBoth), byTheirMaker(firstHonestTurn(twoLookaheads), "Candidate", "WantHistory"), "Proposal", "Quorum"),
	plot("patient-maker", "do as in worst-order, but their maker asks for no history, so that it has a voucher to hide",
		recurring(asBoth), byTheirMaker(firstHonestTurn(twoLookaheads), "Candidate", "Poll"),
		byzantine.HidVoucher, "Proposal", "WantHistory"),
	plot("false-history", "lie about heights, blocks and rounds to a member that has lost its disk and record",
		unaided(anywhere), misleadOne, "PollReply"),
	plot("false-polls", "lie in the poll of a member that loses its record while it votes",
		anywhere, misleadVoter, "PollReply"),
	plot("flood", "send two members the costliest messages there are, when it hurts most", lowest, besiege, "Quorum"),
	plot("garbage", "send two members mutated messages, noise and idle connections", lowest, besiege, "Vote"),
	plot("everything", "propose just in time, hide vouchers, and deal, vouch, sign, share and claim wrongly",
		recurring(asProposers, asBoth), twoBlocks, "Proposal"),
}

// plot makes the scenario for an attacker. place chooses the colluders and their places, and play is
// what is expected of the others while they attack. Without each of the deeds, there was no attack.
func plot(name, summary string, place, play func(*Run), deeds ...string) Scenario {
	return Scenario{Name: name, Summary: "f colluders " + summary, Setup: func(r *Run) {
		place(r)
		r.Corrupt(r.Victims, name)
	}, Play: func(r *Run) {
		r.Wait(time.Until(r.Due(byzantine.Onset)))
		r.Logf("%v turn traitor", r.Victims)
		defer r.noteLag()
		r.ExpectSecrecy(func() { play(r) })
		for _, deed := range deeds {
			if !r.did(deed) {
				r.Fatalf("the attacker did not act: its deeds lack %q", deed)
			}
		}
	}}
}

func (r *Run) did(deed string) bool {
	return slices.ContainsFunc(r.Victims, func(i int) bool { return byzantine.Did(r.sentPath(i), deed) })
}

// byTheirMaker adds to a play the deeds of the one colluder that [asBoth] puts first among the makers.
func byTheirMaker(play func(*Run), deeds ...string) func(*Run) {
	return func(r *Run) {
		play(r)
		for _, deed := range deeds {
			if !byzantine.Did(r.sentPath(r.Victims[0]), deed) {
				r.Fatalf("the attacker did not act: its maker's deeds lack %q", deed)
			}
		}
	}
}

// Who the colluders are: drawn by the seed, or the lowest numbers, who dial all the others.
func anywhere(*Run) {}
func lowest(r *Run) { r.Victims = r.All()[:r.F] }

// knowingTheMaker has the lowest honest member make every block, since a cancelling dealing is aimed at one maker.
func knowingTheMaker(r *Run) {
	r.Build(r.All())
	r.conditions.Riggings = append(r.conditions.Riggings, harness.Rigging{Height: 1, Every: 1, Makers: r.Others()[:1]})
}

// leading puts the colluders first at consecutive heights, so only one of its splits may waste many turns.
// recurring puts them first as often as the schedule can bear that.
func leading(splits ...split) func(*Run)   { return func(r *Run) { r.putFirst(splits...) } }
func recurring(splits ...split) func(*Run) { return func(r *Run) { r.keepFirst(splits...) } }

// expectBlocks has the honest members certify each height in the time that the
// schedule allows, from the first under attack until the attack has lasted so long.
func (r *Run) expectBlocks(least uint64, d time.Duration) {
	first, end := r.firstFullHeight(), r.Due(byzantine.Onset).Add(d)
	var slowest time.Duration
	thinnest := math.Inf(1)
	for height := first; height < first+least || r.Start(height).Before(end); height++ {
		r.Wait(time.Until(r.Start(height)))
		began, sealed := time.Now(), r.FirstRound(r.FirstEpoch(height-1))
		r.ExpectBlock(height, r.Others())
		slowest, thinnest = max(slowest, time.Since(began)), min(thinnest, time.Until(r.Due(sealed)).Seconds())
	}
	r.Wait(time.Until(end))
	r.Notef("the slowest height took %.1f s (the schedule's worst is %.1f s), and sealed rounds fell to %.1f s ahead",
		slowest.Seconds(), r.WorstHeight().Seconds(), thinnest)
}

// twoBlocks covers an odd and an even height.
func twoBlocks(r *Run) { r.expectBlocks(2, 0) }

// blameOnlyThem also expects that no honest maker's block is refused.
func blameOnlyThem(r *Run) {
	twoBlocks(r)
	for _, i := range r.Others() {
		if name := r.Net.Members[i].Name; r.logged(regexp.MustCompile(`refused a block.* maker=` + name + ` `)) {
			r.Fatalf("a block of %s was refused", name)
		}
	}
	if !r.logged(regexp.MustCompile(`refused a block.* maker=`)) {
		r.Fatalf("no member rebuilt noise, so the attack showed nothing")
	}
}

// until goes on for up to twelve blocks, for a deed that needs some luck.
func until(deed string) func(*Run) {
	return func(r *Run) {
		twoBlocks(r)
		for more := range uint64(10) {
			if !r.did(deed) {
				r.ExpectBlock(r.firstFullHeight()+2+more, r.Others())
			}
		}
	}
}

// firstHonestTurn also has each rigged height decided in its first honest turn. No later, since
// the schedule counts on that, and at some height no sooner, or the attack wasted no turn.
// An attacker with only one value must win a race to waste a turn, so it gets up to ten more blocks, as in [until].
func firstHonestTurn(play func(*Run)) func(*Run) {
	return func(r *Run) {
		play(r)
		for more := 0; !r.checkTurns(); more++ {
			if more == 10 {
				r.Fatalf("the attack was too weak to show anything: at no height did it waste all its first turns")
			}
			next := r.firstFullHeight()
			for r.Start(next).Before(time.Now()) {
				next++
			}
			r.Wait(time.Until(r.Start(next)))
			r.ExpectBlock(next, r.Others())
		}
	}
}

// checkTurns fails if a rigged height was decided after its first honest turn.
// It reports whether the colluders have wasted all their first turns at one.
func (r *Run) checkTurns() (wasted bool) {
	for height, turn := range r.turns {
		rigging := r.conditions.RiggingAt(height)
		if rigging == nil {
			continue
		}
		honest := slices.Index(append(slices.Clone(rigging.Proposers), harness.Anybody), harness.Anybody)
		if turn > honest {
			r.Fatalf("height %d was decided in turn %d, though turn %d was honest", height, turn, honest)
		}
		wasted = wasted || turn == honest && turn > 0
	}
	return wasted
}

// noRefusals is for colluders that send no block, so that any block refused is an honest member's.
// The first block may have been gathered before the attack.
func noRefusals(r *Run) {
	r.expectBlocks(uint64(1+min(8, max(1, 4*time.Minute/r.Span()))), 0)
	if r.logged(regexp.MustCompile("refused a block")) {
		r.Fatalf("an honest maker's block was refused")
	}
}

func twoLookaheads(r *Run) { r.expectBlocks(3, 2*r.Lookahead()+r.Period()) }

// everyLiar lasts until each colluder has begun to lie, which one more does each round.
func everyLiar(r *Run) { r.Wait(time.Duration(r.F+10) * r.Period()) }

func misleadOne(r *Run) {
	one := r.Pick(1, r.Others())
	r.Wait(5 * r.Period())
	r.Kill(one)
	r.Wipe(one, WithRecord)
	r.Restart(one)
	r.ExpectServing(one, RejoinEmpty)
	r.ExpectVoting(one)
}

func misleadVoter(r *Run) {
	for range 2 {
		one := r.Pick(1, r.Others())
		height := r.MidBlock()
		r.Kill(one)
		r.Wipe(one, WithRecord)
		r.Restart(one)
		r.ExpectServing(one, RejoinEmpty)
		r.ExpectBlock(height, r.Others())
		r.ExpectVoting(one)
	}
}

// besiege is twoBlocks for floods. It also bounds what the targets hold, by what
// the queues allow: for each colluder a few of the largest messages, twice over for
// the garbage collector.
func besiege(r *Run) {
	const memory, files = "process_resident_memory_bytes", "process_open_fds"
	targets := byzantine.Targets(r.Honest())
	twoBlocks(r)
	usual := r.metrics(r.Honest()[0], memory, files)
	largest := member.MaxMessage(r.Net.Chain) - memberchanges.MaxMessage // the queues make no room for handovers
	for _, i := range targets {
		got := r.metrics(i, memory, files)
		r.Notef("%s holds %.0f MB and %.0f descriptors; a member that is left alone, %.0f MB and %.0f",
			r.Net.Members[i].Name, got[memory]/1e6, got[files], usual[memory]/1e6, usual[files])
		if got[memory] > usual[memory]+float64(100<<20+12*r.F*largest) || got[files] > usual[files]+float64(1000+4*r.Members) {
			r.Fatalf("%s holds more than its bounds allow", r.Net.Members[i].Name)
		}
	}
}

// noteLag reports the time from each round's due time until a reader had it, from
// the mirrors and from the members that were up throughout.
func (r *Run) noteLag() {
	last := r.RoundAt(time.Now()) - 1
	var lags []float64
	for i, p := range r.Net.All() {
		if i < r.Members && (r.states[i].dishonest || r.states[i].restarted) {
			continue
		}
		served := r.history.Deliveries(p.Name)
		for round := uint64(byzantine.Onset + 1); round <= last; round++ {
			if at, ok := served[round]; ok {
				lags = append(lags, at.Sub(r.Due(round)).Seconds())
			} else {
				lags = append(lags, math.Inf(1))
			}
		}
	}
	if slices.Sort(lags); len(lags) > 0 {
		r.Notef("lag under attack: p50 %.3f s, p99 %.3f s, max %.3f s, over %d deliveries", lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1], len(lags))
	}
}
