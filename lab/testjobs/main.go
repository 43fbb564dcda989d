// Testjobs deals the Go tests of some folders into jobs of a minute or two, for .ci/run.
//
//	go run ./lab/testjobs [-race] FOLDER...
//
// Each line has a job's queue (timed or untimed), its rank, its folder and its flags for "go test".
// The rank is the seconds that its package needs in that queue, since slow packages have the slow tests.
// The queue comes from the tests' source, so a test that moves to a fake clock changes queues by itself.
// A folder's last job skips the tests of the others and names none of its own, so every test runs exactly once.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

const helperFolder = "internal/testkit"

// These hold the seconds of a job in each queue. Every job links its tests and makes their fixtures again,
// which is dear under the race detector.
var (
	plainSizes = map[string]int{"timed": 60, "untimed": 60}
	raceSizes  = map[string]int{"timed": 60, "untimed": 120}
)

// simulations start programs, but their tests keep a clock of their own.
var simulations = []string{"lab/sim", "lab/bias"}

// A job is some tests of one package, which one process runs.
type job struct {
	queue   string
	seconds int
	tests   []string
}

func main() {
	race := flag.Bool("race", false, "make the jobs for the race detector")
	flag.Parse()
	log.SetFlags(0)
	helpers, err := readHelpers(helperFolder)
	if err != nil {
		log.Fatal(err)
	}
	for _, folder := range flag.Args() {
		lines, err := describe(helpers, folder, *race)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Print(strings.Join(lines, ""))
	}
}

func readHelpers(parent string) (graph, error) {
	helpers := graph{}
	folders, err := filepath.Glob(parent + "/*")
	for _, folder := range folders {
		if _, err := helpers.read(folder+"/*.go", filepath.Base(folder)+"."); err != nil {
			return nil, err
		}
	}
	return helpers, err
}

// describe returns a line for each job of a folder.
func describe(helpers graph, folder string, race bool) (lines []string, err error) {
	g := maps.Clone(helpers)
	tests, err := g.read(folder+"/*_test.go", "")
	if err != nil {
		return nil, err
	}
	out, err := reachesOut(folder)
	if err != nil {
		return nil, err
	}
	seconds, sizes := cmp.Or(lengths[folder].plain, usualLength), plainSizes
	if race {
		seconds, sizes = cmp.Or(lengths[folder].race, usualLength), raceSizes
	}
	queue := func(test string) string { return queueOf(g, folder, test, out) }
	jobs := deal(tests, seconds, sizes, cmp.Or(mostJobs[folder], len(tests)), queue)
	ownBubbles := folder == "lab/sim" || strings.HasPrefix(folder, helperFolder) // which their tests' source does not show
	var named []string
	for i, j := range jobs {
		flags := "-run=" + anyOf(j.tests)
		if i == len(jobs)-1 {
			flags = "-skip=" + anyOf(named)
		}
		named = append(named, j.tests...)
		// Go 1.26's race detector can crash when two threads fire timers of one fake clock.
		// Races are found on one thread all the same.
		if race && (ownBubbles || slices.ContainsFunc(j.tests, g.mayFake)) {
			flags += " -cpu=1"
		}
		lines = append(lines, fmt.Sprintln(j.queue, j.seconds, folder, flags))
	}
	return lines, nil
}

// queueOf sorts a test. If its package uses the network or starts programs, the test's own source may show no sign
// of the real clock, so only a fake one makes it untimed.
func queueOf(g graph, folder, test string, reachesOut bool) string {
	switch {
	case slices.Contains(simulations, folder):
		return "untimed"
	case strings.HasPrefix(folder, helperFolder): // a helper's own tests try it on both clocks
		return "timed"
	case g.fake(test):
		return "untimed"
	case reachesOut, strings.HasPrefix(folder, "lab/load"), g.waits(test):
		return "timed"
	}
	return "untimed"
}

// deal divides a package's tests among one job or more. Neighbours in a file tend to cost alike, so they go round like cards.
func deal(tests []string, seconds int, sizes map[string]int, most int, queueOf func(test string) string) (jobs []job) {
	if len(tests) == 0 {
		return []job{{queue: "timed", seconds: seconds}}
	}
	byQueue := map[string][]string{}
	for _, test := range tests {
		queue := queueOf(test)
		byQueue[queue] = append(byQueue[queue], test)
	}
	for _, queue := range []string{"untimed", "timed"} {
		own := byQueue[queue]
		share := seconds * len(own) / len(tests)
		hands := make([]job, min(len(own), share/sizes[queue]+1, most))
		for i, test := range own {
			hand := &hands[i%len(hands)]
			*hand = job{queue, share, append(hand.tests, test)}
		}
		jobs = append(jobs, hands...)
	}
	return jobs
}

func anyOf(tests []string) string { return "^(" + strings.Join(tests, "|") + ")$" }
