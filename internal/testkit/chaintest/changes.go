package chaintest

import (
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

func (n *Network) newKeys(random io.Reader) *keys.Private {
	n.keysMu.Lock()
	defer n.keysMu.Unlock()
	var seed keys.Seed
	Must(io.ReadFull(random, seed[:]))
	k := keys.Derive(seed)
	n.nodeKeys[string(curve.AppendG2(nil, k.Certificate.Public2()))] = k
	n.seeds[k] = seed
	return k
}

// SeedOf returns the seed of node keys that the network has made.
func (n *Network) SeedOf(k *keys.Private) keys.Seed {
	n.keysMu.Lock()
	defer n.keysMu.Unlock()
	return n.seeds[k]
}

// NewOperator returns a new operator key, which the network remembers.
func (n *Network) NewOperator() ed25519.PrivateKey {
	n.keysMu.Lock()
	defer n.keysMu.Unlock()
	var seed keys.Seed
	Must(io.ReadFull(n.keyRandom, seed[:]))
	key := keys.DeriveOperator(seed)
	n.operators[string(key.Public().(ed25519.PublicKey))] = key
	return key
}

// OperatorOf returns a member's operator key.
func (n *Network) OperatorOf(m spec.Member) ed25519.PrivateKey {
	n.keysMu.Lock()
	defer n.keysMu.Unlock()
	return n.operators[string(m.OperatorKey)]
}

// NodeKeysOf returns a member's node keys.
func (n *Network) NodeKeysOf(m spec.Member) *keys.Private {
	n.keysMu.Lock()
	defer n.keysMu.Unlock()
	return n.nodeKeys[string(m.CertificateKey)]
}

// KeysOf returns the node keys of a committee, by member.
func (n *Network) KeysOf(c *spec.Committee) (private []*keys.Private) {
	if c == n.Committee(0) { // whose keys may have been made elsewhere
		return slices.Clone(n.Keys)
	}
	for _, m := range c.Members {
		private = append(private, n.NodeKeysOf(*m))
	}
	return private
}

// NewSeat returns a member with new node keys, which the network remembers.
func (n *Network) NewSeat(name string, version spec.KeyVersion, operator ed25519.PrivateKey) spec.Member {
	return n.newKeys(n.keyRandom).Seat(n.Hash(), name, version, operator, Random(1))
}

// Renew returns renewals of node keys, for members of the newest committee and a block at a height.
func (n *Network) Renew(height uint64, members ...int) (renewals []spec.Renewal) {
	for _, member := range slices.Sorted(slices.Values(members)) {
		seat := *n.Newest().Members[member]
		version := spec.KeyVersion{Term: n.TermOf(height)}
		if !version.Above(seat.Version) {
			version.Level = seat.Version.Level + 1
		}
		r := spec.Renewal{Chain: n.Hash(), Member: n.NewSeat(seat.Name, version, n.OperatorOf(seat))}
		n.Newest().SignRenewal(&r, n.OperatorOf(seat))
		renewals = append(renewals, r)
	}
	return renewals
}

// Move returns the next motion, approved, which removes and adds members by name.
func (n *Network) Move(remove, add []string) *spec.Motion {
	m := &spec.Motion{Chain: n.Hash(), Number: n.Newest().Motions + 1, LastRound: n.LastRound()}
	m.Remove = slices.Sorted(slices.Values(remove))
	for _, name := range slices.Sorted(slices.Values(add)) {
		m.Add = append(m.Add, n.NewSeat(name, spec.KeyVersion{}, n.NewOperator()))
	}
	return n.Approve(m)
}

// Approve replaces a motion's approvals with those of its newcomers and of the first q members.
func (n *Network) Approve(m *spec.Motion) *spec.Motion {
	c := n.Newest()
	m.Approvals = nil
	for _, member := range slices.Concat(c.Members[:c.Quorum()], m.Newcomers()) {
		m.Approve(n.OperatorOf(*member))
	}
	return m
}

// Announce has the block at a height, which must be new, hold changes as its notice. It returns their encoding.
func (n *Network) Announce(height uint64, changes spec.Changes) []byte {
	n.Register(height, registry.WithNotice(n.Chain, height, nil, changes.Bytes())...)
	return changes.Bytes()
}

// Change decides the blocks up to a height, of which the last carries out changes and must be new. It extends the
// network's chain, and returns the handover. Without [Network.Announce], that is one of a release without notices.
func (n *Network) Change(height uint64, changes spec.Changes) *spec.Handover {
	return n.ChangeUnchecked(height, changes, changes)
}

// ChangeUnchecked is [Network.Change] by a quorum that takes changes without a look at their
// signatures. valid must be changes that pass, and that lead to the same certificate keys.
func (n *Network) ChangeUnchecked(height uint64, changes, valid spec.Changes) *spec.Handover {
	return n.ChangeToKeysOf(height, changes, Must(n.Newest().Next(height, valid)))
}

// ChangeToKeysOf is [Network.ChangeUnchecked] for changes that lead to the seats of any committee.
func (n *Network) ChangeToKeysOf(height uint64, changes spec.Changes, next *spec.Committee) *spec.Handover {
	n.mu.Lock()
	defer n.mu.Unlock()
	last := n.FirstEpoch(height+1) - 1
	if uint64(len(n.epochs)) > last {
		panic("that block is decided already")
	}
	for uint64(len(n.epochs)) < last {
		n.decide(nil)
	}
	h := &spec.Handover{Changes: changes.Bytes(), ChangesHash: curve.Hash("changes", changes.Bytes())}
	for member, m := range n.Newest().Members {
		if !slices.ContainsFunc(next.Members, m.SameNodeKeys) {
			h.Removed = append(h.Removed, member)
		}
	}
	var signers []byte
	for member, m := range next.Members {
		if !slices.ContainsFunc(n.Newest().Members, m.SameNodeKeys) {
			h.Added = append(h.Added, spec.AddedKey{Member: member, Key: m.CertificateKey})
		}
		signers = append(signers, m.CertificateKey...)
	}
	before, all := n.Newest().ID(), curve.Hash("certificate-keys", signers)
	since := binary.BigEndian.AppendUint64(nil, last+1)
	id := spec.Hash(curve.Hash("committee", before[:], since, all[:], h.ChangesHash[:]))
	n.decide(&id)
	h.Header, h.Certificate = n.epochs[last].Header, n.epochs[last].Certificate
	Must(h, n.Extend(h))
	return h
}

// Changing returns a network of 7 members whose committee changes in every way. Two members renew
// at height 2, two join at height 3, which lengthens the certificates, and three leave at height 5.
func Changing(seed uint64, p spec.Params) *Network {
	n := New(seed, 7, p)
	n.Change(2, spec.Changes{Renewals: n.Renew(2, 1, 4)})
	n.Change(3, spec.Changes{Motion: n.Move(nil, []string{"alice", "zoe"})})
	leavers := []string{"member-000", "member-002", "zoe"}
	n.Change(5, spec.Changes{Motion: n.Move(leavers, nil), Renewals: n.Renew(5, 0)})
	return n
}

// Churning returns a network of 120 members whose 39 colluders have caused so many handovers, as fast as they may.
// Each renews four times a term, in a block of its own. Only the handovers are made, and no blocks.
func Churning(handovers uint64) *Network {
	const colluders, perTerm = 39, 39 * (spec.MaxLevel + 1)
	n := New(1, 120, spec.Params{})
	certify := n.QuorumSigner() // members 0 to 80, who keep their keys
	for number := range handovers {
		old, height := n.Newest(), (1+number/perTerm)*n.BlocksPerTerm+1+number%perTerm
		next := Must(old.Next(height, spec.Changes{Renewals: n.Renew(height, 81+int(number%colluders))}))
		last := spec.Header{Chain: n.Hash(), Epoch: next.Since - 1, Committee: old.ID(), NextCommittee: next.ID()}
		Must(0, n.Extend(next.NewHandover(last, certify(last))))
	}
	return n
}

// MostHandoversInFiveYears is what [Churning] colluders cause in 21 terms of 90 days.
const MostHandoversInFiveYears = 21 * 39 * (spec.MaxLevel + 1)
