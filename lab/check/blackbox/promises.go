package main

import (
	"fmt"
	"io"
	"time"
)

// Limits that the documents state.
const (
	roundLimit  = 5 * time.Second // between new rounds
	healthLimit = 3 * time.Second // how late a round may be while /healthz is 200

	roundsBeforeErasing = 128 // after a leaver's last, before it may end
)

// Limits that this program sets, where the documents promise an outcome and no time.
const (
	alarmLimit    = 10 * time.Second // for status to say "halted": a period, the stated 5 s, and 3 s of slack
	returnLimit   = time.Minute      // from the return of a quorum to a new round
	recoveryLimit = 3 * time.Minute  // from the end of a fault until every server is well again
	handOnLimit   = 3 * time.Second  // for a claim to get from its organiser to a member
)

// A promise is one checkable statement. README.md says where each is made.
type promise struct {
	name      string
	timing    bool // a starved machine can miss it with no flaw in the product
	statement string
}

var (
	oneValue       = promise{"one-value", false, "every server gives the same bytes for one number, at all times"}
	verifies       = promise{"verifies", false, "every answer verifies, and is the one that was asked for"}
	notEarly       = promise{"not-early", false, "no round is served before it is due"}
	gapFree        = promise{"gap-free", false, "ranges and streams skip and repeat nothing"}
	durable        = promise{"durable", false, "after each fault, every server serves all that any client has seen"}
	noRetreat      = promise{"no-retreat", false, "no server denies a round that it has served, or gives an older latest"}
	halts          = promise{"halts", false, "no round opens while more than f members are down"}
	readable       = promise{"readable", false, "in a halt, the servers that are up go on serving the past"}
	alarms         = promise{"alarms", false, "health is not 200 when a round is 3 s late, and status tells of a halt"}
	httpRules      = promise{"http", false, "statuses are the documented ones, and caches may keep only final answers"}
	staysUp        = promise{"stays-up", false, "no process ends by itself"}
	agrees         = promise{"agrees", false, "a block that began after the last fault is agreed, and every server serves it"}
	oneLineage     = promise{"lineage", false, "every server gives the same handovers, and never fewer than it had or needs"}
	rightCommittee = promise{"committee", false, "each round is of the committee that the lineage gives it"}
	asAsked        = promise{"changes", false, "the lineage has each change that was handed in, once, and no other"}
	oneClaim       = promise{"one-claim", false, "every server names the same claim for an ID, and its organiser sent that"}
	blind          = promise{"blind", false, "a draw's round comes after its closing time, and after its claim was fixed"}
	found          = promise{"found", false, "after each fault, every mirror finds every draw that was confirmed"}
	pending        = promise{"pending", false, "no pending answer covers the claim's block, or follows that server's confirmation"}
	spreads        = promise{"spreads", true, "a block's time after one server confirms a draw, none calls it pending"}
	registers      = promise{"registers", true, "while blocks are agreed, a waiting claim misses at most one"}
	prompt         = promise{"prompt", true, "with no fault, the next block holds a claim, and the one after confirms it"}
	cadence        = promise{"cadence", true, "with at most f faulty, a new round appears every 5 s"}
	delivery       = promise{"delivery", true, "and it does so on each member and mirror that was left alone"}
	returns        = promise{"returns", true, "a new round appears within a minute of a quorum's return"}
	recovers       = promise{"recovers", true, "by the guide's steps, every server is well 3 minutes after a fault"}

	promises = []promise{
		oneValue, verifies, notEarly, gapFree, durable, noRetreat, halts, readable, alarms, httpRules, staysUp, agrees,
		oneLineage, rightCommittee, asAsked, oneClaim, blind, found, pending,
		spreads, registers, prompt, cadence, delivery, returns, recovers,
	}
)

// examples is how many failures of one promise are printed for each step.
const examples = 3

// A verdict is what a record shows about one promise.
type verdict struct {
	checks, failures int
	failuresIn       map[string]int // by step
	evidence         []string
	worst            time.Duration
}

type verdicts map[promise]*verdict

// print writes the verdicts, and returns the exit status.
func (all verdicts) print(w io.Writer) (status int) {
	for _, p := range promises {
		v, word := all[p], "kept"
		switch {
		case v.failures > 0 && p.timing:
			word = "LATE"
			if status == 0 {
				status = exitLate
			}
		case v.failures > 0:
			word, status = "BROKEN", exitBroken
		case v.checks == 0:
			word = "not tried"
		}
		fmt.Fprintf(w, "%-9s  %-10s  %s (%d of %d checks failed", word, p.name, p.statement, v.failures, v.checks)
		if v.worst > 0 {
			fmt.Fprintf(w, "; worst %v", v.worst.Round(time.Millisecond))
		}
		fmt.Fprintln(w, ")")
		if v.failures > 0 {
			fmt.Fprintf(w, "             by step: %v\n", v.failuresIn)
		}
		for _, line := range v.evidence {
			fmt.Fprintf(w, "             %s\n", line)
		}
	}
	return status
}
