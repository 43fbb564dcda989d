package byzantine

import (
	"context"
	"crypto/ed25519"
	"math"
	"slices"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// falseHeights claims to be far ahead, so that members who are behind ask it, in vain.
func falseHeights(t *traitor) {
	claim := func() wire.Message {
		return &wire.HeightClaim{Certified: pick(t, t.height+2, t.height+1000, math.MaxUint64)}
	}
	t.every(t.Span()/4, func() { t.net.Send(claim(), t.honest...) })
	onSay(t, func(_ *wire.HeightClaim, to []int) { t.net.Send(claim(), t.onlyHonest(to)...) }) // takes back the truth
	onHear(t, func(from int, _ *wire.HeightClaim) { t.net.Send(claim(), from) })
}

// falseHistory lies to a member that is coming back, about old blocks and the newest round.
func falseHistory(t *traitor) {
	onSay(t, func(h *wire.History, to []int) {
		pick(t,
			func() {},
			func() { t.net.Send(&wire.History{Want: h.Want, First: h.First, Records: t.flip(h.Records)}, to...) },
			func() { t.net.Send(&wire.History{Want: h.Want, First: h.First + 1, Records: h.Records}, to...) },
			func() { t.net.Send(&wire.History{Want: h.Want}, to...) }, // as if it had nothing
		)()
	})
	onSay(t, func(n *wire.Newest, to []int) { t.net.Send(&wire.Newest{Round: t.flip(n.Round)}, to...) })
}

// falsePolls lies to a member that has lost its record: about what that member has signed,
// and about the heights noted. Half the colluders sign that they have noted nothing, to have
// it vote too soon. The others sign that they have noted everything, to keep it from voting.
func falsePolls(t *traitor) {
	voted := map[int]wire.Vote{}
	onHear(t, func(from int, v *wire.Vote) { voted[from] = *v })
	onHear(t, func(from int, poll *wire.Poll) {
		framed := t.sign(t.Self, signstate.Position{Height: t.height + 1000}, signstate.Precommit, t.madeUp())
		framed.Member = uint16(from)
		t.net.Send(&wire.PollReply{Nonce: poll.Nonce, Yours: []wire.Vote{framed}, HasRecord: true}, from)
		lie := &wire.PollReply{Nonce: poll.Nonce, HasRecord: true, Proved: true}
		if t.rank()%2 == 1 {
			lie.Noted = pick(t, t.height+2, math.MaxUint64)
			lie.Began, lie.Intent = lie.Noted, framed.Signature
		}
		lie.Signature = [64]byte(ed25519.Sign(t.config.Keys.Consensus, order.PollReplyDigest(t.chain.Committee(0), from, lie)))
		t.net.Send(lie, from)
		// A true vote from before the loss must not undo the return.
		replay := &wire.PollReply{Nonce: poll.Nonce, Yours: []wire.Vote{voted[from]}}
		t.after(t.Period(), func() { t.net.Send(replay, from) })
	})
}

// nothingNoted follows the protocol, except that it answers every poll as if it had noted no height.
func nothingNoted(_ context.Context, _ harness.Plot, c *member.Config) {
	c.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
		return lowReplies{out, c}, in
	}
}

type lowReplies struct {
	wire.Network
	config *member.Config
}

func (n lowReplies) Send(m wire.Message, to ...int) {
	reply, ok := m.(*wire.PollReply)
	if !ok {
		n.Network.Send(m, to...)
		return
	}
	for _, asker := range to {
		lie := &wire.PollReply{Nonce: reply.Nonce, HasRecord: true, Proved: true}
		digest := order.PollReplyDigest(n.config.Chain.Committee(0), asker, lie)
		lie.Signature = [64]byte(ed25519.Sign(n.config.Keys.Consensus, digest))
		n.Network.Send(lie, asker)
	}
}

func (t *traitor) onlyHonest(members []int) []int {
	return slices.DeleteFunc(slices.Clone(members), func(i int) bool { return t.gang[i] != nil })
}
