package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestANewMachineRestoresAnUnlabelledBackupOnlyIfItsKeysHadASeat(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(-time.Minute).UnixMilli(), EpochsPerBlock: 1, RoundsPerEpoch: 2})
	n.Change(2, spec.Changes{Renewals: n.Renew(2, 0)})
	url, stop := apitest.Live(n, 10)
	defer stop()
	for _, c := range []struct {
		seed       keys.Seed
		flags      string
		isRestored bool
	}{{n.SeedOf(n.KeysOf(n.Newest())[0]), "", true}, {keys.Seed{1}, "", false}, {keys.Seed{1}, "--force", true}} {
		dir := t.TempDir()
		chaintest.Must(keyfolder.AddKeys(filepath.Join(dir, "keys"), "1", "", c.seed))
		mustRunIn(t, dir, "tar -cf keys.tar keys")
		settings := fmt.Sprintf("[member]\ngenesis = '%[1]s/genesis.json'\nkeys = '%[1]s/new'\nrestore-from = [%q]\n", dir, url)
		chaintest.Must(0, os.WriteFile(filepath.Join(dir, "member.toml"), []byte(settings), 0o600))
		chaintest.Must(0, os.WriteFile(filepath.Join(dir, "genesis.json"), n.Info(), 0o600))
		said, err := runIn(dir, "tallyglass keys restore --config member.toml keys.tar "+c.flags)
		if (err == nil) != c.isRestored || keyfolder.HoldsNoKeys(filepath.Join(dir, "new")) == c.isRestored ||
			strings.Contains(said, "names no chain") == c.isRestored {
			t.Errorf("with the flags %q, restored should be %v: %v\n%s", c.flags, c.isRestored, err, said)
		}
	}
}
