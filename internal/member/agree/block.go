package agree

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/background"
)

// A Block is what one height decides: which certificates of the block before are pinned, the
// dealer sets of its own epochs, the draws that it registers, and any changes to the committee. But for
// the last two its size is fixed, so a maker cannot make a thin one. No clock bears on its validity.
//
// Changes are in two blocks running. The first has a claim for them, and so holds them as its notice. The
// second has none, and hands over. Its certificate seals the first, so no resume can undo that handover.
//
// Its headers hash the claims, but not their signatures, so two blocks can have the same headers. That
// does no harm. Signatures matter only to those who vouch, and each of them checks its own copy.
type Block struct {
	Certificates []spec.Certificate // none at height 1
	Sets         []dealing.Set
	Claims       []registry.Signed
	Changes      []byte // see [spec.Changes]
}

// BlockSize is the length of a committee's blocks that are full of claims, and hold no changes. Its first block
// can differ a little, since it pins the certificates of the committee before, or none.
func BlockSize(c *spec.Committee) int {
	s := c.Scheme()
	epoch := c.CertificateSize() + s.CommitmentsSize() + s.HintsSize() + s.SharesSize()
	return c.EpochsPerBlock*epoch + 1 + registry.MaxClaims*registry.SignedSize
}

// Bytes returns the block's encoding.
func (b *Block) Bytes() []byte {
	var parts [][]byte
	for _, cert := range b.Certificates {
		parts = append(parts, cert)
	}
	for _, set := range b.Sets {
		parts = append(parts, set.Commitments, set.Hints, set.Shares)
	}
	return slices.Concat(append(parts, []byte{byte(len(b.Claims))}, registry.JoinSigned(b.Claims), b.Changes)...)
}

// notice returns the changes that the next block must carry out, if there are any.
func (b *Block) notice() []byte {
	if slices.ContainsFunc(b.Claims, isNotice) {
		return b.Changes
	}
	return nil
}

func isNotice(claim registry.Signed) bool { return claim.IsNotice() }

var errLength = errors.New("the block has the wrong length")

// ParseBlock cuts up a block made for a height, and goes on referring to data.
func ParseBlock(c *spec.Committee, height uint64, data []byte) (*Block, error) {
	certificateSize := c.CertificateSize()
	if c.Number > 0 && c.FirstEpoch(height) == c.Since {
		certificateSize = c.Previous().CertificateSize()
	}
	certificates := c.EpochsPerBlock * certificateSize
	commitments, hints := c.Scheme().CommitmentsSize(), c.Scheme().HintsSize()
	setSize := commitments + hints + c.Scheme().SharesSize()
	if height == 1 {
		certificates = 0
	}
	end := certificates + c.EpochsPerBlock*setSize
	if len(data) <= end || data[end] > registry.MaxClaims {
		return nil, errLength
	}
	changes := end + 1 + int(data[end])*registry.SignedSize
	if len(data) < changes || len(data) > changes+spec.MaxChangesSize {
		return nil, errLength
	}
	b := &Block{Changes: data[changes:]}
	b.Claims, _ = registry.ParseSigned(data[end+1 : changes]) // it fails only for a wrong length
	for cert := range slices.Chunk(data[:certificates], certificateSize) {
		b.Certificates = append(b.Certificates, cert)
	}
	for encoded := range slices.Chunk(data[certificates:end], setSize) {
		b.Sets = append(b.Sets, dealing.Set{
			Commitments: slices.Clip(encoded[:commitments]),
			Hints:       slices.Clip(encoded[commitments:][:hints]),
			Shares:      encoded[commitments+hints:],
		})
	}
	return b, nil
}

// A tip is the epochs of the newest certified block, or none before height 1.
// Its certificates are valid, but not yet the decided ones.
type tip []spec.Epoch

func (t tip) height(c *spec.Committee) uint64 {
	if len(t) == 0 {
		return 0
	}
	return c.HeightOf(t[0].Header.Epoch)
}

// leadsTo reports whether a committee decides the block after t.
func (t tip) leadsTo(c *spec.Committee) bool {
	if len(t) == 0 {
		return c.Number == 0
	}
	return last(t).NextCommittee == c.ID()
}

// successor checks the changes in the block after t, and returns the committee that follows that block.
// It does not ask whether t gave notice of them. A block of a release without notices may still be decided.
func (t tip) successor(c *spec.Committee, b *Block) (*spec.Committee, error) {
	changes, err := spec.ParseChanges(b.Changes)
	if err != nil {
		return nil, err
	}
	record := t.record(b)
	if !record.HasNotice() {
		return c.Next(t.height(c)+1, changes)
	}
	if err := record.CheckNotice(b.Changes); err != nil {
		return nil, err
	}
	_, err = c.Next(t.height(c)+2, changes)
	return c, err
}

// checkClaims also sees that a block carries out the notice that is due, or else gives notice of any changes.
func (t tip) checkClaims(c *spec.Committee, due []byte, b *Block) error {
	if len(due) > 0 && !bytes.Equal(b.Changes, due) {
		return errors.New("the block does not carry out the notice of the one before")
	}
	height, draws := t.height(c)+1, slices.DeleteFunc(slices.Clone(b.Claims), isNotice)
	claims := draws
	if len(due) == 0 && len(b.Changes) > 0 {
		claims = registry.WithNotice(c.Chain(), height, draws, b.Changes)
	}
	if !slices.Equal(b.Claims, claims) {
		return errors.New("the block must have one claim for new changes, and none otherwise")
	}
	return registry.CheckBlock(c.Chain(), height, draws)
}

// verifiers returns one for each epoch of the block after t.
func (t tip) verifiers(c *spec.Committee) (verifiers []*dealing.Verifier) {
	for i := range uint64(c.EpochsPerBlock) {
		verifiers = append(verifiers, c.Scheme().NewVerifier(c.FirstEpoch(t.height(c)+1)+i))
	}
	return verifiers
}

// check is the whole rule for the block after t: every certificate, every claim, every change, every
// commitment and every share. due is t's notice. It returns the block's uncertified epochs.
func (t tip) check(c *spec.Committee, due []byte, verifiers []*dealing.Verifier, data []byte) ([]spec.Epoch, error) {
	b, err := ParseBlock(c, t.height(c)+1, data)
	if err != nil {
		return nil, err
	}
	for i, cert := range b.Certificates {
		if err := c.Chain().CheckCertificate(t[i].Header, cert); err != nil {
			return nil, err
		}
	}
	err = background.Each(1, func(int) error { return t.checkClaims(c, due, b) })
	if err != nil {
		return nil, err
	}
	return t.epochs(c, b, func(i int) ([]byte, error) { return verifiers[i].Verify(b.Sets[i]) })
}

// derive returns the epochs of a block that needs no check: this member has made
// it, or will compare its last header with a vouched one.
func (t tip) derive(c *spec.Committee, b *Block) ([]spec.Epoch, error) {
	return t.epochs(c, b, func(i int) ([]byte, error) { return c.Scheme().V(b.Sets[i]) })
}

func (t tip) epochs(c *spec.Committee, b *Block, findV func(i int) ([]byte, error)) ([]spec.Epoch, error) {
	var successor *spec.Committee
	err := background.Each(1, func(int) (err error) {
		successor, err = t.successor(c, b)
		return err
	})
	if err != nil {
		return nil, err
	}
	v := make([][]byte, c.EpochsPerBlock)
	err = background.Each(c.EpochsPerBlock, func(i int) (err error) {
		v[i], err = findV(i)
		if err != nil {
			return fmt.Errorf("epoch %d: %w", c.FirstEpoch(t.height(c)+1)+uint64(i), err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	epochs := t.next(c, b, v)
	epochs[len(epochs)-1].Header.NextCommittee = successor.ID()
	return epochs, nil
}

// last returns the header that stands for a whole block, since it hashes those before it.
func last(epochs []spec.Epoch) spec.Header { return epochs[len(epochs)-1].Header }

// next returns the uncertified epochs of b, given each one's V.
func (t tip) next(c *spec.Committee, b *Block, v [][]byte) []spec.Epoch {
	var previous *spec.Header
	var pinned spec.Hash
	if len(t) > 0 {
		previous = &t[len(t)-1].Header
		pinned = previous.Certificates
	}
	for _, cert := range b.Certificates {
		pinned = cert.Pin(pinned)
	}
	epochs, claims := make([]spec.Epoch, c.EpochsPerBlock), t.record(b).Hash(c.Chain().Hash())
	for i, set := range b.Sets {
		epochs[i] = c.NewEpoch(previous, pinned, v[i], set.Commitments, set.Shares)
		epochs[i].Header.Claims = claims
		previous = &epochs[i].Header
	}
	return epochs
}

// record returns what is kept of the claims in the block after t.
func (t tip) record(b *Block) *registry.Record {
	var before spec.Hash
	if len(t) > 0 {
		before = last(t).Claims
	}
	return registry.NewRecord(before, b.Claims)
}

// seals returns t's seal, given the certificates and the first certified
// epoch of the next block. Before height 1 there is none.
func (t tip) seals(decided []spec.Certificate, first spec.Epoch) []*spec.Seal {
	if len(t) == 0 {
		return nil
	}
	s := &spec.Seal{Epochs: slices.Clone(t), NextHeader: first.Header, NextCertificate: first.Certificate}
	for i := range s.Epochs {
		s.Epochs[i].Certificate = decided[i]
	}
	return []*spec.Seal{s}
}
