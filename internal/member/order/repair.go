package order

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/offpeak"
)

// Votes go straight to every member, once. Tendermint also needs that what one
// honest member has, all get in the end. So each tells a few random peers its
// progress, and they send what it lacks.
const (
	progressEvery = 300 * time.Millisecond
	progressPeers = 2
	// Each that is shown a decision shows it in turn, so three steps reach 120 members.
	decisionPeers = 16
	// A healthy height is decided before the first repair.
	firstRepairAfter = time.Second
	longestQuiet     = 3 * time.Second
	// Repairs are not paced by the upload budget, so this bounds what a peer can ask for.
	repairEvery = time.Second
)

func (h *height) tellProgress() {
	if !h.running() {
		// A member that has restarted may have missed the only copy of the value.
		if h.order != nil && h.progress.Ready(time.Now(), offpeak.Beat) {
			h.Net.Send(&wire.Progress{Height: h.number, HasValue: h.value != nil}, h.somePeers(progressPeers)...)
		}
		return
	}
	if !h.needsRepair() || !h.progress.Ready(time.Now(), progressEvery) {
		return
	}
	turn := h.view.turn
	p := &wire.Progress{
		Height: h.number, HasValue: true, Turn: turn,
		Prevotes: h.held(signstate.Prevote), Precommits: h.held(signstate.Precommit),
	}
	_, p.HasProposal = h.proposals[turn]
	if polka, ok := h.engine.lastMajority(turn, signstate.Prevote, anything); ok {
		p.AfterPolka = polka + 1
	}
	if id, _ := h.engine.majority(p.AfterPolka-1, signstate.Prevote); someBlock(id) && h.named(id) == nil {
		p.AfterPolka-- // so that it is sent again, with its value
	}
	to := h.somePeers(progressPeers)
	h.Net.Send(p, to...)
	if own, ok := h.signer.state().castVote(); ok && own.Height == h.number && own.Turn > turn {
		h.Net.Send(&own, to...) // the engine has lost its log, and so perhaps have the others
	}
}

// needsRepair is false while votes or witnesses are still coming in, since on a busy machine repairs would
// only duplicate them. Colluders could send theirs one by one, so that lasts for a short time only.
func (h *height) needsRepair() bool {
	flowing := time.Since(h.lastNews) < progressEvery && time.Since(h.progress.Last) < longestQuiet
	return time.Since(h.began) >= firstRepairAfter && !flowing
}

func (h *height) somePeers(count int) []int {
	peers := h.Net.Peers()
	h.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(count, len(peers))]
}

// held returns a bit for each member whose vote in a step of this turn has come.
func (h *height) held(step signstate.Step) []byte {
	set, position := h.engine.set(h.view.turn, step), h.ballot(step, wire.BlockID{}).Position
	return h.memberBits(func(member int) bool {
		return h.taken[slot{position, member}] || set.GetByIndex(h.committee.index[member]) != nil
	})
}

func (s *Service) bitsSize() int { return (s.Committee.Size() + 7) / 8 }

// memberBits returns a bit for each member, which is set for those that are chosen.
func (s *Service) memberBits(chosen func(member int) bool) []byte {
	bits := make([]byte, s.bitsSize())
	for member := range s.Committee.Size() {
		if chosen(member) {
			bits[member/8] |= 1 << (member % 8)
		}
	}
	return bits
}

func hasBit(bits []byte, member int) bool { return bits[member/8]>>(member%8)&1 == 1 }

// repair sends a peer what its progress shows that it lacks.
func (h *height) repair(to int, p *wire.Progress) {
	if h.value == nil || !h.repaired[to].Ready(time.Now(), repairEvery) {
		return
	}
	if commit := h.decision(); commit != nil {
		h.Net.Send(commit, to)
		return
	}
	if !p.HasValue {
		h.Net.Send(&wire.Value{Height: h.number, Value: h.value}, to)
		return
	}
	turn := h.view.turn
	if !h.running() || p.Turn > turn+1 {
		return
	}
	if !h.sendLaterTurn(to, p.Turn) {
		if head, ok := h.proposals[p.Turn]; ok && !p.HasProposal {
			h.Net.Send(&wire.Proposal{Head: head, Value: h.named(head.Block)}, to)
		}
		h.sendMissing(to, h.quorum(p.Turn, signstate.Prevote), p.Prevotes)
		h.sendMissing(to, h.quorum(p.Turn, signstate.Precommit), p.Precommits)
	}
	if polka, ok := h.engine.lastMajority(turn, signstate.Prevote, anything); ok && polka >= p.AfterPolka {
		h.Net.Send(h.quorum(polka, signstate.Prevote), to)
	}
}

// sendLaterTurn sends the newest quorum that ends the peer's turn or comes after it, if there is one.
func (h *height) sendLaterTurn(to int, theirs uint32) bool {
	for turn := h.view.turn; turn > theirs; turn-- {
		for _, at := range []signstate.Position{
			{Turn: turn, Step: signstate.Precommit},
			{Turn: turn, Step: signstate.Prevote},
			{Turn: turn - 1, Step: signstate.Precommit},
		} {
			if h.engine.set(at.Turn, at.Step).HasTwoThirdsAny() {
				h.Net.Send(h.quorum(at.Turn, at.Step), to)
				return true
			}
		}
	}
	return false
}

func (h *height) sendMissing(to int, have *wire.Quorum, bits []byte) {
	have.Votes = slices.DeleteFunc(have.Votes, func(v wire.Vote) bool {
		i := int(v.Member)
		return i/8 >= len(bits) || hasBit(bits, i)
	})
	if len(have.Votes) > 0 {
		h.Net.Send(have, to)
	}
}
