package spec

import (
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Seal shows which certificates of one block's epochs were decided. Many
// certificates are valid for a header, and only the decided one may be served.
type Seal struct {
	Epochs     []Epoch // the whole block
	NextHeader Header  // the first of the next block, which hashes their certificates
	// NextCertificate is any valid certificate for Pin. It differs between servers,
	// and never enters a proof.
	NextCertificate Certificate
}

// NamesRivalOf reports whether a header begins another block after the sealed one than the seal names.
// A resume can bring that about. It changes no value of the sealed block, and only one of the two is sealed in turn.
func (s *Seal) NamesRivalOf(first Header) bool {
	return first != s.NextHeader && first.Previous == s.Epochs[len(s.Epochs)-1].Header.Hash()
}

// SealSizeAt is the length of the encoded seal at a height. It is sure only if the
// chain has the lineage up to that height.
func (c *Chain) SealSizeAt(height uint64) int {
	return c.EpochsPerBlock*c.CommitteeOfHeight(height).EpochSize() + HeaderSize +
		c.CommitteeOfHeight(height+1).CertificateSize()
}

// MaxSealSize is the length that the largest committee's seals would have.
func (p Params) MaxSealSize() int {
	return (p.EpochsPerBlock+1)*(HeaderSize+MaxCertificateSize) + p.EpochsPerBlock*p.RoundsPerEpoch*curve.G2Size
}

// Bytes returns the seal's binary form.
func (s *Seal) Bytes() []byte {
	var b []byte
	for _, e := range s.Epochs {
		b = append(b, e.Bytes()...)
	}
	return slices.Concat(b, s.NextHeader.Bytes(), s.NextCertificate)
}

type sealJSON struct {
	Epochs          []Hex `json:"epochs"`
	NextHeader      Hex   `json:"pin"`
	NextCertificate Hex   `json:"evidence"`
}

// JSON returns the seal as it is served.
func (s *Seal) JSON() []byte {
	doc := sealJSON{NextHeader: s.NextHeader.Bytes(), NextCertificate: Hex(s.NextCertificate)}
	for _, e := range s.Epochs {
		doc.Epochs = append(doc.Epochs, e.Bytes())
	}
	return render(doc)
}

// VerifySeal decodes a seal's JSON and checks it.
func (c *Chain) VerifySeal(data []byte) (*Seal, error) {
	var doc sealJSON
	if err := parseJSON("seal", data, &doc); err != nil {
		return nil, err
	}
	if len(doc.Epochs) != c.EpochsPerBlock || len(doc.NextHeader) != HeaderSize {
		return nil, malformed("seal", "wrong length")
	}
	s, err := c.ParseSeal(slices.Concat(slices.Concat(doc.Epochs...), doc.NextHeader, doc.NextCertificate))
	if err != nil {
		return nil, err
	}
	if _, ok := join(doc.Epochs, c.EpochsPerBlock, len(s.Epochs[0].Bytes())); !ok {
		return nil, malformed("seal", "wrong length")
	}
	if err := c.CheckSeal(s); err != nil {
		return nil, err
	}
	return s, nil
}

// ParseSeal decodes a seal's binary form, and goes on referring to data. The chain
// must know the block's committee, whose size gives the length of its certificates.
func (c *Chain) ParseSeal(data []byte) (*Seal, error) {
	committee, err := c.committeeOfNext(data)
	if err != nil {
		return nil, err
	}
	if !isCertificateSize(len(data) - c.EpochsPerBlock*committee.EpochSize() - HeaderSize) {
		return nil, malformed("seal", "wrong length")
	}
	in, s := cursor(data), new(Seal)
	for range c.EpochsPerBlock {
		e, _ := c.ParseEpoch(in.next(committee.EpochSize())) // the length is right
		s.Epochs = append(s.Epochs, e)
	}
	s.NextHeader, s.NextCertificate = in.header(), Certificate(in)
	return s, nil
}

// CheckSeal checks a decoded seal. One signature is enough: the quorum that
// signed Pin had checked every certificate that it hashes.
func (c *Chain) CheckSeal(s *Seal) error {
	if err := c.CheckLinks(s); err != nil {
		return err
	}
	return c.CheckCertificate(s.NextHeader, s.NextCertificate)
}

// CheckLinks checks that a seal's next header hashes all of its epochs.
func (c *Chain) CheckLinks(s *Seal) error {
	first := s.Epochs[0].Header
	if first.Epoch%uint64(c.EpochsPerBlock) != 0 {
		return invalid("seal", "it does not start a block")
	}
	pinned, next := first.Certificates, s.NextHeader
	for _, e := range s.Epochs {
		pinned = e.Certificate.Pin(pinned)
	}
	if pinned != s.NextHeader.Certificates {
		return invalid("seal", "its certificates are not the pinned ones")
	}
	for _, e := range slices.Backward(s.Epochs) {
		if root, _ := c.merkle(e.Header.Epoch, e.V, 0); root != e.Header.Root || e.Header.Hash() != next.Previous {
			return invalid("seal", fmt.Sprintf("epoch %d is not the one that was decided", e.Header.Epoch))
		}
		// The pin's epoch says whose signatures count. With an earlier one, retired keys could seal any block.
		if e.Header.Epoch+1 != next.Epoch {
			return invalid("seal", "its headers are not of consecutive epochs")
		}
		next = e.Header
	}
	return nil
}
