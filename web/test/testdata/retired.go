// This prints what two mirrors would answer for one chain, which has a draw of six numbers. One has the true history,
// in which the first committee retires in block 2. The other's was forged with that committee's keys.
// In a second pair of histories that committee retires after the draw, and its keys forge the draw's own round.
package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	. "tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func main() {
	start := time.Now().Add(-time.Hour).Truncate(time.Minute)
	params := spec.Params{StartMS: start.UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 2}
	honest, forged := New(1, 7, params), New(1, 7, params)
	honest.Change(2, spec.Changes{Renewals: honest.Renew(2, 1, 4)})
	forged.Change(2, spec.Changes{Motion: forged.Move(nil, []string{"mallory"})})

	chain, organiser := Must(beacon.ParseInfo(honest.Info())), draw.NewOrganiser()
	rules := draw.Rules{Method: draw.Integers, Count: 6, Range: &draw.Range{Min: 1, Max: 49, Distinct: true}}
	plan := Must(organiser.Plan(chain, draw.Terms{Rules: rules, Closes: start.Add(time.Minute)}, nil))
	id := registry.ID(plan.ID())
	answers := func(n *Network) map[string]string {
		n.Register(id.FirstHeight(n.Params), Must(registry.ParseSigned(Must(organiser.Sign(plan))))...)
		all := map[string]string{"/v1/info": string(n.Info()), "/v1/lineage": string(n.LineageJSON(1, true))}
		for round := uint64(33); round <= 40; round++ {
			all[fmt.Sprint("/v1/rounds/", round)] = string(n.Open(round).JSON())
			all[fmt.Sprintf("/v1/epochs/%d/seal", n.EpochOf(round))] = string(n.Seal(n.HeightOf(n.EpochOf(round))).JSON())
		}
		all["/v1/rounds/latest"] = all["/v1/rounds/40"]
		all["/v1/draws/"+id.String()] = fmt.Sprintf(`{"stamp":%q}`, hex.EncodeToString(n.Stamp(id, 10).Bytes()))
		return all
	}
	retiring := New(1, 7, params)
	past, otherPast := answers(retiring), answers(New(1, 7, params).DealOtherwise())
	retiring.Change(12, spec.Changes{Renewals: retiring.Renew(12, 1, 4)})
	past["/v1/lineage"] = string(retiring.LineageJSON(1, true))
	Must(0, json.NewEncoder(os.Stdout).Encode(map[string]any{
		"chain": chain.Hash(), "id": id.String(), "plan": plan, "honest": answers(honest), "forged": answers(forged),
		"past": past, "otherPast": otherPast}))
}
