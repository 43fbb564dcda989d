package member

import (
	"context"
	"encoding/binary"
	"reflect"

	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// A service is the part of a member that takes a kind of message.
type service func(*Services) Receiver

func toReveal(s *Services) Receiver  { return s.reveal.Deliver }
func toParts(s *Services) Receiver   { return s.parts.Deliver }
func toSlips(s *Services) Receiver   { return s.postmarks.Deliver }
func toFetcher(s *Services) Receiver { return s.history.others.Put }
func toHistory(s *Services) Receiver { return s.history.questions.Put }
func toChanges(s *Services) Receiver { return s.changes.Deliver }
func toMonitor(*Services) Receiver   { return discard } // it observes every message anyway

// toRevealIfHeld drops a round that lies beyond the member's blocks, since no hearing has confirmed its certificate.
func toRevealIfHeld(s *Services) Receiver {
	return func(ctx context.Context, from int, m wire.Message, size int) {
		round := m.(*wire.Newest).Round // which begins with its number
		if len(round) >= 8 && binary.BigEndian.Uint64(round) <= s.Chain.RoundsThrough(s.store.Head().Certified) {
			s.reveal.Deliver(ctx, from, m, size)
		}
	}
}

var (
	toAgree      = toAgreement(func(a *agreement) Receiver { return a.agree.Deliver })
	toAgreeSmall = toAgreement(func(a *agreement) Receiver { return a.agree.DeliverSmall })
	toOrder      = toAgreement(func(a *agreement) Receiver { return a.order.Deliver })
)

// A route says how one kind of message travels, and who takes it.
type route struct {
	kind    wire.Message
	service service
	// A service that takes messages from the fast lane must not make the sender
	// wait for other work, since the sender's shares come behind them.
	lane  mesh.Lane
	class mesh.Class // only the bulk lane is paced
	// answers holds the classes in which a question is answered. Unless the asker has
	// room in each, the question is dropped. Leave out answers as small as their question.
	answers []mesh.Class
}

func answeredIn(classes ...mesh.Class) []mesh.Class { return classes }

// routes lists every kind of message. There is no default, since a wrong one
// could put a share behind a block, or let a large answer past the budget.
var routes = indexRoutes([]route{
	{&wire.RevealedShares{}, toReveal, mesh.Fast, mesh.Unpaced, nil},
	{&wire.WantShares{}, toReveal, mesh.Fast, mesh.Unpaced, answeredIn(mesh.Unpaced)},
	{&wire.Opened{}, toReveal, mesh.Fast, mesh.Unpaced, nil},
	{&wire.WantRounds{}, toReveal, mesh.Fast, mesh.Unpaced, answeredIn(mesh.CatchUp, mesh.Unpaced)},
	{&wire.Newest{}, toRevealIfHeld, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Openings{}, toReveal, mesh.Bulk, mesh.CatchUp, nil},

	// Each seat pays for its own fast lane, whereas the bulk lanes share a budget that colluders can drain.
	{&wire.EarlyShare{}, toReveal, mesh.Fast, mesh.Unpaced, nil},
	{&wire.HeldParts{}, toParts, mesh.Fast, mesh.Unpaced, answeredIn(mesh.Unpaced)},
	{&wire.MaskPart{}, toParts, mesh.Fast, mesh.Unpaced, nil},

	{&wire.WantSignatures{}, toSlips, mesh.Fast, mesh.Unpaced, nil},
	{&wire.SlipSignatures{}, toSlips, mesh.Fast, mesh.Unpaced, nil},

	{&wire.Heartbeat{}, toMonitor, mesh.Fast, mesh.Unpaced, nil},

	// The age of a link is that of its fast lane.
	{&wire.WantWord{}, toHearings, mesh.Fast, mesh.Unpaced, answeredIn(mesh.Unpaced)},
	{&wire.Word{}, toHearings, mesh.Fast, mesh.Unpaced, nil},

	{&wire.HeightClaim{}, toFetcher, mesh.Bulk, mesh.Unpaced, nil},
	{&wire.WantHistory{}, toHistory, mesh.Bulk, mesh.Unpaced, answeredIn(mesh.History)},
	{&wire.History{}, toFetcher, mesh.Bulk, mesh.History, nil},

	{&wire.WantAddress{}, toAddresses, mesh.Bulk, mesh.Unpaced, answeredIn(mesh.Unpaced)},
	{&wire.Address{}, toAddresses, mesh.Bulk, mesh.Unpaced, nil},

	{&wire.WantLineage{}, toChanges, mesh.Bulk, mesh.Unpaced, answeredIn(mesh.CatchUp)},
	{&wire.Lineage{}, toChanges, mesh.Bulk, mesh.CatchUp, nil},
	{&wire.Request{}, toChanges, mesh.Bulk, mesh.History, nil},
	// These three belong in calls, and are ignored on a link.
	{&wire.WantChallenge{}, toChanges, mesh.Bulk, mesh.Unpaced, nil},
	{&wire.Challenge{}, toChanges, mesh.Bulk, mesh.Unpaced, nil},
	{&wire.Presence{}, toChanges, mesh.Bulk, mesh.Unpaced, nil},

	{&wire.WantDealings{}, toAgreeSmall, mesh.Fast, mesh.Unpaced, answeredIn(mesh.ThisHeight)},
	{&wire.Offer{}, toAgree, mesh.Bulk, mesh.ThisHeight, nil},
	{&wire.Dealings{}, toAgree, mesh.Bulk, mesh.ThisHeight, nil},
	{&wire.Candidate{}, toAgree, mesh.Bulk, mesh.OwnBlock, nil},
	{&wire.MakersPiece{}, toAgree, mesh.Bulk, mesh.OwnBlock, nil},
	{&wire.RelayedPiece{}, toAgree, mesh.Bulk, mesh.ThisHeight, nil},
	{&wire.WantPieces{}, toAgreeSmall, mesh.Fast, mesh.Unpaced, nil}, // it is answered once
	{&wire.Checked{}, toAgreeSmall, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Roll{}, toAgreeSmall, mesh.Fast, mesh.Unpaced, nil},
	{&wire.LongRoll{}, toAgreeSmall, mesh.Bulk, mesh.OwnBlock, nil},
	{&wire.Vouch{}, toAgreeSmall, mesh.Fast, mesh.Unpaced, nil},
	{&wire.WantBlock{}, toAgreeSmall, mesh.Fast, mesh.Unpaced, answeredIn(mesh.ThisHeight)},
	{&wire.Block{}, toAgree, mesh.Bulk, mesh.ThisHeight, nil},
	{&wire.Signatures{}, toAgreeSmall, mesh.Fast, mesh.Unpaced, nil},

	{&wire.Value{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Proposal{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Vote{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Quorum{}, toOrder, mesh.Bulk, mesh.CatchUp, nil},
	{&wire.QuorumPiece{}, toOrder, mesh.Bulk, mesh.CatchUp, nil},
	{&wire.HasBundle{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Progress{}, toOrder, mesh.Fast, mesh.Unpaced, answeredIn(mesh.Unpaced, mesh.CatchUp)},
	{&wire.Poll{}, toOrder, mesh.Fast, mesh.Unpaced, answeredIn(mesh.Unpaced)},
	{&wire.PollReply{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Intent{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Witnessed{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Errand{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.CarriedIntent{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Testimony{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Letters{}, toOrder, mesh.Fast, mesh.Unpaced, nil},
	{&wire.Parcel{}, toOrder, mesh.Bulk, mesh.ThisHeight, nil},
})

func indexRoutes(list []route) map[reflect.Type]*route {
	index := map[reflect.Type]*route{}
	for _, r := range list {
		index[reflect.TypeOf(r.kind)] = &r
	}
	return index
}

// routeOf returns nil for a kind that is not listed, which a test rules out.
func routeOf(m wire.Message) *route { return routes[reflect.TypeOf(m)] }

// LaneOf returns the lane on which a message travels.
func LaneOf(m wire.Message) mesh.Lane { return routeOf(m).lane }
