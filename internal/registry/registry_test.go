package registry_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var must = chaintest.Must[*registry.Stamp]

// newNetwork returns a chain whose blocks each have one round of a minute.
func newNetwork() *chaintest.Network {
	return chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, PeriodMS: 60_000, EpochsPerBlock: 1})
}

// claim returns a claim whose window begins at a height.
func claim(net *chaintest.Network, name string, first uint64, list string) registry.Signed {
	return chaintest.Claim(net.Hash(), "ann", name, net.Due(first).Add(-3*time.Minute), list)
}

func others(net *chaintest.Network, first uint64, count int) (claims []registry.Signed) {
	for i := range count {
		claims = append(claims, claim(net, fmt.Sprint("other ", i), first, ""))
	}
	return claims
}

// rivalry is a chain in which one ID has claims in blocks 6 and 7, among other claims of every count.
var rivalry = sync.OnceValues(func() (*chaintest.Network, registry.Signed) {
	net := newNetwork()
	first := claim(net, "lotto", 2, "first")
	for height, count := range []int{2: 1, 3: 0, 4: 5, 5: registry.MaxClaims, 6: 2, 7: 3} {
		net.Register(uint64(max(height, 1)), others(net, 1, count)...)
	}
	net.Register(6, first)
	net.Register(7, claim(net, "lotto", 2, "second"))
	return net, first
})

func TestAStampNamesTheFirstClaim(t *testing.T) {
	net, first := rivalry()
	id := first.ID(net.Hash())
	for sealed := uint64(1); sealed <= 8; sealed++ {
		s := must(registry.VerifyStamp(net.Chain, id, net.Stamp(id, sealed).Bytes()))
		switch {
		case s.Void || s.Height != min(sealed, 6):
			t.Errorf("through block %d: %+v", sealed, s)
		case sealed < 6 && s.Claim != nil:
			t.Errorf("through block %d there is a claim", sealed)
		case sealed >= 6 && (s.Claim == nil || *s.Claim != first.Claim || s.Round != 6):
			t.Errorf("through block %d the draw is %v on round %d", sealed, s.Claim, s.Round)
		}
	}
}

// The organiser has seen the first claim's result, and builds stamps from true parts to pass the second off.
func TestNoStampNamesTheSecondClaim(t *testing.T) {
	net, first := rivalry()
	id := first.ID(net.Hash())
	const seal = 2*spec.HeaderSize + 1 + 49
	decoy := claim(net, "decoy", 2, "")
	pastTheFirst := net.Stamp(decoy.ID(net.Hash()), 7).Bytes()
	// A search that starts one block too late finds the second claim, and all that it says of that block is true.
	late := net.Params
	late.StartMS -= 5 * late.PeriodMS
	second := must(registry.Search(late, id, 7, net.Blocks())).Bytes()
	found := net.Stamp(id, 6).Bytes()
	for name, forged := range map[string][]byte{
		"it leaves the early blocks out": second,
		"it walks over the first claim":  slices.Concat(second[:seal], found[seal:len(found)-registry.ClaimSize], second[seal+32:]),
		"it keeps the first claim":       slices.Concat(second[:seal], found[seal:], second[seal+32:]),
		"it swaps the claim alone":       slices.Concat(found[:len(found)-registry.ClaimSize], second[len(second)-registry.ClaimSize:]),
		"it has another ID's steps":      pastTheFirst,
	} {
		if s, err := registry.VerifyStamp(net.Chain, id, forged); err == nil {
			t.Errorf("%s, and is accepted: %+v", name, s)
		}
	}
}

func TestEveryByteOfAStampIsBound(t *testing.T) {
	net, first := rivalry()
	id := first.ID(net.Hash())
	for _, sealed := range []uint64{1, 5, 6} {
		good := net.Stamp(id, sealed).Bytes()
		for i := range good {
			flipped := slices.Clone(good)
			flipped[i] ^= 1 << (i % 8)
			for _, bad := range [][]byte{flipped, good[:i], append(slices.Clip(good), 0)} {
				if _, err := registry.VerifyStamp(net.Chain, id, bad); err == nil {
					t.Fatalf("a stamp of %d blocks is accepted though changed or cut at byte %d", sealed, i)
				}
			}
		}
	}
}

// Members who have lost their records may certify two blocks at one height, which differ only in a claim.
func TestACertifiedBlockThatIsNotSealedGivesNoStamp(t *testing.T) {
	net, first := rivalry()
	id, good := first.ID(net.Hash()), net.Seal(6)
	twin := claim(net, "lotto", 2, "twin")
	record := registry.NewRecord(net.Record(6).Before, []registry.Signed{twin})
	header := good.Epochs[0].Header
	header.Claims = record.Hash(net.Hash())
	for name, next := range map[string]spec.Header{"itself": header, "the true block's successor": good.NextHeader} {
		seal := &spec.Seal{Epochs: []spec.Epoch{{Header: header}}, NextHeader: next, NextCertificate: net.Certify(next, net.QuorumFrom(0))}
		forged := must(registry.Search(net.Params, id, 6, replaced{net.Blocks(), 6, record.Tree(net.Hash()), seal}))
		if _, err := registry.VerifyStamp(net.Chain, id, forged.Bytes()); !errors.Is(err, spec.ErrInvalid) {
			t.Errorf("sealed by %s: %v", name, err)
		}
	}
	// Nor does a server that holds the twin's claims beside the true seal send a stamp that will be refused.
	if _, err := registry.Search(net.Params, id, 6, replaced{net.Blocks(), 6, record.Tree(net.Hash()), good}); err != registry.ErrMixedHistory {
		t.Errorf("the search says %v", err)
	}
}

type replaced struct {
	registry.Blocks
	height uint64
	tree   *registry.Tree
	seal   *spec.Seal
}

func (r replaced) Seal(uint64) (*spec.Seal, error) { return r.seal, nil }
func (r replaced) Tree(height uint64) (*registry.Tree, error) {
	if height == r.height {
		return r.tree, nil
	}
	return r.Blocks.Tree(height)
}

func TestAnIDIsVoidOnlyAfterItsWholeWindow(t *testing.T) {
	net := newNetwork()
	unused, last, tooLate := claim(net, "unused", 2, ""), claim(net, "last", 2, ""), claim(net, "too late", 2, "")
	net.Register(1+registry.Window, last)
	net.Register(2+registry.Window, tooLate) // which no honest member would vouch for
	verify := func(c registry.Signed, sealed uint64) *registry.Stamp {
		return must(registry.VerifyStamp(net.Chain, c.ID(net.Hash()), net.Stamp(c.ID(net.Hash()), sealed).Bytes()))
	}
	if verify(unused, registry.Window).Void || !verify(unused, 1+registry.Window).Void || !verify(tooLate, 2+registry.Window).Void {
		t.Error("an ID must become void exactly at the end of its window")
	}
	if s := verify(last, 2+registry.Window); s.Void || s.Claim == nil {
		t.Errorf("a claim in the window's last block gives %+v", s)
	}
	// A search that starts one block later goes on one block further, and gives a true step for that block.
	id, shifted := tooLate.ID(net.Hash()), net.Params
	shifted.StartMS -= shifted.PeriodMS
	whole, beyond := net.Stamp(id, 1+registry.Window).Bytes(), must(registry.Search(shifted, id, 2+registry.Window, net.Blocks())).Bytes()
	const seal = 2*spec.HeaderSize + 1 + 49
	forged := slices.Concat(beyond[:seal], whole[seal:][:32+1], beyond[seal+32:])
	if _, err := registry.VerifyStamp(net.Chain, id, forged); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("a claim after the window: %v", err)
	}
}

func TestTheRoundIsAfterClosingAndAfterTheClaim(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_500, RoundsPerEpoch: 2, EpochsPerBlock: 8})
	for _, c := range []struct{ wait, height, round uint64 }{{0, 3, 35}, {5, 3, 40}, {0, 4, 49}, {15, 4, 50}} {
		signed := chaintest.Claim(net.Hash(), "ann", fmt.Sprint(c), time.Unix(1_800_000_060, 0), "")
		signed.Wait = uint32(c.wait)
		net.Register(c.height, signed)
		defer func() {
			id := signed.ID(net.Hash())
			if s := must(registry.VerifyStamp(net.Chain, id, net.Stamp(id, 4).Bytes())); s.Round != c.round {
				t.Errorf("%+v is drawn on round %d", c, s.Round)
			}
		}()
	}
	for start := range int64(4000) {
		p, id := spec.Params{StartMS: 1_800_000_000_000 + start, PeriodMS: 2000}, new(claim(net, "", 99, "")).ID(net.Hash())
		if notice := p.Due(id.Earliest(p)).Sub(id.Closes()); notice < 9*time.Second || notice >= 11*time.Second {
			t.Fatalf("the earliest round is %v after closing", notice)
		}
	}
}

func TestAnIDFixesAllButTheList(t *testing.T) {
	net := newNetwork()
	c := claim(net, "lotto", 2, "")
	for i := range registry.ClaimSize {
		data := c.Bytes()
		data[i]++
		other := chaintest.Must(registry.ParseSigned(data))[0]
		if isList := i >= 116; (other.ID(net.Hash()) == c.ID(net.Hash())) != isList || other.Check(net.Hash()) == nil {
			t.Errorf("byte %d is wrongly bound", i)
		}
	}
	if c.ID(spec.Hash{1}) == c.ID(net.Hash()) || c.Check(spec.Hash{1}) == nil {
		t.Error("a claim holds on another chain")
	}
}

func TestAnIDCanBeTypedButNotMistyped(t *testing.T) {
	id := new(chaintest.Claim(spec.Hash{}, "ann", "lotto", time.Date(2030, 1, 31, 19, 0, 0, 0, time.UTC), "")).ID(spec.Hash{})
	text := id.String()
	if !strings.HasPrefix(text, "20300131-1900-") || len(text) != 53 {
		t.Fatal(text)
	}
	if got, err := registry.ParseID(strings.NewReplacer("-", " ", "0", "O", "1", "l").Replace(strings.ToLower(text))); got != id {
		t.Error(err)
	}
	for i := range text {
		for _, digit := range "0123456789ABCDEFGHJKMNPQRSTUVWXYZ\n=é" {
			typed := text[:i] + string(digit) + text[i+1:]
			if _, err := registry.ParseID(typed); typed != text && !errors.Is(err, spec.ErrMalformed) {
				t.Errorf("%q gives %v", typed, err)
			}
		}
	}
}

func TestMembersVouchOnlyForGoodClaims(t *testing.T) {
	net := newNetwork()
	good := registry.Select(net.Chain, 5, [][]registry.Signed{others(net, 5, 3)}, registry.MaxClaims)
	forged, many := slices.Clone(good), others(net, 5, registry.MaxClaims+1)
	forged[2].Count++
	slices.SortFunc(many, func(a, b registry.Signed) int { return a.ID(net.Hash()).Compare(b.ID(net.Hash())) })
	for _, c := range []struct {
		name   string
		height uint64
		claims []registry.Signed
		valid  bool
	}{
		{"none", 1, nil, true},
		{"the window's first block", 5, good, true},
		{"its last", 4 + registry.Window, good, true},
		{"a full block", 5, many[1:], true},
		{"too early", 4, good, false},
		{"too late", 5 + registry.Window, good, false},
		{"a forgery", 5, forged, false},
		{"falling IDs", 5, []registry.Signed{good[1], good[0]}, false},
		{"rivals", 5, []registry.Signed{claim(net, "x", 5, "a"), claim(net, "x", 5, "b")}, false},
		{"too many", 5, many, false},
	} {
		if err := registry.CheckBlock(net.Chain, c.height, c.claims); (err == nil) != c.valid {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestEverySeatGetsAPlaceWhateverTheOthersOffer(t *testing.T) {
	net := newNetwork()
	offers, flood := make([][]registry.Signed, 120), others(net, 5, 100*40)
	for seat := range 100 {
		offers[seat] = flood[40*seat:][:40]
	}
	offers[0][0].Count++                       // a forgery, after which the seat is not heard
	offers[1][0] = claim(net, "early", 6, "")  // and likewise
	offers[2][0] = claim(net, "lotto", 5, "a") // a rival of the last seat's first
	offers[119] = []registry.Signed{claim(net, "lotto", 5, "b"), claim(net, "raffle", 5, "")}
	for seat := 100; seat < 119; seat++ {
		offers[seat] = []registry.Signed{claim(net, fmt.Sprint(seat), 5, "")}
	}
	chosen := registry.Select(net.Chain, 5, offers, registry.MaxClaims)
	if err := registry.CheckBlock(net.Chain, 5, chosen); err != nil || len(chosen) != registry.MaxClaims {
		t.Fatal(len(chosen), err)
	}
	for seat, offer := range offers {
		if heard := slices.ContainsFunc(offer, func(s registry.Signed) bool { return slices.Contains(chosen, s) }); heard != (seat > 1) {
			t.Errorf("seat %d has a place: %v", seat, heard)
		}
	}
	if got := len(registry.Select(net.Chain, 5, offers[5:6], registry.MaxClaims)); got != registry.MaxOffer {
		t.Errorf("one seat gets %d places", got)
	}
}

func TestARecordFitsOnlyItsOwnBlock(t *testing.T) {
	net, _ := rivalry()
	for height := uint64(1); height <= 7; height++ {
		record := chaintest.Must(registry.ParseRecord(net.Record(height).Bytes()))
		for other := uint64(1); other <= 7; other++ {
			if err := record.Check(net.Block(other)[0].Header); (err == nil) != (other == height) {
				t.Errorf("the record of block %d against block %d: %v", height, other, err)
			}
		}
		if empty := (registry.Record{Before: record.Before}); len(record.Claims) > 0 && empty.Check(net.Block(height)[0].Header) == nil {
			t.Errorf("block %d passes for empty", height)
		}
	}
	if _, err := registry.ParseRecord(make([]byte, registry.MaxRecordSize+registry.ClaimSize)); err == nil {
		t.Error("a record can be too long")
	}
}

func FuzzOneEncoding(f *testing.F) {
	net, first := rivalry()
	id := first.ID(net.Hash())
	for _, seed := range [][]byte{net.Stamp(id, 4).Bytes(), net.Stamp(id, 6).Bytes(), net.Record(4).Bytes(), first.Bytes(), []byte(id.String())} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := registry.VerifyStamp(net.Chain, id, data); err == nil && !bytes.Equal(data, net.Stamp(id, s.Height).Bytes()) {
			t.Error("a second stamp")
		}
		if r, err := registry.ParseRecord(data); err == nil && !bytes.Equal(data, r.Bytes()) {
			t.Error("a second encoding of a record")
		}
		if claims, err := registry.ParseSigned(data); err == nil && !bytes.Equal(data, registry.JoinSigned(claims)) {
			t.Error("a second encoding of claims")
		}
		if id, err := registry.ParseID(string(data)); err == nil && chaintest.Must(registry.ParseID(id.String())) != id {
			t.Error("an ID changes when it is written")
		}
	})
}

// The longest look-up finds a void ID in a window of full blocks, none of which is in memory.
func BenchmarkTheLongestStamp(b *testing.B) {
	net := newNetwork()
	full := others(net, 1, registry.MaxClaims)
	for height := range uint64(registry.Window) {
		net.Register(height+1, full...)
	}
	id := new(claim(net, "unused", 1, "")).ID(net.Hash())
	stamp := net.Stamp(id, registry.Window).Bytes()
	blocks := replaced{Blocks: net.Blocks(), seal: net.Seal(registry.Window)}
	b.Run("search", func(b *testing.B) {
		for b.Loop() {
			must(registry.Search(net.Params, id, registry.Window, blocks))
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			must(registry.VerifyStamp(net.Chain, id, stamp))
		}
		b.ReportMetric(float64(len(stamp)), "B")
	})
}
