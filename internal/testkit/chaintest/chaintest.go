// Package chaintest builds real chains in one process, from a seed, for tests.
// It holds every member's keys, so the product must never import it.
package chaintest

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// Random returns a repeatable stream of bytes.
func Random(seed uint64) io.Reader {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	return rand.NewChaCha8(key)
}

// A Network is a chain with all its private keys. It decides epochs as they are asked for, and is
// safe for concurrent use. Its Chain knows every handover; AtGenesis gives one that has to learn them.
type Network struct {
	*spec.Chain
	Keys []*keys.Private // of committee 0

	mu     sync.Mutex
	random io.Reader
	epochs []spec.Epoch
	sets   []dealing.Set
	pinned spec.Hash

	openings sync.Map // by round, since several servers may be filled from one network

	waiting map[uint64][]registry.Signed // for blocks that are not decided yet, by height
	offer   func(height uint64, most int) []registry.Signed
	records []*registry.Record

	keysMu    sync.Mutex
	keyRandom io.Reader                // apart, so that making keys changes no dealing
	nodeKeys  map[string]*keys.Private // by certificate key
	seeds     map[*keys.Private]keys.Seed
	operators map[string]ed25519.PrivateKey // by public key
}

// New returns a network of n members. Settings left zero are derived, and the
// period defaults to 2 s. The same arguments give the same bytes.
func New(seed uint64, n int, p spec.Params) *Network {
	if p.PeriodMS == 0 {
		p.PeriodMS = 2000
	}
	net := &Network{
		random: Random(seed), keyRandom: Random(^seed),
		nodeKeys: map[string]*keys.Private{}, operators: map[string]ed25519.PrivateKey{},
		waiting: map[uint64][]registry.Signed{}, seeds: map[*keys.Private]keys.Seed{},
	}
	g := spec.Genesis{Params: Must(schedule.Derive(p, n)).Params}
	for i := range n {
		net.Keys = append(net.Keys, net.newKeys(net.random))
		name := fmt.Sprintf("member-%03d", i)
		g.Members = append(g.Members, net.Keys[i].Seat(spec.Hash{}, name, spec.KeyVersion{}, net.NewOperator(), net.random))
	}
	net.Chain = Must(spec.NewChain(g))
	return net
}

// DealOtherwise gives the epochs that are not decided yet other values, as a quorum's keys could.
func (n *Network) DealOtherwise() *Network {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.random = Random(1 << 63)
	return n
}

// Must panics on an error that would mean a broken fixture.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// QuorumFrom returns q members of committee 0 in a row, from first on.
func (n *Network) QuorumFrom(first int) []int { return QuorumOf(n.Committee(0), first) }

// QuorumOf returns q members of a committee in a row, from first on.
func QuorumOf(c *spec.Committee, first int) []int {
	members := make([]int, c.Quorum())
	for k := range members {
		members[k] = (first + k) % c.Size()
	}
	return members
}

// Certify has the given members of the committee that a header names sign it. If no
// committee has that hash, they are members of the one that held its epoch.
func (n *Network) Certify(h spec.Header, signers []int) spec.Certificate {
	c := n.CommitteeAt(h.Epoch)
	for _, named := range n.Committees() {
		if named.ID() == h.Committee {
			c = named
		}
	}
	return n.SignAs(c, spec.CertificateTag, h.Bytes(), signers)
}

// Sign is [Network.SignAs] for committee 0.
func (n *Network) Sign(tag string, message []byte, signers []int) []byte {
	return n.SignAs(n.Committee(0), tag, message, signers)
}

// SignAs returns the sum of the given members' signatures on a message, encoded like a certificate.
func (n *Network) SignAs(c *spec.Committee, tag string, message []byte, signers []int) []byte {
	return n.signer(c, signers)(tag, message)
}

// Epoch returns an epoch with its pinned certificate, and its dealer set.
func (n *Network) Epoch(epoch uint64) (spec.Epoch, dealing.Set) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for uint64(len(n.epochs)) <= epoch {
		n.decide(nil)
	}
	return n.epochs[epoch], n.sets[epoch]
}

// decide adds an epoch, whose header names a next committee if one is given.
func (n *Network) decide(next *spec.Hash) {
	number := len(n.epochs)
	var previous *spec.Header
	if number > 0 {
		previous = &n.epochs[number-1].Header
		if number%n.EpochsPerBlock == 0 {
			for _, e := range n.epochs[number-n.EpochsPerBlock:] {
				n.pinned = e.Certificate.Pin(n.pinned)
			}
		}
	}
	c := n.CommitteeAt(uint64(number))
	private := n.KeysOf(c)
	var dealings [][]byte
	for _, i := range QuorumOf(c, number) {
		dealings = append(dealings, c.Scheme().Deal(uint64(number), i, private[i].Dealing, n.random))
	}
	set, _ := c.Scheme().Choose(uint64(number), dealings)
	e := c.NewEpoch(previous, n.pinned, Must(c.Scheme().V(*set)), set.Commitments, set.Shares)
	e.Header.Claims = n.decideClaims(n.HeightOf(uint64(number)))
	if next != nil {
		e.Header.NextCommittee = *next
	}
	e.Certificate = n.Certify(e.Header, QuorumOf(c, number+1))
	n.epochs, n.sets = append(n.epochs, e), append(n.sets, *set)
}

// Block returns the epochs of the block at a height.
func (n *Network) Block(height uint64) (block []spec.Epoch) {
	for number := n.FirstEpoch(height); number < n.FirstEpoch(height+1); number++ {
		e, _ := n.Epoch(number)
		block = append(block, e)
	}
	return block
}

// Seal returns the seal of the block at a height.
func (n *Network) Seal(height uint64) *spec.Seal {
	pin, _ := n.Epoch(n.FirstEpoch(height + 1))
	evidence := n.Certify(pin.Header, QuorumOf(n.CommitteeOfHeight(height+1), 0))
	return &spec.Seal{Epochs: n.Block(height), NextHeader: pin.Header, NextCertificate: evidence}
}

// OtherFirstSeal returns a seal of the first block that pins other certificates of the same headers.
// A resume can bring that about, if it replaces the second block.
func (n *Network) OtherFirstSeal() *spec.Seal { return n.OtherSeal(1) }

// OtherSeal is the same for any block that the first committee seals.
func (n *Network) OtherSeal(height uint64) *spec.Seal {
	s := n.Seal(height)
	s.NextHeader.Certificates = s.Epochs[0].Header.Certificates
	for i, e := range s.Epochs {
		s.Epochs[i].Certificate = n.Certify(e.Header, n.QuorumFrom(i+2))
		s.NextHeader.Certificates = s.Epochs[i].Certificate.Pin(s.NextHeader.Certificates)
	}
	s.NextCertificate = n.Certify(s.NextHeader, n.QuorumFrom(0))
	return s
}

// BackdatedSeal returns what the first committee's keys can make for any block: a seal whose pin bears epoch 0.
func (n *Network) BackdatedSeal(block []spec.Epoch) *spec.Seal {
	first, _ := n.Epoch(0)
	pin := first.Header
	pin.Previous, pin.Certificates = block[len(block)-1].Header.Hash(), block[0].Header.Certificates
	for _, e := range block {
		pin.Certificates = e.Certificate.Pin(pin.Certificates)
	}
	return &spec.Seal{Epochs: block, NextHeader: pin, NextCertificate: n.Certify(pin, n.QuorumFrom(0))}
}

// Shares returns an epoch's dealer set as it is stored and served.
func (n *Network) Shares(epoch uint64) *spec.EncryptedShares {
	_, set := n.Epoch(epoch)
	return &spec.EncryptedShares{Epoch: epoch, Commitments: set.Commitments, Encrypted: set.Shares}
}

// Share returns a member's decrypted share of a round.
func (n *Network) Share(round uint64, member int) pvss.Share {
	_, set := n.Epoch(n.EpochOf(round))
	j := round - n.FirstRound(n.EpochOf(round))
	committee := n.CommitteeOfRound(round)
	r, c := Must(committee.Scheme().R(set))[j], Must(committee.Scheme().Encrypted(set, member))[j]
	return pvss.Share{Member: member, S: Must(pvss.Decrypt(n.KeysOf(committee)[member].Decryption, r, c))}
}

// Open returns a round with its proof.
func (n *Network) Open(round uint64) *spec.Round {
	opening, known := n.openings.Load(round)
	if !known {
		var shares []pvss.Share
		for _, i := range QuorumOf(n.CommitteeOfRound(round), 0) {
			shares = append(shares, n.Share(round, i))
		}
		s := pvss.Interpolate(shares)
		opening, _ = n.openings.LoadOrStore(round, spec.Opening(s.Bytes()))
	}
	e, _ := n.Epoch(n.EpochOf(round))
	return n.Round(e, round, opening.(spec.Opening))
}
