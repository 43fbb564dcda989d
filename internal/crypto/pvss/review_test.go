package pvss

import (
	"crypto/rand"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// provedEpochs are two epochs of three dealers and two rounds.
type provedEpochs struct {
	claims []Claim
	moves  FirstMoves
	rounds []curve.G2
}

// newProvedEpochs lets the first dealer add to its V, its R and its first moves, before it hashes them.
func newProvedEpochs(v, a curve.G2, r, b curve.G1) (p provedEpochs) {
	for k := range 6 {
		var x [4]curve.Scalar
		for i := range x {
			x[i] = curve.RandomScalar(rand.Reader)
		}
		s := Sharing{V: curve.Mul2(curve.Gen2, x[0]), R: curve.Mul1(curve.Gen1, x[1])}
		moveA, moveB := curve.Mul2(curve.Gen2, x[2]), curve.Mul1(curve.Gen1, x[3])
		if k == 0 {
			s.V, moveA, s.R, moveB = *v.Add(&v, &s.V), *a.Add(&a, &moveA), curve.Add1(r, s.R), curve.Add1(b, moveB)
		}
		c := dealChallenge([]byte{byte(k)}, s, moveA, moveB)
		x[2].Add(&x[2], x[0].Mul(&x[0], &c))
		x[3].Add(&x[3], x[1].Mul(&x[1], &c))
		p.claims = append(p.claims, Claim{s, []byte{byte(k)}, slices.Concat(c.Marshal(), x[2].Marshal(), x[3].Marshal())})
		p.moves.A, p.moves.B = append(p.moves.A, moveA), append(p.moves.B, moveB)
	}
	for epoch := range slices.Chunk(p.claims, 3) {
		p.rounds = append(p.rounds, Mix2([]curve.G2{epoch[0].V, epoch[1].V, epoch[2].V}, 2)...)
	}
	return p
}

func (p provedEpochs) pass() bool { return AllProvedAsReader(p.claims, p.moves, 3, p.rounds) }

// The moves here always hash to the challenges, as they might if the members' arithmetic had a bug.
func TestNoGuessMakesAFalseProofPass(t *testing.T) {
	var none1, small curve.G1
	var none2 curve.G2
	small.Y.SetUint64(2)
	outside := *new(curve.G2).FromJacobian(new(bls.GeneratePointNotInG2(curve.Gen2.X)))
	honest := newProvedEpochs(none2, none2, none1, none1)
	if guess := GuessFirstMoves(honest.claims); !honest.pass() || !slices.Equal(guess.A, honest.moves.A) || !slices.Equal(guess.B, honest.moves.B) {
		t.Fatal("true proofs are refused, or their moves are guessed wrongly")
	}
	shift := func(claim Claim, part int, by int64) {
		bytes := claim.Proof[part*curve.ScalarSize:][:curve.ScalarSize]
		z, _ := curve.ParseScalar(bytes)
		copy(bytes, z.Add(&z, new(curve.Scalar).SetInt64(by)).Marshal())
	}
	for name, spoil := range map[string]func(p *provedEpochs){
		"a V that is not proved":      func(p *provedEpochs) { *p = newProvedEpochs(curve.Gen2, none2, none1, none1) },
		"an R that is not proved":     func(p *provedEpochs) { *p = newProvedEpochs(none2, none2, curve.Gen1, none1) },
		"a V outside G2":              func(p *provedEpochs) { *p = newProvedEpochs(outside, none2, none1, none1) },
		"an R outside G1":             func(p *provedEpochs) { *p = newProvedEpochs(none2, none2, small, none1) },
		"a move outside G1":           func(p *provedEpochs) { *p = newProvedEpochs(none2, none2, none1, small) },
		"another context":             func(p *provedEpochs) { p.claims[5].Context = nil },
		"responses for V that cancel": func(p *provedEpochs) { shift(p.claims[0], 1, 1); shift(p.claims[4], 1, -1) },
		"responses for R that cancel": func(p *provedEpochs) { shift(p.claims[0], 2, 1); shift(p.claims[4], 2, -1) },
		"rounds swapped":              func(p *provedEpochs) { p.rounds[2], p.rounds[3] = p.rounds[3], p.rounds[2] },
		"epochs swapped":              func(p *provedEpochs) { p.rounds = slices.Concat(p.rounds[2:], p.rounds[:2]) },
		"a response and a round that cancel": func(p *provedEpochs) {
			shift(p.claims[0], 1, 1)
			p.rounds[0].Sub(&p.rounds[0], &curve.Gen2)
		},
	} {
		tries := 1
		if name == "an R outside G1" || name == "a move outside G1" { // a weighted sum misses these one time in three
			tries = 16
		}
		for range tries {
			p := newProvedEpochs(none2, none2, none1, none1)
			if spoil(&p); p.pass() {
				t.Errorf("%s passed", name)
			}
		}
	}
}
