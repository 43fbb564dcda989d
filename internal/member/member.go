// Package member wires one member together: links, agreement, reveal, store and API.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/changes"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/upgrade"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/background"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Config describes a member.
type Config struct {
	Chain *spec.Chain // the member extends it, so give each its own
	// Record is the path of the first keys' signing record. Its folder is the key folder, from
	// which the member takes all its keys and its operator's requests, now and while it runs.
	Record string
	Keys   *keys.Private // if set, these stand in for the first keys
	Dir    string        // may be lost: its contents are fetched again

	// Addresses to listen on. Without Metrics, none are served.
	Listen, HTTP, Metrics string
	// Reserved, if set, serves the API to the operator's mirrors, outside Limits.
	Reserved string
	// Limits bound what the public can cost on HTTP. The zero value is [api.MemberLimits].
	Limits api.Limits
	// UplinkMbit is the speed of the network link to other members. Zero means [mesh.DefaultUplinkMbit].
	UplinkMbit int
	// RestoreFrom are mirrors from which missing history is fetched, as well as from peers.
	// After a start, the member votes once they or its peers show no newer block. With none, it has no such guard.
	RestoreFrom []*upstream.Server
	// Organisers are the keys of those whose claims this member offers before all others.
	Organisers []spec.Hash
	// NoHeadStart keeps this member from sending or using early shares.
	NoHeadStart bool
	// Upgrade bears on when the members switch to another protocol.
	Upgrade upgrade.Choices
	// Dial connects to another member's Listen address.
	Dial func(ctx context.Context, name string) (net.Conn, error)
	// Book, if set, gets the addresses that the member learns, and Dial should use them. Address is the member's own.
	Book    *addresses.Book
	Address string
	// Contacts returns the names in the operator's list of peers. Nil means those of the newest known committee.
	Contacts func() []string
	Log      *slog.Logger

	// Accepting, if set, is put around the listener for other members.
	Accepting func(net.Listener) net.Listener
	// Now is the wall clock; nil means time.Now.
	Now func() time.Time
	// Order shuffles the members at each height; nil means [schedule.Schedule.Order].
	Order func(height uint64, seed []byte) schedule.Order
	// Seed picks which peers are asked first. It is no secret. Zero means a random one.
	Seed uint64
	// Links, if set, is put between the member and its links. It is given both
	// directions, and returns what is to be used in their place.
	Links func(out wire.Network, in Receiver) (wire.Network, Receiver)
}

// A Receiver takes a peer's message, which took size bytes. It may block.
type Receiver func(ctx context.Context, from int, m wire.Message, size int)

// Run runs a member until ctx ends or it has left the beacon, and then returns nil.
// It waits for a file that cannot be read. After any other error the
// process should exit: starting again is the recovery.
func Run(ctx context.Context, cfg Config) error {
	listen := func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	return process{listen, tuneProcess}.run(ctx, cfg)
}

// A process is what a member shares with the program that it runs in.
type process struct {
	listen func(address string) (net.Listener, error)
	tune   func(context.Context, *member, *errgroup.Group) (undo func())
}

// tuneProcess keeps the collector and work of low priority away from the due times.
func tuneProcess(ctx context.Context, m *member, g *errgroup.Group) (undo func()) {
	offpeak.LoosenSleeps()
	g.Go(func() error { offpeak.BoundGarbage(ctx, m.Chain.Params, m.Now, m.reveal.Next); return nil })
	g.Go(func() error { offpeak.CollectGarbage(ctx, m.Chain.Params, m.Now); return nil })
	return background.SetPause(func() time.Duration {
		return max(m.reveal.Hurry(), offpeak.Pause(m.Chain.Params, m.Now(), m.reveal.Next()))
	})
}

func (p process) run(ctx context.Context, cfg Config) error {
	return durable.Await(ctx, cfg.Log, func() error {
		links := newLinks()
		services, err := OpenServices(cfg, links)
		if err != nil {
			return err
		}
		m := &member{services, links}
		return errors.Join(m.run(ctx, p), services.Close())
	})
}

// A member is its services, with the sockets that peers and readers reach them by.
type member struct {
	*Services
	*links
}

func (m *member) run(ctx context.Context, p process) error {
	if err := m.openAddresses(); err != nil {
		return err
	}
	var listeners [4]net.Listener
	for i, address := range []string{m.Listen, m.HTTP, m.Metrics, m.Reserved} {
		if address == "" && i >= 2 {
			continue
		}
		l, err := p.listen(address)
		if err != nil {
			return fmt.Errorf("%w; choose another address, or stop what holds this one", err)
		}
		defer l.Close()
		listeners[i] = l
	}
	peers, public, private := listeners[0], listeners[1], listeners[2]
	if m.Accepting != nil {
		peers = m.Accepting(peers)
	}
	if err := m.connect(peers); err != nil {
		return err
	}
	registry := m.metrics()
	m.Log.Info("member started", "name", m.Report().ViewOf, "chain", m.Chain.Hash(),
		"round", m.store.Head().Round, "version", version.String())

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	g, ctx := errgroup.WithContext(ctx)
	defer p.tune(ctx, m, g)()
	g.Go(func() error { m.mesh.Run(ctx); return nil })
	g.Go(func() error {
		defer stop()
		return m.Services.Run(ctx)
	})
	g.Go(func() error { m.notes.Run(ctx); return nil })
	g.Go(func() error {
		return api.Serve(ctx, api.Config{
			Chain: m.Chain, Store: m.store, Pool: m.pool, Listener: public, Log: m.Log, Registry: registry,
			Now: m.Now, CaughtUp: m.reveal.CaughtUp, OnReader: m.NoteReader, Notes: m.notes,
			Limits: cmp.Or(m.Limits, api.MemberLimits()), Reserved: listeners[3],
			Status: m.monitor.JSON, Evidence: m.evidence.File, Postmark: m.Postmark,
			TakesClaims: func() bool { return m.roster.HasSeatIn(m.Chain.CommitteeOfHeight(m.pool.NextHeight())) },
		})
	})
	if m.addresses != nil {
		g.Go(func() error { m.addresses.Run(ctx); return nil })
	}
	if private != nil {
		debug := http.NewServeMux()
		debug.Handle("GET "+phases.Path, m.notes)
		g.Go(func() error { return api.ServeMetrics(ctx, private, registry, debug) })
	}
	if err := g.Wait(); !errors.Is(err, ctx.Err()) { // which a hearing of lineages gives if it is cut short
		return err
	}
	return nil
}

// connect builds the mesh, which links needs before the services run.
func (m *member) connect(listener net.Listener) (err error) {
	m.dial, m.answered = m.Dial, func(name, machine string) { m.machines.Store(name, machine) }
	m.mesh, err = mesh.New(mesh.Config{
		Chain: m.Chain, Listener: listener, Dial: m.dialPeer, Log: m.Log, UplinkMbit: m.UplinkMbit,
		Deliver: func(ctx context.Context, from int, lane mesh.Lane, data []byte) error {
			return m.receive(ctx, m.Deliver, from, lane, data)
		},
		Linked: m.Linked, Answer: m.answerCall, AnswerAtOnce: m.answerHearing, MaxCall: changes.MaxMessage,
	})
	if err != nil {
		return err
	}
	m.reveal.FarPeers = m.mesh.FarPeers
	return m.updateLinks(m.store.Head())
}

// answerHearing answers only those calls that all members may make at the same moment.
func (m *member) answerHearing(data []byte) []byte {
	message, _ := wire.Parse(data)
	if want, ok := message.(*wire.WantWord); ok && len(want.Heights) == 0 { // headers are read from the disk
		return wire.Encode(m.giveWord(want))
	}
	return nil
}

func (m *member) answerCall(data []byte) []byte {
	message, err := wire.Parse(data)
	if err != nil {
		return nil
	}
	if answer := m.Answer(message); answer != nil {
		return wire.Encode(answer)
	}
	return nil
}
