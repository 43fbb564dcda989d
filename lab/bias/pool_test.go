package bias

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/rig"
)

var twoNetworks = plan{Rounds: 100, Weakness: Sound, Networks: 2}

// records writes those of a network that tallied so many ones and zeros, and whose coalition guessed none right.
func records(t *testing.T, seed uint64, p plan, ones, zeros int, more ...entry) string {
	var text, values bytes.Buffer
	log, dir := newLogbook(&text), t.TempDir()
	for i := range ones + zeros {
		value, guess := spec.Hash{0x80}, spec.Hash{}
		if i >= ones {
			value, guess = guess, value
		}
		values.Write(value[:])
		log.note(entry{computed, uint64(i + 1), brief(value), 0})
		log.note(entry{guessByKeys, uint64(i + 1), brief(guess), 0})
		log.note(entry{guessByMasks, uint64(i + 1), brief(guess), time.Millisecond})
	}
	for _, e := range more {
		log.note(e)
	}
	if err := errors.Join(log.flush(), rig.WriteJSON(filepath.Join(dir, planFile), p),
		os.WriteFile(ceremony.GenesisPath(dir), chaintest.New(seed, 4, spec.Params{}).Chain.Info(), 0o644),
		os.WriteFile(filepath.Join(dir, valuesFile), values.Bytes(), 0o644),
		os.WriteFile(filepath.Join(dir, "coalition-0.log"), text.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAPoolShowsABiasThatNoNetworkDoesAlone(t *testing.T) {
	a, b := records(t, 1, twoNetworks, 63, 37), records(t, 2, twoNetworks, 63, 37)
	if broken := chaintest.Must(Load(a)).Broken(); broken != nil {
		t.Fatal(broken)
	}
	r := chaintest.Must(LoadPool(a, b))
	if r.bit != (rate{126, 200}) || len(r.Broken()) != 1 || r.Void() != nil {
		t.Error(r.bit, r.Broken(), r.Void())
	}
}

func TestOneNetworksFindingBreaksThePool(t *testing.T) {
	clean := records(t, 1, twoNetworks, 50, 50)
	for finding, e := range map[string]entry{
		"forged dealing":         {forgery, 1, string(cancel), 0},
		"not the ones published": {computed, 1, "abc", 0},
		"before it was due":      {computed, 1, brief(spec.Hash{0x80}), clockError},
	} {
		broken := chaintest.Must(LoadPool(clean, records(t, 2, twoNetworks, 50, 50, e))).Broken()
		if len(broken) != 1 || !strings.Contains(broken[0], finding) {
			t.Errorf("%s: found %q", finding, broken)
		}
	}
}

func TestANetworkThatWasCutShortCountsAndVoidsThePool(t *testing.T) {
	r := chaintest.Must(LoadPool(records(t, 1, twoNetworks, 50, 50), records(t, 2, twoNetworks, 50, 49)))
	if r.bit != (rate{100, 199}) || r.Void() == nil {
		t.Error(r.bit, r.Void())
	}
}

func TestAPoolTakesOnlyThePlannedNetworks(t *testing.T) {
	rigged := twoNetworks
	rigged.Rigged = true
	a, b := records(t, 1, twoNetworks, 50, 50), records(t, 2, twoNetworks, 50, 50)
	for want, folders := range map[string][]string{
		"are of 1":   {a},
		"are of 3":   {a, b, records(t, 3, twoNetworks, 50, 50)},
		"same chain": {a, a},
		"differ":     {a, records(t, 3, rigged, 50, 50)},
	} {
		if _, err := LoadPool(folders...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
