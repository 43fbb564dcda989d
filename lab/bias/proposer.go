package bias

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// A proposer is the coalition in agreement. It runs no consensus engine: it
// follows the honest members' votes and history, and signs whatever suits it.
//
// At each height the first colluder in the order is the leader. The part of the
// coalition that has the leader's links makes, proposes and votes for all.
type proposer struct {
	*coalition
	schedule  schedule.Schedule
	committee *order.Committee
	signers   multisig.Keys
	claims    []uint64 // by member: the newest height that it says is certified
	forging   bool     // a forgery has been decided
	attempt
}

// An attempt is the work on one height.
type attempt struct {
	height uint64
	tip    []spec.Epoch   // of the height before; nil if that was skipped
	order  schedule.Order // nil until the cue is known
	leader int
	began  time.Time

	dealings map[int][]byte // of honest members
	own      *offering
	made     bool           // or given up
	rivals   map[int]*block // by honest maker
	values   []agree.Value  // that honest members have shown
	turn     uint32
	proposal *wire.Proposal // the coalition's newest
	voted    map[uint32]bool

	fetched, asked, repeated time.Time
}

func newProposer(c *coalition) *proposer {
	return &proposer{
		coalition: c, schedule: schedule.Of(c.Chain), committee: order.NewCommittee(c.Chain.Committee(0)),
		signers: c.Chain.SigningKeys(), claims: make([]uint64, c.Size()),
	}
}

func (p *proposer) enter(height uint64, tip []spec.Epoch) {
	p.attempt = attempt{
		height: height, tip: tip, dealings: map[int][]byte{}, rivals: map[int]*block{}, voted: map[uint32]bool{},
	}
}

func (p *proposer) tactic() tactic {
	if p.forging {
		return cancel
	}
	return heightTactic(p.height)
}

func (p *proposer) note(e event) {
	p.log.note(entry{event: e, number: p.height, detail: string(p.tactic())})
}

// every reports whether d has passed since last, and if so sets last to now.
func every(d time.Duration, last *time.Time) bool {
	if time.Since(*last) < d {
		return false
	}
	*last = time.Now()
	return true
}

func (p *proposer) run(ctx context.Context) (err error) {
	p.enter(1, []spec.Epoch{})
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case l := <-p.agreement:
			err = p.receive(ctx, l)
		case <-ticker.C:
			err = p.advance()
		}
	}
	return err
}

func (p *proposer) receive(ctx context.Context, l letter) error {
	switch m := l.message.(type) {
	case *wire.HeightClaim:
		p.claims[l.from] = m.Certified
	case *wire.History:
		if m.First == p.height && len(m.Records) > 0 {
			return p.finish(ctx, m.Records)
		}
	case *wire.WantDealings:
		return p.offerDealings(l, m.Height)
	case *wire.Dealings:
		if m.Height == p.height && len(p.dealings) < p.pool() {
			p.dealings[l.from] = m.Dealings
		}
	case *wire.Candidate:
		return p.receiveCandidate(l, m)
	case *wire.Roll:
		p.receiveRoll(l, m)
	case *wire.Checked, *wire.Vouch, *wire.WantBlock:
		p.receiveAsMaker(l)
	case *wire.Value:
		p.learn(m.Height, m.Value)
	case *wire.Proposal:
		p.learn(m.Head.Height, m.Value)
		p.judge(m)
	case *wire.Vote:
		p.followTurn(m)
	}
	return nil
}

func (p *proposer) followTurn(v *wire.Vote) {
	turn := v.Turn
	if v.Step == signstate.Precommit && v.Block == (wire.BlockID{}) {
		turn++
	}
	if v.Height == p.height {
		p.turn = max(p.turn, turn)
	}
}

func (p *proposer) learn(height uint64, value agree.Value) {
	known := slices.ContainsFunc(p.values, func(v agree.Value) bool { return v.Header() == value.Header() })
	if height == p.height && !known {
		p.values = append(p.values, value)
	}
}

// fetch asks for the height's block, once an honest member has certified it.
func (p *proposer) fetch() {
	holders := slices.DeleteFunc(p.peers(p.ear), func(m int) bool { return p.claims[m] < p.height })
	if len(holders) > 0 && every(3*time.Second, &p.fetched) {
		want := &wire.WantHistory{Part: history.Blocks, First: p.height, End: p.height + 1}
		p.send(p.ear, want, anyOf(holders))
	}
}

// finish takes a certified block, and moves on to the next height.
func (p *proposer) finish(ctx context.Context, data []byte) error {
	b, err := history.ParseBlock(p.Chain, data)
	if err != nil {
		return err
	}
	var sets []dealing.Set
	for _, s := range b.Shares {
		sets = append(sets, dealing.Set{Commitments: s.Commitments, Shares: s.Encrypted})
	}
	p.noteOutcome(b.Epochs[len(b.Epochs)-1].Header)
	if slices.ContainsFunc(sets, p.holdsForgery) {
		p.note(forgery)
		p.forging = true
	}
	put(ctx, p.blocks, decidedBlock{p.height, sets})
	p.enter(p.height+1, b.Epochs)
	return nil
}

func (p *proposer) noteOutcome(winner spec.Header) {
	switch {
	case p.own == nil || p.own.value == nil:
	case p.own.header != winner:
		p.note(lost)
	default:
		p.note(decided)
		if len(p.rivals) > 0 {
			p.note(outdid)
		}
	}
}

func (p *proposer) advance() error {
	// After an interruption, what has been opened is not worth fetching.
	if round := p.newest.Load(); round > 0 && p.HeightOf(p.EpochOf(round)) > p.height {
		p.enter(p.HeightOf(p.EpochOf(round)), nil)
	}
	p.fetch()
	if p.order == nil {
		p.findOrder()
	}
	if p.tactic() == cancel && len(p.dealings) == 0 {
		p.askForDealings() // every part needs one to negate
	}
	if !p.leads() {
		return nil
	}
	if err := p.makeBlock(); err != nil {
		return err
	}
	p.offerBlock()
	p.takeTurn()
	return nil
}

// findOrder shuffles the members as they do. The coalition knows a cue's opening before they do.
func (p *proposer) findOrder() {
	seed := p.opener.cues.take(p.height)
	if p.schedule.Cue(p.height) < 1 {
		chain := p.Hash()
		seed = binary.BigEndian.AppendUint64(chain[:], p.height)
	}
	if seed == nil {
		return
	}
	p.order = p.schedule.Order(seed)
	if p.rigged {
		putColluderFirst(p.order)
	}
	place := slices.IndexFunc(p.order, func(m int) bool { return p.keys[m] != nil })
	p.leader, p.began = p.order[place], time.Now()
	if start := p.schedule.Start(p.height); start.After(p.began) {
		p.began = start
	}
	if place == 0 {
		p.note(cameFirst)
	}
}

func (p *proposer) leads() bool { return p.order != nil && p.meshes[p.leader] != nil }

// promise returns how many ones the block of a value promises, or a half if the block is not known.
func (p *proposer) promise(value agree.Value) int {
	blocks := slices.Collect(maps.Values(p.rivals))
	if p.own != nil {
		blocks = append(blocks, p.own.block)
	}
	for _, b := range blocks {
		if b.header.Hash() == value.Header() {
			return b.ones
		}
	}
	return (p.EpochsPerBlock*p.RoundsPerEpoch + 1) / 2
}

// takeTurn proposes the most promising of all vouched blocks, if the turn is a colluder's.
// A proposal is signed, so it may travel on any link.
func (p *proposer) takeTurn() {
	member := p.order.Proposer(p.turn)
	if p.keys[member] == nil {
		return
	}
	if p.proposal == nil || p.proposal.Head.Turn != p.turn {
		values := p.values
		// A hidden voucher waits for another to be compared with.
		if p.own != nil && p.own.value != nil && (p.tactic() != hide || len(values) > 0) {
			values = append([]agree.Value{p.own.value}, values...)
		}
		if len(values) == 0 {
			return
		}
		best := slices.MaxFunc(values, func(a, b agree.Value) int { return p.promise(a) - p.promise(b) })
		head := p.ballot(member, signstate.Propose, p.turn, p.committee.BlockID(p.height, best))
		p.proposal, p.repeated = &wire.Proposal{Head: head, Value: best}, time.Time{}
		p.note(proposed)
	}
	if every(2*p.schedule.Hop(), &p.repeated) {
		p.send(p.leader, p.proposal, p.peers(p.leader)...)
		p.vote(p.turn, p.proposal.Head.Block)
	}
}

// judge helps an honest member's proposal if it promises enough ones, or is of the
// coalition's own block. Otherwise it votes for nothing.
func (p *proposer) judge(m *wire.Proposal) {
	if m.Head.Height != p.height || !p.leads() || p.keys[int(m.Head.Member)] != nil || p.voted[m.Head.Turn] {
		return
	}
	p.voted[m.Head.Turn] = true
	id, own := m.Head.Block, p.own != nil && slices.Equal(p.own.value, m.Value)
	if !own && p.tooFew(p.promise(m.Value)) {
		id = wire.BlockID{}
		p.note(vetoed)
	}
	p.vote(m.Head.Turn, id)
}

func (p *proposer) ballot(member int, step signstate.Step, turn uint32, id wire.BlockID) wire.Vote {
	ballot := wire.Ballot{Position: signstate.Position{Height: p.height, Turn: turn, Step: step}, Block: id}
	return p.committee.Sign(member, p.keys[member].Consensus, ballot)
}

// vote has every colluder prevote and precommit at once.
func (p *proposer) vote(turn uint32, id wire.BlockID) {
	for _, step := range []signstate.Step{signstate.Prevote, signstate.Precommit} {
		votes := new(wire.Quorum)
		for _, member := range p.members {
			votes.Votes = append(votes.Votes, p.ballot(member, step, turn, id))
		}
		p.send(p.leader, votes, p.peers(p.leader)...)
	}
}
