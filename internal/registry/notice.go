package registry

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A block's notice is the changes that the next block must carry out. No header has a field for those,
// so the block holds their hash in a claim. To a reader that is one more claim, for a draw that nobody looks up.

// noticeKey is the organiser of those claims. It is no point of the curve, so no signature passes for
// it. No stranger can make such a claim, and no block of a release without notices can hold one.
var noticeKey = [32]byte([]byte("Tallyglass: a notice of changes."))

// IsNotice reports whether the claim binds a notice, and is no draw.
func (c *Claim) IsNotice() bool { return c.Organiser == noticeKey }

// WithNotice returns the claims of the block at a height, with the one that binds its encoded changes.
// That one has no signature. Its closing time is the last for which the block is not too early.
func WithNotice(c *spec.Chain, height uint64, claims []Signed, changes []byte) []Signed {
	closes := c.Due(c.RoundsThrough(height)).Add(-closingGap(c.Params))
	notice := Claim{
		Organiser: noticeKey, Minute: uint32(max(0, closes.Unix()) / int64(time.Minute.Seconds())),
		Root: spec.HashChanges(changes), Count: uint32(len(changes)),
	}
	return sortByID(c, append(slices.Clone(claims), Signed{Claim: notice}))
}

// HasNotice reports whether the record's block holds a notice.
func (r *Record) HasNotice() bool { return r.notice() != nil }

// Announces reports whether the record's block holds the notice that a handover carries out.
func (r *Record) Announces(h *spec.Handover) bool {
	return r.HasNotice() && r.notice().Root == h.ChangesHash
}

func (r *Record) notice() *Claim {
	for i := range r.Claims {
		if r.Claims[i].IsNotice() {
			return &r.Claims[i]
		}
	}
	return nil
}

// CheckNotice fails unless encoded changes are the notice of the record's block, or are empty and it has none.
func (r *Record) CheckNotice(changes []byte) error {
	claim := r.notice()
	if (claim == nil && len(changes) > 0) || (claim != nil && claim.Root != spec.HashChanges(changes)) {
		return invalid("notice", "it is not the one that the block's claims bind")
	}
	return nil
}

// ParseRecordWithNotice decodes a record that its block's notice follows, if there is one. It checks only lengths.
func ParseRecordWithNotice(data []byte) (r *Record, changes []byte, err error) {
	in, end := reader{rest: data}, len(data)
	in.hash()
	for !in.short {
		if claim := in.claim(); claim.IsNotice() {
			if claim.Count > spec.MaxChangesSize || int(claim.Count) > len(in.rest) {
				return nil, nil, malformed("notice", "wrong length")
			}
			end -= int(claim.Count)
			break
		}
	}
	r, err = ParseRecord(data[:end])
	return r, data[end:], err
}
