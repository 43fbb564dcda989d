package beacon

import (
	"slices"

	"tallyglass.example/tallyglass/internal/dealing"
)

// A Transcript is a round with the commitments of those who dealt into it.
type Transcript struct {
	Round   *Round
	Dealers []Dealer
}

// A Dealer is one contribution to an epoch. Member and Name are derived.
type Dealer struct {
	Member     int    `json:"member"`
	Name       string `json:"name"`
	Commitment Hex    `json:"commitment"`
}

type transcriptJSON struct {
	roundJSON
	Dealers []Dealer `json:"dealers"`
}

// Transcript joins a round and its epoch's commitments, which must be verified.
func (c *Chain) Transcript(r *Round, commitments []byte) *Transcript {
	t := &Transcript{Round: r}
	for _, commitment := range split(commitments, dealing.CommitmentSize) {
		member := dealing.Dealer(commitment)
		t.Dealers = append(t.Dealers, Dealer{member, c.Members[member].Name, commitment})
	}
	return t
}

// JSON returns the transcript exactly as every server serves it.
func (t *Transcript) JSON() []byte { return render(transcriptJSON{t.Round.document(), t.Dealers}) }

// Commitments returns the dealers' commitments, concatenated.
func (t *Transcript) Commitments() (b []byte) {
	for _, d := range t.Dealers {
		b = append(b, d.Commitment...)
	}
	return b
}

// VerifyTranscript decodes a transcript's JSON, and checks the round, every
// dealer's signature and proof, and that their commitments mix to the round's V.
func (c *Chain) VerifyTranscript(data []byte) (*Transcript, error) {
	var doc transcriptJSON
	if err := parseJSON("transcript", data, &doc); err != nil {
		return nil, err
	}
	wrongSize := func(d Dealer) bool { return len(d.Commitment) != dealing.CommitmentSize }
	if len(doc.Dealers) != c.Quorum() || slices.ContainsFunc(doc.Dealers, wrongSize) {
		return nil, malformed("transcript", "the commitments have the wrong number or length")
	}
	r, err := c.verifyRound(doc.roundJSON)
	if err != nil {
		return nil, err
	}
	t := &Transcript{r, doc.Dealers}
	if err := c.CheckCommitments(r.Proof.Header, t.Commitments()); err != nil {
		return nil, err
	}
	for _, d := range t.Dealers {
		if d.Member != dealing.Dealer(d.Commitment) || d.Name != c.Members[d.Member].Name {
			return nil, invalid("transcript", "a commitment is listed under another member")
		}
	}
	return t, nil
}

// CheckCommitments checks an epoch's commitments against its verified header.
func (c *Chain) CheckCommitments(h Header, commitments []byte) error {
	if HashCommitments(commitments) != h.Commitments {
		return invalid("commitments", "they are not the ones that the header holds")
	}
	v, err := c.scheme.VerifyCommitments(h.Epoch, commitments)
	if err != nil {
		return invalid("commitments", err)
	}
	return c.checkRoot(h, v)
}

func (c *Chain) checkRoot(h Header, v []byte) error {
	if root, _ := c.merkle(h.Epoch, v, 0); root != h.Root {
		return invalid("commitments", "they do not mix to the header's rounds")
	}
	return nil
}

// Shares are an epoch's encrypted shares, with the commitments that they answer to.
type Shares struct {
	Epoch       uint64
	Commitments []byte
	Encrypted   []byte
}

type sharesJSON struct {
	Epoch       uint64 `json:"epoch"`
	Commitments []Hex  `json:"commitments"`
	Shares      []Hex  `json:"shares"`
}

// SharesJSON returns the shares exactly as every server serves them.
func (c *Chain) SharesJSON(s *Shares) []byte {
	return render(sharesJSON{s.Epoch, split(s.Commitments, dealing.CommitmentSize), split(s.Encrypted, c.scheme.RowSize())})
}

// VerifyShares decodes the JSON of an epoch's shares, and repeats the public
// check that the members made. h must come from a verified round or seal.
func (c *Chain) VerifyShares(h Header, data []byte) (*Shares, error) {
	var doc sharesJSON
	if err := parseJSON("shares", data, &doc); err != nil {
		return nil, err
	}
	row := c.scheme.RowSize()
	commitments, ok1 := join(doc.Commitments, c.Quorum(), dealing.CommitmentSize)
	encrypted, ok2 := join(doc.Shares, c.scheme.SharesSize()/row, row)
	if !ok1 || !ok2 {
		return nil, malformed("shares", "wrong number or length")
	}
	s := &Shares{doc.Epoch, commitments, encrypted}
	if err := c.CheckShares(h, s); err != nil {
		return nil, err
	}
	return s, nil
}

// CheckShares is VerifyShares for decoded shares.
func (c *Chain) CheckShares(h Header, s *Shares) error {
	if s.Epoch != h.Epoch || HashCommitments(s.Commitments) != h.Commitments || HashShares(s.Encrypted) != h.Shares {
		return invalid("shares", "they are not the ones that the header holds")
	}
	v, err := c.scheme.Verify(h.Epoch, dealing.Set{Commitments: s.Commitments, Shares: s.Encrypted})
	if err != nil {
		return invalid("shares", err)
	}
	return c.checkRoot(h, v)
}
