package storm

import (
	"cmp"
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	report    = flag.String("report", "", "print the results of the scenarios whose names match")
	clients   = flag.Int("clients", 2000, "the size of the crowd")
	groups    = flag.Int("groups", guideGroups, "into which the 40,000 are split, each with mirrors of its own")
	whole     = flag.Bool("whole", false, "judge the scenarios with a simulated client for each real one")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 3, "how many runs to take the worst of")
	each      = flag.Bool("each", false, "print every run, with the client that waited longest")
	trace     = flag.Int("trace", 0, "print every step of this client; give one scenario and one seed")
	handshake = flag.Duration("handshake", 500*time.Microsecond, "the CPU time that one costs a mirror")
	places    = flag.Int("places", maxConnections, "for connections at each mirror")
	admission = flag.String("admission", "newest,early,idle,last", "the mirrors' rules for newcomers")
	crowd     = flag.Int("crowd", fullCrowd, "the real clients that they stand for; a larger crowd's start costs nothing")
	cores     = flag.Float64("cores", freeCores, "that a group's mirrors have for waiting clients")
	pace      = flag.Duration("pace", rankStep, "by which a mirror puts off each rank of its streams")
	leases    = flag.Bool("leases", false, "have the mirrors offer leases")
	rugged    = flag.Bool("rugged", false, "lose datagrams, block some clients', and rebind the NATs of others")
	copyTime  = flag.Duration("copy", copyCost, "the CPU time of a copy by datagram")
)

func TestReport(t *testing.T) {
	if *report == "" {
		t.Skip("needs -report")
	}
	has := func(rule string) bool { return strings.Contains(*admission, rule) }
	setup := Setup{Clients: *clients, Groups: *groups, Handshake: *handshake, Places: *places, Trace: *trace,
		Admission: Admission{has("newest"), has("early"), has("idle"), has("last")},
		Crowd:     *crowd, Cores: *cores, FreeStart: *crowd > fullCrowd, Pace: *pace, Leases: *leases, Rugged: *rugged, Copy: *copyTime}
	for _, scenario := range Scenarios {
		if !regexp.MustCompile(*report).MatchString(scenario.Name) {
			continue
		}
		var runs errgroup.Group
		runs.SetLimit(runtime.GOMAXPROCS(0))
		results := make([]Result, *seeds)
		for i := range *seeds {
			seeded := setup
			seeded.Seed = *firstSeed + i
			runs.Go(func() error {
				r := Run(scenario, seeded)
				if *each {
					fmt.Printf("seed %-19d %v  client %d at %.1f s\n", seeded.Seed, r, r.Victim, r.VictimAt.Seconds())
				}
				results[i] = r
				return nil
			})
		}
		runs.Wait()
		var worst Result
		for _, r := range results {
			worst.Wait, worst.Lag, worst.Slow = max(worst.Wait, r.Wait), max(worst.Lag, r.Lag), max(worst.Slow, r.Slow)
			worst.Settled, worst.Handshakes = max(worst.Settled, r.Settled), max(worst.Handshakes, r.Handshakes)
			worst.FailedReads, worst.ReadsSettled = max(worst.FailedReads, r.FailedReads), max(worst.ReadsSettled, r.ReadsSettled)
			worst.P99, worst.Rebound = max(worst.P99, r.P99), max(worst.Rebound, r.Rebound)
			worst.Signed, worst.Asks, worst.Load = max(worst.Signed, r.Signed), max(worst.Asks, r.Asks), max(worst.Load, r.Load)
			worst.Served = min(cmp.Or(worst.Served, 1), r.Served)
		}
		fmt.Printf("%-28s %v\n", scenario.Name, worst)
	}
}
