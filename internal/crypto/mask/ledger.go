package mask

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Ledger is the parts and the convictions that one member holds. It is not safe for concurrent use.
type Ledger struct {
	committee   *Committee
	self        int
	certificate *curve.Secret
	entries     []entry // by dealer
}

type entry struct {
	*part
	proof     []byte   // that the dealer has cheated
	signature curve.G1 // this member's on the part's name, which is secret unless the part is wrong
	value     *curve.Scalar
	fits      bool // it has been checked by itself
}

// NewLedger returns the empty ledger of a member, given its certificate key.
func (c *Committee) NewLedger(self int, certificate *curve.Secret) *Ledger {
	return &Ledger{c, self, certificate, make([]entry, len(c.Dealers))}
}

// Add takes a dealer's part, perhaps with a proof against it, and reports whether that was news.
// It ignores what does not prove itself. The ledger goes on referring to both.
func (l *Ledger) Add(dealer int, data, proof []byte) (news bool) {
	if dealer >= len(l.entries) {
		return false
	}
	e := &l.entries[dealer]
	if e.proof != nil || (e.part != nil && len(proof) == 0 && bytes.Equal(e.bytes, data)) {
		return false
	}
	p, err := l.committee.parse(dealer, data)
	switch {
	case err != nil:
		return false
	case e.part != nil && e.digest != p.digest:
		e.proof = slices.Concat(p.digest[:], data[len(data)-ed25519.SignatureSize:])
	case len(proof) > 0 && l.committee.convicts(p, proof):
		e.part, e.proof = p, proof
	case len(proof) == 0 && e.part == nil:
		e.part = p
	default:
		return false
	}
	return true
}

// Entry returns what [Ledger.Add] needs, to learn what this ledger holds of a dealer.
func (l *Ledger) Entry(dealer int) (data, proof []byte) {
	if e := l.entries[dealer]; e.part != nil {
		return e.bytes, e.proof
	}
	return nil, nil
}

// A summary has a byte for each dealer: one of these, or else a byte of its part's digest.
const (
	absent = iota
	convicted
	firstHeld
)

// Summary says what the ledger holds. at picks the byte of the digests, so two parts cannot always look alike.
func (l *Ledger) Summary(at uint8) []byte {
	summary := make([]byte, len(l.entries))
	for dealer, e := range l.entries {
		if e.proof != nil {
			summary[dealer] = convicted
		} else if e.part != nil {
			summary[dealer] = max(firstHeld, e.digest[at%32])
		}
	}
	return summary
}

// News returns the dealers of whom one summary could tell another something. The lengths must be equal.
func News(from, to []byte) (dealers []int) {
	for dealer := range from {
		if from[dealer] != absent && to[dealer] != convicted && from[dealer] != to[dealer] {
			dealers = append(dealers, dealer)
		}
	}
	return dealers
}

// counts reports whether a dealer's part is in the key. A member's own always is, since secrecy needs one honest part.
func (l *Ledger) counts(dealer int) bool {
	return l.entries[dealer].part != nil && (l.entries[dealer].proof == nil || dealer == l.self)
}

// Unpad does most of the work of [Ledger.Key], for the parts that have come so far.
func (l *Ledger) Unpad() {
	for dealer := range l.entries {
		if e := &l.entries[dealer]; l.counts(dealer) && e.value == nil {
			e.signature = l.certificate.Sign("mask-pad", l.committee.name(dealer))
			e.value = new(e.unpad(l.self, e.signature))
		}
	}
}

// Key sums the parts. The member's own must have been added before any other of its name.
// It checks the sum, and single parts only if that fails. Those that are wrong it convicts.
func (l *Ledger) Key() *Key {
	l.Unpad()
	if key := l.sum(); key != nil {
		return key
	}
	for dealer := range l.entries {
		if e := &l.entries[dealer]; l.counts(dealer) && !e.fits {
			e.fits = fits(l.committee.commitments(e.part), l.self, curve.SecretOf(*e.value))
			if !e.fits {
				e.proof = curve.AppendG1(binary.BigEndian.AppendUint16(nil, uint16(l.self)), e.signature)
			}
		}
	}
	return l.sum()
}

// sum returns nil if the parts' values and commitments do not agree.
func (l *Ledger) sum() *Key {
	c, batch := l.committee, curve.NewBatch[curve.G2]()
	commitments, names := make([]curve.G2, c.Threshold()), [][]byte{c.ID[:]}
	var value curve.Scalar
	for dealer, e := range l.entries {
		if l.counts(dealer) {
			curve.AddAll(batch, commitments, c.commitments(e.part))
			value.Add(&value, e.value)
			names = append(names, c.signed(dealer, e.digest[:]))
		}
	}
	key := &Key{Committee: c, ID: curve.Hash("mask-key", names...), secret: curve.SecretOf(value)}
	if !fits(commitments, l.self, key.secret) {
		return nil
	}
	key.public = evaluate(commitments, len(l.entries))
	return key
}
