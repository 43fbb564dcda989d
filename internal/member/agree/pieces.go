package agree

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/spread"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// KeptPieces is how many of each relay's pieces wait for the rest of their blocks. Relays take the earliest place
// first, so to push an honest maker's piece out takes this many faulty makers ahead of it.
const KeptPieces = 8

// A part is this member's piece of one maker's block.
type part struct {
	unsent *wire.RelayedPiece // nil once it is relayed, or held as a spare
	sentAt time.Duration      // in the height's elapsed time
	ask    delay.Pacer        // for the whole block
	asked  bool               // and the maker has not answered
}

func (m *Machine) newPile() *spread.Pile[struct{}] {
	// A committee's first block pins the certificates of the one before, which have a bit for each of its members.
	largest := BlockSize(m.Committee) + m.Committee.EpochsPerBlock*spec.MaxMembers/8 + spec.MaxChangesSize
	return spread.NewPile[struct{}](spread.Config{
		Members: m.Committee.Size(), Self: m.Self, MaxSize: largest, Keep: KeptPieces,
	})
}

func (h *height) inPieces() bool { return h.Protocol(h.number) >= version.Pieces }

// pack returns what each member is sent of this member's block.
func (h *height) pack(block []byte) (messages []wire.Message) {
	if !h.inPieces() {
		return slices.Repeat([]wire.Message{&wire.Candidate{Height: h.number, Block: block}}, h.Committee.Size())
	}
	for _, piece := range spread.Cut(block, h.Committee.Size(), h.Self) {
		messages = append(messages, &wire.MakersPiece{Height: h.number, Piece: piece})
	}
	h.Receive(h.Self, messages[h.Self])
	return messages
}

func (h *height) receivePiece(from int, p *wire.RelayedPiece) {
	r, maker := h.at(p.Height), int(p.Piece.Sender)
	if r == nil {
		return
	}
	own, block := r.pile.Add(struct{}{}, from, p.Piece)
	if own {
		r.parts[maker] = &part{unsent: p}
	}
	if r == h.received && h.sparesFor(maker, 2) {
		h.spares.begun = true
		if own && h.sparesFor(maker, 0) && h.hasBlockOf(maker) {
			h.spares.own, r.parts[maker] = p, &part{}
		}
	}
	if block != nil {
		h.keepCandidate(p.Height, maker, block)
	}
}

// nextToRelay returns the earliest place's part that is not yet relayed, if that place's wave has begun.
func (h *height) nextToRelay() *part {
	for place, maker := range h.order {
		if !h.mayCheck(place) {
			break
		}
		if p := h.parts[maker]; p != nil && p.unsent != nil && h.inPieces() {
			return p
		}
	}
	return nil
}

// relayPieces passes on one piece for each maker, and never a second, since relaying multiplies a faulty maker's
// bytes. It lets one leave before it takes the next, so that an earlier place waits behind one later place at most.
func (h *height) relayPieces() {
	p := h.nextToRelay()
	if p == nil || !h.relayed.Ready(h.now, h.schedule.Relaying()) {
		return
	}
	others := slices.DeleteFunc(h.Net.Peers(), func(member int) bool { return member == int(p.unsent.Piece.Sender) })
	h.Net.Send(p.unsent, spread.Receivers(h.Self, others)...)
	p.unsent, p.sentAt = nil, h.elapsed
}

// askMakers asks for the whole of each block whose pieces have not come, as after a restart, with few links, or if
// members disagree on the protocol. Only the maker is asked, so a faulty one cannot make others repeat anything.
func (h *height) askMakers() {
	if h.spreading(2) || h.checker.busy {
		return
	}
	for place, maker := range h.order {
		p := h.parts[maker]
		if p == nil || !h.mayCheck(place) || (p.unsent != nil && h.inPieces()) || h.elapsed < p.sentAt+h.schedule.Wave()/2 {
			continue
		}
		if !h.hasBlockOf(maker) && p.ask.Ready(h.now, h.schedule.Wave()) {
			p.asked = true
			h.Net.Send(&wire.WantBlock{Height: h.number}, maker)
		}
	}
}
