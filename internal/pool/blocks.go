package pool

import (
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// blocks reads a store's claims as trees. It keeps those of the last window of sealed blocks, which
// every new claim and most look-ups need. When all are full, they take 11 MB.
type blocks struct {
	*store.Store
	chain spec.Hash
	kept  [registry.Window]atomic.Pointer[keptTree] // by height
}

type keptTree struct {
	height uint64
	tree   *registry.Tree
}

func newBlocks(chain *spec.Chain, history *store.Store) *blocks {
	return &blocks{Store: history, chain: chain.Hash()}
}

// decided returns the newest height that is known to be decided. A mirror can hold a seal before its tip.
func (b *blocks) decided() uint64 {
	head := b.Head()
	return max(head.Certified, head.Sealed)
}

func (b *blocks) recent(height uint64) bool { return height+registry.Window > b.Head().Sealed }

// Tree does not keep the tip's, since only a sealed block is sure never to be replaced.
func (b *blocks) Tree(height uint64) (*registry.Tree, error) {
	slot := &b.kept[height%registry.Window]
	if kept := slot.Load(); kept != nil && kept.height == height {
		return kept.tree, nil
	}
	sealed := height <= b.Head().Sealed
	record, err := b.Claims(height)
	if err != nil {
		return nil, err
	}
	tree := record.Tree(b.chain)
	if sealed && b.recent(height) {
		slot.Store(&keptTree{height, tree})
	}
	return tree, nil
}

// readOnce returns a function that gives a block's tree, or nil if the store lacks it. It asks the
// store only once for each, so that a thousand waiting claims cost no more reads than one.
func (b *blocks) readOnce() func(height uint64) *registry.Tree {
	trees := map[uint64]*registry.Tree{}
	return func(height uint64) *registry.Tree {
		if _, asked := trees[height]; !asked {
			trees[height], _ = b.Tree(height)
		}
		return trees[height]
	}
}
