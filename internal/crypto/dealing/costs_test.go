package dealing_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// BenchmarkCosts times each step of an epoch. The largest committee takes minutes, so name a size: -bench Costs/300.
func BenchmarkCosts(b *testing.B) {
	for _, n := range []int{120, 300, 1000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			benchmarkCosts(b, chaintest.New(1, n, spec.Params{Form: spec.FormMixed, RoundsPerEpoch: min(128, n/4)}))
		})
	}
}

func benchmarkCosts(b *testing.B, net *chaintest.Network) {
	s, dealings, random := net.Scheme(), dealAll(net), chaintest.Random(0)
	n, q := s.Committee.Size(), s.Committee.Threshold()
	// time runs a step, given what sets it up.
	time := func(name string, setUp func() (step func())) {
		b.Run(name, func(b *testing.B) {
			for step := setUp(); b.Loop(); {
				step()
			}
		})
	}
	var made *dealing.Set
	makeFrom := func(dealings [][]byte) {
		made, _ = s.Choose(epoch, dealings)
		chaintest.Must(s.V(*made))
	}
	set := func() dealing.Set {
		if made == nil {
			makeFrom(dealings)
		}
		return *made
	}
	firstRound := sync.OnceValue(func() (shares []pvss.Share) {
		r, row := chaintest.Must(s.R(set()))[0], chaintest.Must(curve.DecompressAll(set().Shares[:s.RowSize()], nil))
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(n)[:q] {
			shares = append(shares, pvss.Share{Member: i, S: chaintest.Must(pvss.Decrypt(net.Keys[i].Decryption, r, row[i]))})
		}
		return shares
	})
	sharing, proof := s.Committee.Deal(s.Context(epoch, 0), random)
	sharing.C[0] = curve.Gen1
	spoiled := slices.Concat([][]byte{s.Sign(epoch, 0, net.Keys[0].Dealing, sharing, proof)}, dealings[1:])
	if s.Committee.Check(chaintest.Must(s.Parse(epoch, spoiled[0]))) == nil { // which also builds the tables
		b.Fatal("a wrong share passed")
	}

	time("Deal", func() func() { return func() { s.Deal(epoch, 0, net.Keys[0].Dealing, random) } })
	time("MakeWithACheat", func() func() { return func() { makeFrom(spoiled) } })
	time("Make", func() func() { return func() { makeFrom(dealings) } })
	time("Check", func() func() {
		set := set()
		return func() { chaintest.Must(s.Verify(epoch, set)) }
	})
	time("Decrypt", func() func() {
		set := set()
		chaintest.Must(s.Verify(epoch, set))
		return func() {
			own := chaintest.Must(s.Encrypted(set, 0))
			for j, r := range chaintest.Must(s.ProvedR(epoch, set)) {
				chaintest.Must(pvss.Decrypt(net.Keys[0].Decryption, r, own[j]))
			}
		}
	})
	time("Open", func() func() {
		shares := firstRound()
		v := pvss.NewVerifier(chaintest.Must(curve.ParseG2(chaintest.Must(s.V(set()))[:curve.G2Size])))
		return func() {
			if !v.Opens(pvss.Interpolate(shares)) {
				b.Error("the round did not open")
			}
		}
	})
}
