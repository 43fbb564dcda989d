package ceremony

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/member/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A Card is what an operator publishes. The address stays out of the chain's
// hash, so that a member can move.
type Card struct {
	Chain   spec.Hash   `json:"chain,omitzero"` // the running chain to join; zero for a ceremony
	Address string      `json:"address"`
	Member  spec.Member `json:"member"`
}

// JSON returns the card as a file.
func (c Card) JSON() []byte { return indented(c) }

// ParseCard decodes a card, which its operator may have yet to sign. It checks nothing.
func ParseCard(data []byte) (card Card, ok bool) {
	in := json.NewDecoder(bytes.NewReader(data))
	in.DisallowUnknownFields()
	ok = in.Decode(&card) == nil && json.Valid(data) && card.Address != ""
	return card, ok
}

// Verify checks the card's address, keys and proofs.
func (c Card) Verify() error { return errors.Join(c.Member.Verify(c.Chain), checkAddress(c.Address)) }

// LoadCard reads a signed card, and checks it.
func LoadCard(path string) (Card, error) {
	data, err := ReadPublicFile(path)
	if err != nil {
		return Card{}, err
	}
	card, ok := ParseCard(data)
	if !ok {
		return Card{}, fmt.Errorf("%s is not a public.json from \"tallyglass keygen\"", path)
	}
	if len(card.Member.OperatorProof) == 0 {
		return Card{}, fmt.Errorf("%s is not signed yet; its operator must run \"tallyglass sign\" on it", path)
	}
	if err := card.Verify(); err != nil {
		return Card{}, fmt.Errorf("%s: %w", path, err)
	}
	return card, nil
}

// Assemble makes the chain of the cards' members, and their addresses by member
// number. Settings left zero are derived. The order of the cards does not matter.
func Assemble(p spec.Params, cards []Card) (*spec.Chain, []string, error) {
	s, err := schedule.Derive(p, len(cards))
	if err != nil {
		return nil, nil, err
	}
	g := spec.Genesis{Params: s.Params}
	var addresses []string
	byName := func(a, b Card) int { return strings.Compare(a.Member.Name, b.Member.Name) }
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
		old, err := ReadFile(f.path)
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
		if err := durable.Replace(f.path, f.data, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// LoadMembersGenesis is [LoadGenesis] for a member that is starting. It notes the chain's hash
// in the keys folder, so that later starts need not check every member's proofs again.
func LoadMembersGenesis(path, keysDir string) (*spec.Chain, error) {
	note := filepath.Join(keysDir, "genesis.verified")
	if verified, _ := os.ReadFile(note); len(verified) == len(spec.Hash{}) {
		data, _ := ReadFile(path) // LoadGenesis explains any failure
		if chain, err := spec.ReloadInfo(spec.Hash(verified), data); err == nil {
			return chain, nil
		}
	}
	chain, err := LoadGenesis(path)
	if err == nil {
		hash := chain.Hash()
		// Without it the next start is only slower. It is synced, since a power cut is when that matters most.
		_ = durable.Replace(note, hash[:], 0o600)
	}
	return chain, err
}

// LoadGenesis reads and checks a genesis file.
func LoadGenesis(path string) (*spec.Chain, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	chain, err := spec.ParseInfo(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}

// maxFile has room for the largest file, a draft. That holds the lineage, to which
// 39 colluders can add 1.7 MB a year, and no lineage may stop an operator from renewing its keys.
const maxFile = 128 << 20

// ReadFile reads an operator's file. It stops at a bound, so that naming a disk
// or /dev/zero by mistake costs no memory.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxFile+1))
	if len(data) > maxFile {
		return nil, fmt.Errorf("%s is far too large for its purpose; check the path", path)
	}
	return data, err
}

// ReadPublicFile is [ReadFile] for a file that is passed around, and so must hold no secret.
func ReadPublicFile(path string) ([]byte, error) {
	data, err := ReadFile(path)
	if bytes.Contains(data, []byte(secretPrefix)) {
		return nil, fmt.Errorf("%s is a secret key, which must stay with its operator; use the public file beside it", path)
	}
	return data, err
}

func indented(v any) []byte {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		panic(err) // only this package's own types come here
	}
	return append(data, '\n')
}
