package spec

import (
	"encoding/binary"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
)

// A Header fixes one epoch.
type Header struct {
	Chain         Hash
	Epoch         uint64
	Committee     Hash
	NextCommittee Hash // differs from Committee only in the last header before a handover
	Previous      Hash // of the header before; zero in epoch 0
	Root          Hash // Merkle root of each round's number and V
	Commitments   Hash
	Shares        Hash
	Certificates  Hash // running hash of the certificates of all earlier blocks
	Claims        Hash // running hash of the draws that are registered in this block and the earlier ones
}

// HeaderSize is the length of an encoded header.
const HeaderSize = 8 + 9*len(Hash{})

// Bytes returns the header's encoding.
func (h Header) Bytes() []byte {
	return slices.Concat(h.Chain[:], u64(h.Epoch), h.Committee[:], h.NextCommittee[:], h.Previous[:],
		h.Root[:], h.Commitments[:], h.Shares[:], h.Certificates[:], h.Claims[:])
}

// Hash returns what the next header names as Previous.
func (h Header) Hash() Hash { return curve.Hash("header", h.Bytes()) }

// ParseHeader decodes the header with which data begins.
func ParseHeader(data []byte) (Header, error) {
	if len(data) < HeaderSize {
		return Header{}, malformed("header", "it is cut short")
	}
	return (*cursor)(&data).header(), nil
}

func (c *cursor) header() Header {
	return Header{
		Chain:         c.hash(),
		Epoch:         binary.BigEndian.Uint64(c.next(8)),
		Committee:     c.hash(),
		NextCommittee: c.hash(),
		Previous:      c.hash(),
		Root:          c.hash(),
		Commitments:   c.hash(),
		Shares:        c.hash(),
		Certificates:  c.hash(),
		Claims:        c.hash(),
	}
}

// HashCommitments returns what a header holds for its dealers' commitments.
func HashCommitments(commitments []byte) Hash { return curve.Hash("commitments", commitments) }

// HashShares returns what a header holds for its encrypted shares.
func HashShares(shares []byte) Hash { return curve.Hash("shares", shares) }

// A Certificate is a quorum's signatures on a header: a bitmap of the signers,
// member 0 in the lowest bit of the first byte, then their aggregate.
type Certificate []byte

// CertificateTag is the domain of signatures on headers.
const CertificateTag = "certificate"

// MaxCertificateSize is the length of the largest committee's certificates.
const MaxCertificateSize = MaxMembers/8 + curve.G1Size

// CertificateSize is the length of this committee's certificates.
func (c *Committee) CertificateSize() int { return multisig.Size(c.Size()) }

// Pin extends a running hash of certificates by this one.
func (cert Certificate) Pin(running Hash) Hash { return curve.Hash("pin", running[:], cert) }

// NewCertificate encodes an aggregate signature by the given members.
func (c *Committee) NewCertificate(signers []int, aggregate []byte) Certificate {
	return c.SigningKeys().Encode(signers, aggregate)
}

// CheckCertificate checks that h belongs to this committee and that exactly a quorum signed it.
// It is for the height that is being decided: only [Chain.CheckCertificate] knows whether the
// committee has retired. It remembers recent successes, so that an epoch's rounds pay for one check.
func (c *Committee) CheckCertificate(h Header, cert Certificate) error {
	if err := c.checkForm(h, cert); err != nil {
		return err
	}
	memory := c.chain
	pair := cert.Pin(h.Hash())
	memory.mu.Lock()
	known := memory.certified.has(pair)
	memory.mu.Unlock()
	if known {
		return nil
	}
	if err := c.SigningKeys().Verify(CertificateTag, h.Bytes(), cert); err != nil {
		return invalid("certificate", err)
	}
	memory.mu.Lock()
	memory.certified.add(pair)
	memory.mu.Unlock()
	return nil
}

// checkForm makes the checks of [Committee.CheckCertificate] that need no key.
func (c *Committee) checkForm(h Header, cert Certificate) error {
	switch {
	case h.Chain != c.chain.hash:
		return errOtherChain
	case h.Committee != c.id || h.Epoch < c.Since:
		return errOtherCommittee
	case h.NextCommittee != c.id && !c.endsBlock(h.Epoch):
		return invalid("header", "it names a new committee, and does not end a block")
	case len(cert) != c.CertificateSize():
		return malformed("certificate", "wrong length")
	}
	return nil
}

var (
	errOtherChain     = invalid("header", "it belongs to another chain")
	errOtherCommittee = invalid("header", "it is not of the committee that held its epoch")
)

// CheckCertificate checks that a quorum of the committee that held h's epoch signed it. If h names
// a next committee, the chain must know that too. So whoever has a checked block has its handover.
func (c *Chain) CheckCertificate(h Header, cert Certificate) error {
	committee, err := c.CommitteeOf(h)
	if err != nil {
		return err
	}
	if err := committee.CheckCertificate(h, cert); err != nil {
		return err
	}
	return c.accept(h)
}

// accept holds a header that its committee has signed to the lineage.
func (c *Chain) accept(h Header) error {
	// Under the lock, either this sees a new handover, or the handover's check sees this epoch.
	c.mu.Lock()
	defer c.mu.Unlock()
	holder, next := c.CommitteeAt(h.Epoch), c.CommitteeAt(h.Epoch+1)
	switch {
	case holder.id != h.Committee:
		return errOtherCommittee
	case next.id == h.NextCommittee:
		c.accepted = max(c.accepted, h.Epoch+1)
		return nil
	case holder == c.Newest():
		return unknownCommittee(h.Epoch + 1)
	}
	return invalid("header", "it does not name the committee that came next")
}
