package curve_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func randomTerms(count int) ([]curve.G1, []curve.Scalar) {
	random, scalars := chaintest.Random(uint64(count)), make([]curve.Scalar, 2*count)
	for i := range scalars {
		scalars[i] = curve.RandomScalar(random)
	}
	return bls.BatchScalarMultiplicationG1(&curve.Gen1, scalars[:count]), scalars[count:]
}

func gnarkCombine(points []curve.G1, scalars []curve.Scalar) curve.G1 {
	return *chaintest.Must(new(curve.G1).MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1}))
}

func TestCombineAgreesWithGnark(t *testing.T) {
	for count := 1; count < 5000; count = 2*count + 1 { // every width
		points, scalars := randomTerms(count)
		edges := func(i int) {
			switch i % 7 {
			case 1: // the same bucket twice: doublings
				points[i], scalars[i] = points[i-1], scalars[i-1]
			case 3: // cancellations
				points[i], scalars[i] = curve.Neg1(points[i-1]), scalars[i-1]
			case 4:
				points[i] = curve.G1{}
			case 5:
				scalars[i].SetZero()
			case 6: // the largest scalar, which carries to the top
				scalars[i].SetInt64(-1)
			case 2: // the longest in either sign
				scalars[i].SetInt64(int64(i%2*2 - 1))
				scalars[i].Halve()
			}
		}
		for _, kind := range []string{"random", "edge"} {
			if got, want := curve.Combine(points, scalars), gnarkCombine(points, scalars); !got.Equal(&want) {
				t.Errorf("%d %s terms differ", count, kind)
			}
			for i := range points {
				edges(i)
			}
		}
	}
}

func TestAllInG1FindsABadPointAnywhere(t *testing.T) {
	for _, count := range []int{2, 64, 65, 160, 161, 500} {
		points, _ := randomTerms(count)
		if !curve.AllInG1(points) || !curve.Jointly.AllInG1(points) {
			t.Errorf("%d good points were refused", count)
		}
		for _, at := range []int{0, count/2 - 1, count - 2} {
			bad := slices.Clone(points)
			bad[at] = curve.Add1(bad[at], chaintest.SmallOrder())
			one := curve.AllInG1(bad) || curve.Jointly.AllInG1(bad)
			bad[at+1] = curve.Sub1(bad[at+1], chaintest.SmallOrder())
			if one || curve.AllInG1(bad) || curve.Jointly.AllInG1(bad) {
				t.Errorf("of %d points, a bad one or a cancelling pair at %d passed", count, at)
			}
		}
	}
}

func BenchmarkBatches(b *testing.B) {
	for _, count := range []int{81, 3600, 9720} {
		points, scalars := randomTerms(count)
		for name, work := range map[string]func(){
			"combine/ours":   func() { curve.Combine(points, scalars) },
			"combine/gnark":  func() { gnarkCombine(points, scalars) },
			"subgroup/ours":  func() { curve.AllInG1(points) },
			"subgroup/gnark": func() { bls.IsInSubGroupBatchG1(points) },
		} {
			b.Run(fmt.Sprint(name, "/", count), func(b *testing.B) {
				for b.Loop() {
					work()
				}
			})
		}
	}
}
