// Documents prints what a mirror of a made-up chain would serve, as one JSON object
// from paths to bodies, with the lineage under "handovers".
// With it, the TypeScript client and the page can be timed on a large committee, and
// tried on many handovers, without running any members.
package main

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func main() {
	members := flag.Int("members", 120, "how many members")
	handovers := flag.Uint64("handovers", 0, "how many blocks, from the first on, end with a handover")
	first := flag.Uint64("from", 1, "the first round to print")
	rounds := flag.Uint64("rounds", 150, "how many rounds")
	flag.Parse()

	network := chaintest.New(1, *members, spec.Params{BlocksPerTerm: 4})
	lineage := []string{}
	for height := uint64(1); height <= *handovers; height++ {
		lineage = append(lineage, hex.EncodeToString(network.Change(height, changesAt(network, height)).Bytes()))
	}
	bodies := map[string]any{"/v1/info": string(network.Info()), "handovers": lineage}
	for round := *first; round < *first+*rounds; round++ {
		seal := network.Seal(network.HeightOf(network.EpochOf(round)))
		bodies[fmt.Sprintf("/v1/rounds/%d", round)] = string(network.Open(round).JSON())
		bodies[fmt.Sprintf("/v1/epochs/%d/seal", seal.Epochs[0].Header.Epoch)] = string(seal.JSON())
	}
	err := json.NewEncoder(os.Stdout).Encode(bodies)
	if err != nil {
		log.Fatal(err)
	}
}

// changesAt replaces as many keys as one handover may. Every fifth one replaces a member too.
func changesAt(network *chaintest.Network, height uint64) (changes spec.Changes) {
	committee := network.Newest()
	count := committee.Faults()
	if height%5 == 0 {
		changes.Motion = network.Move([]string{committee.Members[0].Name}, []string{fmt.Sprintf("newcomer-%03d", height)})
		count--
	}
	// A seat may change only four times a term, so the members take turns.
	var renewing []int
	for i := range count {
		renewing = append(renewing, 1+(int(height)*committee.Faults()+i)%(committee.Size()-1))
	}
	slices.Sort(renewing)
	changes.Renewals = network.Renew(height, renewing...)
	return changes
}
