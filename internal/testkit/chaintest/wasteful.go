package chaintest

import "tallyglass.example/tallyglass/internal/spec"

// WastefulPages returns the ways in which a source with no key can spin out a lineage that its reader holds already.
// Each gives the one handover of the page that follows so many.
func WastefulPages(n *Network) map[string]func(after uint64) *spec.Handover {
	padding := func(pad func(*spec.Handover)) func(uint64) *spec.Handover {
		return func(after uint64) *spec.Handover {
			h := *n.Handovers(after + 1)[0]
			pad(&h)
			return &h
		}
	}
	return map[string]func(uint64) *spec.Handover{
		"drips":                func(after uint64) *spec.Handover { return n.Handovers(after + 1)[0] },
		"repeats":              func(uint64) *spec.Handover { return n.Handovers(1)[0] },
		"pads the changes":     padding(func(h *spec.Handover) { h.Changes = make([]byte, spec.MaxChangesSize) }),
		"pads the certificate": padding(func(h *spec.Handover) { h.Certificate = make([]byte, 60_000) }),
		"pads a list":          padding(func(h *spec.Handover) { h.Removed = make([]int, spec.MaxMembers) }),
	}
}
