package bias

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// A coalition is the colluders of one process, each on its own real links. Every such
// part has all their keys, and honest members tell all of them the same. So the
// parts reach the same decisions without speaking to each other.
type coalition struct {
	*attacker
	log    *logbook
	rigged bool // the order is
	opener *opener
	meshes map[int]*mesh.Mesh
	ear    int           // the one colluder here that listens to what is sent to everybody
	newest atomic.Uint64 // the last round that an honest share was heard of

	agreement, shares chan letter
	parts             chan *wire.MaskPart
	blocks            chan decidedBlock
	studies           chan *study
}

// A letter is a message from an honest member to a colluder.
type letter struct {
	from, to int
	message  wire.Message
}

type decidedBlock struct {
	height uint64
	sets   []dealing.Set
}

func put[T any](ctx context.Context, to chan<- T, v T) {
	select {
	case to <- v:
	case <-ctx.Done():
	}
}

// newCoalition takes the listeners of this part's colluders, and every member's address.
func newCoalition(a *attacker, listeners map[int]net.Listener, addresses []string, log *logbook) (*coalition, error) {
	c := &coalition{
		attacker: a, log: log, meshes: map[int]*mesh.Mesh{}, ear: slices.Min(slices.Collect(maps.Keys(listeners))),
		agreement: make(chan letter, 4096), shares: make(chan letter, 4096), blocks: make(chan decidedBlock, 16), studies: make(chan *study, 16),
		parts: make(chan *wire.MaskPart, a.Size()),
	}
	c.opener = newOpener(a, time.Now, c.release, nil)
	if c.ear == c.members[0] {
		c.opener.log = log
	}
	dialTCP := devnet.Dialer(addresses)
	dial := func(ctx context.Context, member int) (net.Conn, error) {
		if a.keys[member] != nil {
			return nil, net.ErrClosed
		}
		return dialTCP(ctx, member)
	}
	for self, listener := range listeners {
		m, err := mesh.New(mesh.Config{
			Chain: a.Chain, Self: self, Key: a.keys[self].Link, Listener: listener, Dial: dial,
			Linked: func(context.Context, int) {}, Answer: func([]byte) []byte { return nil },
			UplinkMbit:     uplinkMbit,
			MaxBulkMessage: member.MaxMessage(a.Chain), Deliver: c.deliverTo(self), Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			return nil, err
		}
		c.meshes[self] = m
	}
	return c, nil
}

func (c *coalition) deliverTo(member int) func(context.Context, int, mesh.Lane, []byte) error {
	blocks := whole.Watch(c.Chain)
	return func(ctx context.Context, from int, _ mesh.Lane, data []byte) error {
		message, err := wire.Parse(data)
		if maker, block := blocks.Heard(from, message); block != nil {
			from, message = maker, block
		}
		if roll, ok := message.(*wire.LongRoll); ok {
			message = (*wire.Roll)(roll)
		}
		l := letter{from, member, message}
		switch m := message.(type) {
		case *wire.RevealedShares:
			if member == c.ear {
				c.newest.Store(m.First)
				put(ctx, c.shares, l)
			}
		case *wire.EarlyShare:
			if member == c.ear {
				put(ctx, c.shares, l)
			}
		case *wire.MaskPart:
			select {
			case c.parts <- m:
			default: // it has all, or will ask again
			}
		case *wire.Vote, *wire.Value, *wire.HeightClaim, *wire.Dealings, *wire.History, *wire.Proposal:
			if member == c.ear {
				put(ctx, c.agreement, l)
			}
		case *wire.WantDealings, *wire.Candidate, *wire.Checked, *wire.Roll, *wire.Vouch, *wire.WantBlock:
			put(ctx, c.agreement, l)
		}
		return err
	}
}

// peers returns the members that a colluder is linked to, who are all honest.
func (c *coalition) peers(member int) []int { return c.meshes[member].Peers() }

func (c *coalition) send(from int, m wire.Message, to ...int) {
	data, lane := wire.Encode(m), member.LaneOf(m)
	for _, member := range to {
		c.meshes[from].Send(lane, member, data)
	}
}

// run attacks until ctx ends.
func (c *coalition) run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, m := range c.meshes {
		g.Go(func() error { m.Run(ctx); return nil })
	}
	g.Go(func() error { return newProposer(c).run(ctx) })
	g.Go(func() error { return c.studyBlocks(ctx) })
	g.Go(func() error { return c.fetchParts(ctx) })
	g.Go(func() error { return c.open(ctx) })
	if err := g.Wait(); err != nil {
		return err
	}
	return c.log.flush()
}

func (c *coalition) studyBlocks(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case b := <-c.blocks:
			studies, err := c.studyBlock(b.height, b.sets)
			if err != nil {
				return err
			}
			for _, s := range studies {
				put(ctx, c.studies, s)
			}
		}
	}
}

// release sends a colluder's shares, if its links are in this part.
func (c *coalition) release(from int, m *wire.RevealedShares) {
	if c.meshes[from] != nil {
		c.send(from, m, c.peers(from)...)
	}
}

func (c *coalition) open(ctx context.Context) error {
	flush := time.NewTicker(100 * time.Millisecond)
	defer flush.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case s := <-c.studies:
			c.opener.learn(s)
		case l := <-c.shares:
			switch m := l.message.(type) {
			case *wire.EarlyShare:
				c.opener.hearEarly(l.from, m)
			case *wire.RevealedShares:
				c.opener.hear(l.from, m)
			}
		case <-flush.C:
			if err := c.log.flush(); err != nil {
				return err
			}
		}
	}
}
