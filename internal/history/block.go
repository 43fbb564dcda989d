package history

import (
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// A Block is a certified block with all that belongs to it. Its parts travel together, because
// colluders may be the first to hold its certificates. Members that took only the headers from them would
// leave agreement's height without the shares, the claims, the notice, or the seal that the block decides.
//
// Its record is each epoch with its commitments and encrypted shares, then Before, the claims and the notice.
type Block struct {
	Epochs []spec.Epoch
	Shares []*spec.EncryptedShares
	Before *spec.Seal // nil at height 1
	Claims *registry.Record
	Notice []byte // the changes that the next block must carry out, if any
}

// epochsSize is the length of a block's epochs with their commitments and shares.
func epochsSize(c *spec.Committee) int {
	return c.EpochsPerBlock * (c.EpochSize() + c.SetSize(c.Size()))
}

// claimsOffset is where the claims begin in the record of a block.
func claimsOffset(c *spec.Chain, height uint64) int {
	size := epochsSize(c.CommitteeOfHeight(height))
	if height > 1 {
		size += c.SealSizeAt(height - 1)
	}
	return size
}

// MaxBlock bounds the record of a block without a notice, given the largest committee that there has been.
func MaxBlock(largest *spec.Committee) int {
	seal := largest.EpochsPerBlock*largest.EpochSize() + spec.HeaderSize + largest.CertificateSize()
	return epochsSize(largest) + seal + registry.MaxRecordSize
}

// MaxRecord bounds a record of a part, even one of a committee that is not known yet.
func (p Part) MaxRecord(c *spec.Chain) int {
	switch p {
	case Openings, Claims:
		return p.Size(c, 1)
	case Seals:
		return c.MaxSealSize()
	case Blocks:
		sets := c.EpochsPerBlock * c.SetSize(spec.MaxMembers)
		return 2*c.MaxSealSize() + sets + registry.MaxRecordSize + spec.MaxChangesSize
	}
	return c.SetSize(spec.MaxMembers)
}

func readBlock(c *spec.Chain, s *store.Store, height uint64) ([]byte, error) {
	epochs, err := certified(c, s, height)
	if err != nil {
		return nil, err
	}
	claims, err := s.Claims(height)
	if err != nil {
		return nil, err
	}
	notice, err := s.Notice(height)
	if err != nil {
		return nil, err
	}
	var parts [][]byte
	for _, e := range epochs {
		shares, err := s.Shares(e.Header.Epoch)
		if err != nil {
			return nil, err
		}
		parts = append(parts, e.Bytes(), shares.Commitments, shares.Encrypted)
	}
	if height > 1 {
		before, err := s.Seal(height - 1)
		if err != nil {
			return nil, err
		}
		parts = append(parts, before.Bytes())
	}
	return slices.Concat(append(parts, claims.Bytes(), notice)...), nil
}

// ParseBlock checks only a record's length, and goes on referring to it. It
// fails with [spec.ErrUnknownCommittee] if the chain lacks the block's committee.
func ParseBlock(c *spec.Chain, record []byte) (*Block, error) {
	first, err := spec.ParseHeader(record)
	if err != nil {
		return nil, err
	}
	committee, err := c.CommitteeOf(first)
	if err != nil {
		return nil, err
	}
	height := c.HeightOf(first.Epoch)
	size := claimsOffset(c, height)
	if len(record) < size || size < epochsSize(committee) {
		return nil, fmt.Errorf("%w block: it is too short", spec.ErrMalformed)
	}
	b, sets := new(Block), record[:epochsSize(committee)]
	epochSize, cut := committee.EpochSize(), committee.CommitmentsSize()
	for data := range slices.Chunk(sets, len(sets)/c.EpochsPerBlock) {
		e, _ := c.ParseEpoch(data[:epochSize:epochSize]) // the length is right
		set := data[epochSize:]
		shares := &spec.EncryptedShares{Epoch: e.Header.Epoch, Commitments: set[:cut:cut], Encrypted: set[cut:]}
		b.Epochs, b.Shares = append(b.Epochs, e), append(b.Shares, shares)
	}
	b.Claims, b.Notice, err = registry.ParseRecordWithNotice(record[size:])
	if err == nil && height > 1 {
		b.Before, err = parseSeal(c, record[len(sets):size])
	}
	return b, err
}

// certified returns the epochs of a block, be it sealed or the tip.
func certified(c *spec.Chain, s *store.Store, height uint64) ([]spec.Epoch, error) {
	if height > s.Head().Sealed {
		tip, err := s.Tip()
		if err != nil {
			return nil, err
		}
		if len(tip) > 0 && tip[0].Header.Epoch == c.FirstEpoch(height) {
			return tip, nil
		}
	}
	seal, err := s.Seal(height)
	if err != nil {
		return nil, err
	}
	return seal.Epochs, nil
}
