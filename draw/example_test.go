package draw_test

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

// recorded returns a chain that began with the year 2027, and its round 5. A real program has both from package client.
func recorded() (*beacon.Chain, *beacon.Round) {
	info, _ := os.ReadFile("../docs/vectors/chains/n13.json")
	chain, err := beacon.ParseInfo(info)
	if err != nil {
		log.Fatal(err)
	}
	file, _ := os.ReadFile("../beacon/testdata/round-5.json")
	round, err := chain.VerifyRound(file)
	if err != nil {
		log.Fatal(err)
	}
	return chain, round
}

func Example() {
	chain, round := recorded()
	now := round.Due.Add(-10 * time.Minute)

	entrants := func(layout draw.Layout) (*draw.List, error) {
		return draw.ReadList(strings.NewReader("Ann\nBo\nCy\nDi\n"), layout)
	}
	list, err := entrants(draw.Layout{Format: draw.Text})
	if err != nil {
		log.Fatal(err)
	}
	rules := draw.Rules{Title: "Raffle", Method: draw.Winners, Count: 1, Alternates: 2}
	plan, err := draw.Commit(chain, chain.RoundAt(now.Add(10*time.Minute)), now, rules, list)
	if err != nil {
		log.Fatal(err)
	}
	published := plan.Hash() // now, and where it cannot be changed

	// Ten minutes later.
	receipt, err := plan.Run(chain, nil, round, list, 0)
	if err != nil {
		log.Fatal(err)
	}
	var file bytes.Buffer
	if _, err := receipt.WriteTo(&file); err != nil {
		log.Fatal(err)
	}

	// Years later, anybody.
	checked, err := draw.Verify(file.Bytes(), draw.Trust{Chain: chain.Hash(), Plan: published}, entrants)
	if err != nil {
		log.Fatal("not the draw that was announced: ", err)
	}
	fmt.Println(len(checked.Result.Winners), "winner and", len(checked.Result.Alternates), "alternates")
	// Output: 1 winner and 2 alternates
}

// An entrant can check that they were in a draw whose list is private.
func ExamplePlan_Prove() {
	chain, round := recorded()
	now := round.Due

	list, err := draw.ReadList(strings.NewReader("name,weight\nAnn,1\nBo,4\nCy,2\n"), draw.Layout{Format: draw.CSV})
	if err != nil {
		log.Fatal(err)
	}
	plan, err := draw.Commit(chain, chain.RoundAt(now.Add(time.Hour)), now, draw.Rules{Method: draw.Winners, Count: 1}, list)
	if err != nil {
		log.Fatal(err)
	}
	proof, err := plan.Prove(list, "Bo")
	if err != nil {
		log.Fatal(err)
	}

	// Bo has only this file, and the two hashes that were published.
	entry, err := draw.VerifyProof(proof.JSON(), draw.Trust{Chain: chain.Hash(), Plan: plan.Hash()})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(entry.Name, "holds", entry.Weight, "of", entry.Plan.Entrants.Weight, "tickets")
	// Output: Bo holds 4 of 7 tickets
}
