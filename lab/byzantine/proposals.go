package byzantine

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/agree"
	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/record"
	"tallyglass.example/tallyglass/internal/wire"
)

// onTurn hands over the valid block that the node has gathered, once for each of its turns.
func (t *traitor) onTurn(do func(at record.Position, block []byte)) {
	var last record.Position
	onSay(t, func(p *wire.Proposal, _ []int) {
		if int(p.Head.Member) == t.Self && p.Block != nil && p.Head.After(last) {
			last = p.Head.Position
			// A preview would let the others check the block before their time runs.
			if at, early := last, time.Until(t.Start(last.Height)); early > 0 {
				t.after(early, func() { do(at, p.Block) })
			} else {
				do(at, p.Block)
			}
		}
	})
}

func (t *traitor) sign(colluder int, at record.Position, step record.Step, block wire.BlockID) wire.Vote {
	at.Step = step
	return t.committee.Sign(colluder, t.gang[colluder].Consensus, wire.Ballot{Position: at, Block: block})
}

func (t *traitor) proposal(at record.Position, block []byte) *wire.Proposal {
	return &wire.Proposal{Head: t.sign(t.Self, at, record.Propose, t.committee.BlockID(at.Height, block)), Block: block}
}

// decoy is a proposal whose block does not exist. A member that gets it
// first accepts no other in that turn.
func (t *traitor) decoy(at record.Position) *wire.Proposal {
	return &wire.Proposal{Head: t.sign(t.Self, at, record.Propose, t.madeUp())}
}

func (t *traitor) madeUp() wire.BlockID {
	return wire.BlockID{Hash: [32]byte(t.noise(32)), Name: [32]byte(t.noise(32))}
}

// allVote sends every colluder's vote.
func (t *traitor) allVote(at record.Position, step record.Step, block wire.BlockID, to []int) {
	for _, colluder := range t.Colluders {
		v := t.sign(colluder, at, step, block)
		t.net.Send(&v, to...)
	}
}

// inLine returns the honest members in the order of their next turns.
func (t *traitor) inLine(at record.Position) []int {
	first, _ := slices.BinarySearch(t.honest, t.Proposer(at.Height, int(at.Turn)+1))
	return slices.Concat(t.honest[first:], t.honest[:first])
}

// timeouts returns the waits of a turn.
func (t *traitor) timeouts(turn uint32) (propose, precommit time.Duration) {
	first, growth := t.Timeouts()
	return first.Propose + time.Duration(turn)*growth.Propose, first.Precommit + time.Duration(turn)*growth.Precommit
}

// justInTime makes its turn as long and as costly as a turn can be. A new valid
// block comes just before the timeout, so all must check it. One member has a
// decoy instead, so there is no polka, and both other timeouts run in full.
func justInTime(t *traitor) {
	// A turn begins a timeout after the last honest precommit of the turn before.
	lastPrecommit := map[record.Position]time.Time{}
	onHear(t, func(from int, v *wire.Vote) {
		if v.Step == record.Precommit && int(v.Member) == from && t.Proposer(v.Height, int(v.Turn)+1) == t.Self {
			lastPrecommit[record.Position{Height: v.Height, Turn: v.Turn + 1, Step: record.Propose}] = time.Now()
		}
	})
	t.onTurn(func(at record.Position, block []byte) {
		propose, precommit := t.timeouts(at.Turn)
		began, line, p := time.Now(), t.inLine(at), t.proposal(at, block)
		if last, ok := lastPrecommit[at]; ok {
			began = last.Add(precommit)
		}
		// Its decoy spreads as honest members help each other, so it too comes late.
		t.after(time.Until(began.Add(propose*8/10)), func() {
			t.net.Send(t.decoy(at), line[0])
			t.net.Send(&wire.Proposal{Head: p.Head}, line[1:]...)
			t.net.Send(p, line[1:]...)
		})
	})
}

// badProposals proposes what must not be decided, and all colluders vote for it.
func badProposals(t *traitor) {
	var old []byte
	onHear(t, func(_ int, p *wire.Proposal) {
		if old == nil {
			old = p.Block
		}
	})
	t.onTurn(func(at record.Position, block []byte) {
		half := len(block) / 2
		p := t.proposal(at, pick(t,
			t.flip(block), t.spoilShare(at.Height, block), t.spoilShare(at.Height, block),
			slices.Concat(t.flip(block[:48]), block[48:]), // in the first certificate
			block[:half], []byte{0}, slices.Concat(block, []byte{0}), // thin, and fat
			slices.Concat(block[half:], block[:half]), t.noise(len(block)), t.flip(old),
		))
		// Each is asked to pass it on to one member many times, and to some that do not exist.
		p.Relay = slices.Repeat([]uint16{uint16(t.honest[0]), uint16(t.Members), 1<<16 - 1}, t.Members/3)
		t.net.Send(p, t.honest...)
		t.allVote(at, record.Prevote, p.Head.Block, t.honest)
		t.allVote(at, record.Precommit, p.Head.Block, t.honest)
	})
}

// spoilShare returns a block in which one share is another's, or lies outside G1.
// It mends the hints, so that only the last steps of a check find it.
func (t *traitor) spoilShare(height uint64, block []byte) []byte {
	b := must(agree.ParseBlock(t.chain, height, block))
	set := &b.Sets[t.Rand.IntN(len(b.Sets))]
	shares := must(curve.DecompressAll(set.Shares, set.Hints))
	i := 1 + t.Rand.IntN(len(shares)-1)
	shares[i] = pick(t, shares[i-1], curve.Add1(shares[i], smallOrder))
	set.PutShares(shares)
	return b.Bytes()
}

// badPreviews uses the first turn twice. Ahead of time, a third of the members get an invalid
// block to check, a third a valid one, and a third a decoy. At the start all are offered the valid one.
func badPreviews(t *traitor) {
	var previewed uint64
	onSay(t, func(p *wire.Proposal, _ []int) {
		if at := p.Head.Position; int(p.Head.Member) == t.Self && p.Block != nil && at.Turn == 0 && at.Height > previewed {
			previewed = at.Height
			kinds := []*wire.Proposal{t.proposal(at, t.spoilShare(at.Height, p.Block)), t.proposal(at, p.Block), t.decoy(at)}
			for i, member := range t.honest {
				t.net.Send(kinds[i%len(kinds)], member)
			}
			t.after(time.Until(t.Start(at.Height)), func() {
				t.net.Send(kinds[1], t.honest...)
				t.allVote(at, record.Prevote, kinds[0].Head.Block, t.honest)
			})
		}
	})
}

// badRelays passes on a wrong block in place of an honest proposer's, and gives one to all who ask.
func badRelays(t *traitor) {
	onSay(t, func(p *wire.Proposal, to []int) {
		if int(p.Head.Member) != t.Self && p.Block != nil {
			t.net.Send(&wire.Proposal{Head: p.Head, Block: t.flip(p.Block)}, to...)
		}
	})
	onSay(t, func(b *wire.Block, to []int) {
		t.net.Send(&wire.Block{Height: b.Height, Block: t.flip(b.Block)}, to...)
	})
}

// splitBrain tries for a fork. Two sides get two valid blocks, and every
// colluder's votes for theirs. The larger side can decide, and the colluders sign
// its headers for that side alone, so the smaller is left to find out by itself.
func splitBrain(t *traitor) {
	spare := new(wire.Block)
	t.hears = append(t.hears, func(from int, m wire.Message) {
		if b, ok := m.(*wire.Block); ok && t.gang[from] != nil {
			spare = b
		}
	})
	t.onTurn(func(at record.Position, block []byte) {
		other := spare.Block
		if spare.Height != at.Height {
			if next := t.Proposer(at.Height, int(at.Turn)+1); t.gang[next] != nil {
				t.net.Send(&wire.Block{Height: at.Height, Block: block}, next) // who will then have two
				return
			}
			other = t.spoilShare(at.Height, block)
		}
		tell := func(side []int, p *wire.Proposal) {
			t.net.Send(p, side...)
			t.allVote(at, record.Prevote, p.Head.Block, side)
			t.allVote(at, record.Precommit, p.Head.Block, side)
		}
		tell(t.honest[t.needed():], t.proposal(at, other))
		tell(slices.Concat(t.honest[:t.needed()], t.Colluders), t.proposal(at, block))
	})
	onSay(t, func(s *wire.Signatures, _ []int) { t.net.Send(s, t.honest[:t.needed()]...) })
}
