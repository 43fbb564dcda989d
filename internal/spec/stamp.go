package spec

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Stamp is a quorum's signature on a batch of claims, with the path from one of them to the batch's root.
type Stamp struct {
	Claim
	Committee   uint64
	Index       uint64
	Path        []Hash
	Roll        Hash // it means nothing to a reader
	Certificate Certificate
}

const (
	// StampTag is the domain of signatures on batches.
	StampTag = "stamp"
	// AdmissionTag is the domain in which members tell each other that a batch is within its sponsor's quota.
	AdmissionTag = "admission"
	// StampHorizon is how far a stamp's round may lie beyond the last round of its committee.
	StampHorizon = 32 * 24 * time.Hour
	// MaxStampSize bounds a stamp's binary form.
	MaxStampSize = MaxClaimSize + 8 + 2 + 32*maxStampDepth + 32 + 1 + MaxCertificateSize
	// MaxStampsListed is how many stamps one answer to a look-up holds.
	MaxStampsListed = 32

	maxStampDepth = 8
)

// A Batch is the claims that a quorum signs at once. There are 1 to 256.
type Batch []*Claim

// levels returns the batch's Merkle tree, from the leaves up to the root.
func (b Batch) levels(chain Hash) [][]Hash {
	level := make([]Hash, 1<<bits.Len(uint(len(b)-1)))
	for i, claim := range b {
		level[i] = claim.hash(chain)
	}
	levels := [][]Hash{level}
	for len(level) > 1 {
		above := make([]Hash, len(level)/2)
		for i := range above {
			above[i] = parent(level[2*i], level[2*i+1])
		}
		level, levels = above, append(levels, above)
	}
	return levels
}

// Root returns the hash that fixes the batch.
func (b Batch) Root(chain Hash) Hash {
	levels := b.levels(chain)
	return levels[len(levels)-1][0]
}

// Stamps returns the stamp of each claim, given the batch's certificate. It checks nothing.
func (b Batch) Stamps(c *Committee, roll Hash, certificate Certificate) (stamps []*Stamp) {
	levels := b.levels(c.chain.hash)
	for i, claim := range b {
		s := &Stamp{Claim: *claim, Committee: c.Number, Index: uint64(i), Roll: roll, Certificate: certificate}
		for height, level := range levels[:len(levels)-1] {
			s.Path = append(s.Path, level[(i>>height)^1])
		}
		stamps = append(stamps, s)
	}
	return stamps
}

// StampMessage returns what members sign for a batch.
func (c *Committee) StampMessage(root, roll Hash) []byte {
	return slices.Concat(c.chain.hash[:], c.id[:], root[:], roll[:])
}

// CheckStamp checks a stamp as far as the lineage is known.
func (c *Chain) CheckStamp(s *Stamp) error {
	if err := c.CheckClaim(&s.Claim); err != nil {
		return err
	}
	return c.CheckStampOfCheckedClaim(s)
}

// CheckStampOfCheckedClaim is [Chain.CheckStamp] for a caller that has checked the same claim before.
func (c *Chain) CheckStampOfCheckedClaim(s *Stamp) error { return c.checkInBatch(StampTag, s) }

// CheckAdmission checks a checked claim's admission. That has a stamp's form, and proves nothing to a reader.
func (c *Chain) CheckAdmission(s *Stamp) error { return c.checkInBatch(AdmissionTag, s) }

func (c *Chain) checkInBatch(tag string, s *Stamp) error {
	committee := c.Committee(s.Committee)
	if committee == nil {
		return fmt.Errorf("%w: the known lineage does not reach committee %d", ErrUnknownCommittee, s.Committee)
	}
	if len(s.Certificate) != committee.CertificateSize() {
		return malformed("stamp", "the certificate has the wrong length")
	}
	if s.Round < c.FirstRound(committee.Since) {
		return invalid("stamp", "its committee came after its round")
	}
	next := c.Committee(s.Committee + 1)
	if next != nil && c.Due(s.Round).Sub(c.Due(c.FirstRound(next.Since)-1)) > StampHorizon {
		return invalid("stamp", "its committee had retired long before its round")
	}
	if s.Index>>len(s.Path) != 0 {
		return invalid("stamp", "its index is beyond its batch")
	}
	root := s.hash(c.hash)
	for k, sibling := range s.Path {
		if s.Index>>k&1 == 0 {
			root = parent(root, sibling)
		} else {
			root = parent(sibling, root)
		}
	}
	return committee.checkBatch(tag, root, s.Roll, s.Certificate)
}

// checkBatch remembers recent successes, so that a batch's stamps pay for one check.
func (c *Committee) checkBatch(tag string, root, roll Hash, certificate Certificate) error {
	message, memory := c.StampMessage(root, roll), c.chain
	whole := Hash(curve.Hash("checked-batch-"+tag, message, certificate))
	slot := &memory.stamped[whole[0]]
	memory.mu.Lock()
	known := *slot == whole
	memory.mu.Unlock()
	if known {
		return nil
	}
	if err := c.SigningKeys().Verify(tag, message, certificate); err != nil {
		return invalid("stamp", err)
	}
	memory.mu.Lock()
	*slot = whole
	memory.mu.Unlock()
	return nil
}

// Bytes returns the stamp's binary form, which shows its own length.
func (s *Stamp) Bytes() []byte {
	b := slices.Concat(s.Claim.Bytes(), u64(s.Committee), []byte{byte(s.Index), byte(len(s.Path))})
	for _, sibling := range s.Path {
		b = append(b, sibling[:]...)
	}
	return slices.Concat(b, s.Roll[:], []byte{byte(len(s.Certificate))}, s.Certificate)
}

// ParseStamps decodes binary stamps that lie end to end, and checks nothing.
func ParseStamps(data []byte) (stamps []*Stamp, err error) {
	for d := (decoder{rest: data}); len(d.rest) > 0; {
		s := &Stamp{Claim: *d.claim(), Committee: d.u64(), Index: uint64(d.next(1)[0])}
		for range d.next(1)[0] {
			s.Path = append(s.Path, d.hash())
		}
		s.Roll = d.hash()
		s.Certificate = d.next(int(d.next(1)[0]))
		if d.short || len(s.Path) > maxStampDepth {
			return nil, malformed("stamp", "wrong length")
		}
		stamps = append(stamps, s)
	}
	return stamps, nil
}

type stampJSON struct {
	Claim       claimJSON `json:"claim"`
	Day         string    `json:"day"`
	Committee   uint64    `json:"committee"`
	Index       uint64    `json:"index"`
	Path        []Hash    `json:"path"`
	Roll        Hash      `json:"roll"`
	Certificate Hex       `json:"certificate"`
}

type stampsJSON struct {
	Stamps []stampJSON `json:"stamps"`
}

func (p Params) stampDocument(s *Stamp) stampJSON {
	path := append([]Hash{}, s.Path...)
	return stampJSON{s.document(), p.DayOf(s.Round).String(), s.Committee, s.Index, path, s.Roll, Hex(s.Certificate)}
}

// StampJSON returns a stamp as it is served.
func (p Params) StampJSON(s *Stamp) []byte { return render(p.stampDocument(s)) }

// StampsJSON returns the answer to a look-up.
func (p Params) StampsJSON(stamps []*Stamp) []byte {
	doc := stampsJSON{[]stampJSON{}}
	for _, s := range stamps {
		doc.Stamps = append(doc.Stamps, p.stampDocument(s))
	}
	return render(doc)
}

// VerifyStamp decodes and checks a stamp's JSON.
func (c *Chain) VerifyStamp(data []byte) (*Stamp, error) {
	var doc stampJSON
	if err := parseJSON("stamp", data, &doc); err != nil {
		return nil, err
	}
	return c.verifyStamp(doc)
}

// VerifyStamps decodes and checks the answer to a look-up.
func (c *Chain) VerifyStamps(data []byte) (stamps []*Stamp, err error) {
	var doc stampsJSON
	if err := parseJSON("stamps", data, &doc); err != nil {
		return nil, err
	}
	if doc.Stamps == nil || len(doc.Stamps) > MaxStampsListed {
		return nil, malformed("stamps", "the list is missing or too long")
	}
	for _, item := range doc.Stamps {
		s, err := c.verifyStamp(item)
		if err != nil {
			return nil, err
		}
		stamps = append(stamps, s)
	}
	return stamps, nil
}

func (c *Chain) verifyStamp(doc stampJSON) (*Stamp, error) {
	claim, err := doc.Claim.claim()
	if err != nil {
		return nil, err
	}
	if doc.Path == nil || len(doc.Path) > maxStampDepth || !isCertificateSize(len(doc.Certificate)) {
		return nil, malformed("stamp", "its path or its certificate has the wrong length")
	}
	s := &Stamp{*claim, doc.Committee, doc.Index, doc.Path, doc.Roll, Certificate(doc.Certificate)}
	if err := c.CheckStamp(s); err != nil {
		return nil, err
	}
	if doc.Day != c.DayOf(s.Round).String() {
		return nil, invalid("stamp", "its day is not its round's")
	}
	return s, nil
}
