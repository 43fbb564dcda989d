// Package harness is the product's member as the lab builds it: with a clock that
// can be wrong, links that can be bad, a record of what it sends, and perhaps an
// attacker in charge. It does all that through [member.Config], so the product
// needs no switch for any of it.
package harness

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/offpeak"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Config is the flags of "tallyglass member", and the lab's own.
type Config struct {
	Genesis, Peers, Keys, Dir string
	Listen, HTTP, Metrics     string
	Reserved                  string
	RestoreFrom, Organisers   []string
	MaxProtocol               uint8

	Network    Network
	Conditions string // the file of [Conditions]
	Wired      bool   // whether the conditions apply to links, and not only to the clock and the order
	Sent       string // the file to append its own signed messages to, or an adversary's deeds
	Witness    bool   // and those that other members send it

	Adversary Adversary // nil for an honest member
	Colluders []int
	Seed      uint64

	Log *slog.Logger
}

// A Plot is what a Byzantine member knows beyond its [member.Config].
type Plot struct {
	Self      int
	Colluders []int // this member among them
	Rand      *rand.Rand
	Deeds     string // the file in which to show that it has acted
}

// An Adversary turns an honest member's configuration into an attacker's, mostly
// by setting Links. Goroutines that it starts must end with ctx.
type Adversary func(ctx context.Context, plot Plot, c *member.Config)

// attackerMbit keeps an attacker's own node from pacing the attack.
const attackerMbit = 100_000

// capUplink puts all of a member's links behind one bottleneck, and tells it the speed.
func capUplink(n *member.Config, speed Uplink) {
	b, dial := &bottleneck{bytesPerSecond: speed.BytesPerSecond()}, n.Dial
	n.UplinkMbit = int(speed)
	n.Accepting = func(l net.Listener) net.Listener { return cappedListener{l, b} }
	n.Dial = func(ctx context.Context, name string) (net.Conn, error) {
		conn, err := dial(ctx, name)
		if err != nil {
			return nil, err
		}
		return b.wrap(conn), nil
	}
}

// nameIn returns the name on the card in a key folder.
func nameIn(keys string) (string, error) {
	card, err := keyfolder.LoadCard(keyfolder.CardPath(keys))
	return card.Member.Name, err
}

// Run runs a member until ctx ends.
func Run(ctx context.Context, c Config) (err error) {
	n := member.Config{Record: keyfolder.RecordPath(c.Keys), Dir: c.Dir, Listen: c.Listen, HTTP: c.HTTP, Metrics: c.Metrics, Reserved: c.Reserved, Log: c.Log}
	n.Upgrade.Limit = version.Protocol(c.MaxProtocol)
	offpeak.AllowGarbage()
	if n.Chain, err = ceremony.LoadMembersGenesis(c.Genesis, c.Keys); err != nil {
		return err
	}
	directory, err := ceremony.OpenDirectory(c.Peers, c.Log)
	if err != nil {
		return err
	}
	name, err := nameIn(c.Keys)
	if err != nil {
		return err
	}
	if c.Adversary != nil { // an honest member finds its keys by itself
		n.Keys, _ = keyfolder.LoadKeys(c.Keys)
	}
	for _, url := range c.RestoreFrom {
		server, err := upstream.New(url)
		if err != nil {
			return err
		}
		n.RestoreFrom = append(n.RestoreFrom, server)
	}
	n.Organisers = make([]spec.Hash, len(c.Organisers))
	for i, key := range c.Organisers {
		if err := n.Organisers[i].UnmarshalText([]byte(key)); err != nil {
			return err
		}
	}
	conditions := &gauge{path: c.Conditions, current: Fair(n.Chain.Committee(0).Size())}
	self := conditions.read().Number(n.Chain, name)
	n.Now = func() time.Time {
		if self < 0 {
			return time.Now()
		}
		return time.Now().Add(conditions.read().Skew[self])
	}
	durable.BeforeSync = func(string) { time.Sleep(conditions.read().SlowSyncs[self]) }
	n.Order = func(height uint64, seed []byte) schedule.Order {
		fair := schedule.OfCommittee(n.Chain.CommitteeOfHeight(height)).Order(seed)
		return conditions.read().RiggingAt(height).apply(fair)
	}
	n.Dial, n.Contacts = directory.Dial, directory.Names
	n.Book, n.Address = addresses.NewBook(c.Keys, directory.Listed), addresses.Own("", c.Keys, n.Chain)
	directory.Learned = n.Book.Learned
	if self >= 0 && (c.Wired || c.Network.LongestDelay() > 0) {
		n.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			peer := conditions.read().Number(n.Chain, name)
			if peer < 0 {
				return directory.Dial(ctx, name)
			}
			return link{conditions, self, peer, c.Network.delay(self, peer)}.dial(ctx, directory.Address(name))
		}
	}
	if c.Adversary == nil && c.Network.Uplink > 0 {
		capUplink(&n, c.Network.Uplink)
	}
	if c.Adversary != nil {
		n.UplinkMbit = attackerMbit
		c.Adversary(ctx, Plot{self, c.Colluders, rand.New(rand.NewPCG(c.Seed, uint64(self))), c.Sent}, &n)
	} else if c.Sent != "" {
		t, err := openTap(c.Sent, self, c.Witness)
		if err != nil {
			return err
		}
		defer t.file.Close()
		t.numberAt = func(height uint64) int {
			if number, seated := n.Chain.CommitteeOfHeight(height).Find(name); seated {
				return number
			}
			return -1
		}
		n.Links = t.links
	}
	return member.Run(ctx, n)
}
