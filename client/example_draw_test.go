package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

func orExit[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// An organiser registers a lotto, and draws its numbers.
func ExampleClient_Register() {
	ctx := context.Background()
	hash := orExit(beacon.ParseHash(os.Getenv("CHAIN")))
	c := orExit(client.Dial(ctx, hash, []string{os.Getenv("URL")}))

	organiser := draw.NewOrganiser() // in earnest, keep its File, and use draw.ParseOrganiser
	game := draw.Rules{Method: draw.Drums, Drums: []draw.Drum{{Count: 6, Range: draw.Range{Min: 1, Max: 49, Distinct: true}}}}
	orExit(c.Lookahead(ctx)) // which tells the chain of any motion that has changed its lookahead
	plan := orExit(organiser.Plan(c.Chain(), draw.Terms{Rules: game, Closes: draw.Soonest(c.Chain(), time.Now())}, nil))
	fmt.Println("Publish this before it closes:", plan.ID())

	stamp := orExit(c.Register(ctx, orExit(organiser.Sign(plan))))
	round := orExit(c.Wait(ctx, orExit(plan.RoundOf(c.Chain(), stamp))))
	receipt := orExit(plan.Run(c.Chain(), stamp, round, nil, 0))
	fmt.Println(receipt.Result.Drums)

	// Anybody who has the ID gets the same numbers, with no help from the organiser.
	found := orExit(c.Stamp(ctx, plan.ID()))
	claim := orExit(draw.ReadStamp(c.Chain(), found))
	fmt.Println(claim.Outcome(orExit(c.Get(ctx, found.Round)).Randomness, 1000).Numbers)
}
