package mask

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Colluders see the honest shares first, so they can pick points that make a sum or a difference zero.
func TestPointsThatCancelBlameNobodyElseAndOpenNothingWrong(t *testing.T) {
	w := newWorld(7)
	key, truths := w.early(w.base, w.all()...)
	masked, _ := key.Check(w.base(key), w.r, truths, never)
	opening := masked.Open(masked.Pick(w.plain))
	for name, lie := range map[string]func(liar int) curve.G1{
		"its encrypted share":      func(liar int) curve.G1 { return w.encrypted[liar] },
		"its plain share":          func(liar int) curve.G1 { return w.plain[liar].S },
		"its early share":          func(liar int) curve.G1 { return truths[liar].S },
		"another's early share":    func(int) curve.G1 { return truths[2].S },
		"the negative of that":     func(int) curve.G1 { return curve.Neg1(truths[2].S) },
		"a point of small order":   func(int) curve.G1 { return chaintest.SmallOrder() },
		"a gap of small order":     func(liar int) curve.G1 { return curve.Add1(w.encrypted[liar], chaintest.SmallOrder()) },
		"a mask of small order":    func(liar int) curve.G1 { return curve.Add1(truths[liar].S, chaintest.SmallOrder()) },
		"a share with small order": func(liar int) curve.G1 { return curve.Add1(w.plain[liar].S, chaintest.SmallOrder()) },
	} {
		claims, plain := slices.Clone(truths), slices.Clone(w.plain)
		for liar := range 2 {
			claims[liar].S, plain[liar].S = lie(liar), lie(liar)
		}
		lied, liars := key.Check(w.base(key), w.r, claims, never)
		if slices.ContainsFunc(liars, func(member int) bool { return member >= 2 }) || lied == nil || lied.Open(lied.Pick(w.plain)) != opening {
			t.Errorf("%s as an early share: %v are blamed, or the round does not open", name, liars)
		}
		if s := masked.Open(masked.Pick(plain)); pvss.Opens(s, w.v) != (s == opening) {
			t.Errorf("%s as a plain share gives a second opening", name)
		}
	}
}

// A colluder passes off an honest part as its own, to have a victim publish what unpads the original.
func TestAConvictionOfACopiedPartUnpadsNothingHonest(t *testing.T) {
	w := newWorld(4)
	copied := w.Sign(3, w.net.Keys[3].Dealing, w.parts[1][:len(w.parts[1])-ed25519.SignatureSize])
	victim := w.ledger(0, 0, 1)
	victim.Add(3, copied, nil)
	victim.Key()
	_, proof := victim.Entry(3)
	if _, against := victim.Entry(1); len(proof) != accusationSize || against != nil {
		t.Fatal("the copy was kept, or the original was convicted")
	}
	if original := victim.entries[1]; original.unpad(0, chaintest.Must(curve.ParseG1(proof[2:]))) == *original.value {
		t.Error("the conviction gives away the victim's value of the honest part")
	}
}
