package ceremony

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var params = spec.Params{StartMS: 1e12, PeriodMS: 2000}

func operators(t *testing.T) (dirs []string, cards []keyfolder.Card) {
	for i, name := range []string{"dan", "bea", "cy", "ann"} {
		dir := filepath.Join(t.TempDir(), "keys")
		chaintest.Must(keyfolder.Keygen(dir, name, fmt.Sprintf("%s.example:%d", name, 7100+i)))
		dirs, cards = append(dirs, dir), append(cards, chaintest.Must(keyfolder.LoadCard(keyfolder.CardPath(dir))))
	}
	return dirs, cards
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("the error is %v, and should say %q", err, words)
	}
}

func TestEveryOperatorGetsTheSameChain(t *testing.T) {
	dirs, cards := operators(t)
	out := t.TempDir()
	for range cards {
		cards = append(cards[1:], cards[0])
		chain, addresses, err := Assemble(params, cards)
		if err := errors.Join(err, Publish(out, chain, addresses)); err != nil {
			t.Fatal(err) // Publish refuses files that differ
		}
	}
	chain := chaintest.Must(LoadGenesis(GenesisPath(out)))
	peers := chaintest.Must(ReadPeers(PeersPath(out)))
	if member, ok := chaintest.Must(keyfolder.LoadKeys(dirs[0])).SeatIn(chain.Committee(0)); !ok || member != 3 || len(peers) != len(chain.Members) || peers[chain.Members[member].Name] != "dan.example:7100" {
		t.Errorf("dan is member %d (%v) among %v", member, ok, peers)
	}
	later := params
	later.StartMS++
	other, addresses, _ := Assemble(later, cards)
	wantError(t, Publish(out, other, addresses), "exists and differs")
}

func TestKeygenNeverOverwrites(t *testing.T) {
	dirs, _ := operators(t)
	for _, path := range []string{keyfolder.SeedPath(dirs[0]), keyfolder.RecordPath(dirs[0])} {
		if mode := chaintest.Must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %o", path, mode)
		}
	}
	chaintest.Must(signstate.Load(keyfolder.RecordPath(dirs[0])))
	seed := chaintest.Must(os.ReadFile(keyfolder.SeedPath(dirs[0])))
	os.Remove(keyfolder.RecordPath(dirs[0]))
	_, err := keyfolder.Keygen(dirs[0], "dan", "dan.example:1")
	wantError(t, err, "never overwritten")
	if _, err := os.Stat(keyfolder.RecordPath(dirs[0])); err == nil {
		t.Error("an old key got a fresh record, and could sign twice")
	}
	if !bytes.Equal(seed, chaintest.Must(os.ReadFile(keyfolder.SeedPath(dirs[0])))) {
		t.Error("the seed has changed")
	}
}

func TestBadCardsAreRefused(t *testing.T) {
	dirs, cards := operators(t)
	_, err := keyfolder.LoadCard(keyfolder.SeedPath(dirs[0]))
	wantError(t, err, "is a secret key")

	for _, file := range []string{`{"adress": ""}`, string(keyfolder.Indented(cards[0])) + "{}"} {
		os.WriteFile(keyfolder.CardPath(dirs[0]), []byte(file), 0o644)
		_, err = keyfolder.LoadCard(keyfolder.CardPath(dirs[0]))
		wantError(t, err, "is not a public.json")
	}

	stolen := cards[0]
	stolen.Member.Name = "eve"
	os.WriteFile(keyfolder.CardPath(dirs[0]), keyfolder.Indented(stolen), 0o644)
	if _, err := keyfolder.LoadCard(keyfolder.CardPath(dirs[0])); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("a card with another's keys: %v", err)
	}
	_, _, err = Assemble(params, slices.Concat(cards, cards[:1]))
	wantError(t, err, "repeated")
	cards[1].Address = cards[0].Address
	_, _, err = Assemble(params, cards)
	wantError(t, err, "both have the address")
}

// An address comes from another operator, and goes to this one's terminal.
func TestAnAddressIsAHostAndAPort(t *testing.T) {
	for address, good := range map[string]bool{
		"beacon-1.Example.org:7400": true, "10.0.0.1:1": true, "[fe80::1%eth0]:65535": true, "in_house:80": true,
		":7400": false, "host:0": false, "host:65536": false, "https://host:443": false,
		" host:7400": false, "host/path:7400": false, "\x1bc:7400": false,
	} {
		if err := keyfolder.CheckAddress(address); (err == nil) != good {
			t.Errorf("%q: %v", address, err)
		}
	}
}

func TestNoSettingIsRounded(t *testing.T) {
	_, err := Settings{Period: 1500 * time.Microsecond}.Schedule(time.UnixMilli(0), 4)
	wantError(t, err, "whole milliseconds")
}

func TestBadFilesSayWhatIsWrong(t *testing.T) {
	dirs, cards := operators(t)
	chain, addresses, _ := Assemble(params, cards)
	good, path := string(PeersFile(chain, addresses)), PeersPath(t.TempDir())
	for words, file := range map[string]string{
		"not a peers file":  "[]",
		"must be HOST:PORT": strings.Replace(good, ":7100", "", 1),
	} {
		os.WriteFile(path, []byte(file), 0o644)
		_, err := ReadPeers(path)
		wantError(t, err, words)
	}
	os.Truncate(path, keyfolder.MaxFile+1)
	_, err := LoadGenesis(path)
	wantError(t, err, "too large")
	os.Truncate(keyfolder.SeedPath(dirs[0]), 40)
	_, err = keyfolder.LoadKeys(dirs[0])
	wantError(t, err, "is damaged")
	_, err = keyfolder.LoadKeys(t.TempDir())
	wantError(t, err, "holds no keys")
}

func TestAMemberSkipsTheProofsOnlyOfAGenesisThatItHasVerified(t *testing.T) {
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "genesis.json")
	chain := chaintest.New(1, 4, spec.Params{}).Chain
	for _, c := range []*spec.Chain{chain, chain, chaintest.New(2, 4, spec.Params{}).Chain, chain} {
		os.WriteFile(path, c.Info(), 0o600)
		if got, err := LoadMembersGenesis(path, dir); err != nil || got.Hash() != c.Hash() {
			t.Fatalf("another chain was loaded, or none: %v", err)
		}
	}
	proof := func(member int) []byte { return fmt.Appendf(nil, "%x", []byte(chain.Members[member].EncryptionProof)) }
	os.WriteFile(path, bytes.Replace(chain.Info(), proof(0), proof(1), 1), 0o600)
	if _, err := LoadMembersGenesis(path, dir); err == nil {
		t.Error("a wrong proof was accepted")
	}
}

// A reader of the brief genesis leaves these checks to the members. Each of these files has the hash that it names.
func TestAMemberRefusesARogueKeyAtEveryStart(t *testing.T) {
	var cases []struct{ Name, Input string }
	chaintest.Must(0, json.Unmarshal(chaintest.Must(os.ReadFile("../../../docs/vectors/genesis.json")), &cases))
	inputs := map[string]string{}
	for _, c := range cases {
		inputs[c.Name] = c.Input
	}
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "genesis.json")
	chaintest.Must(0, os.WriteFile(path, chaintest.New(1, 4, spec.Params{}).Chain.Info(), 0o600))
	chaintest.Must(LoadMembersGenesis(path, dir))
	for _, name := range []string{"rogue certificate key", "rogue encryption key"} {
		chaintest.Must(0, os.WriteFile(path, []byte(inputs[name]), 0o600))
		for range 2 {
			_, err := LoadMembersGenesis(path, dir)
			wantError(t, err, "the proof of the")
		}
	}
}

func TestNoDamagedKeyFileIsTakenForAnotherKey(t *testing.T) {
	dir, seed := t.TempDir(), keys.Seed{} // each of its digits is one bit away from a space
	folder := chaintest.Must(keyfolder.AddKeys(dir, "later", "ann", seed))
	sound := chaintest.Must(os.ReadFile(keyfolder.SeedPath(folder)))
	for at := range sound {
		versions := [][]byte{sound[:at]}
		for bit := range 8 {
			flipped := bytes.Clone(sound)
			flipped[at] ^= 1 << bit
			versions = append(versions, flipped)
		}
		for _, damaged := range versions {
			chaintest.Must(0, os.WriteFile(keyfolder.SeedPath(folder), damaged, 0o600))
			if k, err := keyfolder.LoadKeys(folder); err == nil && (k.Name != "ann" || !k.Link.Equal(keys.Derive(seed).Link)) {
				t.Fatalf("%q was taken for other keys, or for those of another seat", damaged)
			}
		}
	}
}

func TestAKeyFileWithoutAChecksumIsReadAndComparedWithItsCard(t *testing.T) {
	dir := t.TempDir()
	card := chaintest.Must(keyfolder.Keygen(dir, "ann", "ann.example:7400"))
	file := bytes.TrimSpace(chaintest.Must(os.ReadFile(keyfolder.SeedPath(dir))))
	load := func(digits []byte) error {
		chaintest.Must(0, os.WriteFile(keyfolder.SeedPath(dir), fmt.Appendf(nil, "TALLYGLASS-SECRET-SEED-1-%s\n", digits), 0o600))
		_, err := keyfolder.LoadKeys(dir)
		return err
	}
	wantError(t, load(bytes.Repeat([]byte("7"), 64)), "is damaged")
	card.Member.LinkKey[0] ^= 1
	chaintest.Must(0, os.WriteFile(keyfolder.CardPath(dir), card.JSON(), 0o644))
	if err := load(file[len(file)-64:]); err != nil {
		t.Errorf("beside a damaged card, a sound key gives: %v", err)
	}
}
