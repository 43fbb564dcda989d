package beacon

import (
	"fmt"
	"math/bits"
	"slices"

	"tallyglass.example/tallyglass/internal/curve"
)

// An Epoch is everything in its rounds' proofs except the openings.
type Epoch struct {
	Header      Header
	Certificate Certificate
	V           []byte // one compressed point of G2 for each round
}

// NewEpoch returns the uncertified epoch that follows previous, which is nil
// for epoch 0. pinned is the running hash of the earlier blocks' certificates.
func (c *Chain) NewEpoch(previous *Header, pinned Hash, v, commitments, shares []byte) Epoch {
	h := Header{
		Chain: c.hash, Committee: c.committee, NextCommittee: c.committee,
		Commitments: HashCommitments(commitments), Shares: HashShares(shares), Certificates: pinned,
	}
	if previous != nil {
		h.Epoch, h.Previous = previous.Epoch+1, previous.Hash()
	}
	h.Root, _ = c.merkle(h.Epoch, v, 0)
	return Epoch{Header: h, V: v}
}

// EpochSize is the length of this chain's encoded epochs.
func (c *Chain) EpochSize() int {
	return HeaderSize + c.CertificateSize() + c.RoundsPerEpoch*curve.G2Size
}

// Bytes returns the epoch's encoding.
func (e Epoch) Bytes() []byte { return slices.Concat(e.Header.Bytes(), e.Certificate, e.V) }

// ParseEpoch decodes an epoch, which goes on referring to data.
func (c *Chain) ParseEpoch(data []byte) (Epoch, error) {
	if len(data) != c.EpochSize() {
		return Epoch{}, malformed("epoch", "wrong length")
	}
	in := cursor(data)
	return Epoch{in.header(), in.next(c.CertificateSize()), in}, nil
}

// Round returns a round of e with its proof, given its opening. It checks nothing.
func (c *Chain) Round(e Epoch, number uint64, opening Opening) *Round {
	j := int(number - c.FirstRound(e.Header.Epoch))
	_, path := c.merkle(e.Header.Epoch, e.V, j)
	return c.newRound(number, Proof{opening, e.V[j*curve.G2Size:][:curve.G2Size], path, e.Header, e.Certificate})
}

// depth is the height of an epoch's Merkle tree, which is padded with zero hashes.
func (c *Chain) depth() int { return bits.Len(uint(c.RoundsPerEpoch - 1)) }

func leaf(round uint64, v []byte) Hash { return curve.Hash("leaf", u64(round), v) }
func parent(left, right Hash) Hash     { return curve.Hash("node", left[:], right[:]) }

// merkle returns an epoch's root, and the path from leaf j up to it.
func (c *Chain) merkle(epoch uint64, v []byte, j int) (root Hash, path []Hash) {
	level := make([]Hash, 1<<c.depth())
	for i := range c.RoundsPerEpoch {
		level[i] = leaf(c.FirstRound(epoch)+uint64(i), v[i*curve.G2Size:][:curve.G2Size])
	}
	path = make([]Hash, 0, c.depth())
	for ; len(level) > 1; level, j = level[:len(level)/2], j/2 {
		path = append(path, level[j^1])
		for i := range len(level) / 2 {
			level[i] = parent(level[2*i], level[2*i+1])
		}
	}
	return level[0], path
}

// A Seal shows which certificates of one block's epochs were decided. Many
// certificates are valid for a header, and only the decided one may be served.
type Seal struct {
	Epochs []Epoch // the whole block
	Pin    Header  // the first of the next block, which hashes their certificates
	// Evidence is any valid certificate for Pin. It differs between servers,
	// and never enters a proof.
	Evidence Certificate
}

// SealSize is the length of this chain's encoded seals.
func (c *Chain) SealSize() int { return c.Cap*c.EpochSize() + HeaderSize + c.CertificateSize() }

// Bytes returns the seal's binary form.
func (s *Seal) Bytes() []byte {
	var b []byte
	for _, e := range s.Epochs {
		b = append(b, e.Bytes()...)
	}
	return slices.Concat(b, s.Pin.Bytes(), s.Evidence)
}

type sealJSON struct {
	Epochs   []Hex `json:"epochs"`
	Pin      Hex   `json:"pin"`
	Evidence Hex   `json:"evidence"`
}

// JSON returns the seal as it is served.
func (s *Seal) JSON() []byte {
	doc := sealJSON{Pin: s.Pin.Bytes(), Evidence: Hex(s.Evidence)}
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
	epochs, ok := join(doc.Epochs, c.Cap, c.EpochSize())
	if !ok || len(doc.Pin) != HeaderSize {
		return nil, malformed("seal", "wrong length")
	}
	s, err := c.ParseSeal(slices.Concat(epochs, doc.Pin, doc.Evidence))
	if err != nil {
		return nil, err
	}
	if err := c.CheckSeal(s); err != nil {
		return nil, err
	}
	return s, nil
}

// ParseSeal decodes a seal's binary form, and goes on referring to data.
func (c *Chain) ParseSeal(data []byte) (*Seal, error) {
	if len(data) != c.SealSize() {
		return nil, malformed("seal", "wrong length")
	}
	in, s := cursor(data), new(Seal)
	for range c.Cap {
		e, _ := c.ParseEpoch(in.next(c.EpochSize())) // the length is right
		s.Epochs = append(s.Epochs, e)
	}
	s.Pin, s.Evidence = in.header(), Certificate(in)
	return s, nil
}

// CheckSeal checks a decoded seal. One signature is enough: the quorum that
// signed Pin had checked every certificate that it hashes.
func (c *Chain) CheckSeal(s *Seal) error {
	first := s.Epochs[0].Header
	if first.Epoch%uint64(c.Cap) != 0 {
		return invalid("seal", "it does not start a block")
	}
	pinned, next := first.Certificates, s.Pin
	for _, e := range s.Epochs {
		pinned = e.Certificate.Pin(pinned)
	}
	if pinned != s.Pin.Certificates {
		return invalid("seal", "its certificates are not the pinned ones")
	}
	for _, e := range slices.Backward(s.Epochs) {
		if root, _ := c.merkle(e.Header.Epoch, e.V, 0); root != e.Header.Root || e.Header.Hash() != next.Previous {
			return invalid("seal", fmt.Sprintf("epoch %d is not the one that was decided", e.Header.Epoch))
		}
		next = e.Header
	}
	return c.CheckCertificate(s.Pin, s.Evidence)
}

// join concatenates exactly count items of the given size.
func join(items []Hex, count, size int) (b []byte, ok bool) {
	for _, item := range items {
		if len(item) != size {
			return nil, false
		}
		b = append(b, item...)
	}
	return b, len(items) == count
}

func split(b []byte, size int) (items []Hex) {
	for item := range slices.Chunk(b, size) {
		items = append(items, item)
	}
	return items
}
