package order

import (
	"math/rand/v2"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/member/spread"
)

// A bundle is a polka, or a turn's ticket: the q precommits that end it. Every member has one for the coming proposers,
// and a proposer has one for every member. Among a thousand members, either would fill one member's link for seconds.
// So few send theirs at once, and the rest only if the proposer has not said that it has one. The
// proposer cuts its own into pieces, which all relay.
type bundles struct {
	pushed   [2]uint32 // the turn and the polka last sent to coming proposers, each plus one
	ticketed uint32    // one past the last turn whose ticket was sent
	owed     []owedBundle
	had      map[holding]uint32 // one past the last turn of which a member has said that it has one
	pile     *spread.Pile[topic]
}

type owedBundle struct {
	turn uint32
	holding
	due time.Time
}

type holding struct {
	member int
	step   signstate.Step
}

// A topic is one of the two bundles that the proposer of a turn sends.
type topic struct {
	turn uint32
	step signstate.Step
}

// openTopics is those of the present and the next proposer, and of one more for a relay that is a turn ahead.
const openTopics = 6

func (s *Service) newBundles() bundles {
	n := s.Committee.Size()
	largest := (n+1)*len(wire.Encode(&wire.Vote{})) + maxValue
	pile := spread.NewPile[topic](spread.Config{Members: n, Self: s.Self, MaxSize: largest, Keep: openTopics})
	return bundles{had: map[holding]uint32{}, pile: pile}
}

// pushPolka tells the next two proposers of the last value with a polka.
// Otherwise colluders could lock one member on it in secret, and fail every
// honest proposal until that member's own turn.
func (h *height) pushPolka() {
	turn := h.view.turn
	polka, ok := h.lastPolka()
	if ok && h.bundles.pushed != [2]uint32{turn + 1, polka + 1} {
		h.bundles.pushed = [2]uint32{turn + 1, polka + 1}
		h.owe(h.order.Proposer(turn+1), polka, signstate.Prevote)
		h.owe(h.order.Proposer(turn+2), polka, signstate.Prevote)
	}
}

// pushTicket sends the q precommits that end a turn to the next proposer, who
// sends them to all. Honest members then begin an honest turn within a few trips of
// each other, however colluders have hurried some of them.
func (h *height) pushTicket() {
	turn := h.view.turn
	if h.hasTicket() || !h.engine.set(turn, signstate.Precommit).HasTwoThirdsAny() {
		return
	}
	if id, _ := h.engine.majority(turn, signstate.Precommit); someBlock(id) {
		return // they are a decision, which the engine has reached this instant
	}
	h.bundles.ticketed = turn + 1
	next := h.order.Proposer(turn + 1)
	h.owe(next, turn, signstate.Precommit)
	if next == h.Self {
		h.showToAll(turn+1, h.quorum(turn, signstate.Precommit))
	}
}

func (h *height) hasTicket() bool { return h.bundles.ticketed > h.view.turn }

// owe sets the time at which a proposer is sent a bundle. The coin is secret,
// or colluders could keep their votes from those who go first.
func (h *height) owe(proposer int, turn uint32, step signstate.Step) {
	staggers := h.scale.atOnce > 0 && h.mayUsePieces()
	if proposer == h.Self {
		if staggers { // its own bundle would tell them too, but that is paced, and may come too late
			h.Net.Send(&wire.HasBundle{Height: h.number, Turn: turn, Step: step}, h.Net.Peers()...)
		}
		return
	}
	due := time.Now()
	if coin := rand.IntN(h.Committee.Size()); staggers && coin >= 8*h.scale.atOnce {
		due = due.Add(3 * h.schedule.Hop())
	} else if staggers && coin >= h.scale.atOnce {
		due = due.Add(3 * h.schedule.Hop() / 2)
	}
	h.bundles.owed = append(h.bundles.owed, owedBundle{turn, holding{proposer, step}, due})
}

func (h *height) sendOwed() {
	h.bundles.owed = slices.DeleteFunc(h.bundles.owed, func(o owedBundle) bool {
		needless, due := h.bundles.had[o.holding] > o.turn, !time.Now().Before(o.due)
		if due && !needless {
			h.Net.Send(h.quorum(o.turn, o.step), o.member)
		}
		return due || needless
	})
}

// noteBundle follows a member's word that it has one. A false word costs only that member.
func (h *height) noteBundle(member int, turn uint32, step signstate.Step) {
	of := holding{member, step}
	h.bundles.had[of] = max(h.bundles.had[of], turn+1)
}

// showToAll sends a bundle of the member that proposes in a turn.
func (h *height) showToAll(turn uint32, q *wire.Quorum) {
	data := wire.Encode(q)
	if len(data) <= h.scale.largestWhole || !h.mayUsePieces() {
		h.Net.Send(q, h.Net.Peers()...)
		return
	}
	for member, piece := range spread.Cut(data, h.Committee.Size(), h.Self) {
		m := &wire.QuorumPiece{Height: h.number, Turn: turn, Step: q.Votes[0].Step, Piece: piece}
		if member != h.Self {
			h.Net.Send(m, member)
		} else {
			defer h.relay(m) // once the others have theirs
		}
	}
}

func (h *height) relay(m *wire.QuorumPiece) {
	h.Net.Send(m, spread.Receivers(h.Self, h.Net.Peers())...)
}

// receivePiece relays only for the present and the next proposer, since relaying multiplies a colluder's bytes.
// That leaves an honest one enough relays: q − f honest members have cast the precommits in its ticket.
// A member that is further behind does not relay, but it needs that ticket most.
func (h *height) receivePiece(from int, m *wire.QuorumPiece) error {
	sender, ahead := int(m.Piece.Sender), int64(m.Turn)-int64(h.view.turn)
	timely := m.Height == h.number && m.Turn > 0 && ahead >= 0 && ahead <= int64(h.Committee.Size())
	if !timely || !isVoteStep(m.Step) || h.order == nil || sender != h.order.Proposer(m.Turn) || sender == h.Self {
		return nil
	}
	own, data := h.bundles.pile.Add(topic{m.Turn, m.Step}, from, m.Piece)
	if own && ahead <= 1 && h.mayUsePieces() && int(m.Piece.Size) > h.scale.largestWhole {
		h.relay(m)
	}
	whole, _ := wire.Parse(data)
	if q, ok := whole.(*wire.Quorum); ok {
		h.Unwrapped(sender, q)
		return h.messages.Excuse(func() error { return h.receive(sender, q) }) // the last relay is not to pay for it
	}
	return nil
}

// awaitsPolka reports whether this member's lock forbids a prevote for a proposal. The polka
// that frees the lock is larger than the proposal, and may come after it.
func (h *height) awaitsPolka(head wire.Vote) bool {
	lock, locked := recorded(h.signer.state().Lock)
	return locked && lock.Height == h.number && lock.Turn < head.Turn && lock.Block != head.Block &&
		!h.engine.frees(lock.Ballot, head.Turn)
}
