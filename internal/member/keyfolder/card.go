package keyfolder

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Card is what an operator publishes. The address stays out of the chain's
// hash, so that a member can move.
type Card struct {
	Chain   spec.Hash   `json:"chain,omitzero"` // the running chain to join; zero for a ceremony
	Address string      `json:"address"`
	Member  spec.Member `json:"member"`
}

// JSON returns the card as a file.
func (c Card) JSON() []byte { return Indented(c) }

// Fingerprint returns what the card's owner posts, for all others to compare. At a ceremony it covers the address, from
// which the peers file is made. A motion holds no address, so a newcomer's is that of its keys alone.
func (c Card) Fingerprint() spec.Hash {
	id := c.Member.ID(c.Chain)
	if c.Chain != (spec.Hash{}) {
		return id
	}
	return curve.Hash("card", id[:], []byte(c.Address))
}

// ParseCard decodes a card, which its operator may have yet to sign. It checks nothing.
func ParseCard(data []byte) (card Card, ok bool) {
	in := json.NewDecoder(bytes.NewReader(data))
	in.DisallowUnknownFields()
	ok = in.Decode(&card) == nil && json.Valid(data) && card.Address != ""
	return card, ok
}

// CardIn returns the card in a key folder, unchecked, or an empty one. A machine that replaces a lost one has none.
func CardIn(dir string) Card {
	data, _ := ReadFile(CardPath(dir))
	card, _ := ParseCard(data)
	return card
}

// Verify checks the card's address, keys and proofs.
func (c Card) Verify() error { return errors.Join(c.Member.Verify(c.Chain), CheckAddress(c.Address)) }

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

// hostPattern fits names and IP addresses, and nothing that could garble a terminal.
var hostPattern = regexp.MustCompile(`^[\w.:%-]+$`)

// CheckAddress fails unless address is a host and port that can be dialled.
func CheckAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); !hostPattern.MatchString(host) || err != nil || number == 0 {
		return fmt.Errorf("the address %q must be HOST:PORT, such as beacon.example.org:7100", address)
	}
	return nil
}
