package order

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
)

func (h *height) receive(from int, m wire.Message) error {
	if p, ok := m.(*wire.Progress); ok && p.Height == h.number {
		h.repair(from, p)
	}
	if in, ok := m.(*wire.Intent); ok && in.Height == h.number {
		return h.receiveIntent(from, in)
	}
	if q, ok := m.(*wire.Quorum); ok && !h.forgers[from] && h.yieldsTo(q) {
		return h.receiveCommit(from, q)
	}
	if h.reported || h.forgers[from] {
		return nil
	}
	switch m := m.(type) {
	case *wire.Witnessed:
		if m.Height == h.number && m.Mark == h.intents.mark && !h.intents.witnesses[from] {
			h.intents.witnesses[from], h.lastNews = true, time.Now()
		}
	case *wire.Errand:
		h.receiveErrand(from, m)
	case *wire.CarriedIntent:
		h.receiveCarriedIntent(from, m)
	case *wire.Testimony:
		h.receiveTestimony(from, m)
	case *wire.Value:
		if m.Height == h.number {
			return h.learnFirst(m.Value)
		}
	case *wire.Vote:
		h.receiveVotes(from, *m)
	case *wire.Quorum:
		return h.receiveQuorum(from, m)
	case *wire.QuorumPiece:
		return h.receivePiece(from, m)
	case *wire.HasBundle:
		if m.Height == h.number {
			h.noteBundle(from, m.Turn, m.Step)
		}
	case *wire.Proposal:
		return h.receiveProposal(from, m)
	}
	return nil
}

// learnFirst takes any valid value while there is none. Colluders can make
// many from one voucher, so later ones are kept only if votes name them.
func (h *height) learnFirst(value []byte) error {
	if h.value != nil {
		return nil
	}
	return h.learn(value)
}

// receiveVotes takes votes of one step. It leaves a signature for later if the link shows who sent the
// vote. A wrong one then takes only its own sender's place.
func (h *height) receiveVotes(from int, votes ...wire.Vote) {
	if !isOneStep(votes) {
		h.forgers[from] = true
		return
	}
	if h.running() {
		if _, settled := h.engine.majority(votes[0].Turn, votes[0].Step); settled {
			return
		}
	}
	var passedOn []wire.Vote
	for _, v := range votes {
		switch {
		case !h.fresh(v) || h.ignores(v):
		case int(v.Member) == from:
			h.take(v)
		default:
			passedOn = append(passedOn, v)
		}
	}
	if len(passedOn) == 0 {
		return
	}
	valid := h.verifier.valid(passedOn)
	for _, v := range valid {
		h.take(v)
	}
	if len(valid) < len(passedOn) {
		h.forgers[from] = true
	}
}

// checkQuorum verifies a quorum, and marks the sender of a wrong one as a forger.
func (h *height) checkQuorum(from int, q *wire.Quorum) bool {
	if h.verifier.validQuorum(q) {
		return true
	}
	h.forgers[from] = true
	return false
}

// fresh reports whether a vote is new and timely. A member gets one vote in
// each step, so colluders cannot grow the engine's log.
func (h *height) fresh(v wire.Vote) bool {
	timely := v.Height == h.number && v.Turn <= max(h.view.turn, h.recalled.Turn)+1
	return timely && isVoteStep(v.Step) && !h.taken[slot{v.Position, int(v.Member)}]
}

func isVoteStep(step signstate.Step) bool {
	return step == signstate.Prevote || step == signstate.Precommit
}

func (h *height) take(v wire.Vote) {
	h.lastNews = time.Now()
	h.taken[slot{v.Position, int(v.Member)}] = true
	h.noteVote(v)
	h.voter.note(v)
	h.gather(v)
}

func (h *height) receiveQuorum(from int, q *wire.Quorum) error {
	if len(q.Votes) == 0 || q.Votes[0].Height != h.number || !isVoteStep(q.Votes[0].Step) {
		return nil
	}
	if err := h.learnFirst(q.Value); err != nil {
		return err
	}
	switch {
	case len(q.Votes) < h.Committee.Quorum() || (!decides(q) && slices.ContainsFunc(q.Votes, h.ignores)):
		h.receiveVotes(from, q.Votes...)
	case decides(q):
		return h.receiveCommit(from, q)
	case h.running():
		return h.takeQuorum(from, q)
	default:
		h.keepEarlyQuorum(from, q)
	}
	return nil
}

// keepEarlyQuorum keeps the newest quorum until the engine runs. A ticket may be the
// message that brings the first value, and the member must not then start a turn behind.
func (h *height) keepEarlyQuorum(from int, q *wire.Quorum) {
	newest := h.earlyQuorum == nil || q.Votes[0].After(h.earlyQuorum.Votes[0].Position)
	if newest && h.checkQuorum(from, q) {
		h.earlyQuorum = q
	}
}

func (h *height) receiveCommit(from int, q *wire.Quorum) error {
	if (h.decision() != nil && !h.yieldsTo(q)) || !h.checkQuorum(from, q) {
		return nil
	}
	id := q.Votes[0].Block
	if err := h.learnNamed(id, q.Value); err != nil || h.named(id) == nil {
		return err
	}
	h.reported = false
	return h.putCommit(&wire.Quorum{Votes: q.Votes, Value: h.named(id)})
}

// takeQuorum takes votes of any turn: honest members have been there.
func (h *height) takeQuorum(from int, q *wire.Quorum) error {
	// A mixed quorum only moves the engine on. A unanimous one may also outweigh a colluder's other vote.
	first := q.Votes[0]
	place := slot{first.Position, anyQuorum}
	news := first.Turn >= h.view.turn && !h.engine.set(first.Turn, first.Step).HasTwoThirdsAny()
	majority, known := h.engine.majority(first.Turn, first.Step)
	if unanimous(q) {
		news = !known
		if first.Turn <= h.view.turn+1 {
			place.member = unanimousQuorum // further ahead, the engine cannot note the majority yet
		}
	}
	if news && !h.taken[place] && h.checkQuorum(from, q) {
		h.taken[place] = true
		for _, v := range q.Votes {
			h.noteVote(v)
			h.voter.note(v)
		}
		h.engine.feedQuorum(q)
		majority, known = first.Block, unanimous(q)
	}
	if known && someBlock(majority) {
		return h.learnNamed(majority, q.Value)
	}
	return nil
}

// receiveProposal takes a proposer's first proposal that comes with its valid value.
func (h *height) receiveProposal(from int, p *wire.Proposal) error {
	head := p.Head
	if head.Height != h.number {
		return nil
	}
	if err := h.learnFirst(p.Value); err != nil {
		return err
	}
	_, known := h.proposals[head.Turn]
	if known || h.order == nil || head.Turn-h.view.turn > 1 || head.Step != signstate.Propose {
		return nil
	}
	if int(head.Member) != h.order.Proposer(head.Turn) {
		return nil
	}
	if !h.committee.Valid(head) {
		h.forgers[from] = true // honest members pass on only the proposals that they have checked
		return nil
	}
	h.noteVote(head)
	if err := h.learnNamed(head.Block, p.Value); err != nil || h.named(head.Block) == nil {
		return err
	}
	h.proposals[head.Turn] = head
	return nil
}
