package mirror

import (
	"sync"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/spec"
)

// newest is the highest round that an upstream has proved. No hearing has confirmed it, since it is not taken. It only
// keeps the mirror from calling an older round the latest. So it ends with the news that its signers had retired.
type newest struct {
	chain *spec.Chain
	round atomic.Pointer[spec.Round]

	mu sync.Mutex
	// scratch is a copy of chain. A chain that has checked a round refuses any handover before it, even the true one.
	scratch *spec.Chain
}

// Load returns the round's number, or 0.
func (n *newest) Load() uint64 {
	r := n.round.Load()
	if r == nil || n.chain.CommitteeAt(r.Proof.Header.Epoch).ID() != r.Proof.Header.Committee {
		return 0
	}
	return r.Number
}

// raise checks a round and keeps it, if it is higher.
func (n *newest) raise(r *spec.Round) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.Number <= n.Load() {
		return nil
	}
	if handovers := n.chain.Handovers(1); n.scratch == nil || n.scratch.Newest().Number != uint64(len(handovers)) {
		scratch := n.chain.AtGenesis()
		for _, h := range handovers {
			if err := scratch.Recall(h); err != nil {
				return err
			}
		}
		n.scratch = scratch
	}
	if err := n.scratch.CheckRound(r); err != nil {
		return err
	}
	n.round.Store(r)
	return nil
}
