package mirror

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// withGenesisFile returns the settings of a mirror with no upstream, whose folder has a genesis file.
func withGenesisFile(t *testing.T, hash spec.Hash, info []byte) Config {
	c := Config{Hash: hash, Dir: t.TempDir()}
	chaintest.Must(0, os.WriteFile(filepath.Join(c.Dir, "genesis.json"), info, 0o600))
	return c
}

// Allocations stand for the work, since they do not depend on the machine.
func TestARestartChecksNoKeysProofAgain(t *testing.T) {
	net := chaintest.New(1, 16, spec.Params{})
	info := net.Info()
	c := withGenesisFile(t, net.Hash(), info)
	reloading := testing.AllocsPerRun(3, func() { chaintest.Must(spec.ReloadInfo(c.Hash, info)) })
	checking := testing.AllocsPerRun(3, func() { chaintest.Must(spec.VerifyInfo(c.Hash, info)) })
	if got := testing.AllocsPerRun(3, func() { chaintest.Must(c.findChain(t.Context())) }); got > (reloading+checking)/2 {
		t.Errorf("it makes %v allocations, where reloading takes %v and checking %v", got, reloading, checking)
	}
}

func TestARestartRefusesAChangedGenesis(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	info := net.Info()
	spoilt := [][]byte{nil, info[:len(info)/2]}
	for _, digits := range regexp.MustCompile(`\d+`).FindAllIndex(info, -1) { // which are in every key, proof and parameter
		changed := bytes.Clone(info)
		changed[digits[1]-1] ^= 1
		spoilt = append(spoilt, changed)
	}
	c := withGenesisFile(t, net.Hash(), info)
	for _, data := range spoilt {
		chaintest.Must(0, os.WriteFile(filepath.Join(c.Dir, "genesis.json"), data, 0o600))
		if _, err := c.findChain(t.Context()); err == nil || !strings.Contains(err.Error(), "missing or damaged") {
			t.Fatalf("got %v for %s", err, data)
		}
	}
	c.Chain = net.Chain
	chaintest.Must(c.findChain(t.Context()))
	if held := chaintest.Must(os.ReadFile(filepath.Join(c.Dir, "genesis.json"))); !bytes.Equal(held, info) {
		t.Errorf("the folder still holds %s", held)
	}
	other := withGenesisFile(t, net.Hash(), chaintest.New(2, 4, spec.Params{}).Info())
	if _, err := other.findChain(t.Context()); err == nil || !strings.Contains(err.Error(), "use another folder") {
		t.Errorf("got %v for another chain's folder", err)
	}
}
