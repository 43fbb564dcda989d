package spec_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// reviewed has a handover after its second block.
var reviewed = sync.OnceValue(func() *chaintest.Network {
	n := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	n.Change(2, spec.Changes{Renewals: n.Renew(2, 1)})
	return n
})

// nudge adds to an encoded point.
func nudge(encoded []byte, by curve.G1) {
	copy(encoded, curve.AppendG1(nil, curve.Add1(chaintest.Must(curve.Decompress(encoded)), by)))
}

// plants spoil an encoded point, and perhaps a later one.
var plants = map[string]func(first, later []byte){
	"one error":           func(first, _ []byte) { nudge(first, curve.Gen1) },
	"errors that cancel":  func(first, later []byte) { nudge(first, curve.Gen1); nudge(later, curve.Neg1(curve.Gen1)) },
	"a small-order part":  func(first, _ []byte) { nudge(first, chaintest.SmallOrder()) },
	"no point":            func(first, _ []byte) { clear(first) },
	"no point, and later": func(first, later []byte) { nudge(first, curve.Gen1); clear(later) },
	"small-order parts that cancel": func(first, later []byte) {
		nudge(first, chaintest.SmallOrder())
		nudge(later, curve.Neg1(chaintest.SmallOrder()))
	},
}

func wantFault(t *testing.T, name string, good int, err error, wantGood int, text string) {
	t.Helper()
	if good != wantGood || !errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), text) {
		t.Errorf("%s: %d passed, and then %v; want %d, and %q", name, good, err, wantGood, text)
	}
}

func TestABatchOfTilesNamesTheBadOpeningOrCertificate(t *testing.T) {
	n := reviewed()
	tiles := func() (all []*spec.Tile) {
		for number := range uint64(2) {
			all = append(all, chaintest.Must(n.ParseTile(n.Tile(number).Bytes())))
		}
		return all
	}
	if good, err := n.CheckTiles(tiles()); good != 2 || err != nil {
		t.Fatal(good, err)
	}
	for name, plant := range plants {
		for _, at := range []int{0, 120 + 118} {
			all := tiles()
			plant(all[at/120].Openings[at%120][:], all[1].Openings[119][:])
			good, err := n.CheckTiles(all)
			wantFault(t, name, good, err, at/120, fmt.Sprintf("round %d does", at+1))
		}
		all := tiles()
		plant(all[0].Blocks.NextCertificate[1:], all[1].Blocks.NextCertificate[1:])
		good, err := n.CheckTiles(all)
		wantFault(t, name, good, err, 0, "signature")
	}
}

func TestABatchOfSealsNamesTheBadOne(t *testing.T) {
	n := reviewed()
	for name, plant := range plants {
		seals := []*spec.Seal{n.Seal(1), n.Seal(2), n.Seal(3), n.Seal(4)}
		plant(seals[1].NextCertificate[1:], seals[3].NextCertificate[1:])
		good, err := n.CheckSeals(seals)
		wantFault(t, name, good, err, 1, "signature")
	}
	retired := n.Seal(3)
	retired.NextHeader.Committee = n.Committee(0).ID()
	retired.NextCertificate = n.Certify(retired.NextHeader, n.QuorumFrom(0))
	good, err := n.CheckSeals([]*spec.Seal{n.Seal(1), n.Seal(2), retired})
	wantFault(t, "retired keys", good, err, 2, "committee")
}

// A quorum has signed these false shares, so their hashes are right.
func TestABatchOfSetsNamesTheBadShare(t *testing.T) {
	raw := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2, Form: spec.FormRaw})
	sets := func(n *chaintest.Network, spoil func([]*spec.EncryptedShares)) (epochs []spec.Epoch, all []*spec.EncryptedShares) {
		for number := range uint64(8) {
			e, set := n.Epoch(number)
			epochs = append(epochs, e)
			all = append(all, &spec.EncryptedShares{Epoch: number, Commitments: slices.Clone(set.Commitments), Encrypted: slices.Clone(set.Shares)})
		}
		spoil(all)
		for i, s := range all {
			epochs[i].Header.Commitments, epochs[i].Header.Shares = spec.HashCommitments(s.Commitments), spec.HashShares(s.Encrypted)
		}
		return epochs, all
	}
	for _, n := range []*chaintest.Network{reviewed(), raw} {
		var decided []dealing.Decided
		for number := range uint64(4) {
			e, set := n.Epoch(number)
			decided = append(decided, dealing.Decided{Epoch: number, Set: set, V: e.V})
		}
		if !n.Scheme().AllSound(decided, true) { // which would only make an audit slow
			t.Errorf("the batch refuses true sets of the form %v", n.Form)
		}
	}
	n := reviewed()
	share := func(s *spec.EncryptedShares, row, member int) []byte { return s.Encrypted[(4*row+member)*48:][:48] }
	for name, plant := range plants {
		for member := range 4 {
			epochs, all := sets(n, func(all []*spec.EncryptedShares) { plant(share(all[5], 1, member), share(all[7], 0, member)) })
			good, err := n.CheckSets(epochs, all, true)
			wantFault(t, name, good, err, 5, fmt.Sprintf("the share of member-00%d in round 12:", member))
		}
	}
	for _, at := range []int{1, 2 + 95, 2 + 96 + 47, 2 + 96 + 48 + 95, dealing.CommitmentSize - 40} {
		epochs, all := sets(n, func(all []*spec.EncryptedShares) { all[6].Commitments[2*dealing.CommitmentSize+at] ^= 4 })
		good, err := n.CheckSets(epochs, all, false)
		wantFault(t, fmt.Sprint("byte ", at), good, err, 6, "dealer")
	}
}

// Every set that the vectors refuse must fail the batch, or it would never come to the check that refuses it.
func TestTheBatchAgreesWithReadersOnShares(t *testing.T) {
	for _, v := range readVectors("shares") {
		if v.Known > 0 {
			continue
		}
		epoch, set := setOfVector(t, v.Input)
		scheme := readChain(v.Chain).Committee(0).Scheme()
		mixed, _ := scheme.V(set)
		_, err := scheme.VerifyAsReader(epoch, set)
		if sound := scheme.AllSound([]dealing.Decided{{Epoch: epoch, Set: set, V: mixed}}, true); sound != (err == nil) {
			t.Errorf("%s: the batch says %v, and a reader %v", v.Name, sound, err)
		}
	}
}
