package chaos

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
)

const (
	listedOffices = 8
	slipRounds    = 8   // for which each office makes a slip, in each part of a scenario
	slipFlood     = 200 // connections
	wrongSigners  = "tallyglass_wrong_slip_signers_total"
)

var postmarkScenarios = []Scenario{
	{
		Name: "bad-postmarks", Mirrors: 3, Floods: true,
		Summary: "f colluders sign slips wrongly, sponsor only crooks and a flood, and a stranger floods too; listed offices miss no round",
		Setup: func(r *Run) {
			listOffices(r)
			r.Corrupt(r.Victims, "bad-postmarks")
		},
		Play: func(r *Run) {
			r.Wait(time.Until(r.Due(byzantine.Onset + 1)))
			r.expectPostmarks("beside colluders", func() {})
			flooding, stop := context.WithCancel(r.reading)
			defer stop()
			flood := make(chan organisers.SlipFlood, 1)
			go func() {
				flood <- organisers.FloodSlips(flooding, r.Net.Chain, serverURLs(r.honestServers()), slipFlood)
			}()
			r.expectPostmarks("beside colluders and a flood", func() {})
			stop()
			stranger := <-flood
			r.Notef("%v", stranger)
			if stranger.Postmarked == 0 || stranger.Postmarked == stranger.Sent {
				r.Fatalf("the flood has not filled the sponsors")
			}
			r.expectDeeds(r.Victims, "SlipSignatures", byzantine.CrookSigned)
			for _, i := range r.Others() {
				if found := r.metrics(i, wrongSigners)[wrongSigners]; found > float64(r.F) {
					r.Fatalf("member %d has looked for %d wrong signers %.0f times", i, r.F, found)
				}
			}
		},
	},
	{
		Name: "postmarks", Mirrors: 3, Setup: listOffices,
		Summary: "listed offices miss no round while f members stand still, crash and come back with empty disks",
		Play: func(r *Run) {
			r.expectPostmarks("as f stand still", func() { r.AnyMoment(); r.Pause(r.Victims) })
			r.Resume(r.Victims)
			r.expectPostmarks("as f crash and come back", func() {
				r.AnyMoment()
				r.Kill(r.Victims)
				r.Wipe(r.Victims, DataOnly)
				r.Wait(2 * r.Period())
				r.Restart(r.Victims)
			})
		},
	},
}

func officeKey(office int) ed25519.PrivateKey {
	return chaintest.SlipKey(fmt.Sprint("office ", office))
}

func listOffices(r *Run) {
	for _, p := range r.Net.All() {
		for office := range listedOffices {
			p.Argv = append(p.Argv, "--organiser", spec.Hash(officeKey(office)[ed25519.SeedSize:]).String())
		}
	}
}

func serverURLs(servers []*devnet.Process) (urls []string) {
	for _, p := range servers {
		urls = append(urls, p.URL)
	}
	return urls
}

// expectPostmarks has each office cut a slip 7 s before each of some rounds, while the script does something else.
// Each must have its postmark within 2 s, as a buyer needs it.
func (r *Run) expectPostmarks(when string, meanwhile func()) {
	const lead, patience = 7 * time.Second, 2 * time.Second
	chain, err := beacon.ParseInfo(r.Net.Chain.Info())
	r.must(err)
	var mu sync.Mutex
	var took []time.Duration
	var failures []error
	var offices sync.WaitGroup
	first := r.RoundAt(time.Now().Add(lead)) + 1
	for office := range listedOffices {
		c, err := client.New(chain, serverURLs(r.Net.Mirrors))
		r.must(err)
		key := officeKey(office)
		for round := first; round < first+slipRounds; round++ {
			offices.Go(func() {
				cut := r.Due(round).Add(-lead)
				delay.Sleep(r.reading, time.Until(cut))
				ctx, cancel := context.WithDeadline(r.reading, cut.Add(patience))
				defer cancel()
				slip := beacon.Slip{Organiser: [32]byte(key[ed25519.SeedSize:]), Round: round, First: round, Count: 1}
				_, err := c.Postmark(ctx, slip.Sign(chain.Hash(), key))
				mu.Lock()
				defer mu.Unlock()
				if took = append(took, time.Since(cut)); err != nil {
					failures = append(failures, err)
				}
			})
		}
	}
	meanwhile()
	offices.Wait()
	slices.Sort(took)
	r.Notef("%s, %d postmarks took %v at the median and %v at most", when, len(took),
		took[len(took)/2].Round(time.Millisecond), took[len(took)-1].Round(time.Millisecond))
	if failures != nil {
		r.Fatalf("%s, %d slips got no postmark in time, the first with: %v", when, len(failures), failures[0])
	}
}
