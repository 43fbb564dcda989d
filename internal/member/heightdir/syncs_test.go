package heightdir_test

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestABlockWaitsOnceForItsSyncsAndIsNeverUnsyncedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := heightdir.Beside(t.TempDir())
		chaintest.Must(0, d.Jot(3, heightdir.SeedName, []byte("seed")))
		durable.SyncTime(string(d))
		var mu sync.Mutex
		var synced []string
		defer func(before func(string)) { durable.BeforeSync = before }(durable.BeforeSync)
		durable.BeforeSync = func(path string) {
			time.Sleep(time.Second)
			mu.Lock()
			defer mu.Unlock()
			synced = append(synced, filepath.Base(path))
		}
		began := time.Now()
		chaintest.Must(0, d.Jot(3, "value", []byte("value")))
		chaintest.Must(0, d.Put(3, "block", []byte("block")))
		if slices.Sort(synced); time.Since(began) != time.Second || !slices.Equal(synced, []string{"3", "block", "seed"}) {
			t.Errorf("%v were synced, in %v", synced, time.Since(began))
		}
		if took := durable.SyncTime(string(d)); took != time.Second {
			t.Errorf("a sync is said to take %v", took)
		}
		synced = nil
		if chaintest.Must(0, d.Put(3, "block", []byte("block"))); synced[0] != "block.tmp" {
			t.Errorf("an unsynced copy has taken the block's place: %v", synced)
		}
	})
}
