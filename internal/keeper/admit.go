package keeper

import (
	"net/netip"
	"time"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
	"tallyglass.example/tallyglass/internal/spec"
)

// A socket is a connection that the kernel still holds.
type socket interface {
	// state fails for any but an established connection of plain TCP, in which both queues are empty.
	state() (tcpState, error)
	// freeze lets numbers be read, and the connection be forgotten without a word. thaw undoes it.
	freeze() error
	thaw() error
	// numbers returns the next sequence number of each side. It fails as state does.
	numbers() (ours, theirs uint32, err error)
	forget() error
}

type tcpState struct {
	local, remote netip.AddrPort
	segment       int    // the most data in one
	window        uint32 // the client's, scaled
	scale         uint8
	stamps        bool
	stamp         uint32 // ours, now
	roundTrip     time.Duration
}

// These are the outcomes of an offer. All but the first two are refusals.
const (
	offerParked = "parked"
	offerBroken = "broken" // it changed while it was being parked

	offerDraining = "draining"
	offerPosition = "position" // is not in the log
	offerBusy     = "busy"     // bytes are on their way, or the socket is of another kind
	offerPath     = "path"     // not by the device's gateway, or only for short segments
	offerKeys     = "keys"
	offerFull     = "full"
)

func isRefusal(outcome string) bool { return outcome != offerParked && outcome != offerBroken }

// admit parks a stream if it can. Nothing is sealed before the last step, after which nothing is refused.
func (k *keeper) admit(session uint64, o *handoff.Offer, c socket) (outcome string) {
	next, start, found := k.log.Load().after(session, o.At)
	if !found || o.At.Round == 0 { // until a round has come there is none to repeat, or to go on from
		return offerPosition
	}
	state, err := c.state()
	client := state.remote.Addr()
	if err != nil {
		return offerBusy
	} else if state.segment < spec.MaxEventSize+recordOverhead || !k.device.reaches(state.local.Addr(), client) {
		return offerPath
	}
	sealer, record, ok := newSealer(o.Keys)
	if !ok {
		return offerKeys
	}
	b, index := k.table.reserve(client, o.Rank)
	if b == nil {
		return offerFull
	} else if k.draining.Load() { // only now, or the keeper could find its table empty and stop meanwhile
		k.table.release(b, index, client)
		return offerDraining
	}
	s := stream{
		sealer: sealer, flow: flowOf(state.local, state.remote), size: uint8(client.BitLen() / 8),
		scale: state.scale, stamps: state.stamps, clock: state.stamp - uint32(k.clock().Milliseconds()),
		record: record - next, lacks: next, next: next, pause: min(leastPause+2*state.roundTrip, longestPause),
	}
	shared := &b.slots[index]
	shared.window.Store(state.window >> state.scale)
	outcome = k.takeOver(c, s.flow, shared, b.first+index)
	if outcome != offerParked {
		k.table.release(b, index, client)
		return outcome
	}
	s.seq = shared.sent.Load() - start
	b.fill(index, s)
	return offerParked
}

// takeOver takes a connection away from the kernel.
func (k *keeper) takeOver(c socket, f flow, shared *slot, index int) (outcome string) {
	if c.freeze() != nil {
		return offerBusy
	}
	ours, theirs, err := c.numbers()
	if err == nil {
		shared.acked.Store(ours)
		shared.sent.Store(ours)
		shared.expects.Store(theirs)
		shared.stamp.Store(0)
		shared.ended.Store(0)
		err = k.device.add(f, index)
	}
	if err != nil && c.thaw() == nil {
		return offerBusy
	} else if err != nil {
		return offerBroken
	}
	// A packet may have reached the socket before the kernel program knew of the flow.
	oursNow, theirsNow, err := c.numbers()
	if err != nil || oursNow != ours || theirsNow != theirs || c.forget() != nil {
		k.device.remove(f)
		_ = c.thaw() // so that the client hears of the end, if that can still be
		return offerBroken
	}
	return offerParked
}
