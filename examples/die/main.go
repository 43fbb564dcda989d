// Die waits for a round and rolls a die. It verifies the round itself, and so needs no relay.
//
//	go run ./examples/die CHAIN URL...
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/game"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("give the chain's hash, and the URLs of some mirrors")
	}
	ctx := context.Background()
	c := orExit(client.Dial(ctx, orExit(beacon.ParseHash(os.Args[1])), os.Args[2:]))
	// Choose by the clock, and leave two periods and 5 s, so that nobody can know the round yet.
	number := c.RoundAt(time.Now().Add(5*time.Second)) + 3
	fmt.Println("round", number) // tell the players before it comes
	round := orExit(c.Wait(ctx, number))
	fmt.Println("die", orExit(game.From(round).Die("turn 1", 6)))
}

func orExit[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
