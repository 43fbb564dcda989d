// Package mesh links every member to every other over TLS 1.3, authenticated
// both ways by their link keys. Anybody else may only make a call (call.go).
//
// A pair of members has two connections, so that a share never queues behind
// a block. The peers change with the committees (peers.go).
//
// All that a peer sends or is sent is charged to its seat's account, which package account explains.
//
//	class.go   says how urgent each message is
//	uplink.go  paces what is sent, by class and in equal shares
//	read.go    slows a peer that sends too much, and bounds its unfinished messages
//	conn.go    lets no TLS record escape that charge
package mesh

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A Lane is one of the two connections to a peer.
type Lane int

const (
	Fast Lane = iota // shares, and other small messages that must not wait
	Bulk             // everything else
	lanes
	noLane = lanes
)

// MaxFastMessage bounds a chain's messages on the fast lane. It has room for a
// vote from each member, and for a signature on each epoch of a block.
func MaxFastMessage(c *spec.Chain, members int) int {
	return 16<<10 + 150*members + 48*c.EpochsPerBlock
}

const (
	// handshakeTimeout is how long a machine may take to accept a connection, or an idle member to shake hands.
	handshakeTimeout = 5 * time.Second
	// Patience is how long a busy member may take over a handshake. One that is given up must be begun again, so after
	// a start of all, a short limit makes more work the more there is. The kernel finds a dead machine much sooner.
	Patience = 30 * time.Second

	minRedial = maxRedial / 32
	maxRedial = 2 * time.Second
)

// Config describes one member's end of the mesh.
type Config struct {
	Chain *spec.Chain
	// Self and Key, if Key is set, make the mesh begin with the [GenesisPeers]. Otherwise it has none.
	Self     int
	Key      ed25519.PrivateKey
	Listener net.Listener
	// Dial connects to a peer's listener.
	Dial func(ctx context.Context, peer int) (net.Conn, error)
	// MaxBulkMessage bounds a message on the bulk lane, until [Mesh.SetPeers] says otherwise.
	MaxBulkMessage int
	// UplinkMbit is the speed of this member's network link. Zero means [DefaultUplinkMbit].
	UplinkMbit int
	// Deliver is called for one message of a link at a time, and keeps it. Its context carries the
	// sender's account. It may block to slow the sender. An error silences the link for a moment.
	Deliver func(ctx context.Context, from int, lane Lane, message []byte) error
	// Linked is called whenever a fast lane comes up. It must not block.
	Linked func(ctx context.Context, peer int)
	// Answer answers a stranger's call, or returns nil. MaxCall bounds calls and their answers.
	Answer  func(message []byte) []byte
	MaxCall int
	// AnswerAtOnce, if set, is tried first for a small call. It returns nil unless it has a small answer that
	// costs less than the handshake did. The limit on handshakes bounds such calls, so they wait for no others.
	AnswerAtOnce func(message []byte) []byte
	Log          *slog.Logger
}

// A Mesh is safe for concurrent use.
type Mesh struct {
	Config
	nameless       tls.Certificate // for calls
	strangers      *account.Strangers
	uplink         *uplink
	downlink       account.Bucket // shared by the bulk lanes, to leave room for shares
	sent, received atomic.Uint64
	questions      atomic.Uint64 // see [Mesh.Asked]
	running        sync.WaitGroup
	startedAt      time.Time
	refusalsMu     sync.Mutex

	table    atomic.Pointer[table]
	changing sync.Mutex // held to replace the table

	linkChanges atomic.Uint64 // counts the links that have come up or ended
	census      atomic.Pointer[census]
}

// New returns a mesh that has no links until it is run.
func New(cfg Config) (m *Mesh, err error) {
	cfg.UplinkMbit = cmp.Or(cfg.UplinkMbit, DefaultUplinkMbit)
	paced := account.PacedPart * cfg.speed()
	m = &Mesh{Config: cfg, startedAt: time.Now(), uplink: newUplink(paced)}
	m.downlink.SetRate(account.Rate{PerSecond: paced, Saved: paced * downlinkBurst.Seconds()})
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails
	m.nameless, err = certificate(key)
	sizes := Sizes{Members: len(cfg.Chain.Genesis.Members), MaxBulkMessage: cfg.MaxBulkMessage}
	m.table.Store(newTable(sizes))
	m.strangers = account.NewStrangers(m.accountSizes(sizes).OfStrangers())
	if err == nil && cfg.Key != nil {
		err = m.SetPeers(GenesisPeers(cfg.Chain, cfg.Self, cfg.Key), sizes)
	}
	return m, err
}

// limit bounds a lane's messages.
func (m *Mesh) limit(lane Lane) int {
	sizes := m.table.Load().Sizes
	if lane == Bulk {
		return sizes.MaxBulkMessage + sizes.Headroom
	}
	return MaxFastMessage(m.Chain, sizes.Members)
}

// Run keeps the links up until ctx ends, and then closes them and the listener.
func (m *Mesh) Run(ctx context.Context) {
	if m.Deliver == nil || m.Linked == nil || m.Answer == nil {
		panic("mesh: a callback is missing")
	}
	defer m.running.Wait()
	context.AfterFunc(ctx, func() { m.Listener.Close() })
	m.running.Go(func() { m.dialPeers(ctx) })
	m.running.Go(func() { m.sendKeepalives(ctx) })
	m.running.Go(func() { m.uplink.run(ctx) })
	m.accept(ctx)
}

// Send writes or queues an unpaced message, unless the peer is unreachable or its queue is full.
// It never blocks. The message must not change afterwards.
func (m *Mesh) Send(lane Lane, to int, message []byte) {
	if l := m.link(to, lane); l != nil {
		l.send(message)
		sent := &l.peer.account.AtOnce
		sent.Spend(float64(len(message) + packetOverhead))
		sent.LimitOverdraft(float64(m.limit(Fast))) // a long run of shares is not the peer's fault
	}
}

// SendPaced is like Send on the bulk lane, but the message waits for its share of the
// upload budget. Messages of different classes may overtake each other. A slice that is
// still queued for the peer is not queued again.
func (m *Mesh) SendPaced(class Class, to int, message []byte) {
	if l := m.link(to, Bulk); l != nil {
		m.uplink.send(l, class, message)
	}
}

// Peers returns the peers to which both lanes are up.
func (m *Mesh) Peers() []int { return slices.Clone(m.count().linked) }

// FarPeers counts those of the [Mesh.Peers] that are at another site, to judge by the round trip.
func (m *Mesh) FarPeers() int { return m.count().far }

func (m *Mesh) count() *census {
	changes, table, c := m.linkChanges.Load(), m.table.Load(), m.census.Load()
	if c == nil || c.changes != changes || c.table != table {
		c = &census{changes: changes, table: table, linked: make([]int, 0, len(table.peers))}
		for _, p := range table.peers {
			if l := p.links[Fast].Load(); l != nil && p.links[Bulk].Load() != nil {
				c.linked = append(c.linked, p.number)
				if l.far {
					c.far++
				}
			}
		}
		m.census.Store(c)
	}
	return c
}

// A census is the last count of the links, which is asked for far more often than it changes.
type census struct {
	changes uint64
	table   *table
	linked  []int
	far     int
}

// LinkedAt returns when a peer's fast lane came up, or zero if it is down.
func (m *Mesh) LinkedAt(peer int) time.Time {
	if l := m.link(peer, Fast); l != nil {
		return l.since
	}
	return time.Time{}
}

// Traffic returns the bytes sent and received on links, TLS included.
func (m *Mesh) Traffic() (sent, received uint64) { return m.sent.Load(), m.received.Load() }

// accept bounds both the rate and the number of handshakes. When too many are
// open it ends the oldest, so that strangers cannot keep members out by idling.
func (m *Mesh) accept(ctx context.Context) {
	config := m.serverConfig()
	pending := make([]context.CancelFunc, int(m.strangers.Handshakes.Saved))
	for i := 0; ctx.Err() == nil; m.strangers.Accepted.Pay(ctx, 1) {
		raw, err := m.Listener.Accept()
		if err != nil {
			delay.Sleep(ctx, minRedial) // out of descriptors, or closing
			continue
		}
		if !m.strangers.Admit(raw.RemoteAddr(), m.table.Load().accounts) {
			raw.Close()
			continue
		}
		i = (i + 1) % len(pending)
		if pending[i] != nil {
			pending[i]()
		}
		handshake, cancel := context.WithTimeout(ctx, Patience)
		pending[i] = cancel
		m.running.Go(func() {
			defer raw.Close()
			defer cancel()
			conn := tls.Server(m.meter(raw), config)
			if err := conn.HandshakeContext(handshake); err != nil {
				m.Log.Debug("turned away", "address", raw.RemoteAddr(), "error", err)
				return
			}
			if conn.ConnectionState().NegotiatedProtocol == CallProtocol(m.Chain) {
				m.answerCall(ctx, handshake, conn)
				return
			}
			peer, lane, err := m.identify(conn.ConnectionState())
			if err != nil {
				return // it has stopped being a peer since the handshake checked it
			}
			if lane == noLane {
				m.refuse(handshake, conn, peer, false) // which thus counts as an open handshake
			} else {
				m.serve(ctx, conn, peer, lane)
			}
		})
	}
}
