package keys_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// If this fails, every operator's seed has stopped giving its keys.
func TestASeedAlwaysGivesTheSameKeys(t *testing.T) {
	m := keys.Derive(keys.Seed{1}).Seat(spec.Hash{}, "a", spec.KeyVersion{}, keys.DeriveOperator(keys.Seed{2}), chaintest.Random(1))
	if got := m.ID(spec.Hash{}).String(); got != "5d9b4b24ef6e270fb2d42a3d29170c3086779202dfdfc225dfeeaf79ec43070a" {
		t.Errorf("the member's ID is %s", got)
	}
}

func TestSeatIn(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{})
	if i, ok := net.Keys[2].SeatIn(net.Committee(0)); i != 2 || !ok {
		t.Errorf("member 2 was found as %d, %v", i, ok)
	}
	if _, ok := keys.Derive(keys.Seed{}).SeatIn(net.Committee(0)); ok {
		t.Error("a stranger was found")
	}
}

func TestKeysAreNeverLogged(t *testing.T) {
	var log bytes.Buffer
	k := keys.Derive(keys.Seed{})
	slog.New(slog.NewJSONHandler(&log, nil)).Info("", "keys", k)
	fmt.Fprintf(&log, "%v %#v %d", k, k, *k)
	if strings.Count(log.String(), "[private keys]") != 4 {
		t.Error(log.String())
	}
}
