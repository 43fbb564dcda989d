package backfill

import (
	"errors"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// errFalse reports records that are not the chain's, which only a faulty peer sends.
var errFalse = errors.New("false history")

// refusal is [errFalse], unless the records are of a committee that this member has yet to learn of.
func refusal(err error) error {
	if errors.Is(err, spec.ErrUnknownCommittee) {
		return err
	}
	return errFalse
}

// check verifies an answer's records, whose length and place the machine has
// checked, and returns what stores them.
func check(c *spec.Chain, s Store, h *wire.History) (put func() error, err error) {
	records, ok := split(c, h)
	if !ok {
		return nil, errFalse
	}
	switch h.Want.Part {
	case wire.PartSeals:
		return checkSeals(c, s, h.First, records)
	case wire.PartOpenings:
		return checkOpenings(c, s, h)
	case wire.PartBlock:
		return checkBlock(c, s, h)
	}
	return checkSets(c, s, h, records)
}

// checkBlock needs nothing from the store: the quorum that signed the headers had checked all that they hash.
func checkBlock(c *spec.Chain, s Store, h *wire.History) (put func() error, err error) {
	b, err := ParseBlock(c, h.Records)
	if err != nil {
		return nil, err
	}
	if c.HeightOf(b.Epochs[0].Header.Epoch) != h.First {
		return nil, errFalse
	}
	// A block that names a new committee is refused until its handover is held. Colluders
	// could otherwise move every member past the block, and keep the new committee's keys to themselves.
	if err := c.CheckBlock(b.Epochs); err != nil {
		return nil, refusal(err)
	}
	for i, e := range b.Epochs {
		if !belongs(e.Header, b.Shares[i]) {
			return nil, errFalse
		}
	}
	if b.Claims.Check(b.Epochs[0].Header) != nil {
		return nil, errFalse
	}
	var seals []*spec.Seal
	if b.Before != nil {
		if b.Before.NextHeader != b.Epochs[0].Header || c.CheckSeal(b.Before) != nil {
			return nil, errFalse
		}
		seals = append(seals, b.Before)
	}
	return func() error {
		if err := s.PutShares(b.Shares...); err != nil {
			return err
		}
		if err := s.PutClaims(h.First, b.Claims); err != nil {
			return err
		}
		return s.PutTip(b.Epochs, seals...)
	}, nil
}

func checkSeals(c *spec.Chain, s Store, first uint64, records [][]byte) (put func() error, err error) {
	var seals []*spec.Seal
	for i, record := range records {
		seal, err := c.ParseSeal(record)
		// Seals are wanted only below the tip, so the lineage has their committees.
		if err != nil || seal.Epochs[0].Header.Epoch != c.FirstEpoch(first+uint64(i)) || c.CheckSeal(seal) != nil {
			return nil, errFalse
		}
		seals = append(seals, seal)
	}
	return func() error { return s.PutSeals(seals...) }, nil
}

func checkOpenings(c *spec.Chain, s Store, h *wire.History) (put func() error, err error) {
	var openings []spec.Opening
	for record := range slices.Chunk(h.Records, len(spec.Opening{})) {
		openings = append(openings, spec.Opening(record))
	}
	last := h.First + uint64(len(openings)) - 1
	lowest, highest := c.HeightOf(c.EpochOf(h.First)), c.HeightOf(c.EpochOf(last))
	var v []byte
	for height := lowest; height <= highest; height++ {
		seal, err := s.Seal(height)
		if err != nil {
			return nil, err
		}
		for _, e := range seal.Epochs {
			v = append(v, e.V...)
		}
	}
	skipped := int(h.First - c.RoundsThrough(lowest-1) - 1)
	if spec.CheckOpenings(v[skipped*curve.G2Size:][:len(openings)*curve.G2Size], openings) != nil {
		return nil, errFalse
	}
	return func() error { return s.PutOpenings(h.First, openings...) }, nil
}

// checkSets takes either the commitments or the encrypted shares of some epochs.
func checkSets(c *spec.Chain, s Store, h *wire.History, records [][]byte) (put func() error, err error) {
	var sets []*spec.EncryptedShares
	for _, record := range records {
		set := &spec.EncryptedShares{Epoch: h.First + uint64(len(sets)), Encrypted: record}
		if h.Want.Part == wire.PartCommitments {
			set.Commitments, set.Encrypted = record, nil
		}
		block, err := certified(c, s, c.HeightOf(set.Epoch))
		if err != nil {
			return nil, err
		}
		if !belongs(block[set.Epoch%uint64(c.EpochsPerBlock)].Header, set) {
			return nil, errFalse
		}
		sets = append(sets, set)
	}
	return func() error { return s.PutShares(sets...) }, nil
}

// belongs reports whether those parts of a set that are present are the ones that the header hashes.
func belongs(h spec.Header, set *spec.EncryptedShares) bool {
	if set.Commitments != nil && spec.HashCommitments(set.Commitments) != h.Commitments {
		return false
	}
	return set.Encrypted == nil || spec.HashShares(set.Encrypted) == h.Shares
}
