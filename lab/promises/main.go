//go:build linux

// Promises is the promise check. It runs a beacon with every member, mirror and crowd in a process and a network of
// its own, records what users get while those fail, and judges the record against docs/PROMISES.md. Of the product it
// imports only the public packages. Start it with run.sh, as lab/README.md explains.
//
// It has two halves, which meet only in the record (record.go). The driver plays the timetable (timetable.go and
// steps_*.go) against the users (crowd.go, readers.go, organisers.go). The judge (judge*.go) reads the record
// afterwards, and selftest.go shows that it can fail.
//
// A promise is always named by its number, so the 41 in witness(41, ...) is the row P41 of that list.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"tallyglass.example/tallyglass/beacon"
)

const (
	seed      = 20270105
	mirrors   = 6
	mayFail   = 3       // mirrors at once; the rest have the places that the guide asks for
	aliases   = 3       // further addresses of each of those, on the long list
	perWorker = 100_000 // a user's number is that of its process times this, plus its place in that process
	sentinels = 120     // Go clients on a quiet core, which the strict limits on time are judged by
)

// withLongList is the note with which a user joins if it lists those addresses too.
const withLongList = "with the long list"

// A plan is what all processes of a run know.
type plan struct {
	Members    int
	Clients    int               // of the Go crowd
	Workers    int               // processes, which share those clients
	TypeScript int               // clients, with a process each
	Reads      int               // a second, by the whole crowd
	Chain      string            // its hash
	Names      []string          // members, then mirrors
	URLs       []string          // of the mirrors
	Followed   []int             // each mirror's own member
	LongList   []string          // the same, with three more for each mirror that can turn hostile
	Cores      map[string]string // by pool, as taskset takes them
	Lent       map[string]string // those of the members that a pool of users may use too
}

// Both sizes have 3f + 3 members, since what members can survive depends on those three.
var sizes = map[string]plan{
	"small": {Members: 12, Clients: 1200, Workers: 4, TypeScript: 8, Reads: 800},
	"full":  {Members: 120, Clients: 3000, Workers: 6, TypeScript: 12, Reads: 1500},
}

func (p plan) large() bool { return p.Members > 40 }

// loadPlan reads the plan and the chain from a run's folder.
func loadPlan(dir string) (p plan, chain *beacon.Chain) {
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "plan.json"))), &p))
	return p, must(beacon.ParseInfo(must(os.ReadFile(filepath.Join(dir, "net", "genesis.json")))))
}

func main() {
	log.SetFlags(log.Ltime | log.LUTC)
	if len(os.Args) < 3 {
		usage()
	}
	dir, args := os.Args[2], os.Args[3:]
	switch os.Args[1] {
	case "play":
		play(dir, sizes[args[0]])
	case "crowd":
		crowd(dir, must(strconv.Atoi(args[0])), args[1])
	case "flood":
		flood(args[0], args[1], must(strconv.Atoi(args[2])), must(strconv.Atoi(args[3])))
	case "delay":
		delay(must(strconv.Atoi(args[0])))
	case "judge":
		os.Exit(report(dir))
	case "selftest":
		os.Exit(selfTest(dir))
	default:
		usage()
	}
}

func usage() {
	fmt.Fprintln(os.Stderr, "usage: promises judge|selftest FOLDER; to make a record, use lab/promises/run.sh")
	os.Exit(2)
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// check ends the process if the check itself has failed, which says nothing of the product.
func check(err error) {
	if err != nil {
		log.Print("the rig failed: ", err)
		flush()
		os.Exit(2)
	}
}
