package order

import (
	"context"
	"errors"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A height is the work on one decision. Its fields belong to the service's goroutine.
type height struct {
	*Service
	number uint64
	order  schedule.Order // nil until the height has begun
	values values
	value  []byte // the first valid one
	voter  *voter

	givenUp          bool
	lookedForRequest delay.Pacer
	repeated         delay.Pacer // the decision, where a block was given up

	intents intents
	errands errands
	post    *post
	sorter  sorter

	engine      *engine // from when there is an order and a value, until the decision
	began       time.Time
	view        view
	recalled    signstate.Position // of the last vote signed before there was an engine
	lockPolka   *wire.Quorum       // from the record, if this member was locked by then
	earlyQuorum *wire.Quorum       // the newest that came before the engine ran

	verifier *verifier
	batches  []*batch
	fedVotes map[signstate.Position]score // from those

	proposals map[uint32]wire.Vote // of this turn and the next
	taken     map[slot]bool        // votes and quorums that are on their way to the engine, or there
	fed       view                 // what the engine lacked when it was last fed a value

	// Peers that have passed on a forged vote, which no honest member does. They are not
	// heard again at this height, or their checks could hold up every proposal.
	forgers map[int]bool

	holding  bool // the application was told of the first value
	reported bool // and of the decision

	decidedAt     time.Time
	decisionShown bool

	holders  map[int]bool // peers that have sent an intent, and so have a value
	shown    bool         // the value was sent to all
	bundles  bundles
	idleAt   waiting   // the engine's turn and step
	idleFrom time.Time // and since when it has been there
	progress delay.Pacer
	lastNews time.Time     // when a new vote or witness last came
	repaired []delay.Pacer // by member
}

// A slot is the place of one member's vote, or of a whole quorum.
type slot struct {
	signstate.Position
	member int // or one of these:
}

const anyQuorum, unanimousQuorum = -1, -2

func (s *Service) enter(number uint64) (*height, error) {
	h := &height{
		Service: s, number: number, repaired: make([]delay.Pacer, s.Committee.Size()),
		verifier: newVerifier(s.committee), fedVotes: map[signstate.Position]score{}, holders: map[int]bool{},
		proposals: map[uint32]wire.Vote{}, taken: map[slot]bool{}, forgers: map[int]bool{},
		intents: intents{witnesses: map[int]bool{}}, errands: errands{awaited: map[witnessing]bool{}},
	}
	h.post = &post{height: h, straight: map[int]bool{}, answers: map[int]*wire.Witnessed{}}
	h.sorter = sorter{parcels: map[uint16][]wire.Letter{}, read: map[int]int{}, passed: map[[2]uint16]int{}}
	h.bundles = s.newBundles()
	h.voter = &voter{height: h, nothing: map[uint32]map[uint16]bool{}}
	saved, err := s.Heights.All(number, valuePrefix)
	for _, q := range []*wire.Quorum{s.commit, s.signer.state().polka(number)} {
		if q != nil && len(q.Votes) > 0 && q.Votes[0].Height == number && len(q.Value) > 0 {
			saved = append(saved, q.Value)
		}
	}
	for _, value := range saved {
		if s.app.CheckValue(number, value) == nil {
			h.keep(value)
		}
	}
	givenUp, unread := s.Heights.IsGivenUp(number)
	h.givenUp = givenUp
	return h, errors.Join(err, unread)
}

func (h *height) ballot(step signstate.Step, block wire.BlockID) wire.Ballot {
	return wire.Ballot{Position: signstate.Position{Height: h.number, Turn: h.view.turn, Step: step}, Block: block}
}

func (h *height) advance(ctx context.Context) error {
	if h.sorter.isReady() {
		h.sendParcels()
	}
	if err := h.exchangeIntents(); err != nil {
		return err
	}
	if h.running() {
		h.castWithheld() // before a decision ends this member's votes
	}
	if h.reported {
		h.showDecision()
		h.repeatDecision()
		return nil
	}
	h.runErrand()
	if h.value != nil && !h.holding {
		h.holding = true
		h.app.Holding(ctx, h.number, h.value)
	}
	if err := h.saveEnginesDecision(); err != nil {
		return err
	}
	if commit := h.decision(); commit != nil {
		h.stopEngine()
		h.reported, h.decidedAt = true, time.Now()
		h.app.Decided(ctx, h.number, commit.Value)
		return nil
	}
	h.post.closeIfStalled(h.awaitsOthers())
	h.tellProgress()
	if h.isSealed() {
		h.stopEngine()
		return nil
	}
	if h.engine == nil {
		return h.startIfReady()
	}
	if !h.running() {
		return nil
	}
	if err := h.feedQuorums(); err != nil {
		return err
	}
	delete(h.proposals, h.view.turn-1)
	h.showValue()
	h.pushPolka()
	h.pushTicket()
	h.sendOwed()
	h.feedOwnVote()
	h.repeatPrecommit()
	h.feedBatches()
	h.castMissedVote()
	h.propose()
	h.feedValue()
	return h.exchangeIntents() // for the ballots of this very step
}

// awaitsOthers is false while the member waits only for a proposal, or for a turn that has its ticket to end.
func (h *height) awaitsOthers() bool {
	return !h.running() || !h.signer.state().lease.witnessed || (h.view.step > cstypes.RoundStepPropose && !h.hasTicket())
}

// isSealed reports whether a handover proves that a later block was certified. This height's rounds may be public
// then, and only a quorum on old disks could decide it again. The handover's own height may still need this member's
// votes.
func (h *height) isSealed() bool { return h.number < h.Committee.Chain().HandoverHeight() }

func (h *height) saveEnginesDecision() error {
	if h.engine == nil || h.decision() != nil {
		return nil
	}
	turn, ok := h.engine.lastMajority(uint32(h.engine.sets.Round()), signstate.Precommit, someBlock)
	if !ok {
		return nil
	}
	if id, _ := h.engine.majority(turn, signstate.Precommit); h.named(id) == nil {
		return nil // a repair will bring it
	}
	return h.putCommit(h.quorum(turn, signstate.Precommit))
}

// startIfReady starts the engine only with a valid value. Members that have lost
// their records rely on that: where there is no value, nobody has voted.
func (h *height) startIfReady() error {
	held := h.signer.state()
	if h.value == nil || h.order == nil || !held.checked {
		return nil
	}
	expectsToVote := held.mayBegin(h.number) || (held.exists && !held.isCleared(h.number) && h.number > held.Abstain)
	if expectsToVote && !held.mayVote(h.number) {
		return nil // the engine asks for each vote only once
	}
	if own, ok := recorded(held.Vote); ok && own.Height == h.number {
		h.recalled = own.Position
	}
	h.lockPolka = held.polka(h.number)
	h.began, h.progress.Last = time.Now(), time.Now()
	h.Net.Send(&wire.Value{Height: h.number, Value: h.value}, h.order.Proposer(0))
	log, err := h.Heights.Path(h.number, heightdir.LogName)
	if err != nil {
		return err
	}
	state := h.committee.state(h.number, h.committee.inOrder(h.order))
	state.NextValidators = state.Validators.CopyIncrementProposerPriority(1)
	h.engine, err = startEngine(h.verifier, h.Self, state, log, hooks{h.accepts, h.voter.vote}, h.Log)
	return err
}

// vote signs a ballot and sends it to all. The engine calls it too, through the voter.
func (h *height) vote(b wire.Ballot, t tally) (wire.Vote, error) {
	var polka *wire.Quorum
	if locks(b) {
		polka = t.votes(b.Turn, signstate.Prevote)
		polka.Value = h.named(b.Block)
	}
	v, err := h.signer.sign(b, polka, func(lock wire.Ballot) bool { return t.frees(lock, b.Turn) })
	if err == nil {
		h.post.tellVote(v)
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

// quorum returns the votes of a step, with the value that they are for, or else this member's own.
func (h *height) quorum(turn uint32, step signstate.Step) *wire.Quorum {
	q := h.engine.votes(turn, step)
	id, _ := h.engine.majority(turn, step)
	q.Value = h.named(id)
	if q.Value == nil {
		q.Value = h.value
	}
	return q
}

// lastPolka finds the newest polka for a value that this member holds. Colluders can show
// one without its value, but a member that is locked on a value sends the two together.
func (h *height) lastPolka() (turn uint32, found bool) {
	held := func(id wire.BlockID) bool { return h.named(id) != nil }
	return h.engine.lastMajority(h.view.turn, signstate.Prevote, held)
}

// propose takes this member's turn. A value that has had a polka comes before
// its own, since members may be locked on it.
func (h *height) propose() {
	due := h.ballot(signstate.Propose, wire.BlockID{}).After(h.signer.state().Last)
	if !due || h.view.step != cstypes.RoundStepPropose || h.order.Proposer(h.view.turn) != h.Self {
		return
	}
	value := h.value
	if turn, hasPolka := h.lastPolka(); hasPolka {
		id, _ := h.engine.majority(turn, signstate.Prevote)
		value = h.named(id)
	}
	head, err := h.signer.sign(h.ballot(signstate.Propose, h.committee.BlockID(h.number, value)), nil, nil)
	if err == nil { // or this member does not vote here, or not yet, or the engine has timed out
		h.sendProposal(head)
	}
}

func (h *height) sendProposal(head wire.Vote) {
	h.proposals[head.Turn] = head
	if turn, hasPolka := h.lastPolka(); hasPolka {
		h.showToAll(head.Turn, h.quorum(turn, signstate.Prevote)) // frees older locks
	}
	h.Net.Send(&wire.Proposal{Head: head, Value: h.named(head.Block)}, h.Net.Peers()...)
}

// feedValue gives the engine the turn's proposal, or a value with a polka that it lacks.
func (h *height) feedValue() {
	need := view{turn: h.view.turn, lacks: h.view.lacks, hasProposal: true}
	head, proposed := h.proposals[need.turn]
	proposed = proposed && !h.view.hasProposal && need.lacks == [32]byte{} && !h.awaitsPolka(head)
	if proposed {
		need.lacks, need.hasProposal = head.Block.Name, false
	}
	value := h.values.get(need.lacks)
	if value == nil || need == h.fed {
		return
	}
	h.fed = need
	if proposed {
		h.voter.proposal.Store(&head)
		h.engine.feedProposal(head)
	}
	h.engine.feedPart(h.number, need.turn, value.part)
}

// showValue sends the value to all that may lack one, if the decision is slow to come. Members
// that hold a value stop helping to make others, so one that colluders showed
// to a few could otherwise leave too few on either side.
func (h *height) showValue() {
	if !h.shown && time.Since(h.began) >= 5*h.schedule.Hop() {
		h.shown = true
		hasOne := func(member int) bool { return h.holders[member] || h.lastVotes[member].Height == h.number }
		h.Net.Send(&wire.Value{Height: h.number, Value: h.value}, slices.DeleteFunc(h.Net.Peers(), hasOne)...)
	}
}

// showDecision sends the decision to some peers, if the height is slow to end. A member that has decided
// casts no more votes, so one that colluders gave the decision to could leave the rest without a quorum.
func (h *height) showDecision() {
	if h.decisionShown || time.Since(h.decidedAt) < 5*h.schedule.Hop() {
		return
	}
	h.decisionShown = true
	commit := h.decision()
	decisive := commit.Votes[0].Ballot
	own, _ := h.signer.state().castVote()
	differs := func(member int) bool { return h.lastVotes[member].Ballot != decisive }
	// If every honest member has cast the deciding vote, each gets q of them.
	if own.Ballot != decisive || slices.ContainsFunc(h.Net.Peers(), differs) {
		h.Net.Send(commit, h.somePeers(decisionPeers)...)
	}
}
