package check

import (
	"slices"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/check/history"
)

func TestRoundsAreJudgedByTheLineageThatWasServed(t *testing.T) {
	renewing := func(member int) *chaintest.Network {
		n := chaintest.New(1, 4, spec.Params{StartMS: 1e12, RoundsPerEpoch: 2, EpochsPerBlock: 1})
		n.Change(1, spec.Changes{Renewals: n.Renew(1, member)})
		return n
	}
	one, other := renewing(0), renewing(1)
	lineage := one.LineageJSON(1, true)
	forged := slices.Clone(lineage)
	forged[len(forged)/2] ^= 1
	for name, c := range map[string]struct {
		lineages [][]byte
		broken   []Promise
	}{
		"one lineage":  {[][]byte{lineage, lineage}, nil},
		"none":         {nil, []Promise{Verifiable}},
		"a forged one": {[][]byte{lineage, forged}, []Promise{Verifiable}},
		"two":          {[][]byte{lineage, other.LineageJSON(1, true)}, []Promise{OneValue}},
	} {
		s := story{history.New(one.Chain)}
		s.answer("a", history.Round, 3, 6.1, 200, one.Open(3).JSON())
		for _, body := range c.lineages {
			s.answer("a", history.Lineage, 1, 7, 200, body)
		}
		if broken := chaintest.Must(Judge(s.History)).Broken(); !slices.Equal(broken, c.broken) {
			t.Errorf("with %s, the history breaks %v, want %v", name, broken, c.broken)
		}
	}
}
