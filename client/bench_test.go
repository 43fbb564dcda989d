package client_test

import (
	"testing"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/apitest"
	"tallyglass.example/tallyglass/internal/chaintest"
)

// BenchmarkAt120 times whole calls to the real server on loopback, verification included.
func BenchmarkAt120(b *testing.B) {
	network := chaintest.New(1, 120, beacon.Params{Cap: 1})
	url, stop := apitest.Live(network, 30)
	defer stop()
	dial := func() (*client.Client, error) { return client.Dial(b.Context(), network.Hash(), []string{url}) }
	c := chaintest.Must(dial())
	first := chaintest.Must(c.Get(b.Context(), 1))
	b.Run("Dial", func(b *testing.B) {
		for b.Loop() {
			chaintest.Must(dial())
		}
	})
	b.Run("GetInKnownEpoch", func(b *testing.B) {
		for i := uint64(0); b.Loop(); i++ {
			chaintest.Must(c.Get(b.Context(), 1+i%30))
		}
	})
	b.Run("Transcript", func(b *testing.B) {
		for i := uint64(0); b.Loop(); i++ {
			chaintest.Must(c.Transcript(b.Context(), 1+i%30))
		}
	})
	b.Run("Shares", func(b *testing.B) {
		for b.Loop() {
			chaintest.Must(c.Shares(b.Context(), first))
		}
	})
}
