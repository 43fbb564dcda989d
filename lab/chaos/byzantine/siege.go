package byzantine

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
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
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/tlstest"
	"tallyglass.example/tallyglass/lab/chaos/harness"
)

// The deeds of besiegers.
const (
	HeldHalves      = "half-messages"
	Baited          = "false-height" // the member believed one, and asked for the block
	CalledCostly    = "costly-call"
	UsedRenewedKeys = "renewed-link"
)

// PlannedPath returns the file, in a besieger's key folder, of a renewal that it hands in once the one before is in force.
func PlannedPath(keys string, level uint8) string {
	return filepath.Join(keys, fmt.Sprintf("planned-%d.json", level))
}

// A besieger lies to everybody, so that the beacon needs each honest member, and tries
// to exhaust the last member of the genesis. It writes the frames for that one by hand,
// on a link for each of the keys that it has ever held.
type besieger struct {
	*turncoat
	chain  *spec.Chain
	target string
	dial   func(ctx context.Context, name string) (net.Conn, error)
	heard  sync.Map      // by kind, the last message of the fast lane
	height atomic.Uint64 // the newest at which anybody has voted
}

func besiegers(ctx context.Context, plot harness.Plot, c *member.Config) {
	b := &besieger{turncoat: lying(ctx, plot, c), chain: c.Chain, dial: c.Dial}
	b.target = c.Chain.Members[c.Chain.Size()-1].Name
	c.Dial = func(ctx context.Context, name string) (net.Conn, error) {
		if name == b.target && b.attacking() {
			return nil, errors.New("the link is in other use")
		}
		return b.dial(ctx, name)
	}
	b.hear = func(m wire.Message) bool {
		if vote, ok := m.(*wire.Vote); ok {
			b.height.Store(max(b.height.Load(), vote.Height))
		}
		if member.LaneOf(m) == mesh.Fast {
			b.heard.Store(kind(m), m)
		}
		return true
	}
	begun := map[[2]string]bool{}
	keys := filepath.Dir(c.Record)
	b.every(time.Second, func() {
		next := PlannedPath(keys, b.chain.Newest().Members[b.Self].Version.Level+1)
		_ = os.Mkdir(keyfolder.RequestsPath(keys), 0o700)
		_ = os.Rename(next, filepath.Join(keyfolder.RequestsPath(keys), filepath.Base(next))) // unless that is done
		folders, _ := keyfolder.SeedFolders(keys)                                             // it looks again in a second
		for _, folder := range folders {
			if private, err := keyfolder.LoadKeys(folder); err == nil {
				b.beginLinks(private.Link, begun)
			}
		}
	})
	b.callFalsely()
}

// beginLinks attacks on each new pair of this key and one of the target's.
func (b *besieger) beginLinks(own ed25519.PrivateKey, begun map[[2]string]bool) {
	public := own.Public().(ed25519.PublicKey)
	for _, c := range b.chain.Committees() {
		target, _ := c.Find(b.target)
		theirs := ed25519.PublicKey(c.Members[target].LinkKey)
		pair := [2]string{string(public), string(theirs)}
		if begun[pair] || !seated(own, c) {
			continue
		}
		begun[pair] = true
		for lane, attack := range map[mesh.Lane]func(*rawLane){mesh.Fast: b.floodFast, mesh.Bulk: b.floodBulk} {
			go func() {
				for delay.Sleep(b.ctx, time.Second) {
					b.onLane(own, theirs, lane, c.Number > 0, attack)
				}
			}()
		}
	}
}

func seated(key ed25519.PrivateKey, c *spec.Committee) bool {
	return slices.ContainsFunc(c.Members, func(m *spec.Member) bool { return slices.Equal(m.LinkKey, []byte(key[ed25519.SeedSize:])) })
}

// A rawLane is one connection of a link. Once it has failed, all that is sent on it is lost.
type rawLane struct {
	conn  *tls.Conn
	key   ed25519.PrivateKey
	alive context.Context
	end   context.CancelFunc
	asked chan wire.WantHistory
	deaf  atomic.Bool // it reads only enough to stay connected
}

func (b *besieger) onLane(own ed25519.PrivateKey, theirs ed25519.PublicKey, lane mesh.Lane, renewed bool, attack func(*rawLane)) {
	alive, end := context.WithCancel(b.ctx)
	defer end()
	conn := b.connect(alive, identity(own), mesh.Protocol(b.chain, lane), mesh.ServerName(theirs))
	if conn == nil {
		return
	}
	l := &rawLane{conn: conn, key: own, alive: alive, end: end, asked: make(chan wire.WantHistory, 64)}
	go func() {
		defer end()
		l.listen(func() {
			if renewed {
				b.note(UsedRenewedKeys)
			}
		})
	}()
	attack(l)
	delay.Sleep(b.ctx, 8*time.Second) // a seat that connects more often would only get its network restricted
}

// connect returns a connection to the target that lasts until ctx ends, or nil.
func (b *besieger) connect(ctx context.Context, identity tls.Certificate, protocol, serverName string) *tls.Conn {
	raw, err := b.dial(ctx, b.target)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { raw.Close() })
	if tcp, ok := raw.(*net.TCPConn); ok {
		tcp.SetWriteBuffer(32 << 10) // so that what it sends is not stale by the time that it is read
	}
	conn := tls.Client(raw, &tls.Config{
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &identity, nil },
		NextProtos:           []string{protocol}, ServerName: serverName, CurvePreferences: []tls.CurveID{tls.X25519},
		InsecureSkipVerify: true, DynamicRecordSizingDisabled: true,
	})
	if conn.HandshakeContext(ctx) != nil {
		return nil
	}
	return conn
}

func identity(key ed25519.PrivateKey) tls.Certificate {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// A frame's head has the class, a bit that says that more follows, and the length.
const classShift, moreBit = 29, 1 << 28

func frameOf(class mesh.Class, more bool, data []byte) []byte {
	head := uint32(class)<<classShift | uint32(len(data))
	if more {
		head |= moreBit
	}
	return append(binary.BigEndian.AppendUint32(nil, head), data...)
}

// write notices a failure, since a lane that is deaf would go on for minutes before it read of one.
func (l *rawLane) write(frame []byte) {
	if _, err := l.conn.Write(frame); err != nil {
		l.end()
	}
}

func (l *rawLane) send(messages ...wire.Message) {
	for _, m := range messages {
		l.write(frameOf(mesh.Unpaced, false, wire.Encode(m)))
	}
}

// listen notes the target's questions for history, until the lane fails.
func (l *rawLane) listen(linked func()) {
	for in := bufio.NewReader(l.conn); !l.deaf.Load() || delay.Sleep(l.alive, 5*time.Second); {
		var head uint32
		if binary.Read(in, binary.BigEndian, &head) != nil {
			return
		}
		data := make([]byte, head&(moreBit-1))
		if _, err := io.ReadFull(in, data); err != nil {
			return
		}
		linked()
		m, _ := wire.Parse(data) // most pieces of large messages are malformed
		if want, ok := m.(*wire.WantHistory); ok && len(l.asked) < cap(l.asked) {
			l.asked <- *want
		}
	}
}

// floodFast sends wrong shares ahead of the honest ones, every question, and spoiled copies of what others said.
func (b *besieger) floodFast(l *rawLane) {
	nobody := make([]byte, (b.chain.Size()+7)/8)
	for l.alive.Err() == nil {
		round, height := b.chain.RoundAt(time.Now()), b.height.Load()
		l.send(&wire.RevealedShares{First: round + 1, Points: slices.Repeat(wide(pvss.H), 32)},
			&wire.WantShares{First: round}, &wire.WantRounds{First: 1}, &wire.WantDealings{Height: height + 1},
			&wire.Progress{Height: height, HasValue: true, Prevotes: nobody, Precommits: nobody}, &wire.Poll{})
		b.heard.Range(func(_, heard any) bool {
			m := heard.(wire.Message)
			if value, ok := m.(*wire.Value); ok { // each of these costs a pairing
				forged := &wire.Value{Height: height + uint64(mathrand.IntN(2)), Value: spoil(value.Value)}
				l.send(forged, forged, forged, &wire.WantBlock{Height: height, Header: agree.Value(value.Value).Header()})
			} else if forged, err := wire.Parse(spoil(wire.Encode(m))); err == nil && member.LaneOf(forged) == mesh.Fast {
				l.send(forged)
			}
			return true
		})
	}
}

// floodBulk claims heights that do not exist and asks for large answers. Besides, a third of the colluders
// send the largest blocks, a third hold as much unfinished as a member takes, and a third try to hold more.
// Only that last third sends anything large on its older links, which costs it those links.
func (b *besieger) floodBulk(l *rawLane) {
	largest := member.MaxMessage(b.chain)
	junk, role := make([]byte, largest-64), slices.Index(b.Colluders, b.Self)%3
	newest := func() bool { return seated(l.key, b.chain.Newest()) }
	if role == 2 || (role == 1 && newest()) {
		l.deaf.Store(true)
		b.bait(l)
		l.write(frameOf(mesh.History, true, junk))
		b.note(HeldHalves)
	}
	for class := mesh.ThisHeight; role == 2 && class > mesh.Unpaced; class-- {
		b.bait(l)
		l.write(frameOf(class, true, junk))
	}
	wrong := &wire.Openings{Points: slices.Repeat(curve.AppendG1(nil, pvss.H), 128)}
	for l.alive.Err() == nil {
		b.bait(l)
		wrong.First = b.chain.RoundAt(time.Now())
		l.send(wrong)
		if c := b.chain.Newest(); c.Number > 0 {
			l.send(&wire.Lineage{After: c.Number, Handovers: [][]byte{forgedHandover(c)}})
		}
		if role == 0 && newest() {
			l.send(&wire.Candidate{Height: b.height.Load() + 1 + uint64(mathrand.IntN(2)), Block: junk})
		}
	}
}

// bait claims a height, denies having what it is then asked for, and asks for the most in return.
func (b *besieger) bait(l *rawLane) {
	height := b.height.Load()
	l.send(&wire.HeightClaim{Certified: height + 1000 + mathrand.Uint64N(1000), Committee: 1 << 40}, &wire.WantLineage{})
	for len(l.asked) > 0 {
		b.note(Baited)
		l.send(&wire.History{Want: history.Want(<-l.asked)})
	}
	for range 4 {
		first := 1 + mathrand.Uint64N(max(1, height))
		l.send(&wire.WantHistory{Part: history.Blocks, First: first, End: first + 1})
	}
}

// callFalsely plays the strangers. Between them they open 800 connections a second, which is over what a member
// takes. Most show a costly certificate. The others send the longest call, ask for the lineage, or say nothing.
func (b *besieger) callFalsely() {
	_, key, _ := ed25519.GenerateKey(nil)
	costly, cheap, protocol := tlstest.CostlyCertificate(), identity(key), mesh.CallProtocol(b.chain)
	calls := [][]byte{wire.Encode(&wire.Request{Changes: make([]byte, spec.MaxChangesSize)}), wire.Encode(&wire.WantLineage{})}
	call := func(sort int) {
		ctx, cancel := context.WithTimeout(b.ctx, mesh.CallTimeout)
		defer cancel()
		if sort < len(calls) {
			if conn := b.connect(ctx, cheap, protocol, ""); conn != nil {
				conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(calls[sort]))), calls[sort]...))
				io.Copy(io.Discard, conn)
			}
		} else if sort < 10 {
			if raw, err := b.dial(ctx, b.target); err == nil {
				context.AfterFunc(ctx, func() { raw.Close() })
				io.Copy(io.Discard, raw)
			}
		} else if conn := b.connect(ctx, costly, protocol, ""); conn != nil {
			b.note(CalledCostly)
			io.Copy(io.Discard, conn)
		}
	}
	const tick = 50 * time.Millisecond
	b.every(tick, func() {
		for range max(1, 800/int(time.Second/tick)/len(b.Colluders)) {
			go call(mathrand.IntN(40))
		}
	})
}
