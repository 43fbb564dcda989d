package pvss_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Each test first shows that its attack works where the defence is left out,
// and then that the defence stops it.

func works(t *testing.T, ok bool, what string) {
	t.Helper()
	if !ok {
		t.Fatalf("the attack is broken: %s", what)
	}
}

// plus returns a + factor·b, which anybody can compute.
func plus(a pvss.Sharing, factor curve.Scalar, b pvss.Sharing) pvss.Sharing {
	v := curve.Mul2(b.V, factor)
	sum := pvss.Sharing{V: *v.Add(&v, &a.V), R: curve.Add1(a.R, curve.Mul1(b.R, factor))}
	for i := range a.C {
		sum.C = append(sum.C, curve.Add1(a.C[i], curve.Mul1(b.C[i], factor)))
	}
	return sum
}

func withError(s pvss.Sharing, member int, e curve.G1) pvss.Sharing {
	s.C = slices.Clone(s.C)
	s.C[member] = curve.Add1(s.C[member], e)
	return s
}

// lagrange returns the factors that take the values at 1..q to the value at x.
func lagrange(q, x int) []curve.Scalar {
	factors := make([]curve.Scalar, q)
	for i := range factors {
		factors[i].SetOne()
		for k := range q {
			if k != i {
				var above, below curve.Scalar
				factors[i].Mul(&factors[i], above.Div(above.SetInt64(int64(x-k-1)), below.SetInt64(int64(i-k))))
			}
		}
	}
	return factors
}

func TestOneRogueKeyWouldReadEverySecret(t *testing.T) {
	const n, q, rogue = 120, 81, 119
	w := newWorld(n)
	factors := lagrange(q, rogue+1)
	var eks []curve.G1
	var hats []curve.G2
	for i, atZero := range lagrange(q, 0) {
		factors[i].Sub(&factors[i], &atZero)
		eks, hats = append(eks, w.keys[i].EK), append(hats, w.keys[i].EKHat)
	}
	key := pvss.Key{EK: curve.Combine(eks, factors), EKHat: curve.MultiExp2(hats, factors)}
	c := pvss.NewCommittee(append(w.keys[:rogue:rogue], key), q)
	s, _ := c.Deal(context, w.random)
	works(t, c.Check(s) == nil, "nothing should look wrong")
	works(t, pvss.Opens(curve.Sub1(s.C[rogue], curve.Combine(s.C[:q], factors)), s.V), "public data should give the secret")

	for _, dk := range []*curve.Secret{w.dk[rogue], w.dk[0]} {
		if key.VerifyProof(context, pvss.ProveKey(dk, context, w.random)) == nil {
			t.Error("the rogue key is accepted")
		}
	}
}

func TestASmallOrderPointWouldPassEveryPairing(t *testing.T) {
	w := newWorld(7)
	s, small, q := w.deal(1)[0], chaintest.SmallOrder(), w.Threshold()
	secret, spoilt := w.open(s), 0
	for i := range q {
		shares := w.decrypt(s)[:q]
		shares[i].S = curve.Add1(shares[i].S, small)
		works(t, curve.Cancels([]curve.G1{curve.Sub1(s.C[i], shares[i].S), curve.Neg1(s.R)}, []curve.G2{curve.Gen2, w.keys[i].EKHat}),
			"the share should pass its pairing")
		if w.Decrypts(shares[i], s.R, s.C[i]) {
			t.Error("the share is accepted")
		}
		if w.Check(withError(s, i, small)) == nil {
			t.Error("a dealer can plant the point in an encrypted share")
		}
		// The point vanishes where the share's factor is a multiple of 3.
		if second := pvss.Interpolate(shares); second != secret {
			spoilt++
			works(t, curve.Cancels([]curve.G1{second, curve.Neg1(pvss.H)}, []curve.G2{curve.Gen2, s.V}), "a second opening should pass the pairing")
			if pvss.Opens(second, s.V) || pvss.NewVerifier(s.V).Opens(second) {
				t.Error("one V has two openings, so one round has two values")
			}
		}
	}
	works(t, spoilt > 0, "some share should spoil the opening")
}

func TestASmallOrderRWouldLeakTheKey(t *testing.T) {
	wide := make([]byte, 64)
	r := curve.Add1(curve.Gen1, chaintest.SmallOrder())
	for residue := range byte(3) {
		wide[63] = 99 + residue
		var dkR curve.G1 // as a decryption without the check would compute it
		for range wide[63] {
			dkR = curve.Add1(dkR, r)
		}
		dk := curve.NewSecret(bytes.NewReader(wide))
		leak := curve.Sub1(dkR, dk.Public1())
		works(t, leak == []curve.G1{{}, chaintest.SmallOrder(), curve.Neg1(chaintest.SmallOrder())}[residue], "the share should show dk mod 3")
		if _, err := pvss.Decrypt(dk, r, curve.Gen1); err == nil {
			t.Error("the key touched a point outside G1")
		}
	}
}

func TestAWrongDegreeWouldGiveTwoValues(t *testing.T) {
	for _, n := range []int{4, 6, 13, 25} {
		w := newWorld(n)
		q := w.Threshold()
		s := w.share(q + 1).Sharing
		shares := w.decrypt(s)
		works(t, pvss.Interpolate(shares[:q]) != pvss.Interpolate(shares[n-q:]), "two quorums should disagree")
		if w.Check(s) == nil || w.Check(append(w.deal(2), s)...) == nil {
			t.Errorf("n = %d: the degree is not checked", n)
		}
	}
}

func TestOneBadShareWouldStopARound(t *testing.T) {
	w := newWorld(7)
	s := w.deal(1)[0]
	works(t, !pvss.Opens(w.open(withError(s, 0, curve.Gen1)), s.V), "honest members should fail to open")
	bad := []pvss.Sharing{{V: curve.Gen2, R: s.R, C: s.C}, {V: s.V, R: curve.Gen1, C: s.C}, {V: s.V, R: s.R, C: s.C[1:]}}
	for i := range w.Size() {
		bad = append(bad, withError(s, i, curve.Gen1))
	}
	for i, b := range bad {
		if w.Check(b) == nil || w.Check(s, b, s) == nil {
			t.Errorf("bad sharing %d is accepted", i)
		}
	}
}

func TestErrorsThatCancelWouldPassAPlainSum(t *testing.T) {
	w := newWorld(7)
	set := w.deal(2)
	set[0], set[1] = withError(set[0], 3, curve.Gen1), withError(set[1], 3, curve.Neg1(curve.Gen1))
	rounds := mix(set, 2)
	works(t, w.Check(rounds[0]) == nil, "the sum should pass")
	works(t, !pvss.Opens(w.open(rounds[1]), rounds[1].V), "the second round should not open")
	if w.Check(set...) == nil {
		t.Error("errors in two dealings cancel")
	}
	if w.Check(withError(withError(w.deal(1)[0], 1, curve.Gen1), 2, curve.Neg1(curve.Gen1))) == nil {
		t.Error("errors in two shares cancel")
	}
}

func TestTheLastDealerWouldCancelTheOthers(t *testing.T) {
	w := newWorld(7)
	honest, chosen := w.deal(w.Threshold()-1), w.share(w.Threshold())
	var minusOne curve.Scalar
	last := plus(chosen.Sharing, *minusOne.SetInt64(-1), mix(honest, 1)[0])
	works(t, w.Check(last) == nil, "its shares should be valid")
	works(t, w.open(mix(append(honest, last), 1)[0]) == curve.Mul1(pvss.H, chosen.secret), "the round should be what it chose")
	if last.VerifyProof(context, w.prove(last, chosen.secret, chosen.r)) == nil {
		t.Error("a dealing made from others' is accepted")
	}
}

func TestSteeringRWouldOpenTheNextRoundEarly(t *testing.T) {
	w := newWorld(7)
	q := w.Threshold()
	// R₁ − R₀ = Σ k·R_k. The last dealer makes that zero, from public data alone.
	honest, own := w.deal(q-1), w.share(q)
	steered := own.Sharing
	for i, key := range w.keys {
		steered.C[i] = curve.Sub1(steered.C[i], curve.Mul1(key.EK, own.r))
	}
	steered.R = curve.G1{}
	for k, s := range honest {
		factor, by := fr.NewElement(uint64(k)), fr.NewElement(uint64(q-1))
		steered = plus(steered, *factor.Div(&factor, &by).Neg(&factor), s)
	}
	rounds := mix(append(honest, steered), 2)
	early := w.decrypt(rounds[0])
	for i := range early {
		early[i].S = curve.Sub1(rounds[1].C[i], curve.Sub1(rounds[0].C[i], early[i].S))
	}
	works(t, w.Check(steered) == nil, "its shares should be valid")
	works(t, pvss.Opens(pvss.Interpolate(early), rounds[1].V), "the first round's shares should open the second")
	if steered.VerifyProof(context, w.prove(steered, own.secret, own.r)) == nil {
		t.Error("the steered dealing is accepted")
	}
}

// Only the proof's second half stops this one: the dealer does know its p(0).
func TestADealerCouldReuseAnOpenedR(t *testing.T) {
	w := newWorld(7)
	old, own := w.deal(1)[0], w.share(w.Threshold())
	reused := pvss.Sharing{V: own.V, R: old.R}
	for i, share := range w.decrypt(old) {
		plain := curve.Sub1(own.C[i], curve.Mul1(w.keys[i].EK, own.r))
		reused.C = append(reused.C, curve.Add1(plain, curve.Sub1(old.C[i], share.S)))
	}
	works(t, w.Check(reused) == nil, "its shares should be valid")
	if reused.VerifyProof(context, w.prove(reused, own.secret, own.r)) == nil {
		t.Error("an R that its dealer does not know is accepted")
	}
}

// relation returns factors by which the earlier rounds sum to round last, as
// far as the given dealers' secrets go. It is nil if there are none.
func relation(dealers []int, last int) []curve.Scalar {
	rows := make([][]curve.Scalar, len(dealers))
	for a, k := range dealers {
		for j := range last + 1 {
			rows[a] = append(rows[a], weight(j, k))
		}
	}
	// No pivot is ever zero: every leading minor of these columns is positive.
	for c := range last {
		var inverse, product curve.Scalar
		inverse.Inverse(&rows[c][c])
		for j := range rows[c] {
			rows[c][j].Mul(&rows[c][j], &inverse)
		}
		for a := range rows {
			factor := rows[a][c]
			for j := 0; j <= last && a != c; j++ {
				rows[a][j].Sub(&rows[a][j], product.Mul(&factor, &rows[c][j]))
			}
		}
	}
	var factors []curve.Scalar
	for a, row := range rows {
		if a < last {
			factors = append(factors, row[last])
		} else if !row[last].IsZero() {
			return nil
		}
	}
	return factors
}

func Test52ColludersPredictTheLastRoundAnd51Cannot(t *testing.T) {
	const q, rounds, last = 81, 30, 29
	random := rand.New(rand.NewPCG(1, 1))
	for try := range 4 {
		secrets := make([]curve.G1, q)
		for k := range secrets {
			secrets[k] = curve.HashToG1("test", []byte{byte(try), byte(k)})
		}
		order := random.Perm(q) // the colluders may sit anywhere in the set
		if try == 0 {
			slices.Sort(order)
		}
		// predict takes the colluders' own part from the opened rounds, and extends the rest.
		opened, factors := pvss.Mix1(secrets, rounds), relation(order[:q-52], last)
		predict := func(colluders int) curve.G1 {
			own := make([]curve.G1, q)
			for _, k := range order[q-colluders:] {
				own[k] = secrets[k]
			}
			parts, rest := pvss.Mix1(own, rounds), make([]curve.G1, last)
			for j := range rest {
				rest[j] = curve.Sub1(opened[j], parts[j])
			}
			return curve.Add1(parts[last], curve.Combine(rest, factors))
		}
		works(t, predict(52) == opened[last], "52 should predict the last round")
		if predict(51) == opened[last] || relation(order[:q-51], last) != nil || relation(order[:q-39], last) != nil {
			t.Error("with 30 honest dealers, the last round still follows from the others")
		}
	}
}
