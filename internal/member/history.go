package member

import (
	"bytes"
	"cmp"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/host"
)

// historyPeers joins a member's fetcher to its peers, and answers theirs. It is a [fetch.Member].
type historyPeers struct {
	services *Services
	// Questions have an inbox of their own, so that no answer to this member waits for a read of its disk.
	questions, others *inbox.Inbox
	lastAnswer        *wire.History
}

func (h *historyPeers) Next() uint64             { return h.services.reveal.Next() }
func (h *historyPeers) Peers() []int             { return h.services.out.Peers() }
func (h *historyPeers) Superseded(peer int) bool { return h.services.superseded(peer) }

func (h *historyPeers) Speed() int {
	return cmp.Or(h.services.UplinkMbit, mesh.DefaultUplinkMbit) * 1e6 / 8
}

// Room goes by the slowest link, since a peer's speed is not known.
func (h *historyPeers) Room() int {
	return account.Sizes{Members: h.services.Chain.Newest().Size()}.OfLink(1, true).QueuedHistory
}

// reservedSpace has room for the most blocks that one height can bring, and for half a day of new rounds.
const reservedSpace = 256 << 20

func (h *historyPeers) DiskIsFull() bool {
	space, err := host.Disk(h.services.Dir)
	return err == nil && space.Free < reservedSpace
}

func (h *historyPeers) Ask(peer int, want history.Want) {
	h.services.out.Send((*wire.WantHistory)(&want), peer)
}

func (h *historyPeers) Tell(certified uint64, asks bool, peers ...int) {
	claim := &wire.HeightClaim{Certified: certified, Committee: h.services.Chain.Newest().Number, Asks: asks}
	h.services.out.Send(claim, peers...)
}

func (h *historyPeers) Verified(peer, bytes int) { h.services.transport.Refund(peer, bytes) }
func (h *historyPeers) Lied(peer int)            { h.services.monitor.NoteWrongShare(peer) }

// receive takes the messages of both inboxes. It fails only if the disk does.
func (h *historyPeers) receive(from int, message wire.Message) error {
	s := h.services
	switch m := message.(type) {
	case *wire.HeightClaim:
		s.fetcher.ReceiveHeight(from, m.Certified, m.Asks)
	case *wire.History:
		s.fetcher.ReceiveAnswer(from, (*history.Answer)(m))
	case *wire.WantHistory:
		answer, err := history.Read(s.Chain, s.store, history.Want(*m), history.PeerAnswer)
		if err != nil {
			return err
		}
		s.out.Send(h.share(answer), from)
	}
	return nil
}

// share returns the last message if it says the same, so that all who fetch one block wait for one copy of it.
func (h *historyPeers) share(a *history.Answer) *wire.History {
	if l := h.lastAnswer; l == nil || l.Want != a.Want || l.First != a.First || !bytes.Equal(l.Records, a.Records) {
		h.lastAnswer = (*wire.History)(a)
	}
	return h.lastAnswer
}

// maxHistoryMessage bounds an answer about the past, given the largest committee that there has been.
func maxHistoryMessage(largest *spec.Committee) int {
	return len(wire.Encode(&wire.History{})) + max(history.PeerAnswer, history.MaxBlock(largest))
}
