package agree

import (
	"maps"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/spread"
)

// While the first maker hands its pieces out at leisure, the first third rebuild its block for everybody. Relaying
// the other two thirds would triple the traffic. So a member that has the block before its piece holds that piece as
// a spare, for those who ask. Colluders who relay to some and not to others then gain only that traffic.

const (
	// askAhead is how many hops before the end of the spread a member asks, so that its token is still on time.
	askAhead = 10
	// leastLeisure is the hops of a spread in which the first third are out well before that.
	leastLeisure = 3 * askAhead
)

// spares is what a member knows of the spare pieces of the first maker's block.
type spares struct {
	begun  bool // some piece of that block has come
	asked  bool
	own    *wire.RelayedPiece
	askers map[int]bool // whether each is still owed that
}

func (h *height) hasBlockOf(maker int) bool {
	_, judged := h.checker.verdicts[maker]
	return judged || h.candidates[maker] != nil
}

// sparesFor reports whether pieces of a maker's block may be held as spares now, or were so many hops ago.
func (h *height) sparesFor(maker int, hops time.Duration) bool {
	leisurely := h.schedule.Spread() >= leastLeisure*h.schedule.Hop()
	return leisurely && h.order != nil && maker == h.order[0] && h.spreading(hops)
}

func (h *height) receiveWantPieces(from int, want *wire.WantPieces) {
	if _, again := h.spares.askers[from]; want.Height == h.number && !again {
		h.spares.askers[from] = true
	}
}

// exchangeSpares asks all for their spares once, if the block is still lacking, and gives each asker its own once.
func (h *height) exchangeSpares() {
	s, first := &h.spares, h.order[0]
	if !s.begun || !h.inPieces() {
		return
	}
	due := h.elapsed >= h.schedule.Spread()-askAhead*h.schedule.Hop()
	if due && !s.asked && !h.checker.busy && !h.hasBlockOf(first) {
		s.asked = true
		h.Net.Send(&wire.WantPieces{Height: h.number}, h.Net.Peers()...)
	}
	if s.own == nil {
		return
	}
	owed := slices.DeleteFunc(slices.Collect(maps.Keys(s.askers)), func(member int) bool { return !s.askers[member] })
	for _, member := range spread.Receivers(h.Self, owed) {
		s.askers[member] = false
		h.Net.Send(s.own, member)
	}
}
