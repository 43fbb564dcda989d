package beacon

import (
	"bytes"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
)

// A DrawID names one registered draw. It fixes the draw's organiser, name, closing time and
// terms, and is short enough to print on a ticket. Package draw makes them.
type DrawID [24]byte

// ParseDrawID reads an ID as a person may have typed it, and refuses one with a typing error.
func ParseDrawID(text string) (DrawID, error) {
	id, err := registry.ParseID(text)
	return DrawID(id), err
}

// String returns the ID as a ticket prints it, which begins with the closing time in UTC.
func (id DrawID) String() string { return registry.ID(id).String() }

// Closes returns the closing time, at which nobody can yet know the draw's value.
// An ID shows a draw to be fair only to those who had it before then.
func (id DrawID) Closes() time.Time { return registry.ID(id).Closes() }

// EarliestRound returns the first round that the draw with an ID may use.
func (c *Chain) EarliestRound(id DrawID) uint64 { return registry.ID(id).Earliest(c.spec.Params) }

// Lookahead returns how long before its rounds are due a block is made. A plan is registered in
// a block, so that is also about how long a draw comes after its plan was sent.
// A motion can change it, which the chain learns only from a lineage with its changes. With package
// client, call the client's Lookahead.
func (c *Chain) Lookahead() time.Duration {
	newest := c.spec.Newest()
	for !newest.Detailed() {
		newest = c.spec.Committee(newest.Number - 1)
	}
	return time.Duration(newest.LookaheadMS) * time.Millisecond
}

// RoundsPerBlock returns how many rounds one block has.
func (c *Chain) RoundsPerBlock() uint64 { return c.spec.RoundsThrough(1) }

// A Stamp proves what the chain holds for a [DrawID]. Package draw reads its claim.
type Stamp struct {
	ID DrawID
	// Claim is the part of a plan that goes on the chain, or nil if the ID has none.
	Claim []byte
	// Round is the draw's, if there is a claim.
	Round uint64
	// Final is false if there is no claim so far, but a later block may still bring one.
	Final bool
	// Through is the last round of the last block that the stamp covers.
	Through uint64
	// Epoch is the one that a lineage must reach for the stamp to be checked.
	Epoch uint64

	encoded []byte
}

// Bytes returns the stamp's encoding, for [Chain.VerifyStamp].
func (s *Stamp) Bytes() []byte { return bytes.Clone(s.encoded) }

// VerifyStamp checks that data is a stamp for the ID. Take the ID from where it was announced,
// since an organiser can register any number of others.
func (c *Chain) VerifyStamp(id DrawID, data []byte) (*Stamp, error) {
	s, err := registry.VerifyStamp(c.spec, registry.ID(id), data)
	if err != nil {
		return nil, err
	}
	stamp := &Stamp{ID: id, Round: s.Round, Final: s.Void || s.Claim != nil,
		Through: c.spec.RoundsThrough(s.Height), Epoch: s.Epoch, encoded: s.Bytes()}
	if s.Claim != nil {
		stamp.Claim = s.Claim.Bytes()
	}
	return stamp, nil
}
