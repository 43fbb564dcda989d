package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

// errUnwell ends a plan, since a further fault would be more than the documents allow for.
var errUnwell = errors.New("the cluster did not recover")

// A driver plays the faults, and then the operators, who know only what the guide tells them.
type driver struct {
	*cluster
	readers *readers
	random  *rand.Rand // only for choices, so that a seed's victims do not depend on timing
	aim     time.Duration
	viewer  int
	unwell  string // why the last wait went on
}

type status struct {
	State     string
	Sealed    uint64 `json:"sealed_round"`
	Members   []struct{ Name, State string }
	Agreement struct {
		Height uint64
		Resume struct {
			Needed     int
			Candidates []string
		}
	}
}

// nextViewer returns each member in turn, so that no single view is relied on.
func (d *driver) nextViewer() int {
	d.viewer = (d.viewer + 1) % len(d.seated)
	return d.seated[d.viewer]
}

func (d *driver) status(ctx context.Context) (s status) {
	body := d.readers.get(ctx, read{Server: d.nextViewer(), Ask: askStatus})
	json.Unmarshal(body, &s) // no answer is no state
	return s
}

// well reports whether every member counts for the margin, and every server is on time and complete.
func (d *driver) well(ctx context.Context) bool {
	s := d.status(ctx)
	d.unwell = fmt.Sprintf("%s says %q", d.servers[d.seated[d.viewer]].name(), s.State)
	for _, m := range s.Members {
		if m.State != "ok" {
			d.unwell += fmt.Sprintf(", and that %s is %q", m.Name, m.State)
			return false
		}
	}
	if s.State != "on time" {
		return false
	}
	for i, server := range d.servers {
		if !d.readers.presentNow(i) && !slices.Contains(d.seated, i) {
			continue
		}
		var health struct {
			Missing struct{ Rounds, Commitments, Shares, Claims int }
		}
		body := d.readers.get(ctx, read{Server: i, Ask: askHealth})
		err := json.Unmarshal(body, &health)
		if missing := health.Missing; err != nil || missing.Rounds+missing.Commitments+missing.Shares+missing.Claims > 0 {
			d.unwell = fmt.Sprintf("%s is not healthy: %s", server.name(), body)
			return false
		}
	}
	return true
}

// await records how long the operators waited for something.
func (d *driver) await(ctx context.Context, what string, done func() bool) error {
	wait := span{Kind: spanRecovery, Name: what, From: now()}
	wait.Failed = !waitFor(ctx, recoveryLimit, done)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if wait.Failed {
		wait.Name += " (" + d.unwell + ")"
	}
	d.readers.addSpan(wait)
	if wait.Failed {
		return fmt.Errorf("%w: waited for %s", errUnwell, wait.Name)
	}
	return nil
}

func (d *driver) awaitWell(ctx context.Context) error {
	return d.await(ctx, "every server to be well", func() bool { return d.well(ctx) })
}

// awaitMargin is the guide's check before members are wiped.
func (d *driver) awaitMargin(ctx context.Context, margin int) error {
	return d.await(ctx, "the margin", func() bool {
		url := d.servers[d.nextViewer()].URL
		err := d.command(ctx, "status", "--url", url, "--min-margin", strconv.Itoa(margin))
		d.unwell = fmt.Sprint(err)
		return err == nil
	})
}

// resumeAsAsked runs "tallyglass resume" on as many members as status asks for, once it does.
func (d *driver) resumeAsAsked(ctx context.Context) error {
	return d.await(ctx, "status to ask for resumes, and for those to succeed", func() bool {
		view := d.status(ctx)
		agreement, last := view.Agreement, fmt.Sprint(view.Sealed) // no folder is old, so no reader can hold more
		asked := agreement.Resume
		d.unwell = fmt.Sprintf("status says %+v", agreement)
		if asked.Needed == 0 || asked.Needed > len(asked.Candidates) {
			return false
		}
		log.Printf("  resuming %d members at height %d", asked.Needed, agreement.Height)
		var operators errgroup.Group
		operators.SetLimit(8)
		for _, s := range d.servers {
			if slices.Contains(asked.Candidates[:asked.Needed], s.name()) {
				args := []string{"resume", "--yes", "--risk-fork",
					"--keys", s.keys(), "--height", fmt.Sprint(agreement.Height)}
				args = append(args, "--last-round", last, "--last-sealed", last)
				args = slices.Concat(args, []string{"--url", s.URL}, d.mirrorFlags("--url"))
				operators.Go(func() error { return d.command(ctx, args...) })
			}
		}
		err := operators.Wait()
		if err != nil {
			log.Printf("  %v", err)
		}
		return err == nil
	})
}

// awaitQuiet waits until no block is being voted on, and the mirrors hold the newest block and round.
func (d *driver) awaitQuiet(ctx context.Context) error {
	return d.await(ctx, "a moment between two heights", func() bool {
		next := d.status(ctx).Agreement.Height
		d.unwell = fmt.Sprintf("height %d is next", next)
		if next == 0 || time.Until(d.chain.heightStart(next)) < 8*time.Second {
			return false
		}
		// A mirror fetches a block within moments. The fault then falls midway between two rounds.
		round := d.chain.RoundAt(time.Now().Add(2*time.Second)) + 1
		sleep(ctx, time.Until(d.chain.Due(round).Add(d.chain.Period()/2)))
		for _, i := range d.mirrors() {
			if d.readers.get(ctx, read{Server: i, Ask: askRound, Number: round}) == nil {
				return false
			}
		}
		return d.chain.RoundAt(time.Now()) == round
	})
}
