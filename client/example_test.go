package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
)

// These examples take the chain's hash from $CHAIN, and a mirror from $URL. "tallyglass devnet" prints both.
func Example() {
	ctx, url := context.Background(), os.Getenv("URL")
	hash, err := beacon.ParseHash(os.Getenv("CHAIN"))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, hash, []string{url})
	if err != nil {
		log.Fatal(err)
	}
	// Name the round by the clock. In earnest, choose one minutes ahead, and announce it.
	number := c.RoundAt(time.Now()) + 1
	round, err := c.Wait(ctx, number)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(round.Randomness), "verified bytes")
}

func ExampleClient_Watch() {
	ctx, url := context.Background(), os.Getenv("URL")
	hash, err := beacon.ParseHash(os.Getenv("CHAIN"))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, hash, []string{"http://127.0.0.1:1", url}) // the first is down
	if err != nil {
		log.Fatal(err)
	}
	for round, err := range c.Watch(ctx, 1) {
		if err != nil {
			log.Fatal(err) // only if ctx ends
		}
		if fmt.Print(round.Number, " "); round.Number == 12 {
			break
		}
	}
}

func ExampleClient_Latest() {
	ctx, url := context.Background(), os.Getenv("URL")
	hash, err := beacon.ParseHash(os.Getenv("CHAIN"))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, hash, []string{url})
	if err != nil {
		log.Fatal(err)
	}
	round, err := c.Latest(ctx)
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		fmt.Println("nothing since round", stale.Round.Number)
	} else if err != nil {
		log.Fatal(err)
	} else {
		fmt.Println(round.Randomness)
	}
}

func ExampleClient_Transcript() {
	ctx, url := context.Background(), os.Getenv("URL")
	hash, err := beacon.ParseHash(os.Getenv("CHAIN"))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, hash, []string{url})
	if err != nil {
		log.Fatal(err)
	}
	transcript, err := c.Transcript(ctx, 3)
	if err != nil {
		log.Fatal(err)
	}
	for _, dealer := range transcript.Dealers {
		fmt.Println(dealer.Name)
	}
}
