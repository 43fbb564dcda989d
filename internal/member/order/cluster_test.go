package order

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// A cluster runs real services and engines, with real files, over a fake clock
// and network. Member t proposes in turn t. It fails the test on two decisions
// for a height, or on two ballots by one member for a step.
type cluster struct {
	*chaintest.Network
	t        *testing.T
	members  []*member
	protocol version.Protocol // in place of the newest
	scale    scale            // in place of the committee's own

	mu             sync.Mutex
	random         *rand.Rand
	drop           func(from, to int, m wire.Message) bool
	linked         []int // colluders that the test plays, and that keep their links up
	carry          func(from, to int, m wire.Message, size int, trip time.Duration, deliver func())
	trip           time.Duration // added to every message
	decided        map[uint64][]byte
	signed         map[slot]wire.Ballot
	mayDecideAgain bool
	lost           string // a value that is no longer valid, since its block was given up
	open           uint64 // the highest height at which values are made
}

type member struct {
	*cluster
	id          int
	dir, record string
	later       *spec.Committee // that it works in, if not that of the genesis
	waiting     []string        // the records of its keys that have no seat yet
	makesNone   bool            // it offers no value of its own
	beforeWrite func()          // of its record
	guard       *Guard          // of its process; nil if its operator has named no mirror

	// Guarded by the cluster's lock.
	service  *Service // nil while down
	ctx      context.Context
	height   uint64
	starts   int
	decision string // the last that it was told of
	stop     func() error
}

var chains sync.Map

// scenario runs on a fake clock, where a sleep takes no time.
func scenario(t *testing.T, n int, run func(*cluster)) {
	if _, ok := chains.Load(n); !ok {
		chains.Store(n, chaintest.New(1, n, spec.Params{}))
	}
	net, _ := chains.Load(n)
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{
			Network: net.(*chaintest.Network), t: t, random: rand.New(rand.NewPCG(1, 1)),
			decided: map[uint64][]byte{}, signed: map[slot]wire.Ballot{}, open: 1,
			carry: func(_, _ int, _ wire.Message, _ int, trip time.Duration, deliver func()) {
				time.AfterFunc(trip, deliver)
			},
		}
		for id := range n {
			m := &member{cluster: c, id: id, dir: t.TempDir(), record: filepath.Join(t.TempDir(), "record"), height: 1}
			m.beforeWrite = func() {}
			if err := signstate.Create(m.record); err != nil {
				t.Fatal(err)
			}
			c.members = append(c.members, m)
		}
		defer func() {
			for _, m := range c.members {
				m.crash()
			}
			time.Sleep(time.Minute) // lets messages in flight land
		}()
		run(c)
	})
}

func (c *cluster) locked(do func()) { c.mu.Lock(); defer c.mu.Unlock(); do() }

func (c *cluster) start(ids ...int) {
	for _, id := range ids {
		c.members[id].start()
	}
}

func (m *member) committee() *spec.Committee { return cmp.Or(m.later, m.Chain.Committee(0)) }

func (m *member) newService() (*Service, error) {
	return New(Config{
		Committee: m.committee(), Self: m.id, Key: m.Keys[m.id].Consensus, Record: m.record, Heights: heightdir.Dir(m.dir),
		Later: m.waiting, Net: m, Log: slog.New(slog.DiscardHandler), Counts: new(Counts),
		Protocol:  func(uint64) version.Protocol { return cmp.Or(m.protocol, version.Newest) },
		Unwrapped: func(from int, w wire.Message) { m.locked(func() { m.noteBallot(w) }) },
		Guard:     cmp.Or(m.guard, new(Guard)), MayWrite: func() error { m.beforeWrite(); return nil },
	})
}

func (m *member) wantNoStart() {
	m.t.Helper()
	if _, err := m.newService(); !durable.IsUnreadable(err) {
		m.t.Fatalf("with a file that cannot be read, the start gave %v", err)
	}
}

func (m *member) start() {
	ctx, cancel := context.WithCancel(context.Background())
	s := chaintest.Must(m.newService())
	s.scale = cmp.Or(m.scale, s.scale)
	ended := make(chan error, 1)
	m.locked(func() {
		m.service, m.ctx, m.starts = s, ctx, m.starts+1
		m.stop = func() error { cancel(); return <-ended }
		m.enterHeight()
	})
	go func() { ended <- s.Run(ctx, m) }()
}

// byNumber is the order in which member t proposes in turn t.
func byNumber(n int) schedule.Order {
	order := make(schedule.Order, n)
	for member := range n {
		order[(n/2+member)%n] = member
	}
	return order
}

// enterHeight stands in for agreement. Each member makes a value of its own, which
// is the worst case for deciding, once all that run have noted the height.
func (m *member) enterHeight() {
	m.service.Enter(m.height)
	if m.height > m.open {
		return
	}
	m.service.Begin(byNumber(m.Chain.Size()))
	if err := m.service.Note(m.height); err != nil {
		m.t.Error(err)
	}
	if !m.makesNone {
		m.service.Offer(fmt.Appendf(nil, "height %d by %d, start %d", m.height, m.id, m.starts))
	}
}

// halt stops the member, and returns the error that it ended with.
func (m *member) halt() error {
	stop := func() error { return nil }
	m.locked(func() {
		if m.service != nil {
			stop, m.service = m.stop, nil
		}
	})
	return stop()
}

func (m *member) crash() {
	if err := m.halt(); err != nil {
		m.t.Errorf("member %d: %v", m.id, err)
	}
}

func (m *member) wipe() { os.RemoveAll(m.dir) }

func (m *member) CheckValue(height uint64, value []byte) error {
	lost := false
	if m.cluster != nil {
		m.locked(func() { lost = string(value) == m.lost })
	}
	if lost || !bytes.HasPrefix(value, fmt.Appendf(nil, "height %d ", height)) {
		return errors.New("invalid")
	}
	return nil
}

func (m *member) Holding(context.Context, uint64, []byte) {}
func (m *member) GaveUp(context.Context, uint64)          {}

func (m *member) Decided(_ context.Context, height uint64, block []byte) {
	m.locked(func() {
		if first, ok := m.decided[height]; ok && !bytes.Equal(first, block) && !m.mayDecideAgain {
			m.t.Errorf("height %d decided both %q and %q", height, first, block)
		}
		m.decided[height], m.decision = block, string(block)
	})
}

// has reports whether a height was decided, and what.
func (c *cluster) has(height uint64) (block string) {
	c.locked(func() { block = string(c.decided[height]) })
	return block
}

// decide has the members enter a height, as they would once the one before is
// certified, and waits for it.
func (c *cluster) decide(height uint64, within time.Duration) string {
	c.t.Helper()
	c.enter(height)
	for end := time.Now().Add(within); c.has(height) == ""; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			c.t.Fatalf("height %d was not decided within %v", height, within)
		}
	}
	time.Sleep(time.Second)
	return c.has(height)
}

// awaitAll waits until each of some members has been told of a decision.
func (c *cluster) awaitAll(within time.Duration, ids ...int) {
	c.t.Helper()
	waiting := slices.Clone(ids)
	for end := time.Now().Add(within); len(waiting) > 0; {
		if time.Sleep(10 * time.Millisecond); time.Now().After(end) {
			c.t.Fatalf("members %v have not decided within %v", waiting, within)
		}
		c.locked(func() {
			waiting = slices.DeleteFunc(waiting, func(id int) bool { return c.members[id].decision != "" })
		})
	}
}

// enter has the members enter a height, and make values for it.
func (c *cluster) enter(height uint64) { c.move(height, height) }

// await has them enter a height whose cue has not come.
func (c *cluster) await(height uint64) { c.move(height, height-1) }

func (c *cluster) move(height, open uint64) {
	c.locked(func() {
		c.open = open
		for _, m := range c.members {
			m.height = height
			if m.service != nil {
				m.enterHeight()
			}
		}
	})
}

func (c *cluster) dropWhen(drop func(from, to int, m wire.Message) bool) {
	c.locked(func() { c.drop = drop })
}

// votesBy counts what a member signed at a height.
func (c *cluster) votesBy(id int, height uint64) (count int) {
	c.locked(func() {
		for s := range c.signed {
			if s.member == id && s.Height == height {
				count++
			}
		}
	})
	return count
}

func (m *member) Peers() (peers []int) {
	m.locked(func() {
		for _, other := range m.members {
			if other != m && other.service != nil {
				peers = append(peers, other.id)
			}
		}
		peers = append(peers, m.linked...)
	})
	return peers
}

func (m *member) noteBallot(message wire.Message) {
	vote, _ := message.(*wire.Vote)
	if p, ok := message.(*wire.Proposal); ok {
		vote = &p.Head
	}
	if vote != nil && m.members[vote.Member].starts > 0 { // the others are colluders
		place := slot{vote.Position, int(vote.Member)}
		if first, ok := m.signed[place]; ok && first != vote.Ballot {
			m.t.Errorf("member %d signed two ballots at %+v", vote.Member, vote.Position)
		}
		m.signed[place] = vote.Ballot
	}
}

func (m *member) Send(message wire.Message, to ...int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, own := range whole.Contents(message) {
		m.noteBallot(own)
	}
	data := wire.Encode(message)
	for _, id := range to {
		s, ctx := m.members[id].service, m.members[id].ctx
		hasLink := s != nil || slices.Contains(m.linked, id)
		if id != m.id && hasLink && m.service != nil && (m.drop == nil || !m.drop(m.id, id, message)) {
			m.carry(m.id, id, message, len(data), m.trip+time.Duration(1+m.random.IntN(50))*time.Millisecond, func() {
				if s != nil {
					s.Deliver(ctx, m.id, chaintest.Must(wire.Parse(data)), len(data))
				}
			})
		}
	}
}

// carries reports whether a message holds votes of a step.
func carries(m wire.Message, step signstate.Step) bool {
	switch m := m.(type) {
	case *wire.Vote:
		return m.Step == step
	case *wire.Quorum:
		return m.Votes[0].Step == step
	}
	return false
}
