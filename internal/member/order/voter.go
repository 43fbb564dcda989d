package order

import (
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
)

// A voter stands between the engine and the signer, and keeps a member from
// locking on a value too late to tell the next proposer.
//
// Tendermint relies on the last timeout of a turn for that, but ours is shorter
// than a repair. Colluders could hurry the proposer on, show a straggler a
// polka, and so fail the honest turn; and then do it again.
// To hurry anybody they need more than f honest precommits, which all members get.
// Either one of those is for the value, and its sender tells the proposer, or the
// turn is seen to be lost, and the voter precommits nothing. That is always safe.
//
// It also keeps a lock from making a turn longer than the schedule allows, since a lock waits for witnesses.
//
// The engine locks all the same, so only the signer's lock is obeyed.
type voter struct {
	height *height

	// For the service's goroutine.
	nothing map[uint32]map[uint16]bool // by turn: who precommitted nothing
	turn    uint32
	began   time.Time // when the engine entered that turn
	// From there to the engine's.
	lost     atomic.Uint32             // one past the last turn that can no longer decide
	proposal atomic.Pointer[wire.Vote] // the last one fed, whose value is valid
	deadline atomic.Pointer[lockDeadline]
}

// A lockDeadline is the last instant at which a member locks in a turn.
type lockDeadline struct {
	turn uint32
	at   time.Time
}

// note takes a vote that is known to come from its member.
func (v *voter) note(vote wire.Vote) {
	if vote.Step != signstate.Precommit || someBlock(vote.Block) {
		return
	}
	if v.nothing[vote.Turn] == nil {
		v.nothing[vote.Turn] = map[uint16]bool{}
	}
	v.nothing[vote.Turn][vote.Member] = true
	if len(v.nothing[vote.Turn]) > spec.Faults(v.height.Committee.Size()) {
		v.lost.Store(max(v.lost.Load(), vote.Turn+1))
	}
}

// follow sets a deadline when the engine has q prevotes and no polka. Colluders could show the proposal, and then the
// polka, just before each wait ends. A lock gives up the end of the second wait, as far as the turn has no time left
// for its witnesses. An honest proposer's turn has that time.
func (v *voter) follow(now view) {
	if v.began.IsZero() || now.turn != v.turn {
		v.turn, v.began = now.turn, time.Now()
	}
	if d := v.deadline.Load(); now.step != cstypes.RoundStepPrevoteWait || (d != nil && d.turn == now.turn) {
		return
	}
	plan, turn := v.height.schedule, time.Duration(now.turn)
	first, growth := plan.Timeouts()
	spare := max(0, first.Propose+turn*growth.Propose+plan.Hop()-time.Since(v.began))
	left := first.Prevote + turn*growth.Prevote + spare - plan.Witnessing()
	v.deadline.Store(&lockDeadline{now.turn, time.Now().Add(left)})
}

func (v *voter) isTooLateToLock(turn uint32) bool {
	d := v.deadline.Load()
	return turn < v.lost.Load() || (d != nil && d.turn == turn && time.Now().After(d.at))
}

// vote casts the ballot that the engine asks for, or a better one.
func (v *voter) vote(b wire.Ballot, t tally) (wire.Vote, error) {
	time.Sleep(v.height.pause(b.Turn))
	switch p := v.proposal.Load(); {
	case b.Step == signstate.Precommit && v.isTooLateToLock(b.Turn):
		b.Block = wire.BlockID{}
	case b.Step == signstate.Prevote && someBlock(b.Block) && p != nil && p.Turn == b.Turn:
		b.Block = p.Block
	}
	return v.height.vote(b, t)
}
