package chaos

import (
	"slices"

	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/check/history"
)

// oldRelease has a member announce and send what a release without pieces would.
const oldRelease = "--max-protocol=1"

var upgrade = Scenario{Name: "upgrade", Summary: "every member upgrades in turn, and they switch from whole blocks to pieces", Setup: func(r *Run) {
	r.Build(r.All())
	for _, p := range r.Net.Members {
		p.Argv = append(p.Argv, oldRelease)
	}
}, Play: func(r *Run) {
	r.expectProtocol(r.All(), version.Whole)
	last := r.Pick(1, r.Others())
	turns := min(r.Members-1, 8) // one by one, unless they are many
	for turn := range turns {
		r.upgrade(r.All().Without(last).Part(turn, turns))
	}

	// A quorum has claimed the new protocol. Now f of it fall silent, and every block needs the last member.
	r.ExpectBlock(r.NextHeight(), r.All())
	r.Kill(r.Victims)
	needed := r.NextHeight()
	r.ExpectBlock(needed, r.Others())
	r.Restart(r.Victims)
	r.ExpectServing(r.Victims, RejoinPaused)
	r.expectProtocol(r.All(), version.Whole, r.Net.Members[last[0]].Name)

	r.upgrade(last)
	from := r.expectProtocol(r.All(), version.Pieces)
	if from <= needed+1 {
		r.Fatalf("protocol 2 is in force from height %d, though a member lacked it at height %d", from, needed)
	}
	r.ExpectBlock(max(from, r.NextHeight()), r.All())
	r.expectPieces(from)

	r.Kill(r.Victims)
	r.Wipe(r.Victims, DataOnly)
	r.Restart(r.Victims)
	r.ExpectServing(r.Victims, RejoinEmpty)
	r.expectProtocol(r.All(), version.Pieces)
}}

func (r *Run) upgrade(m Members) {
	r.AnyMoment()
	r.Kill(m)
	for _, i := range m {
		p := r.Net.Members[i]
		p.Argv = slices.DeleteFunc(p.Argv, func(arg string) bool { return arg == oldRelease })
	}
	r.Restart(m)
	r.ExpectServing(m, RejoinPaused)
}

// expectProtocol waits until the members' status names one switch to a protocol, and those for
// whom the next one waits. It returns the height from which that protocol is in force.
func (r *Run) expectProtocol(m Members, protocol version.Protocol, waitsFor ...string) (from uint64) {
	r.await("the expected protocol in every status", r.Start(r.NextHeight()+1).Add(r.WorstHeight()), func() bool {
		from = 0
		for _, i := range m {
			report, _ := statusOf(r.ctx, r.Net.Members[i]) // it may still be starting
			p := report.Protocol
			if p == nil || p.InForce != protocol || p.From == 0 || (from != 0 && p.From != from) || !slices.Equal(p.WaitsFor, waitsFor) {
				return false
			}
			from = p.From
		}
		return true
	})
	r.Logf("protocol %d is in force from height %d, and the next waits for %v", protocol, from, waitsFor)
	return from
}

// expectPieces demands that no member has sent pieces below a height, and that all have sent some since. Where a maker
// sends slowly, those who have the block before their own piece keep that as a spare, so only enough to rebuild it must.
func (r *Run) expectPieces(from uint64) {
	needed, senders := r.Members, 0
	if r.Spread() > r.Period() {
		needed = r.Net.Chain.Quorum() - r.F
	}
	for _, i := range r.All() {
		sent, err := harness.ReadSent(r.sentPath(i))
		r.must(err)
		sent = slices.DeleteFunc(sent, func(s history.Sent) bool { return s.Message != history.Piece || s.Member != i })
		if slices.ContainsFunc(sent, func(s history.Sent) bool { return s.Number < from }) {
			r.Fatalf("pieces are due from height %d, and member %d has sent %v", from, i, sent)
		}
		senders += min(1, len(sent))
	}
	if senders < needed {
		r.Fatalf("pieces are due from height %d, and %d members have sent some, where %d must", from, senders, needed)
	}
	r.Notef("%d members sent pieces, and none before height %d", senders, from)
}
