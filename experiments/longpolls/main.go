// Longpolls plays scenarios of lab/storm with a model of the clients of version 2, which waited for each round by
// a long poll, and of that version's mirrors. journal/following.md compares them with their successors.
//
// Usage:
//
//	go run -C experiments ./longpolls late-rounds-and-death crowd-starts
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"tallyglass.example/tallyglass/lab/storm"
)

// Few clients suffer the worst, so a smaller crowd may have none that does.
var version2 = storm.Setup{Clients: 2000, Client: startPoller, Handshake: 500 * time.Microsecond, Places: 18_000,
	Seed: 1}

func main() {
	for _, name := range os.Args[1:] {
		if !slices.ContainsFunc(storm.Scenarios, func(s storm.Scenario) bool { return s.Name == name }) {
			log.Fatalf("lab/storm/scenarios.go has no scenario %q", name)
		}
		fmt.Printf("%-24s %v\n", name, storm.Run(storm.Named(name), version2))
	}
}
