package registry

import (
	"errors"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
)

const (
	maxStepSize = 2 + 2*len(ID{}) + (1+maxDepth)*len(spec.Hash{})
	// MaxStampSize bounds an encoded stamp, which is longest after a whole window of full blocks.
	MaxStampSize = 2*spec.HeaderSize + 1 + spec.MaxCertificateSize + len(spec.Hash{}) + Window*maxStepSize + ClaimSize
)

// A Stamp is the proof of what the chain holds for an ID. It proves one of three things: which claim
// came first; that the ID is void; or, with neither, only that no block up to Height has a claim for it.
type Stamp struct {
	ID     ID
	Height uint64 // of the claim's block, or else of the last block that was searched
	Claim  *Claim
	Round  uint64 // the draw's, if there is a claim
	Void   bool   // the whole window has passed with no claim
	Epoch  uint64 // of the certified header, which the lineage must reach

	encoded []byte
}

// Bytes returns the stamp's encoding, which the caller must not change.
func (s *Stamp) Bytes() []byte { return s.encoded }

// conclude fills in what follows from the claim, or from its absence.
func (s *Stamp) conclude(p spec.Params) *Stamp {
	if s.Claim == nil {
		s.Void = s.Height == s.ID.LastHeight(p)
		return s
	}
	s.Round = s.Claim.Round(p, s.ID, s.Height)
	return s
}

// Round returns the round of the draw with an ID, if the block at a height is the first to hold a claim for it.
// No share of a block is decrypted before that block is sealed. So a round of the claim's own block or
// of a later one was still secret when the claim was fixed, however late the beacon was running.
func (c *Claim) Round(p spec.Params, id ID, height uint64) uint64 {
	return max(id.Earliest(p)+uint64(c.Wait), p.RoundsThrough(height-1)+1)
}

// Blocks is where [Search] finds sealed blocks, by height.
type Blocks interface {
	Tree(height uint64) (*Tree, error)
	Seal(height uint64) (*spec.Seal, error)
}

// ErrMixedHistory reports records of claims that do not belong with each other or with their seal.
var ErrMixedHistory = errors.New("the stored claims and seals are not of one history")

// Search makes the stamp for an ID from the blocks up to sealed, which is at least 1. It fails
// if a block that it needs is missing, since that one might hold the claim.
func Search(p spec.Params, id ID, sealed uint64, blocks Blocks) (*Stamp, error) {
	s := &Stamp{ID: id, Height: min(sealed, id.LastHeight(p))}
	var steps []byte
	var running spec.Hash
	for height := id.FirstHeight(p); height <= s.Height; height++ {
		tree, err := blocks.Tree(height)
		if err != nil {
			return nil, err
		}
		if steps == nil {
			steps = slices.Clone(tree.record.Before[:])
		} else if tree.record.Before != running {
			return nil, ErrMixedHistory
		}
		step, claim := tree.step(id)
		steps, running = append(steps, step...), tree.hash()
		if claim != nil {
			s.Height, s.Claim, steps = height, new(*claim), append(steps, claim.Bytes()...)
		}
	}
	seal, err := blocks.Seal(s.Height)
	if err != nil {
		return nil, err
	}
	last, next := seal.Epochs[len(seal.Epochs)-1].Header, seal.NextHeader
	if steps != nil && last.Claims != running {
		return nil, ErrMixedHistory
	}
	s.Epoch = next.Epoch
	s.encoded = slices.Concat(last.Bytes(), next.Bytes(), []byte{byte(len(seal.NextCertificate))},
		seal.NextCertificate, steps)
	return s.conclude(p), nil
}

var errShape = malformed("stamp", "its parts are not of the lengths that it needs")

// VerifyStamp checks a stamp for an ID. The ID must come from the user, as it was announced.
// An organiser can register any number of other IDs, so a stamp for one of its choice proves nothing.
func VerifyStamp(c *spec.Chain, id ID, data []byte) (*Stamp, error) {
	in := reader{rest: data}
	last, _ := spec.ParseHeader(in.next(spec.HeaderSize)) // the length is right
	next, _ := spec.ParseHeader(in.next(spec.HeaderSize))
	certificate := in.next(in.u8())
	if in.short {
		return nil, errShape
	}
	// A block's own certificate is not enough. If members have voted twice after losing their records, two
	// blocks with the same values and different claims can both be certified, but only one is built upon.
	if next.Previous != last.Hash() || c.HeightOf(next.Epoch) != c.HeightOf(last.Epoch)+1 {
		return nil, invalid("stamp", "its second header does not seal the block of its first")
	}
	s := &Stamp{ID: id, Height: c.HeightOf(last.Epoch), Epoch: next.Epoch, encoded: slices.Clone(data)}
	if s.Height > id.LastHeight(c.Params) {
		return nil, invalid("stamp", "its block is after the last that could hold this ID")
	}
	if err := s.readSteps(c, &in, last.Claims); err != nil {
		return nil, err
	}
	if !in.exact() {
		return nil, errShape
	}
	if err := c.CheckCertificate(next, certificate); err != nil {
		return nil, err
	}
	return s.conclude(c.Params), nil
}

// readSteps checks that there is one step for each block from the ID's first to the stamp's, whose
// Claims field is given. Each must show the ID absent, but the last may find the claim instead.
func (s *Stamp) readSteps(c *spec.Chain, in *reader, claims spec.Hash) error {
	first := s.ID.FirstHeight(c.Params)
	if s.Height < first {
		return nil
	}
	running := in.hash()
	for height := first; height <= s.Height; height++ {
		root, l, ok := in.step()
		if !ok || in.short {
			return errShape
		}
		running = extend(running, root)
		switch {
		case l == nil || l.skips(s.ID):
		case l.id != s.ID || height != s.Height:
			return invalid("stamp", "it does not show that no earlier claim has this ID")
		default:
			s.Claim = new(in.claim())
			if in.short {
				return errShape
			}
			if s.Claim.Hash(c.Hash()) != l.claim {
				return invalid("stamp", "its claim is not the one that the block holds")
			}
		}
	}
	if running != claims {
		return invalid("stamp", "its steps are not those of the blocks from this ID's first on")
	}
	return nil
}
