package mirror_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The handover is at height 3. It is in the newest block, of which no seal tells, or else in a sealed one.
func TestARetiredMirrorThatHasLostItsLineageNamesNoTotal(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		network := chaintest.New(1, 4, spec.Params{StartMS: 1_800_000_000_000, EpochsPerBlock: 1})
		handover := network.Change(3, spec.Changes{Renewals: network.Renew(3, 3)})
		for _, sealed := range []uint64{2, 4} {
			dir := t.TempDir()
			chaintest.Must(0, version.ClaimDir(dir))
			history := chaintest.Must(store.Open(filepath.Join(dir, "store"), network.AtGenesis(), apitest.Quiet))
			chaintest.Must(0, history.PutHandovers(handover))
			for height := uint64(1); height <= sealed; height++ {
				apitest.PutSeal(network, history, height)
			}
			chaintest.Must(0, history.PutOpenings(1, network.Open(1).Proof.Opening))
			chaintest.Must(0, history.Close())
			want := func(lineage []byte) {
				t.Helper()
				c := config(dir, nil)
				c.Hash, c.Chain = network.Hash(), network.AtGenesis()
				m := start(t, c)
				defer m.stop()
				m.awaitStatus("/v1/rounds/latest", 200)
				if got := m.awaitStatus("/v1/lineage", 200).Body; !bytes.Equal(got, lineage) {
					t.Errorf("sealed through height %d, it serves %.100s, and not %.100s", sealed, got, lineage)
				}
			}
			want(network.LineageJSON(1, false))
			for _, path := range chaintest.Must(filepath.Glob(filepath.Join(dir, "store", "lineage.*"))) {
				chaintest.Must(0, os.Remove(path))
			}
			want([]byte(`{"handovers":[]}` + "\n"))
		}
	})
}

func TestARetiredMirrorSaysThatDroppedSharesAreGone(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		node, dir := apitest.Start(t), t.TempDir()
		node.Open(12)
		c := config(dir, node.Now, node.URL)
		c.KeepShares = 4 * net.Period()
		m := start(t, c)
		m.awaitStatus("/v1/epochs/2/shares", 410)
		m.awaitStatus("/v1/epochs/5/shares", 200)
		m.matches(12)
		m.stop()
		for range 2 {
			m = start(t, config(dir, node.Now))
			m.awaitStatus("/v1/epochs/5/shares", 200)
			if a := apitest.Get(m.url + "/v1/epochs/2/shares"); a.Status != 410 {
				t.Errorf("dropped shares get %d %s", a.Status, a.Body)
			}
			m.stop()
		}
	})
}
