package beacon

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
)

// A Round is one value of the beacon. It carries its proof, so that
// [Round.JSON] can pass it on to somebody who does not trust you.
type Round struct {
	Number     uint64 // from 1
	Due        time.Time
	Randomness Hash

	proof spec.Proof // never changed, so copies of a Round may share it
}

func newRound(r *spec.Round) *Round { return &Round{r.Number, r.Due, Hash(r.Randomness), r.Proof} }

func (r *Round) spec() *spec.Round {
	return &spec.Round{Number: r.Number, Due: r.Due, Randomness: spec.Hash(r.Randomness), Proof: r.proof}
}

// VerifyRound checks every field of a round's JSON, the body of /v1/rounds/N.
// The caller must still see that it is the round that was asked for.
func (c *Chain) VerifyRound(data []byte) (*Round, error) {
	r, err := c.spec.VerifyRound(data)
	if err != nil {
		return nil, err
	}
	return newRound(r), nil
}

// VerifyRoundBytes is [Chain.VerifyRound] for the binary form of [Round.Bytes].
func (c *Chain) VerifyRoundBytes(data []byte) (*Round, error) {
	r, err := c.spec.ParseRound(bytes.Clone(data))
	if err != nil {
		return nil, err
	}
	if err := c.spec.CheckRound(r); err != nil {
		return nil, err
	}
	return newRound(r), nil
}

// JSON returns the round and its proof, in the form in which servers serve them.
func (r *Round) JSON() []byte { return r.spec().JSON() }

// Bytes returns the round and its proof in binary form, which takes less than
// half the space of the JSON. It has the same length for all rounds of a committee.
func (r *Round) Bytes() []byte { return r.spec().Bytes() }

// Certificate returns the members' signatures in the round's proof, to compare with a [Seal].
func (r *Round) Certificate() []byte { return bytes.Clone(r.proof.Certificate) }

// A Transcript is a round with the list of those who contributed to it.
type Transcript struct {
	Round   *Round
	Dealers []Dealer
}

// A Dealer is a member that contributed a secret to each round of an epoch.
type Dealer struct {
	Member     int // its place in [Committee.Members]
	Name       string
	Commitment []byte // signed by the member; it fixes the contribution, and does not reveal it
}

// VerifyTranscript checks the body of /v1/rounds/N/transcript: the round, each
// dealer's signature and proof, and that the value comes from their contributions.
func (c *Chain) VerifyTranscript(data []byte) (*Transcript, error) {
	t, err := c.spec.VerifyTranscript(data)
	if err != nil {
		return nil, err
	}
	var dealers []Dealer
	for _, d := range t.Dealers {
		dealers = append(dealers, Dealer{d.Member, d.Name, d.Commitment})
	}
	return &Transcript{newRound(t.Round), dealers}, nil
}

// JSON returns the transcript in the form in which servers serve it.
func (t *Transcript) JSON() []byte {
	var dealers []spec.Dealer
	for _, d := range t.Dealers {
		dealers = append(dealers, spec.Dealer{Member: d.Member, Name: d.Name, Commitment: d.Commitment})
	}
	return (&spec.Transcript{Round: t.Round.spec(), Dealers: dealers}).JSON()
}

// EncryptedShares are the parts of an epoch's secrets, each encrypted to one member.
// They come from [Chain.VerifyShares].
type EncryptedShares struct {
	Epoch       uint64
	Commitments []byte // the dealers', end to end
	Encrypted   []byte // rows of one share for each member, end to end

	chain *spec.Chain
}

// VerifyShares checks the body of /v1/epochs/N/shares, for the epoch of a verified
// round. It repeats the check that the members made of every encrypted share.
func (c *Chain) VerifyShares(r *Round, data []byte) (*EncryptedShares, error) {
	s, err := c.spec.VerifyShares(r.proof.Header, data)
	if err != nil {
		return nil, err
	}
	return &EncryptedShares{s.Epoch, s.Commitments, s.Encrypted, c.spec}, nil
}

// JSON returns the shares in the form in which servers serve them.
func (s *EncryptedShares) JSON() []byte {
	return s.chain.SharesJSON(&spec.EncryptedShares{Epoch: s.Epoch, Commitments: s.Commitments, Encrypted: s.Encrypted})
}

// A Seal says which certificates the members decided on for one block, a run of
// [Chain.EpochsPerBlock] epochs. Any large enough group of members can make
// another valid certificate. That cannot change a round's value, but it changes
// its bytes. Honest servers serve only the certificate that is in the seal.
type Seal struct {
	FirstEpoch   uint64
	Certificates [][]byte // one for each epoch, from FirstEpoch on

	chain  *spec.Chain
	epochs []spec.Epoch
	pin    spec.Header
}

// Prepare makes those checks of one of the block's rounds that need only the seal.
// It is optional. Call it while you wait for the round, and the [Chain] that
// verified the seal has less left to do when the round arrives.
func (s *Seal) Prepare(round uint64) {
	for _, e := range s.epochs {
		if round > 0 && e.Header.Epoch == s.chain.EpochOf(round) {
			s.chain.PrepareRound(e, round)
		}
	}
}

// Open builds one of the block's rounds from its opening, which is all that a compact stream sends, and verifies it.
func (s *Seal) Open(round uint64, opening [48]byte) (*Round, error) {
	epoch := s.chain.EpochOf(max(1, round)) - s.epochs[0].Header.Epoch
	if round == 0 || epoch >= uint64(len(s.epochs)) {
		return nil, fmt.Errorf("%w round: it is not of this seal's block", ErrInvalid)
	}
	s.Prepare(round) // so that copies which come together share one check
	r := s.chain.Round(s.epochs[epoch], round, opening)
	if err := s.chain.CheckRound(r); err != nil {
		return nil, err
	}
	return newRound(r), nil
}

// Headers returns the encodings of the block's first header, and of its pin, which is the header that follows it.
func (s *Seal) Headers() (first, pin []byte) { return s.epochs[0].Header.Bytes(), s.pin.Bytes() }

// VerifySealBytes is [Chain.VerifySeal] for a seal's binary form.
func (c *Chain) VerifySealBytes(data []byte) (*Seal, error) {
	s, err := c.spec.ParseSeal(bytes.Clone(data))
	if err != nil {
		return nil, err
	} else if err := c.spec.CheckSeal(s); err != nil {
		return nil, err
	}
	return c.newSeal(s), nil
}

// VerifySeal checks the body of /v1/epochs/N/seal. The caller must still see
// that epoch N is among the seal's.
func (c *Chain) VerifySeal(data []byte) (*Seal, error) {
	s, err := c.spec.VerifySeal(data)
	if err != nil {
		return nil, err
	}
	return c.newSeal(s), nil
}

func (c *Chain) newSeal(s *spec.Seal) *Seal {
	seal := &Seal{FirstEpoch: s.Epochs[0].Header.Epoch, chain: c.spec, epochs: s.Epochs, pin: s.NextHeader}
	for _, e := range s.Epochs {
		seal.Certificates = append(seal.Certificates, bytes.Clone(e.Certificate))
	}
	return seal
}

// VerifyPin checks one of the pins of /v1/lineage: the certified header that follows the block at a height.
// The first block is at height 1.
func (c *Chain) VerifyPin(height uint64, pin []byte) error {
	header, err := spec.ParseHeader(pin[:min(len(pin), spec.HeaderSize)])
	if err != nil {
		return err
	} else if header.Epoch != c.spec.FirstEpoch(height+1) {
		return fmt.Errorf("%w pin: it follows another block", ErrInvalid)
	}
	return c.spec.CheckCertificate(header, pin[spec.HeaderSize:])
}

// EpochsPerBlock returns how many epochs share one [Seal]. The first block starts at epoch 0.
func (c *Chain) EpochsPerBlock() uint64 { return uint64(c.spec.EpochsPerBlock) }

// MaxSealSize returns how many bytes are worth reading from a server that was asked for a seal.
func (c *Chain) MaxSealSize() int64 { return 16<<10 + 3*int64(c.spec.MaxSealSize()) }

// MaxSharesSize returns how many bytes are worth reading from a server that was asked for shares.
func (c *Chain) MaxSharesSize() int64 {
	largest := slices.MaxFunc(c.spec.Committees(), func(a, b *spec.Committee) int { return a.Size() - b.Size() })
	return 2<<20 + 2*int64(c.spec.SetSize(largest.Size()))
}
