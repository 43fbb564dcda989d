package ticket

import (
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAnIDIsVoidOnlyIfEveryChainSaysSo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		closes := time.Now().Add(-10 * time.Minute).Truncate(time.Minute)
		// The ID's window is over on this chain, and has just begun on the other.
		quick := chaintest.New(3, 4, spec.Params{StartMS: closes.UnixMilli() + 9000, PeriodMS: 1000,
			RoundsPerEpoch: 1, EpochsPerBlock: 1})
		c, link, url := live(t, 1)
		quickURL, via := link.Live(quick, 257), client.WithHTTPClient(link.Client())
		own, other := &Mirrors{c.Chain().Hash(), []string{url}}, &Mirrors{beacon.Hash(quick.Hash()), []string{quickURL}}
		claim := chaintest.Claim(spec.Hash(own.Chain), "ann", "raffle", closes, "")
		id := beacon.DrawID(claim.ID(spec.Hash(own.Chain)))
		wrong := must(other.Dial(t.Context(), via))
		must(c.Wait(t.Context(), 1))
		must(wrong.Wait(t.Context(), 257))
		if !must(wrong.Stamp(t.Context(), id)).Final {
			t.Fatal("the other chain should call the ID void")
		}
		for _, state := range []string{"pending", "registered"} {
			for _, chains := range []*Chains{{own, other}, {other, own}} {
				if must(chains.ForID(t.Context(), id, via)).Chain().Hash() != own.Chain {
					t.Errorf("a %s ID is left to the chain that calls it void", state)
				}
			}
			must(c.Register(t.Context(), claim.Bytes()))
		}
		own.URLs = []string{url + "/gone"}
		if _, err := (&Chains{own, other}).ForID(t.Context(), id, via); err == nil {
			t.Error("the ID is judged while its own chain gives no answer")
		}
	})
}

func FuzzChains(f *testing.F) {
	f.Add([]byte(`{"draws": {"chain": "` + beacon.Hash{1}.String() + `", "urls": ["https://mirror.example"]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if chains, err := ParseChains(data); err == nil && chains.ForDraws() == nil {
			t.Error("a file with no chain passes")
		}
	})
}
