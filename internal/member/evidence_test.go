package member_test

import (
	"fmt"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/evidence"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// cheat is member 0's links. It votes twice, deals a wrong share, and releases wrong ones.
type cheat struct {
	wire.Network
	net *chaintest.Network
}

func (c cheat) Send(message wire.Message, to ...int) {
	keys, scheme := c.net.Keys[0], c.net.Scheme()
	switch m := message.(type) {
	case *wire.Vote:
		if b := m.Ballot; m.Member == 0 {
			b.Block.Name[0]++
			defer c.Network.Send(new(order.NewCommittee(c.net.Chain.Committee(0)).Sign(0, keys.Consensus, b)), to...)
		}
	case *wire.Dealings:
		epoch := c.net.FirstEpoch(m.Height)
		sharing, proof := scheme.Committee.Deal(scheme.Context(epoch, 0), chaintest.Random(epoch))
		sharing.C[1] = sharing.C[2]
		message = &wire.Dealings{Height: m.Height, Dealings: scheme.Sign(epoch, 0, keys.Dealing, sharing, proof)}
	case *wire.RevealedShares:
		wrong := chaintest.SmallOrder()
		point := wrong.RawBytes()
		message = &wire.RevealedShares{First: m.First, Points: point[:]}
	}
	c.Network.Send(message, to...)
}

// slowDealer deals after the cheat. A maker checks only the first dealings that it needs.
type slowDealer struct{ wire.Network }

func (s slowDealer) Send(message wire.Message, to ...int) {
	if _, deals := message.(*wire.Dealings); deals {
		time.AfterFunc(200*time.Millisecond, func() { s.Network.Send(message, to...) })
		return
	}
	s.Network.Send(message, to...)
}

func TestACheatIsNamedAndTheProofsAreServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 300, EpochsPerBlock: 1, LookaheadMS: 1000})
		ctx, public := start(t, net, func(member int, out wire.Network) wire.Network {
			return []wire.Network{cheat{out, net}, out, out, slowDealer{out}}[member]
		})

		var r status.Report
		for poll := time.Tick(100 * time.Millisecond); r.Members == nil || r.Members[0].State != status.Lying || len(r.Members[0].Evidence) < 2; <-poll {
			r = chaintest.Must(status.Parse(await(ctx, t, "http://"+public[1]+"/v1/status")))
		}
		for _, name := range r.Members[0].Evidence {
			if _, err := evidence.Verify(net.Chain, await(ctx, t, fmt.Sprintf("http://%s/v1/evidence/%s", public[1], name))); err != nil {
				t.Error(err)
			}
		}
		for _, m := range r.Members[1:] {
			if m.State == status.Lying || m.Evidence != nil {
				t.Errorf("an honest member is blamed: %+v", m)
			}
		}
	})
}
