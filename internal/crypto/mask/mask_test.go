package mask

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A world is a committee with everybody's part, and the first round of a sealed epoch.
type world struct {
	*Committee
	net       *chaintest.Network
	parts     [][]byte
	r         curve.G1
	v         curve.G2
	encrypted []curve.G1
	plain     []pvss.Share
}

func newWorld(n int) *world {
	net := chaintest.New(1, n, spec.Params{RoundsPerEpoch: 1})
	sealed, set := net.Epoch(0)
	scheme := net.Scheme()
	w := &world{net: net, r: chaintest.Must(scheme.ProvedR(0, set))[0], v: chaintest.Must(curve.ParseG2(sealed.V))}
	w.Committee = &Committee{
		ID: [32]byte{1}, Quorum: net.Quorum(), Dealers: scheme.Dealers,
		Certificate: net.SigningKeys().Members, EKHat: scheme.Committee.EKHat(),
	}
	for i, k := range net.Keys {
		c := chaintest.Must(scheme.Encrypted(set, i))[0]
		w.encrypted = append(w.encrypted, c)
		w.plain = append(w.plain, pvss.Share{Member: i, S: chaintest.Must(pvss.Decrypt(k.Decryption, w.r, c))})
	}
	w.deal()
	return w
}

func (w *world) deal() {
	w.parts = nil
	for i, k := range w.net.Keys {
		w.parts = append(w.parts, w.Deal(i, k.Dealing, k.MaskStream(w.ID)))
	}
}

func (w *world) all() (members []int) {
	for i := range w.Dealers {
		members = append(members, i)
	}
	return members
}

func (w *world) ledger(member int, dealers ...int) *Ledger {
	l := w.NewLedger(member, w.net.Keys[member].Certificate)
	for _, dealer := range dealers {
		l.Add(dealer, w.parts[dealer], nil)
	}
	return l
}

// early returns everybody's early share under the key of some dealers. base is given each member's key.
func (w *world) early(base func(*Key) curve.G1, dealers ...int) (key *Key, claims []Claim) {
	for i, s := range w.plain {
		key = w.ledger(i, dealers...).Key()
		claims = append(claims, Claim{pvss.Share{Member: i, S: key.Mask(s.S, base(key))}, w.encrypted[i]})
	}
	return key, claims
}

func (w *world) base(k *Key) curve.G1 { return k.Base(1, w.r) }

func never() {}

// spoiled returns a dealer's part, signed, with something added to one member's value.
func (w *world) spoiled(dealer, member int, by int64) []byte {
	body := slices.Clone(w.parts[dealer][:len(w.parts[dealer])-ed25519.SignatureSize])
	value := body[len(body)-(len(w.Dealers)-member)*curve.ScalarSize:][:curve.ScalarSize]
	var x curve.Scalar
	copy(value, x.SetBytes(value).Add(&x, new(curve.Scalar).SetInt64(by)).Marshal())
	return w.Sign(dealer, w.net.Keys[dealer].Dealing, body)
}

func TestAnyQEarlySharesAndTPlainOnesOpenARoundAndNoFewer(t *testing.T) {
	for _, n := range []int{4, 5, 6, 7, 12} {
		w, random := newWorld(n), rand.New(rand.NewPCG(uint64(n), 0))
		key, claims := w.early(w.base, w.all()...)
		for range 4 {
			random.Shuffle(n, func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
			var plain []pvss.Share
			for _, c := range slices.Backward(claims) {
				plain = append(plain, w.plain[c.Member])
			}
			masked, liars := key.Check(w.base(key), w.r, claims[:w.Quorum], never)
			picked := masked.Pick(plain)
			if liars != nil || len(picked) != 2*w.Quorum-n || !pvss.Opens(masked.Open(picked), w.v) {
				t.Fatalf("%d members: liars %v, and %d plain shares do not open", n, liars, len(picked))
			}
			if masked.Pick(picked[1:]) != nil || pvss.Opens(masked.Open(picked[1:]), w.v) {
				t.Errorf("%d members: one plain share fewer is enough", n)
			}
			if masked, _ := key.Check(w.base(key), w.r, claims[:w.Quorum-1], never); masked != nil {
				t.Errorf("%d members: one early share fewer is enough", n)
			}
		}
	}
}

func TestLiarsAreFoundAndNobodyElseIs(t *testing.T) {
	w, random := newWorld(10), rand.New(rand.NewPCG(1, 0))
	key, truths := w.early(w.base, w.all()...)
	for count := range 6 {
		claims, order := slices.Clone(truths), random.Perm(10)
		for k, liar := range order[:count] { // two neighbours' lies cancel in a plain sum
			claims[liar].S = curve.Add1(claims[liar].S, []curve.G1{pvss.H, curve.Neg1(pvss.H)}[k%2])
		}
		for _, unseen := range order[count:][:3] {
			claims[unseen].S = curve.Add1(claims[unseen].S, chaintest.SmallOrder())
		}
		masked, liars := key.Check(w.base(key), w.r, claims, never)
		if !slices.Equal(liars, slices.Sorted(slices.Values(order[:count]))) || (masked != nil) != (count <= 3) {
			t.Fatalf("%v lied, and %v were found; masked: %v", order[:count], liars, masked != nil)
		}
		if masked != nil && !pvss.Opens(masked.Open(masked.Pick(w.plain)), w.v) {
			t.Errorf("with %d liars, and points of small order, the round does not open", count)
		}
	}
}

func TestCheatsAreConvictedEverywhere(t *testing.T) {
	w := newWorld(7)
	outside := slices.Clone(w.parts[6][:len(w.parts[6])-ed25519.SignatureSize])
	copy(outside[curve.G2Size+2*wideG2Size:], new(chaintest.OutsideG2()).Marshal()) // a term that member 0 does not use
	without := w.ledger(1, 0, 1, 2, 3, 4, 5).Key().ID
	for name, parts := range map[string][][]byte{
		"a wrong value":      {w.spoiled(6, 0, 1)},
		"two parts":          {w.parts[6], w.spoiled(6, 5, 1)},
		"a point outside G2": {w.Sign(6, w.net.Keys[6].Dealing, outside)},
	} {
		victim := w.ledger(0, 5, 4, 3, 2, 1, 0)
		for _, part := range parts {
			if !victim.Add(6, part, nil) {
				t.Fatalf("%s: the part is no news", name)
			}
		}
		if victim.Key().ID != without {
			t.Errorf("%s: the victim keeps the part", name)
		}
		part, proof := victim.Entry(6)
		for _, other := range []*Ledger{w.ledger(1, w.all()...), w.ledger(1, 0, 1, 2, 3, 4, 5)} {
			if !slices.Equal(News(victim.Summary(0), other.Summary(0)), []int{6}) || !other.Add(6, part, proof) ||
				other.Key().ID != without || other.Add(6, w.parts[6], nil) {
				t.Errorf("%s: the conviction does not spread, or does not last", name)
			}
		}
		for dealer := range 6 {
			if _, proof := victim.Entry(dealer); proof != nil {
				t.Errorf("%s: the victim gives away its pad of honest dealer %d", name, dealer)
			}
		}
	}
}

// The sum is all that counts, so errors that cancel do no harm, until one of their dealers is convicted.
func TestErrorsThatCancelAreFoundWhenTheyCeaseTo(t *testing.T) {
	w := newWorld(7)
	l := w.ledger(0, 0, 1, 2, 3, 4)
	want := l.Key().ID
	l.Add(5, w.spoiled(5, 0, 1), nil)
	l.Add(6, w.spoiled(6, 0, -1), nil)
	if key := l.Key(); key.ID == want || key.secret.Public2() != key.public[0] {
		t.Error("the sum was refused, or is wrong")
	}
	if l.Add(6, w.parts[6], nil); l.Key().ID != want {
		t.Error("the other error is still in the key")
	}
}

func TestNobodyCanConvictAnHonestDealer(t *testing.T) {
	w := newWorld(7)
	part := w.parts[1]
	digest := curve.Hash("mask-body", part[:len(part)-ed25519.SignatureSize])
	accusation := func(member uint16, signer, dealer int) []byte {
		return curve.AppendG1(binary.BigEndian.AppendUint16(nil, member), w.net.Keys[signer].Certificate.Sign("mask-pad", w.name(dealer)))
	}
	for name, proof := range map[string][]byte{
		"a true pad": accusation(6, 6, 1), "another's pad": accusation(5, 6, 1), "another part's pad": accusation(6, 6, 2),
		"no member": accusation(7, 6, 1), "the same part": slices.Concat(digest[:], part[len(part)-ed25519.SignatureSize:]),
		"an unsigned part": make([]byte, rivalSize), "noise": {1},
	} {
		if l := w.ledger(0, 0, 1); l.Add(1, part, proof) || l.Summary(0)[1] == convicted {
			t.Errorf("%s convicts", name)
		}
	}
	other := *w.Committee
	other.ID[0]++
	if l := w.ledger(0, 0, 1); l.Add(1, other.Deal(1, w.net.Keys[1].Dealing, chaintest.Random(1)), nil) || l.Add(1, w.parts[2], nil) {
		t.Error("a part of another committee or dealer was taken")
	}
	if again := w.Deal(1, w.net.Keys[1].Dealing, w.net.Keys[1].MaskStream(w.ID)); !bytes.Equal(again, part) {
		t.Error("a member that restarts would convict itself")
	}
}

// A thief of its signing key could otherwise leave a member with a key of colluders' parts alone.
func TestAMembersOwnPartStaysInItsKey(t *testing.T) {
	w := newWorld(4)
	l := w.ledger(0, 0, 3)
	want := l.Key().ID
	if !l.Add(0, w.spoiled(0, 1, 1), nil) || l.Key().ID != want {
		t.Error("the key has changed")
	}
}

// at interpolates some shares at a member's own point.
func at(shares []pvss.Share, member int) curve.G1 {
	var points []curve.G1
	var weights []curve.Scalar
	for _, s := range shares {
		weight := *new(curve.Scalar).SetOne()
		for _, o := range shares {
			if o.Member != s.Member {
				a, b := new(curve.Scalar).SetInt64(int64(member-o.Member)), new(curve.Scalar).SetInt64(int64(s.Member-o.Member))
				weight.Mul(&weight, a.Div(a, b))
			}
		}
		points, weights = append(points, s.S), append(weights, weight)
	}
	return curve.Combine(points, weights)
}

func sharesOf(claims []Claim, members ...int) (shares []pvss.Share) {
	for _, i := range members {
		shares = append(shares, claims[i].Share)
	}
	return shares
}

// Colluders 7 to 9 run the network, and so choose which parts each member holds: x1 + x2 + x3 = 2·x0.
// Each honest member sends one early share. Those open the round if, and only if, the base does not name the key.
func TestRelatedKeysLeakOnlyIfTheBaseDoesNotNameTheKey(t *testing.T) {
	w := newWorld(10)
	for named, base := range map[bool]func(*Key) curve.G1{true: w.base, false: func(*Key) curve.G1 { return w.base(&Key{}) }} {
		_, first := w.early(base, 0, 1, 2, 3, 4, 5, 6)
		heard := sharesOf(first, 0, 1, 2, 3, 7, 8, 9)
		guess := pvss.Interpolate(heard)
		for holder, dealers := range map[int][]int{4: {0, 1, 4, 2, 5}, 5: {2, 5, 3, 6}, 6: {0, 1, 4, 3, 6}} {
			_, other := w.early(base, dealers...)
			gaps := sharesOf(other, holder, 7, 8, 9)
			for i, s := range gaps {
				gaps[i].S = curve.Sub1(s.S, at(heard, s.Member))
			}
			guess = curve.Add1(guess, pvss.Interpolate(gaps))
		}
		if pvss.Opens(guess, w.v) == named {
			t.Errorf("with the key named (%v), the attack succeeds (%v)", named, !named)
		}
	}
}

// Colluders 6 and 7 record every early share, and lift the mask with their own plain shares.
func TestColludersLiftTheMaskOnlyIfItsThresholdIsF(t *testing.T) {
	for _, weakened := range []bool{false, true} {
		w := newWorld(8)
		if weakened {
			w.Quorum--
			w.deal()
		}
		_, claims := w.early(w.base, w.all()...)
		masks := sharesOf(claims, 6, 7)
		for i, s := range masks {
			masks[i].S = curve.Sub1(s.S, w.plain[s.Member].S)
		}
		guess := curve.Sub1(pvss.Interpolate(sharesOf(claims, w.all()...)), pvss.Interpolate(masks))
		if pvss.Opens(guess, w.v) != weakened {
			t.Errorf("at a threshold of %d, the attack succeeds: %v", w.Threshold(), !weakened)
		}
	}
}

func TestEveryRoundAndEverySetHasABaseOfItsOwn(t *testing.T) {
	if k := new(Key); k.Base(1, pvss.H) == k.Base(2, pvss.H) || k.Base(1, pvss.H) == k.Base(1, curve.Gen1) {
		t.Error("a mask is used twice")
	}
}

// FuzzPart has a dealer sign anything. The member must end with a working key, and must have kept the honest part.
func FuzzPart(f *testing.F) {
	w := newWorld(4)
	honest := w.parts[3][:len(w.parts[3])-ed25519.SignatureSize]
	accusation := curve.AppendG1([]byte{0, 2}, w.net.Keys[2].Certificate.Sign("mask-pad", w.name(3)))
	f.Add(honest, []byte{})
	f.Add(honest, make([]byte, rivalSize))
	f.Add(w.spoiled(3, 0, 1)[:len(honest)], []byte{})
	f.Add(w.spoiled(3, 2, 1)[:len(honest)], accusation)
	f.Fuzz(func(t *testing.T, body, proof []byte) {
		l := w.ledger(0, 0, 1)
		if l.Add(1, w.parts[1], proof) || l.Add(2, body, proof) {
			t.Fatal("an honest dealer was convicted, or a part was forged")
		}
		l.Add(3, w.Sign(3, w.net.Keys[3].Dealing, body), proof)
		if key := l.Key(); key == nil || key.secret.Public2() != key.public[0] || !l.counts(1) {
			t.Fatal("the key is spoiled")
		}
		if part, proof := l.Entry(3); proof != nil && !w.ledger(1, 1).Add(3, part, proof) {
			t.Fatal("another member refuses the conviction")
		}
	})
}

func FuzzWideG2HasOneEncoding(f *testing.F) {
	f.Add(curve.Gen2.Marshal())
	f.Add(new(chaintest.OutsideG2()).Marshal())
	f.Add(new(curve.G2).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := curve.ParseWideG2(data); err == nil && (!bytes.Equal(p.Marshal(), data) || p.IsInfinity()) {
			t.Errorf("%x is a second encoding", data)
		}
	})
}

func BenchmarkCosts(b *testing.B) {
	for _, n := range []int{7, 120, 300} {
		b.Run(fmt.Sprint(n), func(b *testing.B) { benchmarkCosts(b, newWorld(n)) })
	}
}

func benchmarkCosts(b *testing.B, w *world) {
	// One dealer's part gives a key that costs as much to use as any other.
	key, claims := w.early(w.base, 0)
	full, base := w.ledger(0, w.all()...), w.base(key)
	full.Unpad()
	masked, _ := key.Check(base, w.r, claims, never)
	lying := func(count int) []Claim {
		lies := slices.Clone(claims)
		for k := range count {
			lies[3*k].S = pvss.H
		}
		return lies
	}
	some := func(count int) (shares []pvss.Share) {
		for _, i := range rand.Perm(len(w.plain))[:count] {
			shares = append(shares, w.plain[i])
		}
		return shares
	}
	for _, c := range []struct {
		name string
		work func()
	}{
		{"deal", func() { w.Deal(0, w.net.Keys[0].Dealing, chaintest.Random(1)) }},
		{"take-all-parts", func() { w.ledger(0, w.all()...).Unpad() }},
		{"sum", func() { full.Key() }},
		{"mask", func() { key.Mask(w.plain[0].S, w.base(key)) }},
		{"check", func() {
			for _, c := range w.encrypted {
				chaintest.Must(curve.Decompress(curve.AppendG1(nil, c)))
			}
			key.Check(w.base(key), w.r, claims, never)
		}},
		{"one-liar", func() { key.Check(base, w.r, lying(1), never) }},
		{"f-liars", func() { key.Check(base, w.r, lying(len(claims)-w.Quorum), never) }},
		{"open", func() { pvss.Opens(masked.Open(some(w.Threshold())), w.v) }},
		{"open-plainly", func() { pvss.Opens(pvss.Interpolate(some(w.Quorum)), w.v) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.work()
			}
		})
	}
}
