package backup

import (
	"errors"
	"fmt"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
)

// A backup's label says which chain its keys are for. It is the comment of each file, which tar passes over.
const (
	labelRecord   = "comment"
	ceremonyLabel = "a ceremony"
)

func chainLabel(chain spec.Hash) string { return "chain " + chain.String() }

// label is empty if nothing shows which chain the member's keys are for.
func (m Member) label(seeds Seeds) string {
	card := keyfolder.CardIn(m.Dir)
	switch {
	case m.Chain != nil && m.hasSeated(seeds):
		return chainLabel(m.Chain.Hash())
	case !seeds.any(func(seed keyfolder.NodeSeed) bool { return seed.Keys().Owns(&card.Member) }):
		return ""
	case card.Chain == spec.Hash{}:
		return ceremonyLabel
	}
	return chainLabel(card.Chain)
}

// ErrNoSeat reports a backup that may be another chain's. It may also be a newcomer's, or have got its seat
// by a handover that the member's chain lacks.
var ErrNoSeat = errors.New("it names no chain, and its keys are not known to have had a seat on this one")

// ReadOwn reads and checks the keys in a backup, and refuses it unless it is sure to be of the member's chain,
// if that has begun.
// With [ErrNoSeat], it returns the keys too.
func (m Member) ReadOwn(file string) (Seeds, error) {
	saved, err := read(file)
	seeds, label := saved.seeds, saved.label
	switch {
	case err != nil || m.Chain == nil || m.hasSeated(seeds) || label == chainLabel(m.Chain.Hash()):
		return seeds, err
	case label != "":
		return nil, fmt.Errorf("%s holds another chain's keys, made for %+q, and this member's chain is %v; "+
			"check the file's name and --config", file, label, m.Chain.Hash())
	}
	return seeds, fmt.Errorf("%s: %w", file, ErrNoSeat)
}
