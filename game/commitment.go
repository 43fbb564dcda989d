package game

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/label"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/strictjson"
)

const maxCommitmentSize = 16 << 10

// A Commitment is a server's signed word on a match's terms, its round and its secret.
// It is valid if it came from [Server.Commit] or [ParseCommitment], but only [Accept] shows that it came in time.
type Commitment struct{ doc commitmentJSON }

type commitmentJSON struct {
	Chain      beacon.Hash `json:"chain"`
	Round      uint64      `json:"round"`
	Server     beacon.Hash `json:"server"`
	Name       string      `json:"name"`
	Terms      string      `json:"terms"`
	SecretHash beacon.Hash `json:"secret_hash"`
	Signature  spec.Hex    `json:"signature"`
}

// ParseCommitment reads a commitment, and checks its signature.
func ParseCommitment(data []byte) (*Commitment, error) {
	c := new(Commitment)
	if err := parse("commitment", data, &c.doc); err != nil {
		return nil, err
	}
	if err := c.check(); err != nil {
		return nil, err
	}
	return c, nil
}

func parse(what string, data []byte, doc any) error {
	if len(data) > maxCommitmentSize {
		return fmt.Errorf("%w %s: it has over %d bytes", beacon.ErrMalformed, what, maxCommitmentSize)
	}
	if err := strictjson.Unmarshal(data, doc); err != nil {
		return fmt.Errorf("%w %s: %w", beacon.ErrMalformed, what, err)
	}
	return nil
}

func checkTexts(name, terms string) error {
	return errors.Join(label.Check("match's name", name), label.Check("text of terms", terms))
}

func (c *Commitment) check() error {
	d := &c.doc
	if len(d.Signature) != ed25519.SignatureSize {
		return fmt.Errorf("%w commitment: its signature has the wrong length", beacon.ErrMalformed)
	}
	if err := checkTexts(d.Name, d.Terms); err != nil {
		return fmt.Errorf("%w commitment: %w", beacon.ErrInvalid, err)
	}
	if d.Round < 1 || d.Round > maxBound {
		return fmt.Errorf("%w commitment: there is no round %d", beacon.ErrInvalid, d.Round)
	}
	id := c.ID()
	if !spec.PrimeOrder(d.Server[:]) || !ed25519.Verify(d.Server[:], id[:], d.Signature) {
		return fmt.Errorf("%w commitment: its server has not signed it", beacon.ErrInvalid)
	}
	return nil
}

// ID returns the hash of all that the commitment says. Players are in the same match only if they have the same ID.
func (c *Commitment) ID() beacon.Hash {
	d := &c.doc
	return curve.Hash("match", d.Chain[:], binary.BigEndian.AppendUint64(nil, d.Round), d.Server[:], d.SecretHash[:],
		appendText(appendText(nil, d.Name), d.Terms))
}

// Round returns the number of the round that the match is dealt from.
func (c *Commitment) Round() uint64 { return c.doc.Round }

// Chain returns the hash of the chain that the round is of.
func (c *Commitment) Chain() beacon.Hash { return c.doc.Chain }

// JSON returns the commitment as it is sent to players.
func (c *Commitment) JSON() []byte { return render(c.doc) }

func render(doc any) []byte {
	data, _ := json.Marshal(doc) // of hashes, numbers and texts
	return append(data, '\n')
}

func hashOf(secret Secret) beacon.Hash { return curve.Hash("match-secret", secret[:]) }

func (c *Commitment) source(round *beacon.Round, secret Secret) (Source, error) {
	switch {
	case !isVerified(round):
		return Source{}, errUnverified
	case round.Chain() != c.doc.Chain:
		return Source{}, fmt.Errorf("%w: the match is on chain %v", beacon.ErrWrongChain, c.doc.Chain)
	case round.Number != c.doc.Round:
		return Source{}, fmt.Errorf("the match is dealt from round %d, not %d", c.doc.Round, round.Number)
	case hashOf(secret) != c.doc.SecretHash:
		return Source{}, fmt.Errorf("%w secret: it is not the one that the server committed to", beacon.ErrInvalid)
	}
	id := c.ID()
	return newSource("match-key", id[:], secret[:], round.Randomness[:]), nil
}
