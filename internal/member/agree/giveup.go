package agree

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

// At a height whose block its operator has given up, a member takes a value only once it has that value's block.
// So the lost one is ignored unless it is found, and a voucher no longer stands for the block being on other disks.

var errNoBlock = errors.New("a block was given up at this height, and that of this value is not held")

// lacksBlock reports whether a valid value must wait for its block. It may be called from any goroutine.
func (m *Machine) lacksBlock(height uint64, v Value) bool {
	if givenUp, err := m.Heights.IsGivenUp(height); !givenUp && err == nil {
		return false
	}
	block, _ := m.Heights.Get(height, blockName(v.Header())) // [Machine.Want] reads it again, and returns the error
	return block == nil
}

// GaveUp tells that the ordering has given up the block of a height, and begins that height again.
func (m *Machine) GaveUp(height uint64) {
	switch h := m.height; {
	case h == nil || h.number != height:
	case h.value == nil:
		h.givenUp = true // its own block stays, since others check only one from each maker
	default:
		m.enter(h.tip, h.due)
	}
}

// Want takes a valid value that the ordering was refused for want of its block.
// There are few such blocks, since a quorum has checked each.
func (m *Machine) Want(height uint64, v Value) (err error) {
	if h := m.height; h != nil && h.number == height && h.wanted[v.Header()] == nil {
		h.wanted[v.Header()], err = h.newFetch(v)
	}
	return err
}

// fetchWanted looks for those blocks, and gives the ordering the value of any that it finds.
func (h *height) fetchWanted() {
	inOrder := func(a, b spec.Hash) int { return bytes.Compare(a[:], b[:]) }
	for _, header := range slices.SortedFunc(maps.Keys(h.wanted), inOrder) {
		if f := h.wanted[header]; f.saved {
			delete(h.wanted, header)
			h.Ordering.Offer(f.value)
		} else {
			h.search(f)
		}
	}
}

// redoesHandover reports whether the block that was given up has a known handover, which nothing is known to have
// sealed. Any new block then names the same committee, since it carries out the same notice.
func (h *height) redoesHandover() bool {
	chain := h.Committee.Chain()
	next := chain.Newest()
	return h.givenUp && chain.HandoverHeight() == h.number && !chain.HasSeenCertify(next) &&
		next.Handover().ChangesHash == spec.HashChanges(h.due)
}
