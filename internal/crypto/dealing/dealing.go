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
	"tallyglass.example/tallyglass/internal/sys/background"
)

// A Scheme is what one chain's dealings are made for and checked against.
type Scheme struct {
	Chain     [32]byte // the chain's hash; after the first committee, the committee's
	Committee *pvss.Committee
	Dealers   []ed25519.PublicKey
	Rounds    int // in an epoch
	// Mixed sets hold the rounds' sharings, as their maker mixed them, and not the dealers'.
	Mixed bool

	// proved has the last commitments that passed, by epoch. A member has usually
	// checked a set when it vouched, so [Scheme.ProvedR] need not check it again.
	proved [1024]atomic.Pointer[provedSet]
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
	p := s.parseAll(epoch, [][]byte{dealing})[0]
	return p.sharing, p.err
}

// A parsed is a commitment or a dealing, with what it holds or else with what is wrong with it.
type parsed struct {
	bytes   []byte
	sharing pvss.Sharing
	err     error
}

func (s *Scheme) parseAll(epoch uint64, dealings [][]byte) (all []*parsed) {
	var whole []*parsed
	for _, d := range dealings {
		p := &parsed{bytes: d}
		all = append(all, p)
		if len(d) == s.Size() {
			whole = append(whole, p)
		} else {
			p.err = errors.New("the dealing has the wrong length")
		}
	}
	s.verifyCommitments(epoch, whole, (*Scheme).verifyProofs)
	for _, p := range whole {
		if p.err == nil {
			p.err = checkDealtRow(p.bytes, p.bytes[CommitmentSize:])
		}
		if p.err == nil {
			p.sharing.C, p.err = curve.DecompressAll(p.bytes[CommitmentSize:], nil)
		}
	}
	return all
}

// A proofCheck is the members' way of reading commitments' points and checking their proofs, or the readers'.
type proofCheck func(s *Scheme, epoch uint64, commitments []*parsed)

// verifyCommitments gives each commitment its V and R, or an error.
func (s *Scheme) verifyCommitments(epoch uint64, commitments []*parsed, verifyProofs proofCheck) {
	var signed []*parsed
	for _, c := range commitments {
		background.Yield()
		switch dealer := Dealer(c.bytes); {
		case dealer >= len(s.Dealers):
			c.err = fmt.Errorf("dealer %d is not a member", dealer)
		case !ed25519.Verify(s.Dealers[dealer], s.signed(epoch, c.bytes), c.bytes[atSignature:CommitmentSize]):
			c.err = fmt.Errorf("dealer %d: the signature is wrong", dealer)
		default:
			signed = append(signed, c)
		}
	}
	if len(signed) > 0 {
		verifyProofs(s, epoch, signed)
	}
	for _, c := range signed {
		if c.err != nil {
			c.err = fmt.Errorf("dealer %d: %w", Dealer(c.bytes), c.err)
		}
	}
}

func (s *Scheme) verifyProofs(epoch uint64, commitments []*parsed) {
	var claims []pvss.Claim
	var claimed []*parsed
	for _, c := range commitments {
		background.Yield()
		c.sharing.V, c.err = curve.DecompressG2(c.bytes[atV:atR])
		if c.err == nil {
			c.sharing.R, c.err = curve.Decompress(c.bytes[atR:atProof])
		}
		if c.err == nil {
			context, proof := s.Context(epoch, Dealer(c.bytes)), c.bytes[atProof:atSharesHash]
			claims, claimed = append(claims, pvss.Claim{Sharing: c.sharing, Context: context, Proof: proof}), append(claimed, c)
		}
	}
	for i, err := range pvss.VerifyProofs(claims) { // which makes the subgroup checks
		claimed[i].err = err
	}
}

func (s *Scheme) verifyProofsAsReader(epoch uint64, commitments []*parsed) {
	for _, c := range commitments {
		c.sharing, c.err = parseCommitment(c.bytes)
		if c.err == nil {
			c.err = c.sharing.VerifyProofAsReader(s.Context(epoch, Dealer(c.bytes)), c.bytes[atProof:atSharesHash])
		}
	}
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
