package curve

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

func somePoints(count int) (ones, twos []byte) {
	random := rand.NewChaCha8([32]byte{})
	for range count {
		s := RandomScalar(random)
		ones, twos = AppendG1(ones, Mul1(Gen1, s)), AppendG2(twos, Mul2(Gen2, s))
	}
	return ones, twos
}

// A wrong guess would only cost time, so no other test would see it.
func TestGuessedPowersAreRight(t *testing.T) {
	random, xs := rand.NewChaCha8([32]byte{}), []fp.Element{{}, fp.One(), *new(fp.Element).SetInt64(-1)}
	for range 4000 { // of which a few come out above the modulus
		b := make([]byte, fp.Bytes)
		random.Read(b)
		xs = append(xs, *new(fp.Element).SetBytes(b))
	}
	want := slices.Clone(xs)
	powers(want)
	if guessPowers(xs); !slices.Equal(xs, want) {
		t.Error("they differ from gnark-crypto's")
	}
}

func oneByOne[P Point](encoded []byte, size int, decompress func([]byte) (P, error)) (points []P) {
	for b := range slices.Chunk(encoded, size) {
		p, err := decompress(b)
		if err != nil {
			break
		}
		points = append(points, p)
	}
	return points
}

func FuzzManyPointsAreReadAsEachIsWhateverTheGuess(f *testing.F) {
	ones, twos := somePoints(7)
	random := rand.New(rand.NewPCG(1, 2))
	for _, encoded := range [][]byte{ones, twos} {
		f.Add(encoded)
		for range 40 {
			spoiled := slices.Clone(encoded)
			spoiled[random.IntN(len(encoded)/G1Size)*G1Size+random.IntN(2)] ^= 1 << random.IntN(8)
			f.Add(spoiled)
		}
	}
	for flags := range byte(8) {
		f.Add(append([]byte{flags << 5}, make([]byte, G2Size-1)...))
	}
	zeros, idle := func(xs []fp.Element) { clear(xs) }, func([]fp.Element) {}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		want1, want2 := oneByOne(encoded, G1Size, Decompress), oneByOne(encoded, G2Size, DecompressG2)
		for i, guess := range []func([]fp.Element){guessPowers, zeros, idle} {
			if !slices.Equal(decompressMany(encoded, guess), want1) || !slices.Equal(decompressManyG2(encoded, guess), want2) {
				t.Errorf("with guess %d they differ", i)
			}
		}
	})
}

func BenchmarkDecompress256(b *testing.B) {
	ones, twos := somePoints(256)
	for name, read := range map[string]func(){
		"G1/each": func() { oneByOne(ones, G1Size, Decompress) }, "G1/many": func() { DecompressMany(ones) },
		"G2/each": func() { oneByOne(twos, G2Size, DecompressG2) }, "G2/many": func() { DecompressManyG2(twos) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
