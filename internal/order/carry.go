package order

import (
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/record"
	"tallyglass.example/tallyglass/internal/wire"
)

// Votes go straight to every member, once. Tendermint also needs that what one
// honest member has, all get in the end. So each tells a few random peers its
// progress, and they send what it lacks.
const (
	progressEvery = 300 * time.Millisecond
	progressPeers = 2
)

func (h *height) receive(from int, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Vote:
		if h.fresh(*m) && h.committee.Valid(*m) {
			h.take(*m)
		}
	case *wire.Quorum:
		return h.receiveQuorum(m)
	case *wire.Proposal:
		return h.receiveProposal(from, m)
	case *wire.Progress:
		if m.Height == h.number {
			h.repair(from, m)
		}
	case *wire.WantBlock:
		if m.Height == h.number {
			if block, _ := h.shelf.get(m.Name); block != nil {
				h.Net.Send(&wire.Block{Height: h.number, Block: block}, from)
			}
		}
	case *wire.Block:
		if name := h.fetch.name; m.Height == h.number && !h.shelf.has(name) && h.shelf.identify(m.Block).Name == name {
			return h.shelf.put(name, m.Block)
		}
	}
	return nil
}

// fresh reports whether a vote is new and timely. A member gets one vote in
// each step, so colluders cannot grow the engine's log.
func (h *height) fresh(v wire.Vote) bool {
	return v.Height == h.number && v.Turn <= h.view.turn+1 && v.Step != record.Propose &&
		!h.reported && !h.taken[slot{v.Position, int(v.Member)}]
}

func (h *height) take(v wire.Vote) {
	h.taken[slot{v.Position, int(v.Member)}] = true
	h.noteVote(v)
	h.voter.note(v)
	if h.running() {
		h.engine.feedVote(v)
	} else {
		h.early = append(h.early, v)
	}
}

// receiveQuorum takes votes of any turn: honest members have been there.
func (h *height) receiveQuorum(q *wire.Quorum) error {
	if len(q.Votes) == 0 || q.Votes[0].Height != h.number || h.decision() != nil {
		return nil
	}
	first := q.Votes[0]
	if decides(q) {
		if !h.committee.validQuorum(q) {
			return nil
		}
		return h.commits.put(q)
	}
	if !h.running() || first.Step != record.Prevote && first.Step != record.Precommit {
		return nil
	}
	// A mixed quorum only moves the engine to its turn. A unanimous one may
	// also outweigh a colluder's other vote.
	place, news := slot{first.Position, anyQuorum}, first.Turn > h.view.turn
	if unanimous(q) {
		_, known := h.engine.majority(first.Turn, first.Step)
		place.member, news = unanimousQuorum, !known
		if first.Turn > h.view.turn+1 {
			place.member = anyQuorum // the engine cannot note the majority yet, so it may need it again
		}
	}
	if news && !h.taken[place] && h.committee.validQuorum(q) {
		h.taken[place] = true
		for _, v := range q.Votes {
			h.noteVote(v)
			h.voter.note(v)
		}
		h.engine.feedQuorum(q)
	}
	return nil
}

func (h *height) receiveProposal(from int, p *wire.Proposal) error {
	head := p.Head
	if head.Height != h.number || head.Turn-h.view.turn > 1 || head.Step != record.Propose || h.reported {
		return nil
	}
	// Only a proposer's first block counts.
	if first, ok := h.proposals[head.Turn]; ok && first != head {
		return nil
	} else if !ok && (int(head.Member) != h.proposer(head.Turn) || !h.committee.Valid(head)) {
		return nil
	}
	h.proposals[head.Turn] = head
	h.noteVote(head)
	relay := slot{head.Position, int(head.Member)}
	if p.Block == nil || h.taken[relay] || h.shelf.identify(p.Block) != head.Block {
		return nil
	}
	if from == int(head.Member) {
		h.taken[relay] = true
		to := slices.DeleteFunc(h.Net.Peers(), func(member int) bool {
			return h.group(member) != h.group(h.Self) || !slices.Contains(p.Relay, uint16(member))
		})
		h.Net.Send(&wire.Proposal{Head: head, Block: p.Block}, to...)
	}
	if h.shelf.has(head.Block.Name) {
		return nil
	}
	return h.shelf.put(head.Block.Name, p.Block)
}

// relayPatience is the wait before asking for a block that may be on its way.
func (h *height) relayPatience() time.Duration {
	first, _ := h.schedule.Timeouts()
	return first.Prevote / 4
}

// A fetch is the search for one block.
type fetch struct {
	name  [32]byte
	next  time.Time
	tries int
}

// seek asks for a block, one peer at a time and ever more slowly, since it may
// be large. The proposer has it for sure, but must not be asked by all at once.
// It is asked second, in time for a prevote that others are already waiting for.
func (h *height) seek(name [32]byte, patience time.Duration) {
	f := &h.fetch
	if f.name != name {
		*f = fetch{name: name, next: time.Now().Add(patience)}
	}
	if time.Now().Before(f.next) {
		return
	}
	f.tries++
	f.next = time.Now().Add(max(busyTick, h.relayPatience()*2/3) * time.Duration(min(1+f.tries/4, 8)))
	to := h.somePeers(1)
	if f.tries%3 == 2 {
		to = []int{h.proposer(h.view.turn)}
	}
	h.Net.Send(&wire.WantBlock{Height: h.number, Name: name}, to...)
}

func (h *height) somePeers(count int) []int {
	peers := h.Net.Peers()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(count, len(peers))]
}

func (h *height) tellProgress() {
	if !h.running() || !h.progress.ready(progressEvery) {
		return
	}
	turn := h.view.turn
	p := &wire.Progress{Height: h.number, Turn: turn, Prevotes: h.held(record.Prevote), Precommits: h.held(record.Precommit)}
	_, p.HasProposal = h.proposals[turn]
	if polka, ok := h.engine.lastMajority(turn, record.Prevote, anything); ok {
		p.AfterPolka = polka + 1
	}
	h.Net.Send(p, h.somePeers(progressPeers)...)
}

// held returns a bit for each member whose vote in a step of this turn has come.
func (h *height) held(step record.Step) []byte {
	bits := make([]byte, (h.Chain.Size()+7)/8)
	set, position := h.engine.set(h.view.turn, step), h.ballot(step, wire.BlockID{}).Position
	for member, i := range h.committee.index {
		if h.taken[slot{position, member}] || set.GetByIndex(i) != nil {
			bits[member/8] |= 1 << (member % 8)
		}
	}
	return bits
}

// repair sends a peer what its progress shows that it lacks.
func (h *height) repair(to int, p *wire.Progress) {
	if commit := h.decision(); commit != nil {
		h.Net.Send(commit, to)
		return
	}
	turn := h.view.turn
	if !h.running() || p.Turn > turn+1 {
		return
	}
	if !h.sendLaterTurn(to, p.Turn) {
		if head, ok := h.proposals[p.Turn]; ok && !p.HasProposal {
			h.Net.Send(&wire.Proposal{Head: head}, to)
		}
		h.sendMissing(to, h.engine.votes(p.Turn, record.Prevote), p.Prevotes)
		h.sendMissing(to, h.engine.votes(p.Turn, record.Precommit), p.Precommits)
	}
	if polka, ok := h.engine.lastMajority(turn, record.Prevote, anything); ok && polka >= p.AfterPolka {
		h.Net.Send(h.engine.votes(polka, record.Prevote), to)
	}
}

// sendLaterTurn sends the newest quorum after the peer's turn, if there is one.
func (h *height) sendLaterTurn(to int, theirs uint32) bool {
	for turn := h.view.turn; turn > theirs; turn-- {
		for _, step := range []record.Step{record.Precommit, record.Prevote} {
			if h.engine.set(turn, step).HasTwoThirdsAny() {
				h.Net.Send(h.engine.votes(turn, step), to)
				return true
			}
		}
	}
	return false
}

func (h *height) sendMissing(to int, have *wire.Quorum, bits []byte) {
	for _, v := range have.Votes {
		if i := int(v.Member); i/8 < len(bits) && bits[i/8]>>(i%8)&1 == 0 {
			h.Net.Send(&v, to)
		}
	}
}
