package order

import (
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
)

// When f members are silent, every other vote is needed. So a member must be able to
// finish a height from its record alone, and nobody may wait for a vote that is lost.

// feedQuorums gives the engine the quorums from before it ran. One is the lock's polka, since
// even a whole log does not bring back a polka in which a colluder's second prevote counted.
func (h *height) feedQuorums() error {
	for _, q := range []*wire.Quorum{h.lockPolka, h.earlyQuorum} {
		if q == nil {
			continue
		}
		if err := h.takeQuorum(h.Self, q); err != nil {
			return err
		}
	}
	return nil
}

// feedOwnVote gives the engine this member's own vote, which it lacks if the signer changed or only recalled it.
func (h *height) feedOwnVote() {
	if own, ok := h.signer.state().castVote(); ok && h.fresh(own) {
		h.take(own)
		if own.Position == h.recalled {
			h.Net.Send(&own, h.Net.Peers()...) // it may never have left
		}
	}
}

// repeatPrecommit helps to end a turn that this member had left before it lost
// its log. The others may still be there, if its precommit never reached them.
func (h *height) repeatPrecommit() {
	if h.taken[slot{h.ballot(signstate.Precommit, wire.BlockID{}).Position, h.Self}] {
		return
	}
	if v, ok := h.signer.pastPrecommit(h.number, h.view.turn); ok {
		h.take(v)
		h.Net.Send(&v, h.Net.Peers()...)
	}
}

// castMissedVote votes for nothing, which is always safe, where the engine would wait for ever.
//
// The engine asks for each vote once, so a member that gains its record during a step would
// stay silent in it. And it leaves the prevote step only when the q-th prevote or a later one
// arrives. It may have had them all already, or one of them may be lost with its sender's log.
func (h *height) castMissedVote() {
	now := waiting{h.view.turn, h.view.step, h.prevotesAreLost()}
	if now != h.idleAt {
		h.idleAt, h.idleFrom = now, time.Now()
	}
	stuck := time.Since(h.idleFrom) > h.patience(now)
	step := signstate.Prevote
	mayPrevote := h.ballot(step, wire.BlockID{}).After(h.signer.state().lease.inherited)
	switch {
	case h.view.step < cstypes.RoundStepPrevote || h.view.step == cstypes.RoundStepCommit:
		return
	case h.view.step >= cstypes.RoundStepPrecommit || stuck || !mayPrevote:
		step = signstate.Precommit
	}
	if b := h.ballot(step, wire.BlockID{}); b.After(h.signer.state().Last) {
		_, _ = h.vote(b, h.engine.tally) // a refusal means that this member does not vote here
	}
}

// waiting is what a member waits in. Its wait starts anew whenever this changes.
type waiting struct {
	turn         uint32
	step         cstypes.RoundStepType
	prevotesLost bool
}

// patience is how long a member waits for q prevotes.
func (h *height) patience(w waiting) time.Duration {
	if w.prevotesLost {
		// This is what the engine would wait, had the lost prevotes been for nothing.
		first, growth := h.schedule.Timeouts()
		return first.Prevote + time.Duration(w.turn)*growth.Prevote
	}
	// Prevotes can take two trips, each as long as the wait for a proposal.
	return 2 * h.schedule.WorstTurn(int(w.turn))
}

// prevotesAreLost reports whether q members are past this turn's prevote, though only the precommits
// of some show it. A member that repeats its precommit cannot repeat its prevote, which it has forgotten.
func (h *height) prevotesAreLost() bool {
	if h.view.step != cstypes.RoundStepPrevote || len(h.voter.nothing[h.view.turn]) == 0 {
		return false
	}
	// Only votes that the engine has verified count, or a wrong signature could bring back the long wait.
	prevotes := h.engine.set(h.view.turn, signstate.Prevote)
	precommits := h.engine.set(h.view.turn, signstate.Precommit)
	past := 0
	for _, i := range h.committee.index {
		if prevotes.GetByIndex(i) != nil || precommits.GetByIndex(i) != nil {
			past++
		}
	}
	return !prevotes.HasTwoThirdsAny() && past >= h.Committee.Quorum()
}
