package spec

import (
	"cmp"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
)

// The checks in this file are for long runs of history. Each gives the verdict of a check of one item, for many
// at once, and returns how many passed before the first that is refused. Only a fault makes it go one by one.

// CheckCertificates is [Chain.CheckCertificate] for many epochs, whose V it does not read.
func (c *Chain) CheckCertificates(epochs []Epoch) (good int, err error) {
	signed := len(epochs) > c.Newest().Size()/4 && c.allCertified(epochs)
	for i, e := range epochs {
		if signed {
			err = c.accept(e.Header)
		} else {
			err = c.CheckCertificate(e.Header, e.Certificate)
		}
		if err != nil {
			return i, err
		}
	}
	return len(epochs), nil
}

func (c *Chain) allCertified(epochs []Epoch) bool {
	var all []multisig.Signed
	seen := map[Hash]bool{} // a seal mostly ends with the next one's first certificate
	keys := map[*Committee]multisig.Keys{}
	for _, e := range epochs {
		committee, err := c.CommitteeOf(e.Header)
		if err != nil || committee.checkForm(e.Header, e.Certificate) != nil {
			return false
		}
		if _, known := keys[committee]; !known {
			keys[committee] = committee.SigningKeys()
		}
		if pair := e.Certificate.Pin(e.Header.Hash()); !seen[pair] {
			seen[pair] = true
			all = append(all, multisig.Signed{Keys: keys[committee], Message: e.Header.Bytes(), Sum: e.Certificate})
		}
	}
	return multisig.AllVerify(CertificateTag, all)
}

// CheckSeals is [Chain.CheckSeal] for many seals, and then [Chain.CheckCertificates] for any more epochs.
func (c *Chain) CheckSeals(seals []*Seal, more ...Epoch) (good int, err error) {
	var certified []Epoch
	for _, s := range seals {
		err = c.CheckLinks(s)
		if err != nil {
			more = nil
			break
		}
		certified = append(certified, Epoch{Header: s.NextHeader, Certificate: s.NextCertificate})
	}
	good, fault := c.CheckCertificates(append(certified, more...))
	return good, cmp.Or(fault, err)
}

// CheckTiles is [Chain.CheckTile] for many tiles. It checks every certificate, and not only those that prove a tile.
func (c *Chain) CheckTiles(tiles []*Tile) (good int, err error) {
	var certified []Epoch
	var v []byte
	var openings []Opening
	for _, t := range tiles {
		err = c.checkTileLinks(t)
		if err != nil {
			break
		}
		certified = append(certified, t.Blocks.Epochs...)
		certified = append(certified, Epoch{Header: t.Blocks.NextHeader, Certificate: t.Blocks.NextCertificate})
		for _, e := range t.Blocks.Epochs {
			v = append(v, e.V...)
		}
		openings, good = append(openings, t.Openings...), good+1
	}
	if signed, fault := c.CheckCertificates(certified); fault != nil {
		good, err = signed/(c.epochsPerTile()+1), fault
	}
	size := c.RoundsPerTile()
	if opened := CountOpened(v, openings[:good*size]); opened < good*size {
		good = opened / size
		return good, errTileOpening(c.FirstRound(tiles[good].Blocks.Epochs[0].Header.Epoch) + uint64(opened%size))
	}
	return good, err
}

func errTileOpening(round uint64) error {
	return invalid("tile", fmt.Sprintf("the opening of round %d does not open its V", round))
}

// CheckSets is [Chain.CheckShares] for many epochs of checked seals or, without the shares, [Chain.CheckCommitments].
func (c *Chain) CheckSets(epochs []Epoch, sets []*EncryptedShares, withShares bool) (good int, err error) {
	for good < len(epochs) {
		end := good + 1
		for end < len(epochs) && epochs[end].Header.Committee == epochs[good].Header.Committee {
			end++
		}
		if c.allSound(epochs[good:end], sets[good:end], withShares) {
			good = end
		}
		for ; good < end; good++ {
			if withShares {
				err = c.checkAndLocate(epochs[good].Header, sets[good])
			} else {
				err = c.CheckCommitments(epochs[good].Header, sets[good].Commitments)
			}
			if err != nil {
				return good, err
			}
		}
	}
	return good, nil
}

// checkAndLocate is [Chain.CheckShares], with an error that names the share.
func (c *Chain) checkAndLocate(h Header, s *EncryptedShares) error {
	err, committee := c.CheckShares(h, s), c.CommitteeAt(h.Epoch)
	if err == nil || !committee.Detailed() {
		return err
	}
	row, member := committee.Scheme().Culprit(h.Epoch, dealing.Set{Commitments: s.Commitments, Shares: s.Encrypted})
	if row < 0 {
		return err
	}
	whose, where := "several shares", fmt.Sprint("round ", c.FirstRound(h.Epoch)+uint64(row))
	if member >= 0 {
		whose = "the share of " + committee.Members[member].Name
	}
	if c.Form != FormMixed {
		where = "the dealing of " + committee.Members[dealing.Dealer(s.Commitments[row*dealing.CommitmentSize:])].Name
	}
	return fmt.Errorf("%s in %s: %w", whose, where, err)
}

// allSound takes epochs of one committee.
func (c *Chain) allSound(epochs []Epoch, sets []*EncryptedShares, withShares bool) bool {
	committee, err := c.detailedCommitteeOf(epochs[0].Header)
	if err != nil || slices.ContainsFunc(epochs, func(e Epoch) bool { return c.checkRoot(e.Header, e.V) != nil }) {
		return false
	}
	var all []dealing.Decided
	for i, e := range epochs {
		h, s := e.Header, sets[i]
		if s.Epoch != h.Epoch || HashCommitments(s.Commitments) != h.Commitments ||
			(withShares && HashShares(s.Encrypted) != h.Shares) {
			return false
		}
		set := dealing.Set{Commitments: s.Commitments, Shares: s.Encrypted}
		all = append(all, dealing.Decided{Epoch: h.Epoch, Set: set, V: e.V})
	}
	return committee.Scheme().AllSound(all, withShares)
}
