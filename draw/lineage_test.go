package draw

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The committees begin at rounds 1, 9, 13 and 21, and a header names the next one from its epoch's first round on.
func TestAReceiptHoldsTheLineageOfItsRound(t *testing.T) {
	const names, path = "ann\nbob\ncy\n", "../docs/vectors/receipt-lineage.json"
	net := chaintest.Changing(1, spec.Params{StartMS: 1_800_000_000_000, RoundsPerEpoch: 2, EpochsPerBlock: 2,
		LookaheadMS: 60000, TimeoutMS: 1500, BlocksPerTerm: 4})
	chain, list := net.Reader(), must(ReadList(strings.NewReader(names), Layout{Format: Text}))
	must(0, chain.VerifyLineage(net.LineageJSON(1, true)))
	var brief []string
	for _, h := range net.Handovers(1) {
		brief = append(brief, `"`+hex.EncodeToString(h.Brief().Bytes())+`"`)
	}
	type vector struct {
		Name     string      `json:"name"`
		Expect   string      `json:"expect"`
		Chain    beacon.Hash `json:"chain"`
		PlanHash beacon.Hash `json:"plan_hash"`
		List     string      `json:"list"`
		Receipt  string      `json:"receipt"`
	}
	var published []vector
	for needed, round := range []uint64{6, 7, 14, 30} {
		plan := must(Commit(chain, round, time.Unix(0, 0), Rules{Title: "a draw", Method: Shuffle}, list))
		receipt := file(must(plan.Run(chain, nil, must(chain.VerifyRound(net.Open(round).JSON())), list, 0)))
		verify := func(receipt string) error {
			entrants := func(Layout) (*List, error) { return list, nil }
			_, err := VerifyFile(strings.NewReader(receipt), int64(len(receipt)), Trust{Chain: chain.Hash(), Plan: plan.Hash()}, entrants)
			return err
		}
		lineage := `"lineage": [` + strings.Join(brief[:needed], ",") + "]"
		if err := verify(receipt); err != nil || strings.Contains(receipt, lineage) != (needed > 0) {
			t.Errorf("round %d: the receipt lacks its %d handovers (error: %v)", round, needed, err)
		}
		published = append(published, vector{fmt.Sprint(needed, " handovers"), "valid", chain.Hash(), plan.Hash(), names, receipt})
		if needed != 2 {
			continue
		}
		full := `"` + hex.EncodeToString(net.Handovers(2)[0].Bytes()) + `"`
		bad := map[string][]string{
			"one too few": brief[:1], "one skipped": brief[1:2], "one too many": brief,
			"one repeated": {brief[0], brief[0], brief[1]}, "one with its changes": {brief[0], full},
		}
		for _, name := range slices.Sorted(maps.Keys(bad)) {
			changed := strings.Replace(receipt, lineage, `"lineage": [`+strings.Join(bad[name], ",")+"]", 1)
			if err := verify(changed); !errors.Is(err, beacon.ErrInvalid) {
				t.Errorf("%s: got %v", name, err)
			}
			published = append(published, vector{name, "invalid", chain.Hash(), plan.Hash(), names, changed})
		}
	}
	want := append(must(json.MarshalIndent(published, "", " ")), '\n')
	if *update {
		must(0, os.WriteFile(path, want, 0o644))
	}
	if string(must(os.ReadFile(path))) != string(want) {
		t.Error("the code no longer gives the published vectors; old receipts may have stopped verifying")
	}
}
