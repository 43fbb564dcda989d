package spec_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestEveryLevelVerifiesForEveryShapeOfTree(t *testing.T) {
	for rounds := 1; rounds <= 5; rounds++ {
		net := chaintest.New(1, 9, spec.Params{RoundsPerEpoch: rounds, EpochsPerBlock: 1})
		c := chaintest.Must(spec.ParseInfo(net.Info()))
		e, set := net.Epoch(1)
		for number := c.FirstRound(1); number < c.FirstRound(2); number++ {
			r := net.Open(number)
			if !reflect.DeepEqual(chaintest.Must(c.VerifyRound(r.JSON())), r) || !reflect.DeepEqual(chaintest.Must(c.ParseRound(r.Bytes())), r) {
				t.Errorf("B = %d: round %d changes on its way through an encoding", rounds, number)
			}
		}
		chaintest.Must(c.VerifyTranscript(c.Transcript(net.Open(c.FirstRound(1)), set.Commitments).JSON()))
		chaintest.Must(c.VerifyShares(e.Header, c.SharesJSON(net.Shares(1))))
		chaintest.Must(c.VerifySeal(net.Seal(2).JSON()))
	}
}

// Two colluders, one in the certificate and one not, need nobody's help.
func TestASwappedCertificateIsValidButNotPinned(t *testing.T) {
	f := n7()
	seal := f.Seal(1)
	e := &seal.Epochs[0] // signed by members 1 to 5
	sign := func(i int) curve.G1 { return f.Keys[i].Certificate.Sign(spec.CertificateTag, e.Header.Bytes()) }
	aggregate := chaintest.Must(curve.ParseG1(e.Certificate[1:]))
	e.Certificate = f.Committee(0).NewCertificate([]int{2, 3, 4, 5, 6}, g1(curve.Add1(curve.Sub1(aggregate, sign(1)), sign(6))))

	pinned := f.Open(1)
	swapped, err := f.VerifyRound(f.Round(*e, 1, pinned.Proof.Opening).JSON())
	if err != nil || bytes.Equal(swapped.JSON(), pinned.JSON()) {
		t.Fatalf("the attack is broken: there should be two valid forms of one round: %v", err)
	}
	if swapped.Randomness != pinned.Randomness {
		t.Error("the certificate changes the value")
	}
	if !errors.Is(f.CheckSeal(seal), spec.ErrInvalid) {
		t.Error("a mirror would store the swapped certificate")
	}
}

// Without proofs of possession, one member could sign for a whole quorum.
func TestARogueCertificateKeyWouldForgeAQuorum(t *testing.T) {
	f := n4()
	first, second, rogue := f.Keys[1].Certificate.Public2(), f.Keys[2].Certificate.Public2(), f.Keys[3].Certificate.Public2()
	rogue.Sub(&rogue, &first).Sub(&rogue, &second)
	var sum curve.G2
	sum.Add(&first, &second).Add(&sum, &rogue)
	if !curve.Signed(sum, curve.HashToG1(spec.CertificateTag, nil), f.Keys[3].Certificate.Sign(spec.CertificateTag, nil)) {
		t.Fatal("the attack is broken: one signature should pass for three")
	}
	if _, err := spec.ParseInfo(reproved(func(m *spec.Member) { m.CertificateKey = g2(rogue) })); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("the rogue key is not refused as invalid: %v", err)
	}
}

// The chain has seen the good round, so this also tests what it remembers.
func TestEveryByteOfARoundIsChecked(t *testing.T) {
	f := n13()
	good := f.Open(5).Bytes()
	var group sync.WaitGroup
	for part := range 2 {
		group.Go(func() {
			for at := part; at < len(good); at += 2 {
				if f.CheckRound(chaintest.Must(f.ParseRound(flip(good, at)))) == nil {
					t.Errorf("byte %d can change", at)
				}
			}
		})
		if err := f.CheckRound(chaintest.Must(f.ParseRound(good))); err != nil {
			t.Error(err)
		}
	}
	group.Wait()
}

func TestPartsOfTheWrongLengthAreMalformed(t *testing.T) {
	f := n13()
	e, _ := f.Epoch(0)
	_, err := f.ParseEpoch(e.Bytes()[2:])
	// One byte less is an epoch's length in a smaller committee, so only the check can refuse it.
	whole := e.Bytes()
	short, errShort := f.ParseEpoch(whole[:len(whole)-1])
	if errShort == nil {
		errShort = f.CheckCertificate(short.Header, short.Certificate)
	}
	for _, err := range []error{err, errShort, f.CheckCertificate(e.Header, e.Certificate[:1])} {
		if !errors.Is(err, spec.ErrMalformed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestTheClock(t *testing.T) {
	p := spec.Params{StartMS: 1000, PeriodMS: 250}
	for _, round := range []uint64{1, 2, 1000, p.LastRound()} {
		if due := p.Due(round); p.RoundAt(due) != round || p.RoundAt(due.Add(-time.Nanosecond)) != round-1 {
			t.Errorf("round %d does not begin at %v", round, due)
		}
	}
	if p.RoundAt(time.Time{}) != 0 || p.Due(p.LastRound()).Year() != 9999 || !p.Due(1<<64-1).After(p.Due(p.LastRound())) {
		t.Error("the ends of time wrap around")
	}
}

// fuzz seeds a decoder with its vectors. Whatever the input, the decoder must
// refuse it under one class, or return the one encoding of what it read.
func fuzz(f *testing.F, file string, decode func(c *spec.Chain, data []byte) (encoding []byte, err error)) {
	c := readChain("n4")
	binary := file == "round-binary" || file == "seal-binary"
	for _, v := range readVectors(file) {
		if binary {
			f.Add(chaintest.Must(hex.DecodeString(v.Input)))
		} else if v.Chain == "n4" || v.Chain == "" && v.Expect != invalid {
			f.Add([]byte(v.Input))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoding, err := decode(c, bytes.Clone(data))
		if err != nil {
			class(t, err)
		} else if binary && !bytes.Equal(data, encoding) || !binary && !slices.Equal(tokens(data), tokens(encoding)) {
			t.Errorf("a second encoding of %q", encoding)
		}
	})
}

// tokens is what is left of JSON without white space, escapes and order.
func tokens(data []byte) (all []string) {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	for token, err := d.Token(); err == nil; token, err = d.Token() {
		all = append(all, fmt.Sprintf("%T %[1]v", token))
	}
	slices.Sort(all)
	return all
}

func encoded[T any](encode func(T) []byte) func(T, error) ([]byte, error) {
	return func(v T, err error) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		return encode(v), nil
	}
}

func FuzzParseInfo(f *testing.F) {
	fuzz(f, "genesis", func(_ *spec.Chain, b []byte) ([]byte, error) {
		return encoded((*spec.Chain).Info)(spec.ParseInfo(b))
	})
}

func FuzzVerifyRound(f *testing.F) {
	fuzz(f, "round", func(c *spec.Chain, b []byte) ([]byte, error) {
		return encoded((*spec.Round).JSON)(c.VerifyRound(b))
	})
}

func FuzzVerifyTranscript(f *testing.F) {
	fuzz(f, "transcript", func(c *spec.Chain, b []byte) ([]byte, error) {
		return encoded((*spec.Transcript).JSON)(c.VerifyTranscript(b))
	})
}

func FuzzVerifyShares(f *testing.F) {
	e, _ := n4().Epoch(1)
	fuzz(f, "shares", func(c *spec.Chain, b []byte) ([]byte, error) {
		return encoded(c.SharesJSON)(c.VerifyShares(e.Header, b))
	})
}

func FuzzVerifySeal(f *testing.F) {
	fuzz(f, "seal", func(c *spec.Chain, b []byte) ([]byte, error) { return encoded((*spec.Seal).JSON)(c.VerifySeal(b)) })
}

func FuzzParseRound(f *testing.F) {
	fuzz(f, "round-binary", func(c *spec.Chain, b []byte) ([]byte, error) {
		r, err := c.ParseRound(b)
		if err == nil && c.CheckRound(r) == nil && r.Randomness != n4().Open(r.Number).Randomness {
			panic("a round has a second value")
		}
		return encoded((*spec.Round).Bytes)(r, err)
	})
}

func FuzzParseSeal(f *testing.F) {
	fuzz(f, "seal-binary", func(c *spec.Chain, b []byte) ([]byte, error) {
		s, err := c.ParseSeal(b)
		if err != nil {
			return nil, err
		}
		if c.CheckSeal(s) == nil && !reflect.DeepEqual(s.Epochs, n4().Seal(c.HeightOf(s.Epochs[0].Header.Epoch)).Epochs) {
			panic("a block has a second seal")
		}
		return s.Bytes(), nil
	})
}

func BenchmarkAt120(b *testing.B) {
	net := chaintest.New(1, 120, spec.Params{})
	r := net.Open(1)
	e, set := net.Epoch(0)
	info, round, transcript := net.Info(), r.JSON(), net.Transcript(r, set.Commitments).JSON()
	shares := net.SharesJSON(net.Shares(0))
	// A chain remembers one certificate an epoch, so two in turn are always new.
	turns := [][]byte{round, net.Round(spec.Epoch{Header: e.Header, Certificate: net.Certify(e.Header, net.QuorumFrom(9)), V: e.V}, 1, r.Proof.Opening).JSON()}
	for _, bench := range []struct {
		name string
		run  func()
	}{
		{"ParseInfo", func() { chaintest.Must(spec.ParseInfo(info)) }},
		{"FirstRoundOfAnEpoch", func() { slices.Reverse(turns); chaintest.Must(net.VerifyRound(turns[0])) }},
		{"LaterRound", func() { chaintest.Must(net.VerifyRound(round)) }},
		{"Transcript", func() { chaintest.Must(net.VerifyTranscript(transcript)) }},
		{"Shares", func() { chaintest.Must(net.VerifyShares(e.Header, shares)) }},
	} {
		b.Run(bench.name, func(b *testing.B) {
			for b.Loop() {
				bench.run()
			}
		})
	}
}
