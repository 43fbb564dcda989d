package spec_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/multisig"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// shifted returns a handover whose signature has a point added to it.
func shifted(h *spec.Handover, by curve.G1) *spec.Handover {
	other, at := *h, len(h.Certificate)-curve.G1Size
	sum := curve.Add1(chaintest.Must(curve.Decompress(h.Certificate[at:])), by)
	other.Certificate = curve.AppendG1(slices.Clone(h.Certificate[:at]), sum)
	return &other
}

func TestABatchOfHandoversStopsAtTheFalseOne(t *testing.T) {
	t.Parallel()
	n := chaintest.Renewing(1, 20)
	changed := func(change func(*spec.Handover)) func([]*spec.Handover) {
		return func(rest []*spec.Handover) {
			rest[0] = chaintest.Must(spec.ParseHandover(rest[0].Bytes()))
			change(rest[0])
		}
	}
	for name, plant := range map[string]func(rest []*spec.Handover){
		"a wrong signature":     func(rest []*spec.Handover) { rest[0] = shifted(rest[0], curve.Gen1) },
		"a part of small order": func(rest []*spec.Handover) { rest[0] = shifted(rest[0], chaintest.SmallOrder()) },
		"two errors that cancel": func(rest []*spec.Handover) {
			rest[0], rest[1] = shifted(rest[0], curve.Gen1), shifted(rest[1], curve.Neg1(curve.Gen1))
		},
		"a signer beyond the committee": changed(func(h *spec.Handover) { h.Certificate[0] |= 0x80 }),
		"too few signers": changed(func(h *spec.Handover) {
			h.Certificate = n.Certify(h.Header, []int{0, 1, 2, 3})
		}),
		"another root": changed(func(h *spec.Handover) { h.Header.Root[0] ^= 1 }),
		"another key":  changed(func(h *spec.Handover) { h.Added[0].Key[95] ^= 1 }),
	} {
		for _, at := range []int{0, 1, 7, 10, 14, 18} { // batches begin at 0, 1, 3, 7 and 15
			all := n.Handovers(1)
			for i := range all {
				all[i] = all[i].Brief()
			}
			plant(all[at:])
			chain := n.AtGenesis()
			err := chain.ExtendBy(&spec.Lineage{Handovers: all})
			if got := chain.Newest().Number; !errors.Is(err, spec.ErrInvalid) || got != uint64(at) {
				t.Errorf("%s after %d: it took %d (error: %v)", name, at, got, err)
			} else if !strings.Contains(err.Error(), fmt.Sprintf("handover %d:", at+1)) {
				t.Errorf("%s after %d: the error names another: %v", name, at, err)
			}
		}
	}
}

func TestABatchOfHandoversAddsTheChangesThatBriefOnesLacked(t *testing.T) {
	t.Parallel()
	n := chaintest.Renewing(1, 20)
	chain := n.AtGenesis()
	for _, changes := range []bool{false, true, false} {
		chaintest.Must(0, chain.ExtendBy(n.LineagePage(1, changes)))
	}
	if chain.Newest().ID() != n.Newest().ID() || !chain.Newest().Detailed() {
		t.Error("it lacks the newest committee's members")
	}
}

// A batch that refused true sums would change no verdict, and would only be slow.
func TestABatchPassesTrueSumsOfCommitteesOfAnySize(t *testing.T) {
	t.Parallel()
	var batch multisig.Batch
	for _, n := range []*chaintest.Network{chaintest.Renewing(1, 9), chaintest.Changing(3, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})} {
		for number, h := range n.Handovers(1) {
			if !batch.Add(n.Committee(uint64(number)).SigningKeys(), spec.CertificateTag, h.Header.Bytes(), h.Certificate) {
				t.Fatal("it refuses handover", number+1)
			}
		}
	}
	if !batch.AllSigned() {
		t.Error("the equation fails")
	}
}

// A leading space keeps an answer from the short way through the parser.
func FuzzBothWaysToParseALineageAgree(f *testing.F) {
	good := string(chaintest.Renewing(1, 2).LineageJSON(1, false))
	for _, pair := range [][2]string{
		{"", ""}, {`","`, `", "`}, {`"]`, `",]`}, {"a", "A"}, {"0", `\u0030`}, {`],`, `],"handovers":[],`}, {`"]`, `",null]`},
	} {
		const start = len(`{"handovers":["`)
		f.Add([]byte(good[:start] + strings.Replace(good[start:], pair[0], pair[1], 1)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		short, errShort := spec.ParseLineage(data)
		long, errLong := spec.ParseLineage(append([]byte(" "), data...))
		if (errShort == nil) != (errLong == nil) || (errShort == nil && !bytes.Equal(short.JSON(), long.JSON())) {
			t.Errorf("the short way: %v; the long way: %v", errShort, errLong)
		}
	})
}
