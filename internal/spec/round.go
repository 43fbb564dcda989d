package spec

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// A Round is one value of the beacon. All but Number and Proof is derived.
type Round struct {
	Number     uint64
	Due        time.Time
	Randomness Hash
	Proof      Proof
}

// An Opening is a round's secret S, compressed. It proves itself against V.
type Opening [curve.G1Size]byte

// A Proof shows that a quorum fixed V for a round, and that Opening opens it.
type Proof struct {
	Opening     Opening
	V           []byte
	Path        []Hash // from the round's leaf up to Header.Root
	Header      Header
	Certificate Certificate
}

func (c *Chain) newRound(number uint64, p Proof) *Round {
	return &Round{number, c.Due(number), c.Randomness(number, p.Opening), p}
}

// Randomness returns the value of a round with the given opening.
func (c *Chain) Randomness(number uint64, s Opening) Hash {
	return curve.Hash("value", c.hash[:], u64(number), s[:])
}

// TimeLayout is the form of due times: RFC 3339, in UTC, with milliseconds.
const TimeLayout = "2006-01-02T15:04:05.000Z"

type roundJSON struct {
	Round      uint64    `json:"round"`
	Due        string    `json:"due"`
	Randomness Hash      `json:"randomness"`
	Proof      proofJSON `json:"proof"`
}

type proofJSON struct {
	Epoch       uint64 `json:"epoch"`
	Opening     Hex    `json:"opening"`
	V           Hex    `json:"v"`
	Path        []Hash `json:"path"`
	Header      Hex    `json:"header"`
	Certificate Hex    `json:"certificate"`
}

func (r *Round) document() roundJSON {
	p := &r.Proof
	return roundJSON{r.Number, r.Due.Format(TimeLayout), r.Randomness,
		proofJSON{p.Header.Epoch, p.Opening[:], p.V, p.Path, p.Header.Bytes(), Hex(p.Certificate)}}
}

// JSON returns the round exactly as every server serves it.
// It is [Round.document] rendered, without the library's reflection, which would take a tenth of a cold read.
func (r *Round) JSON() []byte {
	p := &r.Proof
	b := strconv.AppendUint(append(make([]byte, 0, 1536), `{"round":`...), r.Number, 10)
	b = r.Due.AppendFormat(append(b, `,"due":"`...), TimeLayout)
	b = hex.AppendEncode(append(b, `","randomness":"`...), r.Randomness[:])
	b = strconv.AppendUint(append(b, `","proof":{"epoch":`...), p.Header.Epoch, 10)
	b = hex.AppendEncode(append(b, `,"opening":"`...), p.Opening[:])
	b = append(hex.AppendEncode(append(b, `","v":"`...), p.V), `","path":[`...)
	for i, h := range p.Path {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(hex.AppendEncode(append(b, '"'), h[:]), '"')
	}
	b = hex.AppendEncode(append(b, `],"header":"`...), p.Header.Bytes())
	return append(hex.AppendEncode(append(b, `","certificate":"`...), p.Certificate), "\"}}\n"...)
}

// Bytes returns the round's binary form, which leaves out what is derived.
func (r *Round) Bytes() []byte {
	p := &r.Proof
	b := slices.Concat(u64(r.Number), p.Opening[:], p.V)
	for _, h := range p.Path {
		b = append(b, h[:]...)
	}
	return slices.Concat(b, p.Header.Bytes(), p.Certificate)
}

// RoundSize is the length of this committee's rounds in binary form.
func (c *Committee) RoundSize() int { return c.uncertifiedRoundSize() + c.CertificateSize() }

func (p Params) uncertifiedRoundSize() int {
	return 8 + curve.G1Size + curve.G2Size + p.depth()*len(Hash{}) + HeaderSize
}

// ParseRound decodes a round's binary form, and goes on referring to data.
// Nothing in it is to be believed before [Chain.CheckRound].
func (c *Chain) ParseRound(data []byte) (*Round, error) {
	if !isCertificateSize(len(data) - c.uncertifiedRoundSize()) {
		return nil, malformed("round", "wrong length")
	}
	in := cursor(data)
	number := binary.BigEndian.Uint64(in.next(8))
	p := Proof{Opening: Opening(in.next(curve.G1Size)), V: in.next(curve.G2Size), Path: make([]Hash, c.depth())}
	for i := range p.Path {
		p.Path[i] = in.hash()
	}
	p.Header, p.Certificate = in.header(), Certificate(in)
	return c.newRound(number, p), nil
}

// VerifyRound decodes a round's JSON and checks every field. The caller must
// still see that it is the round that was asked for.
func (c *Chain) VerifyRound(data []byte) (*Round, error) {
	var doc roundJSON
	if err := parseJSON("round", data, &doc); err != nil {
		return nil, err
	}
	return c.verifyRound(doc)
}

// VerifyRounds gives the verdicts of [Chain.VerifyRound] on many rounds, in less time.
// If it refuses one, it returns those before it.
func (c *Chain) VerifyRounds(each [][]byte) (rounds []*Round, fault error) {
	for _, data := range each {
		var doc roundJSON
		var r *Round
		fault = parseJSON("round", data, &doc)
		if fault == nil {
			r, fault = c.decodeRound(doc)
		}
		if fault == nil && doc.checkDerived(r) != nil {
			_, fault = c.verifyRound(doc) // which may find a graver fault
		}
		if fault != nil {
			break
		}
		rounds = append(rounds, r)
	}
	good, err := c.CheckRounds(rounds)
	return rounds[:good], cmp.Or(err, fault)
}

func (c *Chain) verifyRound(doc roundJSON) (*Round, error) {
	r, err := c.decodeRound(doc)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.CheckRound(r), doc.checkDerived(r)); err != nil {
		return nil, err
	}
	return r, nil
}

func (c *Chain) decodeRound(doc roundJSON) (*Round, error) {
	p := doc.Proof
	if len(p.Opening) != curve.G1Size || len(p.V) != curve.G2Size || len(p.Header) != HeaderSize ||
		p.Path == nil || len(p.Path) != c.depth() || !isCertificateSize(len(p.Certificate)) { // null is not an empty path
		return nil, malformed("round", "a part of the proof has the wrong length for this chain")
	}
	header := cursor(p.Header)
	return c.newRound(doc.Round, Proof{Opening(p.Opening), p.V, p.Path, header.header(), Certificate(p.Certificate)}), nil
}

// checkDerived checks the fields that follow from the proof.
func (doc *roundJSON) checkDerived(r *Round) error {
	switch {
	case doc.Randomness != r.Randomness:
		return invalid("round", "the randomness is not the one that the proof gives")
	case doc.Due != r.Due.Format(TimeLayout):
		return invalid("round", "the due time is not this round's")
	case doc.Proof.Epoch != r.Proof.Header.Epoch:
		return invalid("round", "the epoch is not the header's")
	}
	return nil
}

// CheckRound checks the proof of a decoded round.
func (c *Chain) CheckRound(r *Round) error {
	if err := c.checkSealed(r); err != nil {
		return err
	} else if !c.opens(r.Number, r.Proof.V, r.Proof.Opening) {
		return errWrongOpening
	}
	return nil
}

var errWrongOpening = invalid("round", "the opening does not open V")

// checkSealed checks all of a round's proof but the opening.
func (c *Chain) checkSealed(r *Round) error {
	p := &r.Proof
	if err := c.CheckCertificate(p.Header, p.Certificate); err != nil {
		return err
	}
	if r.Number < 1 || r.Number > c.LastRound() || c.EpochOf(r.Number) != p.Header.Epoch {
		return invalid("round", "the header is of another epoch")
	}
	node, j := leaf(r.Number, p.V), r.Number-c.FirstRound(p.Header.Epoch)
	for level, sibling := range p.Path {
		if j>>level&1 == 0 {
			node = parent(node, sibling)
		} else {
			node = parent(sibling, node)
		}
	}
	if node != p.Header.Root {
		return invalid("round", "the header does not hold this V for this round")
	}
	return nil
}
