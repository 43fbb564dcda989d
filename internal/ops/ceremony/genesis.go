// Package ceremony starts a chain with nobody trusted. Each operator makes keys
// alone and publishes a card. Anybody can assemble the cards into the genesis,
// and everybody who does so gets the same hash.
package ceremony

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Assemble makes the chain of the cards' members, and their addresses by member
// number. Settings left zero are derived. The order of the cards does not matter.
func Assemble(p spec.Params, cards []keyfolder.Card) (*spec.Chain, []string, error) {
	s, err := schedule.Derive(p, len(cards))
	if err != nil {
		return nil, nil, err
	}
	g := spec.Genesis{Params: s.Params}
	var addresses []string
	byName := func(a, b keyfolder.Card) int { return strings.Compare(a.Member.Name, b.Member.Name) }
	for _, card := range slices.SortedFunc(slices.Values(cards), byName) {
		if card.Chain != (spec.Hash{}) {
			return nil, nil, fmt.Errorf("%s made its card for a running chain, with --join", card.Member.Name)
		}
		g.Members, addresses = append(g.Members, card.Member), append(addresses, card.Address)
	}
	chain, err := spec.NewChain(g)
	if err != nil {
		return nil, nil, err
	}
	return chain, addresses, checkDistinct(chain, addresses)
}

// GenesisPath returns where [Publish] puts the genesis.
func GenesisPath(dir string) string { return filepath.Join(dir, "genesis.json") }

// PeersPath returns where [Publish] puts the peers file.
func PeersPath(dir string) string { return filepath.Join(dir, "peers.json") }

// Publish writes the genesis and the peers file into dir. It may be repeated,
// but it replaces no file that differs.
func Publish(dir string, chain *spec.Chain, addresses []string) error {
	files := []struct {
		path string
		data []byte
	}{{PeersPath(dir), PeersFile(chain, addresses)}, {GenesisPath(dir), chain.Info()}}
	// The genesis is compared first, as the likelier to explain a difference. It is
	// written last, so that a folder that has it has both.
	for _, f := range slices.Backward(files) {
		old, err := keyfolder.ReadFile(f.path)
		if err == nil && !bytes.Equal(old, f.data) {
			return fmt.Errorf("%s exists and differs; move it away or choose another folder", f.path)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	for _, f := range files {
		if err := durable.Publish(f.path, f.data); err != nil { // the member runs as another user
			return err
		}
	}
	return nil
}

// LoadMembersGenesis is [LoadGenesis] for a member that is starting. It notes the chain's hash
// in the keys folder, so that later starts need not check every member's proofs again.
func LoadMembersGenesis(path, keysDir string) (*spec.Chain, error) {
	note := filepath.Join(keysDir, "genesis.verified")
	verified, unread := durable.ReadDispensable(note)
	if len(verified) == len(spec.Hash{}) {
		data, _ := keyfolder.ReadFile(path) // LoadGenesis explains any failure
		if chain, err := spec.ReloadInfo(spec.Hash(verified), data); err == nil {
			return chain, nil
		}
	}
	chain, err := LoadGenesis(path)
	if err == nil && unread == nil {
		hash := chain.Hash()
		// Without it the next start is only slower. It is synced, since a power cut is when that matters most.
		_ = durable.Replace(note, hash[:], 0o600)
	}
	return chain, err
}

// LoadGenesis reads and checks a genesis file.
func LoadGenesis(path string) (*spec.Chain, error) {
	data, err := keyfolder.ReadFile(path)
	if err != nil {
		return nil, err
	}
	chain, err := spec.ParseInfo(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}
