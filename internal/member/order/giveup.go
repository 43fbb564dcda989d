package order

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/offpeak"
)

// A height cannot end if its value's block is lost everywhere. Its operator can then have a member give that block up.
// The member forgets its votes, as in any resume, and begins the height again. From then on the application takes no
// value there whose block it lacks, since anybody may have kept the old value and its votes, and show them again.

// giveUpIfAsked acts on "tallyglass resume --give-up". Each step may be repeated, until the request is removed.
func (s *Service) giveUpIfAsked(ctx context.Context) error {
	old := s.height
	if !old.lookedForRequest.Ready(time.Now(), offpeak.Beat) {
		return nil
	}
	// A request that cannot be read waits, and is looked for again. The height may well end without it.
	if asked, _ := s.Heights.IsAskedToGiveUp(old.number); !asked {
		return nil
	}
	if s.signer.state().HasPassed(old.number) {
		s.Log.Error("did not give up a block, since this member has worked on a later one", "height", old.number)
		return s.Heights.EndRequest(old.number)
	}
	s.leave()
	s.stopping.Wait() // so that nothing more is signed or logged
	if err := s.forget(old.number); err != nil {
		return fmt.Errorf("giving up the block at height %d: %w", old.number, err)
	}
	s.Log.Warn("an operator has given up the block that was being voted on", "height", old.number)
	s.app.GaveUp(ctx, old.number)
	again, err := s.enter(old.number)
	s.height, again.order = again, old.order
	return err
}

func (s *Service) forget(height uint64) error {
	log, err := s.Heights.Path(height, heightdir.LogName)
	if err != nil {
		return err
	}
	err = errors.Join(s.Heights.MarkGivenUp(height), os.RemoveAll(log))
	if s.commit != nil && s.commit.Votes[0].Height == height {
		s.commit, err = nil, errors.Join(err, os.RemoveAll(s.commitPath()))
	}
	if err := errors.Join(err, s.signer.forgetVotes(height)); err != nil {
		return err
	}
	return s.Heights.EndRequest(height)
}

// forgetVotes makes the record one that was resumed at a height, whatever it was before.
func (s *signer) forgetVotes(height uint64) error {
	s.lock()
	defer s.unlock()
	h := &s.held
	if !h.exists {
		defer s.lockFile()()
	}
	h.Last, h.Vote, h.Lock, h.Polka = signstate.Position{}, nil, nil, nil
	h.Mark, h.Leased, h.lease = signstate.Mark{}, 0, lease{}
	h.merge(signstate.ResumedAt(height))
	s.save()
	return h.failed
}

// yieldsTo reports whether votes may be a decision that takes the place of this member's. Colluders that have kept the
// old block can give its decision to some members, and help the rest to another. Neither side could then certify
// its own. So all pass their decisions on, and move to the one whose name is least.
func (h *height) yieldsTo(q *wire.Quorum) bool {
	own := h.decision()
	return h.givenUp && own != nil && decides(q) && q.Votes[0].Height == h.number &&
		bytes.Compare(q.Votes[0].Block.Name[:], own.Votes[0].Block.Name[:]) < 0
}

// repeatDecision goes on for as long as the height does, since a peer takes a decision only once it has the block.
func (h *height) repeatDecision() {
	if h.givenUp && h.repeated.Ready(time.Now(), h.schedule.Wave()) {
		h.Net.Send(h.decision(), h.somePeers(decisionPeers)...)
	}
}

// ignores reports whether a vote may be part of a decision that was given up. With q
// of those the engine would vote no more. One for a new value is sent again in a repair.
func (h *height) ignores(v wire.Vote) bool {
	return h.givenUp && v.Step == signstate.Precommit && someBlock(v.Block) && h.named(v.Block) == nil
}
