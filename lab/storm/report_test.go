package storm

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	report    = flag.String("report", "", "print the results of the scenarios whose names match")
	clients   = flag.Int("clients", 2000, "the size of the crowd")
	seeds     = flag.Uint64("seeds", 3, "how many runs to take the worst of")
	handshake = flag.Duration("handshake", 500*time.Microsecond, "the CPU time that one costs a mirror")
	polling   = flag.Bool("polling", false, "clients follow the rules of version 2")
	admission = flag.String("admission", "newest,early,idle", "the mirrors' rules for newcomers; also second")
)

func TestReport(t *testing.T) {
	if *report == "" {
		t.Skip("needs -report")
	}
	has := func(rule string) bool { return strings.Contains(*admission, rule) }
	setup := Setup{Clients: *clients, Polling: *polling, Handshake: *handshake,
		Admission: Admission{has("newest"), has("early"), has("idle"), has("second")}}
	for _, scenario := range Scenarios {
		if !regexp.MustCompile(*report).MatchString(scenario.Name) {
			continue
		}
		var worst Result
		var runs sync.WaitGroup
		results := make([]Result, *seeds)
		for i := range *seeds {
			seeded := setup
			seeded.Seed = i + 1
			runs.Go(func() { results[i] = Run(scenario, seeded) })
		}
		runs.Wait()
		for _, r := range results {
			worst = Result{max(worst.Wait, r.Wait), max(worst.Lag, r.Lag), max(worst.Slow, r.Slow),
				max(worst.Settled, r.Settled), max(worst.Handshakes, r.Handshakes), max(worst.FailedReads, r.FailedReads)}
		}
		fmt.Printf("%-24s %v\n", scenario.Name, worst)
	}
}
