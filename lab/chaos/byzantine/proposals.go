package byzantine

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
)

// onTurn acts once in each of the traitor's turns, as the first honest member begins it.
// Its own node would be no guide, since that may have had a value for a long time.
func (t *traitor) onTurn(do func(at signstate.Position)) {
	var last signstate.Position
	begin := func(height uint64, turn uint32, wait time.Duration) {
		at, known := signstate.Position{Height: height, Turn: turn, Step: signstate.Propose}, t.at(height)
		if at.After(last) && known.shown != nil && known.order != nil && known.order.Proposer(turn) == t.Self {
			last = at
			t.after(wait, func() { do(at) })
		}
	}
	onHear(t, func(_ int, v *wire.Value) { begin(v.Height, 0, 0) })
	onHear(t, func(_ int, ticket *wire.Quorum) {
		if first := ticket.Votes[0]; first.Step == signstate.Precommit && len(ticket.Votes) >= t.chain.Quorum() {
			_, precommit := t.timeouts(first.Turn)
			begin(first.Height, first.Turn+1, precommit)
		}
	})
}

func (t *traitor) sign(colluder int, at signstate.Position, step signstate.Step, block wire.BlockID) wire.Vote {
	at.Step = step
	return t.committee.Sign(colluder, t.gang[colluder].Consensus, wire.Ballot{Position: at, Block: block})
}

func (t *traitor) proposal(at signstate.Position, value []byte) *wire.Proposal {
	return &wire.Proposal{Head: t.sign(t.Self, at, signstate.Propose, t.committee.BlockID(at.Height, value)), Value: value}
}

func (t *traitor) madeUp() wire.BlockID {
	return wire.BlockID{Hash: [32]byte(t.noise(32)), Name: [32]byte(t.noise(32))}
}

// allVote sends every colluder's vote.
func (t *traitor) allVote(at signstate.Position, step signstate.Step, block wire.BlockID, to []int) {
	for _, colluder := range t.Colluders {
		v := t.sign(colluder, at, step, block)
		t.net.Send(&v, to...)
	}
}

// back sends a proposal, and every colluder's votes for it.
func (t *traitor) back(p *wire.Proposal, to []int) {
	t.net.Send(p, to...)
	t.allVote(p.Head.Position, signstate.Prevote, p.Head.Block, to)
	t.allVote(p.Head.Position, signstate.Precommit, p.Head.Block, to)
}

// timeouts returns the waits of a turn.
func (t *traitor) timeouts(turn uint32) (propose, precommit time.Duration) {
	first, growth := t.Timeouts()
	return first.Propose + time.Duration(turn)*growth.Propose, first.Precommit + time.Duration(turn)*growth.Precommit
}

// justInTime makes each of its turns as long as a turn can be.
func justInTime(t *traitor) { t.onTurn(t.proposeLate) }

// proposeLate gives a few members a proposal just before their timeout. The rest wait
// theirs out, and since the prevotes differ, both other timeouts run in full too.
// A proposal spreads as members help each other, so without a second value only one gets it.
func (t *traitor) proposeLate(at signstate.Position) {
	propose, _ := t.timeouts(at.Turn)
	line, values, each := t.inLine(at.Height, at.Turn), t.values(at.Height), 1
	if len(values) > 1 {
		each = max(1, len(line)/8)
	}
	t.after(propose*8/10, func() {
		for k, value := range values {
			t.net.Send(t.proposal(at, value), line[k*each:][:each]...)
		}
	})
}

// proposeToFew lets just enough members prevote early, for the colluders to hurry on.
// Another gets a second value, if there is one, so that no polka comes by itself.
func (t *traitor) proposeToFew(at signstate.Position, line []int) {
	values := t.values(at.Height)
	t.net.Send(t.proposal(at, values[0]), line[:t.needed()]...)
	if len(values) > 1 {
		t.net.Send(t.proposal(at, values[1]), line[len(line)-1])
	}
}

// hurried makes its turn short for just enough members and long for the rest, the next
// proposer among them, in the hope that the honest turn is over for some before it begins.
func hurried(t *traitor) {
	t.onTurn(func(at signstate.Position) {
		if !t.honestTurn(at.Height, at.Turn+1) {
			t.proposeLate(at)
			return
		}
		line := t.inLine(at.Height, at.Turn)
		slices.Reverse(line)
		t.proposeToFew(at, line)
	})
	t.hurryFirstVoters(func(at signstate.Position, first []int) []int {
		if t.honestTurn(at.Height, at.Turn) || t.honestTurn(at.Height, at.Turn+1) {
			return first
		}
		return nil // that would only shorten a run of faulty turns
	})
}

// badProposals proposes what must not be decided, something else to each member, and all colluders vote for it.
func badProposals(t *traitor) {
	t.onTurn(func(at signstate.Position) {
		values := t.falseValues(at.Height, t.at(at.Height).shown)
		for k, i := range t.Rand.Perm(len(values)) {
			var to []int
			for place := k; place < len(t.honest); place += len(values) {
				to = append(to, t.honest[place])
			}
			t.back(t.proposal(at, values[i]), to)
		}
	})
	// And before there is any value, in the hope that members start to vote.
	onHear(t, func(maker int, want *wire.WantDealings) {
		for _, value := range t.falseValues(want.Height, t.forgedValue(want.Height)) {
			t.net.Send(&wire.Value{Height: want.Height, Value: value}, maker, pick(t, t.honest...))
		}
	})
}

// falseValues returns invalid values that are close to the given one.
func (t *traitor) falseValues(height uint64, value []byte) [][]byte {
	cut := len(value) - t.signers.Size()
	vouched, voucher := value[:cut], value[cut:]
	var sum curve.G1
	for _, k := range t.gang {
		sum.Add(&sum, new(k.Certificate.Sign(agree.VouchTag, vouched)))
	}
	thin := t.signers.Encode(t.Colluders, curve.AppendG1(nil, sum))
	values := [][]byte{
		slices.Concat(t.flip(vouched), voucher), slices.Concat(vouched, t.flip(voucher)), slices.Concat(vouched, thin),
		vouched, {0}, slices.Concat(value, []byte{0}), t.noise(len(value)), t.noise(5000), t.forgedValue(height),
	}
	if old := t.at(height - 1).shown; old != nil {
		values = append(values, old)
	}
	return values
}

// forgedValue is wrong only in its voucher's point, which costs the most to find.
func (t *traitor) forgedValue(height uint64) []byte {
	header := spec.Header{Chain: t.chain.Hash(), Epoch: t.FirstEpoch(height+1) - 1}
	voucher := t.signers.Encode(t.honest[:t.chain.Quorum()], curve.AppendG1(nil, pvss.H))
	return slices.Concat(agree.Vouched(header, t.madeUp().Hash), voucher)
}

// splitBrain tries for a fork. Two sides get two valid values, a colluder's block and an
// honest maker's, and every colluder's votes for theirs. The larger side can decide, and the
// colluders sign its headers for that side alone, so the smaller is left to find out by itself.
func splitBrain(t *traitor) {
	wasteChecks(t)
	t.onTurn(func(at signstate.Position) {
		values := t.values(at.Height)
		if len(values) == 1 {
			values = append(values, t.forgedValue(at.Height))
		} else if agree.Value(values[0]).Header() != agree.Value(values[1]).Header() {
			t.deeds.note(ProposedTwoBlocks)
		}
		t.back(t.proposal(at, values[1]), t.honest[t.needed():])
		t.back(t.proposal(at, values[0]), slices.Concat(t.honest[:t.needed()], t.Colluders))
	})
	onSay(t, func(s *wire.Signatures, _ []int) { t.net.Send(s, t.honest[:t.needed()]...) })
}
