package client_test

import (
	"bytes"
	"testing"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestAWatchCrossesEveryServersHoles(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		wires := client.WithHTTPClient(apitest.NewWires(t).Client())
		a, b := apitest.Start(t), apitest.Start(t)
		a.Open(30)
		b.Open(30)
		apitest.Damage(a.Dir, store.Openings, 3)
		apitest.Damage(b.Dir, store.Seals, 3)
		apitest.Damage(a.Dir, store.Seals, 5)
		c := chaintest.Must(client.New(apitest.Network().Reader(), []string{a.URL, b.URL}, client.WithClock(a.Now), wires))
		next := uint64(1)
		for r, err := range c.Watch(t.Context(), 1) {
			if err != nil || !bytes.Equal(r.Bytes(), apitest.Round(next).Bytes()) {
				t.Fatalf("round %d is wrong: %v", next, err)
			}
			next++
			if next > 30 {
				break
			}
		}
	})
}
