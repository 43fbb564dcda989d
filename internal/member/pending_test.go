package member_test

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The member reaches nobody, so whatever it serves the second time was beside its keys.
func TestSealedBlocksOutlastTheDataFolder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		chain := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1})
		cfg := alone(t, chain, func() {})
		history := chaintest.Must(store.Open(filepath.Join(cfg.Dir, "store"), chain.Chain, cfg.Log))
		err := errors.Join(
			history.PutShares(chain.Shares(0), chain.Shares(1)), history.PutClaims(2, chain.Record(2)),
			history.PutTip(chain.Seal(2).Epochs, chain.Seal(1)),
			history.Close(),
		)
		if err != nil {
			t.Fatal(err)
		}
		for _, dir := range []string{cfg.Dir, t.TempDir()} {
			cfg.Dir, cfg.HTTP, cfg.Metrics = dir, lastingAddress(), lastingAddress()
			ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			defer stop()
			running.Go(func() {
				if err := run(ctx, cfg); err != nil {
					t.Error(err)
				}
			})
			if !bytes.Equal(await(ctx, t, "http://"+cfg.HTTP+"/v1/epochs/0/seal"), chain.Seal(1).JSON()) {
				t.Error("the seal is wrong")
			}
			metrics := string(await(ctx, t, "http://"+cfg.Metrics+"/metrics"))
			if !strings.Contains(metrics, `tallyglass_store_missing_records{kind="shares"} 0`) {
				t.Error("shares are missing")
			}
			stop()
			running.Wait()
		}
	})
}
