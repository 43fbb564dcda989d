package mesh

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"slices"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A Peer is the two ends of a link, each named by its link key. So a member that holds
// old and new keys has a link for each, and no link speaks for keys that it has not proved.
type Peer struct {
	Name string // of the seat, whose account all its links share
	Key  ed25519.PublicKey
	Own  ed25519.PrivateKey
	// Since is the first epoch in which both keys had seats. It tells a seat's newer links from its older ones.
	Since uint64
	// Dials and Accepts say which ends may begin the link. With neither, there is none.
	Dials, Accepts bool
}

// Sizes are those of the largest committee that the links serve.
type Sizes struct {
	Members        int
	MaxBulkMessage int
	// Headroom is added to that limit for messages so rare that the accounts need not allow for them.
	Headroom int
}

// GenesisPeers returns the peers of a member of the genesis, numbered as the members are.
func GenesisPeers(c *spec.Chain, self int, key ed25519.PrivateKey) map[int]Peer {
	peers := map[int]Peer{}
	for i, m := range c.Genesis.Members {
		peers[i] = Peer{Name: m.Name, Key: ed25519.PublicKey(m.LinkKey), Own: key, Dials: self < i, Accepts: self > i}
	}
	return peers
}

// A peer is all that the mesh keeps for one [Peer].
type peer struct {
	Peer
	number   int
	identity *tls.Certificate
	ownName  string // by which the other end asks for that
	links    [lanes]atomic.Pointer[link]
	account  account.Account
	seat     atomic.Pointer[[]*peer] // all that share the account, with the oldest keys first
	refusal  refusal                 // under the mesh's refusalsMu

	dropped context.Context // ends when it is no longer a peer
	drop    context.CancelFunc
}

// waits reports whether this end leaves the first try to the other, when either may dial.
func (p *peer) waits() bool {
	return p.Accepts && bytes.Compare(p.Own.Public().(ed25519.PublicKey), p.Key) > 0
}

// A table is the peers at one time. It never changes.
type table struct {
	Sizes
	peers    []*peer // in order of number
	byNumber map[int]*peer
	replaced chan struct{} // closed once there is a newer table
}

func newTable(sizes Sizes) *table {
	return &table{Sizes: sizes, byNumber: map[int]*peer{}, replaced: make(chan struct{})}
}

func (t *table) find(match func(*peer) bool) *peer {
	if i := slices.IndexFunc(t.peers, match); i >= 0 {
		return t.peers[i]
	}
	return nil
}

// peer returns nil for a number that is not a peer's now.
func (m *Mesh) peer(number int) *peer { return m.table.Load().byNumber[number] }

// link returns nil if that lane is down.
func (m *Mesh) link(number int, lane Lane) *link {
	if p := m.peer(number); p != nil {
		return p.links[lane].Load()
	}
	return nil
}

// SetPeers replaces the peers. A number must always stand for the same two keys. The
// links of those that stay are not disturbed, and the rest are closed and refused from now on.
func (m *Mesh) SetPeers(peers map[int]Peer, sizes Sizes) error {
	m.changing.Lock()
	defer m.changing.Unlock()
	old, next := m.table.Load(), newTable(sizes)
	identities, seats := map[string]*tls.Certificate{}, map[string][]*peer{}
	for number, described := range peers {
		p := old.byNumber[number]
		if p == nil {
			own := string(described.Own)
			if identities[own] == nil {
				identity, err := certificate(described.Own)
				if err != nil {
					return err
				}
				identities[own] = &identity
			}
			p = &peer{Peer: described, number: number, identity: identities[own]}
			p.ownName = ServerName(p.Own.Public().(ed25519.PublicKey))
			p.dropped, p.drop = context.WithCancel(context.Background())
		}
		seats[described.Name] = append(seats[described.Name], p)
		next.peers, next.byNumber[number] = append(next.peers, p), p
	}
	slices.SortFunc(next.peers, func(a, b *peer) int { return a.number - b.number })
	for _, seat := range seats {
		m.divideAccount(seat, sizes)
	}
	m.table.Store(next)
	for _, p := range old.peers {
		if next.byNumber[p.number] == nil {
			p.drop()
		}
	}
	close(old.replaced)
	return nil
}

// divideAccount puts a seat's links in order of age, and gives each its part of the seat's account.
func (m *Mesh) divideAccount(seat []*peer, sizes Sizes) {
	slices.SortFunc(seat, func(a, b *peer) int { return cmp.Or(cmp.Compare(a.Since, b.Since), a.number-b.number) })
	for i, p := range seat {
		p.seat.Store(&seat)
		p.account.SetLimits(m.accountSizes(sizes).OfLink(len(seat), i == len(seat)-1))
		for lane := range lanes {
			if l := p.links[lane].Load(); l != nil {
				l.sizeBuffers()
			}
		}
	}
}

func (c Config) accountSizes(s Sizes) account.Sizes {
	return account.Sizes{
		Members: s.Members, Speed: c.speed(), Period: c.Chain.Period(),
		Fast: MaxFastMessage(c.Chain, s.Members), Bulk: s.MaxBulkMessage, Headroom: s.Headroom,
	}
}

// accounts yields the account of each link.
func (t *table) accounts(yield func(*account.Account) bool) {
	for _, p := range t.peers {
		if !yield(&p.account) {
			return
		}
	}
}

// dialPeers keeps a goroutine dialling each peer, for as long as it is one.
func (m *Mesh) dialPeers(ctx context.Context) {
	for before := new(table); ctx.Err() == nil; {
		now := m.table.Load()
		for _, p := range now.peers {
			if p.Dials && before.byNumber[p.number] != p {
				m.running.Go(func() {
					ctx, stop := p.during(ctx)
					defer stop()
					m.redial(ctx, p, Fast)
				})
			}
		}
		before = now
		delay.Until(ctx, now.replaced)
	}
}

// during returns a context that also ends when p is no longer a peer.
func (p *peer) during(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	forget := context.AfterFunc(p.dropped, cancel)
	return ctx, func() { forget(); cancel() }
}
