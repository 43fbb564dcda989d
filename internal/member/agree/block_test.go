package agree

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestWhatABlockMustHold(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{StartMS: start, EpochsPerBlock: 2})
	before := tip(net.Seal(1).Epochs)
	verifiers := before.verifiers(net.Chain.Committee(0))
	timely, full := claimsFor(net, 2, "any", 2), claimsFor(net, 2, "any", registry.MaxClaims+1)
	forged := slices.Clone(timely)
	forged[1].Signature[0] ^= 1
	early := chaintest.Claim(net.Hash(), "any", "", net.Due(1).Add(time.Hour), "")
	for name, c := range map[string]struct {
		change func(*Block)
		valid  bool
	}{
		"as decided":                {func(*Block) {}, true},
		"another valid certificate": {func(b *Block) { b.Certificates[0] = net.Certify(before[0].Header, net.QuorumFrom(3)) }, true},
		"as many claims as fit":     {func(b *Block) { b.Claims = full[1:] }, true},
		"one claim more":            {func(b *Block) { b.Claims = full }, false},
		"a forged claim":            {func(b *Block) { b.Claims = forged }, false},
		"claims out of order":       {func(b *Block) { b.Claims = []registry.Signed{timely[1], timely[0]} }, false},
		"a claim before its window": {func(b *Block) { b.Claims = []registry.Signed{early} }, false},
		"thin":                      {func(b *Block) { b.Sets = b.Sets[:1] }, false},
		"no certificates":           {func(b *Block) { b.Certificates = nil }, false},
		"certificates swapped":      {func(b *Block) { slices.Reverse(b.Certificates) }, false},
		"epochs swapped":            {func(b *Block) { slices.Reverse(b.Sets) }, false},
		"a set replayed":            {func(b *Block) { _, b.Sets[1] = net.Epoch(1) }, false},
		"another epoch's shares":    {func(b *Block) { b.Sets[1].Shares, b.Sets[1].Hints = b.Sets[0].Shares, b.Sets[0].Hints }, false},
		"another epoch's hints":     {func(b *Block) { b.Sets[1].Hints = b.Sets[0].Hints }, false},
		"no hints":                  {func(b *Block) { b.Sets[0].Hints, b.Sets[1].Hints = nil, nil }, false},
	} {
		var b Block
		for i, e := range before {
			_, set := net.Epoch(uint64(2 + i))
			b.Certificates, b.Sets = append(b.Certificates, e.Certificate), append(b.Sets, set)
		}
		c.change(&b)
		if _, err := before.check(net.Chain.Committee(0), nil, verifiers, b.Bytes()); (err == nil) != c.valid {
			t.Errorf("%s: check says %v", name, err)
		}
	}
}

var four = sync.OnceValue(func() *chaintest.Network {
	return chaintest.New(1, 4, spec.Params{StartMS: start, EpochsPerBlock: 1})
})

func FuzzParseBlock(f *testing.F) {
	f.Add(uint64(2), make([]byte, BlockSize(four().Chain.Committee(0))))
	_, set := four().Epoch(0)
	f.Add(uint64(1), (&Block{Sets: []dealing.Set{set}, Claims: claimsFor(four(), 1, "any", 2)}).Bytes())
	f.Fuzz(func(t *testing.T, height uint64, data []byte) {
		if b, err := ParseBlock(four().Chain.Committee(0), height, data); err == nil && !slices.Equal(b.Bytes(), data) {
			t.Error("a block has a second encoding")
		}
	})
}
