package byzantine

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/whole"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// Called is the deed of a call that an honest member took.
const Called = "call"

// ForgeriesPath returns the folder, in a colluder's key folder, in which its operator
// puts the encoded changes that it is to press on the others.
func ForgeriesPath(keys string) string { return filepath.Join(keys, "forgeries") }

// A turncoat is a Byzantine member that lasts through handovers. Unlike a traitor, it
// knows its links only as peers, and so treats its fellow colluders like everybody else.
type turncoat struct {
	harness.Plot
	ctx    context.Context
	config *member.Config
	links  atomic.Pointer[wire.Network]
	node   atomic.Pointer[member.Receiver] // takes what the member is to hear
	done   sync.Map                        // its deeds
	blocks *whole.Blocks

	say  func(m wire.Message, to []int) // in place of sending what its node says
	hear func(m wire.Message) (pass bool)
}

func turning(ctx context.Context, plot harness.Plot, c *member.Config) *turncoat {
	t := &turncoat{Plot: plot, ctx: ctx, config: c, hear: func(wire.Message) bool { return true }}
	t.blocks = whole.Watch(c.Chain)
	t.say = func(m wire.Message, to []int) { t.net().Send(m, to...) }
	c.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
		t.links.Store(&out)
		t.node.Store(&in)
		return t, func(ctx context.Context, from int, m wire.Message, size int) {
			if _, block := t.blocks.Heard(from, m); block != nil && block != m {
				t.hear(block)
			}
			if t.hear(m) {
				in(ctx, from, m, size)
			}
		}
	}
	return t
}

func (t *turncoat) net() wire.Network { return *t.links.Load() }
func (t *turncoat) Peers() []int      { return t.net().Peers() }
func (t *turncoat) attacking() bool   { return time.Now().After(t.config.Chain.Due(Onset)) }

// Send takes what the turncoat's own node says.
func (t *turncoat) Send(m wire.Message, to ...int) {
	said, receivers := t.blocks.Said(m, to)
	if !t.attacking() {
		t.net().Send(m, to...)
	} else if said != nil {
		t.say(said, receivers)
	}
}

func (t *turncoat) act(m wire.Message, to ...int) {
	if len(to) > 0 {
		t.net().Send(m, to...)
		t.note(kind(m))
	}
}

func (t *turncoat) note(deed string) {
	if _, again := t.done.LoadOrStore(deed, true); !again {
		writeDeed(t.Deeds, deed)
	}
}

func (t *turncoat) every(d time.Duration, do func()) {
	go func() {
		for delay.Sleep(t.ctx, d) {
			if t.attacking() && t.links.Load() != nil {
				do()
			}
		}
	}()
}

func spoil(b []byte) []byte {
	if b = slices.Clone(b); len(b) > 0 {
		b[mathrand.IntN(len(b))] ^= 1 << mathrand.IntN(8)
	}
	return b
}

// liars say nothing that is of use. Their shares come first and are wrong, and so are their dealings,
// blocks, signatures and history. They claim a committee that does not exist, and forge its handover.
func liars(ctx context.Context, plot harness.Plot, c *member.Config) { lying(ctx, plot, c) }

func lying(ctx context.Context, plot harness.Plot, c *member.Config) *turncoat {
	t, chain := turning(ctx, plot, c), c.Chain
	c.Now = func() time.Time {
		if t.attacking() {
			return time.Now().Add(chain.Period() / 2)
		}
		return time.Now()
	}
	wrong := curve.AppendG1(nil, pvss.H)
	t.say = func(message wire.Message, to []int) {
		switch m := message.(type) {
		case *wire.RevealedShares:
			t.act(&wire.RevealedShares{First: m.First, Points: slices.Repeat(wide(pvss.H), len(m.Points)/curve.WideG1Size)}, to...)
		case *wire.Opened:
			t.act(&wire.Opened{Round: m.Round, Opening: pvss.H.Bytes(), Heard: m.Heard}, to...)
		case *wire.Openings:
			t.act(&wire.Openings{First: m.First, Points: slices.Repeat(wrong, len(m.Points)/len(wrong))}, to...)
		case *wire.Dealings:
			t.act(&wire.Dealings{Height: m.Height, Dealings: spoil(m.Dealings)}, to...)
		case *wire.Candidate:
			t.act(&wire.Candidate{Height: m.Height, Block: spoil(m.Block)}, to...)
		case *wire.Vouch:
			t.act(&wire.Vouch{Height: m.Height, Roll: m.Roll, Signature: pvss.H.Bytes()}, to...)
		case *wire.Signatures:
			t.act(&wire.Signatures{Height: m.Height, Signatures: slices.Repeat(wrong, len(m.Signatures)/len(wrong))}, to...)
		case *wire.History:
			t.act(&wire.History{Want: m.Want, First: m.First, Records: spoil(m.Records)}, to...)
		case *wire.HeightClaim:
			t.act(&wire.HeightClaim{Certified: m.Certified, Committee: m.Committee + 1, Asks: m.Asks}, to...)
		case *wire.Lineage:
			if newest := chain.Newest(); newest.Number > 0 {
				t.act(&wire.Lineage{After: m.After, Handovers: [][]byte{forgedHandover(newest)}}, to...)
			}
		case *wire.Intent:
			// Without witnesses the member would follow no vote, and so have headers to sign wrongly only by luck.
			for _, peer := range to {
				go (*t.node.Load())(ctx, peer, &wire.Witnessed{Height: m.Height, Mark: m.Mark}, 0)
			}
		case *wire.Checked, *wire.Heartbeat, *wire.WantLineage:
			t.net().Send(m, to...)
		default:
			if question(m) {
				t.net().Send(m, to...)
			}
		}
	}
	// Shares that are not due, and those of the rounds after any handover.
	t.every(chain.Period(), func() {
		newest := chain.Newest()
		t.act(&wire.WantRounds{First: max(chain.RoundAt(time.Now())+2, newest.FirstRound(newest.Since))}, t.Peers()...)
	})
	return t
}

// forgedHandover returns the handover to a committee, as if that committee had made it.
func forgedHandover(c *spec.Committee) []byte {
	forged := *c.Handover()
	forged.Header.Committee = c.ID()
	return forged.Bytes()
}

// censors make valid blocks, which hold no requests but their own. They flood the others with forgeries.
func censors(ctx context.Context, plot harness.Plot, c *member.Config) { censoring(ctx, plot, c) }

func censoring(ctx context.Context, plot harness.Plot, c *member.Config) (*turncoat, func() [][]byte) {
	t := turning(ctx, plot, c)
	t.hear = func(m wire.Message) bool {
		_, isRequest := m.(*wire.Request)
		return !isRequest
	}
	c.Accepting = func(l net.Listener) net.Listener { return noCalls{l} }
	forgeries := t.watchForgeries()
	t.floodRequests(forgeries)
	return t, forgeries
}

// usurpers also put the forgeries in their blocks, a different one for each member.
func usurpers(ctx context.Context, plot harness.Plot, c *member.Config) {
	t, forgeries := censoring(ctx, plot, c)
	var forgedAt, count atomic.Uint64
	count.Store(uint64(slices.Index(plot.Colluders, plot.Self) * c.Chain.Committee(0).Size()))
	honestly, deaf := t.say, t.hear
	t.say = func(message wire.Message, to []int) {
		m, isBlock := message.(*wire.Candidate)
		all := forgeries()
		if !isBlock || len(all) == 0 {
			honestly(message, to)
			return
		}
		forgedAt.Store(m.Height)
		block := must(agree.ParseBlock(c.Chain.CommitteeOfHeight(m.Height), m.Height, m.Block))
		block.Changes = all[count.Add(1)%uint64(len(all))]
		// The notice is bound as the rules ask, so that only the forgery can be why the block is refused.
		draws := slices.DeleteFunc(block.Claims, func(claim registry.Signed) bool { return claim.IsNotice() })
		block.Claims = registry.WithNotice(c.Chain, m.Height, draws, block.Changes)
		t.act(&wire.Candidate{Height: m.Height, Block: block.Bytes()}, to...)
	}
	t.hear = func(message wire.Message) bool {
		if m, ok := message.(*wire.Checked); ok && m.Height == forgedAt.Load() && m.Token != (wire.Token{}) {
			c.Log.Error("a member gave a token for a block with forged changes")
			os.Exit(1)
		}
		return deaf(message)
	}
}

func (t *turncoat) watchForgeries() func() [][]byte {
	var current atomic.Pointer[[][]byte]
	current.Store(new([][]byte))
	t.every(200*time.Millisecond, func() {
		paths, _ := filepath.Glob(filepath.Join(ForgeriesPath(filepath.Dir(t.config.Record)), "*"))
		if len(paths) == len(*current.Load()) {
			return
		}
		var all [][]byte
		for _, path := range paths {
			all = append(all, must(os.ReadFile(path)))
		}
		current.Store(&all)
	})
	return func() [][]byte { return *current.Load() }
}

// floodRequests sends forgeries on the links to two members, and in calls to five. Between them the
// colluders exceed what a member takes from all strangers. More targets would only starve a shared machine.
func (t *turncoat) floodRequests(forgeries func() [][]byte) {
	const perSecond = 80 // for each target, from all colluders
	gap := time.Second * time.Duration(len(t.Colluders)) / perSecond
	genesis := t.config.Chain.Committee(0)
	var honest []int
	for i := range genesis.Size() {
		if !slices.Contains(t.Colluders, i) {
			honest = append(honest, i)
		}
	}
	forged := func(do func(*wire.Request)) func() {
		return func() {
			if all := forgeries(); len(all) > 0 {
				do(&wire.Request{Changes: all[mathrand.IntN(len(all))]})
			}
		}
	}
	t.every(gap, forged(func(m *wire.Request) { t.act(m, honest[:2]...) }))
	caller := identity(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	for _, target := range honest[:min(5, len(honest))] {
		var address string
		t.every(gap, forged(func(m *wire.Request) {
			if address != "" {
				go t.call(address, caller, m)
			} else if conn, err := t.config.Dial(t.ctx, genesis.Members[target].Name); err == nil {
				address = conn.RemoteAddr().String()
				conn.Close()
			}
		}))
	}
}

// call comes from an address of the colluder's own, as it would between machines.
func (t *turncoat) call(address string, identity tls.Certificate, m wire.Message) {
	dialer := &net.Dialer{Timeout: mesh.CallTimeout, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(t.Self>>8), byte(t.Self))}}
	conn, err := tls.DialWithDialer(dialer, "tcp", address, &tls.Config{
		Certificates: []tls.Certificate{identity}, NextProtos: []string{mesh.CallProtocol(t.config.Chain)},
		CurvePreferences: []tls.CurveID{tls.X25519}, InsecureSkipVerify: true,
	})
	if err != nil {
		return
	}
	defer conn.Close()
	data := wire.Encode(m)
	conn.SetDeadline(time.Now().Add(mesh.CallTimeout))
	conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
	if _, err := io.ReadFull(conn, make([]byte, 4)); err == nil {
		t.note(Called)
	}
}

// noCalls drops every connection whose first bytes ask for a call.
type noCalls struct{ net.Listener }

type noCall struct {
	net.Conn
	begun bool
}

func (l noCalls) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &noCall{Conn: conn}, nil
}

func (c *noCall) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.begun && bytes.Contains(b[:n], []byte("/call")) {
		return 0, net.ErrClosed
	}
	c.begun = true
	return n, err
}

// thieves do a seat's work with stolen keys. When the seat has been renewed, they go
// on dealing for it, on the old links and with the old key, to the new committee.
func thieves(ctx context.Context, plot harness.Plot, c *member.Config) {
	t, chain, stolen := turning(ctx, plot, c), c.Chain, c.Keys
	name := must(keyfolder.LoadCard(keyfolder.CardPath(filepath.Dir(c.Record)))).Member.Name
	var newestHeard atomic.Uint64
	t.hear = func(message wire.Message) bool {
		if m, ok := message.(*wire.HeightClaim); ok && m.Certified > newestHeard.Load() {
			newestHeard.Store(m.Certified)
		}
		return true
	}
	var dealt wire.Dealings
	t.every(200*time.Millisecond, func() {
		newest := chain.Newest()
		if _, seated := stolen.SeatIn(newest); seated {
			return
		}
		if height := newestHeard.Load() + 1; height != dealt.Height {
			number, _ := newest.Find(name)
			dealt = wire.Dealings{Height: height}
			for k := range uint64(newest.EpochsPerBlock) {
				dealing := newest.Scheme().Deal(newest.FirstEpoch(height)+k, number, stolen.Dealing, rand.Reader)
				dealt.Dealings = append(dealt.Dealings, dealing...)
			}
		}
		if mathrand.IntN(1+newest.Size()/4) == 0 { // since dealings are large
			t.act(new(dealt), t.Peers()...)
		}
	})
}
