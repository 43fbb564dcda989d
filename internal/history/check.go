package history

import (
	"errors"
	"fmt"
	"sync"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

// IsLie reports whether an error is that of an answer which no honest server gives.
func IsLie(err error) bool {
	return errors.Is(err, spec.ErrInvalid) || errors.Is(err, spec.ErrMalformed) || errors.Is(err, spec.ErrConflict)
}

// A StoreError is a failed write to our own store, which no server can cure.
type StoreError struct{ Err error }

func (e StoreError) Error() string { return e.Err.Error() }
func (e StoreError) Unwrap() error { return e.Err }

// Stored marks the error of a write, if there is one, as a [StoreError].
func Stored(err error) error {
	if err == nil {
		return nil
	}
	return StoreError{err}
}

// A Checker lets answers into one store. It is safe for concurrent use.
type Checker struct {
	Chain *spec.Chain
	Store *store.Store

	joining sync.Mutex // held from comparing seals with their neighbours until they are stored
}

// Check proves an answer that holds records, and returns what stores them. Seals and blocks bear
// certificates, and all else is checked against the store's seals or tip, so it may fail with [Lacking].
// put fails with a [StoreError], with [ErrUnlinked], or with a lie if a seal contradicts one that the store holds.
func (k *Checker) Check(a *Answer) (put func() error, err error) {
	records, err := a.Split(k.Chain)
	if err != nil {
		return nil, err
	}
	switch a.Want.Part {
	case Seals:
		return k.checkSeals(a.First, records)
	case Openings:
		openings := ParseOpenings(records)
		put = func() error { return Stored(k.Store.PutOpenings(a.First, openings...)) }
		return put, CheckOpenings(k.Chain, a.First, openings, k.Store.Epoch)
	case Blocks:
		return k.checkBlock(a.First, a.Records)
	case Claims:
		return k.checkClaims(a.First, records)
	}
	return k.checkSets(a.Want.Part, a.First, records)
}

// checkBlock needs nothing from the store: the quorum that signed the headers had checked all that they hash.
func (k *Checker) checkBlock(height uint64, record []byte) (put func() error, err error) {
	b, err := ParseBlock(k.Chain, record)
	if err != nil {
		return nil, err
	}
	first := b.Epochs[0].Header
	if k.Chain.HeightOf(first.Epoch) != height || (b.Before != nil && b.Before.NextHeader != first) {
		return nil, fmt.Errorf("%w block: it is not the one of height %d", spec.ErrInvalid, height)
	}
	// A block that names a new committee is refused until its handover is held. Colluders
	// could otherwise move every member past the block, and keep the new committee's keys to themselves.
	if err := k.Chain.CheckBlock(b.Epochs); err != nil {
		return nil, err
	}
	err = errors.Join(b.Claims.Check(first), b.Claims.CheckNotice(b.Notice))
	for i, e := range b.Epochs {
		err = errors.Join(err, checkSet(e.Header, b.Shares[i]))
	}
	var seals []*spec.Seal
	if b.Before != nil {
		seals, err = append(seals, b.Before), errors.Join(err, known(k.Chain.CheckSeal(b.Before)))
	}
	return func() error {
		k.joining.Lock()
		defer k.joining.Unlock()
		if err := k.join(height, first); err != nil {
			return err
		}
		if _, err := k.joinSeals(height-1, seals); err != nil {
			return err
		}
		if err := k.trustCertificate(height); err != nil {
			return err
		}
		if err := errors.Join(k.Store.PutShares(b.Shares...), k.Store.PutClaims(height, b.Claims)); err != nil {
			return Stored(err)
		}
		return Stored(k.Store.PutTipWithNotice(b.Epochs, b.Notice, seals...))
	}, err
}

// known turns a committee that is unknown into a lie, for records that the lineage is sure to reach.
func known(err error) error {
	if errors.Is(err, spec.ErrUnknownCommittee) {
		return fmt.Errorf("%w seal: it names another committee", spec.ErrInvalid)
	}
	return err
}

func parseSeal(c *spec.Chain, record []byte) (*spec.Seal, error) {
	seal, err := c.ParseSeal(record)
	return seal, known(err)
}

// ParseSeals decodes the records of seals. The chain must have the lineage that they need.
func ParseSeals(c *spec.Chain, records [][]byte) ([]*spec.Seal, error) {
	return parseEach(records, func(record []byte) (*spec.Seal, error) { return parseSeal(c, record) })
}

// ParseClaims decodes the records of claims.
func ParseClaims(records [][]byte) ([]*registry.Record, error) {
	return parseEach(records, registry.ParseRecord)
}

func parseEach[T any](records [][]byte, parse func([]byte) (T, error)) (all []T, err error) {
	for _, record := range records {
		parsed, err := parse(record)
		if err != nil {
			return nil, err
		}
		all = append(all, parsed)
	}
	return all, nil
}

// ParseOpenings decodes the records of openings.
func ParseOpenings(records [][]byte) []spec.Opening {
	openings := make([]spec.Opening, len(records))
	for i, record := range records {
		openings[i] = spec.Opening(record)
	}
	return openings
}

// CheckSeals decodes the seals from a height on, and checks their links and certificates.
func CheckSeals(c *spec.Chain, from uint64, records [][]byte) ([]*spec.Seal, error) {
	seals, err := ParseSeals(c, records)
	if err != nil {
		return nil, err
	}
	if err := CheckLinks(c, from, nil, seals); err != nil {
		return nil, err
	}
	if good, err := c.CheckSeals(seals); err != nil {
		return nil, fmt.Errorf("height %d: %w", from+uint64(good), known(err))
	}
	return seals, nil
}

func (k *Checker) checkSeals(from uint64, records [][]byte) (put func() error, err error) {
	seals, err := CheckSeals(k.Chain, from, records)
	if err != nil {
		return nil, err
	}
	return func() error {
		k.joining.Lock()
		defer k.joining.Unlock()
		linked, err := k.joinSeals(from, seals)
		if err == nil && !linked {
			err = k.trustCertificate(from + uint64(len(seals)))
		}
		if err != nil {
			return err
		}
		return Stored(k.Store.PutSeals(seals...))
	}, nil
}

// CheckLinks sees that seals are those from a height on, and that each begins the block that the one
// before names. pin is what the seal before them names, or nil if there is none at hand.
func CheckLinks(c *spec.Chain, from uint64, pin *spec.Header, seals []*spec.Seal) error {
	for i, seal := range seals {
		height, first := from+uint64(i), seal.Epochs[0].Header
		if first.Epoch != c.FirstEpoch(height) || (pin != nil && *pin != first) {
			return fmt.Errorf("%w seal: it is not the one of height %d", spec.ErrInvalid, height)
		}
		pin = &seal.NextHeader
	}
	return nil
}

// joinSeals compares consecutive seals with their neighbours in the store. Each seal proves itself, but
// a quorum that had signed two histories could otherwise have one store hold parts of both.
// linked says that the store holds the block after them, which hashes them all, or the last of them itself.
func (k *Checker) joinSeals(from uint64, seals []*spec.Seal) (linked bool, err error) {
	if len(seals) == 0 {
		return true, nil
	}
	first := seals[0].Epochs[0].Header
	replaces := k.replacesTip(from, first)
	if err := k.join(from, first); err != nil && !replaces {
		return false, err
	}
	linked, err = k.linksToNext(from+uint64(len(seals)), seals[len(seals)-1].NextHeader)
	// The store may have held the other block's seal, and lost it. Stolen keys must not replace that block.
	if err == nil && replaces && !linked && from <= k.Store.Head().Sealed {
		return false, fmt.Errorf("the seal of height %d names another block: %w", from, ErrUnlinked)
	}
	return linked, err
}

// linksToNext compares what a seal names with the block that the store holds at the next height.
func (k *Checker) linksToNext(height uint64, pin spec.Header) (linked bool, err error) {
	next, err := certified(k.Chain, k.Store, height)
	if err != nil {
		held, err := k.Store.Seal(height - 1)
		return err == nil && held.NextHeader == pin, nil
	}
	if next[0].Header != pin {
		return false, fmt.Errorf("%w seal: it does not lead to the block that is held at height %d", spec.ErrInvalid, height)
	}
	return true, nil
}

// replacesTip reports whether a sealed block takes the place of one that the store knows only as certified.
// A resume may have replaced that one. Both must follow the same block, or two blocks of one height would be sealed.
func (k *Checker) replacesTip(height uint64, first spec.Header) bool {
	if _, err := k.Store.Seal(height); !Lacking(err) {
		return false
	}
	before, err := k.Store.Seal(height - 1)
	return err == nil && before.NamesRivalOf(first)
}

// join fails if the store holds the seal before a height, and that names another first header.
func (k *Checker) join(height uint64, first spec.Header) error {
	if before, err := k.Store.Seal(height - 1); err == nil && before.NextHeader != first {
		return fmt.Errorf("%w block: the seal that is held before height %d names another", spec.ErrInvalid, height)
	}
	return nil
}

// CheckOpenings checks the openings of the rounds from first on. sealed returns an epoch of a checked seal.
func CheckOpenings(
	c *spec.Chain, first uint64, openings []spec.Opening, sealed func(uint64) (spec.Epoch, error),
) error {
	last := first + uint64(len(openings)) - 1
	var v []byte
	for epoch := c.EpochOf(first); epoch <= c.EpochOf(last); epoch++ {
		e, err := sealed(epoch)
		if err != nil {
			return err
		}
		v = append(v, e.V...)
	}
	v = v[(first-c.FirstRound(c.EpochOf(first)))*curve.G2Size:][:len(openings)*curve.G2Size]
	if good := spec.CountOpened(v, openings); good < len(openings) {
		return fmt.Errorf("%w round %d: its opening does not open V", spec.ErrInvalid, first+uint64(good))
	}
	return nil
}

// checkClaims holds every record to its block's header, the empty ones too: a block is empty only if that says so.
func (k *Checker) checkClaims(from uint64, records [][]byte) (put func() error, err error) {
	all, err := ParseClaims(records)
	if err != nil {
		return nil, err
	}
	for i, claims := range all {
		block, err := certified(k.Chain, k.Store, from+uint64(i))
		if err != nil {
			return nil, err
		}
		if err := claims.Check(block[0].Header); err != nil {
			return nil, err
		}
	}
	return func() error { return Stored(k.Store.PutClaims(from, all...)) }, nil
}

// checkSets takes either the commitments or the encrypted shares of some epochs.
func (k *Checker) checkSets(part Part, from uint64, records [][]byte) (put func() error, err error) {
	var sets []*spec.EncryptedShares
	var block []spec.Epoch
	for i, record := range records {
		set := &spec.EncryptedShares{Epoch: from + uint64(i), Encrypted: record}
		if part == Commitments {
			set.Commitments, set.Encrypted = record, nil
		}
		place := set.Epoch % uint64(k.Chain.EpochsPerBlock)
		if i == 0 || place == 0 {
			block, err = certified(k.Chain, k.Store, k.Chain.HeightOf(set.Epoch))
		}
		if err != nil {
			return nil, err
		}
		if err := checkSet(block[place].Header, set); err != nil {
			return nil, err
		}
		sets = append(sets, set)
	}
	return func() error { return Stored(k.Store.PutShares(sets...)) }, nil
}

// checkSet compares those parts of a set that are present with the header's hashes. The header's
// signers checked the contents, and an audit repeats their check.
func checkSet(h spec.Header, set *spec.EncryptedShares) error {
	wrongCommitments := set.Commitments != nil && spec.HashCommitments(set.Commitments) != h.Commitments
	if wrongCommitments || (set.Encrypted != nil && spec.HashShares(set.Encrypted) != h.Shares) {
		return fmt.Errorf("%w answer: it is not what epoch %d's header holds", spec.ErrInvalid, h.Epoch)
	}
	return nil
}
