package chaintest

import "tallyglass.example/tallyglass/internal/spec"

// Renewing returns a network of seven members, of whom one renews in each block from the second on.
// Its handovers' headers are bare, so it has a lineage and no rounds.
func Renewing(seed, handovers uint64) *Network {
	n := New(seed, 7, spec.Params{BlocksPerTerm: 1})
	for range handovers {
		n.RenewOnce()
	}
	return n
}

// RenewOnce adds a handover to a network from [Renewing].
func (n *Network) RenewOnce() {
	old := n.Newest()
	next := Must(old.Next(old.Number+2, spec.Changes{Renewals: n.Renew(old.Number+2, int(old.Number%7))}))
	last := spec.Header{Chain: n.Hash(), Epoch: next.Since - 1, Committee: old.ID(), NextCommittee: next.ID()}
	Must(0, n.Extend(next.NewHandover(last, n.Certify(last, QuorumOf(old, int(3*old.Number%7))))))
}
