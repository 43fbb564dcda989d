// Package dealing turns sharings into bytes that name their dealer, epoch and
// chain, and turns a set of those into the rounds of an epoch.
package dealing

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A Scheme is what one chain's dealings are made for and checked against.
type Scheme struct {
	Chain     [32]byte // the chain's hash; after the first committee, the committee's
	Committee *pvss.Committee
	Dealers   []ed25519.PublicKey
	Rounds    int // in an epoch
	// Mixed sets hold the rounds' sharings, as their maker mixed them, and not the dealers'.
	Mixed bool

	// proved has the hash of the last commitments that passed, by epoch. A member has
	// usually checked a set when it vouched, so [Scheme.ProvedR] need not check it again.
	proved [1024]atomic.Pointer[[32]byte]
}

// A commitment is: dealer ‖ V ‖ R ‖ proof ‖ hash of the shares ‖ signature.
const (
	atV          = 2
	atR          = atV + curve.G2Size
	atProof      = atR + curve.G1Size
	atSharesHash = atProof + pvss.ProofSize
	atSignature  = atSharesHash + 32

	CommitmentSize = atSignature + ed25519.SignatureSize
)

// Dealer returns the member that a commitment or a dealing names.
func Dealer(commitment []byte) int { return int(binary.BigEndian.Uint16(commitment)) }

// RowSize is the length of one sharing's encrypted shares.
func (s *Scheme) RowSize() int { return s.Committee.Size() * curve.G1Size }

// Size is the length of a dealing: its commitment, then its row of shares.
func (s *Scheme) Size() int { return CommitmentSize + s.RowSize() }

// Context binds a dealer's proof and signature to one chain and epoch.
func (s *Scheme) Context(epoch uint64, dealer int) []byte {
	b := binary.BigEndian.AppendUint64(append([]byte(nil), s.Chain[:]...), epoch)
	return binary.BigEndian.AppendUint16(b, uint16(dealer))
}

// Deal returns a fresh dealing.
func (s *Scheme) Deal(epoch uint64, dealer int, key ed25519.PrivateKey, random io.Reader) []byte {
	sharing, proof := s.Committee.Deal(s.Context(epoch, dealer), random)
	return s.Sign(epoch, dealer, key, sharing, proof)
}

// Sign encodes a sharing and its proof as a dealing.
func (s *Scheme) Sign(epoch uint64, dealer int, key ed25519.PrivateKey, sharing pvss.Sharing, proof []byte) []byte {
	row := appendRow(nil, sharing.C)
	rowHash := curve.Hash("row", row)
	b := binary.BigEndian.AppendUint16(make([]byte, 0, s.Size()), uint16(dealer))
	b = curve.AppendG1(curve.AppendG2(b, sharing.V), sharing.R)
	b = append(append(b, proof...), rowHash[:]...)
	b = append(b, ed25519.Sign(key, s.signed(epoch, b))...)
	return append(b, row...)
}

func (s *Scheme) signed(epoch uint64, commitment []byte) []byte {
	sum := curve.Hash("dealing", s.Context(epoch, Dealer(commitment)), commitment[atV:atSignature])
	return sum[:]
}

// Signed reports whether a dealer answers for every byte of a dealing, sound or not.
func (s *Scheme) Signed(epoch uint64, dealing []byte) bool {
	if len(dealing) != s.Size() || Dealer(dealing) >= len(s.Dealers) {
		return false
	}
	return ed25519.Verify(s.Dealers[Dealer(dealing)], s.signed(epoch, dealing), dealing[atSignature:CommitmentSize]) &&
		checkDealtRow(dealing, dealing[CommitmentSize:]) == nil
}

// Parse decodes a dealing and checks its signature and proof. The shares are
// left for [pvss.Committee.Check], which is cheaper on many at once.
func (s *Scheme) Parse(epoch uint64, dealing []byte) (pvss.Sharing, error) {
	if len(dealing) != s.Size() {
		return pvss.Sharing{}, errors.New("the dealing has the wrong length")
	}
	commitment, row := dealing[:CommitmentSize], dealing[CommitmentSize:]
	sharing, err := s.verifyCommitment(epoch, commitment, pvss.Sharing.VerifyProof)
	if err != nil {
		return sharing, err
	}
	if err := checkDealtRow(commitment, row); err != nil {
		return sharing, err
	}
	sharing.C, err = curve.DecompressAll(row, nil)
	return sharing, err
}

// A proofCheck is the members' way of checking a dealer's proof, or the readers'.
type proofCheck func(s pvss.Sharing, context, proof []byte) error

func (s *Scheme) verifyCommitment(epoch uint64, commitment []byte, verifyProof proofCheck) (pvss.Sharing, error) {
	dealer := Dealer(commitment)
	if dealer >= len(s.Dealers) {
		return pvss.Sharing{}, fmt.Errorf("dealer %d is not a member", dealer)
	}
	if !ed25519.Verify(s.Dealers[dealer], s.signed(epoch, commitment), commitment[atSignature:]) {
		return pvss.Sharing{}, fmt.Errorf("dealer %d: the signature is wrong", dealer)
	}
	sharing, err := parseCommitment(commitment)
	if err == nil {
		err = verifyProof(sharing, s.Context(epoch, dealer), commitment[atProof:atSharesHash])
	}
	if err != nil {
		return sharing, fmt.Errorf("dealer %d: %w", dealer, err)
	}
	return sharing, nil
}

func parseCommitment(commitment []byte) (sharing pvss.Sharing, err error) {
	sharing.V, err = curve.ParseG2(commitment[atV:atR])
	if err != nil {
		return sharing, err
	}
	sharing.R, err = curve.ParseG1(commitment[atR:atProof])
	return sharing, err
}

func checkDealtRow(commitment, row []byte) error {
	if curve.Hash("row", row) != [32]byte(commitment[atSharesHash:]) {
		return fmt.Errorf("dealer %d did not sign these shares", Dealer(commitment))
	}
	return nil
}

func appendRow(b []byte, points []curve.G1) []byte {
	for _, p := range points {
		b = curve.AppendG1(b, p)
	}
	return b
}
