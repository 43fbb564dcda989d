package order

import (
	"context"
	"errors"
	"math"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"tallyglass.example/tallyglass/internal/record"
	"tallyglass.example/tallyglass/internal/wire"
)

// directUpTo is how many members a proposer sends its block to itself. Beyond
// that it sends to one in each group, which passes it on to the rest.
const directUpTo = 8

// maxNotice is how many turns ahead of its own a member may begin to gather a block.
const maxNotice = 5

// A height is the work on one decision. Its fields belong to the service's goroutine.
type height struct {
	*Service
	number uint64
	check  func([]byte) error
	offer  []byte
	shelf  shelf
	voter  *voter

	checkAt   time.Time // when to check the first turn's block, if it comes before the start
	previewed bool

	engine   *engine // from the height's start until its decision
	view     view
	early    []wire.Vote     // before there is an engine
	recalled record.Position // of the last vote signed before there was

	proposals map[uint32]wire.Vote // of this turn and the next
	taken     map[slot]bool        // votes and quorums already given to the engine
	fed       view                 // what the engine lacked when it was last fed a block
	wanted    bool                 // the application was asked for a block
	reported  bool                 // and was given the decision

	pushed   [2]uint32 // the turn and the polka last sent to coming proposers, each plus one
	idleFrom time.Time // when the engine could have left the prevote step
	progress pacer
	fetch    fetch
}

// A slot is the place of one member's vote, or of a whole quorum.
type slot struct {
	record.Position
	member int // or one of these:
}

const anyQuorum, unanimousQuorum = -1, -2

func (s *Service) enter(number uint64, check func([]byte) error) (*height, error) {
	shelf, err := openShelf(s.Dir, s.committee.state(number))
	if err == nil {
		err = prune(s.Dir, number)
	}
	h := &height{
		Service: s, number: number, check: check, shelf: shelf,
		proposals: map[uint32]wire.Vote{}, taken: map[slot]bool{},
	}
	h.voter = &voter{height: h, nothing: map[uint32]map[uint16]bool{}, verdicts: map[string]bool{}}
	return h, err
}

func (h *height) proposer(turn uint32) int { return h.schedule.Proposer(h.number, int(turn)) }

func (h *height) ballot(step record.Step, block wire.BlockID) wire.Ballot {
	return wire.Ballot{Position: record.Position{Height: h.number, Turn: h.view.turn, Step: step}, Block: block}
}

// decision returns this height's commit, if it is known.
func (h *height) decision() *wire.Quorum {
	if commit, at := h.commits.get(); at == h.number {
		return commit
	}
	return nil
}

func (h *height) advance(ctx context.Context, app Application) error {
	if h.reported {
		return nil
	}
	if h.engine != nil {
		if turn, ok := h.engine.lastMajority(uint32(h.engine.sets.Round()), record.Precommit, someBlock); ok {
			if err := h.commits.put(h.engine.votes(turn, record.Precommit)); err != nil {
				return err
			}
		}
	}
	if commit := h.decision(); commit != nil {
		h.stopEngine()
		name := commit.Votes[0].Block.Name
		if block, _ := h.shelf.get(name); block != nil {
			h.reported = true
			app.Decided(ctx, h.number, block)
		} else {
			h.seek(name, 0)
		}
		return nil
	}
	if _, newest := h.commits.get(); max(newest, h.rejoin.highest) > h.number {
		return nil // long decided: the application is catching up
	}
	if !h.wanted && h.turnIsNear() {
		h.wanted = true
		app.Wanted(ctx, h.number)
	}
	if h.engine == nil {
		return errors.Join(h.preview(), h.startIfDue())
	}
	delete(h.proposals, h.view.turn-1)
	h.pushPolka()
	h.unstick()
	h.tellProgress()
	err := h.propose()
	h.feedBlock()
	return err
}

// turnIsNear looks further ahead the more turns have failed. Bad dealers can make
// a block take several turns to gather, and would otherwise fail every honest one.
func (h *height) turnIsNear() bool {
	for ahead := range 2 + min(h.view.turn/2, maxNotice-1) {
		if h.proposer(h.view.turn+ahead) == h.Self {
			return true
		}
	}
	return false
}

func (h *height) startIfDue() (err error) {
	if !h.rejoin.done || h.Now().Before(h.schedule.Start(h.number)) {
		return nil
	}
	held, _ := h.signer.state()
	if own, ok := recorded(held.Vote); ok {
		h.recalled = own.Position
	}
	h.progress.last = time.Now()
	h.repeatPreview()
	h.engine, err = startEngine(h.committee, h.Self, h.shelf.state, h.shelf.dir, hooks{h.voter.accept, h.voter.vote}, h.Log)
	return err
}

// vote signs a ballot and sends it to all. The engine calls it too, through the voter.
func (h *height) vote(b wire.Ballot, t tally) (wire.Vote, error) {
	v, err := h.signer.sign(b, func(lock wire.Ballot) bool {
		turn, ok := t.lastMajority(b.Turn, record.Prevote, func(id wire.BlockID) bool { return id != lock.Block })
		return ok && turn > lock.Turn
	})
	if err == nil {
		h.Net.Send(&v, h.Net.Peers()...)
	}
	return v, err
}

func (h *height) stopEngine() {
	if e := h.engine; e != nil {
		h.engine = nil
		e.stop()
		h.stopping.Go(func() { <-e.done })
	}
}

// running reports whether the engine has replayed its log, and takes messages.
func (h *height) running() bool { return h.engine != nil && h.view.step != 0 }

// propose takes this member's turn. A block that has had a polka comes before
// a new one, since members may be locked on it.
func (h *height) propose() error {
	if h.view.step != cstypes.RoundStepPropose || !h.mayPropose() {
		return nil
	}
	turn, ok := h.engine.lastMajority(h.view.turn, record.Prevote, someBlock)
	if !ok {
		return h.putForward(h.offer, nil)
	}
	id, _ := h.engine.majority(turn, record.Prevote)
	block, _ := h.shelf.get(id.Name)
	if block == nil {
		h.seek(id.Name, 0)
	}
	return h.putForward(block, h.engine.votes(turn, record.Prevote))
}

func (h *height) mayPropose() bool {
	held, _ := h.signer.state()
	return h.proposer(h.view.turn) == h.Self && h.number > held.Abstain && h.ballot(record.Propose, wire.BlockID{}).After(held.Last)
}

// putForward signs and sends a proposal, if there is a block, after its polka, if it has one.
func (h *height) putForward(block []byte, polka *wire.Quorum) error {
	if block == nil {
		return nil
	}
	head, err := h.signer.sign(h.ballot(record.Propose, h.shelf.identify(block)), nil)
	if err != nil {
		return nil // the engine timed out meanwhile
	}
	h.proposals[head.Turn] = head
	if polka != nil {
		h.Net.Send(polka, h.Net.Peers()...) // frees older locks
	}
	h.spread(head, block)
	return h.shelf.put(head.Block.Name, block)
}

// group divides the members into about √n groups. A block is passed on only within
// one, so a faulty proposer cannot have every member send it to the same few.
func (h *height) group(member int) int {
	n := float64(h.Chain.Size())
	return member / int(math.Ceil(min(n/directUpTo, math.Sqrt(n))))
}

// spread sends a block to a random relay in each group, and its head to all.
// Whoever is under a faulty relay then knows what to ask for.
func (h *height) spread(head wire.Vote, block []byte) {
	var relays, rest []int
	byGroup := map[int]*wire.Proposal{}
	for _, peer := range h.somePeers(h.Chain.Size()) {
		if p := byGroup[h.group(peer)]; p != nil {
			p.Relay, rest = append(p.Relay, uint16(peer)), append(rest, peer)
		} else {
			byGroup[h.group(peer)], relays = &wire.Proposal{Head: head, Block: block}, append(relays, peer)
		}
	}
	h.Net.Send(&wire.Proposal{Head: head}, rest...)
	for _, relay := range relays {
		h.Net.Send(byGroup[h.group(relay)], relay)
	}
}

// feedBlock gives the engine the turn's proposal, or a block with a polka that
// it lacks, once the block is on the shelf.
func (h *height) feedBlock() {
	need := view{turn: h.view.turn, lacks: h.view.lacks}
	head, proposed := h.proposals[need.turn]
	if proposed = proposed && !h.view.hasProposal && need.lacks == [32]byte{}; proposed {
		need.lacks = head.Block.Name
	} else {
		need.hasProposal = true
	}
	if !h.running() || need.lacks == [32]byte{} || need == h.fed {
		return
	}
	block, part := h.shelf.get(need.lacks)
	if block == nil {
		h.seek(need.lacks, h.relayPatience())
		return
	}
	if h.fed = need; proposed {
		h.voter.proposal.Store(&head)
		h.engine.feedProposal(head)
	}
	h.engine.feedPart(h.number, need.turn, part)
}

// pushPolka tells the next two proposers of the last block with a polka.
// Otherwise colluders could lock one member on it in secret, and fail every
// honest proposal until that member's own turn.
func (h *height) pushPolka() {
	turn := h.view.turn
	if polka, ok := h.engine.lastMajority(turn, record.Prevote, someBlock); ok && h.pushed != [2]uint32{turn + 1, polka + 1} {
		h.pushed = [2]uint32{turn + 1, polka + 1}
		h.Net.Send(h.engine.votes(polka, record.Prevote), h.proposer(turn+1), h.proposer(turn+2))
	}
}

// unstick gives the engine the votes that it cannot get by itself: those that
// came early, and this member's own if the signer changed or only recalled it.
//
// CometBFT leaves the prevote step when a vote arrives. If it already had them
// all, its own included, none will; precommitting nothing is always safe.
func (h *height) unstick() {
	if !h.running() {
		return
	}
	for _, v := range h.early {
		h.engine.feedVote(v)
	}
	h.early = nil
	held, _ := h.signer.state()
	if own, ok := recorded(held.Vote); ok && h.fresh(own) {
		h.take(own)
		if own.Position == h.recalled {
			h.Net.Send(&own, h.Net.Peers()...) // it may never have left
		}
	}
	first, _ := h.schedule.Timeouts()
	if h.view.step != cstypes.RoundStepPrevote || !h.engine.set(h.view.turn, record.Prevote).HasTwoThirdsAny() {
		h.idleFrom = time.Time{}
	} else if h.idleFrom.IsZero() {
		h.idleFrom = time.Now()
	} else if b := h.ballot(record.Precommit, wire.BlockID{}); time.Since(h.idleFrom) > first.Propose && b.After(held.Last) {
		_, _ = h.vote(b, h.engine.tally) // a refusal means that this member abstains
	}
}
