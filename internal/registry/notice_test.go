package registry_test

import (
	"bytes"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A key of small order would not do, since anybody can sign for one.
func TestNobodyCanSignAClaimUnderTheKeyOfNotices(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000})
	notice := registry.WithNotice(net.Chain, 5, nil, []byte("changes"))
	if _, err := new(edwards25519.Point).SetBytes(notice[0].Organiser[:]); err == nil {
		t.Error("the key is a point of the curve")
	}
	if registry.CheckBlock(net.Chain, 5, notice) == nil || len(registry.Select(net.Chain, 5, [][]registry.Signed{notice}, 9)) > 0 {
		t.Error("it was taken for a draw")
	}
}

func TestANoticeIsOneMoreTimelyClaimToAReader(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000})
	draw := chaintest.Claim(net.Hash(), "ann", "raffle", net.Due(0), "")
	id := draw.ID(net.Hash())
	first := id.FirstHeight(net.Params)
	net.Register(first, registry.WithNotice(net.Chain, first, nil, []byte("one"))...)
	net.Register(first+1, registry.WithNotice(net.Chain, first+1, []registry.Signed{draw}, []byte("two"))...)
	stamp, err := registry.VerifyStamp(net.Chain, id, net.Stamp(id, first+2).Bytes())
	if err != nil || stamp.Height != first+1 || *stamp.Claim != draw.Claim {
		t.Errorf("the stamp is %+v: %v", stamp, err)
	}
	for height := uint64(1); height < 300; height++ {
		if !registry.WithNotice(net.Chain, height, nil, nil)[0].ID(net.Hash()).Timely(net.Params, height) {
			t.Fatalf("an audit that knows no notices would refuse the one of height %d", height)
		}
	}
}

func FuzzParseRecordWithNotice(f *testing.F) {
	net := chaintest.New(1, 4, spec.Params{})
	changes := bytes.Repeat([]byte{7}, registry.ClaimSize)
	f.Add(append(registry.NewRecord(spec.Hash{}, registry.WithNotice(net.Chain, 1, nil, changes)).Bytes(), changes...))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, changes, err := registry.ParseRecordWithNotice(data)
		if err == nil && (!bytes.Equal(slices.Concat(r.Bytes(), changes), data) || (len(changes) > 0 && !r.HasNotice())) {
			t.Errorf("%x has a second encoding", data)
		}
	})
}
