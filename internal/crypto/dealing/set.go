package dealing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
)

// A Set is an epoch's dealer set, as it is decided, stored and served.
type Set struct {
	Commitments []byte // q of them, in increasing member order
	Shares      []byte // a row for each commitment or, if mixed, for each round
	// Hints, if not nil, make the shares quicker to read. They are proposed, but not kept.
	Hints []byte
}

// PutShares encodes the rows of shares, which lie end to end, and their hints.
func (set *Set) PutShares(shares []curve.G1) {
	set.Shares, set.Hints = appendRow(nil, shares), curve.Hints(shares)
}

// CommitmentsSize is the length of a set's commitments.
func (s *Scheme) CommitmentsSize() int { return s.Committee.Threshold() * CommitmentSize }

// SharesSize is the length of a set's encrypted shares.
func (s *Scheme) SharesSize() int {
	if s.Mixed {
		return s.Rounds * s.RowSize()
	}
	return s.Committee.Threshold() * s.RowSize()
}

// HintsSize is the length of a set's hints.
func (s *Scheme) HintsSize() int { return curve.HintsSize(s.SharesSize() / curve.G1Size) }

// Choose is [Chooser.Choose], for a single attempt.
func (s *Scheme) Choose(epoch uint64, dealings [][]byte) (set *Set, invalid []int) {
	return s.NewChooser(epoch).Choose(dealings)
}

// A Chooser gathers one epoch's set. It remembers the dealings that it has found
// valid, so that bad dealers cannot make it check the good ones again and again.
type Chooser struct {
	scheme *Scheme
	epoch  uint64
	valid  []*parsed
}

// NewChooser returns a chooser that has no dealings yet.
func (s *Scheme) NewChooser(epoch uint64) *Chooser { return &Chooser{scheme: s, epoch: epoch} }

// Choose makes a set of the first q valid dealings, which must come from
// distinct members. It also returns the dealers of those that it found invalid.
// The set is nil if too few were left, and only then may it be called again.
func (c *Chooser) Choose(dealings [][]byte) (set *Set, invalid []int) {
	s, epoch, chosen, q := c.scheme, c.epoch, c.valid, c.scheme.Committee.Threshold()
	dealings = slices.DeleteFunc(slices.Clone(dealings), func(d []byte) bool {
		return slices.ContainsFunc(chosen, func(p *parsed) bool { return Dealer(p.bytes) == Dealer(d) })
	})
	for len(chosen) < q && len(chosen)+len(dealings) >= q {
		var batch []*parsed
		need := q - len(chosen)
		for _, p := range s.parseAll(epoch, dealings[:need]) {
			if p.err != nil {
				invalid = append(invalid, Dealer(p.bytes))
			} else {
				batch = append(batch, p)
			}
		}
		good, bad := s.sift(batch)
		chosen, invalid, dealings = append(chosen, good...), append(invalid, bad...), dealings[need:]
	}
	c.valid = chosen
	if len(chosen) < q {
		return nil, invalid
	}
	slices.SortFunc(chosen, func(a, b *parsed) int { return Dealer(a.bytes) - Dealer(b.bytes) })
	set = new(Set)
	var rows [][]curve.G1
	for _, d := range chosen {
		set.Commitments, rows = append(set.Commitments, d.bytes[:CommitmentSize]...), append(rows, d.sharing.C)
	}
	if s.Mixed {
		rows = pvss.MixRows(rows, s.Rounds)
	}
	set.PutShares(slices.Concat(rows...))
	return set, invalid
}

// sift checks a batch at once, and one by one only if that fails.
func (s *Scheme) sift(batch []*parsed) (good []*parsed, bad []int) {
	var sharings []pvss.Sharing
	for _, d := range batch {
		sharings = append(sharings, d.sharing)
	}
	if len(batch) == 0 || s.Committee.Check(sharings...) == nil {
		return batch, nil
	}
	for i, valid := range s.Committee.Sift(sharings...) {
		if valid {
			good = append(good, batch[i])
		} else {
			bad = append(bad, Dealer(batch[i].bytes))
		}
	}
	return good, bad
}

// VerifyCommitments checks that q distinct members signed and proved the
// commitments for this epoch, and returns each round's V, encoded.
func (s *Scheme) VerifyCommitments(epoch uint64, commitments []byte) (v []byte, err error) {
	sharings, err := s.newReader(epoch).commitments(commitments)
	if err != nil {
		return nil, err
	}
	return encodeV(pvss.Mix2(pvss.Vs(sharings), s.Rounds)), nil
}

// A Verifier checks the sets proposed for one epoch. Most of their commitments are
// the same, so it remembers each dealer's last. It is safe for concurrent use.
type Verifier struct {
	scheme *Scheme
	epoch  uint64
	known  []atomic.Pointer[parsed] // by dealer

	// Members and readers each have their own arithmetic for these.
	proof proofCheck
	mixR  func([]curve.G1, int) []curve.G1
	mixV  func([]curve.G2, int) []curve.G2
}

// NewVerifier returns a verifier that has seen nothing yet.
func (s *Scheme) NewVerifier(epoch uint64) *Verifier {
	known := make([]atomic.Pointer[parsed], len(s.Dealers))
	return &Verifier{s, epoch, known, (*Scheme).verifyProofs, pvss.Mix[curve.G1], pvss.Mix[curve.G2]}
}

func (s *Scheme) newReader(epoch uint64) *Verifier {
	known := make([]atomic.Pointer[parsed], len(s.Dealers))
	return &Verifier{s, epoch, known, (*Scheme).verifyProofsAsReader, pvss.Mix1, pvss.Mix2}
}

func (ver *Verifier) commitments(commitments []byte) ([]pvss.Sharing, error) {
	s := ver.scheme
	if len(commitments) != s.CommitmentsSize() {
		return nil, fmt.Errorf("a dealer set needs exactly %d commitments", s.Committee.Threshold())
	}
	var all, unknown []*parsed
	last := -1
	for c := range slices.Chunk(commitments, CommitmentSize) {
		if Dealer(c) <= last {
			return nil, errors.New("the dealers are not in strictly increasing order")
		}
		last = Dealer(c)
		var p *parsed
		if last < len(ver.known) {
			p = ver.known[last].Load()
		}
		if p == nil || !bytes.Equal(p.bytes, c) {
			p = &parsed{bytes: slices.Clone(c)}
			unknown = append(unknown, p)
		}
		all = append(all, p)
	}
	s.verifyCommitments(ver.epoch, unknown, ver.proof)
	var sharings []pvss.Sharing
	var first error
	for _, p := range all {
		if p.err == nil {
			ver.known[Dealer(p.bytes)].Store(p)
		}
		sharings, first = append(sharings, p.sharing), cmp.Or(first, p.err)
	}
	return sharings, first
}

// Verify is the whole public check, as a member makes it before it vouches: every commitment, and every share.
func (s *Scheme) Verify(epoch uint64, set Set) (v []byte, err error) {
	return s.NewVerifier(epoch).Verify(set)
}

// Verify is [Scheme.Verify].
func (ver *Verifier) Verify(set Set) (v []byte, err error) {
	decompress := func(shares []byte) ([]curve.G1, error) { return curve.DecompressAll(shares, set.Hints) }
	return ver.verify(set, decompress, ver.scheme.Committee.CheckToVouch)
}

// VerifyAsReader is [Scheme.Verify] by [pvss.Committee.CheckAsReader]. It ignores hints.
func (s *Scheme) VerifyAsReader(epoch uint64, set Set) (v []byte, err error) {
	return s.newReader(epoch).verify(set, decompressEach, s.Committee.CheckAsReader)
}

func decompressEach(encoded []byte) ([]curve.G1, error) {
	points := make([]curve.G1, 0, len(encoded)/curve.G1Size)
	for b := range slices.Chunk(encoded, curve.G1Size) {
		p, err := curve.Decompress(b)
		if err != nil {
			return nil, err
		}
		points = append(points, p)
	}
	return points, nil
}

func (ver *Verifier) verify(
	set Set, decompress func([]byte) ([]curve.G1, error), check func(...pvss.Sharing) error,
) (v []byte, err error) {
	s := ver.scheme
	sharings, err := ver.commitments(set.Commitments)
	if err != nil {
		return nil, err
	}
	vs, rs := ver.mixV(pvss.Vs(sharings), s.Rounds), ver.provedR(set.Commitments, sharings)
	sharings, err = s.rows(set, sharings, vs, rs, decompress)
	if err == nil {
		err = check(sharings...)
	}
	if err != nil {
		return nil, err
	}
	return encodeV(vs), nil
}

// rows returns the sharing of each row of a set's shares, given the dealers' V and R, and the rounds'.
func (s *Scheme) rows(
	set Set, sharings []pvss.Sharing, vs []curve.G2, rs []curve.G1, decompress func([]byte) ([]curve.G1, error),
) ([]pvss.Sharing, error) {
	if len(set.Shares) != s.SharesSize() {
		return nil, errors.New("the encrypted shares have the wrong length")
	}
	if s.Mixed {
		sharings = make([]pvss.Sharing, s.Rounds)
		for j := range sharings {
			sharings[j] = pvss.Sharing{V: vs[j], R: rs[j]}
		}
	} else {
		for k := range sharings {
			if err := checkDealtRow(set.Commitments[k*CommitmentSize:], set.Shares[k*s.RowSize():][:s.RowSize()]); err != nil {
				return nil, err
			}
		}
	}
	shares, err := decompress(set.Shares)
	if err != nil {
		return nil, err
	}
	for k := range sharings {
		sharings[k].C = shares[k*s.Committee.Size():][:s.Committee.Size()]
	}
	return sharings, nil
}

func encodeV(vs []curve.G2) (encoded []byte) {
	for _, v := range vs {
		encoded = curve.AppendG2(encoded, v)
	}
	return encoded
}

// V returns each round's V, for a set that q members have already verified.
func (s *Scheme) V(set Set) (v []byte, err error) {
	var sharings []pvss.Sharing
	for c := range slices.Chunk(set.Commitments, CommitmentSize) {
		sharing, err := parseCommitment(c)
		if err != nil {
			return nil, err
		}
		sharings = append(sharings, sharing)
	}
	return encodeV(pvss.Mix(pvss.Vs(sharings), s.Rounds)), nil
}

// R returns each round's R, for a verified set.
func (s *Scheme) R(set Set) ([]curve.G1, error) {
	rs, err := column(set.Commitments, CommitmentSize, atR)
	if err != nil {
		return nil, err
	}
	return pvss.Mix(rs, s.Rounds), nil
}

// ProvedR is [Scheme.R] for a member that is about to decrypt. A share is the decryption key times R,
// whoever chose R, so the member takes no quorum's word for it. It checks that the dealers have proved
// what went into R, for this chain and epoch. A set that was copied from elsewhere then gets no shares.
func (s *Scheme) ProvedR(epoch uint64, set Set) ([]curve.G1, error) {
	slot, digest := s.provedSlot(epoch, set.Commitments)
	if known := slot.Load(); known != nil && known.digest == digest {
		return slices.Clone(known.r), nil
	}
	ver := s.NewVerifier(epoch)
	dealers, err := ver.commitments(set.Commitments)
	if err != nil {
		return nil, err
	}
	return slices.Clone(ver.provedR(set.Commitments, dealers)), nil
}

// A provedSet is the hash of commitments that have passed, and each round's R.
type provedSet struct {
	digest [32]byte
	r      []curve.G1
}

// provedRounds is for how many rounds R is remembered, which is far more than any lookahead.
const provedRounds = 1 << 14

// provedR returns each round's R, given commitments that have passed and what they hold, and remembers it.
func (ver *Verifier) provedR(commitments []byte, dealers []pvss.Sharing) (rs []curve.G1) {
	rs = ver.mixR(pvss.Rs(dealers), ver.scheme.Rounds)
	slot, digest := ver.scheme.provedSlot(ver.epoch, commitments)
	slot.Store(&provedSet{digest, rs})
	return rs
}

func (s *Scheme) provedSlot(epoch uint64, commitments []byte) (slot *atomic.Pointer[provedSet], digest [32]byte) {
	slots := min(len(s.proved), 1+provedRounds/s.Rounds)
	return &s.proved[epoch%uint64(slots)], curve.Hash("proved-set", s.Context(epoch, 0), commitments)
}

// Encrypted returns a member's encrypted share of each round, for a verified set.
func (s *Scheme) Encrypted(set Set, member int) ([]curve.G1, error) {
	shares, err := column(set.Shares, s.RowSize(), member*curve.G1Size)
	if err != nil || s.Mixed {
		return shares, err
	}
	return pvss.Mix(shares, s.Rounds), nil
}

func column(table []byte, rowSize, offset int) ([]curve.G1, error) {
	var points []byte
	for row := range slices.Chunk(table, rowSize) {
		points = append(points, row[offset:][:curve.G1Size]...)
	}
	return curve.DecompressAll(points, nil)
}
