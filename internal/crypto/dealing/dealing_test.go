package dealing_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

const epoch = 5

var forms = []string{spec.FormRaw, spec.FormMixed}

func network(n, rounds int) *chaintest.Network {
	return chaintest.New(1, n, spec.Params{RoundsPerEpoch: rounds, Form: spec.FormRaw})
}

func dealAll(net *chaintest.Network) (dealings [][]byte) {
	for i, k := range net.Keys {
		dealings = append(dealings, net.Scheme().Deal(epoch, i, k.Dealing, chaintest.Random(uint64(i))))
	}
	return dealings
}

func dealers(set *dealing.Set) (members []int) {
	for c := range slices.Chunk(set.Commitments, dealing.CommitmentSize) {
		members = append(members, dealing.Dealer(c))
	}
	return members
}

// The other chain has the same members and keys, as a test network might.
func TestAReplayedDealingIsRefused(t *testing.T) {
	net := network(4, 1)
	here, there := net.Scheme(), chaintest.New(1, 4, spec.Params{PeriodMS: 3000}).Scheme()
	original := dealAll(net)[0]
	sharing := chaintest.Must(here.Parse(epoch, original))
	if there.Committee.Check(sharing) != nil {
		t.Fatal("the attack is broken: the shares should be valid on both chains")
	}
	_, proof := here.Committee.Deal(here.Context(epoch, 0), chaintest.Random(0))
	if !bytes.Equal(here.Sign(epoch, 0, net.Keys[0].Dealing, sharing, proof), original) {
		t.Fatal("the attack is broken: this should be the dealing's own proof")
	}
	for _, replay := range []struct {
		name    string
		scheme  *dealing.Scheme
		epoch   uint64
		dealing []byte
	}{
		{"in another epoch", here, epoch + 1, original},
		{"on another chain", there, epoch, original},
		{"signed again for another epoch", here, epoch + 1, here.Sign(epoch+1, 0, net.Keys[0].Dealing, sharing, proof)},
		{"signed again for another chain", there, epoch, there.Sign(epoch, 0, net.Keys[0].Dealing, sharing, proof)},
		{"signed by another dealer", here, epoch, here.Sign(epoch, 1, net.Keys[1].Dealing, sharing, proof)},
		{"signed with another's key", here, epoch, here.Sign(epoch, 0, net.Keys[1].Dealing, sharing, proof)},
	} {
		if _, err := replay.scheme.Parse(replay.epoch, replay.dealing); err == nil {
			t.Errorf("accepted %s", replay.name)
		}
	}
}

func TestChooseNamesAndSkipsBadDealers(t *testing.T) {
	net := network(10, 2)
	s, dealings := net.Scheme(), dealAll(net)
	spoil := func(i int, e curve.G1) {
		sharing, proof := s.Committee.Deal(s.Context(epoch, i), chaintest.Random(uint64(i)))
		sharing.C[0] = curve.Add1(sharing.C[0], e)
		dealings[i] = s.Sign(epoch, i, net.Keys[i].Dealing, sharing, proof)
	}
	spoil(8, curve.Gen1)
	spoil(2, chaintest.SmallOrder()) // among the replacements
	dealings[5][dealing.CommitmentSize-1] ^= 1
	slices.Reverse(dealings)

	set, invalid := s.Choose(epoch, dealings)
	if slices.Sort(invalid); set == nil || !slices.Equal(invalid, []int{2, 5, 8}) || !slices.Equal(dealers(set), []int{0, 1, 3, 4, 6, 7, 9}) {
		t.Fatalf("invalid: %v; a set: %v", invalid, set != nil)
	}
	if _, err := s.Verify(epoch, *set); err != nil {
		t.Error(err)
	}
	if set, _ := s.Choose(epoch, dealings[1:]); set != nil {
		t.Error("a set was made of too few good dealings")
	}
}

func TestAChooserChecksAGoodDealingOnce(t *testing.T) {
	net := network(4, 1)
	dealings, chooser := dealAll(net), net.Scheme().NewChooser(epoch)
	dealings[0][dealing.CommitmentSize-1] ^= 1
	if set, invalid := chooser.Choose(dealings[:3]); set != nil || !slices.Equal(invalid, []int{0}) {
		t.Fatalf("invalid: %v; a set: %v", invalid, set != nil)
	}
	// Were it to look at dealer 1 again, it would find this.
	set, _ := chooser.Choose([][]byte{dealings[1][:2], dealings[2], dealings[3]})
	if set == nil {
		t.Fatal("it checked a dealing again")
	}
	if _, err := net.Scheme().Verify(epoch, *set); err != nil {
		t.Error(err)
	}
}

func TestAVerifierTrustsOnlyTheVeryBytesThatItHasChecked(t *testing.T) {
	net := network(4, 1)
	set, _ := net.Scheme().Choose(epoch, dealAll(net))
	verifier := net.Scheme().NewVerifier(epoch)
	first := chaintest.Must(verifier.Verify(*set))
	for at := range dealing.CommitmentSize {
		set.Commitments[at] ^= 1
		if _, err := verifier.Verify(*set); err == nil {
			t.Fatalf("byte %d can change", at)
		}
		set.Commitments[at] ^= 1
	}
	if again := chaintest.Must(verifier.Verify(*set)); !bytes.Equal(first, again) {
		t.Error("the same set gave another V")
	}
}

func TestEveryRoundOfASetOpens(t *testing.T) {
	for i, size := range slices.Repeat([][2]int{{4, 1}, {4, 2}, {5, 3}, {7, 3}}, 2) {
		net := chaintest.New(1, size[0], spec.Params{RoundsPerEpoch: size[1], Form: forms[i/4]})
		s := net.Scheme()
		set, _ := s.Choose(epoch, dealAll(net))
		v := chaintest.Must(s.Verify(epoch, *set))
		if !bytes.Equal(v, chaintest.Must(s.V(*set))) || !bytes.Equal(v, chaintest.Must(s.VerifyCommitments(epoch, set.Commitments))) {
			t.Fatalf("%v: the three ways to V disagree", size)
		}
		for j, r := range chaintest.Must(s.R(*set)) {
			var shares []pvss.Share
			for _, i := range net.QuorumFrom(j) {
				c := chaintest.Must(s.Encrypted(*set, i))[j]
				shares = append(shares, pvss.Share{Member: i, S: chaintest.Must(pvss.Decrypt(net.Keys[i].Decryption, r, c))})
			}
			if !pvss.Opens(pvss.Interpolate(shares), chaintest.Must(curve.ParseG2(v[j*curve.G2Size:][:curve.G2Size]))) {
				t.Errorf("%v: round %d does not open", size, j)
			}
		}
	}
}

func TestEveryByteOfADealingIsChecked(t *testing.T) {
	net := network(4, 1)
	d := dealAll(net)[0]
	for at := range d {
		d[at] ^= 1
		if _, err := net.Scheme().Parse(epoch, d); err == nil {
			t.Errorf("byte %d can change", at)
		}
		d[at] ^= 1
	}
}

func FuzzParse(f *testing.F) {
	net := network(4, 1)
	good := dealAll(net)[0]
	f.Add(good)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := net.Scheme().Parse(epoch, b); (err == nil) != bytes.Equal(b, good) {
			t.Errorf("a forgery or a second encoding, or the dealing is refused: %v", err)
		}
	})
}

// A dealer signs whatever it likes, so here the fuzzer gets past the signature.
func FuzzSignedDealing(f *testing.F) {
	const atRowHash, atSignature = 242, 274
	net := network(4, 1)
	s, dealings := net.Scheme(), dealAll(net)
	f.Add(dealings[0])
	f.Fuzz(func(t *testing.T, b []byte) {
		d := make([]byte, s.Size())
		copy(d[2:], b[min(2, len(b)):])
		rowHash := curve.Hash("row", d[dealing.CommitmentSize:])
		copy(d[atRowHash:], rowHash[:])
		message := curve.Hash("dealing", s.Context(epoch, 0), d[2:atSignature])
		copy(d[atSignature:], ed25519.Sign(net.Keys[0].Dealing, message[:]))
		if set, _ := s.Choose(epoch, [][]byte{d, dealings[1], dealings[2]}); (set != nil) != bytes.Equal(d, dealings[0]) {
			t.Error("a changed dealing is accepted, or the original refused")
		}
	})
}

func FuzzVerify(f *testing.F) {
	net := network(4, 2)
	s := net.Scheme()
	good, _ := s.Choose(epoch, dealAll(net))
	f.Add(good.Commitments, good.Shares)
	f.Add(good.Commitments, good.Shares[1:])
	f.Add(good.Commitments[1:], good.Shares)
	f.Fuzz(func(t *testing.T, commitments, shares []byte) {
		set := dealing.Set{Commitments: commitments, Shares: shares}
		_, err := s.Verify(epoch, set)
		if _, asReader := s.VerifyAsReader(epoch, set); (asReader == nil) != (err == nil) {
			t.Errorf("a member says %v, and a reader %v", err, asReader)
		}
		if (err == nil) != (bytes.Equal(commitments, good.Commitments) && bytes.Equal(shares, good.Shares)) {
			t.Errorf("a forgery or a second encoding, or the set is refused: %v", err)
		}
	})
}

// Each of these happens once an epoch of 30 rounds.
func BenchmarkAt120(b *testing.B) {
	for _, form := range forms {
		b.Run(form, func(b *testing.B) { benchmarkEpoch(b, chaintest.New(1, 120, spec.Params{Form: form})) })
	}
}

func benchmarkEpoch(b *testing.B, net *chaintest.Network) {
	s, dealings, random := net.Scheme(), dealAll(net), chaintest.Random(0)
	set, _ := s.Choose(epoch, dealings)
	spoiled, verifier := slices.Clone(dealings), s.NewVerifier(epoch)
	for i := range spec.Faults(120) {
		sharing, proof := s.Committee.Deal(s.Context(epoch, i), random)
		sharing.C[0] = curve.Gen1
		spoiled[i] = s.Sign(epoch, i, net.Keys[i].Dealing, sharing, proof)
	}
	for _, bench := range []struct {
		name string
		run  func()
	}{
		{"Deal", func() { s.Deal(epoch, 0, net.Keys[0].Dealing, random) }},
		{"Choose", func() { s.Choose(epoch, dealings) }},
		{"ChooseAmongCheats", func() { s.Choose(epoch, spoiled) }},
		{"Verify", func() { chaintest.Must(s.Verify(epoch, *set)) }},
		{"VerifyWithoutHints", func() { chaintest.Must(s.Verify(epoch, dealing.Set{Commitments: set.Commitments, Shares: set.Shares})) }},
		{"VerifyAgain", func() { chaintest.Must(verifier.Verify(*set)) }},
		{"VerifyCommitments", func() { chaintest.Must(s.VerifyCommitments(epoch, set.Commitments)) }},
		{"OwnColumn", func() { chaintest.Must(s.R(*set)); chaintest.Must(s.Encrypted(*set, 0)) }},
	} {
		b.Run(bench.name, func(b *testing.B) {
			for b.Loop() {
				bench.run()
			}
		})
	}
}

func TestACommitmentOutsideItsGroupIsRefusedAndSpoilsNoOther(t *testing.T) {
	net := network(7, 1)
	s, dealings := net.Scheme(), dealAll(net)
	sharing, proof := s.Committee.Deal(s.Context(epoch, 2), chaintest.Random(2))
	sharing.R = curve.Add1(sharing.R, chaintest.SmallOrder())
	dealings[2] = s.Sign(epoch, 2, net.Keys[2].Dealing, sharing, proof)
	if _, err := s.Parse(epoch, dealings[2]); !errors.Is(err, curve.ErrPoint) {
		t.Errorf("the dealing gave %v", err)
	}
	if set, invalid := s.Choose(epoch, dealings); set == nil || !slices.Equal(invalid, []int{2}) {
		t.Errorf("the invalid dealers are %v", invalid)
	}
}
