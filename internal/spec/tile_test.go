package spec_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func verifyTile(c *spec.Chain, data []byte) ([]*spec.Round, error) {
	t, err := c.ParseTile(data)
	if err != nil {
		return nil, err
	}
	return c.CheckTile(t)
}

func lastValueOfTile(c *spec.Chain, v vector) (string, error) {
	rounds, err := verifyTile(c, chaintest.Must(hex.DecodeString(v.Input)))
	if err != nil {
		return "", err
	}
	return rounds[len(rounds)-1].Randomness.String(), nil
}

func (f fixture) spoiledTile(name string, change func(t *spec.Tile)) vector {
	t := f.Tile(0)
	change(t)
	return f.binary(name, invalid, t.Bytes())
}

// relink mends the hashes of a changed tile, and has only its last committee sign it.
func (f fixture) relink(t *spec.Tile) {
	var previous, pinned, running spec.Hash
	for i := range t.Blocks.Epochs {
		e := &t.Blocks.Epochs[i]
		if i%f.EpochsPerBlock == 0 {
			pinned = running
		}
		e.Header.Previous, e.Header.Certificates = previous, pinned
		previous, running = e.Header.Hash(), e.Certificate.Pin(running)
	}
	pin := &t.Blocks.NextHeader
	pin.Previous, pin.Certificates = previous, running
	t.Blocks.NextCertificate = f.Certify(*pin, chaintest.QuorumOf(f.Newest(), 0))
}

func tileVectors() []vector {
	f := n13()
	good, shifted := f.Tile(0).Bytes(), f.Tile(0)
	after := f.Seal(uint64(f.BlocksPerTile()) + 1)
	after.Epochs = slices.Concat(shifted.Blocks.Epochs[f.EpochsPerBlock:], after.Epochs)
	shifted.Blocks = *after
	for i := range shifted.Openings {
		shifted.Openings[i] = f.Open(f.RoundsThrough(1) + 1 + uint64(i)).Proof.Opening
	}
	add := func(o *spec.Opening, p curve.G1) {
		*o = spec.Opening(g1(curve.Add1(chaintest.Must(curve.ParseG1(o[:])), p)))
	}
	return []vector{
		f.binary("the second tile", valid, f.Tile(1).Bytes()),
		changing().binary("three handovers", valid, changing().Tile(0).Bytes()).knowing(3),
		changing().binary("a handover is not known", unknown, changing().Tile(0).Bytes()).knowing(2),
		f.binary("only some openings", malformed, good[:480]),
		f.binary("one byte long", malformed, append(bytes.Clone(good), 0)),
		f.binary("true blocks that do not start a tile", invalid, shifted.Bytes()),
		f.spoiledTile("two openings whose errors cancel in a sum", func(t *spec.Tile) {
			add(&t.Openings[70], curve.Gen1)
			add(&t.Openings[71], curve.Neg1(curve.Gen1))
		}),
		f.spoiledTile("the last opening plus a small-order point", func(t *spec.Tile) {
			add(&t.Openings[len(t.Openings)-1], chaintest.SmallOrder())
		}),
		f.spoiledTile("another epoch's V and openings", func(t *spec.Tile) {
			t.Blocks.Epochs[0].V = t.Blocks.Epochs[1].V
			copy(t.Openings, t.Openings[f.RoundsPerEpoch:][:f.RoundsPerEpoch])
		}),
		f.spoiledTile("a valid certificate that is not the pinned one", func(t *spec.Tile) {
			t.Blocks.Epochs[5].Certificate = f.Certify(t.Blocks.Epochs[5].Header, f.QuorumFrom(0))
		}),
		f.spoiledTile("evidence for another header", func(t *spec.Tile) {
			t.Blocks.NextCertificate = t.Blocks.Epochs[0].Certificate
		}),
		changing().spoiledTile("certified: the last committee rewrites an epoch of the first", func(t *spec.Tile) {
			t.Blocks.Epochs[0].Header.Shares[0] ^= 1
			changing().relink(t)
		}).knowing(3),
	}
}

func TestATileHoldsTheRoundsAndSealsThatAreServedAlone(t *testing.T) {
	odd := fixture{Network: chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 7})}
	for size, f := range map[int]fixture{120: changing(), 126: odd} {
		tile := f.Tile(0)
		rounds := chaintest.Must(verifyTile(f.Chain, tile.Bytes()))
		if len(rounds) != size || len(tile.Bytes()) > f.MaxTileSize() {
			t.Fatalf("it has %d rounds in %d bytes", len(rounds), len(tile.Bytes()))
		}
		for i, r := range rounds {
			if !bytes.Equal(r.JSON(), f.Open(uint64(i+1)).JSON()) {
				t.Errorf("round %d differs", i+1)
			}
		}
		for _, s := range f.Seals(tile) {
			if err := f.CheckSeal(s); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestABatchOfRoundsRefusesTheOneThatASingleCheckWould(t *testing.T) {
	f := n13()
	for _, bad := range slices.Concat(badOpenings(f), badCertificates(f), badHeaders(f)) {
		good, err := f.CheckRounds([]*spec.Round{f.Open(9), f.Open(1), bad.round, f.Open(2)})
		if want := f.CheckRound(bad.round); good != 2 || fmt.Sprint(err) != fmt.Sprint(want) {
			t.Errorf("%s: %d passed, and then %v; alone it gets %v", bad.name, good, err, want)
		}
	}
}

func FuzzParseTile(f *testing.F) {
	net := n13()
	good := net.Tile(0)
	f.Add(good.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		tile, err := net.ParseTile(bytes.Clone(data))
		if err != nil {
			class(t, err)
			return
		} else if !bytes.Equal(tile.Bytes(), data) {
			t.Fatal("a tile has a second encoding")
		}
		_, err = net.CheckTile(tile)
		if tile.Blocks.NextCertificate = good.Blocks.NextCertificate; err == nil && !bytes.Equal(tile.Bytes(), good.Bytes()) {
			t.Error("a false tile passed")
		}
	})
}

func BenchmarkTileAt120(b *testing.B) {
	net := chaintest.New(1, 120, spec.Params{})
	data := net.Tile(0).Bytes()
	for b.Loop() {
		chaintest.Must(verifyTile(net.AtGenesis(), data))
	}
	b.ReportMetric(float64(len(data)), "B/tile")
}

func FuzzParseIndex(f *testing.F) {
	params := n13().Params
	f.Add(spec.Index{FirstTile: 1, LastTile: 20, Handovers: 3}.JSON())
	f.Fuzz(func(t *testing.T, data []byte) {
		index, err := params.ParseIndex(data)
		if first, last := params.RoundsOf(index); err != nil {
			class(t, err)
		} else if !bytes.Equal(index.JSON(), data) || first > last {
			t.Fatalf("%q was taken for rounds %d to %d", data, first, last)
		}
	})
}
