package backup

import (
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

// ReadOwn is [Read], but refuses the backup of another chain. It reports whether it is sure of the chain.
// It cannot be if the backup has no label, and its keys got their seat by a handover that this machine lacks.
func (m Member) ReadOwn(file string) (seeds Seeds, isSure bool, err error) {
	saved, err := read(file)
	seeds, label := saved.seeds, saved.label
	switch {
	case err != nil || m.Chain == nil:
		return seeds, false, err
	case m.hasSeated(seeds) || label == chainLabel(m.Chain.Hash()):
		return seeds, true, nil
	case label != "":
		return nil, false, fmt.Errorf("%s holds another chain's keys, made for %+q, and this member's chain is %v; "+
			"check the file's name and --config", file, label, m.Chain.Hash())
	}
	return seeds, false, nil
}
